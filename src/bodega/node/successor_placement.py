"""Gives the shards of one process different successors, so that a failure's load spreads evenly.

Reordering a group's two followers is not enough, because the shards of one process tend to have the same
followers. So this exchanges followers between groups, which keeps every process's number of replicas.
"""

import random
from collections import Counter

from bodega.protocol.topology import ProcessInfo

_MAX_ATTEMPTS_PER_GROUP = 300


def exchange_followers(groups: list[list[str]], processes: dict[str, ProcessInfo]) -> None:
    """Change the voter lists in `groups` in place. They have equal lengths, and no data yet."""
    if len({voters[0] for voters in groups}) == len(groups) or len(groups[0]) < 2:
        return
    counts: Counter[tuple[int, str, str]] = Counter()

    def count_takeovers(voters: list[str], change: int) -> int:
        """Add `change` to the group's counts, and return the change in the sum of their squares."""
        leader, successor = processes[voters[0]], processes[voters[1]]
        # What fails, and what takes over. The empty domain counts every group that a process is next to lead.
        pairs = [(domain, successor.name) for domain in (leader.name, leader.node, leader.zone, "")]
        cost = 0
        for level, pair in enumerate([*pairs, (leader.node, successor.node)]):
            cost += 2 * change * counts[level, *pair] + 1
            counts[level, *pair] += change
        return cost

    def may_replace(voters: list[str], index: int, name: str) -> bool:
        others = [processes[voter] for voter in voters if voter != voters[index]]
        zones = [other.zone for other in others]
        has_own_node = all(other.node != processes[name].node for other in others)
        return has_own_node and zones.count(processes[name].zone) <= zones.count(
            processes[voters[index]].zone
        )

    def exchange_voters(first: list[str], second: list[str], index: int) -> int:
        changed = [first] if first is second else [first, second]
        cost = sum(count_takeovers(voters, -1) for voters in changed)
        first[1], second[index] = second[index], first[1]
        return cost + sum(count_takeovers(voters, 1) for voters in changed)

    for voters in groups:
        count_takeovers(voters, 1)
    generator = random.Random(0)
    for _ in range(min(_MAX_ATTEMPTS_PER_GROUP, 4 * len(groups))):
        for first in groups:
            second = generator.choice([first, generator.choice(groups)])
            index = generator.randrange(1, len(second))
            is_valid = first is second or (
                may_replace(first, 1, second[index]) and may_replace(second, index, first[1])
            )
            if is_valid and exchange_voters(first, second, index) > 0:
                exchange_voters(first, second, index)
