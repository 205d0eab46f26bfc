"""A snapshot's receiver and sender when the transfer goes wrong."""

import asyncio
import errno
import random
import shutil
from collections import defaultdict
from pathlib import Path
from unittest import mock

import pytest
import xxhash

from bodega.protocol.errors import FormatVersionError, InvariantError
from bodega.raft.driver import snapshots
from bodega.raft.driver.context import ReplicaContext, SnapshotLink
from bodega.raft.driver.runner import StateMachineRunner
from bodega.raft.driver.snapshots import SnapshotReceiver
from bodega.raft.messages import ChunkRequest, ChunkResponse, LogBase, SnapshotManifest, SnapshotRequest
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from tests.raft.host_cluster import GROUP, HostCluster, ListStateMachine
from tests.raft.test_host import run_async
from tests.waiting import wait_until


async def receive_snapshot(directory, name, chunks):
    """The sender announces one file of four bytes, and answers with `chunks`: (data, checksummed data)."""

    def answer_request(peer, request):
        if isinstance(request, SnapshotRequest):
            receiver.handle_message(SnapshotManifest(request.transfer_id, LogBase(), [(name, 4)], 0))
        elif isinstance(request, ChunkRequest) and chunks:
            data, checksummed_data = chunks.pop(0)
            checksum = xxhash.xxh3_64_intdigest(checksummed_data)
            receiver.handle_message(ChunkResponse(request.transfer_id, 0, 0, checksum, data))

    directory.mkdir()
    settings = RaftSettings(snapshot_retry_seconds=0.001)
    replica_directory = ReplicaDirectory(Disk(), directory)
    context = ReplicaContext(
        "a", GROUP, replica_directory, Disk(), random.Random(), settings, None, answer_request, None
    )
    receiver = SnapshotReceiver(context, "b")
    await asyncio.wait_for(receiver.run(), 30)


@run_async
async def test_chunk_with_a_wrong_checksum_is_requested_again(tmp_path):
    await receive_snapshot(tmp_path / "replica", "file", [(b"dat?", b"data"), (b"data", b"data")])
    assert (tmp_path / "replica" / "incoming" / "file").read_bytes() == b"data"


@run_async
async def test_short_chunk_or_silent_sender_ends_the_transfer(tmp_path):
    with pytest.raises(InvariantError, match="shrank"):
        await receive_snapshot(tmp_path / "first", "file", [(b"dat", b"dat")])
    with pytest.raises(TimeoutError, match="no response"):
        await receive_snapshot(tmp_path / "second", "file", [])


def test_transfers_that_share_a_slow_link_send_each_chunk_once(tmp_path):
    """A chunk takes 3 s, so each of 12 transfers waits longer for its turn than for a silent sender."""
    settings, links, sent_offsets = RaftSettings(snapshot_chunk_bytes=1), defaultdict(SnapshotLink), []

    async def run_transfers():
        queue, receivers = asyncio.Queue(), {}

        async def answer_requests():
            while True:
                request = await queue.get()
                receiver = receivers[request.transfer_id]
                if isinstance(request, SnapshotRequest):
                    receiver.handle_message(
                        SnapshotManifest(request.transfer_id, LogBase(), [("file", 4)], 0)
                    )
                elif isinstance(request, ChunkRequest):
                    if data := b"data"[request.offset :][: request.byte_count]:
                        sent_offsets.append(request.offset)
                        await asyncio.sleep(3)
                    checksum = xxhash.xxh3_64_intdigest(data)
                    receiver.handle_message(
                        ChunkResponse(request.transfer_id, 0, request.offset, checksum, data)
                    )

        for index in range(12):
            (path := tmp_path / str(index)).mkdir()
            context = ReplicaContext(
                "a",
                GROUP,
                ReplicaDirectory(Disk(), path),
                Disk(),
                random.Random(index),
                settings,
                None,
                lambda _, request: queue.put_nowait(request),
                None,
                links,
            )
            receiver = SnapshotReceiver(context, "b")
            receivers[receiver.transfer_id] = receiver
        async with asyncio.TaskGroup() as tasks:
            link = tasks.create_task(answer_requests())
            await asyncio.gather(*(receiver.run() for receiver in receivers.values()))
            link.cancel()

    scheduler = Scheduler(random.Random(0))
    scheduler.run_until_done(task := ProcessLoop(scheduler, "a").create_task(run_transfers()))
    task.result()
    assert sorted(sent_offsets) == sorted([*range(4)] * 12)
    assert [path.read_bytes() for path in tmp_path.glob("*/incoming/file")] == [b"data"] * 12


async def leave_replica_behind(cluster):
    """Stop c with a checkpoint, and compact the entries that it lacks."""
    await cluster.commit_commands(100)
    await cluster.check_convergence()
    await cluster.stop_host("c")
    await cluster.commit_commands(150)


@run_async
async def test_stalled_transfer_yields_to_a_new_leader(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshots, "_SNAPSHOT_RETRY_COUNT", 10**6)
    async with HostCluster(tmp_path, checkpoint_bytes=3000, follower_retention_ticks=1) as cluster:
        await leave_replica_behind(cluster)
        leader = await cluster.wait_for_leader()
        cluster.hosts[leader]._get_replica(GROUP).runner.handle_snapshot_message = handle_message = (
            mock.Mock()
        )
        cluster.start_host("c", is_reboot=False)
        await wait_until(lambda: handle_message.called)
        await cluster.stop_host(leader)
        await asyncio.wait_for(cluster.check_convergence(), 30)


@pytest.mark.parametrize("has_room_for_one_copy", [False, True])
@run_async
async def test_state_is_given_up_only_if_the_snapshot_then_fits(tmp_path, has_room_for_one_copy):
    def count_state_bytes(name):
        return sum(path.stat().st_size for path in (tmp_path / name).glob("**/state/data/list"))

    def get_free_bytes(directory):
        return max(0, capacity_bytes - count_state_bytes("c"))

    def write_unless_full(descriptor, data, offset):
        is_snapshot = "incoming" in Path(f"/proc/self/fd/{descriptor}").readlink().parts
        if is_snapshot and offset + len(data) > get_free_bytes(None):
            raise OSError(errno.ENOSPC, "injected write error")
        Disk().write_at(descriptor, data, offset)

    async with HostCluster(tmp_path, checkpoint_bytes=3000, follower_retention_ticks=1) as cluster:
        await leave_replica_behind(cluster)
        capacity_bytes = 27_000 if has_room_for_one_copy else 20_000  # The snapshot has about 25,600.
        cluster.start_host("c", is_reboot=False)
        cluster.disks["c"].get_free_bytes, cluster.disks["c"].write_at = get_free_bytes, write_unless_full
        if has_room_for_one_copy:
            await cluster.check_convergence()
        else:
            await wait_until(lambda: "injected" in (cluster.get_status("c").error or ""))
            assert cluster.get_status("c").role == "follower"
            assert count_state_bytes("c")


@pytest.mark.parametrize("is_absolute", [False, True])
@run_async
async def test_file_outside_the_snapshot_directory_is_refused(tmp_path, is_absolute):
    name = str(tmp_path / "outside") if is_absolute else "../../outside"
    with pytest.raises(InvariantError, match="outside the snapshot"):
        await receive_snapshot(tmp_path / "replica", name, [(b"data", b"data")])
    assert not (tmp_path / "outside").exists()


@pytest.mark.parametrize(
    ("code", "expected"),
    [(errno.EIO, (True, 1)), (errno.ENOENT, (True, 0)), (errno.ENOTSUP, (False, 0))],
)
@run_async
async def test_failed_export_restarts_or_repairs_its_replica_only_on_evidence(
    tmp_path, code, expected, caplog
):
    async def fail_export(directory):
        raise OSError(code, "injected export error")

    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        cluster.hosts["a"].get_state_machine(GROUP).export_snapshot = fail_export
        cluster.hosts["a"]._get_replica(GROUP).handle_message("b", SnapshotRequest(1))
        await wait_until(lambda: "injected export error" in caplog.text)
        await cluster.check_convergence()
        assert ("replica stopped" in caplog.text, cluster.get_status("a").damage_count) == expected


@run_async
async def test_state_machine_that_is_ahead_of_its_log_is_repaired(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=1) as cluster:
        log_path = tmp_path / "b" / GROUP / "log"
        shutil.copytree(log_path, tmp_path / "old_log")
        await cluster.check_convergence()
        await wait_until((tmp_path / "b" / GROUP / "state" / "data" / "list").exists)
        await cluster.stop_host("b")
        shutil.rmtree(log_path)
        (tmp_path / "old_log").rename(log_path)
        cluster.isolated = {"b"}
        cluster.start_host("b")
        await wait_until(lambda: "outside the log" in (cluster.get_status("b").last_damage or ""))
        cluster.isolated = set()
        await cluster.check_convergence()


@run_async
async def test_damaged_snapshot_does_not_replace_the_state_of_its_receiver(tmp_path, monkeypatch, caplog):
    export_snapshot, damaged_directories = ListStateMachine.export_snapshot, []

    async def damage_first_export(state_machine, directory):
        index = await export_snapshot(state_machine, directory)
        if directory != state_machine.directory and not damaged_directories:
            damaged_directories.append(directory)
            path = directory / "data" / "list"
            path.write_bytes(path.read_bytes()[::-1])
        return index

    monkeypatch.setattr(ListStateMachine, "export_snapshot", damage_first_export)
    async with HostCluster(tmp_path, checkpoint_bytes=3000, follower_retention_ticks=1) as cluster:
        await leave_replica_behind(cluster)
        cluster.start_host("c", is_reboot=False)
        await cluster.check_convergence()
        assert cluster.get_status("c").damage_count == 0
        assert "rejecting the damaged snapshot" in caplog.text


@pytest.mark.parametrize("error", [OSError(errno.EMFILE, "injected"), FormatVersionError("injected")])
@run_async
async def test_verification_error_that_is_no_damage_is_raised_instead_of_repeating_the_transfer(error):
    runner = mock.Mock()
    runner._context.settings.retry_seconds = 0
    runner.state_machine.verify_snapshot = mock.AsyncMock(side_effect=error)
    with pytest.raises(type(error), match="injected"):
        await StateMachineRunner._verify_snapshot(runner, "a")
