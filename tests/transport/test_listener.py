"""The accept loop when the process has no free file descriptor."""

import asyncio
import contextlib
import resource
import socket

import uvloop

from bodega.transport.listener import SocketListener
from tests.waiting import wait_until


def test_listener_pauses_without_descriptors_and_then_accepts_the_backlog(caplog):
    async def start_connection(tcp_socket, first_byte):
        tcp_socket.close()
        first_bytes.append(first_byte)

    async def run_scenario():
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        with contextlib.closing(SocketListener(start_connection)) as listener:
            await listener.bind_address("127.0.0.1", 0)
            with socket.create_connection(listener.sockets[0].getsockname()) as client:
                client.sendall(b"a")
                resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
                try:
                    await wait_until(lambda: "cannot accept" in caplog.text)
                    for _ in range(1000):
                        await asyncio.sleep(0)
                finally:
                    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
                await wait_until(lambda: first_bytes == [b"a"])

    first_bytes = []
    uvloop.run(run_scenario())
    assert caplog.text.count("cannot accept") < 100  # A busy loop would fail once per iteration.
