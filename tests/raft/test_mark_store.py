"""The high-water mark in real shared memory."""

import shutil
import subprocess
import sys

import pytest

from bodega.raft.consensus.mark import HighWaterMark
from bodega.raft.driver.mark_store import MarkStore
from bodega.runtime import volatile_memory
from bodega.runtime.disk import Disk

MARK = HighWaterMark(7, 3, (2, 9), {"b": (5,)})


@pytest.fixture
def shared_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(volatile_memory, "_SHARED_MEMORY_PATH", tmp_path / "shm")
    (tmp_path / "shm").mkdir()
    (tmp_path / "replica").mkdir()
    return tmp_path / "shm"


def test_mark_outlives_a_killed_process_and_belongs_to_one_directory(tmp_path):
    program = f"""
import os, pathlib
from bodega.raft.driver.mark_store import Disk, HighWaterMark, MarkStore
store = MarkStore(Disk(), pathlib.Path({str(tmp_path)!r}))
store.save_mark({MARK!r})
os.kill(os.getpid(), 9)
"""
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == -9
    assert MarkStore(Disk(), tmp_path).load_mark() == MARK
    assert MarkStore(Disk(), tmp_path / "other").load_mark() == HighWaterMark()


def test_mark_is_deleted_after_the_parent_of_its_directory(tmp_path, shared_memory):
    (directory := tmp_path / "groups" / "ledger").mkdir(parents=True)
    MarkStore(Disk(), directory).save_mark(MARK)
    directory.rmdir()
    Disk().delete_orphaned_pages()
    assert MarkStore(Disk(), directory).load_mark() == MARK
    shutil.rmtree(directory.parent)
    Disk().delete_orphaned_pages()
    assert list(shared_memory.glob("*/*")) == []


def test_mark_that_others_could_have_written_is_ignored(tmp_path, shared_memory, caplog):
    MarkStore(Disk(), tmp_path / "replica").save_mark(MARK)
    next(shared_memory.iterdir()).chmod(0o777)
    store = MarkStore(Disk(), tmp_path / "replica")
    store.save_mark(MARK)
    assert store.load_mark() == HighWaterMark()
    assert "has no high-water mark" in caplog.text


def test_mark_that_does_not_fit_erases_the_previous_one(tmp_path, shared_memory):
    store = MarkStore(Disk(), tmp_path / "replica")
    store.save_mark(MARK)
    store.save_mark(HighWaterMark(8, 4, (4, 10), {"b" * volatile_memory.PAGE_BYTES: (5,)}))
    assert store.load_mark() == HighWaterMark()
