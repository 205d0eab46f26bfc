"""Assigns each slice to the aggregator that keeps its state in memory (journal/slice-owners.md)."""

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
