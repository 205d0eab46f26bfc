import collections

import pytest

from bodega.aggregation.slice_owners import assign_owners, reassign_owners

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


@pytest.mark.parametrize("slice_count", [5, 81, 477])
def test_only_the_slices_of_an_excluded_owner_move_and_they_return_only_when_allowed(slice_count):
    default_owners = assign_owners(slice_count, NAMES)
    first_name, second_name = sorted(set(default_owners))[:2]
    owners = reassign_owners(default_owners, default_owners, NAMES - {first_name}, False)
    assert [index for index in range(slice_count) if owners[index] != default_owners[index]] == [
        index for index in range(slice_count) if default_owners[index] == first_name
    ]
    assert max(collections.Counter(owners).values()) == -(-slice_count // 8)
    assert reassign_owners(default_owners, owners, NAMES, False) == owners
    owners = reassign_owners(default_owners, owners, NAMES - {second_name}, False)
    owners = reassign_owners(default_owners, owners, NAMES - {second_name}, True)
    assert max(collections.Counter(owners).values()) == -(-slice_count // 8)
    assert reassign_owners(default_owners, owners, NAMES, True) == default_owners
