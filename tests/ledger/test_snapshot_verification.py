"""Damage that the ledger finds in its own files, and in a snapshot before it is installed."""

import asyncio
import contextlib
import shutil
import sqlite3

import pytest

from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.protocol.errors import CorruptionError
from tests.ledger.test_ledger import open_service
from tests.ledger.test_segments import load_database, save_rows
from tests.raft.test_host import run_async


async def create_state(directory):
    async with load_database(directory) as (database, live):
        await save_rows(database, live, 9)
        await database.seal_rows()


def flip_last_bit(data):
    return data[:-1] + bytes([data[-1] ^ 1])


def damage_first_row(directory, table_name):
    with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as connection, connection:
        number, value = connection.execute(f"SELECT number, value FROM {table_name}").fetchone()
        connection.execute(
            f"UPDATE {table_name} SET value = ? WHERE number = ?", (flip_last_bit(value), number)
        )


@pytest.mark.parametrize("table_name", ["segment_manifest", "live_state"])
@run_async
async def test_scrub_and_audit_find_a_damaged_row_that_only_a_start_uses(tmp_path, table_name):
    await create_state(tmp_path)
    service = await open_service(tmp_path)
    try:
        await service.compute_state_digest()
        damage_first_row(tmp_path, table_name)
        with pytest.raises(CorruptionError, match="checksum"):
            await service.compute_state_digest()
        with pytest.raises(CorruptionError, match="checksum"):
            await asyncio.wait_for(service.run_maintenance(), 30)
    finally:
        await service.close()


@pytest.mark.parametrize("target", ["segment", "database", "segment_manifest", "updates"])
@run_async
async def test_verification_rejects_only_the_damaged_copy_of_a_snapshot(tmp_path, target):
    await create_state(tmp_path / "state")
    (intact_directory := tmp_path / "intact").mkdir()
    service = await open_service(tmp_path / "state")
    try:
        await service.export_snapshot(intact_directory)
        damaged_directory = shutil.copytree(intact_directory, tmp_path / "damaged")
        if target == "segment":
            path = min(damaged_directory.glob("history-updates-*"))
            content = path.read_bytes()
            path.write_bytes(flip_last_bit(content[:40]) + content[40:])
        elif target == "database":
            (damaged_directory / DATABASE_FILE_NAME).unlink()
        else:
            damage_first_row(damaged_directory, target)
        await service.verify_snapshot(intact_directory)
        with pytest.raises(CorruptionError):
            await service.verify_snapshot(damaged_directory)
    finally:
        await service.close()
