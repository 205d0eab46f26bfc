"""Moves claims from a member that holds more than it will train soon to one that is about to be idle.

A claim ends only with its session (P5), so the holder closes its session between two tasks, once no verdict
is pending. `TakeoverShare` then divides the records among all holders (journal/moving-claims.md).
"""

import asyncio
from collections.abc import Callable

from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.minimum_size import MinimumSize
from bodega.client.pipeline.training_pace import TrainingPace
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.runtime.waiting import ChangeSignal

# A member signals demand below this supply, which is half of the least that it keeps. The gap keeps two
# members with similar supplies from exchanging records.
_DEMAND_SUPPLY_SECONDS = 10.0
_SUPPLY_POLL_SECONDS = 1.0  # The trainer's thread marks records without a notification.


class Surplus:
    """For one session."""

    def __init__(
        self, claimer: Claimer, watcher: ClaimWatcher, pace: TrainingPace, minimum_size: MinimumSize
    ) -> None:
        self._was_release_due = False
        self._claimer = claimer
        self._watcher = watcher
        self._pace = pace
        self._minimum_size = minimum_size

    def is_release_due(self) -> bool:
        """Whether the session must start no further task, and be closed. Once true, this stays so."""
        self._was_release_due = self._was_release_due or (
            self._watcher.has_demand(self._claimer.session.session_id)
            and not self._pace.has_running_task
            and self._has_surplus()
        )
        return self._was_release_due

    async def run(self, changed: ChangeSignal, has_pending_records: Callable[[], bool]) -> None:
        """Keep the watcher's polls current: they carry this client's demand, and bring that of others."""
        watcher, session_id = self._watcher, self._claimer.session.session_id

        def needs_supply_poll() -> bool:
            return bool(watcher.record_count) and self._pace.has_running_task

        def update_watcher() -> bool:
            is_blocked = watcher.record_count and self._minimum_size.is_blocking(self._claimer.hot_queue)
            watcher.watch_demand(session_id if is_blocked or self._has_surplus() else 0)
            watcher.set_client_idle(
                bool(watcher.record_count) and not has_pending_records() and self._is_short()
            )
            return needs_supply_poll()

        try:
            while True:
                await changed.wait_until(update_watcher)
                await asyncio.sleep(_SUPPLY_POLL_SECONDS)
        finally:
            watcher.watch_demand(0)
            watcher.set_client_idle(False)

    def _is_short(self) -> bool:
        if not self._pace.has_running_task:
            hot_count = len(self._claimer.hot_queue)  # A trainer may also wait for a verdict.
            return self._minimum_size.is_waiting and not self._claimer.exceeds_near_supply(hot_count)
        supply_count = len(self._claimer.hot_queue) + self._pace.count_unmarked_records()
        return supply_count < _DEMAND_SUPPLY_SECONDS * self._pace.estimate_records_per_second()

    def _has_surplus(self) -> bool:
        """A session releases only after a task of its own, so every release is preceded by progress."""
        claimer = self._claimer
        if not (claimer.has_started_task and claimer.max_update_records):
            return False
        return bool(claimer.declined_record_count) or claimer.exceeds_near_supply(len(claimer.hot_queue))
