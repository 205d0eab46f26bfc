"""Preloaded tags are in no log entry, so a replica that starts empty must get them in a snapshot."""

import shutil
from types import SimpleNamespace

import pytest

from bodega.bench import preload
from bodega.bench.options import BenchOptions
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import SHARD_GROUP, get_replicas, start_servers


@pytest.mark.parametrize("is_compacted", [True, False])
def test_empty_replacement_gets_the_preloaded_tags_only_from_a_snapshot(monkeypatch, is_compacted):
    if not is_compacted:
        monkeypatch.setattr(preload, "compact_bootstrap_log", lambda replica, voters: None)
        monkeypatch.setattr(preload, "SNAPSHOT_INDEX", 0)

    async def replace_preloaded_replica(cluster):
        directories = {server.peer.name: server.directory for server in get_replicas(cluster, SHARD_GROUP)}
        cluster_directory = SimpleNamespace(
            path=directories["server-1"].parent,
            read_topology=lambda: cluster.router.topology,
            get_node_directory=directories.get,
        )
        await preload.preload_cluster(cluster_directory, BenchOptions(preload_count=1000))
        await start_servers(cluster)
        follower = get_replicas(cluster, SHARD_GROUP)[-1]
        follower.kill(loses_power=True)
        shutil.rmtree(follower.data_directory)

    result = run_scenario(replace_preloaded_replica, 0, ClusterShape(shard_count=1, settings={}))
    assert result.failures == ([] if is_compacted else ["the replicas of shard-0 differ at the same index"])
