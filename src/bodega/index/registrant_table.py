"""A hash table of fixed capacity, from tag to its combined value (registrant_values.py). 0 means absent.

A slot holds the low 47 bits of a tag's hash and the value, and the high bits choose the slot. So an
operation touches one random cache line, and two tags are confused about as rarely as in a run of
REGISTRANTS. Probing is linear.
"""

from typing import Any

import numpy as np

from bodega.index.kernel import WordArray, compile_inner_kernel, compile_kernel, mix_word, prefetch
from bodega.index.registrant_values import combine_value
from bodega.protocol.errors import InvariantError
from bodega.protocol.records.tags import TagArray

_VALUE_BITS = np.uint64(17)
_VALUE_MASK = np.uint64(2**17 - 1)
_HALF_BITS = np.uint64(32)
_SLOTS_PER_ROW = 1.5
_GROUP_SIZE = 128  # Slots that are prefetched together, one group ahead of their use.


class RegistrantTable:
    def __init__(self, seed: int, capacity: int) -> None:
        """`seed` must be unknown to members."""
        self.capacity = capacity
        self.row_count = 0
        self._slots = np.empty(int(_SLOTS_PER_ROW * capacity) + 1, np.uint64)
        self._seed = np.uint64(seed)

    @property
    def memory_bytes(self) -> int:
        return self._slots.nbytes

    def clear_rows(self) -> None:
        """Call this before the first use. Blocks."""
        self.row_count = 0
        self._slots.view(np.uint8)[:] = 0

    def add_rows(self, tags: TagArray, value: int) -> None:
        if self.row_count + len(tags) > self.capacity:
            raise InvariantError(f"{len(tags)=} and {self.row_count=} exceed {self.capacity=}")
        self.row_count += _add_rows(self._slots, self._seed, tags, np.uint64(value))

    def lookup_values(self, tags: TagArray, values: WordArray) -> None:
        """Set `values` to those of the read-only `tags`."""
        _lookup_values(self._slots, self._seed, tags, values)


@compile_kernel
def _compute_hashes(tags: TagArray, seed: np.uint64) -> WordArray:
    hashes, words = np.empty(len(tags), np.uint64), tags.reshape(-1)
    for index in range(len(tags)):
        hashes[index] = mix_word(words[2 * index] ^ mix_word(words[2 * index + 1] ^ seed))
    return hashes


@compile_inner_kernel
def _compute_home(slots: WordArray, hashed: Any) -> Any:
    return ((hashed >> _HALF_BITS) * np.uint64(len(slots))) >> _HALF_BITS


@compile_inner_kernel
def _find_slot(slots: WordArray, hashes: WordArray, index: int) -> Any:
    """Return the slot of hash `index`, or the empty one where it belongs. Call it in the order of `index`."""
    if index % _GROUP_SIZE == 0:
        for ahead in range(index + _GROUP_SIZE if index else 0, min(index + 2 * _GROUP_SIZE, len(hashes))):
            home = np.int64(_compute_home(slots, hashes[np.uint64(ahead)]))
            prefetch(slots, home)
            prefetch(slots, home + 2)
    key = hashes[np.uint64(index)] << _VALUE_BITS
    slot = _compute_home(slots, hashes[np.uint64(index)])
    while slots[slot] != 0 and slots[slot] & ~_VALUE_MASK != key:
        slot = slot + np.uint64(1) if slot + np.uint64(1) < np.uint64(len(slots)) else np.uint64(0)
    return slot


@compile_kernel
def _add_rows(slots: WordArray, seed: np.uint64, tags: TagArray, value: np.uint64) -> int:
    hashes, new_count = _compute_hashes(tags, seed), 0
    for index in range(len(hashes)):
        slot = _find_slot(slots, hashes, index)
        new_count += slots[slot] == 0
        slots[slot] = hashes[index] << _VALUE_BITS | combine_value(slots[slot] & _VALUE_MASK, value)
    return new_count


@compile_kernel
def _lookup_values(slots: WordArray, seed: np.uint64, tags: TagArray, values: WordArray) -> None:
    hashes = _compute_hashes(tags, seed)
    for index in range(len(hashes)):
        values[index] = slots[_find_slot(slots, hashes, index)] & _VALUE_MASK
