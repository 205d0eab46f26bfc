"""Fixtures that give a test a cluster of real processes on loopback."""

import asyncio
import itertools

import pytest

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster

_SMALL_CLUSTER_OPTIONS = {"registry_process_count": 1, "key_process_count": 1}


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function of ClusterOptions' fields that initializes a cluster. It is stopped afterwards."""
    clusters = []
    numbers = itertools.count(1)

    def create_small_cluster(**options):
        directory = tmp_path / f"cluster-{next(numbers)}"
        clusters.append(initialize_cluster(directory, ClusterOptions(**_SMALL_CLUSTER_OPTIONS | options)))
        return clusters[-1]

    yield create_small_cluster
    for cluster in clusters:
        if cluster.config_path.exists():
            stop_cluster(cluster)


@pytest.fixture
def start_new_cluster(create_cluster):
    """Like `create_cluster`, and the cluster serves."""

    def start_small_cluster(**options):
        cluster = create_cluster(**options)
        asyncio.run(launch_cluster(cluster))
        return cluster

    return start_small_cluster


@pytest.fixture
def running_cluster(start_new_cluster):
    """Three servers with three shards, two key nodes and an aggregator."""
    return start_new_cluster()
