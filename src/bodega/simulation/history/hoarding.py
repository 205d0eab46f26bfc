"""A client must not stay idle while another one keeps a record of both untrained, task after task."""

import collections
import math
from collections.abc import Sequence

import numpy as np

from bodega.simulation.history.operations import Column, Operations, join_rows
from bodega.simulation.history.report import CheckReport, Promise
from bodega.simulation.history.sessions import SessionBounds, UpdateOutcome

# A holder may finish its running task, and may keep a supply of about one more. A signal of demand that
# just misses the end of a task adds a third.
MAX_PASSED_UPDATE_COUNT = 3
# Short tasks may pass a record more often: a holder keeps 20 s of training, and a lost poll costs 15 s.
MAX_IDLE_SECONDS = 45.0

_Interval = tuple[float, float]


def check_hoarding(
    waits: Operations,
    holds: Operations,
    submission_times: Column,
    sessions: dict[int, SessionBounds],
    updates: Sequence[UpdateOutcome],
    outages: Sequence[_Interval],
    report: CheckReport,
) -> None:
    """`waits` are the CONTESTED answers. `holds` is sorted by tag, and has one row per tag and winner.

    `submission_times` has, per hold, when its accepted update was first sent, or infinity.
    """
    update_times = collections.defaultdict(list)  # By session id.
    for update in updates:
        update_times[update.request.session_id].append(update.first_start)
    busy_intervals = collections.defaultdict(list)  # By client: when it may have had records to train.
    for session_id, start, end in _list_distinct_rows(holds.session, holds.start, submission_times):
        session = sessions[int(session_id)]
        busy_intervals[session.client].append((start, min(end, session.nominal_expiry)))

    wait_rows, hold_rows = join_rows(waits.tag, holds.tag)
    for waiter_id, holder_id, start, end in _list_distinct_rows(
        waits.session[wait_rows],
        holds.session[hold_rows],
        np.maximum(waits.end[wait_rows], holds.end[hold_rows]),
        submission_times[hold_rows],
    ):
        waiter, holder = sessions[int(waiter_id)], sessions[int(holder_id)]
        end = min(end, holder.earliest_expiry, waiter.last_confirmed_start)
        for idle_start, idle_end in _subtract_intervals((start, end), busy_intervals[waiter.client]):
            times = [time for time in update_times[int(holder_id)] if idle_start < time < idle_end]
            available = _subtract_intervals((idle_start, max(times, default=idle_start)), outages)
            idle_seconds = sum(stop - start for start, stop in available)
            if len(times) > MAX_PASSED_UPDATE_COUNT and idle_seconds > MAX_IDLE_SECONDS:
                description = (
                    f"{waiter.client} was idle for {idle_seconds:.0f} s from {idle_start:.1f}, while "
                    f"{holder.client} hoarded one of its records through {len(times)} updates"
                )
                report.require(Promise.P4, False, description)


def _list_distinct_rows(*columns: Column) -> list[list[float]]:
    rows: list[list[float]] = np.unique(np.column_stack(columns), axis=0).tolist()
    return rows


def _subtract_intervals(interval: _Interval, others: Sequence[_Interval]) -> list[_Interval]:
    """Return the parts of `interval` that none of `others` covers."""
    (start, end), parts = interval, []
    if start >= end:
        return []
    for other_start, other_end in [*sorted(others), (math.inf, math.inf)]:
        if start < min(end, other_start):
            parts.append((start, min(end, other_start)))
        start = max(start, other_end)
    return parts
