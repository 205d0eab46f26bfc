"""A gateway's relay of bulk connections. The kernel moves the ciphertext with splice(2), without a copy.

It runs on a thread of its own, so model bytes do not delay the event loop that carries claims and renewals.
"""

import asyncio
import contextlib
import fcntl
import functools
import os
import socket
import sys
import termios
from collections.abc import Callable

from bodega.runtime.loop_thread import LoopThread
from bodega.transport.listener import check_socket_error

_PIPE_BYTES = 2**20
_PAYLOAD_FRACTION = 0.875  # Of a socket's send buffer, whose size includes the kernel's overhead.
# With less of it free, moves would be small. A writable socket has a third free, so waiting does not spin.
_MIN_CAPACITY_FRACTION = 0.125


class Relay:
    def __init__(self) -> None:
        self.byte_count = 0
        self._destinations: dict[socket.socket, socket.socket] = {}  # By source.
        self._byte_recorders: dict[socket.socket, Callable[[int], None]] = {}  # By source.
        # All connections share one pipe, which is empty between two callbacks.
        self._pipe_output, self._pipe_input = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        with contextlib.suppress(PermissionError):  # Beyond fs.pipe-user-pages-soft, it keeps its size.
            fcntl.fcntl(self._pipe_input, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        self._thread = LoopThread("bodega-relay", self._close_descriptors)
        self._loop: asyncio.AbstractEventLoop = self._thread.loop

    @property
    def connection_count(self) -> int:
        return len(self._destinations) // 2

    def add_connection(
        self,
        member_socket: socket.socket,
        store_socket: socket.socket,
        record_bytes: Callable[[bool, int], None] = lambda is_download, byte_count: None,
    ) -> None:
        """Take over both sockets, and close them when either ends. The relay thread calls `record_bytes`."""

        def start_reading() -> None:
            for source, destination in ((member_socket, store_socket), (store_socket, member_socket)):
                self._destinations[source] = destination
                self._byte_recorders[source] = functools.partial(record_bytes, source is store_socket)
                self._loop.add_reader(source.fileno(), self._move_bytes, source)

        self._loop.call_soon_threadsafe(start_reading)

    def close(self) -> None:
        self._thread.request_stop()
        self._thread.join()

    def _move_bytes(self, source: socket.socket) -> None:
        """Read about as much as the destination takes, so that a slow peer's backlog stays at the sender."""
        destination = self._destinations[source]
        try:
            check_socket_error(source)
            if not (max_byte_count := _estimate_send_capacity(destination)):
                self._wait_until_writable(source, bytearray())
                return
            byte_count = os.splice(source.fileno(), self._pipe_input, max_byte_count)
        except BlockingIOError:
            return
        except OSError:
            byte_count = 0
        if not byte_count:
            self._close_connection(source)
            return
        self.byte_count += byte_count
        self._byte_recorders[source](byte_count)
        with contextlib.suppress(OSError):  # `_send_backlog` then waits, or gets an error too.
            byte_count -= os.splice(self._pipe_output, destination.fileno(), byte_count)
        if byte_count:
            self._wait_until_writable(source, bytearray(os.read(self._pipe_output, byte_count)))

    def _wait_until_writable(self, source: socket.socket, backlog: bytearray) -> None:
        self._loop.remove_reader(source.fileno())
        self._loop.add_writer(self._destinations[source].fileno(), self._send_backlog, source, backlog)

    def _send_backlog(self, source: socket.socket, backlog: bytearray) -> None:
        destination = self._destinations[source]
        try:
            del backlog[: destination.send(backlog)]
        except BlockingIOError:
            return
        except OSError:
            self._close_connection(source)
            return
        if not backlog:
            self._loop.remove_writer(destination.fileno())
            self._loop.add_reader(source.fileno(), self._move_bytes, source)

    def _close_connection(self, source: socket.socket) -> None:
        for tcp_socket in (source, self._destinations[source]):
            del self._destinations[tcp_socket], self._byte_recorders[tcp_socket]
            self._loop.remove_reader(tcp_socket.fileno())
            self._loop.remove_writer(tcp_socket.fileno())
            tcp_socket.close()

    async def _close_descriptors(self) -> None:
        while self._destinations:
            self._close_connection(next(iter(self._destinations)))
        os.close(self._pipe_output)
        os.close(self._pipe_input)


def _estimate_send_capacity(tcp_socket: socket.socket) -> int:
    queued_byte_count = int.from_bytes(fcntl.ioctl(tcp_socket, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    buffer_bytes = tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
    capacity = int(_PAYLOAD_FRACTION * buffer_bytes) - queued_byte_count
    return capacity if capacity >= _MIN_CAPACITY_FRACTION * buffer_bytes else 0
