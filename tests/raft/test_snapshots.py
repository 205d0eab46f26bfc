"""A snapshot's receiver and sender when the transfer goes wrong."""

import asyncio
import errno
import random
import shutil

import pytest
import xxhash

from bodega.protocol.errors import InvariantError
from bodega.raft.driver.context import ReplicaContext
from bodega.raft.driver.snapshots import SnapshotReceiver
from bodega.raft.messages import ChunkRequest, ChunkResponse, LogBase, SnapshotManifest, SnapshotRequest
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from tests.raft.host_cluster import GROUP, HostCluster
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
