"""Divides an aggregator's memory among the slices in progress and its caches, to stay within 2 GiB."""

from typing import NamedTuple

from bodega.protocol.slices import ModelLayout

_TOTAL_BYTES = 1280 * 2**20  # The remainder is for the interpreter, Numba, read-ahead and fragmentation.
# Seven F32 arrays of old and new weights and state, three anchors, 16-bit weights and two batches of updates.
_SLOT_BYTES_PER_ELEMENT = 40
_MAX_SLOT_COUNT = 4  # Some slices are folded while others wait for the stores.
_ANCHOR_CACHE_FRACTION = 0.4


class MemoryBudget(NamedTuple):
    slot_count: int  # Of slices in progress.
    slice_cache_bytes: int
    anchor_cache_bytes: int


def plan_memory(layout: ModelLayout) -> MemoryBudget:
    element_count = max(sum(stop - start for _, start, stop in ranges) for ranges in layout.slices)
    slot_bytes = _SLOT_BYTES_PER_ELEMENT * max(element_count, layout.slice_byte_count // 4)
    slot_count = min(max(1, _TOTAL_BYTES // slot_bytes), _MAX_SLOT_COUNT)
    cache_bytes = max(0, _TOTAL_BYTES - slot_count * slot_bytes)
    anchor_cache_bytes = int(_ANCHOR_CACHE_FRACTION * cache_bytes)
    return MemoryBudget(slot_count, cache_bytes - anchor_cache_bytes, anchor_cache_bytes)
