"""One member's connection to the network: counted, optionally limited, and cut when the member is killed."""

import asyncio
import contextlib
import functools
import socket
import struct
import time
from typing import Any

import msgspec

from bodega.protocol.topology import ProcessInfo
from bodega.runtime.network import Network, ProtocolFactory
from bodega.transport.tls import split_address

_TCP_BYTE_COUNTS = struct.Struct("120xQQ")  # Linux's tcp_info: tcpi_bytes_acked and tcpi_bytes_received.
_RELAY_CHUNK_BYTES = 2**15
_MAX_BURST_SECONDS = 0.02  # Without this credit, the lateness of each timer would lower the rate.


class _RateLimiter:
    def __init__(self, megabits_per_second: float) -> None:
        self._seconds_per_byte = 8e-6 / megabits_per_second
        self._idle_time = 0.0  # When the link will have carried all earlier bytes.

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
            while data := await reader.read(_RELAY_CHUNK_BYTES):
                start_time = max(self._idle_time, time.monotonic() - _MAX_BURST_SECONDS)
                self._idle_time = start_time + len(data) * self._seconds_per_byte
                await asyncio.sleep(self._idle_time - time.monotonic())
                writer.write(data)
                await writer.drain()


class MemberLink:
    """Takes over `network.connect`. `megabits_per_second` limits the upload and the download."""

    def __init__(self, network: Network, megabits_per_second: tuple[float, float] | None = None) -> None:
        self.is_cut = False
        self._limiters = list(map(_RateLimiter, megabits_per_second or ()))
        self._relays: list[asyncio.Server] = []
        self._byte_counts: dict[Any, tuple[int, int]] = {}  # Sent and received, by connection.
        self._open_connection = network.connect
        network.connect = self._connect  # type: ignore[method-assign]

    def cut(self) -> None:
        """Drop the connections without closing the session, as the kernel does for a killed process."""
        self.is_cut = True
        for connection in self._byte_counts:
            connection.abort_connection()
        for relay in self._relays:
            relay.close()

    def count_bytes(self) -> tuple[int, int]:
        """Return the TCP payload sent and received. A closed connection counts as of the previous call."""
        for connection in self._byte_counts:
            with contextlib.suppress(AttributeError, OSError):
                tcp_socket = connection.transport.get_extra_info("socket")
                info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_BYTE_COUNTS.size)
                self._byte_counts[connection] = _TCP_BYTE_COUNTS.unpack(info)
        counts = self._byte_counts.values()
        return sum(sent for sent, _ in counts), sum(received for _, received in counts)

    async def _connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        if self.is_cut:
            await asyncio.Future()
        if self._limiters:
            handler = functools.partial(self._relay_connection, process.address)
            self._relays.append(relay := await asyncio.start_server(handler, "127.0.0.1", 0))
            port = relay.sockets[0].getsockname()[1]
            process = msgspec.structs.replace(process, address=f"127.0.0.1:{port}")
        self._byte_counts[connection := protocol_factory()] = (0, 0)
        await self._open_connection(process, lambda: connection)

    async def _relay_connection(
        self, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            server_reader, server_writer = await asyncio.open_connection(*split_address(address))
            upload, download = self._limiters
            await asyncio.gather(
                upload.copy_stream(reader, server_writer), download.copy_stream(server_reader, writer)
            )
