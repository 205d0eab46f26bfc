"""A majority that has moved intact data aside gets it back."""

import asyncio
import errno
import sqlite3
import threading

import pytest

from bodega.index import tag_index
from bodega.index.manifest import IndexKind, IndexSettings
from bodega.ledger.storage.database_errors import translate_errors
from bodega.protocol.errors import CorruptionError
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.runtime.read_errors import UnreadableDataError
from tests.raft.host_cluster import GROUP, HostCluster, ListStateMachine
from tests.raft.test_host import run_async
from tests.virtual_time import run_in_virtual_time
from tests.waiting import wait_until


@pytest.mark.parametrize("code", [sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_IOERR_CORRUPTFS])
@run_async
async def test_group_reopens_its_data_after_sqlite_failed_a_read_on_every_replica(tmp_path, code):
    error = sqlite3.DatabaseError("injected read error")
    error.sqlite_errorcode = code
    (path := tmp_path / "ledger.sqlite").touch()
    with pytest.raises(CorruptionError) as raised, translate_errors(path, ""):
        raise error
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        for host in cluster.hosts.values():
            host.report_corruption(GROUP, raised.value)
        await wait_until(lambda: all(cluster.get_status(name).damage_count for name in "abc"))
        await cluster.check_convergence()


def inject_read_errors(cluster, monkeypatch, names):
    """Stop the replicas. Their current state fails to open until the returned set is cleared."""
    failing_names, open_state = set(names), ListStateMachine.__init__

    def open_unless_unreadable(self, disk, directory, checkpoint_bytes):
        if any((directory / name).exists() for name in failing_names):
            raise UnreadableDataError("injected read error")
        open_state(self, disk, directory, checkpoint_bytes)

    monkeypatch.setattr(ListStateMachine, "__init__", open_unless_unreadable)
    for name in names:
        (cluster.hosts[name].get_state_machine(GROUP).directory / name).touch()
        cluster.hosts[name].report_corruption(GROUP, OSError(errno.EIO, "injected read error"))
    return failing_names


@pytest.mark.parametrize("error_seconds", [2, 5, 9])
def test_outage_after_read_errors_on_a_majority_is_at_most_twice_as_long_as_the_errors(
    tmp_path, monkeypatch, error_seconds
):
    async def measure_outage():
        async with HostCluster(tmp_path, retry_seconds=1.0) as cluster:
            await cluster.check_convergence()
            start_time = asyncio.get_running_loop().time()
            failing_names = inject_read_errors(cluster, monkeypatch, "abc")
            await asyncio.sleep(error_seconds)
            failing_names.clear()
            await cluster.check_convergence()
            return asyncio.get_running_loop().time() - start_time

    assert run_in_virtual_time(measure_outage()) < 2 * error_seconds + 2


def test_majority_with_malformed_state_stays_unrepairable_until_recovery_is_forced(tmp_path, monkeypatch):
    async def check_recovery():
        async with HostCluster(tmp_path, retry_seconds=1.0, tick_seconds=0.1) as cluster:
            await cluster.check_convergence()
            cluster.isolated = {"c"}
            await cluster.commit_command(b"only on the majority")
            inject_read_errors(cluster, monkeypatch, "ab")
            cluster.isolated = set()
            samples = []
            for _ in range(100):
                await asyncio.sleep(1)
                samples.append(all(cluster.get_status(name).is_unrepairable for name in "ab"))
            assert sum(samples) >= 90
            assert [cluster.get_status(name).may_be_intact for name in "abc"] == [True, True, False]
            for name in "ab":
                cluster.hosts[name].force_recovery(
                    GROUP, cluster.get_status(name).waiting_for, accepts_data_loss=True
                )
            cluster.acknowledged.pop()
            await cluster.check_convergence()
            assert all((tmp_path / name / GROUP / "damaged" / "state" / name).exists() for name in "ab")

    run_in_virtual_time(check_recovery())


@run_async
async def test_cancelled_opening_of_an_index_waits_for_the_thread_that_deletes_leftovers(
    tmp_path, monkeypatch
):
    has_started, may_finish = threading.Event(), threading.Event()
    monkeypatch.setattr(tag_index, "open_runs", lambda *_: has_started.set() or may_finish.wait(30))
    task = asyncio.create_task(
        tag_index.TagIndex.open(tmp_path, IndexKind.DONE, None, Disk(), IndexSettings())
    )
    await wait_until(has_started.is_set)
    task.cancel()
    finished_tasks, _ = await asyncio.wait([task], timeout=0.1)
    may_finish.set()
    await asyncio.wait([task])
    assert not finished_tasks


async def force_recovery_beside_dead_voter(cluster, monkeypatch, is_permanent):
    """Only a's quarantined data and the dead voter b hold the last command."""
    await cluster.check_convergence()
    await cluster.stop_host("c")
    await cluster.commit_command(b"only on a and b")
    await cluster.stop_host("b")
    failing_names = inject_read_errors(cluster, monkeypatch, "a")
    cluster.start_host("c")
    await wait_until(lambda: all(cluster.get_status(name).waiting_for == ("b",) for name in "ac"))
    if not is_permanent:
        failing_names.clear()
    for name in "ca":
        cluster.hosts[name].force_recovery(GROUP, ["b"], accepts_data_loss=True)
    await cluster.commit_command(b"after the override")


@pytest.mark.parametrize("is_permanent", [False, True])
def test_override_keeps_quarantined_entries_unless_the_damage_is_permanent(
    tmp_path, monkeypatch, is_permanent
):
    async def check_recovery():
        async with HostCluster(tmp_path, retry_seconds=1.0, tick_seconds=0.1) as cluster:
            await force_recovery_beside_dead_voter(cluster, monkeypatch, is_permanent)
            segments = (tmp_path / "c" / GROUP / "log").glob("*.segment")
            assert any(b"only on a and b" in path.read_bytes() for path in segments) != is_permanent
            if is_permanent:
                cluster.acknowledged.pop(-2)
            await cluster.check_convergence("ac")
            assert (tmp_path / "a" / GROUP / "damaged" / "state" / "a").exists() == is_permanent

    run_in_virtual_time(check_recovery())


def test_override_does_not_apply_to_a_later_repair(tmp_path, monkeypatch):
    async def check_recovery():
        async with HostCluster(tmp_path, retry_seconds=1.0, tick_seconds=0.1) as cluster:
            await force_recovery_beside_dead_voter(cluster, monkeypatch, is_permanent=False)
            await cluster.commit_command(b"before the second fault")
            cluster.hosts["a"].report_corruption(GROUP, CorruptionError("injected corruption"))
            await asyncio.sleep(60)
            assert cluster.get_status("a").waiting_for == ("b",)

    run_in_virtual_time(check_recovery())


def test_second_disk_error_before_the_repair_file_is_deleted_keeps_acknowledged_entries(
    tmp_path, monkeypatch
):
    failed_paths, command = [], b"after the recovery"

    def fail_with_full_disk(self, keeps_damaged_data):
        failed_paths.append(self.path)
        raise OSError(errno.ENOSPC, "injected full disk")

    async def check_entries():
        async with HostCluster(tmp_path, retry_seconds=1.0, tick_seconds=0.1) as cluster:
            await cluster.check_convergence()
            with monkeypatch.context() as patch:
                patch.setattr(ReplicaDirectory, "finish_repair", fail_with_full_disk)
                cluster.hosts["b"].report_corruption(GROUP, OSError(errno.EIO, "first error"))
                await wait_until(lambda: failed_paths)
                cluster.isolated = {"c"}
                commit_task = asyncio.create_task(cluster.commit_command(command))
                acknowledged_tasks, _ = await asyncio.wait([commit_task], timeout=3)
                cluster.isolated = {"b", "c"}
                cluster.hosts["b"].report_corruption(GROUP, OSError(errno.EIO, "second error"))
                await wait_until(lambda: cluster.get_status("b").waiting_for)
            segments = (tmp_path / "b" / GROUP).rglob("*.segment")
            assert not acknowledged_tasks or any(command in path.read_bytes() for path in segments)
            cluster.isolated = set()
            await commit_task
            await cluster.check_convergence()

    run_in_virtual_time(check_entries())
