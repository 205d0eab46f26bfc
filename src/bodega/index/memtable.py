"""The tags that are not in a run yet: a list of arrays, hashed only for lookups.

Each array is sorted by *partition*, the top bits of a tag's key, while it is in the CPU cache. So a flush
reads a range of keys from each, and needs no buffer for the whole memtable.
"""

import asyncio
import collections
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import (
    WordArray,
    compile_inner_kernel,
    compile_kernel,
    load_word,
    prefetch_address,
    store_word,
    view_read_only,
)
from bodega.index.manifest import IndexKind
from bodega.index.registrant_table import RegistrantTable
from bodega.index.registrant_values import SHARED_VALUE
from bodega.index.row_table import RowTable
from bodega.index.run_format import compute_key, get_key_shift
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.protocol.records.tags import TAG_BYTES, TagArray

Chunk = tuple[TagArray, int]

_PARTITION_BITS = 10
_PARTITION_SHIFT = np.uint64(64 - _PARTITION_BITS)
# A full hash table is replaced by one for this multiple of the tags. So a tag is hashed again half a time on
# average, and the slots, which are all written at once, take at most 36 bytes per tag.
_GROWTH_FACTOR = 3
_MIN_ROW_COUNT = 2**15
# Chunks are cut from blocks. Thousands of small, long-lived allocations among the short-lived ones of the
# network fragment the heap, and malloc's searches then took a tenth of a registry's time.
_MAX_BLOCK_TAG_COUNT = 2**18


class Memtable:
    """One hash table serves all chunks, including those being flushed, and is reused across flushes."""

    def __init__(self, kind: IndexKind, seed: int) -> None:
        self.chunks: list[Chunk] = []
        self.tag_count = 0
        self._table_type = RegistrantTable if kind is IndexKind.REGISTRANTS else RowTable
        self._seed = seed
        self._descriptions = describe_chunks([])  # Of a prefix of `chunks`.
        self._free_rows: TagArray = np.empty((0, 2), np.uint64)  # The rest of the newest block.
        self.drop_table()

    @property
    def memory_bytes(self) -> int:
        return self.tag_count * TAG_BYTES + self._table.memory_bytes

    @property
    def _row_count(self) -> int:
        return self.tag_count + self._proposed_tag_count

    def append_chunk(self, tags: TagArray, value: int) -> None:
        if len(tags) > len(self._free_rows):
            self._free_rows = np.empty(
                (max(len(tags), min(self.tag_count, _MAX_BLOCK_TAG_COUNT)), 2), np.uint64
            )
        rows, self._free_rows = self._free_rows[: len(tags)], self._free_rows[len(tags) :]
        self.chunks.append((sort_by_partition(tags, self._seed, rows), value))
        self.tag_count += len(tags)
        if self._proposed_chunks:
            self._proposed_tag_count -= len(self._proposed_chunks.popleft()[0])

    def remove_oldest_chunks(self, chunk_count: int) -> None:
        del self.chunks[:chunk_count]
        self._descriptions = self._descriptions[chunk_count:]
        self.tag_count = sum(len(tags) for tags, _ in self.chunks)
        if not self.chunks:
            self._free_rows = np.empty((0, 2), np.uint64)
        self._table.clear_rows()
        self._hashed_chunk_count = 0

    def describe_chunks(self) -> npt.NDArray[np.int64]:
        """The result is valid for as long as the caller keeps a copy of `chunks`."""
        if new_chunks := self.chunks[len(self._descriptions) :]:
            self._descriptions = np.concatenate([self._descriptions, describe_chunks(new_chunks)])
        return self._descriptions

    def hash_proposed_chunk(self, tags: TagArray, value: int) -> None:
        """Insert a chunk while its slots are in the CPU cache from a lookup.

        Lookups stay correct only while `append_chunk` brings exactly the proposed chunks, in order.
        """
        self._proposed_chunks.append((tags, value))
        self._proposed_tag_count += len(tags)
        self.hash_chunks(len(tags))

    def hash_chunks(self, max_tag_count: int) -> bool:
        """Insert about `max_tag_count` more tags into the hash table. Return whether it is complete."""
        if self._row_count > self._table.capacity:  # Tags were added since `grow_table`.
            self._install_table(self._create_table(_GROWTH_FACTOR * self._row_count))
        while (index := self._hashed_chunk_count - len(self.chunks)) < len(self._proposed_chunks):
            if max_tag_count <= 0:
                return False
            tags, value = self.chunks[index] if index < 0 else self._proposed_chunks[index]
            self._table.add_rows(tags, value)
            self._hashed_chunk_count += 1
            max_tag_count -= len(tags)
        return True

    async def grow_table(self) -> None:
        """Replace a nearly full hash table by an empty, larger one. A thread takes its page faults."""
        if self._row_count + _MIN_ROW_COUNT > (table := self._table).capacity and self.tag_count:
            larger = await asyncio.to_thread(self._create_table, _GROWTH_FACTOR * self._row_count)
            if table is self._table:
                self._install_table(larger)

    def drop_table(self) -> None:
        self._proposed_chunks: collections.deque[Chunk] = collections.deque()
        self._proposed_tag_count = 0
        self._install_table(self._table_type(self._seed, 0))
        self._table.clear_rows()

    def lookup_values(self, tags: TagArray) -> WordArray:
        self.hash_chunks(self._row_count)
        values = np.zeros(len(tags), np.uint64)
        self._table.lookup_values(view_read_only(tags), values)
        return values

    def _create_table(self, row_count: int) -> RowTable | RegistrantTable:
        table = self._table_type(self._seed, row_count + _MIN_ROW_COUNT)
        table.clear_rows()
        return table

    def _install_table(self, table: RowTable | RegistrantTable) -> None:
        self._table, self._hashed_chunk_count = table, 0


def describe_chunks(chunks: list[Chunk]) -> npt.NDArray[np.int64]:
    """Return the address, tag count and value of each chunk, so that one kernel call can read them all."""
    rows = [(tags.__array_interface__["data"][0], len(tags), value) for tags, value in chunks]
    return np.array(rows, np.int64).reshape(-1, 3)


def sort_by_partition(tags: TagArray, seed: int, output: TagArray | None = None) -> TagArray:
    """Return a read-only copy of read-only `tags`."""
    sorted_tags = np.empty_like(tags) if output is None else output
    _sort_tags(tags, np.uint64(seed), sorted_tags)
    sorted_tags.setflags(write=False)
    return sorted_tags


@compile_inner_kernel
def _compute_partition(address: Any, seed: Any) -> Any:
    return compute_key(load_word(address), load_word(address + 8), seed, np.uint64(0)) >> _PARTITION_SHIFT


@compile_kernel
def _sort_tags(tags: TagArray, seed: np.uint64, sorted_tags: TagArray) -> None:
    source, target = np.int64(tags.ctypes.data), np.int64(sorted_tags.ctypes.data)
    partitions = np.empty(len(tags), np.uint16)
    words = tags.reshape(-1)
    for index in range(len(tags)):
        partitions[index] = (
            compute_key(words[2 * index], words[2 * index + 1], seed, np.uint64(0)) >> _PARTITION_SHIFT
        )
    addresses = np.zeros(2**_PARTITION_BITS, np.int64)
    for index in range(len(tags)):
        addresses[partitions[index]] += TAG_BYTES
        prefetch_address(target + index * TAG_BYTES)
    for partition in range(len(addresses)):
        addresses[partition], target = target, target + addresses[partition]
    for index in range(len(tags)):
        address = addresses[partitions[index]]
        addresses[partitions[index]] = address + TAG_BYTES
        store_word(address, load_word(source + index * TAG_BYTES))
        store_word(address + 8, load_word(source + index * TAG_BYTES + 8))


@compile_kernel
def _find_partition(chunks: npt.NDArray[np.int64], seed: np.uint64, partition: int, rows: Any) -> None:
    """Set `rows` to each chunk's first row that is in `partition` or a later one.

    A row of `chunks` is (address, tag count, value).
    """
    for chunk in range(len(chunks)):
        start, stop = 0, chunks[chunk, 1]
        while start < stop:
            middle = (start + stop) // 2
            is_before = _compute_partition(chunks[chunk, 0] + middle * TAG_BYTES, seed) < np.uint64(partition)
            start, stop = (middle + 1, stop) if is_before else (start, middle)
        rows[chunk] = start


@compile_kernel
def _gather_entries(
    chunks: npt.NDArray[np.int64],
    seed: np.uint64,
    key_shift: np.uint64,
    starts: Any,
    stops: Any,
    entries: WordArray,
) -> None:
    row = np.uint64(0)
    for chunk in range(len(chunks)):
        base, value = chunks[chunk, 0], chunks[chunk, 2]
        for address in range(base + starts[chunk] * TAG_BYTES, base + stops[chunk] * TAG_BYTES, TAG_BYTES):
            prefetch_address(address + 1024)
            second_word = load_word(address + 8)
            entries[row, 0] = compute_key(load_word(address), second_word, seed, key_shift)
            entries[row, 1] = second_word
            entries[row, 2] = value
            row += np.uint64(1)


class PartitionedChunks:
    """Results of `sort_by_partition` as an `EntrySource`. Every method blocks."""

    def __init__(self, kind: IndexKind, seed: int, chunks: list[Chunk], buffer: ScratchBuffer) -> None:
        # One kernel call for all chunks: each call would have to wait for the GIL afterwards.
        self._table = table = describe_chunks(chunks)
        self.entry_count = int(table[:, 1].sum())
        max_value = int(table[:, 2].max(initial=SHARED_VALUE if kind is IndexKind.REGISTRANTS else 1))
        self.value_bound = max_value
        self.value_bytes = (max_value.bit_length() + 7) // 8
        self._chunks = chunks  # Keeps the addresses valid.
        self._seed = np.uint64(seed)
        self._key_shift = np.uint64(get_key_shift(kind))
        self._buffer = buffer

    def read_entries(self, first_prefix: int, end_prefix: int) -> WordArray:
        starts, stops = np.empty((2, len(self._table)), np.int64)
        _find_partition(self._table, self._seed, first_prefix >> (32 - _PARTITION_BITS), starts)
        _find_partition(self._table, self._seed, ((end_prefix - 1) >> (32 - _PARTITION_BITS)) + 1, stops)
        entries = self._buffer.get_rows(int((stops - starts).sum()), 3)
        _gather_entries(self._table, self._seed, self._key_shift, starts, stops, entries)
        return entries
