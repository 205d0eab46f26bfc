"""The tags that are not in a run yet: a list of the caller's arrays, hashed only for lookups."""

from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import WordArray, compile_kernel, load_word, prefetch
from bodega.index.manifest import SHARED_VALUE, IndexKind
from bodega.index.run_format import compute_bucket, compute_key, get_key_shift
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.index.tag_table import TagTable
from bodega.protocol.tags import TAG_BYTES, TagArray

Chunk = tuple[TagArray, int]

_PARTITION_ENTRY_COUNT = 2**14  # Fits in the L2 cache.
_MAX_PARTITION_COUNT = 1024


class Memtable:
    """One hash table serves all chunks, including those being flushed, and is reused across flushes."""

    def __init__(self, kind: IndexKind, seed: int) -> None:
        self.chunks: list[Chunk] = []
        self.tag_count = 0
        self.table = TagTable(seed)
        self._kind = kind
        self._seed = seed
        self._hashed_chunk_count = 0

    @property
    def memory_bytes(self) -> int:
        return self.tag_count * TAG_BYTES + self.table.memory_bytes

    def append_chunk(self, tags: TagArray, value: int) -> None:
        self.chunks.append((tags, value))
        self.tag_count += len(tags)

    def remove_oldest_chunks(self, chunk_count: int) -> None:
        del self.chunks[:chunk_count]
        self.tag_count = sum(len(tags) for tags, _ in self.chunks)
        self.table.clear()
        self._hashed_chunk_count = 0

    def hash_chunks(self, max_tag_count: int) -> bool:
        """Insert about `max_tag_count` more tags into the hash table. Return whether it is complete."""
        while self._hashed_chunk_count < len(self.chunks):
            if max_tag_count <= 0:
                return False
            tags, value = self.chunks[self._hashed_chunk_count]
            if self._kind is IndexKind.HOLDERS:
                self.table.combine_values(tags, value, SHARED_VALUE)
            else:
                self.table.insert_values(tags, value)
            self._hashed_chunk_count += 1
            max_tag_count -= len(tags)
        return True

    def drop_table(self) -> None:
        self.table = TagTable(self._seed)
        self._hashed_chunk_count = 0

    def lookup_values(self, tags: TagArray) -> WordArray:
        self.hash_chunks(self.tag_count)
        return self.table.lookup_values(tags)


@compile_kernel
def _partition_chunks(
    chunks: npt.NDArray[np.int64], seed: np.uint64, key_shift: np.uint64, ends: Any, entries: WordArray
) -> None:
    """One radix pass. A row of `chunks` is (address, tag count, value); `ends` must be zeroed."""
    partition_count = len(ends) - 1
    for is_scatter in (False, True):
        for chunk in range(len(chunks)):
            start, value = chunks[chunk, 0], chunks[chunk, 2]
            for address in range(start, start + chunks[chunk, 1] * TAG_BYTES, TAG_BYTES):
                second_word = load_word(address + 8)
                key = compute_key(load_word(address), second_word, seed, key_shift)
                partition = compute_bucket(key, partition_count)
                if is_scatter:
                    row = np.uint64(ends[np.uint64(partition)])
                    ends[np.uint64(partition)] += 1
                    prefetch(entries, np.int64(row) + 8)
                    entries[row, 0] = key
                    entries[row, 1] = second_word
                    entries[row, 2] = value
                else:
                    ends[np.uint64(partition + 1)] += 1
        if not is_scatter:
            for partition in range(partition_count):
                ends[partition + 1] += ends[partition]


class PartitionedChunks:
    """Contiguous tag arrays as an `EntrySource`. The constructor blocks."""

    def __init__(self, kind: IndexKind, seed: int, chunks: list[Chunk], buffer: ScratchBuffer) -> None:
        # One kernel call for all chunks: each call would have to wait for the GIL afterwards.
        rows = [(tags.__array_interface__["data"][0], len(tags), value) for tags, value in chunks]
        table = np.array(rows, np.int64).reshape(-1, 3)
        self.entry_count = int(table[:, 1].sum())
        max_value = SHARED_VALUE if kind is IndexKind.HOLDERS else int(table[:, 2].max(initial=1))
        self.value_bytes = (max_value.bit_length() + 7) // 8
        self._partition_count = min(self.entry_count // _PARTITION_ENTRY_COUNT + 1, _MAX_PARTITION_COUNT)
        self._ends = np.zeros(self._partition_count + 1, np.int64)
        self._entries = buffer.get_rows(self.entry_count, 3)
        _partition_chunks(table, np.uint64(seed), np.uint64(get_key_shift(kind)), self._ends, self._entries)

    def read_entries(self, first_prefix: int, end_prefix: int) -> WordArray:
        first_partition = first_prefix * self._partition_count >> 32
        last_partition = (end_prefix - 1) * self._partition_count >> 32
        start = self._ends[first_partition - 1] if first_partition else 0
        return self._entries[start : self._ends[last_partition]]
