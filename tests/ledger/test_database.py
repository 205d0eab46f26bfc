"""Damage that SQLite itself does not report when the ledger reads its database."""

import asyncio
import contextlib
import shutil
import sqlite3

import pytest

from bodega.ledger.history import UpdateEntry
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from tests.ledger.mean_ledger import open_database

SESSION_ID = 5


def add_update(database, live):
    live.update_count += 1
    update = AcceptedUpdate(
        update_number=live.update_count,
        session_id=SESSION_ID,
        update_id=f"update-{live.update_count}",
        member_number=1,
        base_version=0,
        record_count=1,
        digest=bytes(32),
    )
    database.add_update(UpdateEntry(update, live.update_count))


def add_model(database, live):
    live.model = ModelVersion(0, bytes(32), 0)
    database.add_model(live.model)


def run_query(directory, query):
    with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as connection:
        return connection.execute(query).fetchall()


@pytest.mark.parametrize("add_row", [add_update, add_model])
def test_live_state_older_than_the_history_is_corruption(tmp_path, add_row):
    """SQLite drops a damaged WAL frame, and then overlays the earlier frames on the newer main file."""
    original_directory, copy_directory = tmp_path / "original", tmp_path / "copy"
    original_directory.mkdir()

    async def save_twice():
        with contextlib.closing(open_database(original_directory)) as database:
            await database.load_live_state()
            database.find_update(SESSION_ID, "absent")  # An open reader keeps the WAL.
            live = LiveState([Feed()])
            await database.save_state(live)
            add_row(database, live)
            await database.save_state(live)
            run_query(original_directory, "PRAGMA wal_checkpoint(PASSIVE)")
            shutil.copytree(original_directory, copy_directory)

    asyncio.run(save_twice())
    wal_path = copy_directory / f"{DATABASE_FILE_NAME}-wal"
    content = bytearray(wal_path.read_bytes())
    content[-1] ^= 1
    wal_path.write_bytes(content)
    with (
        contextlib.closing(open_database(copy_directory)) as database,
        pytest.raises(CorruptionError, match="live state"),
    ):
        asyncio.run(database.load_live_state())


def test_damaged_index_never_changes_a_verdict(tmp_path):
    async def save_updates():
        with contextlib.closing(open_database(tmp_path)) as database:
            await database.load_live_state()
            live = LiveState([Feed()])
            for _ in range(3):
                add_update(database, live)
            await database.save_state(live)

    asyncio.run(save_updates())
    [(page_bytes,)] = run_query(tmp_path, "PRAGMA page_size")
    page_numbers = run_query(tmp_path, "SELECT rootpage FROM sqlite_schema WHERE type = 'index'")
    path = tmp_path / DATABASE_FILE_NAME
    intact_content = path.read_bytes()
    detected_count = 0
    for (page_number,) in page_numbers:
        for offset in range(page_number * page_bytes - 45, page_number * page_bytes):  # The page's cells.
            content = bytearray(intact_content)
            content[offset] ^= 1
            path.write_bytes(content)
            with contextlib.closing(open_database(tmp_path)) as database:
                try:
                    entries = [database.find_update(SESSION_ID, f"update-{number}") for number in (1, 2, 3)]
                except CorruptionError:
                    detected_count += 1
                else:
                    assert [entry and entry.update.update_number for entry in entries] == [1, 2, 3]
    assert detected_count > 0
