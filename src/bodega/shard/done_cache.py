"""A leader's cache of the done tags that claims have found in the runs of the index.

Many members claim the same popular records, and each search of the runs for one costs a filter line per run,
two system calls and a bucket's checksum. A done tag stays done, so an entry never becomes stale.

A set is one cache line of four tags. A new tag takes the first empty way, or else the last one, and each hit
moves a tag one way forward. So tags that are claimed once do not evict popular ones (journal/peak-decay.md).
"""

from typing import Any

import numpy as np

from bodega.index.direct_reader import IntegerArray
from bodega.index.kernel import WordArray, compile_inner_kernel, compile_kernel, prefetch, view_read_only
from bodega.index.row_table import HALF_BITS, compute_hashes
from bodega.index.tag_index import TagIndex
from bodega.protocol.records.tags import TAG_BYTES, TagArray
from bodega.shard.claim_kernels import DONE_VALUE

_WAY_COUNT = 4
_SET_BYTES = _WAY_COUNT * TAG_BYTES
_INITIAL_BYTES = 2**16
_GROWTH_FACTOR = 4
_PREFETCH_GROUP_SIZE = 128


class DoneCache:
    def __init__(self, done: TagIndex, seed: int, max_byte_count: int) -> None:
        """It grows with its insertions, so that a shard with few duplicates touches little memory."""
        self._done = done
        self._seed = np.uint64(seed)
        self._max_byte_count = max_byte_count
        self._rows = _allocate_rows(min(_INITIAL_BYTES, max_byte_count))
        self._insertion_count = 0

    @property
    def memory_bytes(self) -> int:
        return self._rows.nbytes

    async def probe_values(self, tags: TagArray) -> tuple[WordArray, IntegerArray]:
        """Like `TagIndex.probe_values` of read-only `tags`, but the value of a cached tag is DONE_VALUE."""
        if not self._insertion_count:
            values, unread_indexes = await self._done.probe_values(tags)
            self.add_tags(tags, values)
            return values, unread_indexes
        missed_tags, missed_indexes = np.empty_like(tags), np.empty(len(tags), np.int64)
        missed_count = _select_misses(self._rows, self._seed, tags, missed_tags, missed_indexes)
        missed_tags = view_read_only(missed_tags[:missed_count])
        missed_values, unread_indexes = await self._done.probe_values(missed_tags)
        self.add_tags(missed_tags, missed_values)
        values = np.full(len(tags), DONE_VALUE, np.uint64)
        values[missed_indexes[:missed_count]] = missed_values
        return values, missed_indexes[unread_indexes]

    def add_tags(self, tags: TagArray, done_values: WordArray) -> None:
        """Cache those of the read-only `tags` whose value in the done index is not 0."""
        if not (done_count := int(np.count_nonzero(done_values))):
            return
        self._insertion_count += done_count
        rows = self._rows
        if 2 * self._insertion_count > len(rows) and rows.nbytes + _SET_BYTES <= self._max_byte_count:
            self._rows = _allocate_rows(min(_GROWTH_FACTOR * rows.nbytes, self._max_byte_count))
            _insert_tags(self._rows, self._seed, view_read_only(rows), rows[:, 0] | rows[:, 1])
        _insert_tags(self._rows, self._seed, tags, done_values)

    def close(self) -> None:
        """Free the rows, as `ClaimTable.close` does."""
        self._rows = _allocate_rows(_SET_BYTES)


def compile_kernels() -> None:
    rows, tags = _allocate_rows(_SET_BYTES), view_read_only(np.ones((1, 2), np.uint64))
    _insert_tags(rows, np.uint64(0), tags, np.ones(1, np.uint64))
    _select_misses(rows, np.uint64(0), tags, np.empty_like(tags), np.empty(1, np.int64))


def _allocate_rows(byte_count: int) -> TagArray:
    """Return whole, aligned sets. An empty way holds the tag of zeros, which is therefore never a hit."""
    byte_count = max(1, byte_count // _SET_BYTES) * _SET_BYTES
    buffer = np.zeros(byte_count + _SET_BYTES, np.uint8)
    return buffer[-buffer.ctypes.data % _SET_BYTES :][:byte_count].view(np.uint64).reshape(-1, 2)


@compile_inner_kernel
def _compute_first_row(rows: TagArray, hashed: Any) -> Any:
    return np.int64((hashed * np.uint64(len(rows) // _WAY_COUNT)) >> HALF_BITS) * _WAY_COUNT


@compile_kernel
def _select_misses(
    rows: TagArray, seed: np.uint64, tags: TagArray, missed_tags: TagArray, missed_indexes: IntegerArray
) -> int:
    """List the tags that are not cached, with their indexes, and return their count."""
    hashes, missed_count = compute_hashes(tags, seed), 0
    for index in range(len(tags)):
        if index % _PREFETCH_GROUP_SIZE == 0:
            for ahead in range(index, min(index + _PREFETCH_GROUP_SIZE, len(tags))):
                prefetch(rows, _compute_first_row(rows, hashes[np.uint64(ahead)]))
        first_word, second_word = tags[index, 0], tags[index, 1]
        first_row, hit_row = _compute_first_row(rows, hashes[index]), -1
        for way in range(_WAY_COUNT):
            row = np.uint64(first_row + way)
            is_match = (rows[row, 0] ^ first_word) | (rows[row, 1] ^ second_word) == 0
            hit_row = first_row + way if is_match else hit_row
        missed_tags[np.uint64(missed_count), 0] = first_word
        missed_tags[np.uint64(missed_count), 1] = second_word
        missed_indexes[np.uint64(missed_count)] = index
        missed_count += (hit_row < 0) | (first_word | second_word == 0)
        if hit_row > first_row:
            rows[hit_row, 0], rows[hit_row, 1] = rows[hit_row - 1, 0], rows[hit_row - 1, 1]
            rows[hit_row - 1, 0], rows[hit_row - 1, 1] = first_word, second_word
    return missed_count


@compile_kernel
def _insert_tags(rows: TagArray, seed: np.uint64, tags: TagArray, values: WordArray) -> None:
    hashes = compute_hashes(tags, seed)
    for index in range(len(tags)):
        if values[index] != 0:
            first_word, second_word = tags[index, 0], tags[index, 1]
            row = _compute_first_row(rows, hashes[index])
            for _ in range(_WAY_COUNT - 1):
                is_empty = rows[row, 0] | rows[row, 1] == 0
                if is_empty or (rows[row, 0] == first_word and rows[row, 1] == second_word):
                    break
                row += 1
            rows[row, 0], rows[row, 1] = first_word, second_word
