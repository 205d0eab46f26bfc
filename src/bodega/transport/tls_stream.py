"""TLS on one TCP connection. Unlike the event loop's own, its handshake can run on other threads.

A handshake costs as much as 15 claims, and thousands of clients reconnect at once after a failure
(journal/scale-reconnection.md).
"""

import asyncio
import contextlib
import errno
import functools
import os
import ssl
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import Any, cast

from bodega.runtime.tasks import cancel_futures

_MAX_RECORD_BYTES = 16_384
_MAX_HANDSHAKE_BUFFER_BYTES = 2**16
_CLOSE_TIMEOUT_SECONDS = 30.0


class TlsStream(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of the protocol that is attached to it."""

    def __init__(
        self,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
        on_connect: Callable[["TlsStream"], None] = lambda _: None,
    ) -> None:
        """Without `server_hostname` this is the server's side."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._context = context
        self._server_hostname = server_hostname
        self._on_connect = on_connect
        self._protocol: asyncio.Protocol | None = None
        self._handshake_buffer = b""  # A thread may be using `_incoming`.
        self._waiter: asyncio.Future[Any] | None = None
        self._needs_data = False
        self._close_timer: asyncio.TimerHandle | None = None

    @functools.cached_property
    def _tls(self) -> ssl.SSLObject:
        """Created by the first step of the handshake, because it waits for locks that other ones hold."""
        hostname = self._server_hostname
        return self._context.wrap_bio(self._incoming, self._outgoing, hostname is None, hostname)

    async def peek_handshake_data(self) -> bytes:
        """Wait for bytes from the peer, and return them without consuming them."""
        if not self._handshake_buffer and not self._tcp.is_closing():
            self._needs_data = True
            self._tcp.resume_reading()
            await self._wait_while_connected(asyncio.get_running_loop().create_future())
        self._check_connected()
        return self._handshake_buffer

    async def run_handshake(self, executors: Sequence[Executor] = ()) -> None:
        """Raise OSError on failure. Run inline, or each flight on the next of `executors`."""
        loop = asyncio.get_running_loop()
        while True:
            self._check_connected()
            self._incoming.write(self._handshake_buffer)
            self._handshake_buffer = b""
            try:
                if executors:
                    step = loop.run_in_executor(executors[0], self._advance_handshake)
                    is_complete = await self._wait_while_connected(step)
                else:
                    is_complete = self._advance_handshake()
            except ssl.SSLError:
                self._flush_records()  # The alert.
                raise
            if self._outgoing.pending and len(executors) > 1:
                executors = executors[1:]
            self._flush_records()
            if is_complete:
                return
            await self.peek_handshake_data()

    def attach_protocol(self, protocol: asyncio.Protocol) -> None:
        """Call it after the handshake, in the same step of the event loop."""
        self._protocol = protocol
        self._tcp.resume_reading()
        protocol.connection_made(self)
        data, self._handshake_buffer = self._handshake_buffer, b""
        self.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp = cast(asyncio.Transport, transport)
        self._on_connect(self)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._close_timer is not None:
            self._close_timer.cancel()
        if self._waiter is not None:
            self._waiter.cancel()  # A step that is still queued never runs.
        protocol, self._protocol = self._protocol, None
        if protocol is not None:
            protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._protocol is None:
            self._buffer_handshake_data(data)
            return
        if self._close_timer is not None:
            return
        self._incoming.write(data)
        while self._incoming.pending and not self.is_closing():
            try:
                record = self._tls.read(_MAX_RECORD_BYTES)
            except ssl.SSLWantReadError:
                return
            except ssl.SSLError:
                record = b""
            if record:
                self._protocol.data_received(record)
            else:
                self.abort()

    def pause_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self._tls.write(data)
        self._tcp.write(self._outgoing.read())

    def close(self) -> None:
        """Let the peer close TCP: closing with unread input would reset it and discard the last frame."""
        if not self.is_closing():
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
            self._flush_records()
            self._close_timer = asyncio.get_running_loop().call_later(_CLOSE_TIMEOUT_SECONDS, self.abort)

    def abort(self) -> None:
        self._tcp.abort()

    def is_closing(self) -> bool:
        return self._close_timer is not None or self._tcp.is_closing()

    def pause_reading(self) -> None:
        self._tcp.pause_reading()

    def resume_reading(self) -> None:
        self._tcp.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self._tcp.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls if name == "ssl_object" else self._tcp.get_extra_info(name, default)

    def _advance_handshake(self) -> bool:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def _buffer_handshake_data(self, data: bytes) -> None:
        self._handshake_buffer += data
        if len(self._handshake_buffer) > _MAX_HANDSHAKE_BUFFER_BYTES:
            self._tcp.pause_reading()
        if self._needs_data and self._waiter is not None and not self._waiter.done():
            self._needs_data = False
            self._waiter.set_result(None)

    def _flush_records(self) -> None:
        if not self._tcp.is_closing():
            self._tcp.write(self._outgoing.read())

    async def _wait_while_connected(self, future: asyncio.Future[Any]) -> Any:
        self._waiter = future
        try:
            if not self._tcp.is_closing():
                await asyncio.wait([future])
        finally:
            self._waiter = None
            cancel_futures([future])
        self._check_connected()
        return future.result()

    def _check_connected(self) -> None:
        if self._tcp.is_closing():
            raise ConnectionResetError(errno.ECONNRESET, os.strerror(errno.ECONNRESET))
