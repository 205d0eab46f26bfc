"""The cache of verified chunks: sharing, eviction and failed reads."""

import asyncio

from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.store.chunk_cache import ChunkCache


def create_cache(max_chunk_count=2):
    disk_reads = []

    async def read_from_disk(blob, offset):
        disk_reads.append(blob)
        await asyncio.sleep(0)
        return None if blob == "corrupt" else memoryview(blob.encode())

    return ChunkCache(max_chunk_count * MAX_BLOB_CHUNK_BYTES, read_from_disk), disk_reads


def test_concurrent_requests_share_one_read_although_the_first_is_cancelled():
    cache, disk_reads = create_cache()

    async def scenario():
        first, *others = [asyncio.create_task(cache.read_chunk("a", 0)) for _ in range(4)]
        await asyncio.sleep(0)
        first.cancel()
        assert await asyncio.gather(*others) == [b"a"] * 3

    asyncio.run(scenario())
    assert disk_reads == ["a"]


def test_least_recently_used_chunk_is_evicted_and_a_failed_read_is_not_cached():
    cache, disk_reads = create_cache()

    async def scenario():
        for blob in ["a", "b", "a", "corrupt", "corrupt", "c", "a", "b"]:
            await cache.read_chunk(blob, 0)

    asyncio.run(scenario())
    assert disk_reads == ["a", "b", "corrupt", "corrupt", "c", "b"]


def test_only_idle_chunks_expire():
    cache, disk_reads = create_cache()

    async def scenario():
        for blobs in ["ab", "a", "ab"]:
            for blob in blobs:
                await cache.read_chunk(blob, 0)
            cache.evict_idle_chunks()

    asyncio.run(scenario())
    assert disk_reads == ["a", "b", "b"]
