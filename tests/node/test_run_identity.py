"""A process uses only the data and the saved topology of its own run."""

import asyncio
import contextlib
import random
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.node import layout
from bodega.node.control import OLDEST_CONTROL_FORMAT_VERSION
from bodega.node.process_config import read_process_config
from bodega.node.server import ServerProcess
from bodega.protocol.errors import InputError
from bodega.protocol.topology import ControlState
from bodega.raft.messages import BranchMarker, Entry, Membership, WriteBatch
from bodega.raft.segments import FORMAT_VERSION, SegmentStore, read_metadata, write_metadata
from bodega.raft.settings import RaftSettings
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime

REGISTRY, STORE = "server-1-registry-1", "server-1-store"


@pytest.fixture
def node_directories(tmp_path):
    previous = initialize_cluster(
        tmp_path / "previous",
        ClusterOptions(tag_scheme="shared-key", shard_count=1, registry_process_count=1),
    )
    copy_path = shutil.copytree(previous.path, tmp_path / "copy")  # The next run starts its registries.
    following = initialize_cluster(tmp_path / "next", ClusterOptions(previous_run_path=copy_path))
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


def remove_run_ids(node_directory):
    """Rewrite the files that name the run as release 0.3.0 wrote them."""
    for path in node_directory.glob("data/*/groups/*/log/metadata"):
        metadata = read_checked_file(path, dict, FORMAT_VERSION)
        write_checked_file(Disk(), path, {"marker": metadata["marker"]}, 1)
    (store_directory := layout.get_data_directory(node_directory, STORE)).mkdir(exist_ok=True)
    write_checked_file(Disk(), store_directory / "format", "bodega update store", 1)


@pytest.mark.parametrize("name", [REGISTRY, STORE])
def test_released_data_is_refused_by_a_new_run_and_needs_the_migration_in_its_own(node_directories, name):
    previous, following = node_directories
    create_server(following, name)
    remove_run_ids(previous)
    shutil.copytree(previous / "data", following / "data", dirs_exist_ok=True)
    with pytest.raises(InputError, match="holds data of another run"):
        create_server(following, name)
    paths = set(previous.rglob("*"))
    with pytest.raises(InputError, match="bodega migrate"):
        create_server(previous, name, requires_run_id=False)
    assert set(previous.rglob("*")) == paths


def test_log_that_release_0_4_0_adopted_needs_the_migration_only_without_a_marker(node_directories):
    directory = node_directories[0]
    path = layout.get_group_directory(directory, REGISTRY, "ledger") / "log"
    write_metadata(Disk(), path, replace(read_metadata(path), is_adopted=True))
    with pytest.raises(InputError, match="bodega migrate"):
        create_server(directory, REGISTRY, requires_run_id=False)
    with contextlib.closing(SegmentStore(Disk(), path, RaftSettings())) as store:
        store.load_log()
        membership = Membership((REGISTRY,), markers=(BranchMarker(2, 1, False),))
        store.stage_batch(WriteBatch(2, 2, [Entry(2, None, membership)]))
        store.write_frame()
    create_server(directory, REGISTRY, requires_run_id=False)


@pytest.mark.parametrize(("name", "pattern"), [(REGISTRY, "groups/*/log/metadata"), (STORE, "format")])
@pytest.mark.parametrize("damage_file", [Path.unlink, lambda path: path.write_bytes(b"damaged")])
def test_damaged_run_id_does_not_stop_the_start(node_directories, name, pattern, damage_file):
    create_server(node_directories[0], name)
    damage_file(min(layout.get_data_directory(node_directories[0], name).glob(pattern)))
    create_server(node_directories[0], name)


def test_saved_topology_of_another_run_is_ignored_but_its_revocations_are_not(node_directories):
    directory = node_directories[1]
    topology = read_process_config(directory, STORE).topology
    path = layout.get_control_path(directory, STORE)
    path.parent.mkdir(exist_ok=True)
    write_checked_file(
        Disk(), path, ControlState(replace(topology, version=9), [7]), OLDEST_CONTROL_FORMAT_VERSION
    )
    server = create_server(directory, STORE)
    assert (server.context.router.topology, server.rpc_server.revoked_members) == (topology, {7})
