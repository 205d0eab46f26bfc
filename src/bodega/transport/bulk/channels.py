"""A router's bulk connections: which calls use one, when one is opened, and what happens without one.

A bulk connection carries the same requests as a TLS connection. So if the cluster's version or a middlebox
does not allow one, the calls use TLS, and the transfer logic above does not notice.
"""

import asyncio
import contextlib
import dataclasses
import functools
import logging
import math
from collections.abc import Callable, Coroutine
from typing import Any, Protocol, cast

import msgspec

from bodega.protocol.errors import BodegaError, OutcomeUnknownError, RequestRefusedError, RetryableError
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS, HANDSHAKE_TIMEOUT_SECONDS
from bodega.protocol.request import Request
from bodega.protocol.stores.bulk_messages import BulkTarget, IssueBulkTicket
from bodega.protocol.stores.store_messages import BlobChunk, BlobParts, ReadBlobs, ReadChunk, ReadRange
from bodega.protocol.stores.upload_messages import ReplicateChunks, UploadChunk
from bodega.protocol.topology import ProcessInfo, Topology
from bodega.runtime.environment import Runtime
from bodega.runtime.network import Network
from bodega.runtime.tasks import chain_futures
from bodega.transport.bulk.payloads import MIN_PAYLOAD_BYTES
from bodega.transport.bulk.read_batches import ReadBatcher
from bodega.transport.channel import Channel
from bodega.transport.chunk_window import ChunkWindow

logger = logging.getLogger(__name__)

TRANSFER_TYPES = frozenset({ReadChunk, ReadRange, ReadBlobs, UploadChunk, ReplicateChunks})

_MAX_CONNECT_WAIT_SECONDS = 5.0  # Then calls use TLS until the connection is open.
_TLS_SECONDS_AFTER_SLOW_READ = 120.0
_DIRECT_RETRY_SECONDS = 60.0
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 2.0, 600.0
_MIN_BACKOFF_SECONDS_AFTER_HANDSHAKE = 30.0  # Each such failure can cost the calls their timeout.


class _Router(Protocol):
    """What these connections use of router.py."""

    runtime: Runtime
    topology: Topology

    def get_first_hop(self, store: ProcessInfo) -> ProcessInfo: ...

    def start_background_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]: ...

    def start_tls_call(
        self, process_name: str, request: Request[Any], timeout_seconds: float, slack_seconds: float
    ) -> asyncio.Future[Any]: ...

    def start_attempt(
        self,
        channel: Channel,
        addressee: ProcessInfo,
        request: Request[Any],
        prefix: bytes,
        slack_seconds: float,
        timeout_seconds: float,
    ) -> asyncio.Future[Any]: ...


class BulkChannel(Channel):
    def __init__(self, network: Network, store: ProcessInfo, hop: ProcessInfo, target: BulkTarget) -> None:
        self.hop = hop  # The store itself, or the gateway that relays.
        self.is_direct = False  # `hop` is the gateway on the store's node, whichever the member uses.
        self.read_batcher: ReadBatcher | None = None  # If its ticket allows batches.
        self.handshake_ended = asyncio.Event()
        self.probe: asyncio.Future[Any] | None = None  # A member's last ping of the store, over TLS.
        self.probe_time = -math.inf
        self.has_carried_payload = False  # Whether a call with MIN_PAYLOAD_BYTES or more has succeeded.
        self.on_early_failure: Callable[[], None] = lambda: None  # It closed with pending calls before that.
        super().__init__(network, store, lambda _: self.handshake_ended.set(), target)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.handshake_ended.set()

    def close(self, error: BodegaError) -> None:
        if self.has_calls and not self.has_carried_payload:
            self.on_early_failure()
        super().close(error)


@dataclasses.dataclass(slots=True)
class _StoreState:
    channel: BulkChannel | None = None
    is_opening: bool = False
    # The calls that wait for the connection, with what starts each. None while calls do not wait. They
    # wait because a chunk on the new connection could overtake an earlier one on the TLS connection.
    waiting_calls: dict[asyncio.Future[Any], Callable[[], asyncio.Future[Any]]] | None = None
    retry_time: float = -math.inf
    direct_retry_time: float = -math.inf
    slow_read_time: float = -math.inf
    backoff_seconds: float = _MIN_BACKOFF_SECONDS


class BulkChannels:
    def __init__(self, router: _Router) -> None:
        # The downloads of a process share it, so that each does not start with a single chunk.
        self.read_window = ChunkWindow()
        self._router = router
        self._states: dict[str, _StoreState] = {}
        self._channels: list[BulkChannel] = []  # Includes replaced ones, until their calls have ended.
        self._has_large_replies = False  # A read's size is known only from its reply.

    def list_channels(self) -> list[BulkChannel]:
        return [channel for channel in self._channels if not channel.is_closed]

    def is_connected(self, store: str) -> bool:
        """Tell whether a large upload to `store` that starts now uses a bulk connection that has worked."""
        process = self._router.topology.processes.get(store)
        channel = self._find_channel(process) if process and store in self._states else None
        return channel is not None and channel.has_carried_payload

    def start_call(
        self, store: ProcessInfo, request: Request[Any], timeout_seconds: float, slack_seconds: float
    ) -> asyncio.Future[Any]:
        """Send a request of one of TRANSFER_TYPES."""
        loop, is_read = asyncio.get_running_loop(), isinstance(request, ReadChunk | ReadRange | ReadBlobs)
        state = self._states.get(store.name) or self._states.setdefault(store.name, _StoreState())
        is_slow = is_read and loop.time() < state.slow_read_time + _TLS_SECONDS_AFTER_SLOW_READ
        if is_slow or not self._is_large(request):
            call = self._router.start_tls_call(store.name, request, timeout_seconds, slack_seconds)
            if is_read:
                call.add_done_callback(self._record_reply_size)
            return call
        channel = self._find_channel(store)
        if channel and channel.read_batcher and _is_batchable(channel, request, timeout_seconds):
            return channel.read_batcher.start_read(cast(ReadChunk | ReadRange, request))
        if not (channel or state.is_opening) and loop.time() >= state.retry_time:
            state.waiting_calls = {}
            self._start_opening(store, state, timeout_seconds)
        send_request = functools.partial(self._send_request, store, request, timeout_seconds, slack_seconds)
        if state.waiting_calls is None:
            return send_request()
        state.waiting_calls[result := loop.create_future()] = send_request
        return result

    def connect_directly(self, store: ProcessInfo, gateway: ProcessInfo) -> bool:
        """Tell whether reads reach `store` through `gateway`, which is on its node. If not, try to open that.

        Nothing waits for the attempt, because a member's firewall may pass only one gateway's address.
        """
        state, now = self._states.setdefault(store.name, _StoreState()), asyncio.get_running_loop().time()
        if (channel := self._find_channel(store)) and channel.is_direct:
            return now >= state.slow_read_time + _TLS_SECONDS_AFTER_SLOW_READ
        is_due = now >= max(state.retry_time, state.direct_retry_time)
        if is_due and not (state.is_opening or (channel and channel.has_calls)):
            state.direct_retry_time = now + _DIRECT_RETRY_SECONDS
            self._start_opening(store, state, CALL_TIMEOUT_SECONDS, gateway)
        return False

    def record_slow_read(self, store: str) -> None:
        """Send the next reads over TLS, if `store` has a slow transfer on its bulk connection.

        Relayed bytes trickle whichever link is slow. Over TLS, a gateway forwards only whole chunks, so the
        member can tell a slow store from its own slow link.
        """
        state, now = self._states.get(store), asyncio.get_running_loop().time()
        if state and state.channel and state.channel.incomplete_byte_count:
            state.slow_read_time = now

    def _is_large(self, request: Request[Any]) -> bool:
        """All chunks of an upload get the same answer, so that they stay in order."""
        if isinstance(request, UploadChunk):
            return request.byte_count >= MIN_PAYLOAD_BYTES
        if isinstance(request, ReplicateChunks):
            return sum(chunk.byte_count for _, chunk in request.chunks) >= MIN_PAYLOAD_BYTES
        if isinstance(request, ReadRange):  # Short ones need the connection for their batches.
            return True
        is_short = isinstance(request, ReadChunk) and request.max_byte_count < MIN_PAYLOAD_BYTES
        return self._has_large_replies and not is_short

    def _record_reply_size(self, call: asyncio.Future[Any]) -> None:
        if not call.cancelled() and call.exception() is None:
            self._has_large_replies |= _count_reply_bytes(call.result()) >= MIN_PAYLOAD_BYTES

    def _record_transfer(
        self, channel: BulkChannel, request: Request[Any], call: asyncio.Future[Any]
    ) -> None:
        if call.cancelled() or call.exception() is not None:
            return
        if _count_payload_bytes(request, call.result()) >= MIN_PAYLOAD_BYTES:
            channel.has_carried_payload = True
            self._states[channel.process.name].backoff_seconds = _MIN_BACKOFF_SECONDS

    def _find_channel(self, store: ProcessInfo) -> BulkChannel | None:
        channel = self._states[store.name].channel
        if channel is None or channel.transport is None:
            return None
        return channel if channel.is_direct or channel.hop == self._router.get_first_hop(store) else None

    def _send_request(
        self, store: ProcessInfo, request: Request[Any], timeout_seconds: float, slack_seconds: float
    ) -> asyncio.Future[Any]:
        if (channel := self._find_channel(store)) is None:
            return self._router.start_tls_call(store.name, request, timeout_seconds, slack_seconds)
        call = self._router.start_attempt(channel, store, request, b"", slack_seconds, timeout_seconds)
        if not channel.has_carried_payload:
            call.add_done_callback(functools.partial(self._record_transfer, channel, request))
        return call

    def _start_opening(
        self,
        store: ProcessInfo,
        state: _StoreState,
        timeout_seconds: float,
        direct_hop: ProcessInfo | None = None,
    ) -> None:
        state.channel, state.is_opening = None, True
        opening = self._router.start_background_task(
            self._open_channel(store, state, timeout_seconds, direct_hop)
        )
        opening.add_done_callback(lambda _: self._finish_opening(state))

    async def _open_channel(
        self, store: ProcessInfo, state: _StoreState, timeout_seconds: float, direct_hop: ProcessInfo | None
    ) -> None:
        router = self._router
        try:
            ticket = await router.start_tls_call(store.name, IssueBulkTicket(), timeout_seconds, 0.0)
        except RetryableError as error:  # The calls would have failed on the TLS connection too.
            refusal = RequestRefusedError(str(error), retry_after_seconds=error.retry_after_seconds)
            self._release_calls(state, refusal)
            return
        except BodegaError as error:
            self._postpone_opening(store, state, str(error))
            return
        self._close_replaced_channels()
        hop = direct_hop or router.get_first_hop(store)
        target = BulkTarget(**msgspec.structs.asdict(hop), ticket=ticket)
        state.channel = channel = BulkChannel(router.runtime.network, store, hop, target)
        channel.is_direct = direct_hop is not None
        self._channels.append(channel)
        if ticket.allows_batches:
            channel.read_batcher = ReadBatcher(
                self.read_window,
                lambda request: self._send_request(store, request, CALL_TIMEOUT_SECONDS, 0.0),
                lambda: self._find_channel(store) is channel,
            )
        wait_timer = channel.loop.call_later(_MAX_CONNECT_WAIT_SECONDS, self._release_calls, state)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                await channel.handshake_ended.wait()
        wait_timer.cancel()
        if channel.transport is None:
            channel.close(OutcomeUnknownError("the handshake did not finish"))
            self._postpone_opening(store, state, f"the handshake at {hop.address} did not finish")
        else:
            channel.on_early_failure = functools.partial(self._handle_early_failure, store, state)

    def _handle_early_failure(self, store: ProcessInfo, state: _StoreState) -> None:
        """Some firewalls pass the first packets of a connection, and drop the rest if it is not TLS."""
        state.backoff_seconds = max(state.backoff_seconds, _MIN_BACKOFF_SECONDS_AFTER_HANDSHAKE)
        self._postpone_opening(store, state, "the connection ended before its first large transfer")

    def _postpone_opening(self, store: ProcessInfo, state: _StoreState, reason: str) -> None:
        logger.debug("using TLS instead of a bulk connection to %s: %s", store.name, reason)
        state.retry_time = asyncio.get_running_loop().time() + state.backoff_seconds
        state.backoff_seconds = min(2 * state.backoff_seconds, _MAX_BACKOFF_SECONDS)

    def _finish_opening(self, state: _StoreState) -> None:
        state.is_opening = False
        self._release_calls(state)

    def _release_calls(self, state: _StoreState, error: BodegaError | None = None) -> None:
        calls, state.waiting_calls = state.waiting_calls or {}, None
        for result, send_request in calls.items():
            if result.done():
                continue
            if error is None:
                chain_futures(send_request(), result)
            else:
                result.set_exception(error)

    def _close_replaced_channels(self) -> None:
        for channel in self.list_channels():
            if not (channel.has_calls or channel is self._states[channel.process.name].channel):
                channel.close(OutcomeUnknownError("the bulk connection was replaced"))
        self._channels = self.list_channels()


def _is_batchable(channel: BulkChannel, request: Request[Any], timeout_seconds: float) -> bool:
    """A member's first large reply goes alone, since it tests whether the network passes the connection."""
    is_read = isinstance(request, ReadRange) or (
        isinstance(request, ReadChunk) and channel.has_carried_payload
    )
    return is_read and timeout_seconds == CALL_TIMEOUT_SECONDS


def _count_reply_bytes(reply: BlobChunk | BlobParts | list[bytes | None]) -> int:
    return (
        len(reply.data)
        if isinstance(reply, BlobChunk | BlobParts)
        else sum(len(blob or b"") for blob in reply)
    )


def _count_payload_bytes(request: Request[Any], reply: Any) -> int:
    if isinstance(request, ReplicateChunks):
        return sum(len(chunk.data) for _, chunk in request.chunks)
    return len(request.data) if isinstance(request, UploadChunk) else _count_reply_bytes(reply)
