"""The cache of verified chunks: sharing, eviction and failed loads."""

import asyncio

from bodega.protocol.blobs import BlobKind, ParsedBlobName
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.store.chunk_cache import ChunkCache

CHUNK = BlobChunk(2**30, bytes(MAX_BLOB_CHUNK_BYTES))


class CountingCache(ChunkCache):
    """A chunk is named KIND.VERSION.INDEX. Version 0 is corrupt."""

    def __init__(self, max_chunk_count):
        super().__init__(round((max_chunk_count + 0.5) * MAX_BLOB_CHUNK_BYTES))
        self.loaded_names = []

    async def read_chunks(self, chunk_names):
        return [await self._read_chunk(chunk_name) for chunk_name in chunk_names.split()]

    async def _read_chunk(self, chunk_name):
        async def load_chunk():
            self.loaded_names.append(chunk_name)
            await asyncio.sleep(0)
            return CHUNK if name.model_version else None

        kind, version, index = chunk_name.split(".")
        name, key = ParsedBlobName(BlobKind(kind), None, int(version)), ((kind, version), int(index))
        return self.find_chunk(name, key) or await self.start_load(name, key, load_chunk)


def test_concurrent_requests_share_one_load():
    async def scenario():
        assert await asyncio.gather(*(cache.read_chunks("step.1.0") for _ in range(4))) == [[CHUNK]] * 4

    cache = CountingCache(2)
    asyncio.run(scenario())
    assert cache.loaded_names == ["step.1.0"]


def test_least_recently_used_chunk_is_evicted_and_a_failed_load_is_not_cached():
    cache = CountingCache(2)
    asyncio.run(cache.read_chunks("step.1.0 step.1.1 step.1.0 step.0.0 step.0.0 step.1.2 step.1.0 step.1.1"))
    assert " ".join(cache.loaded_names) == "step.1.0 step.1.1 step.0.0 step.0.0 step.1.2 step.1.1"


def test_a_pass_over_an_anchor_evicts_no_difference():
    cache = CountingCache(2)
    asyncio.run(cache.read_chunks("difference.1.0 anchor.1.0 anchor.1.1 anchor.1.2 difference.1.0"))
    assert cache.loaded_names.count("difference.1.0") == 1
    assert cache.byte_count <= cache.max_bytes


def test_only_a_superseded_version_of_which_nobody_reads_any_chunk_expires():
    all_names = "difference.1.0 difference.2.0 difference.2.1 difference.3.0"

    async def scenario():
        for chunk_names in [all_names, "difference.2.1", "difference.2.1", all_names]:
            await cache.read_chunks(chunk_names)
            cache.evict_idle_downloads({"difference.3"})

    cache = CountingCache(4)
    asyncio.run(scenario())
    assert cache.loaded_names == [*all_names.split(), "difference.1.0"]
