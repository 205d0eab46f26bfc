"""The sealed history: reads, snapshots, damage, power loss, and the files of release 0.2.0."""

import asyncio
import contextlib
import lzma
import random
import sqlite3

import msgspec
import pytest

from bodega.ledger.history import UpdateEntry
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.storage import key_runs
from bodega.ledger.storage.database import DATABASE_FILE_NAME
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.simulation.deterministic.disk import FaultyDisk
from tests.ledger.mean_ledger import open_database
from tests.ledger.released_ledgers import FIXTURE_PATH


def create_entry(number):
    """Session 1 lasts for the whole history, and the others for a few updates. Ids are in no order."""
    session_id = 1 if number % 3 == 0 else 2 + number // 7
    return UpdateEntry(
        AcceptedUpdate(number, session_id, str(number * 7919 % 10_007), 1, 0, 1, bytes(32)), number
    )


def create_model(version):
    return ModelVersion(version, bytes(32), version)


@contextlib.asynccontextmanager
async def load_database(directory, disk=None, segment_update_count=2):
    directory.mkdir(exist_ok=True)
    disk = disk or FaultyDisk()  # It does not really sync.
    disk.mount_directory(directory)
    with contextlib.closing(
        open_database(directory, disk, segment_update_count=segment_update_count)
    ) as database:
        yield database, await database.load_live_state() or LiveState([Feed()])


def add_rows(database, live, update_count):
    while live.update_count < update_count:
        live.update_count += 1
        database.add_update(entry := create_entry(live.update_count))
        live.count_update(entry.update)
        if live.update_count % 8 == 1:
            live.model = create_model(live.update_count // 8)
            database.add_model(live.model)


async def save_rows(database, live, update_count):
    add_rows(database, live, update_count)
    await database.save_state(live)


def check_rows(database, update_count):
    entries = list(map(create_entry, range(1, update_count + 1)))
    versions = range((update_count + 7) // 8)
    assert database.read_models(versions) == list(map(create_model, versions))
    for start in range(0, update_count, 29):
        numbers = range(1, update_count + 1)[start : start + 70]
        assert database.read_updates(numbers) == [entry.update for entry in entries[start : start + 70]]
    for entry in entries:
        assert database.find_update(entry.update.session_id, entry.update.update_id) == entry
    assert database.find_update(1, entries[0].update.update_id) is None


@pytest.mark.parametrize(
    ("segment_update_count", "update_count", "run_sizes"), [(1, 274, [256, 16, 1]), (40, 700, [640, 40])]
)
def test_every_row_stays_readable_and_the_digest_unchanged(
    tmp_path, monkeypatch, segment_update_count, update_count, run_sizes
):
    monkeypatch.setattr(key_runs, "_BUCKET_BIT_COUNT", 0)  # Many buckets, of which some are empty.

    async def run_scenario():
        async with load_database(tmp_path, None, segment_update_count) as (database, live):
            await save_rows(database, live, update_count)
            add_rows(database, live, update_count + 5)
            digest = await database.compute_digest(live)
            sealing = asyncio.create_task(database.seal_rows())
            while not sealing.done():
                assert await database.compute_digest(live) == digest
                await database.segments.verify_files()
            await sealing
            assert await database.compute_digest(live) == digest
            assert [run.update_count for run in database.segments.manifest.key_runs] == run_sizes
            assert len(list(tmp_path.glob("*keys*"))) == len(run_sizes)
        async with load_database(tmp_path, segment_update_count=7) as (database, _):
            check_rows(database, update_count)

    asyncio.run(run_scenario())
    with contextlib.closing(sqlite3.connect(tmp_path / DATABASE_FILE_NAME)) as connection:
        assert connection.execute("SELECT count(*) FROM updates").fetchone()[0] <= segment_update_count


def test_keys_with_one_hash_are_told_apart(tmp_path, monkeypatch):
    monkeypatch.setattr(key_runs, "hash_key", lambda *_: 2**64 - 1)

    async def run_scenario():
        async with load_database(tmp_path) as (database, live):
            await save_rows(database, live, 35)
            await database.seal_rows()
            check_rows(database, 35)

    asyncio.run(run_scenario())


def test_power_loss_at_any_write_of_sealing_loses_no_row(tmp_path):
    disk, generator, copy_directories = FaultyDisk(), random.Random(0), []

    def copy_after_power_loss(_):
        copy_directories.append(tmp_path / str(len(copy_directories)))
        disk.copy_after_crash(tmp_path / "original", copy_directories[-1], generator)

    async def run_scenario():
        async with load_database(tmp_path / "original", disk) as (database, live):
            await save_rows(database, live, 32)
            await database.seal_rows()
            await save_rows(database, live, 33)  # A segment of each table and a merge are due.
            disk.observe_operation = copy_after_power_loss
            await database.seal_rows()
            copy_after_power_loss(None)
            expected_manifest = database.segments.manifest
        assert len(copy_directories) > 12
        for directory in copy_directories:
            async with load_database(directory) as (database, _):
                check_rows(database, 33)
                await database.seal_rows()
                assert database.segments.manifest == expected_manifest
                assert {path.name for path in directory.glob("*history*")} == set(
                    expected_manifest.list_files()
                )

    asyncio.run(run_scenario())


def test_full_disk_only_postpones_sealing(tmp_path):
    async def run_scenario():
        async with load_database(tmp_path, disk := FaultyDisk()) as (database, live):
            await save_rows(database, live, 5)
            for disk.is_full in (True, False):
                await database.seal_rows()
                check_rows(database, 5)
                assert any(tmp_path.glob("*history*")) != disk.is_full

    asyncio.run(run_scenario())


def test_failed_sync_of_a_segment_is_raised(tmp_path):
    async def run_scenario():
        async with load_database(tmp_path, disk := FaultyDisk()) as (database, live):
            await save_rows(database, live, 5)
            disk.fails_next_sync = True
            with pytest.raises(OSError, match="Input/output error"):
                await database.seal_rows()

    asyncio.run(run_scenario())


def test_merge_does_not_fill_the_disk(tmp_path, monkeypatch):
    async def run_scenario():
        async with load_database(tmp_path) as (database, live):
            await save_rows(database, live, 35)
            for free_bytes, run_count in ((1000, 16), (1024, 2)):
                monkeypatch.setattr(FaultyDisk, "get_free_bytes", lambda *_, result=free_bytes: result)
                await database.seal_rows()
                assert len(database.segments.manifest.key_runs) == run_count

    asyncio.run(run_scenario())


def test_any_damaged_byte_or_missing_file_is_corruption(tmp_path):
    async def run_scenario():
        async with load_database(tmp_path) as (database, live):
            await save_rows(database, live, 3)
            await database.seal_rows()
            for path in tmp_path.glob("history-*"):
                content = path.read_bytes()
                for offset, value in enumerate(content):
                    for tail in (b"", bytes([value ^ 1]) + content[offset + 1 :]):
                        path.write_bytes(content[:offset] + tail)
                        with pytest.raises(CorruptionError):
                            check_rows(database, 3)
                path.write_bytes(content)
        path.unlink()
        with pytest.raises(CorruptionError, match=f"lacks {path.name}"):
            async with load_database(tmp_path):
                pass

    asyncio.run(run_scenario())


def test_snapshot_links_the_segments_and_its_receiver_verifies_them(tmp_path):
    async def run_scenario():
        async with load_database(tmp_path / "original") as (database, live):
            await save_rows(database, live, 20)
            await database.seal_rows()
            for name in ("intact", "damaged"):
                (tmp_path / name).mkdir()
                await database.copy_to(tmp_path / name)
            await save_rows(database, live, 40)
            await database.seal_rows()  # This deletes the snapshots' key runs.
        async with load_database(tmp_path / "intact") as (database, _):
            check_rows(database, 20)
        path = tmp_path / "damaged" / "history-updates-00000003"
        assert path.stat().st_nlink == 3
        path.write_bytes(path.with_name("history-updates-00000004").read_bytes())
        with pytest.raises(CorruptionError, match="holds block 0 of"):
            async with load_database(tmp_path / "damaged"):
                pass

    asyncio.run(run_scenario())


def test_database_of_format_2_is_sealed(tmp_path):
    ledgers = msgspec.msgpack.decode(lzma.decompress(FIXTURE_PATH.read_bytes()))
    _, databases = max(ledgers, key=lambda ledger: len(ledger[0]))
    (tmp_path / DATABASE_FILE_NAME).write_bytes(databases[-1])

    async def read_and_seal():
        async with load_database(tmp_path) as (database, live):
            updates = database.read_updates(range(1, live.final_update_count + 1))
            entries = [database.find_update(update.session_id, update.update_id) for update in updates]
            result = (
                entries,
                database.read_models(range(live.model.version + 1)),
                await database.compute_digest(live),
            )
            await database.seal_rows()
            return result

    assert asyncio.run(read_and_seal()) == asyncio.run(read_and_seal())
    assert any(tmp_path.glob("history-updates-*"))
    assert any(tmp_path.glob("history-models-*"))
