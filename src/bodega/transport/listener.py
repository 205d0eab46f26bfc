"""Accepts TCP connections as plain sockets, so that one port can serve TLS and bulk connections."""

import asyncio
import collections
import contextlib
import errno
import logging
import os
import socket
from collections.abc import Awaitable, Callable, Iterator

from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)

_LISTEN_BACKLOG = 4096
_TLS_FIRST_BYTE = b"\x16"
_ACCEPTS_PER_ITERATION = 32
# A TLS handshake takes about 4 ms, and a claim needs several iterations of the event loop, so few handshakes
# start in each. Long iterations get more, or the handshakes of a gateway at peak load would time out.
_MIN_HANDSHAKES_PER_ITERATION = 4
_MIN_HANDSHAKES_PER_SECOND = 64
_ACCEPT_RETRY_SECONDS = 1.0


@contextlib.contextmanager
def close_on_error(tcp_socket: socket.socket) -> Iterator[socket.socket]:
    try:
        yield tcp_socket
    except BaseException:
        tcp_socket.close()
        raise


def check_socket_error(tcp_socket: socket.socket) -> None:
    """Call it in every reader: after a reset, uvloop calls that only once, even if unread bytes remain."""
    if error_number := tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(error_number, os.strerror(error_number))


class SocketListener:
    def __init__(self, start_connection: Callable[[socket.socket, bytes], Awaitable[None]]) -> None:
        """`start_connection` takes over a socket and gets its first byte, which is still unread."""
        self.sockets: list[socket.socket] = []
        self._start_connection = start_connection
        self._loop = asyncio.get_running_loop()
        self._handshakes: dict[asyncio.Task[None], None] = {}
        self._waiting_handshakes: collections.deque[asyncio.Event] = collections.deque()

    async def bind_address(self, host: str, port: int) -> None:
        """Bind each address of `host` that this machine has, or every interface if `host` is empty."""
        infos = await self._loop.getaddrinfo(
            host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
        )
        addresses = list(dict.fromkeys((info[0], info[4]) for info in infos))
        for family, address in addresses:
            try:
                listening_socket = socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG)
            except OSError as error:
                can_succeed = self.sockets or address != addresses[-1][1]
                if can_succeed and error.errno in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                    continue
                raise
            self.sockets.append(listening_socket)
            listening_socket.setblocking(False)
            listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._start_accepting(listening_socket)

    def close(self) -> None:
        while self.sockets:
            self._loop.remove_reader(self.sockets[-1].fileno())
            self.sockets.pop().close()
        for handshake in self._handshakes:
            handshake.cancel()

    def _start_accepting(self, listening_socket: socket.socket) -> None:
        if listening_socket in self.sockets:
            self._loop.add_reader(listening_socket.fileno(), self._accept_connections, listening_socket)

    def _accept_connections(self, listening_socket: socket.socket) -> None:
        for _ in range(_ACCEPTS_PER_ITERATION):
            try:
                tcp_socket, _ = listening_socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Without free descriptors, the socket stays readable.
                logger.warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(listening_socket.fileno())
                self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._start_accepting, listening_socket)
                return
            tcp_socket.setblocking(False)
            handshake = self._loop.create_task(self._perform_handshake(tcp_socket))
            self._handshakes[handshake] = None
            handshake.add_done_callback(self._handshakes.pop)

    async def _perform_handshake(self, tcp_socket: socket.socket) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                with close_on_error(tcp_socket):
                    first_byte = await self._peek_byte(tcp_socket)
                    if first_byte == _TLS_FIRST_BYTE:
                        await self._wait_for_admission()
                await self._start_connection(tcp_socket, first_byte)

    async def _wait_for_admission(self) -> None:
        """Limiting the accepts is not enough: many accepted sockets may get their ClientHello at once."""
        if not self._waiting_handshakes:
            self._loop.call_soon(self._admit_handshakes, self._loop.time())
        self._waiting_handshakes.append(is_admitted := asyncio.Event())
        await is_admitted.wait()

    def _admit_handshakes(self, previous_time: float) -> None:
        now, waiting = self._loop.time(), self._waiting_handshakes
        count = max(_MIN_HANDSHAKES_PER_ITERATION, int((now - previous_time) * _MIN_HANDSHAKES_PER_SECOND))
        for _ in range(min(count, _ACCEPTS_PER_ITERATION, len(waiting))):
            waiting.popleft().set()
        if waiting:
            self._loop.call_soon(self._admit_handshakes, now)

    async def _peek_byte(self, tcp_socket: socket.socket) -> bytes:
        while True:
            with contextlib.suppress(BlockingIOError):
                return tcp_socket.recv(1, socket.MSG_PEEK)
            readable = asyncio.Event()
            self._loop.add_reader(tcp_socket.fileno(), readable.set)
            try:
                await readable.wait()
            finally:
                self._loop.remove_reader(tcp_socket.fileno())
