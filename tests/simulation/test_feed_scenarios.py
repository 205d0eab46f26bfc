"""How late the shards learn of ledger events while the ledger's leadership moves, on whole servers."""

import asyncio

import pytest

from bodega.protocol.topology import LEDGER_GROUP, format_shard_group
from tests.simulation.scripting import SHARD_GROUP, ScriptedMember, create_texts, isolate_node, start_client
from tests.simulation.test_consensus_scenarios import check_scenario

SHARD_COUNT = 3


def get_leader_metrics(cluster, group):
    server = cluster.find_leader(group)
    service = server and server.server.registry.host.get_state_machine(group)
    return service.get_metrics() if service else {}


async def measure_feed_delay(cluster, seconds):
    """Return the longest time for which a shard's leader had not read a position of the ledger.

    A new leader starts from the saved position. What its predecessor had read does not count as late.
    """
    read_positions = [0] * SHARD_COUNT
    position_times, longest_seconds, end_time = {}, 0.0, cluster.scheduler.now + seconds
    while (now := cluster.scheduler.now) < end_time:
        position_times.setdefault(get_leader_metrics(cluster, LEDGER_GROUP).get("ledger_position", 0), now)
        for shard in range(SHARD_COUNT):
            if metrics := get_leader_metrics(cluster, format_shard_group(shard)):
                read_positions[shard] = max(read_positions[shard], metrics["read_ledger_position"])
                times = [t for position, t in position_times.items() if position > read_positions[shard]]
                longest_seconds = max(longest_seconds, now - min(times, default=now))
        await asyncio.sleep(0.05)
    return longest_seconds


@pytest.mark.parametrize("has_dead_connection", [False, True])
def test_events_keep_arriving_when_the_ledgers_leadership_returns(has_dead_connection):
    """After a partition, TCP may back off for seconds on some connections to the returned process."""

    async def open_sessions(cluster):
        while True:
            await (await ScriptedMember(cluster).open_session()).router.close()
            await asyncio.sleep(0.3)

    async def run_faults(cluster):
        await asyncio.sleep(5)
        preferred_leader = cluster.find_leader(LEDGER_GROUP)
        opening = asyncio.create_task(open_sessions(cluster))
        isolate_node(cluster, preferred_leader.peer.name)
        await asyncio.sleep(3)
        cluster.network.blocked_links.clear()
        if has_dead_connection:
            node, interim_node = preferred_leader.peer.name, cluster.find_leader(LEDGER_GROUP).peer.name
            leaders = [cluster.find_leader(format_shard_group(shard)) for shard in range(SHARD_COUNT)]
            (other_node,) = {leader.peer.name for leader in leaders} - {node, interim_node}
            cluster.network.blocked_links.update({(node, other_node), (other_node, node)})
        delay_seconds = await measure_feed_delay(cluster, 12)
        opening.cancel()
        assert cluster.find_leader(LEDGER_GROUP) is preferred_leader
        assert 0 < delay_seconds < 1

    check_scenario(run_faults, shard_count=SHARD_COUNT)


def test_shard_leader_without_a_route_to_the_ledger_reads_events_through_a_voter():
    async def run_faults(cluster):
        await asyncio.sleep(5)
        texts, leader = create_texts("record", 20), cluster.find_leader(SHARD_GROUP)
        await (await ScriptedMember(cluster).open_session()).claim_texts(texts)
        topology = cluster.router.topology
        for node in (topology.processes[name].node for name in topology.replicas[LEDGER_GROUP]):
            cluster.network.blocked_links |= {(node, leader.peer.name), (leader.peer.name, node)}
        waiter = start_client(cluster, texts)
        await cluster.wait_until(lambda: waiter.has_settled, cluster.shape.lease_seconds + 10)
        assert cluster.find_leader(SHARD_GROUP) is leader

    check_scenario(run_faults, node_count=8)
