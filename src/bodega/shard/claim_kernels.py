"""The hash table under RowTable.

Tags are appended to `row_tags`, with their states in `row_values`. A slot holds 32 bits of a tag's hash
and its row plus one, so an insertion touches one random cache line, and a change of state touches none.
Nothing is deleted. Probing is linear.
"""

from typing import Any

import numpy as np

from bodega.index.kernel import WordArray, compile_inner_kernel, compile_kernel, mix_word, prefetch
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.shard_messages import TagState
from bodega.protocol.tags import TagArray

# Any other value is that of a claimed tag: its claim's id, shifted, plus its position in the claim.
RELEASED_VALUE = 0
DONE_VALUE = 1
POSITION_BITS = (MAX_CLAIM_TAGS - 1).bit_length()

_HALF_BITS = np.uint64(32)
_ROW_MASK = np.uint64(2**32 - 1)
_ONE = np.uint64(1)
_GROUP_SIZE = 128  # Slots that are prefetched together, one group ahead of their use.
_WON, _CONTESTED, _DONE = TagState.WON.value, TagState.CONTESTED.value, TagState.DONE.value


@compile_kernel
def _compute_hashes(tags: TagArray, seed: np.uint64) -> WordArray:
    hashes = np.empty(len(tags), np.uint64)
    for index in range(len(tags)):
        hashes[index] = mix_word(tags[index, 0] ^ mix_word(tags[index, 1] ^ seed)) >> _HALF_BITS
    return hashes


@compile_inner_kernel
def _compute_home(slots: WordArray, hashed: Any) -> Any:
    return (hashed * np.uint64(len(slots))) >> _HALF_BITS


@compile_inner_kernel
def _prefetch_group(
    slots: WordArray, row_tags: TagArray, row_values: WordArray, hashes: WordArray, start: int
) -> None:
    """Load the slots of the next group, and the rows that this group's home slots match."""
    for index in range(start + _GROUP_SIZE if start else 0, min(start + 2 * _GROUP_SIZE, len(hashes))):
        prefetch(slots, np.int64(_compute_home(slots, hashes[np.uint64(index)])))
    for index in range(start, min(start + _GROUP_SIZE, len(hashes))):
        hashed = hashes[np.uint64(index)]
        home = _compute_home(slots, hashed)
        content = slots[home]
        row = np.int64((content & _ROW_MASK) * np.uint64(content >> _HALF_BITS == hashed)) - 1
        prefetch(row_tags, row)
        prefetch(row_values, row)
        prefetch(slots, np.int64(home) + 2 * (content != 0))


@compile_inner_kernel
def _find_slot(slots: WordArray, row_tags: TagArray, first_word: Any, second_word: Any, hashed: Any) -> Any:
    """Return the slot of the tag, or the empty one where it belongs."""
    slot = _compute_home(slots, hashed)
    while slots[slot] != 0:
        if slots[slot] >> _HALF_BITS == hashed:
            row = (slots[slot] & _ROW_MASK) - _ONE
            if row_tags[row, 0] == first_word and row_tags[row, 1] == second_word:
                break
        slot = slot + _ONE if slot + _ONE < np.uint64(len(slots)) else np.uint64(0)
    return slot


@compile_inner_kernel
def _find_lower_bound(values: WordArray, value: Any) -> int:
    start, stop = 0, len(values)
    while start < stop:
        middle = (start + stop) // 2
        start, stop = (middle + 1, stop) if values[middle] < value else (start, middle)
    return start


@compile_kernel
def find_foreign_tag(tags: TagArray, shard: int, shard_count: int) -> int:
    """Return the index of the first tag that `compute_shards` gives to another shard, or -1."""
    for index in range(len(tags)):
        if ((tags[index, 1] >> _HALF_BITS) * np.uint64(shard_count)) >> _HALF_BITS != np.uint64(shard):
            return index
    return -1


@compile_kernel
def index_rows(
    slots: WordArray, row_tags: TagArray, row_values: WordArray, seed: np.uint64, start: int, stop: int
) -> None:
    """Released rows are skipped, because another row may hold the same tag."""
    for first_row in range(start, stop, MAX_CLAIM_TAGS):
        tags = row_tags[first_row : min(first_row + MAX_CLAIM_TAGS, stop)]
        hashes = _compute_hashes(tags, seed)
        for index in range(len(tags)):
            if index % _GROUP_SIZE == 0:
                _prefetch_group(slots, row_tags, row_values, hashes, index)
            slot = _find_slot(slots, row_tags, tags[index, 0], tags[index, 1], hashes[index])
            if row_values[first_row + index] != RELEASED_VALUE:
                slots[slot] = hashes[index] << _HALF_BITS | np.uint64(first_row + index + 1)


@compile_kernel
def lookup_values(
    slots: WordArray,
    row_tags: TagArray,
    row_values: WordArray,
    seed: np.uint64,
    tags: TagArray,
    values: WordArray,
) -> None:
    hashes = _compute_hashes(tags, seed)
    for index in range(len(tags)):
        if index % _GROUP_SIZE == 0:
            _prefetch_group(slots, row_tags, row_values, hashes, index)
        content = slots[_find_slot(slots, row_tags, tags[index, 0], tags[index, 1], hashes[index])]
        if content != 0 and values[index] == RELEASED_VALUE:
            values[index] = row_values[(content & _ROW_MASK) - _ONE]


@compile_kernel
def claim_tags(
    slots: WordArray,
    row_tags: TagArray,
    row_values: WordArray,
    seed: np.uint64,
    first_row: int,
    tags: TagArray,
    known_values: WordArray,
    own_claims: WordArray,
) -> tuple[Any, Any, WordArray, int]:
    """Append the unclaimed tags at `first_row`; return states, offsets, contested claim ids and their count.

    `known_values` holds each tag's value outside this table, or RELEASED_VALUE.
    `own_claims` holds the ids of the asking session's claims in ascending order, ending with the new
    one, and then their first offsets.
    """
    claim_ids, first_offsets = own_claims[: len(own_claims) // 2], own_claims[len(own_claims) // 2 :]
    first_value = claim_ids[-1] << np.uint64(POSITION_BITS)
    new_first_offset = first_offsets[-1]
    indexes = np.empty(len(tags) + 1, np.uint32)  # Of the tags that are not known to be done.
    index_count = 0
    for index in range(len(tags)):
        indexes[np.uint64(index_count)] = index
        index_count += known_values[index] != DONE_VALUE
    all_hashes = _compute_hashes(tags, seed)
    hashes = np.empty(index_count, np.uint64)
    for position in range(index_count):
        hashes[position] = all_hashes[indexes[position]]
    states = np.full(len(tags), _DONE, np.uint8)
    offsets = np.empty(len(tags), np.uint32)
    contested_ids = np.empty(len(tags), np.uint64)
    won_count = contested_count = new_count = 0
    for position in range(index_count):
        if position % _GROUP_SIZE == 0:
            _prefetch_group(slots, row_tags, row_values, hashes, position)
        index, hashed = indexes[position], hashes[position]
        slot = _find_slot(slots, row_tags, tags[index, 0], tags[index, 1], hashed)
        content, value = slots[slot], known_values[index]
        if content != 0 and value == RELEASED_VALUE:
            value = row_values[(content & _ROW_MASK) - _ONE]
        if value == RELEASED_VALUE:
            row = np.uint64(first_row + new_count)
            slots[slot] = hashed << _HALF_BITS | (row + _ONE)
            row_tags[row, 0] = tags[index, 0]
            row_tags[row, 1] = tags[index, 1]
            row_values[row] = first_value + np.uint64(new_count)
            states[index] = _WON
            offsets[won_count] = new_first_offset + np.uint64(new_count)
            won_count += 1
            new_count += 1
        elif value != DONE_VALUE:
            claim_id = value >> np.uint64(POSITION_BITS)
            own = _find_lower_bound(claim_ids, claim_id)
            if claim_ids[own] == claim_id:
                states[index] = _WON
                offsets[won_count] = first_offsets[own] + value - (claim_id << np.uint64(POSITION_BITS))
                won_count += 1
            else:
                states[index] = _CONTESTED
                contested_ids[contested_count] = claim_id
                contested_count += 1
    return states, offsets[:won_count], contested_ids[:contested_count], new_count
