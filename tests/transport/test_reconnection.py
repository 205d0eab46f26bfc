import asyncio
import math
import threading

import pytest

from bodega.protocol.errors import NotLeaderError, OutcomeUnknownError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.shard_messages import LookupResult, LookUpTags
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport import router as router_module
from bodega.transport import server as server_module
from bodega.transport.certificates import issue_identity
from bodega.transport.router import Router
from bodega.transport.tls import TlsNetwork, create_network_runtime
from bodega.transport.tls_stream import TlsStream
from tests.transport.loopback import AUTHORITY, MEMBER, create_peer_runtime, describe_process, serve_handlers


async def echo_tags(peer, request):
    return LookupResult(request.tags)


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.01)


def create_router(runtime, *processes):
    topology = Topology(1, {process.name: process for process in processes}, {"shard-0": [processes[0].name]})
    return Router(runtime, topology)


def test_blocked_member_handshakes_delay_neither_nodes_nor_connected_members(monkeypatch):
    may_continue, is_blocked = threading.Event(), threading.Event()
    advance_handshake = TlsStream._advance_handshake

    def block_in_thread(stream):
        if threading.current_thread() is not threading.main_thread():
            is_blocked.set()
            may_continue.wait(60)
        return advance_handshake(stream)

    async def run_scenario():
        process = describe_process("p")
        node_network = TlsNetwork(issue_identity(AUTHORITY, Peer(Role.NODE, "q")), is_node=True)
        node = create_router(create_network_runtime(node_network), process)
        connected, *waiting = [create_router(create_peer_runtime(MEMBER), process) for _ in range(6)]

        async def get_topology(peer, request):
            return node.topology

        async with serve_handlers(process, {GetTopology: get_topology}):
            await connected.call_process("p", GetTopology(), 60)
            monkeypatch.setattr(TlsStream, "_advance_handshake", block_in_thread)
            calls = [router.start_call("p", GetTopology(), 60) for router in waiting]
            await wait_until(is_blocked.is_set)
            await connected.call_process("p", GetTopology(), 60)
            await node.call_process("p", GetTopology(), 60)
            assert not any(call.done() for call in calls)
            may_continue.set()
            assert await asyncio.gather(*calls) == [node.topology] * 5
            for router in (node, connected, *waiting):
                await router.close()

    try:
        asyncio.run(run_scenario())
    finally:
        may_continue.set()


def test_router_reconnects_to_a_restarted_server_without_a_call(monkeypatch):
    monkeypatch.setattr(router_module, "_MAX_RECONNECTION_DELAY_SECONDS", 0.05)

    async def run_scenario():
        process = describe_process("p")
        router = create_router(create_peer_runtime(MEMBER), process)
        async with serve_handlers(process, {LookUpTags: echo_tags}):
            await router.call_process("p", LookUpTags(0, b""), 60)
        await asyncio.sleep(0.2)  # Some attempts are refused.
        async with serve_handlers(process, {LookUpTags: echo_tags}) as server:
            await wait_until(lambda: server.connections)
            (connection,) = server.connections
            connection.close_if_idle()
            connection.close_if_idle()
            await wait_until(lambda: not server.connections)
            await asyncio.sleep(0.2)
            assert not server.connections
            await router.close()

    asyncio.run(run_scenario())


def test_slow_registry_does_not_cause_connections_to_other_roles(monkeypatch):
    monkeypatch.setattr(router_module, "_TOPOLOGY_REFRESH_SECONDS", 0.02)
    topology_requests = []

    async def refuse_lookup(peer, request):
        raise NotLeaderError("no leader")

    async def delay_topology(peer, request):
        topology_requests.append(request)
        await asyncio.Future()

    async def run_scenario():
        registry, key_service = describe_process("p"), describe_process("k", ProcessRole.KEY_SERVICE)
        router = create_router(create_peer_runtime(MEMBER), registry, key_service)
        async with (
            serve_handlers(registry, {LookUpTags: refuse_lookup, GetTopology: delay_topology}),
            serve_handlers(key_service, {GetTopology: delay_topology}) as key_server,
        ):
            with pytest.raises(NotLeaderError):
                await router.call_process("p", LookUpTags(0, b""), 60)
            call = asyncio.create_task(router.call_leader(LookUpTags(0, b"")))
            await wait_until(lambda: len(topology_requests) >= 4)
            assert not key_server.connections
            await router.close()
            with pytest.raises(OutcomeUnknownError):
                await call

    asyncio.run(run_scenario())


def test_burst_of_requests_is_spread_over_iterations_in_order(monkeypatch):
    monkeypatch.setattr(server_module, "_MAX_REQUESTS_PER_ITERATION", 3)
    started = []

    async def record_start(index):
        started.append(index)

    async def run_scenario():
        scheduler = server_module._RequestScheduler()
        for index in range(20):
            scheduler.schedule_request(
                server_module._QueuedRequest(record_start(index), math.inf, pytest.fail)
            )
        for _ in range(10):
            count = len(started)
            await asyncio.sleep(0)
            assert len(started) - count <= 3
        assert started == list(range(20))

    asyncio.run(run_scenario())
