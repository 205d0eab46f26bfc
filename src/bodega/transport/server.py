"""The serving side of RPC: decodes requests, checks the caller's role and runs handlers."""

import asyncio
import collections
import functools
import logging
import operator
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Any, Protocol, TypeAlias

import msgspec

from bodega.protocol import limits
from bodega.protocol.access.operator_access import is_permitted_read
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    FormatVersionError,
    InputError,
    OutcomeUnknownError,
    RequestRefusedError,
    TagKeyMismatchError,
    encode_error,
)
from bodega.protocol.health_messages import HealthReport, Ping
from bodega.protocol.identity import SERVER_ROLES, Peer, Role
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.process_messages import GetTopology, RequestCredit
from bodega.protocol.request import Request
from bodega.protocol.revocations import describe_revocation
from bodega.protocol.stores.buffers import wrap_buffer
from bodega.protocol.stores.bulk_messages import IssueBulkTicket
from bodega.protocol.versions import read_peer_version
from bodega.runtime.network import Network
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.bulk.payloads import encode_around_payload
from bodega.transport.call_times import (
    ENCODED_TIMES,
    CallTimes,
    current_call_times,
    current_progress_reporter,
    current_request_suspender,
    decode_times,
)
from bodega.transport.credits import CallQueue, CreditPool, QueuedCall
from bodega.transport.framing import (
    CONNECTION_CALL_ID,
    HEADER,
    Frame,
    FramedConnection,
    FrameKind,
    encode_frame,
    split_prefix,
    wrap_frame,
)

logger = logging.getLogger(__name__)

Handler: TypeAlias = Callable[[Peer, Any], Awaitable[Any]]
Handlers: TypeAlias = Mapping[type[Request[Any]], Handler]
NotificationHandlers: TypeAlias = Mapping[type[Request[Any]], Callable[[Peer, Any], None]]

_MAX_CONNECTIONS_PER_MEMBER = 1024
_MAX_REQUEST_BYTES_PER_MEMBER = 64 * 2**20  # Of requests that are being handled.
_CALL_OVERHEAD_BYTES = 2048  # Counted with each of those requests, which bounds the number of small ones.
_MAX_UNREAD_BYTES_PER_MEMBER = 64 * 2**20  # Of replies in the write buffers of its connections.
_MAX_UNREAD_BYTES = 512 * 2**20  # Of all members. Those with unread replies get equal shares.
_MAX_INCOMPLETE_BYTES_PER_MEMBER = 256 * 2**20  # Of the frames that are still arriving.
_HANDLER_OVERHEAD_BYTES = 4096  # Counted with each running handler of a forwarded request.
_NODE_CREDIT_BYTES = 64 * 2**20
_REFUSAL_RETRY_SECONDS = 0.05
_MIN_REPORTED_COUNT_CHANGE = 256
_RUN_INDEPENDENT_TYPES = ("DescribeRun", "GetTopology", "Ping")  # `bodega refresh` sends them.

_decode_peer = msgspec.msgpack.Decoder(Peer).decode


class _RequestType(msgspec.Struct):
    type: str


def _check_run_independent(kind: int, body: memoryview) -> None:
    if (
        kind != FrameKind.REQUEST
        or msgspec.msgpack.decode(body[ENCODED_TIMES.size :], type=_RequestType).type
        not in _RUN_INDEPENDENT_TYPES
    ):
        raise TagKeyMismatchError(
            "the connection has not selected this run by ALPN; offer bodega-run- followed by "
            "manifest.run_id, after `bodega refresh` if the credentials are from an earlier run"
        )


class Forwarder(Protocol):
    def forward_request(
        self, connection: "ServerConnection", kind: int, call_id: int, frame: memoryview
    ) -> bool:
        """Take over a request, and answer it through `finish_call`. Return False to have it handled here."""

    def cancel_call(self, connection: "ServerConnection", call_id: int) -> None: ...


class RpcServer:
    def __init__(
        self,
        network: Network,
        handlers: Handlers,
        notification_handlers: NotificationHandlers | None = None,
        credits: CreditPool | None = None,
    ) -> None:
        self.network = network
        self.credits = credits or CreditPool()
        self.credits.count_unsent_bytes = lambda: sum(
            connection.transport.get_write_buffer_size()
            for connection in self.connections
            if connection.transport
        )
        # For other servers. A member's upload waits for another store, so a shared pool could deadlock.
        self.node_credits = CreditPool()
        self.node_credits.buffer.capacity = self.node_credits.bulk_queue.capacity = _NODE_CREDIT_BYTES
        # Takes a member's request that is not bulk, and whether it is urgent. None starts it at once.
        self.choose_queue: Callable[[Peer, Request[Any], bool], CallQueue | None] = lambda *_: None
        self.report = HealthReport()
        self.handlers = handlers = {**handlers, Ping: self._answer_ping}
        self.notification_handlers = notification_handlers or {}
        request_union = functools.reduce(
            operator.or_, [RequestCredit, *handlers, *self.notification_handlers]
        )
        self.decode_request: Callable[[memoryview], Request[Any]] = msgspec.msgpack.Decoder(
            request_union
        ).decode
        self.connections: dict[ServerConnection, None] = {}
        self.tasks: dict[asyncio.Task[None], None] = {}
        self.accepts_members = True  # Otherwise their requests must come through a gateway.
        self.forwarder: Forwarder | None = None
        self.is_node_removed: Callable[[str], bool] = lambda node: False
        self.get_cluster_version: Callable[[], int] = lambda: 0
        # For a run that shares its authority with an earlier one. A member must then select the run by ALPN,
        # and a server's certificate must have the run's dnQualifier.
        self.requires_alpn = False
        self.required_run_qualifier = ""
        self.member_usage: dict[int, _MemberUsage] = {}  # By member number, negated for its token.
        self.members_with_unread_replies: set[int] = set()
        # Of running handlers, by member. A gateway stops counting a call when it is cancelled.
        self.forwarded_byte_counts: collections.Counter[int] = collections.Counter()
        self.revoked_members: frozenset[int] = frozenset()
        self.listening = asyncio.Event()

    async def run(self, address: str) -> None:
        """Serve until cancelled."""
        listener = await self.network.listen(address, lambda: ServerConnection(self))
        self.listening.set()
        try:
            while True:
                await asyncio.sleep(limits.IDLE_TIMEOUT_SECONDS)
                for connection in list(self.connections):
                    connection.close_if_idle()
                self.update_connection_count()
        finally:
            listener.close()
            for connection in list(self.connections):
                connection.abort_connection()
                connection.credits.cancel_connection(connection)
            await cancel_tasks(self.tasks)

    def revoke_members(self, revocation_ids: Collection[int]) -> None:
        self.revoked_members |= frozenset(revocation_ids)
        for connection in list(self.connections):
            connection.close_if_revoked()

    def publish_report(self, report: HealthReport) -> None:
        """Writing to thousands of members takes long, so idle ones get new suspects at their next call."""
        has_new_defects = report.defects != self.report.defects
        self.report = msgspec.structs.replace(report, connection_count=self.report.connection_count)
        for connection in self.connections:
            if has_new_defects or connection.call_count or connection.peer.role != Role.MEMBER:
                connection.send_report()

    def update_connection_count(self) -> None:
        """Members spread their optional handshakes by a gateway's count. Each gets it at its next call."""
        count, reported_count = len(self.connections), self.report.connection_count
        if self.forwarder and abs(count - reported_count) > max(
            _MIN_REPORTED_COUNT_CHANGE, reported_count / 4
        ):
            self.report = msgspec.structs.replace(self.report, connection_count=count)

    async def _answer_ping(self, peer: Peer, request: Ping) -> HealthReport:
        if self.report.defects and peer.role == Role.MEMBER:
            return msgspec.structs.replace(self.report, connection_count=len(self.connections))
        return self.report


class _MemberUsage(msgspec.Struct):
    connection_count: int = 0
    request_byte_count: int = 0
    incomplete_byte_count: int = 0
    # Of the connections whose write buffers are above the high-water mark.
    paused_transports: dict["ServerConnection", asyncio.Transport] = {}

    def count_unread_bytes(self) -> int:
        return sum(transport.get_write_buffer_size() for transport in self.paused_transports.values())


class ServerConnection(FramedConnection):
    def __init__(self, server: RpcServer) -> None:
        super().__init__(limits.MAX_FRAME_BYTES)
        self._server = server
        self._usage = _MemberUsage()
        self.credits = server.credits
        self.call_count = 0
        self._has_sent_frame = True
        self._may_idle = False
        self._was_idle = False  # Between the last two calls of `close_if_idle`.
        self._lacks_alpn = False
        self._sent_report = HealthReport()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        try:
            self.peer = self._server.network.get_peer(transport)
        except AccessDeniedError as error:
            logger.error("refused a certificate that a registry node's key has signed: %s", error)
            self.fail_connection(error)
            return
        self._server.connections[self] = None
        self._server.update_connection_count()
        if self.peer.role == Role.NODE:
            self.credits = self._server.node_credits
        if self.peer.role in (Role.MEMBER, Role.APPLICANT):
            key = self.peer.member_number * (1 if self.peer.role == Role.MEMBER else -1)
            self._usage = self._server.member_usage.setdefault(key, self._usage)
            if self._server.requires_alpn and self.peer.role == Role.MEMBER and not self.is_bulk_connection:
                self._lacks_alpn = transport.get_extra_info("ssl_object").selected_alpn_protocol() is None
            if self.is_bulk_connection:
                self.max_frame_bytes = limits.MAX_BULK_FRAME_BYTES
        else:
            self.max_frame_bytes = limits.MAX_SERVER_FRAME_BYTES
        self._usage.connection_count += 1
        if self._usage.connection_count > _MAX_CONNECTIONS_PER_MEMBER and not self._evict_standby():
            message = f"member has over {_MAX_CONNECTIONS_PER_MEMBER} connections to this process"
            self.fail_connection(RequestRefusedError(message, retry_after_seconds=1.0))
        # The peer of a bulk connection has passed these checks on the connection that brought its ticket.
        is_tls_server = self.peer.role in SERVER_ROLES and not self.is_bulk_connection
        if (qualifier := self._server.required_run_qualifier) and is_tls_server:
            subject = transport.get_extra_info("peercert")["subject"]
            if (("dnQualifier", qualifier),) not in subject:
                self.fail_connection(AccessDeniedError(f"{self.peer.name} has a certificate of another run"))
        # A key service of any release may only read the control state, and must keep receiving revocations.
        if is_tls_server and self.peer.role != Role.KEY_SERVICE:
            self._check_peer_version(transport)
        self.close_if_revoked()
        self.send_report()

    def _check_peer_version(self, transport: asyncio.BaseTransport) -> None:
        """Isolate a server of an earlier release whose disk is from before the finalization."""
        cluster_version = self._server.get_cluster_version()
        ssl_object = transport.get_extra_info("ssl_object")
        if not (ssl_object and (protocol := ssl_object.selected_alpn_protocol())):
            return
        if read_peer_version(protocol) < cluster_version:
            message = f"{self.peer.name} runs a release without {cluster_version=}; upgrade bodega there"
            self.fail_connection(FormatVersionError(message))

    def send_report(self) -> None:
        if (report := self._server.report) != self._sent_report:
            self.send_frame(FrameKind.HEALTH, CONNECTION_CALL_ID, report)
        self._sent_report = report

    def data_received(self, data: bytes | memoryview) -> None:
        if self.transport is None:
            return
        previous_byte_count = self.incomplete_byte_count
        try:
            super().data_received(data)
        finally:
            self._count_incomplete_bytes(previous_byte_count)

    def record_incomplete_frame(self, byte_count: int) -> None:
        previous_byte_count = self.incomplete_byte_count
        super().record_incomplete_frame(byte_count)
        self._count_incomplete_bytes(previous_byte_count)

    def _count_incomplete_bytes(self, previous_byte_count: int) -> None:
        self._usage.incomplete_byte_count += self.incomplete_byte_count - previous_byte_count
        if self._usage.incomplete_byte_count > _MAX_INCOMPLETE_BYTES_PER_MEMBER:
            self.discard_incomplete_frame()
            message = f"member has over {_MAX_INCOMPLETE_BYTES_PER_MEMBER} bytes of incomplete frames"
            self.fail_connection(OutcomeUnknownError(message, retry_after_seconds=1.0))

    def discard_incomplete_frame(self) -> None:
        self._usage.incomplete_byte_count -= self.incomplete_byte_count
        super().discard_incomplete_frame()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._forget_unread_replies()
        if self in self._server.connections:
            del self._server.connections[self]
            self._usage.connection_count -= 1
            self.credits.cancel_connection(self)

    def pause_writing(self) -> None:
        """A peer that does not read its responses gets no more requests read.

        A bulk connection bounds its queue itself, so that a slow download does not stop an upload.
        """
        if self.transport is not None:
            if not self.is_bulk_connection:
                self.transport.pause_reading()
            if self.peer.role == Role.MEMBER:
                self._usage.paused_transports[self] = self.transport
                self._server.members_with_unread_replies.add(self.peer.member_number)

    def resume_writing(self) -> None:
        self._forget_unread_replies()
        if self.transport is not None and not self.is_bulk_connection:
            self.transport.resume_reading()

    def _forget_unread_replies(self) -> None:
        if self._usage.paused_transports.pop(self, None) and not self._usage.paused_transports:
            self._server.members_with_unread_replies.discard(self.peer.member_number)

    def close_if_revoked(self) -> None:
        if message := describe_revocation(self.peer, self._server.revoked_members):
            self.fail_connection(AccessDeniedError(message))

    def close_if_idle(self) -> None:
        self._was_idle = not (self._has_sent_frame or self.call_count)
        if self._was_idle and not self._may_idle:
            self.fail_connection(OutcomeUnknownError(f"idle for over {limits.IDLE_TIMEOUT_SECONDS} s"))
        self._has_sent_frame = False

    def _evict_standby(self) -> bool:
        """Close an idle connection of this member. A proxy answers keepalive probes even for a dead one."""
        for other in self._server.connections:
            is_idle = other._was_idle and not (other._has_sent_frame or other.call_count)
            if is_idle and other._usage is self._usage and other.transport is not None:
                other.fail_connection(OutcomeUnknownError("idle at the member's limit of connections"))
                return True
        return False

    def handle_slow_transfer(self) -> None:
        self._has_sent_frame = True
        self.send_frame(FrameKind.PROGRESS, CONNECTION_CALL_ID, None)

    def receive_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        self._has_sent_frame = True
        if kind == FrameKind.CANCEL:
            (self._server.forwarder or self.credits).cancel_call(self, call_id)
            return
        if self._sent_report is not self._server.report:
            self.send_report()
        self.call_count += 1
        self._usage.request_byte_count += len(body) + _CALL_OVERHEAD_BYTES
        try:
            self._start_request(kind, call_id, body)
        except BodegaError as error:
            self.finish_call(len(body), encode_frame(FrameKind.ERROR, call_id, encode_error(error)))

    def finish_call(self, byte_count: int, reply_frame: Frame | None) -> None:
        """Call once for each request, with the size of its body."""
        self.call_count -= 1
        self._usage.request_byte_count -= byte_count + _CALL_OVERHEAD_BYTES
        if reply_frame is None:
            return
        # The requests that were read before the pause may each have a reply of a megabyte.
        if self in self._usage.paused_transports and len(reply_frame) > _CALL_OVERHEAD_BYTES:
            share_bytes = _MAX_UNREAD_BYTES // len(self._server.members_with_unread_replies)
            max_byte_count = min(_MAX_UNREAD_BYTES_PER_MEMBER, share_bytes)
            if self._usage.count_unread_bytes() > max_byte_count:
                message = f"member has over {max_byte_count} bytes of unread replies"
                error = encode_error(OutcomeUnknownError(message, retry_after_seconds=1.0))
                call_id = HEADER.unpack(wrap_buffer(reply_frame).read_range(0, HEADER.size))[-1]
                reply_frame = encode_frame(FrameKind.ERROR, call_id, error)
        self.write_frame(reply_frame)
        if self.is_bulk_connection:  # The next reply of this iteration must see this one as unread.
            self.flush_frames()

    def _start_request(self, kind: int, call_id: int, body: memoryview) -> None:
        server, peer, encoded_request = self._server, self.peer, body
        try:
            if peer.role in (Role.MEMBER, Role.APPLICANT):
                # A member with an older topology then asks for the new one.
                if not (server.accepts_members or self.is_bulk_connection):
                    raise RequestRefusedError("this process serves members only through a gateway")
                self._check_capacity()
            if self._lacks_alpn:
                _check_run_independent(kind, body)
            if server.forwarder is not None and server.forwarder.forward_request(self, kind, call_id, body):
                return
            if kind != FrameKind.NOTIFICATION:
                slack_seconds, timeout_seconds = decode_times(body)
                encoded_request = body[ENCODED_TIMES.size :]
            if kind == FrameKind.FORWARDED_REQUEST and peer.role == Role.GATEWAY:
                prefix, encoded_request = split_prefix(encoded_request)
                peer, kind = self._authorize_member(_decode_peer(prefix)), FrameKind.REQUEST
            request = server.decode_request(encoded_request)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"malformed request: {str(error)[:200]}") from error
        if peer.role not in request.roles and not is_permitted_read(peer, request):
            raise AccessDeniedError(f"role {peer.role} may not send {type(request).__name__}")
        self._check_node(request)
        if isinstance(request, IssueBulkTicket):
            request.expiry_unix_time = min(request.expiry_unix_time, self.expiry_unix_time)
        if peer.role == Role.MEMBER and type(request) is Ping and not self.is_bulk_connection:
            self._may_idle = True  # A standby connection. TCP keepalive ends it if the member has vanished.
        if kind == FrameKind.NOTIFICATION and type(request) in server.notification_handlers:
            server.notification_handlers[type(request)](peer, request)
            self.finish_call(len(body), None)
            return
        if kind != FrameKind.REQUEST or type(request) in server.notification_handlers:
            raise InputError(f"{type(request).__name__} cannot be sent in a frame of kind {kind}")
        needed_time, frame_byte_count = self.receive_time + slack_seconds, len(body)

        def start_handler(call: QueuedCall | None) -> None:
            """The caller has had PROGRESS frames until now, so its timeout starts here."""
            times = CallTimes(needed_time, self.loop.time() + timeout_seconds, slack_seconds > 0)
            task = self.loop.create_task(
                self._answer_request(peer, call_id, request, frame_byte_count, times, call)
            )
            server.tasks[task] = None
            task.add_done_callback(server.tasks.pop)

        is_bulk = request.is_bulk or isinstance(request, RequestCredit)
        queue = (
            None
            if is_bulk or peer.role != Role.MEMBER
            else server.choose_queue(peer, request, not slack_seconds)
        )
        is_paced = False
        if link_byte_count := server.credits.estimate_link_bytes(peer, request):
            link_byte_count = min(link_byte_count, limits.MAX_BULK_FRAME_BYTES)  # It is not validated yet.
            if peer.role == Role.MEMBER and link_byte_count > limits.MAX_UNCREDITED_BYTES:
                is_paced = not server.credits.pacer.try_grant(peer.member_number, link_byte_count)
            else:
                server.credits.pacer.charge_bytes(link_byte_count)
        if queue is None and not (is_bulk or is_paced):
            start_handler(None)
            return
        # A claim in the bulk queue must not wait for its own member's registrations.
        sender = (peer.member_number or peer.name) if queue is None else (peer.member_number, type(request))
        is_urgent = is_bulk and not slack_seconds
        call = QueuedCall(self, call_id, len(body), sender, len(encoded_request), is_urgent, timeout_seconds)
        if isinstance(request, RequestCredit):
            if peer.role == Role.MEMBER and request.byte_count > self.max_frame_bytes:
                raise InputError(
                    f"frame of {request.byte_count} bytes exceeds the limit of {self.max_frame_bytes}"
                )
            call.byte_count = request.byte_count
            if is_paced:
                self.credits.pace_call(call, link_byte_count, lambda: self.credits.request_credit(call))
            else:
                self.credits.request_credit(call)
        elif is_paced:
            self.credits.pace_call(call, link_byte_count, lambda: start_handler(None))
        else:
            call.start_handler = start_handler
            self.credits.add_request(call, queue)

    def _authorize_member(self, member: Peer) -> Peer:
        # A gateway sees tags. With members' quotas at a key service, it could also test guessed texts.
        if self._server.accepts_members:
            raise AccessDeniedError("this process serves members only directly")
        if member.role != Role.MEMBER:
            raise AccessDeniedError(f"a gateway may not speak for role {member.role}")
        if message := describe_revocation(member, self._server.revoked_members):
            raise AccessDeniedError(message)
        return member

    def _check_node(self, request: Request[Any]) -> None:
        """A removed node's certificates are still valid. It may only learn that it was removed."""
        if (
            self.peer.role in (Role.NODE, Role.GATEWAY)
            and self._server.is_node_removed(self.peer.name)
            and not isinstance(request, GetTopology | WatchControlState | Ping)
        ):
            # Retryable: this process may not know yet that the name was added again.
            raise RequestRefusedError(f"node {self.peer.name} has been removed", retry_after_seconds=1.0)

    def _check_capacity(self) -> None:
        if self.call_count > limits.MAX_CALLS_PER_CONNECTION:
            message = f"connection has {self.call_count} unanswered calls"
        elif self._usage.request_byte_count > _MAX_REQUEST_BYTES_PER_MEMBER:
            message = f"member has {self._usage.request_byte_count} bytes of unanswered requests"
        else:
            return
        raise RequestRefusedError(message, retry_after_seconds=_REFUSAL_RETRY_SECONDS)

    async def _answer_request(
        self,
        peer: Peer,
        call_id: int,
        request: Request[Any],
        byte_count: int,
        times: CallTimes,
        call: QueuedCall | None,
    ) -> None:
        frame: Frame | None = None
        current_call_times.set(times)
        current_progress_reporter.set(
            lambda: self.send_frame(FrameKind.PROGRESS, CONNECTION_CALL_ID, [call_id])
        )
        if request.is_bulk and call is not None:
            current_request_suspender.set(lambda: self.credits.suspend_request(call))
        forwarded_byte_counts = self._server.forwarded_byte_counts
        is_bounded = peer is self.peer or call is not None  # By `_check_capacity`, or by its queue.
        forwarded_byte_count = 0 if is_bounded else byte_count + _HANDLER_OVERHEAD_BYTES
        forwarded_byte_counts[peer.member_number] += forwarded_byte_count
        try:
            if forwarded_byte_counts[peer.member_number] > _MAX_REQUEST_BYTES_PER_MEMBER:
                message = f"member has over {_MAX_REQUEST_BYTES_PER_MEMBER} bytes of running requests"
                raise RequestRefusedError(message, retry_after_seconds=1.0)
            response = await self._server.handlers[type(request)](peer, request)
            if body := encode_around_payload(response):
                frame = wrap_frame(FrameKind.RESPONSE, call_id, b"", body)
            else:
                frame = encode_frame(FrameKind.RESPONSE, call_id, response)
        except BodegaError as error:
            frame = encode_frame(FrameKind.ERROR, call_id, encode_error(error))
        except Exception as error:
            logger.exception("handler of %s failed", type(request).__name__)
            failure = OutcomeUnknownError(f"server error: {type(error).__name__}", retry_after_seconds=0.5)
            frame = encode_frame(FrameKind.ERROR, call_id, encode_error(failure))
        finally:
            forwarded_byte_counts[peer.member_number] -= forwarded_byte_count
            self.finish_call(byte_count, frame)
            if call is not None:
                self.credits.finish_request(call)
