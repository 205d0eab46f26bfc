"""What the ledger's totals show of the run's activity. Nothing here is extrapolated."""

import collections
import enum
from typing import NamedTuple

import msgspec

from bodega.protocol.ledger_messages import LedgerSummary

_WINDOW_SECONDS = 60.0


class RunState(enum.StrEnum):
    EMPTY = "empty"  # No record is registered.
    RUNNING = "running"  # Records remain, and a member has a session.
    WAITING = "waiting"  # Records remain, and no member has a session.
    PAUSED = "paused"
    FINISHED = "finished"


class Activity(msgspec.Struct):
    state: RunState
    records_per_second: float | None  # Accepted within the window. None for the first observation.
    window_seconds: float
    update_age_seconds: float | None  # Since the last acceptance. None before the first.
    is_age_lower_bound: bool  # The acceptance was not between two consecutive observations.


class _Totals(NamedTuple):
    time: float
    record_count: int
    update_count: int


class ActivityMeter:
    def __init__(self) -> None:
        self._window: collections.deque[_Totals] = collections.deque()
        self._update_time = 0.0  # The last acceptance was at or before it.
        self._has_gap = self._is_age_lower_bound = True

    def record_outage(self) -> None:
        self._has_gap = True

    def add_summary(
        self, time: float, ledger: LedgerSummary, state: RunState, last_verdict_time: float | None
    ) -> Activity:
        """`last_verdict_time` is the ledger's, and bounds an acceptance that was not observed."""
        window, totals = (
            self._window,
            _Totals(time, ledger.accepted_record_count, ledger.accepted_update_count),
        )
        if window and totals.update_count < window[-1].update_count:  # A forced recovery has lost updates.
            window.clear()
            self._has_gap = True
        if not window or totals.update_count > window[-1].update_count:
            self._update_time, self._is_age_lower_bound = time, self._has_gap
        if self._is_age_lower_bound and last_verdict_time:
            self._update_time = min(self._update_time, last_verdict_time)
        self._has_gap = False
        window.append(totals)
        while len(window) > 2 and time - window[1].time >= _WINDOW_SECONDS:
            window.popleft()
        window_seconds = time - window[0].time
        return Activity(
            state,
            (totals.record_count - window[0].record_count) / window_seconds if window_seconds > 0 else None,
            window_seconds,
            max(0.0, time - self._update_time) if totals.update_count else None,
            self._is_age_lower_bound,
        )


def get_run_state(ledger: LedgerSummary, registered_count: int, is_paused: bool) -> RunState:
    """`registered_count` lacks the excluded records."""
    is_tagging = any(session.backlog and session.backlog.report.is_tagging for session in ledger.sessions)
    has_records_left = is_tagging or registered_count > ledger.accepted_record_count
    if is_paused and (has_records_left or not registered_count):
        return RunState.PAUSED
    if not has_records_left:
        return RunState.FINISHED if ledger.accepted_record_count else RunState.EMPTY
    return RunState.RUNNING if ledger.sessions else RunState.WAITING
