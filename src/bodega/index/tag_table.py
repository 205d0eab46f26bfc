"""An in-memory hash table from tag to non-zero integer, with batch operations.

Open addressing with linear probing. A slot is three words (the tag and
its value) and, in a separate array, a control byte: 0 if the slot is empty, otherwise seven bits of
the hash with the top bit set. Most absent tags are rejected by one load of eight control bytes.
The home slot grows with the hash, so a resize reads and writes sequentially.
"""

import asyncio
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import (
    WordArray,
    compile_kernel,
    count_trailing_zeros,
    load_word,
    mix_word,
    prefetch,
    view_read_only,
)
from bodega.protocol.errors import InvariantError
from bodega.protocol.tags import TagArray

ControlArray = npt.NDArray[np.uint8]

_MIN_SLOT_COUNT = 64
_MAX_LOAD = 0.75
_MAX_LOAD_WHILE_GROWING = 0.95
_EARLY_GROWTH_LOAD = 0.625
_EARLY_GROWTH_MIN_SLOT_COUNT = 2**16
_PREFETCH_DISTANCE = 32
_PREFETCH_GROUP_SIZE = 128
_LOW_BITS = np.uint64(0x0101010101010101)
_HIGH_BITS = np.uint64(0x8080808080808080)

_LOOKUP, _ASSIGN, _COMBINE = range(3)


@compile_kernel
def _compute_hash(first_word: Any, second_word: Any, seed: Any) -> Any:
    return mix_word(first_word ^ mix_word(second_word ^ seed)) | np.uint64(0x80)


@compile_kernel
def _compute_home(hashed: Any, slot_count: Any) -> Any:
    return ((hashed >> np.uint64(32)) * slot_count) >> np.uint64(32)


@compile_kernel
def _get_next_slot(slot: Any, slot_count: Any) -> Any:
    return slot + np.uint64(1) if slot + np.uint64(1) < slot_count else np.uint64(0)


@compile_kernel
def _apply_operation(
    controls: ControlArray,
    slots: WordArray,
    seed: np.uint64,
    tags: TagArray,
    values: WordArray,
    operation: int,
    operand: np.uint64,
) -> int:
    """Apply `operation` to each tag, and return the change in the number of occupied slots."""
    slot_count = np.uint64(len(slots))
    tag_count = len(tags)
    hashes = np.empty(tag_count, np.uint64)
    for index in range(tag_count):
        hashes[index] = _compute_hash(tags[index, 0], tags[index, 1], seed)

    # First pass, over control bytes only: skip the slots that cannot hold the tag.
    pending = np.empty(tag_count, np.uint64)
    first_slots = np.empty(tag_count, np.uint64)
    pending_count = np.uint64(0)
    for index in range(tag_count):
        if index % _PREFETCH_GROUP_SIZE == 0:
            for ahead in range(index, min(index + _PREFETCH_GROUP_SIZE, tag_count)):
                prefetch(controls, np.int64(_compute_home(hashes[np.uint64(ahead)], slot_count)))
        slot = _compute_home(hashes[index], slot_count)
        while True:
            group = load_word(np.int64(controls.ctypes.data + slot))
            difference = group ^ ((hashes[index] & np.uint64(255)) * _LOW_BITS)
            stops = (~group | ((difference - _LOW_BITS) & ~difference)) & _HIGH_BITS
            slot += count_trailing_zeros(stops) >> np.uint64(3)
            if stops:
                break
        slot = slot if slot < slot_count else np.uint64(0)  # The padding stopped the search.
        pending[pending_count] = index
        first_slots[pending_count] = slot
        pending_count += np.uint64((operation != _LOOKUP) | (controls[slot] != 0))

    change = 0
    end_position = int(np.int64(pending_count))
    for position in range(-_PREFETCH_DISTANCE, end_position):
        if position + _PREFETCH_DISTANCE < end_position:
            prefetch(slots, np.int64(first_slots[position + _PREFETCH_DISTANCE]))
            prefetch(slots, np.int64(first_slots[position + _PREFETCH_DISTANCE]) + 1)
        if position < 0:
            continue
        row, slot = pending[position], first_slots[position]
        first_word, second_word, control = tags[row, 0], tags[row, 1], np.uint8(hashes[row])
        while controls[slot] != 0 and (
            controls[slot] != control or slots[slot, 0] != first_word or slots[slot, 1] != second_word
        ):
            slot = _get_next_slot(slot, slot_count)
        stored = slots[slot, 2] if controls[slot] != 0 else np.uint64(0)
        if operation == _LOOKUP:
            values[row] = stored
        else:
            is_conflict = operation == _COMBINE and stored != 0 and stored != values[row]
            controls[slot] = control
            slots[slot, 0] = first_word
            slots[slot, 1] = second_word
            slots[slot, 2] = operand if is_conflict else values[row]
            change += stored == 0
    return change


@compile_kernel
def _copy_slots(
    old_controls: ControlArray,
    old_slots: WordArray,
    controls: ControlArray,
    slots: WordArray,
    seed: np.uint64,
) -> None:
    slot_count = np.uint64(len(slots))
    for index in range(len(old_slots)):
        if old_controls[index] != 0:
            slot = _compute_home(_compute_hash(old_slots[index, 0], old_slots[index, 1], seed), slot_count)
            while controls[slot] != 0:
                slot = _get_next_slot(slot, slot_count)
            controls[slot] = old_controls[index]
            for word in range(3):
                slots[slot, word] = old_slots[index, word]


def _allocate_slots(slot_count: int) -> tuple[ControlArray, WordArray]:
    """Eight empty control bytes follow the last slot, so that a group can start at any slot."""
    return np.zeros(slot_count + 8, np.uint8), np.empty((slot_count, 3), np.uint64)


def _allocate_resident_slots(slot_count: int) -> tuple[ControlArray, WordArray]:
    controls, slots = _allocate_slots(slot_count)
    controls[::4096] = 0
    slots[::128] = 0
    return controls, slots


class TagTable:
    """`seed` must be unknown to clients. `expected_tag_count` tags fit without a resize."""

    def __init__(self, seed: int, expected_tag_count: int = 0) -> None:
        self._seed = np.uint64(seed % 2**64)
        self._controls, self._slots = _allocate_slots(max(_MIN_SLOT_COUNT, 2 * expected_tag_count))
        self._tag_count = 0
        self._max_load = _MAX_LOAD

    def __len__(self) -> int:
        return self._tag_count

    @property
    def memory_bytes(self) -> int:
        return self._controls.nbytes + self._slots.nbytes

    def needs_growth(self, tag_count: int) -> bool:
        """Whether `tag_count` tags bring the table near a resize that would stall the event loop."""
        return tag_count > _EARLY_GROWTH_LOAD * max(len(self._slots), _EARLY_GROWTH_MIN_SLOT_COUNT)

    async def grow_in_thread(self, tag_count: int) -> bool:
        """Resize for more than `tag_count` tags, and return whether that emptied the table.

        A worker thread takes the page faults, and the caller can insert the tags again in short steps.
        """
        slot_count = max(2 * len(self._slots), 2 * tag_count)
        self._max_load = _MAX_LOAD_WHILE_GROWING
        try:
            controls, slots = await asyncio.to_thread(_allocate_resident_slots, slot_count)
        finally:
            self._max_load = _MAX_LOAD
        if is_larger := slot_count > len(self._slots):
            self._controls, self._slots, self._tag_count = controls, slots, 0
        return is_larger

    def lookup_values(self, tags: TagArray) -> WordArray:
        """Return each tag's value, or 0 if it is absent."""
        return self._apply(_LOOKUP, tags, np.zeros(len(tags), np.uint64))

    def insert_values(self, tags: TagArray, values: WordArray | int) -> None:
        """Set the value of each tag. Of repeated tags, the last one wins."""
        self._apply(_ASSIGN, tags, self._prepare_insert(tags, values))

    def combine_values(self, tags: TagArray, values: WordArray | int, conflict_value: int) -> None:
        """Like `insert_values`, but a tag that has a different value gets `conflict_value`."""
        self._apply(_COMBINE, tags, self._prepare_insert(tags, values), conflict_value)

    def clear(self) -> None:
        """Remove all tags and keep the memory."""
        self._controls.fill(0)
        self._tag_count = 0

    def _prepare_insert(self, tags: TagArray, values: WordArray | int) -> WordArray:
        """Make room for `tags`, and return a new array with one value per tag."""
        if not (values.all() if isinstance(values, np.ndarray) else values):
            raise InvariantError("values contains 0, which marks an absent tag")
        required_count = self._tag_count + len(tags)
        if required_count > self._max_load * len(self._slots):
            self._move_slots(*_allocate_slots(max(2 * len(self._slots), 2 * required_count)))
        expanded = np.empty(len(tags), np.uint64)
        expanded[:] = values
        return expanded

    def _move_slots(self, controls: ControlArray, slots: WordArray) -> None:
        _copy_slots(self._controls, self._slots, controls, slots, self._seed)
        self._controls, self._slots = controls, slots

    def _apply(self, operation: int, tags: TagArray, values: WordArray, operand: int = 0) -> WordArray:
        self._tag_count += _apply_operation(
            self._controls,
            self._slots,
            self._seed,
            view_read_only(tags),
            values,
            operation,
            np.uint64(operand),
        )
        return values
