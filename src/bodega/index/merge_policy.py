"""Tiered merging: each entry is rewritten once per tier.

Large runs have the less accurate filter, and each of its errors is a disk read for a new tag. So they merge
in pairs, like the digits of a binary counter: a shard of 600 million tags has at most three instead of seven.
"""

from collections.abc import Sequence

from bodega.index.manifest import IndexSettings
from bodega.index.run_format import MAX_ENTRY_COUNT


def plan_merges(entry_counts: Sequence[int], settings: IndexSettings) -> list[tuple[int, list[int]]]:
    """Return (tier, indexes into `entry_counts`) for each tier that is full, lowest tier first."""
    tiers: dict[tuple[int, int], list[int]] = {}
    for index in sorted(range(len(entry_counts)), key=entry_counts.__getitem__):
        tiers.setdefault(_find_tier(entry_counts[index], settings), []).append(index)
    merges = []
    for (tier, fan_in), indexes in tiers.items():
        if len(indexes) >= fan_in:
            while sum(entry_counts[index] for index in indexes) > MAX_ENTRY_COUNT:
                indexes.pop()
            if len(indexes) > 1:
                merges.append((tier, indexes))
    return merges


def _find_tier(entry_count: int, settings: IndexSettings) -> tuple[int, int]:
    """Return the tier of a run, and how many runs fill that tier."""
    tier, fan_in, end_count = 0, settings.merge_fan_in, settings.tier_base_entry_count
    while entry_count >= end_count:
        fan_in = 2 if end_count >= settings.large_run_entry_count else settings.merge_fan_in
        tier, end_count = tier + 1, end_count * fan_in
    return tier, fan_in
