"""Recently read chunks of large blobs, so that a popular chunk is read and verified once."""

import asyncio
import collections
from collections.abc import Callable, Coroutine
from typing import Any

from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.store.blob_format import StoredBlob

# A copy is compared by identity, so the chunks of a withdrawn copy are not served for its replacement.
_ChunkKey = tuple[StoredBlob, int]
_Read = asyncio.Task[memoryview | None]


class ChunkCache:
    """Evicts the least recently used chunk. Concurrent requests for a chunk share one disk read."""

    def __init__(
        self,
        max_bytes: int,
        read_from_disk: Callable[[StoredBlob, int], Coroutine[Any, Any, memoryview | None]],
    ) -> None:
        self._max_chunk_count = max_bytes // MAX_BLOB_CHUNK_BYTES
        self._read_from_disk = read_from_disk
        self._generation = 0
        # With the generation of each chunk's last use, in ascending order.
        self._chunks: collections.OrderedDict[_ChunkKey, tuple[int, memoryview]] = collections.OrderedDict()
        self._reads: dict[_ChunkKey, _Read] = {}

    async def read_chunk(self, blob: StoredBlob, offset: int) -> memoryview | None:
        """Return None if the chunk is missing or corrupt."""
        key = blob, offset
        if entry := self._chunks.pop(key, None):
            self._chunks[key] = self._generation, entry[1]
            return entry[1]
        if (read := self._reads.get(key)) is None:
            read = self._reads[key] = asyncio.create_task(self._read_from_disk(blob, offset))
            read.add_done_callback(lambda _: self._finish_read(key))
        return await asyncio.shield(read)

    def evict_idle_chunks(self) -> None:
        """Evict the chunks that were not used since the previous call."""
        while self._chunks and next(iter(self._chunks.values()))[0] < self._generation:
            self._chunks.popitem(last=False)
        self._generation += 1

    def _finish_read(self, key: _ChunkKey) -> None:
        read = self._reads.pop(key)
        if not read.cancelled() and read.exception() is None and (data := read.result()):
            self._chunks[key] = self._generation, data
            if len(self._chunks) > self._max_chunk_count:
                self._chunks.popitem(last=False)
