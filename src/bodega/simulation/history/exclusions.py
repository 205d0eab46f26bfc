"""P8: no session holds a tag after it was reported as excluded, until the exclusion is lifted."""

import math
from collections.abc import Callable

import numpy as np

from bodega.protocol.errors import AccessDeniedError, QuotaExceededError, decode_error
from bodega.protocol.records.exclusion_messages import ExcludeTags, ExclusionStates, LiftExclusions
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.shard_messages import TagState
from bodega.simulation.history.calls import Call
from bodega.simulation.history.operations import (
    MAYBE_EXCLUDED,
    Column,
    Operations,
    find_group_minimums,
    join_rows,
    number_groups,
)
from bodega.simulation.history.report import Promise


class ExclusionChecker:
    def __init__(self, history: list[Call], operations: Operations) -> None:
        lift_starts = _index_lifts(history, lambda call: call.start)
        self._lift_starts = np.array([lift_starts(call) for call in history])  # By index in `history`.
        lift_ends = _index_lifts(history, lambda call: call.effect_deadline)
        self._lift_ends = np.array([lift_ends(call) for call in history])
        may_exclude = np.array(
            [isinstance(call.request, ExcludeTags) and not _is_refused(call) for call in history], np.bool_
        )
        requests = operations.select_rows(may_exclude[operations.call])
        self._requests = requests.select_rows(np.lexsort((requests.start, requests.tag)))
        self._reports = self._requests.select_rows(self._requests.state == TagState.EXCLUDED)
        self._applied_lift_times = self._find_applied_lift_times(history, operations)
        self._answers = operations.select_rows(operations.state == TagState.EXCLUDED)

        has_flag = np.array([getattr(call.request, "report_exclusions", True) for call in history], np.bool_)
        may_mean_excluded = (operations.state == TagState.DONE) & ~has_flag[operations.call]
        may_mean_excluded[may_mean_excluded] = self._may_be_excluded(
            operations.select_rows(may_mean_excluded)
        )
        is_notice = (may_mean_excluded | (operations.state == TagState.EXCLUDED)) & (operations.session != 0)
        notices = operations.select_rows(is_notice)  # The answers after which a record no longer waits.
        self._notices = notices.select_rows(np.argsort(notices.tag))
        self._client_numbers = np.unique([call.client for call in history], return_inverse=True)[1]
        # The operations that the checks of the other promises can interpret.
        self.definite_operations = operations.select_rows(
            ~may_mean_excluded & (operations.state != MAYBE_EXCLUDED)
        )

    def _find_applied_lift_times(self, history: list[Call], operations: Operations) -> Column:
        """Return, for each ExcludeTags call in `history`, by when its shard had applied its lift.

        LiftExclusions returns before the shards apply it. A shard has done so once it gives another answer
        for any tag that it had reported as excluded by that member and generation.
        """
        keys = [
            (call.request.shard, call.request.policy.member_number, call.request.policy.generation)
            if isinstance(call.request, ExcludeTags)
            else (-1, -1, -1)
            for call in history
        ]
        key_numbers, key_count = number_groups(*np.array(keys, np.int64).reshape(-1, 3).T)
        answers = operations.select_rows(
            np.isin(operations.state, [TagState.UNCLAIMED, TagState.WON, TagState.CONTESTED])
        )
        answer_rows, report_rows = join_rows(answers.tag, self._reports.tag)
        is_later = answers.start[answer_rows] > self._reports.end[report_rows]
        times = find_group_minimums(
            key_numbers[self._reports.call[report_rows[is_later]]],
            answers.end[answer_rows[is_later]],
            key_count,
        )
        applied_times: Column = np.maximum(times[key_numbers], self._lift_starts)
        return applied_times

    def _may_be_excluded(self, answers: Operations) -> Column:
        """Return whether an exclusion of each answer's tag may have been in force during its call."""
        rows, request_rows = join_rows(answers.tag, self._requests.tag)
        overlaps = (self._requests.start[request_rows] <= answers.end[rows]) & (
            answers.start[rows] <= self._applied_lift_times[self._requests.call[request_rows]]
        )
        return np.bincount(rows[overlaps], minlength=len(answers.tag)) > 0

    def find_excluded_intervals(self, tags: Column) -> tuple[Column, Column, Column]:
        """Return an index in `tags`, a start and an end for each interval from an exclusion to its lift.

        The intervals of one index are disjoint.
        """
        requests = self._requests.select_rows(np.isin(self._requests.tag, tags))
        starts, ends = requests.start.copy(), self._lift_ends[requests.call]
        for row in np.flatnonzero(requests.tag[1:] == requests.tag[:-1]) + 1:
            starts[row] = max(starts[row], ends[row - 1])
            ends[row] = max(ends[row], ends[row - 1])
        is_nonempty = starts < ends
        rows, request_rows = join_rows(tags, requests.tag[is_nonempty])
        return rows, starts[is_nonempty][request_rows], ends[is_nonempty][request_rows]

    def find_notice_times(self, waits: Operations, min_times: Column) -> Column:
        """Return when the client of each wait was first answered "excluded" after its `min_times`."""
        rows, notice_rows = join_rows(waits.tag, self._notices.tag)
        notices = self._notices.select_rows(notice_rows)
        ends_wait = (notices.end >= min_times[rows]) & (
            self._client_numbers[notices.call] == self._client_numbers[waits.call[rows]]
        )
        return find_group_minimums(rows[ends_wait], notices.end[ends_wait], len(waits.tag))

    def check_holds(
        self,
        holds: Operations,
        hold_until: Column,
        add_result: Callable[[Promise, Column, Operations, str], None],
    ) -> None:
        """`holds` are sorted by tag. `hold_until` is infinite for one whose update was accepted."""
        answers, reports = self._answers, self._reports
        description = "a tag was excluded without a request, or after its lift"
        add_result(Promise.P8, ~self._may_be_excluded(answers), answers, description)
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
