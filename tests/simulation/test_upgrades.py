"""Finalization under random faults, and the steps of a rolling restart."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.cluster.operations.drain import cancel_drain, drain_nodes, wait_until_safe_to_stop
from bodega.cluster.planning.machines import create_local_machines
from bodega.protocol.errors import ConflictError, InputError
from bodega.protocol.ledger_messages import GetLedgerSummary, RaiseClusterVersion
from bodega.protocol.topology import ProcessRole
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.faults import choose_shape, run_random_scenario
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario

TIMEOUT_SECONDS = 60.0


@pytest.mark.parametrize("seed", [0, 32])  # A `sum` run and a `mean` run.
def test_promises_hold_when_the_cluster_version_rises_during_random_faults(seed):
    async def finalize_during_faults(cluster):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(run_random_scenario(cluster))
            await asyncio.sleep(cluster.random.uniform(5, 25))
            processes = list(cluster.router.topology.processes.values())
            await cluster.router.call_leader(RaiseClusterVersion(6, processes))
        cluster.clear_faults()
        servers = cluster.servers.values()
        await cluster.wait_until(
            lambda: all(s.server and s.server.context.cluster_version == 6 for s in servers)
        )

    shape = replace(choose_shape(seed), cluster_version=5)
    assert run_scenario(finalize_during_faults, seed, shape).failures == []


def list_leading_nodes(cluster):
    leaders = map(cluster.find_leader, cluster.router.topology.replicas)
    return [leader.peer.name for leader in leaders if leader]


def test_drained_node_has_no_leader_and_its_restart_loses_no_lease():
    async def restart_nodes(cluster):
        cluster.clear_faults()
        for number in range(6):
            cluster.add_client(ClientProfile([f"{number} {index}" for index in range(80)], 4, 1, 0.5)).start()
        for node in cluster.nodes:
            await cluster.wait_until(lambda node=node: node in list_leading_nodes(cluster))
            await drain_nodes(cluster.router, [node], TIMEOUT_SECONDS)
            assert node not in list_leading_nodes(cluster)
            for server in cluster.get_node_servers(node):
                server.kill()
            await asyncio.sleep(1.0)
            cluster.clear_faults()
        summary = await cluster.router.call_leader(GetLedgerSummary())
        assert (len(summary.sessions), summary.timed_out_session_count) == (6, 0)

    shape = ClusterShape(shard_count=3, lease_seconds=2.0)  # Every node is a preferred leader.
    assert run_scenario(restart_nodes, 0, shape).failures == []


@pytest.mark.parametrize(
    ("stopped_names", "expected_reason"),
    [
        (["server-2-registry-1"], "no majority of caught-up replicas would remain for ledger, shard-0"),
        (["server-2-store"], "too few stores"),
        (["server-2-gateway", "server-3-gateway"], "no other gateway"),
    ],
)
def test_node_is_unsafe_to_stop_while_its_peer_is_down(stopped_names, expected_reason):
    async def check_node(cluster):
        cluster.clear_faults()
        await wait_until_safe_to_stop(cluster.router, ["server-1"], TIMEOUT_SECONDS)
        for name in stopped_names:
            cluster.servers[name].kill()
        with pytest.raises(ConflictError, match=expected_reason):
            await drain_nodes(cluster.router, ["server-1"], 10.0)
        for node in ("server-2", "aggregator-1"):
            await wait_until_safe_to_stop(cluster.router, [node], 0.0)
        cluster.clear_faults()
        await wait_until_safe_to_stop(cluster.router, ["server-1"], TIMEOUT_SECONDS)

    assert run_scenario(check_node, 0, ClusterShape()).failures == []


@pytest.mark.parametrize("node_count", [1, 2, 3, 4, 5, 9])
def test_any_node_of_a_healthy_cluster_of_three_or_more_is_safe_to_stop(node_count):
    async def check_nodes(cluster):
        cluster.clear_faults()
        with pytest.raises(ConflictError):
            await wait_until_safe_to_stop(cluster.router, cluster.nodes[node_count // 2 :], 10.0)
        for node in cluster.nodes if node_count >= 3 else ():
            await wait_until_safe_to_stop(cluster.router, [node], 0.0)
        if node_count == 9:
            await wait_until_safe_to_stop(cluster.router, cluster.nodes[::3], 0.0)  # One zone.
        with pytest.raises(InputError, match="no node server-0"):
            await wait_until_safe_to_stop(cluster.router, ["server-0"], 0.0)

    shape = ClusterShape(node_count, zone_count=3 if node_count == 9 else 1)
    assert run_scenario(check_nodes, 0, shape).failures == []


def test_two_nodes_of_three_are_never_both_drained():
    async def drain_concurrently(cluster):
        cluster.clear_faults()
        router, nodes = cluster.router, cluster.nodes[:2]
        for node in nodes:
            await wait_until_safe_to_stop(router, [node], TIMEOUT_SECONDS)
        drains = [drain_nodes(router, [nodes[0]], 5.0), drain_nodes(router, [nodes[1]], TIMEOUT_SECONDS)]
        failure, drained_names = await asyncio.gather(*drains, return_exceptions=True)
        assert isinstance(failure, ConflictError)
        assert drained_names == [n for n, s in cluster.servers.items() if s.server.get_status().is_drained]
        await cancel_drain(router, [nodes[1]])
        await cluster.wait_until(lambda: nodes[1] in list_leading_nodes(cluster))

    assert run_scenario(drain_concurrently, 0, ClusterShape()).failures == []


def test_two_gateway_machines_of_two_are_never_both_drained(monkeypatch):
    *servers, aggregator = create_local_machines(3, 1, 0)
    gateways = [replace(aggregator, name=f"gateway-{n}", roles=[ProcessRole.GATEWAY]) for n in (1, 2)]
    servers = [replace(server, roles=[ProcessRole.REGISTRY, ProcessRole.STORE]) for server in servers]
    monkeypatch.setattr(
        "bodega.simulation.deterministic.cluster.create_local_machines",
        lambda *_: [*servers, *gateways, aggregator],
    )

    async def drain_gateways(cluster):
        cluster.clear_faults()
        await wait_until_safe_to_stop(cluster.router, ["gateway-2"], TIMEOUT_SECONDS)
        await drain_nodes(cluster.router, ["gateway-1"], TIMEOUT_SECONDS)
        [gateway] = cluster.get_node_servers("gateway-1")
        assert gateway.server.get_status().metrics["defect_count"] == 0  # Its members stay until SIGTERM.
        with pytest.raises(ConflictError, match="no other gateway"):
            await drain_nodes(cluster.router, ["gateway-2"], 5.0)
        await cancel_drain(cluster.router, ["gateway-1"])
        await drain_nodes(cluster.router, ["gateway-2"], 5.0)

    assert run_scenario(drain_gateways, 0, ClusterShape()).failures == []
