"""Fixtures that seed a test's randomness, or give it a cluster of real processes on loopback."""

import asyncio
import itertools
import random
import signal
import sys
from types import SimpleNamespace

import pytest

from bodega.client.training import rebase, update_encoding
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster

_SMALL_CLUSTER_OPTIONS = {"registry_process_count": 1, "key_process_count": 1}

# A shell's background job ignores SIGINT, which the commands under test would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(autouse=True)
def seed_randomness(monkeypatch):
    """Seed the lossy upload encodings and the global generators, so that numeric results repeat."""
    generator = random.Random(0)
    seeded_secrets = SimpleNamespace(token_bytes=lambda byte_count=32: generator.randbytes(byte_count))
    for module in (rebase, update_encoding):
        monkeypatch.setattr(module, "secrets", seeded_secrets)
    random.seed(0)
    if torch := sys.modules.get("torch"):
        torch.manual_seed(0)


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
