"""The per-tag work of a claim, on the RowTable of claim_table.py."""

from typing import Any

import numpy as np

from bodega.index.kernel import WordArray, compile_inner_kernel, compile_kernel
from bodega.index.row_table import (
    GROUP_SIZE,
    HALF_BITS,
    ROW_MASK,
    RowTable,
    compute_hashes,
    find_slot,
    prefetch_group,
)
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import TagArray
from bodega.protocol.shard_messages import TagState

# Any other value is that of a claimed tag: its claim's id, shifted, plus its position in the claim.
UNCLAIMED_VALUE = 0
DONE_VALUE = 1
POSITION_BITS = (MAX_CLAIM_TAGS - 1).bit_length()

_WON, _CONTESTED, _DONE = TagState.WON.value, TagState.CONTESTED.value, TagState.DONE.value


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
        if ((tags[index, 1] >> HALF_BITS) * np.uint64(shard_count)) >> HALF_BITS != np.uint64(shard):
            return index
    return -1


def claim_tags(
    table: RowTable, tags: TagArray, known_values: WordArray, own_claims: WordArray
) -> tuple[Any, Any, WordArray, int]:
    """Append the unclaimed tags to `table`; return states, offsets, contested claim ids and their count.

    `known_values` holds each tag's value outside `table`, or UNCLAIMED_VALUE.
    `own_claims` holds the ids of the asking session's claims in ascending order, ending with the new
    one, each followed by its first offset.
    """
    table.check_capacity(len(tags))
    # Allocated here, because Numba calls into the interpreter for each array that a kernel returns.
    states, offsets = np.empty(len(tags), np.uint8), np.empty(len(tags), np.uint32)
    contested_ids = np.empty(len(tags), np.uint64)
    won_count, contested_count, new_count = _claim_tags(
        table.slots,
        table.tags,
        table.values,
        table.seed,
        table.row_count,
        tags,
        known_values,
        own_claims,
        states,
        offsets,
        contested_ids,
    )
    table.row_count += new_count
    return states, offsets[:won_count], contested_ids[:contested_count], new_count


@compile_kernel
def _claim_tags(
    slots: WordArray,
    row_tags: TagArray,
    row_values: WordArray,
    seed: np.uint64,
    first_row: int,
    tags: TagArray,
    known_values: WordArray,
    own_claims: WordArray,
    states: Any,
    offsets: Any,
    contested_ids: WordArray,
) -> tuple[int, int, int]:
    claim_ids, first_offsets = own_claims[::2], own_claims[1::2]
    first_value = claim_ids[-1] << np.uint64(POSITION_BITS)
    new_first_offset = first_offsets[-1]
    indexes = np.empty(len(tags) + 1, np.uint32)  # Of the tags that are not known to be done.
    index_count = 0
    for index in range(len(tags)):
        indexes[np.uint64(index_count)] = index
        index_count += known_values[index] != DONE_VALUE
    all_hashes = compute_hashes(tags, seed)
    hashes = np.empty(index_count, np.uint64)
    for position in range(index_count):
        hashes[position] = all_hashes[indexes[position]]
    states[:] = _DONE
    won_count = contested_count = new_count = 0
    for position in range(index_count):
        if position % GROUP_SIZE == 0:
            prefetch_group(slots, row_tags, row_values, hashes, position)
        index, hashed = indexes[position], hashes[position]
        slot = find_slot(slots, row_tags, tags[index, 0], tags[index, 1], hashed)
        content, value = slots[slot], known_values[index]
        if content != 0 and value == UNCLAIMED_VALUE:
            value = row_values[(content & ROW_MASK) - np.uint64(1)]
        if value == UNCLAIMED_VALUE:
            row = np.uint64(first_row + new_count)
            slots[slot] = hashed << HALF_BITS | (row + np.uint64(1))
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
    return won_count, contested_count, new_count
