"""What the processes report about cut links, while the operator reaches all of them."""

import asyncio

from bodega.cluster.health.status import poll_cluster
from bodega.protocol.topology import LEDGER_GROUP
from tests.simulation.test_partial_partitions import cut_links
from tests.simulation.test_store_scenarios import SHAPE, check_scenario


async def fetch_reports(cluster):
    """Return the cut links as pairs of process names, and the stores without ledger contact."""
    poll = await poll_cluster(cluster.router)
    links = {(name, peer) for name in poll.statuses for peer in poll.list_cut_off_peers(name)}
    return links, [name for name, s in poll.statuses.items() if s.metrics.get("has_lost_ledger_contact")]


def test_an_idle_server_reports_a_partition_until_it_ends():
    async def scenario(cluster, member):
        await asyncio.sleep(15)
        assert await fetch_reports(cluster) == (set(), [])
        leader = cluster.find_leader(LEDGER_GROUP)
        node = next(node for node in cluster.nodes if node != leader.peer.name)
        cut_links(cluster, [node], set(cluster.nodes) - {node})
        await asyncio.sleep(20)
        links, stores = await fetch_reports(cluster)
        assert links >= {(server.name, leader.name) for server in cluster.get_node_servers(node)}
        assert all(name.startswith(node) != peer.startswith(node) for name, peer in links)
        assert stores == [f"{node}-store"]
        cluster.network.blocked_links.clear()
        await asyncio.sleep(20)
        assert await fetch_reports(cluster) == (set(), [])

    check_scenario(scenario, SHAPE)


def test_a_stopped_or_restarted_server_is_not_reported_as_a_partition():
    async def scenario(cluster, member):
        servers = cluster.get_node_servers(cluster.find_leader(LEDGER_GROUP).peer.name)
        for server in servers:
            server.kill()
        await asyncio.sleep(20)
        assert await fetch_reports(cluster) == (set(), [])
        for server in servers:
            server.start()
        for _ in range(150):
            assert await fetch_reports(cluster) == (set(), [])
            await asyncio.sleep(0.1)

    check_scenario(scenario, SHAPE)
