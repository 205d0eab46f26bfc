import collections

import pytest

from bodega.aggregation.slice_owners import assign_owners

NAMES = frozenset(f"server-{number}-aggregator" for number in range(9))


@pytest.mark.parametrize("slice_count", [1, 6, 10, 81, 477])
def test_loads_differ_by_at_most_one_slice(slice_count):
    loads = collections.Counter(assign_owners(slice_count, NAMES))
    assert loads.total() == slice_count
    assert max(loads.values()) - min(loads[name] for name in NAMES) <= 1


@pytest.mark.parametrize("removed_name", sorted(NAMES))
def test_few_slices_move_besides_those_of_a_removed_aggregator(removed_name):
    owners, new_owners = assign_owners(477, NAMES), assign_owners(477, NAMES - {removed_name})
    moved_count = sum(old != new for old, new in zip(owners, new_owners, strict=True))
    assert moved_count < 1.5 * owners.count(removed_name)
