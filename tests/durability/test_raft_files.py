"""A replica's directory after a power loss at each write and sync."""

import asyncio
import contextlib
import random
import shutil

import pytest

from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.raft.driver.context import ReplicaContext
from bodega.raft.driver.snapshots import SnapshotReceiver, SnapshotSender
from bodega.raft.messages import Damage, Entry, LogBase, SnapshotRequest, WriteBatch
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory

SETTINGS = RaftSettings(segment_frame_count=2, spare_segment_count=1, snapshot_chunk_bytes=1000)


class KilledError(Exception):
    pass


@contextlib.contextmanager
def open_replica(disk, root):
    directory = ReplicaDirectory(disk, root / "group")
    with contextlib.closing(directory.open_store(SETTINGS)) as store:
        store.get_cluster_version = lambda: CLUSTER_VERSION_6
        yield directory, store, store.load_log()[0]


def append_entry(store, log):
    entries = [Entry(1, b"x" * 600)]
    location = store.stage_batch(WriteBatch(1, log.last_index + 1, entries))
    store.write_frame()
    store.record_frame(location)
    log.append_entries(entries)


def check_last_index(sweep):
    for root, disk, last_index in sweep.iter_copies():
        with open_replica(disk, root) as (_, _, log):
            assert log.last_index >= (last_index or 0)


def kill_before_operation(sweep, operation_count):
    """Make the disk raise KilledError instead of a write or sync, after `operation_count` others."""
    remaining = iter(range(operation_count))

    def observe_operation(path):
        if next(remaining, None) is None:
            raise KilledError

    sweep.disk.observe_operation = observe_operation


def test_written_entries_survive_through_new_reused_and_compacted_segments(sweep):
    with open_replica(sweep.disk, sweep.root) as (_, store, log):
        for index in range(1, 12):
            append_entry(store, log)
            sweep.acknowledge_state(index)
            if index % 5 == 0:
                store.write_metadata(store.plan_compaction(log, index, 1))
    check_last_index(sweep)


@pytest.mark.parametrize("operation_count", range(5))
def test_log_that_a_restart_has_read_survives(sweep, operation_count):
    """The replica acknowledges what it has loaded, although the killed process had not synced it."""
    with open_replica(sweep.disk, sweep.root) as (_, store, log), contextlib.suppress(KilledError):
        for _ in range(4):
            append_entry(store, log)
        kill_before_operation(sweep, operation_count)
        store.write_metadata(store.plan_compaction(log, 4, 1))
        append_entry(store, log)
    sweep.kill_process()
    with open_replica(sweep.disk, sweep.root) as (_, store, log):
        for _ in range(3):
            sweep.acknowledge_state(log.last_index)
        for _ in range(3):
            append_entry(store, log)
            sweep.acknowledge_state(log.last_index)
    check_last_index(sweep)


def test_entry_that_a_killed_process_did_not_sync_survives_once_loaded(sweep):
    with open_replica(sweep.disk, sweep.root) as (_, store, log), contextlib.suppress(KilledError):
        append_entry(store, log)
        kill_before_operation(sweep, 1)
        append_entry(store, log)
    sweep.kill_process()
    with open_replica(sweep.disk, sweep.root) as (_, store, log):
        assert log.last_index == 2
        sweep.acknowledge_state(2)
    check_last_index(sweep)


async def transfer_snapshot(directory, disk, source_path, files):
    def create_context(replica_directory, send_message):
        return ReplicaContext(
            "name", "group", replica_directory, disk, random.Random(0), SETTINGS, None, send_message, None
        )

    async def export_snapshot(path):
        for name, content in files.items():
            (path / name).parent.mkdir(exist_ok=True)
            (path / name).write_bytes(content)
        return LogBase(50, 2)

    loop = asyncio.get_running_loop()
    receiver = SnapshotReceiver(
        create_context(directory, lambda _, message: loop.call_soon(sender.handle_message, message)), "peer"
    )
    sender = SnapshotSender(
        create_context(
            ReplicaDirectory(disk, source_path), lambda _, message: receiver.handle_message(message)
        ),
        "peer",
        receiver.transfer_id,
    )
    sender.handle_message(SnapshotRequest(receiver.transfer_id))
    return (await asyncio.gather(receiver.run(), sender.run(export_snapshot, lambda: True)))[0]


def test_snapshot_replaces_the_state_and_the_log_together(sweep, tmp_path):
    files = {"first": b"1" * 1500, "nested/second": b"2" * 700}
    with open_replica(sweep.disk, sweep.root) as (directory, store, log):
        append_entry(store, log)
        sweep.disk.replace_file(directory.state_path / "old", b"old")
        sweep.acknowledge_state({1, 50})
        base = asyncio.run(transfer_snapshot(directory, sweep.disk, tmp_path, files))
        directory.install_snapshot(store, store.plan_reset(base, 2))
        sweep.acknowledge_state({50})
    for root, disk, last_indexes in sweep.iter_copies():
        if last_indexes is None:
            continue
        with open_replica(disk, root) as (directory, _, log):
            paths = filter(lambda path: path.is_file(), directory.state_path.rglob("*"))
            state = {path.relative_to(directory.state_path).as_posix(): path.read_bytes() for path in paths}
            assert log.last_index in last_indexes
            assert state == (files if log.last_index == 50 else {"old": b"old"})


def test_quarantined_data_is_kept_and_reported_until_the_repair_ends(sweep):
    with open_replica(sweep.disk, sweep.root) as (directory, store, log):
        append_entry(store, log)
        sweep.disk.replace_file(directory.state_path / "old", b"old")
    sweep.acknowledge_state("intact")
    directory.quarantine_data(Damage((1, 1)))
    sweep.acknowledge_state("quarantined")
    sweep.acknowledged = "repairing"
    directory.finish_repair(keeps_damaged_data=False)
    sweep.acknowledge_state("repaired")
    for root, disk, phase in sweep.iter_copies():
        directory = ReplicaDirectory(disk, root / "group")
        if phase in ("intact", "quarantined"):
            assert len(list(root.rglob("old"))) == len(list(root.rglob("*.segment"))) == 1
        if phase == "quarantined" or (phase == "intact" and not directory.log_path.exists()):
            assert directory.read_damage() == Damage((1, 1))
        if phase == "quarantined":
            assert not directory.log_path.exists()
        if phase == "repaired":
            assert directory.read_damage() is None


def test_quarantined_data_is_back_before_the_repair_ends(sweep):
    with open_replica(sweep.disk, sweep.root) as (directory, store, log):
        append_entry(store, log)
        sweep.disk.replace_file(directory.state_path / "old", b"old")
    directory.quarantine_data(Damage((1, 1)))
    with open_replica(sweep.disk, sweep.root):
        sweep.disk.replace_file(directory.state_path / "new", b"new")
    sweep.acknowledged, sweep.copies_per_operation = "quarantined", 40
    directory.restore_quarantined_data()
    for root, disk, phase in sweep.iter_copies():
        directory = ReplicaDirectory(disk, root / "group")
        if phase and directory.read_damage() is None:
            assert (directory.state_path / "old").exists()
            with open_replica(disk, root) as (_, _, log):
                assert log.last_index == 1
        elif phase and (directory.state_path / "new").exists() and directory.log_path.exists():
            with open_replica(disk, root) as (_, _, log):
                assert log.last_index == 0


def test_recreated_log_directory_and_archived_data_survive(sweep):
    with open_replica(sweep.disk, sweep.root) as (directory, _, _):
        shutil.rmtree(directory.log_path)
    sweep.disk.sync_directory(directory.path)
    directory.create_log_directory()
    sweep.acknowledge_state("group")
    sweep.acknowledged = None
    sweep.acknowledge_state(directory.archive_diverged_data().name)
    assert all((root / name / "log").exists() for root, _, name in sweep.iter_copies() if name)
