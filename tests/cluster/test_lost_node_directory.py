"""A stopped cluster on one host remains readable after the loss of a node directory."""

import shutil
import socket

import pytest
from msgspec.structs import replace

from bodega.cluster.access.key_usage import read_node_usage
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.tagging.quota import IMPORT_MARKER_FILE_NAME
from bodega.transport.tls import split_address
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_replaced_runs import count_stored_exclusions


@pytest.mark.parametrize("lost_node", ["server-3", "key-2"])
def test_restore_reads_a_stopped_cluster_without_one_node(start_new_cluster, tmp_path, caplog, lost_node):
    cluster = start_new_cluster(node_count=3, shard_count=1, registry_process_count=1)
    run_command("member", "add", cluster.path, "press", "--output", tmp_path / "press.toml", "--may-exclude")
    back_up_cluster(cluster, tmp_path / "backup")
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    options = [*export_keys(cluster, tmp_path), "--previous-run", cluster.path]
    run_command("down", cluster.path)
    shutil.rmtree(cluster.get_node_directory(lost_node))
    restored = ClusterDirectory(tmp_path / "restored")
    run_command("restore", tmp_path / "backup", restored.path, *options)
    assert count_stored_exclusions(restored) == 2
    key_directory = restored.get_node_directory("key-1")
    assert (key_directory / IMPORT_MARKER_FILE_NAME).exists() == (lost_node == "key-2")
    if lost_node == "key-2":
        assert "cannot take the quota counts" in caplog.text
    else:
        assert [usage.name for usage in read_node_usage([key_directory]).values()] == ["press"]


@pytest.fixture
def cluster(tmp_path):
    options = ClusterOptions(node_count=3, shard_count=1, registry_process_count=1, tag_scheme="shared-key")
    cluster = initialize_cluster(tmp_path / "cluster", options)
    shutil.rmtree(cluster.get_node_directory("aggregator"))
    assert cluster.is_stopped_or_lost()
    return cluster


def test_node_that_runs_from_another_path_is_not_lost(cluster):
    with socket.create_server(split_address(cluster.read_topology().processes["aggregator"].address)):
        assert not cluster.is_stopped_or_lost()


def test_node_on_another_machine_is_not_lost(cluster):
    topology = cluster.read_topology()
    remote = {"aggregator": replace(topology.processes["aggregator"], address="192.0.2.1:7400")}
    topology = replace(topology, version=topology.version + 1, processes=topology.processes | remote)
    cluster.save_topology(topology)
    assert not cluster.is_stopped_or_lost()


def test_directory_without_any_node_is_not_stopped(cluster):
    shutil.rmtree(cluster.nodes_path)
    assert not cluster.is_stopped_or_lost()
