"""Finds all registrants of many tags, in one pass over the REGISTRANTS index in the order of its keys.

Nearby buckets share a read. So the search costs one random read per tag or one sequential scan of the runs,
whichever is less (journal/notices-to-holders.md).
"""

from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import (
    WordArray,
    compile_inner_kernel,
    compile_kernel,
    load_word,
    prefetch,
    view_read_only,
)
from bodega.index.manifest import IndexKind
from bodega.index.memtable import describe_chunks
from bodega.index.page_cache import ExtentArray
from bodega.index.registrant_values import LATER_FLAG, SHARED_VALUE, combine_value
from bodega.index.resources import RangeReader
from bodega.index.run_format import (
    CHECKSUM_BYTES,
    LOW_HALF,
    LayoutArray,
    compute_key,
    get_key_shift,
    is_bucket_valid,
)
from bodega.index.run_set import ADDRESS, BUCKET, RUN_INDEX, SIZE, TAG_INDEX, RunSet, compute_keys
from bodega.protocol.records.tags import TAG_BYTES, TagArray

REGISTRANT_SHIFT = np.uint64(32)  # A *pair* is a registrant value, shifted by this, plus a tag's index.

_STEP_TAG_COUNT = 2**14
_KEY_SHIFT = np.uint64(get_key_shift(IndexKind.REGISTRANTS))
_GROUP_SIZE = 64
_MIN_ENTRY_BYTES = 5
_MIN_DIRECTORY_BITS = 14  # Most slots are then empty if the tags are few, and branches are predictable.
_FIRST_VALUE, _REMAINING_COUNT = range(2)  # The columns of a tag's state.

_StateArray = npt.NDArray[np.int32]


class RegistrantSearch:
    """Every method blocks, and only one thread at a time may call them.

    A tag with over `max_later_count` later registrants gets SHARED_VALUE instead, which bounds the memory.
    Of the occurrences of a repeated tag, only the last gets pairs. `chunks` describes the memtable.
    """

    def __init__(
        self,
        run_set: RunSet,
        chunks: npt.NDArray[np.int64],
        tags: TagArray,
        is_selected: npt.NDArray[np.bool_],
        seed: int,
        max_later_count: int,
    ) -> None:
        self._run_set = run_set
        keys = np.empty(len(tags), np.uint64)
        compute_keys(view_read_only(tags), np.uint64(seed), _KEY_SHIFT, keys)
        # Buckets depend only on the high half of a key, and a sort is several times faster than an argsort.
        self._tag_indexes = (
            np.sort(keys[is_selected] & ~LOW_HALF | is_selected.nonzero()[0].view(np.uint64)) & LOW_HALF
        )
        keys = keys.take(self._tag_indexes.view(np.int64))
        is_last = np.ones(len(keys), np.bool_)
        _mark_repeated_keys(keys, is_last)
        self._keys = keys = keys.compress(is_last)
        self._tag_indexes = self._tag_indexes.compress(is_last)
        self._states: _StateArray = np.zeros((len(keys), 2), np.int32)
        self._states[:, _REMAINING_COUNT] = max_later_count
        self._searched_count = 0 if run_set.runs else len(keys)
        self.read_count = self.read_bytes = 0
        pairs = np.empty(int(chunks[:, 1].sum()), np.uint64)
        count = _search_chunks(chunks, np.uint64(seed), self._keys, self._states, pairs)
        self._later_pairs = [pairs[:count].copy()]  # With indexes into `_keys`.

    @property
    def is_complete(self) -> bool:
        return self._searched_count == len(self._keys)

    def read_step(self, reader: RangeReader) -> None:
        start, stop = self._searched_count, min(self._searched_count + _STEP_TAG_COUNT, len(self._keys))
        keys, states = self._keys[start:stop], self._states[start:stop]
        for candidates, ranges in self._run_set.iter_sorted_buckets(keys, reader):
            pairs = np.empty(int(candidates[:, SIZE].sum()) // _MIN_ENTRY_BYTES, np.uint64)
            count = _search_buckets(self._run_set.layouts, keys, candidates, states, pairs)
            if count < 0:
                raise self._run_set.describe_corruption(candidates[-1 - count])
            self._later_pairs.append(pairs[:count] + np.uint64(start))
            self.read_count += len(ranges)
            self.read_bytes += int(ranges[:, SIZE].sum())
        self._searched_count = stop

    def collect_pairs(self) -> WordArray:
        """Return the distinct pairs in ascending order."""
        first_values = self._states[:, _FIRST_VALUE].astype(np.uint64)
        parts = [(first_values << REGISTRANT_SHIFT | self._tag_indexes).compress(first_values != 0)]
        while self._later_pairs:
            pairs = self._later_pairs.pop()
            indexes = (pairs & LOW_HALF).view(np.int64)
            pairs = pairs & ~LOW_HALF | self._tag_indexes.take(indexes)
            parts.append(pairs.compress(first_values.take(indexes) != SHARED_VALUE))
        pairs = np.concatenate(parts)
        del parts
        pairs.sort()
        return remove_repeated_pairs(pairs)


def remove_repeated_pairs(sorted_pairs: WordArray) -> WordArray:
    is_distinct = np.ones(len(sorted_pairs), np.bool_)
    np.not_equal(sorted_pairs[1:], sorted_pairs[:-1], out=is_distinct[1:])
    return sorted_pairs if is_distinct.all() else sorted_pairs[is_distinct]


@compile_kernel
def _mark_repeated_keys(keys: WordArray, is_last: npt.NDArray[np.bool_]) -> None:
    for index in range(len(keys)):
        for later in range(index + 1, len(keys)):
            is_last[index] = keys[later] != keys[index]
            if not is_last[index] or keys[later] ^ keys[index] > LOW_HALF:
                break


@compile_inner_kernel
def _add_value(states: _StateArray, index: Any, value: Any, pairs: WordArray, pair_count: Any) -> Any:
    """Record one entry of the tag at `index`, and return the new `pair_count`."""
    if value < LATER_FLAG:
        states[index, _FIRST_VALUE] = combine_value(np.uint64(states[index, _FIRST_VALUE]), value)
    elif states[index, _REMAINING_COUNT] == 0:
        states[index, _FIRST_VALUE] = SHARED_VALUE
    else:
        states[index, _REMAINING_COUNT] -= 1
        pairs[pair_count] = (value - np.uint64(LATER_FLAG)) << REGISTRANT_SHIFT | np.uint64(index)
        return pair_count + 1
    return pair_count


@compile_kernel
def _search_chunks(
    chunks: npt.NDArray[np.int64], seed: np.uint64, keys: WordArray, states: _StateArray, pairs: WordArray
) -> int:
    """Return the number of `pairs`. `keys` must be distinct, and sorted by their high half."""
    bit_count = _MIN_DIRECTORY_BITS
    while 1 << bit_count < len(keys):
        bit_count += 1
    shift = np.uint64(64 - bit_count)
    starts = np.zeros((1 << bit_count) + 1, np.uint32)  # Of the keys, by their top bits.
    for key in keys:
        starts[(key >> shift) + np.uint64(1)] += 1
    for slot in range(1 << bit_count):
        starts[slot + 1] += starts[slot]
    pair_count, group_keys = 0, np.empty(_GROUP_SIZE, np.uint64)
    for chunk in range(len(chunks)):
        value = np.uint64(chunks[chunk, 2])
        # Each entry has two dependent cache misses, so each is prefetched for a whole group.
        for first_row in range(0, chunks[chunk, 1], _GROUP_SIZE):
            group = group_keys[: min(_GROUP_SIZE, chunks[chunk, 1] - first_row)]
            for row in range(len(group)):
                address = chunks[chunk, 0] + (first_row + row) * TAG_BYTES
                group[row] = compute_key(load_word(address), load_word(address + 8), seed, _KEY_SHIFT)
                prefetch(starts, np.int64(group[row] >> shift))
            for key in group:
                prefetch(keys, np.int64(starts[key >> shift]))
                prefetch(states, np.int64(starts[key >> shift]))
            for key in group:
                for index in range(starts[key >> shift], starts[(key >> shift) + np.uint64(1)]):
                    if keys[index] == key:
                        pair_count = _add_value(states, index, value, pairs, pair_count)
    return pair_count


@compile_kernel
def _search_buckets(
    layouts: LayoutArray, keys: WordArray, candidates: ExtentArray, states: _StateArray, pairs: WordArray
) -> int:
    """Return the number of `pairs`, or -1 minus the row of the first damaged candidate."""
    pair_count = 0
    for row in range(len(candidates)):
        start, size = candidates[row, ADDRESS], candidates[row, SIZE] - CHECKSUM_BYTES
        run: Any = layouts[candidates[row, RUN_INDEX]]
        is_verified = row > 0 and start == candidates[row - 1, ADDRESS]
        if not (is_verified or is_bucket_valid(start, size, candidates[row, BUCKET], run.salt)):
            return -1 - row
        index, key_mask = candidates[row, TAG_INDEX], run.key_mask
        stored_key = (keys[index] >> run.key_shift) & key_mask
        for address in range(start, start + size, run.entry_bytes):
            if load_word(address) & key_mask == stored_key:
                value = load_word(address + run.value_offset) & run.value_mask
                pair_count = _add_value(states, index, value, pairs, pair_count)
    return pair_count


def compile_kernels() -> None:
    search = RegistrantSearch(
        RunSet([], {}, 0), describe_chunks([]), np.zeros((1, 2), np.uint64), np.ones(1, np.bool_), 0, 0
    )
    words = np.zeros(0, np.uint64)
    _search_buckets(search._run_set.layouts, words, np.zeros((0, 5), np.int64), search._states, words)
