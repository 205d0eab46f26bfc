"""A server returns after its replicas have begun to move to a spare."""

import asyncio

from bodega.raft.driver.snapshots import SnapshotReceiver
from bodega.simulation.deterministic.cluster import SMALL_SETTINGS, ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import SHARD_GROUP, create_texts, get_host, start_client, start_servers


def test_server_that_returns_during_the_move_keeps_its_replica_and_needs_no_snapshot(monkeypatch):
    async def train_records(cluster, prefix, count):
        client = start_client(
            cluster, create_texts(prefix, count), records_per_update=50, delay_seconds_per_record=0.01
        )
        await cluster.wait_until(lambda: client.has_settled)

    async def scenario(cluster):
        await start_servers(cluster)
        voters = cluster.router.topology.replicas[SHARD_GROUP]
        server = cluster.servers[voters[0]]
        await train_records(cluster, "before", 2000)
        monkeypatch.setattr(SnapshotReceiver, "run", lambda self: asyncio.Event().wait())
        server.kill(loses_power=True)
        await asyncio.sleep(30)
        await train_records(cluster, "during", 400)
        assert get_host(cluster.find_leader(SHARD_GROUP)).get_status()[SHARD_GROUP].learners
        server.start()
        await cluster.wait_until(lambda: cluster.find_leader(SHARD_GROUP) is server, timeout_seconds=60)
        await cluster.router.refresh_topology()
        assert cluster.router.topology.replicas[SHARD_GROUP] == voters

    settings = SMALL_SETTINGS | {"healing": {"failure_timeout_seconds": 5.0}, "ledger": {}}
    assert (
        run_scenario(scenario, 0, ClusterShape(node_count=4, shard_count=1, settings=settings)).failures == []
    )
