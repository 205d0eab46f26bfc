"""Assigns each slice to the aggregator that keeps its state in memory (journal/slice-owners.md)."""

import collections
import functools
import hashlib


@functools.lru_cache(maxsize=4)
def assign_owners(slice_count: int, names: frozenset[str]) -> tuple[str, ...]:
    """Return each slice's owner, by rendezvous hashing with loads that differ by at most one slice.

    A version waits for the aggregator with the most slices, so equal loads matter more than the few further
    slices that move when `names` changes.
    """
    pairs = sorted(
        ((index, name) for index in range(slice_count) for name in names),
        key=lambda pair: hashlib.sha256(f"{pair[1]}/{pair[0]}".encode()).digest(),
    )
    min_load, spare_count = divmod(slice_count, len(names))
    loads = dict.fromkeys(names, 0)
    owners: dict[int, str] = {}
    for index, name in pairs:
        if index not in owners and loads[name] < min_load + bool(spare_count):
            spare_count -= loads[name] == min_load
            loads[name] += 1
            owners[index] = name
    return tuple(owners[index] for index in range(slice_count))


@functools.lru_cache(maxsize=4)
def reassign_owners(
    default_owners: tuple[str, ...], previous: tuple[str, ...], candidates: frozenset[str], may_return: bool
) -> tuple[str, ...]:
    """Move only the slices whose `previous` owner is no candidate, and with `may_return` displaced ones.

    `default_owners` is the result of `assign_owners` for all aggregators, so their health does not change it.
    """
    owners = {
        index: default_owner
        for index, default_owner in enumerate(default_owners)
        if default_owner in candidates and (may_return or default_owner == previous[index])
    }
    loads, max_load = collections.Counter(owners.values()), -(-len(default_owners) // len(candidates))
    for index, name in enumerate(previous):
        if index not in owners and name in candidates and (loads[name] < max_load or not may_return):
            owners[index] = name
            loads[name] += 1
    for index in range(len(default_owners)):
        if index not in owners:
            owners[index] = min(
                candidates, key=lambda name: (loads[name], name != default_owners[index], name)
            )
            loads[owners[index]] += 1
    return tuple(owners[index] for index in range(len(default_owners)))
