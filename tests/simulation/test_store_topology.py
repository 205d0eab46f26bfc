"""Blobs during the removal of stores and after healing, in the deterministic simulator."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.cluster.operations import nodes
from bodega.cluster.operations.lost_updates import discard_updates, find_lost_updates
from bodega.node import topology_changes
from bodega.node.blob_copies import count_version_copies
from bodega.protocol.ledger_messages import ForgetModelVersion, GetModelVersion, ListUpdates, SetTopology
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import ScriptedMember, start_servers
from tests.simulation.test_store_scenarios import ZONED_SHAPE, check_scenario, list_zone_nodes

SHAPE = ClusterShape(node_count=5, shard_count=1, lease_seconds=30.0)


async def set_topology(cluster, topology):
    topology = replace(topology, version=topology.version + 1)
    await cluster.router.call_leader(SetTopology(topology))
    cluster.router.update_topology(topology)


async def retire_silent_stores(cluster, stores):
    for store in stores:
        cluster.servers[store].kill()
    topology = replace(cluster.router.topology, retiring_stores=list(stores), retiring_processes=list(stores))
    await set_topology(cluster, topology)
    assert await list_remaining_stores(cluster, stores) == list(stores)


async def list_remaining_stores(cluster, stores):
    await asyncio.sleep(20)
    await cluster.router.refresh_topology()
    return [store for store in stores if store in cluster.router.topology.processes]


@pytest.mark.parametrize(("node_count", "remedy"), [(4, "start"), (4, "forget"), (5, "start")])
def test_removal_waits_for_a_retained_version_on_silent_stores(node_count, remedy):
    """With five servers there are three receipt stores, which also have all copies of the newest version."""
    missing_versions = "1" if node_count == 4 else "1, 2"

    async def scenario(cluster, member):
        await member.train_texts(["first"])
        retained = await cluster.router.call_leader(GetModelVersion(1, 10.0))
        await member.train_texts(["second"])
        await asyncio.sleep(15)  # The newest version gets its third copy.
        await cluster.router.call_leader(ForgetModelVersion(0))
        stores = retained.weight_locations[0].receipt_stores
        await retire_silent_stores(cluster, stores)
        [blocker] = [blocker async for blocker in nodes.iter_removal_blockers(cluster.router)]
        assert f"no responding store has: {missing_versions}." in blocker
        if remedy == "start":
            for store in stores:
                cluster.servers[store].start()
        else:
            await cluster.router.call_leader(ForgetModelVersion(1))
        assert await list_remaining_stores(cluster, stores) == []
        counts = await count_version_copies(cluster.router, cluster.router.topology)
        assert [copies.model.version for copies in counts if copies.copy_count >= 2] == (
            [1, 2] if remedy == "start" else [2]
        )

    check_scenario(scenario, replace(SHAPE, node_count=node_count))


def test_update_on_stores_that_are_being_removed_can_be_skipped():
    async def scenario(cluster):
        await start_servers(cluster)
        await asyncio.sleep(15)  # The first version gets its third copy.
        cluster.get_node_servers("aggregator-1")[0].kill()
        await (await ScriptedMember(cluster).open_session()).train_texts(["lost"])
        [update] = await cluster.router.call_leader(ListUpdates(0))
        await retire_silent_stores(cluster, update.receipt_stores)
        assert await find_lost_updates(cluster.router) == ([update], [])
        [blocker] = [blocker async for blocker in nodes.iter_removal_blockers(cluster.router)]
        assert "skip-lost-updates" in blocker
        await discard_updates(cluster.router, [update])
        outcomes.append(await list_remaining_stores(cluster, update.receipt_stores))

    outcomes = []
    result = run_scenario(scenario, 0, SHAPE)
    assert outcomes == [[]], result.failures


def test_updates_stay_in_two_zones_after_a_zone_was_healed_away():
    async def scenario(cluster, member):
        dead_stores = [f"{node}-store" for node in list_zone_nodes(cluster, "zone-3")]
        await set_topology(
            cluster, topology_changes.update_activity(cluster.router.topology, [], dead_stores)
        )
        for store in (*dead_stores, f"{list_zone_nodes(cluster, 'zone-2')[0]}-store"):
            cluster.servers[store].kill()
        await asyncio.sleep(5)
        for index in range(12):
            await member.train_texts([f"text {index}"])
        processes = cluster.router.topology.processes
        for update in await cluster.router.call_leader(ListUpdates(0)):
            assert len({processes[store].zone for store in update.receipt_stores}) == 2

    check_scenario(scenario, ZONED_SHAPE)
