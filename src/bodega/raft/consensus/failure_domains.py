"""Rates a set of voters by how many of them fail together, so that a move passes through safe ones only."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import TypeAlias

# Process name -> its node and its zone. A process that is not listed shares neither.
FailureDomains: TypeAlias = Mapping[str, tuple[str, str]]


def count_domain_voters(domains: FailureDomains, voters: Sequence[str]) -> list[list[int]]:
    """Return the numbers of voters per node and per zone, largest first. A lower result is safer."""
    levels = zip(*(domains.get(voter, (voter, voter)) for voter in voters), strict=True)
    return [sorted(Counter(level).values(), reverse=True) for level in levels]


def loses_fault_tolerance(domains: FailureDomains, voters: Sequence[str], new_voters: Sequence[str]) -> bool:
    """Tell whether only `voters` keep a majority without any one node, or without any one zone."""
    levels = zip(count_domain_voters(domains, voters), count_domain_voters(domains, new_voters), strict=True)
    return any(2 * old[0] < len(voters) and 2 * new[0] >= len(new_voters) for old, new in levels)
