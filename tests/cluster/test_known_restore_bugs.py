"""Open bugs of backups and restores; see docs/known-bugs.md."""

import asyncio
import errno
import os
from pathlib import Path

import pytest

from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.schedule import repeat_backup
from bodega.cluster.backup.storage import BackupStorage
from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk
from tests.cluster.test_backup_repository import SmallPoint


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
