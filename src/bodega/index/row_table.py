"""An append-only hash table of fixed capacity, from tag to the value of its newest row. 0 means absent.

Tags and values are appended to two arrays. A slot holds 32 bits of a tag's hash and its row plus one, so an
insertion touches one random cache line, and a change of value touches none. Probing is linear.
"""

from typing import Any

import numpy as np

from bodega.index.kernel import WordArray, compile_inner_kernel, compile_kernel, mix_word, prefetch
from bodega.protocol.errors import InvariantError
from bodega.protocol.records.tags import TagArray

HALF_BITS = np.uint64(32)
ROW_MASK = np.uint64(2**32 - 1)
GROUP_SIZE = 128  # Slots that are prefetched together, one group ahead of their use.

_HASH_STEP_ROW_COUNT = 2**14  # Their hashes stay in the CPU cache.
_SLOTS_PER_ROW = 4 / 3  # In a full table an insertion probes 8.5 slots on average, about one cache line.
_PAGE_WORD_COUNT = 512


class RowTable:
    def __init__(self, seed: int, capacity: int) -> None:
        """`seed` must be unknown to members. Pages take no memory until they are written."""
        self.capacity = capacity
        self.row_count = 0
        self.tags = np.empty((capacity, 2), np.uint64)
        self.values = np.empty(capacity, np.uint64)
        self.slots = np.empty(int(_SLOTS_PER_ROW * capacity) + 1, np.uint64)
        self.seed = np.uint64(seed)

    @property
    def memory_bytes(self) -> int:
        return self.slots.nbytes + self.tags.nbytes + self.values.nbytes

    def clear_rows(self, resident_row_count: int = 0) -> None:
        """Call this before the first use. It takes the page faults of `resident_row_count` rows. Blocks."""
        self.row_count = 0
        self.slots.view(np.uint8)[:] = 0
        self.tags[: resident_row_count : _PAGE_WORD_COUNT // 2] = 0
        self.values[:resident_row_count:_PAGE_WORD_COUNT] = 0

    def append_rows(self, tags: TagArray, values: WordArray | int) -> int:
        """Return the first new row. Lookups find the rows after `index_rows`."""
        self.check_capacity(len(tags))
        start, self.row_count = self.row_count, self.row_count + len(tags)
        self.tags[start : self.row_count] = tags
        self.values[start : self.row_count] = values
        return start

    def add_rows(self, tags: TagArray, value: int) -> None:
        self.index_rows(self.append_rows(tags, value), self.row_count)

    def index_rows(self, start: int, stop: int) -> None:
        _index_rows(self.slots, self.tags, self.values, self.seed, start, stop)

    def lookup_values(self, tags: TagArray, values: WordArray) -> None:
        """Replace each 0 in `values` by the value of the read-only tag at the same index."""
        _lookup_values(self.slots, self.tags, self.values, self.seed, tags, values)

    def check_capacity(self, tag_count: int) -> None:
        if self.row_count + tag_count > self.capacity:
            raise InvariantError(f"{tag_count=} and {self.row_count=} exceed {self.capacity=}")


@compile_kernel
def compute_hashes(tags: TagArray, seed: np.uint64) -> WordArray:
    hashes = np.empty(len(tags), np.uint64)
    for index in range(len(tags)):
        hashes[index] = mix_word(tags[index, 0] ^ mix_word(tags[index, 1] ^ seed)) >> HALF_BITS
    return hashes


@compile_inner_kernel
def _compute_home(slots: WordArray, hashed: Any) -> Any:
    return (hashed * np.uint64(len(slots))) >> HALF_BITS


@compile_inner_kernel
def prefetch_group(
    slots: WordArray, row_tags: TagArray, row_values: WordArray, hashes: WordArray, start: int
) -> None:
    """Load the slots of the next group, and the rows that this group's home slots match."""
    for index in range(start + GROUP_SIZE if start else 0, min(start + 2 * GROUP_SIZE, len(hashes))):
        prefetch(slots, np.int64(_compute_home(slots, hashes[np.uint64(index)])))
    for index in range(start, min(start + GROUP_SIZE, len(hashes))):
        hashed = hashes[np.uint64(index)]
        home = _compute_home(slots, hashed)
        content = slots[home]
        row = np.int64((content & ROW_MASK) * np.uint64(content >> HALF_BITS == hashed)) - 1
        prefetch(row_tags, row)
        prefetch(row_values, row)
        prefetch(slots, np.int64(home) + 2 * (content != 0))


@compile_inner_kernel
def find_slot(slots: WordArray, row_tags: TagArray, first_word: Any, second_word: Any, hashed: Any) -> Any:
    """Return the slot of the tag, or the empty one where it belongs."""
    slot = _compute_home(slots, hashed)
    while slots[slot] != 0:
        if slots[slot] >> HALF_BITS == hashed:
            row = (slots[slot] & ROW_MASK) - np.uint64(1)
            if row_tags[row, 0] == first_word and row_tags[row, 1] == second_word:
                break
        slot = slot + np.uint64(1) if slot + np.uint64(1) < np.uint64(len(slots)) else np.uint64(0)
    return slot


@compile_kernel
def _index_rows(
    slots: WordArray, row_tags: TagArray, row_values: WordArray, seed: np.uint64, start: int, stop: int
) -> None:
    """Rows with the value 0 are skipped, because another row may hold the same tag."""
    for first_row in range(start, stop, _HASH_STEP_ROW_COUNT):
        tags = row_tags[first_row : min(first_row + _HASH_STEP_ROW_COUNT, stop)]
        hashes = compute_hashes(tags, seed)
        for index in range(len(tags)):
            if index % GROUP_SIZE == 0:
                prefetch_group(slots, row_tags, row_values, hashes, index)
            slot = find_slot(slots, row_tags, tags[index, 0], tags[index, 1], hashes[index])
            if row_values[first_row + index] != 0:
                slots[slot] = hashes[index] << HALF_BITS | np.uint64(first_row + index + 1)


@compile_kernel
def _lookup_values(
    slots: WordArray,
    row_tags: TagArray,
    row_values: WordArray,
    seed: np.uint64,
    tags: TagArray,
    values: WordArray,
) -> None:
    hashes = compute_hashes(tags, seed)
    for index in range(len(tags)):
        if index % GROUP_SIZE == 0:
            prefetch_group(slots, row_tags, row_values, hashes, index)
        content = slots[find_slot(slots, row_tags, tags[index, 0], tags[index, 1], hashes[index])]
        if content != 0 and values[index] == 0:
            values[index] = row_values[(content & ROW_MASK) - np.uint64(1)]
