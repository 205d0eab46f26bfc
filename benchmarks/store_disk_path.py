"""CPU-ms per million parameters of a store's local work, without the network and the update's norm.

    python benchmarks/store_disk_path.py

A cycle writes two copies of an update, reads one and deletes both.
"""

import asyncio
import os
import tempfile
import time
from pathlib import Path

from bodega.protocol.digests import hash_blob
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.runtime.disk import Disk
from bodega.runtime.loop_executor import LoopExecutor
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.settings import StoreSettings

PARAMETER_COUNT = 12_000_000
UPDATE_BYTES = round(0.27 * PARAMETER_COUNT)
VERSION_COUNT, CYCLES_PER_VERSION = 4, 40


async def measure_cycles(directory):
    asyncio.get_running_loop().set_default_executor(LoopExecutor(16))
    storage = BlobStorage(directory, Disk(), {}, StoreSettings())
    await storage.load_files()

    async def write_blob(name, data, digest):
        info = BlobInfo(name, digest, len(data), None, 0, 0)
        for offset in range(0, len(data), MAX_BLOB_CHUNK_BYTES):
            await storage.write_chunk(info, offset, data[offset : offset + MAX_BLOB_CHUNK_BYTES], 0)
        return storage.index.blobs[info.key]

    async def read_blob(blob):
        for offset in range(0, blob.info.byte_count, MAX_BLOB_CHUNK_BYTES):
            if not await storage.read_chunk(blob, offset):
                raise RuntimeError(f"{blob.path} is corrupt at {offset=}")

    digest = hash_blob(update := os.urandom(UPDATE_BYTES))
    start_seconds = time.process_time()
    for _ in range(VERSION_COUNT):
        blobs = [await write_blob(str(i), memoryview(update), digest) for i in range(2 * CYCLES_PER_VERSION)]
        for blob in blobs[::2]:
            await read_blob(blob)
        for blob in blobs:
            storage.index.remove_blob(blob.info.key)
        await storage.reclaim_space(0)
    return (
        (time.process_time() - start_seconds) * 1e9 / (VERSION_COUNT * CYCLES_PER_VERSION * PARAMETER_COUNT)
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        print(f"{asyncio.run(measure_cycles(Path(name))):.2f} CPU-ms per million parameters")
