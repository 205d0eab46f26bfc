"""Follows each live member's rate and remaining records through successive summaries of the ledger."""

import collections
import math
from typing import NamedTuple

from bodega.cluster.dashboard.training_rate import SampleTime, StepRate
from bodega.protocol.backlog_reports import SessionBacklog
from bodega.protocol.ledger_messages import LedgerSummary, SessionSummary


class MemberProgress(NamedTuple):
    """The counts are of records that are in no accepted update."""

    records_per_second: float | None  # None until it has been measured.
    unsubmitted_record_count: float  # Trained since the member's last update.
    min_record_count: int  # No other member will train these.
    max_record_count: float  # Infinite while the member is tagging, or if it has not reported its backlog.
    has_reported: bool
    sessions: tuple["MemberProgress", ...] = ()  # The progress of each, if the member has several.

    @property
    def is_tagging(self) -> bool:
        return self.has_reported and self.max_record_count == math.inf


class _SessionsTracker:
    """Follows the sum over some sessions of one member."""

    def __init__(self) -> None:
        self._accepted_rate = StepRate()
        self._reported_rate = StepRate()  # Of the trained records. It is known before the first update.
        # By session id. They are kept here because a new leader has none until the next renewals.
        self._backlogs: dict[int, SessionBacklog] = {}

    def add_sample(
        self, now: SampleTime, record_count: int, sessions: list[SessionSummary]
    ) -> MemberProgress:
        previous_backlogs, self._backlogs = self._backlogs, {}
        min_count = trained_count = 0
        max_count = 0.0
        for session in sessions:
            if not (backlog := session.backlog or previous_backlogs.get(session.session_id)):
                max_count = math.inf
                continue
            self._backlogs[session.session_id], report = backlog, backlog.report
            newly_accepted_count = session.accepted_record_count - backlog.accepted_record_count
            exclusive_count = report.exclusive_record_count - newly_accepted_count
            min_count = max(min_count, exclusive_count)  # A member's sessions may have the same records.
            max_count += (
                math.inf if report.is_tagging else max(0, exclusive_count + report.shared_record_count)
            )
            trained_count += backlog.count_trained_records(session.accepted_record_count)

        self._accepted_rate.add_sample(now, record_count)
        if has_reported := len(self._backlogs) == len(sessions):
            self._reported_rate.add_sample(now, record_count + trained_count)
        progress = MemberProgress(None, 0, min_count, max_count, has_reported)
        if estimate := self._accepted_rate.estimate_rate(now):
            rate, unsubmitted_count = estimate
        elif estimate := self._reported_rate.estimate_rate(now):
            rate, unsubmitted_count = estimate[0], trained_count + estimate[1]
        else:
            return progress
        return progress._replace(records_per_second=rate, unsubmitted_record_count=unsubmitted_count)


class ProgressTracker:
    def __init__(self) -> None:
        self._abandoned_counts: dict[int, float] = collections.defaultdict(float)  # By member number.
        self._has_unseen_departure = False
        self._registered_count = 0
        self._returning_numbers: set[int] = set()  # Of members that have returned, until they have tagged.
        self._members: dict[int, _SessionsTracker] = {}  # Of the members with a session.
        self._sessions: dict[int, _SessionsTracker] = {}
        self._session_progress: dict[int, MemberProgress] = {}  # These two are by session id.
        self._previous_ledger: LedgerSummary | None = None
        self._serving_seconds = 0.0
        self._previous_time: float | None = None  # None during an outage.

    @property
    def abandoned_record_count(self) -> float:
        """An upper bound of the records that ended sessions have left."""
        return math.inf if self._has_unseen_departure else sum(self._abandoned_counts.values())

    def record_outage(self) -> None:
        self._previous_time = None

    def add_summary(
        self, time: float, ledger: LedgerSummary, registered_count: int = 0
    ) -> list[MemberProgress]:
        """Return the progress of each member with a session."""
        if self._previous_time is not None:
            self._serving_seconds += time - self._previous_time
        self._previous_time, now = time, SampleTime(time, self._serving_seconds)
        self._update_abandoned_counts(ledger)
        if registered_count > self._registered_count:  # A returning member may have other files.
            self._returning_numbers.clear()
        self._previous_ledger, self._registered_count = ledger, registered_count
        sessions = collections.defaultdict(list)
        previous_trackers, self._sessions, self._session_progress = self._sessions, {}, {}
        for session in ledger.sessions:
            sessions[session.member_number].append(session)
            key = session.session_id
            tracker = self._sessions[key] = previous_trackers.get(key) or _SessionsTracker()
            self._session_progress[key] = tracker.add_sample(now, session.accepted_record_count, [session])
        self._members = {number: self._members.get(number) or _SessionsTracker() for number in sessions}
        members = []
        for number, tracker in self._members.items():
            member = tracker.add_sample(now, _get_record_count(ledger, number), sessions[number])
            if number in self._returning_numbers and not member.is_tagging and member.has_reported:
                self._returning_numbers.remove(number)
                self._abandoned_counts.pop(number, None)  # It has added no record, so it holds those again.
            parts = tuple(self._session_progress[session.session_id] for session in sessions[number])
            members.append(member._replace(sessions=parts) if len(parts) > 1 else member)
        return members

    def _update_abandoned_counts(self, ledger: LedgerSummary) -> None:
        previous = self._previous_ledger
        connected_numbers = {session.member_number for session in ledger.sessions}
        if (
            ledger.members.keys()
            - connected_numbers
            - self._members.keys()
            - set(previous.members if previous else ())
        ):
            self._has_unseen_departure = True
        if previous is None:
            self._has_unseen_departure |= ledger.timed_out_session_count > 0
            return
        open_ids = {session.session_id for session in ledger.sessions}
        counts: dict[int, float] = collections.defaultdict(float)  # By member number.
        # A client replaces its session to release declined or excluded records, and keeps the others.
        opened_counts = collections.Counter(
            session.member_number for session in ledger.sessions if session.session_id not in self._sessions
        )
        ended_sessions = [session for session in previous.sessions if session.session_id not in open_ids]
        ended_counts = collections.Counter(session.member_number for session in ended_sessions)
        for session in ended_sessions:
            if ended_counts[session.member_number] > opened_counts[session.member_number]:
                counts[session.member_number] += self._session_progress[session.session_id].max_record_count
        for number, count in counts.items():
            accepted_count = _get_record_count(ledger, number) - _get_record_count(previous, number)
            self._abandoned_counts[number] += max(0, count - accepted_count)
        self._returning_numbers.update(opened_counts - ended_counts)


def _get_record_count(ledger: LedgerSummary, member_number: int) -> int:
    return ledger.members[member_number].record_count if member_number in ledger.members else 0
