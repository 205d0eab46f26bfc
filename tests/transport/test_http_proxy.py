"""Responses of an HTTP proxy to CONNECT."""

import asyncio
import contextlib

import pytest

from bodega.transport.proxy import connect_through_proxy
from bodega.transport.resolver import Resolver


async def read_through_tunnel(response):
    """The proxy sends `response` in many segments, and then echoes. Return the first bytes of the tunnel."""

    async def serve_client(reader, writer):
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            for index in range(0, len(response), 17):
                writer.write(response[index : index + 17])
                await asyncio.sleep(0.01)
            if response.endswith(b"\n"):
                writer.write(await reader.read(100))

    loop = asyncio.get_running_loop()
    with contextlib.closing(await asyncio.start_server(serve_client, "127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with await connect_through_proxy(url, "gateway.test", 443, Resolver()) as tunnel:
            await loop.sock_sendall(tunnel, b"hello")
            return await loop.sock_recv(tunnel, 100)


@pytest.mark.parametrize("line_end", [b"\r\n", b"\n"])
def test_headers_in_later_segments_stay_out_of_the_tunnel(line_end):
    response = line_end.join([b"HTTP/1.1 200 OK", b"Proxy-Agent: test", b"", b""])
    assert asyncio.run(read_through_tunnel(response)) == b"hello"


def test_truncated_response_is_a_connection_error():
    with pytest.raises(OSError, match="no HTTP response"):
        asyncio.run(read_through_tunnel(b"HTTP/1.1 200 OK\r\nProxy-"))
