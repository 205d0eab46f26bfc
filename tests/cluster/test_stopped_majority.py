"""A stopped cluster counts as read only with a majority of the voters in each group's newest log."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from bodega.cluster.access.revocation import collect_revocations
from bodega.cluster.exclusions.stopped_cluster import read_stored_exclusions
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.node.layout import get_group_directory
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole


@pytest.fixture
def cluster(tmp_path):
    options = ClusterOptions(node_count=4, shard_count=1, registry_process_count=1, tag_scheme="shared-key")
    return initialize_cluster(tmp_path / "cluster", options)


def get_replica_path(cluster, name, group):
    node = cluster.read_topology().processes[name].node
    return get_group_directory(cluster.get_node_directory(node), name, group)


def list_voters_and_spare(cluster, group):
    topology = cluster.read_topology()
    (spare,) = set(topology.get_process_names(ProcessRole.REGISTRY)) - set(topology.replicas[group])
    return topology.replicas[group], spare


def test_ledger_replica_of_a_non_voter_does_not_count(cluster):
    voters, spare = list_voters_and_spare(cluster, LEDGER_GROUP)
    paths = [get_replica_path(cluster, name, LEDGER_GROUP) for name in (*voters, spare)]
    shutil.copytree(paths[0], paths[3])
    shutil.rmtree(paths[0])
    assert asyncio.run(collect_revocations(cluster))
    shutil.rmtree(paths[1])
    assert not asyncio.run(collect_revocations(cluster))


def test_moving_shard_is_read_from_its_retiring_voters(cluster):
    voters, spare = list_voters_and_spare(cluster, "shard-0")
    topology = cluster.read_topology()
    cluster.save_topology(
        replace(
            topology,
            version=topology.version + 1,
            replicas=topology.replicas | {"shard-0": [spare]},
            retiring_replicas={"shard-0": voters},
        )
    )
    assert read_stored_exclusions(cluster) == ([], True)
    paths = [get_replica_path(cluster, name, "shard-0") for name in (*voters, spare)]
    shutil.move(paths[0], paths[3])
    shutil.rmtree(paths[1])
    assert read_stored_exclusions(cluster) == ([], False)
