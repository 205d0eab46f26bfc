"""The verified chunks that downloads have read, so that a chunk leaves the disk or another server once.

An entry is addressed by its blob's digest, so it stays right whatever happens to the copy that it came from.
"""

import asyncio
import collections
from collections.abc import Callable, Collection, Coroutine
from typing import Any, TypeAlias

from bodega.protocol.blobs import BlobKind, ParsedBlobName
from bodega.protocol.stores.store_messages import BlobChunk, BlobKey

ChunkKey: TypeAlias = tuple[BlobKey, int]  # With the chunk's offset.

_ENTRY_OVERHEAD_BYTES = 2**16  # A pooled buffer has this much beyond its payload.
# Every task reads these. A pass over a whole model, as by a new member, must not evict them.
_PROTECTED_KINDS = frozenset({BlobKind.DIFFERENCE, BlobKind.STEP})


class ChunkCache:
    """Evicts the least recently used chunk, unprotected ones first. Concurrent misses share one load."""

    def __init__(self, max_bytes: int) -> None:
        self.max_bytes = max_bytes
        self.byte_count = 0
        self.hit_count = 0
        self.miss_count = 0
        # By whether they are protected. Each chunk has the download name of its blob.
        self._chunks: dict[bool, collections.OrderedDict[ChunkKey, tuple[str, BlobChunk]]] = {
            False: collections.OrderedDict(),
            True: collections.OrderedDict(),
        }
        self._loads: dict[ChunkKey, asyncio.Task[BlobChunk | None]] = {}
        self._generation = 0
        self._last_generations: dict[str, int] = {}  # Of a use, by the download names of the chunks.

    def find_chunk(self, name: ParsedBlobName, key: ChunkKey) -> BlobChunk | None:
        chunks = self._chunks[name.kind in _PROTECTED_KINDS]
        if (entry := chunks.get(key)) is None:
            return None
        chunks.move_to_end(key)
        self._last_generations[entry[0]] = self._generation
        self.hit_count += 1
        return entry[1]

    def start_load(
        self,
        name: ParsedBlobName,
        key: ChunkKey,
        load_chunk: Callable[[], Coroutine[Any, Any, BlobChunk | None]],
    ) -> asyncio.Task[BlobChunk | None]:
        """Return the task that loads the chunk, which callers share and must not cancel."""
        if (load := self._loads.get(key)) is None:
            self.miss_count += 1
            load = self._loads[key] = asyncio.create_task(load_chunk())
            load.add_done_callback(lambda _: self._finish_load(name, key))
        return load

    def evict_idle_downloads(self, current_names: Collection[str]) -> None:
        """Evict the other download names of which no chunk was used since the previous call.

        A superseded version therefore stays whole for as long as any member is reading it.
        """
        idle_names = {
            name
            for name, generation in self._last_generations.items()
            if generation < self._generation and name not in current_names
        }
        self._generation += 1
        for name in idle_names:
            del self._last_generations[name]
        for chunks in self._chunks.values() if idle_names else ():
            for key in [key for key, (name, _) in chunks.items() if name in idle_names]:
                self.byte_count -= _count_entry_bytes(chunks.pop(key)[1])

    def _finish_load(self, name: ParsedBlobName, key: ChunkKey) -> None:
        load = self._loads.pop(key)
        if load.cancelled() or load.exception() is not None or (chunk := load.result()) is None:
            return
        self._chunks[name.kind in _PROTECTED_KINDS][key] = name.download_name, chunk
        self._last_generations[name.download_name] = self._generation
        self.byte_count += _count_entry_bytes(chunk)
        while self.byte_count > self.max_bytes:
            _, (_, evicted_chunk) = (self._chunks[False] or self._chunks[True]).popitem(last=False)
            self.byte_count -= _count_entry_bytes(evicted_chunk)


def _count_entry_bytes(chunk: BlobChunk) -> int:
    """A buffer's capacity is rounded up to a power of two."""
    return (1 << (len(chunk.data) - 1).bit_length()) + _ENTRY_OVERHEAD_BYTES
