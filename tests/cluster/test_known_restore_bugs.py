"""Open bugs of backups and restores; see docs/known-bugs.md."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore import RestoreOptions, _merge_exclusion_sources, _merge_rosters
from bodega.cluster.backup.schedule import repeat_backup
from bodega.cluster.backup.storage import BackupStorage
from bodega.cluster.exclusions import initial_quotas
from bodega.cluster.exclusions.inheritance import ExclusionCollector
from bodega.cluster.planning.plan import OPERATOR
from bodega.ledger.live_state import LiveState
from bodega.protocol.aggregator_messages import FoldedSlice
from bodega.protocol.backup_messages import ReadLedgerCut
from bodega.protocol.errors import InputError
from bodega.protocol.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.ledger_messages import DiscardUpdate
from bodega.protocol.revocations import is_key_revoked
from bodega.raft.segments import METADATA_NAME
from bodega.runtime.disk import Disk
from bodega.transport.tensors import create_publication
from tests.cluster.test_backup_repository import SmallPoint
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import NODE, build_update, run_ledger, upload_slice


@pytest.mark.xfail(strict=True, raises=OSError, reason="K471: each tombstone needs a new file")
def test_pruning_works_on_a_full_volume(monkeypatch, tmp_path):
    def refuse_new_file(*_, **__):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr("bodega.cluster.backup.repository.RestorePoint", SmallPoint)
    for data in (b"older", b"newer"):
        repository = BackupRepository(tmp_path / "backup")
        repository.start_point()
        repository.write_point(SmallPoint(repository.next_number, [repository.write_parts([data])]))
    monkeypatch.setattr("bodega.cluster.backup.storage.open_output_file", refuse_new_file)
    assert repository.prune_points(1) == [1]


@pytest.mark.xfail(strict=True, raises=InputError, reason="K475: EIO becomes an InputError")
def test_schedule_continues_after_an_outage_of_the_volume(monkeypatch, tmp_path):
    def fail_mkdir(*_, **__):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    async def run_backup():
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count == 3:
            raise asyncio.CancelledError
        with monkeypatch.context() as patch:
            if attempt_count == 2:
                patch.setattr(Path, "mkdir", fail_mkdir)
            BackupRepository(tmp_path / "backup").start_point()

    attempt_count = 0
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(repeat_backup(run_backup, interval_seconds=0))


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="K475: an unchanged parent is synced")
def test_existing_backup_directory_needs_no_readable_parent(monkeypatch, tmp_path):
    def refuse_parent(_, path):
        if path == tmp_path.resolve():  # Mode 0711 would have no effect for root.
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))

    (backup_path := tmp_path / "backup").mkdir()
    monkeypatch.setattr(Disk, "sync_directory", refuse_parent)
    BackupStorage(backup_path).create_directories("objects")
    assert (backup_path / "objects").is_dir()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K469: the cut precedes the skip")
def test_cut_lists_the_updates_that_its_model_version_has_skipped(tmp_path):
    async def read_cut_after_skip():
        async with run_ledger(tmp_path) as ledger:
            await ledger.call(FINALIZATION)
            await ledger.call(build_update(await ledger.open_session(), "lost", 0, 7))
            await ledger.call(ReadLedgerCut(1), OPERATOR)
            await ledger.call(DiscardUpdate(1), OPERATOR)
            for number in (0, 1):
                slices = [FoldedSlice(upload_slice(number), None, None)]
                await ledger.call(create_publication(number, number, slices), NODE)
            return await ledger.call(ReadLedgerCut(1), OPERATOR)

    cut = asyncio.run(read_cut_after_skip())
    state = msgspec.msgpack.decode(cut.data, type=LiveState)
    assert (cut.model.last_update_number, state.lost_update_numbers) == (1, (1,))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K468: the initial policy comes first")
def test_restored_next_run_does_not_await_the_exclusions_of_its_restore_point(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    config = cluster.read_config()
    plan = replace(config.plan, exclusion_policies=(ExclusionPolicy(1, 50, awaited_record_count=1),))
    cluster.write_config(replace(config, plan=plan))
    for path in list(cluster.nodes_path.rglob(METADATA_NAME)):  # The servers have lost their logs.
        path.unlink()
    point = mock.Mock(manifest=plan.manifest, superseded_run_ids=())
    repository = mock.Mock(read_exclusions=lambda _: [MemberExclusions(ExclusionPolicy(1, 50), bytes(16))])
    sources = {plan.manifest.run_id: ExclusionCollector().collect_from_directory(cluster)}
    options = RestoreOptions(tmp_path, previous_run_path=cluster.path, trusts_backup_members=True)
    members = _merge_exclusion_sources(repository, point, point, sources, cluster.read_roster(), options)
    assert [member.policy.awaited_record_count for member in members] == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K476: a stopped run is always suspended")
def test_trial_restore_does_not_suspend_the_exclusions_of_a_stopped_run(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    cluster.add_member("archive", tmp_path / "archive.toml")
    initial_quotas.save_initial_quota(cluster, ["archive"], 50)
    with ExclusionCollector(suspends_runs=False) as collector:
        collector.collect_from_directory(cluster)
    assert not initial_quotas._read_file(cluster).is_suspended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K476: the directory's name is not refused")
def test_restore_does_not_revoke_the_identity_of_the_directory(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    manifest = cluster.read_config().plan.manifest
    point = mock.Mock(manifest=manifest, roster=cluster.read_roster(), superseded_run_ids=())
    options = RestoreOptions(tmp_path, revoked_operator_names=(OPERATOR.name,), trusts_backup_members=True)
    with contextlib.suppress(InputError):
        roster = _merge_rosters(point, None, set(), options)
        assert not is_key_revoked(OPERATOR, roster.list_revocation_ids())
