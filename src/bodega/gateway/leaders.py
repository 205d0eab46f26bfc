"""A gateway's view of who leads each group, from what each registry process says about itself."""

import asyncio
from collections.abc import Callable

from bodega.protocol.gateway_messages import GroupEvents

# Longer than an election, and short enough that a member has moved within 3 s of a partition.
_UNREACHABLE_SECONDS = 2.25


class LeaderTable:
    def __init__(self, get_voters: Callable[[str], list[str]]) -> None:
        self._get_voters = get_voters
        self._lost_processes: set[str] = set()
        self.on_change: Callable[[str], None] = lambda group: None
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()
        self._terms: dict[str, dict[str, int]] = {}  # By process, then by each group that it leads.
        self._leaders: dict[str, str] = {}
        self._loss_times: dict[str, float] = {}  # By group: when its last leader was last known to lead.
        self._positions: dict[int, int] = {}  # By shard: the ledger position that it has saved.

    def get_leader(self, group: str) -> str | None:
        return self._leaders.get(group)

    def get_terms(self, process_name: str) -> dict[str, int]:
        return self._terms.get(process_name, {})

    def get_position(self, shard: int) -> int:
        return self._positions.get(shard, 0)

    @property
    def reachable_group_count(self) -> int:
        return len(self._leaders)

    def is_unreachable(self, group: str) -> bool:
        """An election is waited for, unless this gateway is cut off from the voters that could win it."""
        if group in self._leaders:
            return False
        voters = self._get_voters(group)
        return (
            2 * len(self._lost_processes.intersection(voters)) > len(voters)
            or self._loop.time() - self._loss_times.get(group, self._start_time) >= _UNREACHABLE_SECONDS
        )

    def is_isolated(self) -> bool:
        return (
            not self._leaders and bool(self._loss_times) and all(map(self.is_unreachable, self._loss_times))
        )

    def record_events(self, process_name: str, events: GroupEvents) -> None:
        for shard, shard_events in events.shards.items():
            self._positions[shard] = shard_events.ledger_position
        self._lost_processes.discard(process_name)
        self._record_terms(process_name, events.terms, self._loop.time())

    def record_loss(self, process_name: str, silent_seconds: float = 0.0) -> None:
        self._lost_processes.add(process_name)
        self._record_terms(process_name, {}, self._loop.time() - silent_seconds)

    def _record_terms(self, process_name: str, terms: dict[str, int], report_time: float) -> None:
        """Replace what the process leads. Of several that claim a group, the highest term wins."""
        previous_terms, self._terms[process_name] = self.get_terms(process_name), terms
        if terms == previous_terms:
            return
        for group in previous_terms | terms:
            claims = [(led[group], name) for name, led in self._terms.items() if group in led]
            leader = max(claims)[1] if claims else None
            if leader == self._leaders.get(group):
                continue
            if leader is None:
                del self._leaders[group]
                self._loss_times[group] = report_time
            else:
                self._leaders[group] = leader
            self.on_change(group)
