"""The calling side of RPC: one connection to one process, opened on first use."""

import asyncio
import functools
from collections.abc import Callable
from typing import Any

import msgspec

from bodega.protocol import limits
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    ErrorBody,
    InputError,
    OutcomeUnknownError,
    RequestRefusedError,
    decode_error,
)
from bodega.protocol.request import Request, ResponseT, get_response_type
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.network import Network
from bodega.transport.framing import CONNECTION_CALL_ID, FramedConnection, FrameKind

_MAX_QUEUED_NOTIFICATION_BYTES = 64 * 2**20
_MAX_NOTIFICATIONS_BEFORE_CONNECT = 64

_decode_error_body = msgspec.msgpack.Decoder(ErrorBody).decode


@functools.cache
def _get_response_decoder(request_type: type[Request[Any]]) -> Callable[[memoryview], Any]:
    return msgspec.msgpack.Decoder(get_response_type(request_type)).decode


class Channel(FramedConnection):
    """Fails all of its calls when the connection is lost, and is not reused afterwards."""

    def __init__(self, network: Network, process: ProcessInfo, on_failure: Callable[[], None]) -> None:
        """`on_failure` is called if the connection breaks or cannot be made, but not if a side closes it."""
        super().__init__(limits.MAX_SERVER_FRAME_BYTES)
        self.process = process
        self.is_closed = False
        self._on_failure = on_failure
        self._loop = asyncio.get_running_loop()
        self._calls: dict[int, tuple[asyncio.Future[Any], Request[Any]]] = {}
        self._last_call_id = 0
        self._silence = (-1, 0.0)  # A value of `received_chunk_count`, and since when it is known to hold.
        self._unsent_notifications: list[Request[Any]] = []
        self._connect_task = self._loop.create_task(self._connect(network))

    def start_call(self, request: Request[ResponseT]) -> asyncio.Future[ResponseT]:
        """Send `request`. The caller enforces a timeout, and cancels the future to give up."""
        self._last_call_id = call_id = self._last_call_id % 0xFFFFFFFF + 1
        future: asyncio.Future[ResponseT] = self._loop.create_future()
        self._calls[call_id] = (future, request)
        future.add_done_callback(lambda _: self._calls.pop(call_id, None))
        self.send_frame(FrameKind.REQUEST, call_id, request)
        return future

    def send_notification(self, request: Request[None]) -> None:
        """Send `request` without a reply. It is dropped if the peer is not reading."""
        if self.transport is None:
            if len(self._unsent_notifications) < _MAX_NOTIFICATIONS_BEFORE_CONNECT:
                self._unsent_notifications.append(request)
        elif self.transport.get_write_buffer_size() < _MAX_QUEUED_NOTIFICATION_BYTES:
            self.send_frame(FrameKind.NOTIFICATION, CONNECTION_CALL_ID, request)

    def record_silence(self, start_time: float) -> float:
        """Note that nothing has arrived since `start_time`. Return the whole silence in seconds."""
        if self._silence[0] != self.received_chunk_count:
            self._silence = (self.received_chunk_count, start_time)
        return self._loop.time() - self._silence[1]

    def close(self, error: BodegaError) -> None:
        """Drop the connection, and fail each unanswered call with `error`."""
        self.is_closed = True
        self._connect_task.cancel()
        self.abort_connection()
        for future, _ in list(self._calls.values()):
            if not future.done():
                future.set_exception(error)

    def break_connection(self, error: BodegaError) -> None:
        if not self.is_closed:
            self.close(error)
            self._on_failure()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self.is_closed:
            self.abort_connection()
            return
        for call_id, (future, request) in self._calls.items():
            if not future.done():
                self.send_frame(FrameKind.REQUEST, call_id, request)
        for notification in self._unsent_notifications:
            self.send_notification(notification)
        self._unsent_notifications = []

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.break_connection(OutcomeUnknownError(f"lost the connection to {self.process.name}"))

    def fail_connection(self, error: BodegaError) -> None:
        self.close(error)

    def receive_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        try:
            if call_id == CONNECTION_CALL_ID:
                self.close(decode_error(_decode_error_body(body)))
            elif (call := self._calls.get(call_id)) and not call[0].done():
                future, request = call
                if kind == FrameKind.RESPONSE:
                    future.set_result(_get_response_decoder(type(request))(body))
                else:
                    future.set_exception(decode_error(_decode_error_body(body)))
        except msgspec.DecodeError as error:
            self.close(InputError(f"malformed response from {self.process.name}: {error}"))

    async def _connect(self, network: Network) -> None:
        try:
            await network.connect(self.process, lambda: self)
        except AccessDeniedError as error:
            self.close(error)
        except OSError as error:
            reason = error.strerror or type(error).__name__
            self.break_connection(
                RequestRefusedError(f"cannot reach {self.process.name} at {self.process.address}: {reason}")
            )
