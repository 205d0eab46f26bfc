"""Which SQLite errors count as evidence of damage."""

import asyncio
import contextlib
import sqlite3

import pytest

from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.protocol.errors import CorruptionError
from bodega.raft.errors import is_damage_error
from tests.ledger.mean_ledger import open_database
from tests.ledger.test_database import SESSION_ID, add_update


def limit_parameter_count(monkeypatch, max_count):
    connect = sqlite3.connect

    def connect_with_limit(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, max_count)
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_with_limit)


async def save_updates(directory, update_count):
    with contextlib.closing(open_database(directory)) as database:
        live = await database.load_live_state() or LiveState([Feed()])
        for _ in range(update_count):
            add_update(database, live)
        await database.save_state(live)
        assert database.find_update(SESSION_ID, f"update-{live.update_count}")


def test_checkpoint_fits_the_parameter_limit_of_old_sqlite_versions(tmp_path, monkeypatch):
    limit_parameter_count(monkeypatch, 999)
    asyncio.run(save_updates(tmp_path, 600))


def test_exceeded_sqlite_limit_is_not_damage(tmp_path, monkeypatch):
    limit_parameter_count(monkeypatch, 10)
    with pytest.raises(sqlite3.OperationalError, match="variables") as failure:
        asyncio.run(save_updates(tmp_path, 3))
    assert not is_damage_error(failure.value)


@pytest.mark.parametrize("target", [b"SQLite format", b"session_id INTEGER", b"value BLOB", 18, 47])
def test_damaged_header_or_schema_is_corruption(tmp_path, target):
    """`target` is a text in the file, or the offset of the header's write version or schema format."""
    asyncio.run(save_updates(tmp_path, 3))
    path = tmp_path / DATABASE_FILE_NAME
    content = bytearray(path.read_bytes())
    if isinstance(target, bytes):
        content = content.replace(target, bytes([target[0] ^ 2]) + target[1:])
    else:
        content[target] ^= 8
    path.write_bytes(content)
    with pytest.raises(CorruptionError):
        asyncio.run(save_updates(tmp_path, 1))


def test_read_only_connection_to_a_writable_file_is_not_damage(tmp_path, monkeypatch):
    """SQLite keeps a file read-only if it was opened before the volume was remounted as writable."""
    asyncio.run(save_updates(tmp_path, 3))
    connect = sqlite3.connect

    def connect_read_only(path, **options):
        return connect(f"{path.as_uri()}?mode=ro", uri=True, **options)

    with monkeypatch.context() as patches:
        patches.setattr(sqlite3, "connect", connect_read_only)
        with pytest.raises(sqlite3.OperationalError, match="readonly") as failure:
            asyncio.run(save_updates(tmp_path, 1))
    assert not is_damage_error(failure.value)
    asyncio.run(save_updates(tmp_path, 1))


def test_copy_needs_no_statement_that_sqlite_3_26_lacks(tmp_path, monkeypatch):
    connect, statements = sqlite3.connect, []

    def connect_with_trace(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.set_trace_callback(statements.append)
        return connection

    asyncio.run(save_updates(tmp_path, 3))
    (copy_directory := tmp_path / "copy").mkdir()
    monkeypatch.setattr(sqlite3, "connect", connect_with_trace)
    with contextlib.closing(open_database(tmp_path)) as database:
        asyncio.run(database.copy_to(copy_directory))
    assert not [statement for statement in statements if "VACUUM INTO" in statement]
    with contextlib.closing(open_database(copy_directory)) as database:
        assert asyncio.run(database.load_live_state()).update_count == 3
