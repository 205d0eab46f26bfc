"""A store's blobs after a power loss at each write and sync."""

import asyncio
import contextlib
import hashlib

import pytest

from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.runtime.tasks import cancel_tasks
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.settings import StoreSettings

both_sizes = pytest.mark.parametrize("byte_count", [2000, MAX_BLOB_CHUNK_BYTES + 2000])


@contextlib.asynccontextmanager
async def open_storage(root, disk):
    storage = BlobStorage(root / "store", disk, {}, StoreSettings())
    await storage.load_files()
    task = asyncio.create_task(storage.log.run())
    try:
        yield storage
    finally:
        await cancel_tasks([task])


async def write_blob(storage, data):
    info = BlobInfo("model", hashlib.sha256(data).digest(), len(data), None, 0, 0)
    for offset in range(0, len(data), MAX_BLOB_CHUNK_BYTES):
        await storage.write_chunk(info, offset, data[offset : offset + MAX_BLOB_CHUNK_BYTES], 0)


async def read_blobs(storage):
    contents = []
    for blob in list(storage.index.blobs.values()):
        offsets = range(0, blob.info.byte_count, MAX_BLOB_CHUNK_BYTES)
        contents.append(b"".join([await storage.read_chunk(blob, offset) or b"" for offset in offsets]))
    return contents


async def check_copies(sweep):
    for root, disk, contents in sweep.iter_copies():
        if contents:
            async with open_storage(root, disk) as storage:
                assert await read_blobs(storage) == contents


@both_sizes
def test_written_blob_survives(sweep, byte_count):
    async def run_scenario():
        async with open_storage(sweep.root, sweep.disk) as storage:
            await write_blob(storage, b"x" * byte_count)
            sweep.acknowledge_state([b"x" * byte_count])
        await check_copies(sweep)

    sweep.disk.observe_operation = None
    asyncio.run(run_scenario())


@both_sizes
def test_blob_that_a_killed_process_did_not_sync_survives_once_loaded(sweep, byte_count):
    """The restarted store signs receipts for what it finds."""

    async def run_scenario():
        async with open_storage(sweep.root, sweep.disk) as storage:
            sweep.disk.sync_file = sweep.disk.sync_directory = lambda _: None
            await write_blob(storage, b"x" * byte_count)
        sweep.kill_process()
        async with open_storage(sweep.root, sweep.disk) as storage:
            assert await read_blobs(storage) == [b"x" * byte_count]
            sweep.acknowledge_state([b"x" * byte_count])
        await check_copies(sweep)

    sweep.disk.observe_operation = None
    asyncio.run(run_scenario())
