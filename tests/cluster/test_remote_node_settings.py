"""New nodes inherit the settings of nodes whose directories are on other machines (K474)."""

import asyncio
import os
import shutil
import signal

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.node_settings import collect_node_settings
from bodega.cluster.operations import nodes
from bodega.node import layout
from bodega.node.supervisor import terminate_node_processes
from bodega.protocol.config import NodeConfig
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.runtime.config_file import read_config_file
from tests.cluster.commands import run_command
from tests.cluster.test_lost_access_changes import create_backup
from tests.cluster.test_next_run_settings import edit_settings

EXPECTED_SETTINGS = {"store": {"max_pending_update_count": 90}}


@pytest.fixture
def servers(start_new_cluster):
    cluster = start_new_cluster(
        node_count=3, shard_count=1, registry_process_count=1, tag_scheme="shared-key"
    )
    for directory in cluster.nodes_path.glob("server-*"):
        edit_settings(directory, EXPECTED_SETTINGS)
    return cluster


@pytest.fixture
def directory(servers, tmp_path):
    """The operator's directory after the node directories have been moved to their machines."""
    path = shutil.copytree(servers.path, tmp_path / "operator", ignore=shutil.ignore_patterns("nodes"))
    return ClusterDirectory(path)


def check_settings(cluster, node, expected=EXPECTED_SETTINGS):
    paths = layout.list_config_paths(cluster.get_node_directory(node))
    assert [read_config_file(path, NodeConfig).settings for path in paths] == [expected, expected]


def test_next_run_gets_each_nodes_settings_and_names_a_silent_node(
    servers, directory, create_cluster, caplog
):
    edit_settings(servers.get_node_directory("server-1"), edited := {"ledger": {"tick_seconds": 0.3}})
    terminate_node_processes([servers.get_node_directory("server-3")])
    next_run = create_cluster(previous_run_path=directory.path)
    check_settings(next_run, "server-1", edited)
    check_settings(next_run, "server-2")
    check_settings(next_run, "server-3", {})  # Its peers disagree.
    assert "cannot read the settings of server-3;" in caplog.text


def test_added_and_replaced_nodes_get_the_settings_of_their_peers(servers, directory):
    terminate_node_processes([servers.get_node_directory("server-3")])
    asyncio.run(nodes.replace_node(directory, "server-3"))
    check_settings(directory, "server-3")
    shutil.rmtree(directory.nodes_path)
    asyncio.run(nodes.add_nodes(directory, nodes.plan_local_machines(directory, 1)))
    check_settings(directory, "server-4")


def test_settings_are_read_from_a_node_that_stalls_beyond_the_default_timeout(servers, directory):
    process = servers.read_topology().processes["aggregator"]
    pid = servers.get_local_process(process).read_pid()

    async def collect_during_stall():
        os.kill(pid, signal.SIGSTOP)
        asyncio.get_running_loop().call_later(CALL_TIMEOUT_SECONDS + 1, os.kill, pid, signal.SIGCONT)
        try:
            return await collect_node_settings(directory)
        finally:
            os.kill(pid, signal.SIGCONT)

    assert process.node in asyncio.run(collect_during_stall())


def test_restore_gets_the_newest_settings_that_a_backup_or_the_previous_run_reported(
    servers, directory, tmp_path
):
    edit_settings(servers.get_node_directory("server-3"), edited := {"ledger": {"tick_seconds": 0.3}})
    restored = ClusterDirectory(tmp_path / "restored")
    command, backup_path, _, *options = create_backup(directory, restored)
    terminate_node_processes([servers.get_node_directory("server-3")])
    run_command("backup", directory.path, "--output", backup_path)
    edit_settings(servers.get_node_directory("server-1"), {})
    run_command(command, backup_path, restored.path, *options, "--previous-run", directory.path)
    for node, expected in {"server-1": {}, "server-2": EXPECTED_SETTINGS, "server-3": edited}.items():
        check_settings(restored, node, expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K474: only the node itself has its edits")
def test_replaced_node_gets_the_settings_that_only_the_lost_node_had(servers, directory):
    edit_settings(servers.get_node_directory("server-3"), edited := {"ledger": {"tick_seconds": 0.3}})
    terminate_node_processes([servers.get_node_directory("server-3")])
    asyncio.run(nodes.replace_node(directory, "server-3"))
    check_settings(directory, "server-3", edited)
