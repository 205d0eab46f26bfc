"""The memory that unauthenticated HTTP connections take from a gateway."""

import asyncio
import contextlib
import socket
import tracemalloc

import pytest
import uvloop

from bodega.gateway.cache_origin import CacheOrigin

REQUEST_START = b"GET / HTTP/1.1\r\nHost: gateway\r\n"
HEADER = b"Name: " + b"a" * 1000 + b"\r\n"
CONNECTION_COUNT = 50
OVERSIZED_REQUESTS = {
    "long header": REQUEST_START + b"Name: " + b"a" * 2**20,
    "invalid header": REQUEST_START + b"Name: " + bytes(2**20),
    "many headers": REQUEST_START + HEADER * 1000,
    "pipelined": (REQUEST_START + HEADER * 12 + b"\r\n") * 80,
}


@pytest.mark.parametrize("name", OVERSIZED_REQUESTS)
def test_oversized_requests_take_bounded_memory(name):
    async def send_request(origin):
        loop, (client, server) = asyncio.get_running_loop(), socket.socketpair()
        with client, contextlib.suppress(ConnectionResetError):
            client.setblocking(False)
            client.send(OVERSIZED_REQUESTS[name])  # As much as the socket's buffer takes.
            client.shutdown(socket.SHUT_WR)
            await loop.connect_accepted_socket(origin.create_protocol, server)
            while await loop.sock_recv(client, 1024):
                pass

    async def measure_peak_bytes():
        origin = CacheOrigin(None)
        tracemalloc.start()
        try:
            await asyncio.gather(*(send_request(origin) for _ in range(CONNECTION_COUNT)))
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert uvloop.run(measure_peak_bytes()) / CONNECTION_COUNT < 192 * 1024


def test_the_limit_does_not_accumulate_over_requests():
    async def send_requests():
        client, server = socket.socketpair()
        await asyncio.get_running_loop().connect_accepted_socket(CacheOrigin(None).create_protocol, server)
        reader, writer = await asyncio.open_connection(sock=client)
        with contextlib.closing(writer):
            for _ in range(20):
                writer.write(REQUEST_START + HEADER * 15 + b"\r\n")
                assert (await reader.readuntil(b"CHUNK_INDEX")).startswith(b"HTTP/1.1 404")

    uvloop.run(send_requests())
