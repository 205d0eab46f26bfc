"""Compares a follower's state with its leader's summary, which release 0.4.0 also reports.

A summary has no log index. So the follower records a *view* after every entry from before the request until
after the reply, and the summary must equal one of them.
"""

from typing import NamedTuple

from bodega.ledger.live_state import LiveState
from bodega.protocol.contributions import LostLease
from bodega.protocol.ledger_messages import MAX_SUMMARY_SESSION_COUNT, LedgerSummary


class _View(NamedTuple):
    ledger_position: int
    accepted_update_count: int
    last_lost_lease: tuple[LostLease, ...]
    total_remaining_lease_ms: int


class LeaderComparison:
    def __init__(self, live: LiveState) -> None:
        self._live = live
        self._views: list[_View] = []
        self._is_summary_complete = True
        self.record_view(may_have_changed_leases=True)

    def record_view(self, may_have_changed_leases: bool) -> None:
        live = self._live
        self._is_summary_complete &= len(live.sessions) <= MAX_SUMMARY_SESSION_COUNT
        remaining_ms = (
            sum(session.deadline_ms - live.time_ms for session in live.sessions.values())
            if may_have_changed_leases
            else self._views[-1].total_remaining_lease_ms
        )
        self._views.append(
            _View(live.position, live.update_count, tuple(live.lost_leases[-1:]), remaining_ms)
        )

    def find_difference(self, summary: LedgerSummary) -> str | None:
        """The follower must have applied every entry that `summary` reflects."""
        expected = _View(
            summary.ledger_position,
            summary.accepted_update_count,
            tuple(summary.lost_leases[-1:]),
            sum(round(1000 * session.remaining_lease_seconds) for session in summary.sessions),
        )
        if expected in self._views or not self._is_summary_complete:
            return None

        def list_differences(view: _View) -> list[str]:
            return [
                f"{name}={value}, and the leader has {expected_value}"
                for name, value, expected_value in zip(_View._fields, view, expected, strict=True)
                if value != expected_value
            ]

        differences = min(map(list_differences, self._views), key=len)
        return "; ".join(differences)
