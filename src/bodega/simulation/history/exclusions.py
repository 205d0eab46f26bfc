"""P8: no session holds a tag after it was reported as excluded, until the exclusion is lifted."""

import math
from collections.abc import Callable

import numpy as np

from bodega.protocol.errors import AccessDeniedError, QuotaExceededError, decode_error
from bodega.protocol.exclusion_messages import ExcludeTags, ExclusionStates, LiftExclusions
from bodega.protocol.shard_messages import TagState
from bodega.protocol.tags import decode_tags
from bodega.simulation.history.calls import Call
from bodega.simulation.history.operations import (
    MAYBE_EXCLUDED,
    Column,
    Operations,
    find_group_minimums,
    join_rows,
)
from bodega.simulation.history.report import Promise


class ExclusionChecker:
    def __init__(self, history: list[Call], operations: Operations, tag_count: int) -> None:
        lift_starts = _index_lifts(history, lambda call: call.start)
        self._lift_starts = np.array([lift_starts(call) for call in history])  # By index in `history`.
        is_exclusion = np.array([isinstance(call.request, ExcludeTags) for call in history], np.bool_)
        requests = operations.select_rows(is_exclusion[operations.call])
        self._requests = requests.select_rows(np.argsort(requests.tag))
        lift_ends = _index_lifts(history, lambda call: call.effect_deadline)
        self._lift_ends = np.array([-math.inf if _is_refused(call) else lift_ends(call) for call in history])
        self._reports = requests.select_rows(requests.state == TagState.EXCLUDED)
        self._answers = operations.select_rows(operations.state == TagState.EXCLUDED)
        # By tag: the earliest time at which it can have been excluded.
        self.exclusion_start = find_group_minimums(requests.tag, requests.start, tag_count)

        has_flag = np.array([getattr(call.request, "report_exclusions", True) for call in history], np.bool_)
        may_mean_excluded = (
            (operations.state == TagState.DONE)
            & ~has_flag[operations.call]
            & (operations.end >= self.exclusion_start[operations.tag])
        )
        is_notice = (may_mean_excluded | (operations.state == TagState.EXCLUDED)) & (operations.session != 0)
        notices = operations.select_rows(is_notice)  # The answers after which a record no longer waits.
        self._notices = notices.select_rows(np.argsort(notices.tag))
        # The operations that the checks of the other promises can interpret.
        self.definite_operations = operations.select_rows(
            ~may_mean_excluded & (operations.state != MAYBE_EXCLUDED)
        )

    def find_excluded_intervals(self, tags: Column, min_times: Column) -> tuple[Column, Column]:
        """Return the start and end of the exclusions that may cover each tag after its `min_times`."""
        rows, request_rows = join_rows(tags, self._requests.tag)
        requests = self._requests.select_rows(request_rows)
        ends = self._lift_ends[requests.call]
        is_in_force = ends >= np.maximum(min_times[rows], requests.start)
        return (
            find_group_minimums(rows[is_in_force], requests.start[is_in_force], len(tags)),
            -find_group_minimums(rows[is_in_force], -ends[is_in_force], len(tags)),
        )

    def find_notice_times(self, tags: Column, min_times: Column) -> Column:
        """Return when a training client was first answered "excluded" for each tag after its `min_times`."""
        rows, notice_rows = join_rows(tags, self._notices.tag)
        ends = self._notices.end[notice_rows]
        is_later = ends >= min_times[rows]
        return find_group_minimums(rows[is_later], ends[is_later], len(tags))

    def check_holds(
        self,
        holds: Operations,
        hold_until: Column,
        add_result: Callable[[Promise, Column, Operations, str], None],
    ) -> None:
        """`holds` are sorted by tag. `hold_until` is infinite for one whose update was accepted."""
        answers, reports = self._answers, self._reports
        is_unrequested = answers.end < self.exclusion_start[answers.tag]
        add_result(Promise.P8, is_unrequested, answers, "a tag was excluded without a request")
        report_rows, hold_rows = join_rows(reports.tag, holds.tag)
        reports = reports.select_rows(report_rows)
        is_violation = (hold_until[hold_rows] > reports.end) & (
            holds.end[hold_rows] < self._lift_starts[reports.call]
        )
        add_result(
            Promise.P8, is_violation, reports, "a tag that was reported as excluded was held or trained"
        )


def list_excludable_tags(history: list[Call], time: float) -> set[bytes]:
    """Return the tags that may have been excluded at `time` or later."""
    lift_ends = _index_lifts(history, lambda call: call.effect_deadline)
    return {
        tag.tobytes()
        for call in history
        if isinstance(call.request, ExcludeTags) and lift_ends(call) >= time
        for tag in decode_tags(call.request.tags)
    }


def carry_exclusion_calls(history: list[Call]) -> tuple[Call, ...]:
    """Return the exclusions that were never lifted, as calls that precede the history of a restored run."""
    lift_starts, calls = _index_lifts(history, lambda call: call.start), []
    for call in history:
        if isinstance(call.request, ExcludeTags) and lift_starts(call) == math.inf:
            calls.append(Call(call.client, call.request, start=-2.0))
            if call.has_succeeded:  # A restore may undo DONE, and ends every claim.
                states = (s if s == TagState.EXCLUDED else MAYBE_EXCLUDED for s in call.response.states)
                calls[-1].set_outcome(-1.0, ExclusionStates(bytes(states)))
    return tuple(calls)


def _is_refused(call: Call) -> bool:
    return call.error is not None and isinstance(
        decode_error(call.error), AccessDeniedError | QuotaExceededError
    )


def _index_lifts(history: list[Call], get_time: Callable[[Call], float]) -> Callable[[Call], float]:
    """Return a function from an ExcludeTags call to the least `get_time` of its lifts, or to infinity."""
    times: dict[tuple[int, int], float] = {}
    for call in history:
        if isinstance(call.request, LiftExclusions) and (call.has_succeeded or call.is_unknown):
            key = (call.request.member_number, call.request.generation)
            times[key] = min(times.get(key, math.inf), get_time(call))

    def find_time(call: Call) -> float:
        if not isinstance(call.request, ExcludeTags):
            return math.inf
        return times.get((call.request.policy.member_number, call.request.policy.generation), math.inf)

    return find_time
