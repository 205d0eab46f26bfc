"""A majority that has moved intact data aside gets it back."""

import asyncio
import sqlite3
import threading

import pytest

from bodega.index import tag_index
from bodega.index.manifest import IndexKind, IndexSettings
from bodega.ledger.database_errors import translate_errors
from bodega.protocol.errors import CorruptionError
from bodega.runtime.disk import Disk
from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.test_host import run_async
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
