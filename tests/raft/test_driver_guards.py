"""The driver's handling of damaged, shrunken and superseded files, and of a turn without a handover."""

import contextlib
import errno
from types import SimpleNamespace
from unittest import mock

import pytest

from bodega.protocol.errors import CorruptionError, OutcomeUnknownError
from bodega.raft.driver.leadership_return import LeadershipReturn
from bodega.raft.driver.snapshots import SnapshotSender
from bodega.raft.errors import SupersededLogError
from bodega.raft.messages import ChunkRequest, Entry, MarkedPositions, Readiness, SnapshotManifest, WriteBatch
from tests.raft.host_cluster import GROUP, SMALL_SETTINGS, HostCluster
from tests.raft.test_host import run_async
from tests.raft.test_storage import open_log, write_batch
from tests.waiting import wait_until


@run_async
async def test_log_is_not_rewritten_without_damage_or_after_a_stop(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        replica = cluster.hosts["b"]._get_replica(GROUP)
        replica._store.verify_files = mock.Mock(
            side_effect=[OSError(errno.EMFILE, "injected"), CorruptionError("")]
        )
        with pytest.raises(OSError, match="injected"):
            await replica.verify_log()
        await cluster.stop_host("b")
        with pytest.raises(OutcomeUnknownError, match="has stopped"):
            await replica.verify_log()


@run_async
async def test_superseded_replica_restarts_without_its_mark(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        cluster.isolated.add("b")
        host = cluster.hosts["b"]
        (old_replica := host._get_replica(GROUP)).stop(SupersededLogError("injected"))
        await wait_until(lambda: host._get_replica(GROUP) not in (None, old_replica))
        assert host._get_replica(GROUP).core.recovery.marked_positions == MarkedPositions()


def test_verification_finds_a_frame_that_an_earlier_one_has_replaced(tmp_path):
    with contextlib.closing(open_log(tmp_path)[0]) as store:
        first, second = (write_batch(store, WriteBatch(1, index, [Entry(1, b"x")])) for index in (1, 2))
        store.verify_files()
        [path] = tmp_path.rglob("*.segment")
        content = path.read_bytes()
        path.write_bytes(content[: second.offset] + content[first.offset : second.offset])
        with pytest.raises(CorruptionError, match="damaged or missing"):
            store.verify_files()


def test_exported_file_that_shrank_is_not_sent(tmp_path):
    (tmp_path / "file").write_bytes(b"short")
    sender = SimpleNamespace(
        _directory=tmp_path, _manifest=SnapshotManifest(1, None, [("file", 9)], 1), transfer_id=1
    )
    with pytest.raises(CorruptionError, match="shrank"):
        SnapshotSender._read_chunk(sender, ChunkRequest(1, 0, 0, 9, 1))


def test_group_whose_leader_does_not_hand_over_does_not_block_the_next_group():
    replicas, leadership_return = [mock.Mock(), mock.Mock()], LeadershipReturn(SMALL_SETTINGS)
    for replica in replicas:
        replica.runner.is_leading = False
        replica.core.configure_mock(name="a", desired_voters=("a",), leader=None, readiness=Readiness.COLD)
        replica.core.configure_mock(is_degraded=False, is_prepared=True)
    for tick_count in range(100):
        leadership_return.handle_tick(tick_count, replicas)
    assert [replica.runner.start_preparation.call_count for replica in replicas] == [1, 1]
