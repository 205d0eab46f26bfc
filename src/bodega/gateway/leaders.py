"""A gateway's view of who leads each group, from what each registry process says about itself."""

import asyncio
from collections.abc import Callable, Iterable

from bodega.protocol.gateway_messages import GroupEvents
from bodega.runtime.waiting import ChangeSignal

# Without evidence that this gateway is cut off, a request waits this long for an election. Afterwards
# its member tries other gateways, which costs seconds if they are dead or need a handshake.
_UNREACHABLE_SECONDS = 4.25


class LeaderTable:
    def __init__(self, get_voters: Callable[[str], list[str]]) -> None:
        self.on_change: Callable[[str], None] = lambda group: None
        self.hidden_leaders: dict[str, str] = {}  # By group: a leader that only its followers still hear.
        self.is_node_removed = False  # Then every registry and store refuses this gateway.
        self.changed = ChangeSignal()
        self._get_voters = get_voters
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()
        self._terms: dict[str, dict[str, int]] = {}  # By process, then by each group that it leads.
        self._failed_processes: set[str] = set()
        self._leaders: dict[str, str] = {}
        self._loss_times: dict[str, float] = {}  # By group: when it last lost its leader.

    def get_leader(self, group: str) -> str | None:
        return self._leaders.get(group)

    def get_terms(self, process_name: str) -> dict[str, int]:
        return self._terms.get(process_name, {})

    @property
    def reachable_group_count(self) -> int:
        return len(self._leaders)

    def is_cut_off(self, group: str) -> bool:
        """Tell whether the group's leader, or any that could be elected, is beyond this gateway's reach."""
        if group in self._leaders:
            return False
        if self.is_node_removed:
            return True
        voters = self._get_voters(group)
        return group in self.hidden_leaders or 2 * len(self._failed_processes & set(voters)) > len(voters)

    def is_unreachable(self, group: str) -> bool:
        return group not in self._leaders and (
            self.is_cut_off(group) or self.measure_leaderless_seconds(group) >= _UNREACHABLE_SECONDS
        )

    def has_recent_leader(self, group: str) -> bool:
        """Stay true through an election. Unlike `is_unreachable`, this trusts no early evidence."""
        has_had_leader = group in self._leaders or group in self._loss_times
        return has_had_leader and self.measure_leaderless_seconds(group) < _UNREACHABLE_SECONDS

    def measure_leaderless_seconds(self, group: str) -> float:
        if group in self._leaders:
            return 0.0
        return self._loop.time() - self._loss_times.get(group, self._start_time)

    def is_isolated(self) -> bool:
        return self.is_node_removed or (
            not self._leaders and bool(self._loss_times) and all(map(self.is_unreachable, self._loss_times))
        )

    def record_events(self, process_name: str, events: GroupEvents) -> None:
        self._record_terms(process_name, events.terms)

    def record_loss(self, process_name: str) -> None:
        self._record_terms(process_name, {})

    def set_failed_processes(self, names: set[str]) -> None:
        """A failed process keeps its terms, so that it leads again as soon as it is heard from."""
        changed_names, self._failed_processes = names ^ self._failed_processes, names
        for name in sorted(changed_names):
            self._update_leaders(self.get_terms(name))

    def _record_terms(self, process_name: str, terms: dict[str, int]) -> None:
        previous_terms, self._terms[process_name] = self.get_terms(process_name), terms
        if terms != previous_terms:
            self._update_leaders(previous_terms | terms)

    def _update_leaders(self, groups: Iterable[str]) -> None:
        """The highest term wins. A failed process is left out, since a restore lowers the others' terms."""
        terms = {name: led for name, led in self._terms.items() if name not in self._failed_processes}
        for group in groups:
            claims = [(led[group], name) for name, led in terms.items() if group in led]
            leader = max(claims)[1] if claims else None
            if leader == self._leaders.get(group):
                continue
            if leader is None:
                del self._leaders[group]
                self._loss_times[group] = self._loop.time()
            else:
                self._leaders[group] = leader
                self.hidden_leaders.pop(group, None)
            self.on_change(group)
            self.changed.notify_waiters()
