"""An in-memory hash table from tag to non-zero integer, with batch operations.

Open addressing with linear probing and backward-shift deletion. A slot is three words: the tag and
its value, which is 0 in an empty slot. The home slot grows with the hash, so a resize reads and
writes sequentially.
"""

import numpy as np

from bodega.index.kernel import WordArray, compile_kernel, mix_word, prefetch, view_read_only
from bodega.protocol.errors import InvariantError
from bodega.protocol.tags import TagArray

_MIN_SLOT_COUNT = 64
_MAX_LOAD = 0.625
_PREFETCH_DISTANCE = 24

_LOOKUP, _ASSIGN, _INSERT_ABSENT, _COMBINE, _DELETE = range(5)


@compile_kernel
def _compute_home(first_word: np.uint64, second_word: np.uint64, seed: np.uint64, slot_count: int) -> int:
    prefix = mix_word(first_word ^ mix_word(second_word ^ seed)) >> np.uint64(32)
    return np.int64((prefix * np.uint64(slot_count)) >> np.uint64(32))  # type: ignore[return-value]


@compile_kernel
def _apply_operation(
    slots: WordArray, seed: np.uint64, tags: TagArray, values: WordArray, operation: int, operand: np.uint64
) -> int:
    """Apply `operation` to each tag, and return the change in the number of occupied slots."""
    slot_count = len(slots)
    tag_count = len(tags)
    homes = np.empty(tag_count, np.int64)
    for index in range(tag_count):
        homes[index] = _compute_home(tags[index, 0], tags[index, 1], seed, slot_count)
    change = 0
    for index in range(-_PREFETCH_DISTANCE, tag_count):
        if index + _PREFETCH_DISTANCE < tag_count:
            prefetch(slots, homes[index + _PREFETCH_DISTANCE])
            prefetch(slots, homes[index + _PREFETCH_DISTANCE] + 3)
        if index < 0:
            continue
        first_word, second_word = tags[index, 0], tags[index, 1]
        slot = homes[index]
        while slots[slot, 2] != 0 and (slots[slot, 0] != first_word or slots[slot, 1] != second_word):
            slot = slot + 1 if slot + 1 < slot_count else 0
        stored = slots[slot, 2]
        if operation == _LOOKUP:
            values[index] = stored
        elif operation == _DELETE:
            if stored == 0:
                continue
            change -= 1
            source = slot + 1 if slot + 1 < slot_count else 0
            while slots[source, 2] != 0:
                home = _compute_home(slots[source, 0], slots[source, 1], seed, slot_count)
                # Move the entry unless its home is in the cyclic interval (slot, source].
                if (home <= slot) ^ (home > source) ^ (source < slot):
                    for word in range(3):
                        slots[slot, word] = slots[source, word]
                    slot = source
                source = source + 1 if source + 1 < slot_count else 0
            slots[slot, 2] = 0
        else:
            if operation == _INSERT_ABSENT:
                values[index] = stored if stored != 0 else operand + np.uint64(change)
            is_conflict = operation == _COMBINE and stored != 0 and stored != values[index]
            slots[slot, 0] = first_word
            slots[slot, 1] = second_word
            slots[slot, 2] = operand if is_conflict else values[index]
            change += stored == 0
    return change


@compile_kernel
def _copy_slots(source: WordArray, target: WordArray, seed: np.uint64) -> None:
    for index in range(len(source)):
        if source[index, 2] != 0:
            slot = _compute_home(source[index, 0], source[index, 1], seed, len(target))
            while target[slot, 2] != 0:
                slot = slot + 1 if slot + 1 < len(target) else 0
            for word in range(3):
                target[slot, word] = source[index, word]


class TagTable:
    """`seed` must be unknown to clients. `expected_tag_count` tags fit without a resize."""

    def __init__(self, seed: int, expected_tag_count: int = 0) -> None:
        self._seed = np.uint64(seed % 2**64)
        self._slots = np.zeros((max(_MIN_SLOT_COUNT, 2 * expected_tag_count), 3), np.uint64)
        self._tag_count = 0

    def __len__(self) -> int:
        return self._tag_count

    @property
    def memory_bytes(self) -> int:
        return self._slots.nbytes

    def lookup_values(self, tags: TagArray) -> WordArray:
        """Return each tag's value, or 0 if it is absent."""
        return self._apply(_LOOKUP, tags, np.empty(len(tags), np.uint64))

    def insert_values(self, tags: TagArray, values: WordArray | int) -> None:
        """Set the value of each tag. Of repeated tags, the last one wins."""
        self._apply(_ASSIGN, tags, self._prepare_insert(tags, values))

    def combine_values(self, tags: TagArray, values: WordArray | int, conflict_value: int) -> None:
        """Like `insert_values`, but a tag that has a different value gets `conflict_value`."""
        self._apply(_COMBINE, tags, self._prepare_insert(tags, values), conflict_value)

    def insert_absent(self, tags: TagArray, first_value: int) -> WordArray:
        """Give absent tags the values `first_value`, `first_value + 1`, ...; return every tag's value."""
        return self._apply(_INSERT_ABSENT, tags, self._prepare_insert(tags, first_value), first_value)

    def delete_tags(self, tags: TagArray) -> None:
        """Remove the tags that are present."""
        self._apply(_DELETE, tags, np.empty(0, np.uint64))

    def _prepare_insert(self, tags: TagArray, values: WordArray | int) -> WordArray:
        """Make room for `tags`, and return a new array with one value per tag."""
        if not (values.all() if isinstance(values, np.ndarray) else values):
            raise InvariantError("values contains 0, which marks an absent tag")
        required_count = self._tag_count + len(tags)
        if required_count > _MAX_LOAD * len(self._slots):
            slots = np.zeros((max(2 * len(self._slots), 2 * required_count), 3), np.uint64)
            _copy_slots(self._slots, slots, self._seed)
            self._slots = slots
        expanded = np.empty(len(tags), np.uint64)
        expanded[:] = values
        return expanded

    def _apply(self, operation: int, tags: TagArray, values: WordArray, operand: int = 0) -> WordArray:
        self._tag_count += _apply_operation(
            self._slots, self._seed, view_read_only(tags), values, operation, np.uint64(operand)
        )
        return values
