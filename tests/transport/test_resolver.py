"""Slow or misleading name lookups."""

import asyncio
import socket
import threading

import msgspec

from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Ping
from bodega.transport import tls
from bodega.transport.channel import Channel
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers


async def ping_process(network, process):
    channel = Channel(network, process)
    try:
        await asyncio.wait_for(channel.start_call(Ping()), 10)
    finally:
        channel.close(OutcomeUnknownError("closed"))


def replace_host(process, host):
    return msgspec.structs.replace(process, address=process.address.replace("127.0.0.1", host))


def test_slow_lookups_are_shared_and_delay_only_the_first_connection(monkeypatch):
    hosts, may_answer, getaddrinfo = [], threading.Event(), socket.getaddrinfo

    def resolve_slowly(host, *arguments, **options):
        hosts.append(host)
        if host == "slow.test":
            may_answer.wait(20)
        return getaddrinfo("127.0.0.1", *arguments, **options)

    async def run_scenario():
        process, network = describe_process("p"), create_peer_runtime(MEMBER).network
        slow_process = replace_host(process, "slow.test")
        async with serve_handlers(process, {}):
            try:
                pings = asyncio.gather(*(ping_process(network, slow_process) for _ in range(8)))
                await ping_process(network, replace_host(process, "fast.test"))
                await asyncio.sleep(tls._TCP_CONNECT_TIMEOUT_SECONDS + 0.1)
                may_answer.set()
                await pings
                assert hosts.count("slow.test") == 1
                may_answer.clear()
                await ping_process(network, slow_process)
            finally:
                may_answer.set()

    monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
    monkeypatch.setattr(tls, "_TCP_CONNECT_TIMEOUT_SECONDS", 2.0)
    asyncio.run(run_scenario())
