"""The operator's commands on one host, while one node's data disk has failed."""

import asyncio
import contextlib
import errno
import os
import shutil
import signal
import sqlite3
import threading

import pytest

from bodega.cluster import failed_disks, launcher
from bodega.cluster.health.status import observe_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster, wait_until_serving
from bodega.migrations.cluster.initial_version import check_initial_copies
from bodega.node.layout import get_config_path, get_control_path
from bodega.node.stopped_replica import open_database_copy
from bodega.node.supervisor import LocalProcess, stop_nodes
from bodega.protocol.errors import BodegaError, OutcomeUnknownError
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.segments import METADATA_NAME
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from tests.cluster.commands import run_command, wait_until


def test_queries_skip_the_unreadable_node(create_cluster, monkeypatch):
    def add_failure(function):
        def call_or_fail(path, *arguments, **options):
            if str(path).startswith(failed_path):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return function(path, *arguments, **options)

        return call_or_fail

    cluster = create_cluster(tag_scheme="shared-key", shard_count=1, registry_process_count=1)
    failed_path = str(cluster.get_node_directory("server-3") / "data")
    with monkeypatch.context() as patch:
        for name in ("stat", "listdir"):
            patch.setattr(os, name, add_failure(getattr(os, name)))
        cluster.check_no_audit()
        check_initial_copies(cluster)
        assert cluster.is_stopped()


def break_data_directory(cluster, node):
    """Every access below it then raises OSError, also for root."""
    shutil.rmtree(path := cluster.get_node_directory(node) / "data")
    path.touch()
    return path


def test_cluster_starts_without_the_node_whose_disk_has_failed(start_new_cluster, monkeypatch, caplog):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1, registry_process_count=1)
    stop_cluster(cluster)
    failed_path = break_data_directory(cluster, "server-2")
    asyncio.run(launch_cluster(cluster))
    assert "not waiting for server-2-store, whose disk has failed" in caplog.text

    failed_path.unlink()
    failed_path.mkdir()
    monkeypatch.setattr(os, "access", lambda path, mode: path != failed_path)  # A read-only volume.
    asyncio.run(wait_until_serving(cluster, process_names=cluster.read_topology().processes))


def test_start_fails_at_once_if_the_disks_of_a_majority_have_failed(create_cluster):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key", shard_count=1)
    break_data_directory(cluster, "server-1")
    with pytest.raises(BodegaError, match="exited with code 1"):
        asyncio.run(launch_cluster(cluster))
    assert cluster.is_stopped()


@pytest.mark.parametrize("nodes", [["key-1", "key-2"], ["aggregator"]])
def test_start_fails_if_the_disks_of_all_processes_of_a_role_have_failed(start_new_cluster, nodes):
    cluster = start_new_cluster(shard_count=1, registry_process_count=1)
    stop_cluster(cluster)
    for node in nodes:
        break_data_directory(cluster, node)
    with pytest.raises(BodegaError, match="exited with code 1"):
        asyncio.run(launch_cluster(cluster))


def test_hung_sync_does_not_block_the_wait_for_a_cluster(start_new_cluster, monkeypatch):
    def hang_sync(self, path):
        if path.is_relative_to(cluster.nodes_path):
            assert threading.current_thread().daemon, "the sync blocks the event loop or the command's exit"
            synced_paths.append(path)
            has_test_ended.wait()

    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", shard_count=1)
    synced_paths, has_test_ended = [], threading.Event()
    with monkeypatch.context() as patch:
        patch.setattr(Disk, "sync_directory", hang_sync)
        patch.setattr(failed_disks, "_PROBE_TIMEOUT_SECONDS", 0.1)
        try:
            asyncio.run(launch_cluster(cluster))
            assert not synced_paths  # Every process runs.
            stop_cluster(cluster)
            with pytest.raises(BodegaError, match="does not serve"):
                asyncio.run(wait_until_serving(cluster, 0, ["server-1-store"]))
            wait_until(lambda: synced_paths)
        finally:
            has_test_ended.set()


def damage_log_metadata(cluster, pattern):
    paths = list(cluster.get_node_directory("server-2").glob(f"data/*/groups/{pattern}"))
    assert paths
    for path in paths:
        (ReplicaDirectory(Disk(), path).log_path / METADATA_NAME).write_bytes(b"damaged")


def test_revocation_in_another_runs_damaged_ledger_is_not_imported(create_cluster, tmp_path):
    async def is_revocation_checkpointed():
        state_path = ReplicaDirectory(Disk(), groups_path / LEDGER_GROUP).state_path
        # A copy that overlaps a write may be inconsistent.
        with contextlib.suppress(OSError, BodegaError, sqlite3.Error), open_database_copy(state_path) as copy:
            live = await copy.load_live_state()
            return live and live.control and revocation_ids <= live.control.revoked_ids

    options = {"tag_scheme": "shared-key", "shard_count": 1, "registry_process_count": 1}
    other_cluster = create_cluster(node_count=1, **options)
    node_directory = other_cluster.get_node_directory("server-1")
    with get_config_path(node_directory).open("a") as file:
        file.write("\n[settings.ledger]\ncheckpoint_log_bytes = 1\n")
    asyncio.run(launch_cluster(other_cluster))
    other_cluster.add_member("library", tmp_path / "other.toml")
    run_command("member", "revoke", other_cluster.path, "library")
    revocation_ids = set(other_cluster.read_roster().list_revocation_ids())
    [groups_path] = node_directory.glob("data/*/groups")
    wait_until(lambda: asyncio.run(is_revocation_checkpointed()))  # The damaged log cannot be read.
    stop_cluster(other_cluster)
    asyncio.run(launch_cluster(cluster := create_cluster(**options)))
    cluster.add_member("library", tmp_path / "library.toml")
    stop_cluster(cluster)
    shutil.rmtree(path := cluster.get_node_directory("server-2") / "data")
    shutil.copytree(groups_path, path / "server-2-registry-1/groups")
    damage_log_metadata(cluster, "*")
    run_command("member", "add", cluster.path, "archive", "--output", tmp_path / "archive.toml")
    assert not cluster.get_member("library").revoked


def test_start_fails_if_one_key_node_is_lost_and_the_disk_of_the_other_has_failed(start_new_cluster):
    cluster = start_new_cluster(node_count=1, shard_count=1)
    stop_cluster(cluster)
    break_data_directory(cluster, "key-1")
    shutil.rmtree(cluster.get_node_directory("key-2"))
    with pytest.raises(BodegaError):
        asyncio.run(launch_cluster(cluster))


def test_start_fails_if_all_key_nodes_are_lost_but_not_if_one_runs_elsewhere(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1)
    stop_cluster(cluster)
    shutil.rmtree(cluster.get_node_directory("key-2"))
    moved_directory = cluster.get_node_directory("key-1").rename(tmp_path / "key-1")
    asyncio.run(launch_cluster(cluster, nodes=["server-1", "aggregator"]))
    with pytest.raises(OutcomeUnknownError, match="does not serve"):
        asyncio.run(launch_cluster(cluster, timeout_seconds=5))
    [name] = [p.name for p in cluster.read_topology().processes.values() if p.node == "key-1"]
    LocalProcess(moved_directory, name).spawn()
    try:
        asyncio.run(launch_cluster(cluster))
    finally:
        stop_nodes([moved_directory])


def test_start_does_not_wait_for_a_minority_whose_disks_are_full(start_new_cluster, monkeypatch, caplog):
    async def iter_observations(cluster):
        """A registry with a full disk responds, but never catches up."""
        while True:
            for process in observation.status.processes:
                if process.name in full_names:
                    process.is_ready = False
                    observation.poll.statuses[process.name].metrics["is_disk_full"] = 1.0
            yield observation

    def observe_ready_cluster():
        observation = asyncio.run(observe_cluster(cluster))
        is_ready = all(process.is_ready for process in observation.status.processes)
        return is_ready and observation.status.is_serving and observation

    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1, registry_process_count=1)
    observation, full_names = wait_until(observe_ready_cluster), ["server-1-registry-1"]
    monkeypatch.setattr(launcher, "iter_observations", iter_observations)
    asyncio.run(wait_until_serving(cluster, 0))
    assert "not waiting for server-1-registry-1, whose disk is full" in caplog.text
    full_names.append("server-2-registry-1")
    with pytest.raises(OutcomeUnknownError):
        asyncio.run(wait_until_serving(cluster, 0))


@pytest.mark.xfail(strict=True, raises=OutcomeUnknownError, reason="K661: a hung disk is no failed one")
def test_start_does_not_wait_for_a_process_that_starts_on_a_hung_disk(start_new_cluster, monkeypatch):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1, registry_process_count=1)
    stop_nodes([directory := cluster.get_node_directory("server-2")])
    (path := get_control_path(directory, "server-2-store")).unlink(missing_ok=True)
    os.mkfifo(path)  # The process blocks when it reads this file at its start.
    monkeypatch.setattr(failed_disks, "_PROBE_TIMEOUT_SECONDS", 0.1)
    store = cluster.get_local_process(cluster.read_topology().processes["server-2-store"])
    try:
        asyncio.run(launch_cluster(cluster, timeout_seconds=10))
    finally:
        store.send_signal(signal.SIGKILL)
