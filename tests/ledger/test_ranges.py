import tracemalloc
from unittest import mock

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from bodega.ledger.ranges import AcceptedRanges, contains_ranges, count_offsets, merge_ranges
from bodega.protocol.errors import InputError

offset_sets = st.sets(st.integers(0, 40), min_size=1)


def pack_bounds(*bounds):
    return np.array(bounds, "<u4").tobytes()


def pack_offsets(offsets):
    return pack_bounds(*sorted(offsets ^ {offset + 1 for offset in offsets}))


@settings(derandomize=True, deadline=None)
@given(offset_sets, offset_sets)
def test_merge_matches_set_union(accepted, added):
    assert count_offsets(pack_offsets(added), 41) == len(added)
    if accepted & added:
        assert merge_ranges(pack_offsets(accepted), pack_offsets(added)) is None
    if disjoint := added - accepted:
        assert merge_ranges(pack_offsets(accepted), pack_offsets(disjoint)) == pack_offsets(accepted | added)


@pytest.mark.parametrize("bounds", [(), (1,), (3, 3), (4, 2), (0, 5, 4, 8), (5, 6, 0, 1), (0, 11)])
def test_invalid_ranges_are_refused(bounds):
    with pytest.raises(InputError):
        count_offsets(pack_bounds(*bounds), granted_count=10)


@settings(derandomize=True, deadline=None)
@given(offset_sets, offset_sets)
def test_adjacent_ranges_count_as_one(accepted, added):
    packed = pack_bounds(*(bound for offset in sorted(accepted) for bound in (offset, offset + 1)))
    for offsets in (added, accepted, set(range(min(accepted), max(accepted) + 1))):
        assert contains_ranges(packed, pack_offsets(offsets)) == (offsets <= accepted)
    if disjoint := added - accepted - {max(accepted) + 1}:
        assert merge_ranges(packed, pack_offsets(disjoint)) == pack_offsets(accepted | disjoint)


def test_checking_a_repeated_update_does_not_copy_the_accepted_ranges():
    accepted, repeated = np.arange(2**20, dtype="<u4").tobytes(), pack_bounds(0, 1, 2**19, 2**19 + 1)
    tracemalloc.start()
    try:
        assert merge_ranges(accepted, repeated) is None
        assert contains_ranges(accepted, repeated)
        assert tracemalloc.get_traced_memory()[1] < len(accepted) // 10
    finally:
        tracemalloc.stop()


def test_merging_a_new_update_does_not_copy_the_accepted_ranges():
    accepted = merge_ranges(b"", ranges := np.arange(2**20, dtype="<u4").tobytes())
    tracemalloc.start()
    try:
        merge_ranges(accepted, pack_bounds(1, 2))
        assert tracemalloc.get_traced_memory()[1] < len(ranges) // 10
    finally:
        tracemalloc.stop()


@settings(derandomize=True, deadline=None)
@given(st.lists(st.sets(st.integers(0, 40), min_size=1, max_size=4), min_size=8))
def test_chunks_decide_like_their_union_after_a_checkpoint(updates):
    accepted, accepted_updates = b"", []
    for offsets in updates:
        with mock.patch("bodega.ledger.ranges._CHUNK_BYTES", 8):
            merged = merge_ranges(accepted, pack_offsets(offsets))
        assert (merged is None) == any(offsets & other for other in accepted_updates)
        if merged is not None:
            assert not contains_ranges(accepted, pack_offsets(offsets))
            accepted = msgspec.msgpack.decode(msgspec.msgpack.encode(merged), type=AcceptedRanges)
            accepted_updates.append(offsets)
    assert all(contains_ranges(accepted, pack_offsets(offsets)) for offsets in accepted_updates)


def test_range_that_reaches_into_the_next_chunk_overlaps():
    chunks = (pack_bounds(0, 2), pack_bounds(5, 6))
    assert merge_ranges(chunks, pack_bounds(3, 6)) is None
    assert merge_ranges(chunks, pack_bounds(2, 5)) == (pack_bounds(0, 5), pack_bounds(5, 6))
