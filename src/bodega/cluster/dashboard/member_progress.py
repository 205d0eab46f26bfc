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


class _MemberTracker:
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
            min_count += max(0, exclusive_count)
            max_count += (
                math.inf if report.is_tagging else max(0, exclusive_count + report.shared_record_count)
            )
            trained_count += max(0, report.trained_record_count - newly_accepted_count)

        self._accepted_rate.add_sample(now, record_count)
        if has_reported := len(self._backlogs) == len(sessions):
            self._reported_rate.add_sample(now, record_count + trained_count)
        if estimate := self._accepted_rate.estimate_rate(now):
            return MemberProgress(*estimate, min_count, max_count, has_reported)
        if estimate := self._reported_rate.estimate_rate(now):
            rate, unreported_count = estimate
            return MemberProgress(rate, trained_count + unreported_count, min_count, max_count, has_reported)
        return MemberProgress(None, 0, min_count, max_count, has_reported)


class ProgressTracker:
    def __init__(self) -> None:
        self._members: dict[int, _MemberTracker] = {}  # Of the members with a session.
        self._serving_seconds = 0.0
        self._previous_time: float | None = None  # None during an outage.

    def record_outage(self) -> None:
        self._previous_time = None

    def add_summary(self, time: float, ledger: LedgerSummary) -> list[MemberProgress]:
        """Return the progress of each member with a session."""
        if self._previous_time is not None:
            self._serving_seconds += time - self._previous_time
        self._previous_time, now = time, SampleTime(time, self._serving_seconds)
        sessions = collections.defaultdict(list)
        for session in ledger.sessions:
            sessions[session.member_number].append(session)
        self._members = {number: self._members.get(number) or _MemberTracker() for number in sessions}
        record_counts = {number: totals.record_count for number, totals in ledger.members.items()}
        return [
            member.add_sample(now, record_counts.get(number, 0), sessions[number])
            for number, member in self._members.items()
        ]
