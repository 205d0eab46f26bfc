"""Per-tag linearizability (P1, P2, P5, P6) and takeover time (P4).

A tag goes from unclaimed to claimed, and from there back (on expiry) or to done (on acceptance).
Each hold names its session, so no search is needed: the history forces a session to hold a tag
throughout an interval, and it is linearizable only if no other answer is confined to that interval.
"""

import collections
import math
from collections.abc import Callable, Sequence

import numpy as np

from bodega.protocol.records.offset_ranges import read_ranges
from bodega.protocol.shard_messages import ClaimTags, TagState, WaitUntilSaved
from bodega.simulation.history.calls import Call
from bodega.simulation.history.exclusions import ExclusionChecker
from bodega.simulation.history.hoarding import check_hoarding
from bodega.simulation.history.operations import (
    MAYBE_WON,
    NOT_DONE,
    Column,
    Operations,
    find_group_minimums,
    flatten_operations,
    join_rows,
    number_groups,
)
from bodega.simulation.history.report import CheckReport, Promise
from bodega.simulation.history.sessions import SessionBounds, UpdateOutcome

TAKEOVER_LIMIT_SECONDS = 30.0


class TagChecker:
    def __init__(
        self,
        history: list[Call],
        sessions: dict[int, SessionBounds],
        updates: list[UpdateOutcome],
        report: CheckReport,
        restored_tags: bytes = b"",
    ) -> None:
        self._sessions = sessions
        self._updates = updates
        self._report = report
        operations, self._tag_count, restored_numbers = flatten_operations(
            history, _index_registrants(sessions), restored_tags
        )
        report.tag_operation_count = len(operations.tag)
        self._exclusions = ExclusionChecker(history, operations)
        operations = self._exclusions.definite_operations
        self._operations = (
            self._check_restored_tags(operations, restored_numbers) if restored_tags else operations
        )
        self._holds = self._collect_holds()
        self._accept_start, self._saved_end = self._match_updates(history, updates)
        # A session holds a tag at least from `holds.end` to `hold_until`.
        self._hold_until = np.maximum(
            self._holds.start,
            self._map_sessions(self._holds.session, lambda session: session.earliest_expiry),
        )
        self._hold_until[np.isfinite(self._accept_start)] = math.inf

    def check_safety(self) -> None:
        self._check_exclusive_holds()
        self._check_done_answers()
        self._check_contested_answers()
        self._exclusions.check_holds(self._holds, self._hold_until, self._add_result)

    def check_takeovers(self, outages: Sequence[tuple[float, float]]) -> None:
        """Time during `outages`, which must be disjoint, or during an exclusion does not count."""
        lost = self._holds.select_rows(np.isinf(self._accept_start))
        self._report.takeover_tag_count = len(self._holds.tag) - len(np.unique(self._holds.tag))

        claims = self._select_sorted(TagState.WON, MAYBE_WON)
        lost_rows, claim_rows = join_rows(lost.tag, claims.tag)
        is_unknown = claims.state == MAYBE_WON
        claim_time = np.where(is_unknown, claims.start, claims.end)[claim_rows]
        win_time = np.where(is_unknown, self._find_earliest_wins(claims), claims.end)[claim_rows]
        earliest_expiry = self._map_sessions(lost.session, lambda session: session.earliest_expiry)
        is_later = (claims.session[claim_rows] != lost.session[lost_rows]) & (
            claim_time >= earliest_expiry[lost_rows]
        )
        takeover_time = find_group_minimums(lost_rows[is_later], win_time[is_later], len(lost.tag))

        # A client waits for a tag that it found contested, or registered before another client's expiry.
        waits = self._select_sorted(TagState.CONTESTED, NOT_DONE)
        waits = waits.select_rows((waits.session != 0) & np.isin(waits.tag, lost.tag))
        lost_rows, wait_rows = join_rows(lost.tag, waits.tag)
        clients = [session.client for session in self._sessions.values()]
        client_numbers = {client: number for number, client in enumerate(["", *clients])}
        holder, waiter = (
            self._map_sessions(rows.session, lambda session: client_numbers[session.client])
            for rows in (lost, waits)
        )
        is_waiting = (waits.state[wait_rows] == TagState.CONTESTED) | (
            (waits.end[wait_rows] < earliest_expiry[lost_rows]) & (waiter[wait_rows] != holder[lost_rows])
        )
        lost_rows, wait_rows = lost_rows[is_waiting], wait_rows[is_waiting]
        expiry = self._map_sessions(lost.session, lambda session: session.nominal_expiry)
        waiter_alive_until = self._map_sessions(waits.session, lambda session: session.last_confirmed_start)
        delay_start = np.maximum(np.maximum(expiry, lost.end)[lost_rows], waits.end[wait_rows])
        delay_end = np.minimum(takeover_time[lost_rows], waiter_alive_until[wait_rows])
        notice_time = self._exclusions.find_notice_times(
            waits.select_rows(wait_rows), np.maximum(earliest_expiry[lost_rows], waits.start[wait_rows])
        )
        delay_end = np.minimum(delay_end, notice_time)
        rows, excluded_start, excluded_end = self._exclusions.find_excluded_intervals(lost.tag[lost_rows])
        excluded_seconds = _count_available_seconds(
            np.maximum(delay_start[rows], excluded_start), np.minimum(delay_end[rows], excluded_end), outages
        )
        delay = _count_available_seconds(delay_start, delay_end, outages)
        delay -= np.bincount(rows, excluded_seconds, minlength=len(delay))
        self._report.takeover_max_seconds = float(delay.max(initial=0))
        description = f"a live client waited over {TAKEOVER_LIMIT_SECONDS:g} s after the holder's expiry"
        self._add_result(Promise.P4, delay > TAKEOVER_LIMIT_SECONDS, lost.select_rows(lost_rows), description)

    def check_hoarding(self, outages: Sequence[tuple[float, float]]) -> None:
        waits = self._select_sorted(TagState.CONTESTED)
        waits = waits.select_rows(waits.session != 0)
        check_hoarding(
            waits, self._holds, self._accept_start, self._sessions, self._updates, outages, self._report
        )

    def _check_restored_tags(self, operations: Operations, restored_numbers: Column) -> Operations:
        """Those tags are done from the start. Return the operations on the others."""
        is_restored = np.isin(operations.tag, restored_numbers)
        answers = operations.select_rows(is_restored & (operations.state != MAYBE_WON))
        self._add_result(Promise.P2, answers.state != TagState.DONE, answers, "a restored tag was not done")
        return operations.select_rows(~is_restored)

    def _find_earliest_wins(self, claims: Operations) -> Column:
        """A claim with an unknown outcome won, if at all, after its session last found the tag contested."""
        losses = self._select_sorted(TagState.CONTESTED)
        numbers, group_count = number_groups(
            np.concatenate([claims.tag, losses.tag]), np.concatenate([claims.session, losses.session])
        )
        claim_numbers, loss_numbers = np.split(numbers, [len(claims.tag)])
        last_losses = -find_group_minimums(loss_numbers, -losses.start, group_count)
        earliest_wins: Column = np.maximum(claims.start, last_losses[claim_numbers])
        return earliest_wins

    def _collect_holds(self) -> Operations:
        """Return one row per tag and winner, sorted by tag, with its latest start and earliest end."""
        wins = self._operations.select_rows(self._operations.state == TagState.WON)
        hold_numbers, hold_count = number_groups(wins.tag, wins.session)
        representatives = np.empty(hold_count, np.int64)
        representatives[hold_numbers] = np.arange(len(hold_numbers))
        holds = wins.select_rows(representatives)
        holds.start = -find_group_minimums(hold_numbers, -wins.start, hold_count)
        holds.end = find_group_minimums(hold_numbers, wins.end, hold_count)
        is_renumbered = wins.offset != holds.offset[hold_numbers]
        self._add_result(Promise.P2, is_renumbered, wins, "a session got two offsets for one tag")
        return holds

    def _match_updates(self, history: list[Call], updates: list[UpdateOutcome]) -> tuple[Column, Column]:
        """Return, per hold, when its accepted update was first sent and when it was known to be saved."""
        holds = self._holds
        range_rows = []
        find_saved_end = _index_saved_positions(history)
        for update in updates:
            for claims in update.request.claims:
                saved_end = find_saved_end(claims.shard, update.ledger_position)
                for start, stop in np.frombuffer(read_ranges(claims), "<u4").reshape(-1, 2).tolist():
                    range_rows.append(
                        (update.request.session_id, claims.shard, start, stop, update.first_start, saved_end)
                    )
        ranges = np.array(range_rows, dtype="i8,i4,i8,i8,f8,f8")
        session, shard, start, stop, first_start, saved_end_by_range = (
            ranges[f"f{field}"] for field in range(6)
        )
        lengths = stop - start
        range_numbers = np.repeat(np.arange(len(ranges)), lengths)
        offset = np.arange(len(range_numbers)) - np.repeat(np.cumsum(lengths) - lengths - start, lengths)

        slots, slot_count = number_groups(
            np.concatenate([holds.session, session[range_numbers]]),
            np.concatenate([holds.shard, shard[range_numbers]]),
            np.concatenate([holds.offset, offset]),
        )
        hold_slots, accepted_slots = np.split(slots, [len(holds.tag)])
        holds_per_slot = np.bincount(hold_slots, minlength=slot_count)
        self._add_result(
            Promise.P2, holds_per_slot[hold_slots] > 1, holds, "a session got one offset for two tags"
        )
        ungranted_count = int((holds_per_slot[accepted_slots] == 0).sum())
        self._report.add_result(
            Promise.P2, len(offset), ungranted_count, "an accepted offset was never granted"
        )
        accept_counts = np.bincount(accepted_slots, minlength=slot_count)[hold_slots]
        accepts_per_tag = np.bincount(holds.tag, accept_counts, minlength=self._tag_count)
        self._add_result(
            Promise.P2, accepts_per_tag[holds.tag] > 1, holds, "a tag was accepted more than once"
        )
        return (
            find_group_minimums(accepted_slots, first_start[range_numbers], slot_count)[hold_slots],
            find_group_minimums(accepted_slots, saved_end_by_range[range_numbers], slot_count)[hold_slots],
        )

    def _check_exclusive_holds(self) -> None:
        holds, hold_until = self._holds, self._hold_until
        first, second = join_rows(holds.tag, holds.tag)
        overlaps = (
            (first != second)
            & (hold_until[first] > holds.end[second])
            & (hold_until[second] > holds.end[first])
        )
        self._add_result(Promise.P6, overlaps, holds.select_rows(first), "two unexpired sessions held a tag")

        answers = self._select_sorted(TagState.UNCLAIMED, TagState.EXCLUDED, TagState.CONTESTED)
        answer_rows, hold_rows = join_rows(answers.tag, holds.tag)
        answers = answers.select_rows(answer_rows)
        denies_hold = (answers.state != TagState.CONTESTED) | (answers.session == holds.session[hold_rows])
        is_confined = (answers.start > holds.end[hold_rows]) & (answers.end < hold_until[hold_rows])
        self._add_result(
            Promise.P5, denies_hold & is_confined, answers, "an answer denied a claim before its expiry"
        )

    def _check_done_answers(self) -> None:
        operations, holds = self._operations, self._holds
        done = operations.select_rows(operations.state == TagState.DONE)
        accept_start = find_group_minimums(holds.tag, self._accept_start, self._tag_count)
        self._add_result(
            Promise.P1, done.end < accept_start[done.tag], done, "a tag was done without an accepted update"
        )
        done_by = np.minimum(
            find_group_minimums(done.tag, done.end, self._tag_count),
            find_group_minimums(holds.tag, self._saved_end, self._tag_count),
        )
        denies_done = (operations.state != TagState.DONE) & (operations.state != MAYBE_WON)
        has_reverted = denies_done & (operations.start > done_by[operations.tag])
        self._add_result(Promise.P5, has_reverted, operations, "a tag was no longer done")

    def _check_contested_answers(self) -> None:
        contested = self._select_sorted(TagState.CONTESTED)
        claims = self._select_sorted(TagState.WON, MAYBE_WON)
        contested_rows, claim_rows = join_rows(contested.tag, claims.tag)
        is_other = claims.session[claim_rows] != contested.session[contested_rows]
        first_claim = find_group_minimums(
            contested_rows[is_other], claims.start[claim_rows[is_other]], len(contested.tag)
        )
        description = "a tag was contested before another session had claimed it"
        self._add_result(Promise.P5, contested.end < first_claim, contested, description)

    def _select_sorted(self, *states: int) -> Operations:
        rows = np.flatnonzero(np.isin(self._operations.state, states))
        return self._operations.select_rows(rows[np.argsort(self._operations.tag[rows])])

    def _map_sessions(self, session_ids: Column, get_time: Callable[[SessionBounds], float]) -> Column:
        distinct_ids, inverse = np.unique(session_ids, return_inverse=True)
        return np.array([get_time(self._sessions[key]) for key in distinct_ids.tolist()], dtype=np.float64)[
            inverse
        ]

    def _add_result(self, promise: Promise, is_violation: Column, rows: Operations, description: str) -> None:
        violating_rows = np.flatnonzero(is_violation)
        if len(violating_rows):
            description += f" ({len(violating_rows)} times; first: {rows.describe_row(violating_rows[0])})"
        self._report.add_result(promise, len(is_violation), len(violating_rows), description)


def _count_available_seconds(starts: Column, ends: Column, outages: Sequence[tuple[float, float]]) -> Column:
    seconds: Column = np.maximum(0, ends - starts)
    for outage_start, outage_end in outages:
        seconds -= np.maximum(0, np.minimum(ends, outage_end) - np.maximum(starts, outage_start))
    return seconds


def _index_registrants(sessions: dict[int, SessionBounds]) -> Callable[[Call], int]:
    """Return a function that finds the session whose lifetime overlaps a client's call, or else 0."""
    sessions_by_client = collections.defaultdict(list)
    for session_id, session in sessions.items():
        sessions_by_client[session.client].append((session_id, session))

    def find_registrant(call: Call) -> int:
        for session_id, session in sessions_by_client[call.client]:
            if session.open_start <= call.effect_deadline and call.start <= session.last_confirmed_start:
                return session_id
        return 0

    return find_registrant


def _index_saved_positions(history: list[Call]) -> Callable[[int, int | None], float]:
    """Return a function that tells when a shard first reported that it had saved a ledger position."""
    reports: dict[int, list[tuple[float, int]]] = {}
    for call in history:
        if isinstance(call.request, ClaimTags | WaitUntilSaved) and call.has_succeeded:
            reports.setdefault(call.request.shard, []).append(
                (call.effect_deadline, call.response.ledger_position)
            )
    ends, positions = {}, {}
    for shard, shard_reports in reports.items():
        table = np.array(sorted(shard_reports))
        ends[shard] = np.append(table[:, 0], math.inf)
        positions[shard] = np.maximum.accumulate(table[:, 1])

    def find_saved_end(shard: int, ledger_position: int | None) -> float:
        if ledger_position is None or shard not in ends:
            return math.inf
        return float(ends[shard][np.searchsorted(positions[shard], ledger_position)])

    return find_saved_end
