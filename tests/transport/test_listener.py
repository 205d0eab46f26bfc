"""The accept loop without free file descriptors, and in a mass reconnection."""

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


def test_tls_handshakes_start_a_few_per_iteration(monkeypatch):
    async def start_connection(tcp_socket, first_byte):
        tcp_socket.close()
        counts[-1] += 1

    async def run_scenario():
        with (
            contextlib.closing(SocketListener(start_connection)) as listener,
            contextlib.ExitStack() as stack,
        ):
            await listener.bind_address("127.0.0.1", 0)
            for _ in range(50):
                stack.enter_context(socket.create_connection(listener.sockets[0].getsockname())).sendall(
                    b"\x16"
                )
            async with asyncio.timeout(60):
                while sum(counts) < 50:
                    counts.append(0)
                    await asyncio.sleep(0)

    monkeypatch.setattr("bodega.transport.listener._MIN_HANDSHAKES_PER_SECOND", 0)
    counts = []  # By iteration.
    uvloop.run(run_scenario())
    assert max(counts) == 4
