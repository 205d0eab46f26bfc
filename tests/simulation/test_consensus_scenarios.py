"""Fixed scenarios for the Raft layer's reaction to disk faults and restarts, on whole servers."""

import asyncio
import errno
import shutil
from unittest import mock

import pytest

from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import (
    SHARD_GROUP,
    count_log_lines,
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
