"""The syncs below the simulated disk: the real disk's system calls, and SQLite's own."""

import asyncio
import os
import sqlite3

from bodega.runtime.disk import Disk
from tests.ledger.test_database_errors import save_updates


def test_replacement_syncs_the_file_before_the_rename_and_the_directory_after_it(tmp_path, monkeypatch):
    calls = []

    def record_sync(descriptor):
        calls.append((os.readlink(f"/proc/self/fd/{descriptor}"), (tmp_path / "file").exists()))

    monkeypatch.setattr(os, "fdatasync", record_sync)
    monkeypatch.setattr(os, "fsync", record_sync)
    Disk().replace_file(tmp_path / "file", b"data")
    assert calls == [(str(tmp_path / "file.tmp"), False), (str(tmp_path), True)]


def test_ledger_commits_with_full_synchronization(tmp_path, monkeypatch):
    """In WAL mode, any lower level lets a power loss undo a commit."""
    levels, connect = [], sqlite3.connect

    class RecordingConnection(sqlite3.Connection):
        def __exit__(self, *arguments):
            levels.append(self.execute("PRAGMA synchronous").fetchone()[0])
            return super().__exit__(*arguments)

    def connect_with_recording(*arguments, **options):
        connection = connect(*arguments, **options, factory=RecordingConnection)
        connection.execute("PRAGMA synchronous = NORMAL")  # The default of some builds.
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_with_recording)
    asyncio.run(save_updates(tmp_path, 1))
    assert set(levels) == {2}


def test_probe_of_the_disk_syncs_a_file(tmp_path, monkeypatch):
    descriptors = []
    monkeypatch.setattr(os, "fsync", descriptors.append)
    Disk().measure_sync_seconds(tmp_path)
    assert len(descriptors) == 1
