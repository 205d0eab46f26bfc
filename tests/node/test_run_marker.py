"""A process uses only the data and the saved topology of its own run."""

import asyncio
import contextlib
import random
import shutil

import pytest
from msgspec.structs import replace

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.node import layout
from bodega.node.control import CONTROL_FORMAT_VERSION
from bodega.node.process_config import read_process_config
from bodega.node.server import ServerProcess
from bodega.protocol.errors import InputError
from bodega.protocol.topology import ControlState
from bodega.runtime.checked_file import write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime

REGISTRY, STORE = "server-1-registry-1", "server-1-store"


@pytest.fixture
def node_directories(tmp_path):
    previous = initialize_cluster(
        tmp_path / "previous", ClusterOptions(tag_scheme="shared-key", shard_count=1)
    )
    following = initialize_cluster(tmp_path / "next", ClusterOptions(previous_run_path=previous.path))
    return [cluster.get_node_directory("server-1") for cluster in (previous, following)]


def create_server(node_directory, name, **config_fields):
    async def construct_server():
        config = replace(read_process_config(node_directory, name), **config_fields)
        return ServerProcess(node_directory, config, name, Runtime(None, Disk(), random.Random(0)))

    return asyncio.run(construct_server())


@pytest.mark.parametrize("name", [REGISTRY, STORE])
@pytest.mark.parametrize("is_merged", [False, True])
def test_data_of_the_previous_run_is_refused_and_an_empty_directory_is_not(node_directories, name, is_merged):
    previous, following = node_directories
    for directory in node_directories:
        create_server(directory, name)
    if not is_merged:
        shutil.rmtree(following / "data")
    shutil.copytree(previous / "data", following / "data", dirs_exist_ok=True)
    with pytest.raises(InputError, match="holds data of run"):
        create_server(following, name)
    shutil.rmtree(layout.get_data_directory(following, name))
    for _ in range(2):
        create_server(following, name)


def test_unmarked_data_is_adopted_only_by_a_run_of_an_earlier_release(node_directories):
    directory = node_directories[0]
    for path in layout.get_data_directory(directory, REGISTRY).glob("run-id-*"):
        path.unlink()
    with pytest.raises(InputError, match="from another run"):
        create_server(directory, REGISTRY)
    create_server(directory, REGISTRY, requires_run_marker=False)
    create_server(directory, REGISTRY)


def test_saved_topology_of_another_run_is_ignored_but_its_revocations_are_not(node_directories):
    directory = node_directories[1]
    topology = read_process_config(directory, STORE).topology
    path = layout.get_control_path(directory, STORE)
    path.parent.mkdir(exist_ok=True)
    write_checked_file(Disk(), path, ControlState(replace(topology, version=9), [7]), CONTROL_FORMAT_VERSION)
    server = create_server(directory, STORE)
    assert (server.context.router.topology, server.rpc_server.revoked_members) == (topology, {7})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K119: the data of 0.3.0 does not name its run")
def test_run_of_an_earlier_release_refuses_unmarked_data_of_another_run(node_directories):
    previous, following = node_directories
    shutil.rmtree(following / "data")
    shutil.copytree(previous / "data", following / "data", ignore=shutil.ignore_patterns("run-id-*"))
    with contextlib.suppress(InputError):
        assert create_server(following, REGISTRY, requires_run_marker=False) is None
