"""What each session's client has stated about itself. It is not replicated, so it may be missing."""

from typing import Generic, TypeVar

from bodega.ledger.live_state import LiveState

ReportT = TypeVar("ReportT")


class ClientReports(Generic[ReportT]):
    """For one term. A new leader learns each report from the session's next renewal."""

    def __init__(self, live: LiveState) -> None:
        self._live = live
        self._reports: dict[int, ReportT] = {}

    def record_report(self, session_id: int, report: ReportT) -> None:
        self._reports[session_id] = report
        if len(self._reports) > 2 * len(sessions := self._live.sessions):
            self._reports = {key: value for key, value in self._reports.items() if key in sessions}

    def get_report(self, session_id: int) -> ReportT | None:
        return self._reports.get(session_id)
