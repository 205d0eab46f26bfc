"""`bodega up` does not report success while no member can tag."""

import asyncio

import pytest

from bodega.cluster import launcher
from bodega.cluster.health.status import observe_cluster
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.topology import ProcessRole
from tests.cluster.commands import wait_until


def test_start_fails_if_the_disks_of_all_key_nodes_are_full(start_new_cluster, monkeypatch):
    async def iter_observations(cluster):
        while True:
            yield observation

    def observe_ready_cluster():
        observation = asyncio.run(observe_cluster(cluster))
        is_ready = all(process.is_ready for process in observation.status.processes)
        return is_ready and observation.status.is_serving and observation

    cluster = start_new_cluster(node_count=1, shard_count=1)
    observation = wait_until(observe_ready_cluster)
    for name in cluster.read_topology().get_process_names(ProcessRole.KEY_SERVICE):
        observation.poll.statuses[name].metrics["is_disk_full"] = 1.0
    monkeypatch.setattr(launcher, "iter_observations", iter_observations)
    with pytest.raises(OutcomeUnknownError):
        asyncio.run(launcher.wait_until_serving(cluster, 0))
