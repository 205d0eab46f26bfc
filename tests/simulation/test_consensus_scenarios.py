"""Fixed scenarios for the Raft layer's reaction to disk faults and restarts, on whole servers."""

import asyncio
import errno
import shutil
from unittest import mock

import pytest

from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.host import ReplicaHost
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import (
    SHARD_GROUP,
    ScriptedMember,
    count_log_lines,
    create_texts,
    get_host,
    get_replicas,
    start_load,
    start_servers,
)


def check_scenario(run_faults, **shape):
    async def run_with_servers(cluster):
        await start_servers(cluster)
        await run_faults(cluster)

    assert run_scenario(run_with_servers, 0, ClusterShape(**{"shard_count": 1} | shape)).failures == []


def get_status(server):
    return get_host(server).get_status()[SHARD_GROUP]


def test_snapshot_is_sent_from_a_file_system_without_hard_links():
    async def run_faults(cluster):
        start_load(cluster, seconds=5)
        await asyncio.sleep(12)
        replicas = get_replicas(cluster, SHARD_GROUP)
        with mock.patch("os.link", side_effect=OSError(errno.ENOTSUP, "Operation not supported")) as link:
            replicas[1].kill()
            shutil.rmtree(replicas[1].data_directory)
            replicas[1].start()
            await asyncio.sleep(1)
            await cluster.wait_until(lambda: get_status(replicas[1]).role == "follower")
        assert link.called
        assert count_log_lines(cluster, "replica stopped") == 0

    check_scenario(run_faults)


@pytest.mark.parametrize("restart", ["process", "exception"])
def test_restart_while_another_server_is_dead_stops_no_group(restart):
    async def run_faults(cluster):
        start_load(cluster, seconds=10)
        await asyncio.sleep(3)
        leader, follower, dead = get_replicas(cluster, SHARD_GROUP)
        dead.kill(loses_power=True)
        for server in (follower, leader):
            await asyncio.sleep(3)
            if restart == "process":
                server.kill()
                server.start()
            else:
                get_host(server).report_corruption(SHARD_GROUP, OSError(errno.ENOSPC, "not damage"))
            await asyncio.sleep(3)
            assert all(map(cluster.find_leader, cluster.router.topology.replicas))

    check_scenario(run_faults)


def test_ledger_outage_causes_no_election_in_a_shard():
    send_payload = ReplicaHost._send_messages

    def send_shard_messages(host, peer, messages):
        host._heartbeats[peer] = [item for item in host._heartbeats.get(peer, []) if item[0] != LEDGER_GROUP]
        send_payload(host, peer, [item for item in messages if item[0] != LEDGER_GROUP])

    async def run_faults(cluster):
        await asyncio.sleep(5)
        term = get_status(cluster.find_leader(SHARD_GROUP)).term
        with mock.patch.object(ReplicaHost, "_send_messages", send_shard_messages):
            await asyncio.sleep(20)
            assert cluster.find_leader(LEDGER_GROUP) is None
        member = await ScriptedMember(cluster).open_session()
        await member.train_texts(create_texts("record", 5))
        assert count_log_lines(cluster, "ledger feed is stale") == 1
        assert get_status(cluster.find_leader(SHARD_GROUP)).term == term

    check_scenario(run_faults)


def test_server_that_is_degraded_does_not_take_leadership_back():
    async def run_faults(cluster):
        await asyncio.sleep(5)
        servers = {cluster.find_leader(group) for group in (SHARD_GROUP, LEDGER_GROUP)}
        for server in servers:
            server.disk.get_free_bytes = lambda directory: 2**20
        await asyncio.sleep(3)
        for _ in range(45):
            assert servers.isdisjoint(map(cluster.find_leader, (SHARD_GROUP, LEDGER_GROUP)))
            await asyncio.sleep(1)

    check_scenario(run_faults)
