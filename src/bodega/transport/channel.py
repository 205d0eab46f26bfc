"""The calling side of RPC: one connection to one process, opened on first use.

A bulk request is held here until the receiver grants credit for it (credits.py).
"""

import asyncio
import functools
import math
from collections.abc import Callable
from typing import Any, Protocol

import msgspec

from bodega.protocol import limits
from bodega.protocol.errors import (
    BodegaError,
    ErrorBody,
    FormatVersionError,
    InputError,
    OutcomeUnknownError,
    RequestRefusedError,
    decode_error,
)
from bodega.protocol.health_messages import HealthReport
from bodega.protocol.process_messages import RequestCredit
from bodega.protocol.request import Request, ResponseT, get_response_type
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.network import Network
from bodega.transport.bulk.payloads import encode_around_payload
from bodega.transport.call_times import encode_times
from bodega.transport.framing import (
    CONNECTION_CALL_ID,
    PROTOCOL_VERSION,
    SLOW_TRANSFER_SECONDS,
    Frame,
    FramedConnection,
    FrameKind,
    join_frame,
    wrap_frame,
)
from bodega.transport.peer_authentication import PeerConnector

_MAX_QUEUED_NOTIFICATION_BYTES = 64 * 2**20
_MAX_NOTIFICATIONS_BEFORE_CONNECT = 64
# Replaces MAX_UNCREDITED_BYTES for a request with slack. Below it, asking costs more than the request.
_MAX_UNCREDITED_BYTES_WITH_SLACK = 2**13
_MIN_SLOW_FRAME_SECONDS = 1.0
_MAX_TRANSFER_PAUSE_SECONDS = 9.0

_encode_request = msgspec.msgpack.Encoder().encode
_decode_error_body = msgspec.msgpack.Decoder(ErrorBody).decode
_decode_report = msgspec.msgpack.Decoder(HealthReport).decode
_decode_progress = msgspec.msgpack.Decoder(list[int] | None).decode


def encode_request(request: Request[Any]) -> bytes | BufferList:
    return (request.is_bulk and encode_around_payload(request)) or _encode_request(request)


@functools.cache
def _get_response_decoder(request_type: type[Request[Any]]) -> Callable[[memoryview], Any]:
    return msgspec.msgpack.Decoder(get_response_type(request_type)).decode


class PendingCall(Protocol):
    """Gets one reply or one failure, unless it is forgotten first."""

    progress_time: float  # When the peer last confirmed that it is working on the call.

    def receive_reply(self, kind: int, body: memoryview) -> None: ...

    def fail(self, error: BodegaError) -> None: ...


class FutureCall:
    __slots__ = ("future", "is_awaiting_credit", "progress_time", "request_type", "shard")

    def __init__(self, loop: asyncio.AbstractEventLoop, request: Request[Any]) -> None:
        self.future: asyncio.Future[Any] = loop.create_future()
        self.request_type = type(request)
        self.shard: int | None = getattr(request, "shard", None)
        self.progress_time = loop.time()
        self.is_awaiting_credit = False

    def receive_reply(self, kind: int, body: memoryview) -> None:
        if kind != FrameKind.RESPONSE:
            self.fail(decode_error(_decode_error_body(body)))
        elif not self.future.done():
            self.future.set_result(_get_response_decoder(self.request_type)(body))

    def fail(self, error: BodegaError) -> None:
        if self.is_awaiting_credit and type(error) is OutcomeUnknownError:  # The request was not sent.
            error = RequestRefusedError(str(error), retry_after_seconds=error.retry_after_seconds)
        if not self.future.done():
            self.future.set_exception(error)


class _CreditCall:
    """Asks for the credit for `call`. Its progress and its failure are those of `call`."""

    __slots__ = ("call", "send_request")

    def __init__(self, call: FutureCall, send_request: Callable[[], None]) -> None:
        self.call = call
        self.send_request = send_request
        call.is_awaiting_credit = True

    @property
    def progress_time(self) -> float:
        return self.call.progress_time

    @progress_time.setter
    def progress_time(self, time: float) -> None:
        self.call.progress_time = time

    def receive_reply(self, kind: int, body: memoryview) -> None:
        if kind != FrameKind.RESPONSE:
            self.call.receive_reply(kind, body)
        elif not self.call.future.done():
            self.call.progress_time = self.call.future.get_loop().time()
            self.call.is_awaiting_credit = False
            self.send_request()

    def fail(self, error: BodegaError) -> None:
        self.call.fail(error)


class Channel(FramedConnection):
    """Fails all of its calls when the connection is lost, and is not reused afterwards."""

    def __init__(
        self,
        network: Network | PeerConnector,
        process: ProcessInfo,
        on_change: Callable[["Channel"], None] = lambda _: None,
        target: ProcessInfo | None = None,
    ) -> None:
        """`on_change` is called after each new `report`, and once on closing, before the calls fail.

        `target` replaces `process` as the argument of `network.connect`.
        """
        super().__init__(limits.MAX_SERVER_FRAME_BYTES)
        self.loop = asyncio.get_running_loop()
        self.process = process
        self.open_time = self.loop.time()
        self.connect_time = math.inf
        self.is_closed = False
        self.accept_time = math.inf  # When the peer's machine accepted the connection, before the handshake.
        self.report = HealthReport()
        self._on_change = on_change
        self._connector = network if isinstance(network, PeerConnector) else None
        self.slow_transfer_time = -math.inf  # When a long frame was last seen moving, in either direction.
        self._transfer_start_time = math.inf  # Of the slow transfer since the last reply.
        self.last_reply = (0, -math.inf)  # Its call id and time, even if the call was forgotten.
        self._calls: dict[int, PendingCall] = {}
        # By the id of a bulk call: that of its request for credit, or its size if it needed none.
        self._credit_call_ids: dict[int, int] = {}
        self._uncredited_byte_counts: dict[int, int] = {}
        self._uncredited_byte_count = 0
        self._queued_call_ids: set[int] = set()  # The peer has reported that they wait.
        self._last_call_id = 0
        self._silence_start_time = -math.inf
        self._unsent_frames: dict[int, Frame] = {}  # By call id, until the connection is made.
        self._unsent_notifications: list[Request[Any]] = []
        self._connect_task = self.loop.create_task(self._connect(network, target or process))

    @property
    def has_calls(self) -> bool:
        return bool(self._calls)

    @property
    def transfer_due_time(self) -> float:
        """A slow transfer may pause for as long as its repetition would take.

        The rate of an outgoing frame is unknown here, so the time for which it has run stands in for that.
        """
        if (seconds := self.estimate_frame_seconds()) >= _MIN_SLOW_FRAME_SECONDS:
            return self.receive_time + min(seconds, _MAX_TRANSFER_PAUSE_SECONDS)
        seconds = max(0.0, self.slow_transfer_time - self._transfer_start_time)
        return self.slow_transfer_time + min(seconds, _MAX_TRANSFER_PAUSE_SECONDS)

    def start_call(
        self,
        request: Request[ResponseT],
        timeout_seconds: float = limits.CALL_TIMEOUT_SECONDS,
        *,
        slack_seconds: float = 0.0,
    ) -> asyncio.Future[ResponseT]:
        """Send `request`. The caller enforces the timeout, and cancels the future to give up."""
        call = FutureCall(self.loop, request)
        call_id = self.start_encoded_call(
            call,
            FrameKind.REQUEST,
            b"",
            encode_request(request),
            slack_seconds=slack_seconds,
            timeout_seconds=timeout_seconds,
        )
        call.future.add_done_callback(lambda _: self.forget_call(call_id))
        return call.future

    def start_encoded_call(
        self,
        call: PendingCall,
        kind: FrameKind,
        prefix: bytes,
        body: bytes | memoryview | BufferList,
        *,
        slack_seconds: float = 0.0,
        timeout_seconds: float = limits.CALL_TIMEOUT_SECONDS,
    ) -> int:
        """Return the id for `forget_call`."""
        call_id = self._add_call(call)
        prefix = encode_times(slack_seconds, timeout_seconds) + prefix
        frame: Frame
        if isinstance(body, BufferList):
            frame = wrap_frame(kind, call_id, prefix, body)
        else:
            frame = join_frame(kind, call_id, prefix, body)
        if isinstance(call, FutureCall) and call.request_type.is_bulk:
            max_byte_count = (
                _MAX_UNCREDITED_BYTES_WITH_SLACK if slack_seconds > 0 else limits.MAX_UNCREDITED_BYTES
            )
            if len(body) > min(max_byte_count, limits.MAX_UNCREDITED_BYTES - self._uncredited_byte_count):
                credit_call = _CreditCall(call, functools.partial(self.write_frame, frame))
                self._credit_call_ids[call_id] = credit_id = self._add_call(credit_call)
                credit_body = _encode_request(RequestCredit(len(body), call.shard))
                self._send_request(credit_id, join_frame(kind, credit_id, prefix, credit_body))
                return call_id
            self._uncredited_byte_counts[call_id] = len(body)
            self._uncredited_byte_count += len(body)
        self._send_request(call_id, frame)
        return call_id

    def forget_call(self, call_id: int, sends_cancel: bool = False) -> None:
        """If the call is unanswered, and is bulk, queued or has `sends_cancel`, the peer should drop it."""
        if (credit_id := self._credit_call_ids.pop(call_id, None)) is not None:
            sends_cancel = credit_id not in self._calls
            self.forget_call(credit_id, sends_cancel=True)
        elif (byte_count := self._uncredited_byte_counts.pop(call_id, None)) is not None:
            self._uncredited_byte_count -= byte_count
            sends_cancel = True
        if call_id in self._queued_call_ids:
            self._queued_call_ids.remove(call_id)
            sends_cancel = True
        self._unsent_frames.pop(call_id, None)
        if self._calls.pop(call_id, None) is not None and sends_cancel:
            self.send_frame(FrameKind.CANCEL, call_id, None)

    def send_notification(self, request: Request[None]) -> None:
        """Send `request` without a reply. It is dropped if the peer is not reading."""
        if self.transport is None:
            if len(self._unsent_notifications) < _MAX_NOTIFICATIONS_BEFORE_CONNECT:
                self._unsent_notifications.append(request)
        elif self.transport.get_write_buffer_size() < _MAX_QUEUED_NOTIFICATION_BYTES:
            self.send_frame(FrameKind.NOTIFICATION, CONNECTION_CALL_ID, request)
            self.flush_frames()  # The sender has formed its own batch.

    def record_silence(self, start_time: float) -> float:
        """Note that an answer has been due since `start_time`. Return the whole silence in seconds."""
        if self.transport is None or self.receive_time > start_time:
            return 0.0  # A handshake has its own timeout.
        if self.receive_time >= self._silence_start_time:
            self._silence_start_time = start_time
        return self.loop.time() - self._silence_start_time

    def close(self, error: BodegaError) -> None:
        """Drop the connection, and fail each unanswered call with `error`."""
        was_closed, self.is_closed = self.is_closed, True
        self._connect_task.cancel()
        self.abort_connection()
        if isinstance(error, FormatVersionError) and self._connector is not None:
            self.receive_time = -math.inf  # Owners then treat it like a failed handshake.
            error = self._connector.classify_version_error(self.process, error)
        if isinstance(error, InputError | FormatVersionError):
            self.fail_calls(error)  # `on_change` might fail them as retryable.
        if not was_closed:
            self._on_change(self)
        self.fail_calls(error)

    def fail_calls(self, error: BodegaError) -> None:
        calls, self._calls, self._unsent_frames = self._calls, {}, {}
        for call in calls.values():
            call.fail(error)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self.is_closed:
            self.abort_connection()
            return
        self.connect_time = self.receive_time = self.loop.time()
        for frame in self._unsent_frames.values():
            self.write_frame(frame)
        for notification in self._unsent_notifications:
            self.send_notification(notification)
        self._unsent_frames, self._unsent_notifications = {}, []

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.close(OutcomeUnknownError(f"lost the connection to {self.process.name}"))

    def fail_connection(self, error: BodegaError, version: int = PROTOCOL_VERSION) -> None:
        self.close(error)

    def handle_slow_transfer(self) -> None:
        self.slow_transfer_time = self.receive_time
        self._transfer_start_time = min(self._transfer_start_time, self.receive_time - SLOW_TRANSFER_SECONDS)

    def receive_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        if kind == FrameKind.RESPONSE and not self.last_reply[0] and self._connector is not None:
            self._connector.record_version_match(self.process)
        if kind in (FrameKind.RESPONSE, FrameKind.ERROR):
            self.last_reply, self._transfer_start_time = (call_id, self.receive_time), math.inf
        try:
            if kind == FrameKind.PROGRESS:
                self._record_progress(_decode_progress(body))
            elif kind == FrameKind.HEALTH:
                self.report = _decode_report(body)
                self._on_change(self)
            elif call_id == CONNECTION_CALL_ID:
                self.close(decode_error(_decode_error_body(body)))
            elif (call := self._calls.get(call_id)) is not None:
                call.receive_reply(kind, body)
                self._calls.pop(call_id, None)
                self._queued_call_ids.discard(call_id)
        except msgspec.DecodeError as error:
            self.close(InputError(f"malformed response from {self.process.name}: {error}"))

    def _add_call(self, call: PendingCall) -> int:
        self._last_call_id = call_id = self._last_call_id % 0xFFFFFFFF + 1
        self._calls[call_id] = call
        return call_id

    def _send_request(self, call_id: int, frame: Frame) -> None:
        if self.transport is None:
            self._unsent_frames[call_id] = frame
        else:
            self.write_frame(frame)

    def _record_progress(self, call_ids: list[int] | None) -> None:
        if call_ids is None:
            self.handle_slow_transfer()
        for call_id in call_ids or ():
            if (call := self._calls.get(call_id)) is not None:
                call.progress_time = self.receive_time
                self._queued_call_ids.add(call_id)

    async def _connect(self, network: Network | PeerConnector, target: ProcessInfo) -> None:
        def start_handshake() -> Channel:
            self.accept_time = self.loop.time()
            return self

        try:
            await network.connect(target, start_handshake)
        except BodegaError as error:
            self.close(error)
        except OSError as error:
            reason = error.strerror or str(error) or type(error).__name__
            self.close(
                RequestRefusedError(f"cannot reach {self.process.name} at {self.process.address}: {reason}")
            )
