"""A cluster of real processes, shared by the tests of this directory. Each test has texts of its own."""

import asyncio
import json

import pytest

from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.run.manifest import TagScheme


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    options = ClusterOptions(
        node_count=1,
        registry_process_count=1,
        shard_count=2,
        tag_scheme=TagScheme.SHARED_KEY,
        lease_seconds=3.0,
    )
    cluster = initialize_cluster(tmp_path_factory.mktemp("client") / "cluster", options)
    try:
        asyncio.run(launcher.launch_cluster(cluster))
        yield cluster
    finally:
        launcher.stop_cluster(cluster)


@pytest.fixture
def create_member(cluster, tmp_path, monkeypatch):
    """Return a function that adds a member, and returns its credentials file and its data file."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def add_member(name, indexes):
        credentials_path, data_path = tmp_path / f"{name}.toml", tmp_path / f"{name}.jsonl"
        cluster.add_member(f"{tmp_path.name}-{name}", credentials_path)
        rows = [{"text": f"{tmp_path.name} {index}", "index": index} for index in indexes]
        data_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        return credentials_path, data_path

    return add_member
