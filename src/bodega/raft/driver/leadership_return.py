"""Decides when a process takes back the groups whose preferred leader it is.

A leader hands over to the preferred one only when that reports `Readiness.READY`, which it does only while
it is chosen here. So the groups return one at a time, each with its caches already loaded, and a process
that keeps losing its leaderships waits longer each time.
"""

import math
from collections.abc import Iterable

from bodega.raft.driver.replica import Replica
from bodega.raft.messages import Readiness
from bodega.raft.settings import RaftSettings

_PAUSE_TICKS = 2  # Between two groups.
_MAX_TURN_TICKS = 50  # After the preparation. A leader that does not hand over must not block other groups.
_RELAPSE_TICKS = 300  # A loss this soon after a return doubles the wait.
_MAX_RELAPSE_FACTOR = 8


class LeadershipReturn:
    def __init__(self, settings: RaftSettings) -> None:
        self._settings = settings
        self._chosen: Replica | None = None
        self._prepared_ticks = 0
        self._skipped: list[Replica] = []  # Their turn has ended without a handover.
        self._last_returned: Replica | None = None
        self._return_tick = self._next_tick = -math.inf
        self._relapse_factor = 1

    def handle_tick(self, tick_count: int, replicas: Iterable[Replica]) -> None:
        if self._last_returned is not None and self._last_returned.core.leader is None:
            is_relapse = tick_count - self._return_tick < _RELAPSE_TICKS
            self._relapse_factor = min(2 * self._relapse_factor, _MAX_RELAPSE_FACTOR) if is_relapse else 1
            self._next_tick = tick_count + (self._relapse_factor - 1) * self._settings.preferred_leader_ticks
            self._last_returned = None
        if self._chosen is not None:
            self._check_turn(self._chosen, tick_count)
        elif tick_count >= self._next_tick and (candidates := list(filter(_may_return, replicas))):
            if all(replica in self._skipped for replica in candidates):
                self._skipped = []
            self._chosen = next(replica for replica in candidates if replica not in self._skipped)
            self._prepared_ticks = 0
            if self._chosen.runner is not None:
                self._chosen.runner.start_preparation()

    def _check_turn(self, replica: Replica, tick_count: int) -> None:
        core, runner = replica.core, replica.runner
        self._prepared_ticks += core.is_prepared
        if runner is not None and runner.is_leading:
            self._last_returned, self._return_tick = replica, tick_count
        elif runner is None or not runner.is_preparing or not _is_preferred(replica):
            pass
        elif self._prepared_ticks > self._settings.preferred_leader_ticks + _MAX_TURN_TICKS:
            self._skipped.append(replica)
        else:
            return
        self._chosen, self._next_tick = None, max(self._next_tick, tick_count + _PAUSE_TICKS)
        if runner is not None:
            runner.stop_preparation()


def _is_preferred(replica: Replica) -> bool:
    return replica.core.desired_voters[:1] == (replica.core.name,) and not replica.core.is_degraded


def _may_return(replica: Replica) -> bool:
    core = replica.core
    return (
        core.leader is None
        and _is_preferred(replica)
        and bool(core.leader_name)
        and core.readiness is Readiness.COLD
    )
