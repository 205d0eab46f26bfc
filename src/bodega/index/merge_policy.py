"""Tiered merging: each entry is rewritten once per tier."""

from collections.abc import Sequence

from bodega.index.manifest import IndexSettings
from bodega.index.run_format import MAX_ENTRY_COUNT


def plan_merges(entry_counts: Sequence[int], settings: IndexSettings) -> list[tuple[int, list[int]]]:
    """Return (tier, indexes into `entry_counts`) for each tier that is full, lowest tier first."""
    tiers: dict[int, list[int]] = {}
    for index in sorted(range(len(entry_counts)), key=entry_counts.__getitem__):
        tier = 0
        while entry_counts[index] >= settings.tier_base_entry_count * settings.merge_fan_in**tier:
            tier += 1
        tiers.setdefault(tier, []).append(index)
    merges = []
    for tier, indexes in tiers.items():
        if len(indexes) >= settings.merge_fan_in:
            while sum(entry_counts[index] for index in indexes) > MAX_ENTRY_COUNT:
                indexes.pop()
            if len(indexes) > 1:
                merges.append((tier, indexes))
    return merges
