"""The serving side of RPC: decodes requests, checks the caller's role and runs handlers."""

import asyncio
import collections
import functools
import logging
import math
import operator
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping
from typing import Any, NamedTuple, TypeAlias

import msgspec

from bodega.protocol import limits
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    InputError,
    OutcomeUnknownError,
    RequestRefusedError,
    encode_error,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import RenewSession
from bodega.protocol.request import Request
from bodega.runtime.network import Network
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.framing import FramedConnection, FrameKind

logger = logging.getLogger(__name__)

Handler: TypeAlias = Callable[[Peer, Any], Awaitable[Any]]
Handlers: TypeAlias = Mapping[type[Request[Any]], Handler]
NotificationHandlers: TypeAlias = Mapping[type[Request[Any]], Callable[[Peer, Any], None]]

_MAX_CONNECTIONS_PER_MEMBER = 1024
_MAX_REQUEST_BYTES_PER_MEMBER = 64 * 2**20  # Of requests that are being handled.
_REFUSAL_RETRY_SECONDS = 0.05
# Of members. A commit takes several iterations of the event loop, so if a burst of retries made those
# long, every call would time out and be retried (journal/scale-reconnection.md).
_MAX_REQUESTS_PER_ITERATION = 128
# A request that has waited longer to start is refused. Otherwise, once the queue is as long as a call's
# timeout, only requests that were given up are run, and retries keep it that long (journal/scale-out.md).
_MAX_START_DELAY_SECONDS = 1.0


class RpcServer:
    def __init__(
        self, network: Network, handlers: Handlers, notification_handlers: NotificationHandlers | None = None
    ) -> None:
        self.network = network
        self.handlers = handlers
        self.notification_handlers = notification_handlers or {}
        request_union = functools.reduce(operator.or_, [*handlers, *self.notification_handlers])
        self.decode_request: Callable[[memoryview], Request[Any]] = msgspec.msgpack.Decoder(
            request_union
        ).decode
        self.connections: dict[_ServerConnection, None] = {}
        self.scheduler = _RequestScheduler()
        self.member_usage: dict[int, _MemberUsage] = {}
        self.revoked_members: frozenset[int] = frozenset()
        self.listening = asyncio.Event()

    async def run(self, address: str) -> None:
        """Serve until cancelled."""
        listener = await self.network.listen(address, lambda: _ServerConnection(self))
        self.listening.set()
        try:
            while True:
                await asyncio.sleep(limits.IDLE_TIMEOUT_SECONDS)
                for connection in list(self.connections):
                    connection.close_if_idle()
        finally:
            listener.close()
            for connection in list(self.connections):
                connection.abort_connection()
            await self.scheduler.close()

    def revoke_members(self, member_numbers: Collection[int]) -> None:
        self.revoked_members |= frozenset(member_numbers)
        for connection in list(self.connections):
            connection.close_if_revoked()


class _QueuedRequest(NamedTuple):
    handler: Coroutine[Any, Any, None]
    deadline: float
    refuse_request: Callable[[], None]


class _RequestScheduler:
    """Owns the handlers' tasks. Those of members start in order, a bounded number per iteration."""

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._queue: collections.deque[_QueuedRequest] = collections.deque()
        self._start_count = 0  # In this iteration. While it is positive, `_start_iteration` is scheduled.

    def start_handler(self, handler: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(handler)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)

    def schedule_request(self, request: _QueuedRequest) -> None:
        if self._start_count >= _MAX_REQUESTS_PER_ITERATION:
            self._queue.append(request)
            return
        self.start_handler(request.handler)
        self._start_count += 1
        if self._start_count == 1:
            asyncio.get_running_loop().call_soon(self._start_iteration)

    async def close(self) -> None:
        while self._queue:
            self._queue.pop().handler.close()
        await cancel_tasks(self._tasks)

    def _start_iteration(self) -> None:
        self._start_count = 0
        now = asyncio.get_running_loop().time()
        while self._queue and self._start_count < _MAX_REQUESTS_PER_ITERATION:
            request = self._queue.popleft()
            if now <= request.deadline:
                self.schedule_request(request)
            else:
                request.handler.close()
                request.refuse_request()


class _MemberUsage(msgspec.Struct):
    connection_count: int = 0
    request_byte_count: int = 0


class _ServerConnection(FramedConnection):
    def __init__(self, server: RpcServer) -> None:
        super().__init__(limits.MAX_FRAME_BYTES)
        self._server = server
        self._usage = _MemberUsage()
        self._call_count = 0
        self._has_sent_frame = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._peer = self._server.network.get_peer(transport)
        self._server.connections[self] = None
        if self._peer.role == Role.MEMBER:
            self._usage = self._server.member_usage.setdefault(self._peer.member_number, self._usage)
        else:
            self.max_frame_bytes = limits.MAX_SERVER_FRAME_BYTES
        self._usage.connection_count += 1
        if self._usage.connection_count > _MAX_CONNECTIONS_PER_MEMBER:
            message = f"member has over {_MAX_CONNECTIONS_PER_MEMBER} connections to this process"
            self.fail_connection(RequestRefusedError(message, retry_after_seconds=1.0))
        self.close_if_revoked()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self in self._server.connections:
            del self._server.connections[self]
            self._usage.connection_count -= 1

    def pause_writing(self) -> None:
        """A peer that does not read its responses gets no more requests read, which bounds the buffer."""
        if self.transport is not None:
            self.transport.pause_reading()

    def resume_writing(self) -> None:
        if self.transport is not None:
            self.transport.resume_reading()

    def close_if_revoked(self) -> None:
        if self._peer.member_number in self._server.revoked_members:
            self.fail_connection(AccessDeniedError(f"member {self._peer.name!r} has been revoked"))

    def close_if_idle(self) -> None:
        if not self._has_sent_frame and not self._call_count:
            self.fail_connection(OutcomeUnknownError(f"idle for over {limits.IDLE_TIMEOUT_SECONDS} s"))
        self._has_sent_frame = False

    def receive_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        self._has_sent_frame = True
        try:
            request = self._decode_request(body)
            if kind == FrameKind.NOTIFICATION and type(request) in self._server.notification_handlers:
                self._server.notification_handlers[type(request)](self._peer, request)
                return
            if kind != FrameKind.REQUEST or type(request) not in self._server.handlers:
                raise InputError(f"{type(request).__name__} cannot be sent in a frame of kind {kind}")
            if self._peer.role == Role.MEMBER:
                self._check_capacity()
        except BodegaError as error:
            self.send_frame(FrameKind.ERROR, call_id, encode_error(error))
            return
        self._call_count += 1
        self._usage.request_byte_count += len(body)
        handler = self._answer_request(call_id, request, len(body))
        if self._peer.role == Role.MEMBER:
            # A renewal extends the lease even if its answer comes too late.
            max_delay_seconds = math.inf if isinstance(request, RenewSession) else _MAX_START_DELAY_SECONDS
            deadline = asyncio.get_running_loop().time() + max_delay_seconds
            refuse_request = functools.partial(self._refuse_late_request, call_id, len(body))
            self._server.scheduler.schedule_request(_QueuedRequest(handler, deadline, refuse_request))
        else:
            self._server.scheduler.start_handler(handler)

    def _refuse_late_request(self, call_id: int, byte_count: int) -> None:
        self._call_count -= 1
        self._usage.request_byte_count -= byte_count
        message = f"the request could not start within {_MAX_START_DELAY_SECONDS:g} s"
        error = RequestRefusedError(message, retry_after_seconds=_MAX_START_DELAY_SECONDS)
        self.send_frame(FrameKind.ERROR, call_id, encode_error(error))

    def _decode_request(self, body: memoryview) -> Request[Any]:
        try:
            request = self._server.decode_request(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"malformed request: {str(error)[:200]}") from error
        if self._peer.role not in request.roles:
            raise AccessDeniedError(f"role {self._peer.role} may not send {type(request).__name__}")
        return request

    def _check_capacity(self) -> None:
        if self._call_count >= limits.MAX_CALLS_PER_CONNECTION:
            message = f"connection has {self._call_count} unanswered calls"
        elif self._usage.request_byte_count >= _MAX_REQUEST_BYTES_PER_MEMBER:
            message = f"member has {self._usage.request_byte_count} bytes of unanswered requests"
        else:
            return
        raise RequestRefusedError(message, retry_after_seconds=_REFUSAL_RETRY_SECONDS)

    async def _answer_request(self, call_id: int, request: Request[Any], byte_count: int) -> None:
        try:
            response = await self._server.handlers[type(request)](self._peer, request)
            self.send_frame(FrameKind.RESPONSE, call_id, response)
        except BodegaError as error:
            self.send_frame(FrameKind.ERROR, call_id, encode_error(error))
        except Exception as error:
            logger.exception("handler of %s failed", type(request).__name__)
            failure = OutcomeUnknownError(f"server error: {type(error).__name__}", retry_after_seconds=0.5)
            self.send_frame(FrameKind.ERROR, call_id, encode_error(failure))
        finally:
            self._call_count -= 1
            self._usage.request_byte_count -= byte_count
