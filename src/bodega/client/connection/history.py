"""Detects that the cluster has lost state on which this client relies (protocol/history.py)."""

from bodega.protocol.errors import HistoryLostError
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import VerifyHistory
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router


class HistoryVerifier:
    """The answers that this client has received hold while the ledger's history contains its marks."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._log_indexes: dict[int, int] = {}  # The highest one seen, by timeline id.
        self._verified_log_indexes: dict[int, int] = {}  # These follow from `_log_indexes`.
        self._new_timeline_signal = ChangeSignal()

    def observe_mark(self, mark: HistoryMark) -> None:
        known_index = self._log_indexes.get(mark.timeline_id, 0)
        if mark.log_index > max(known_index, self._verified_log_indexes.get(mark.timeline_id, 0)):
            self._log_indexes[mark.timeline_id] = mark.log_index
            if not known_index:
                self._new_timeline_signal.notify_waiters()

    def get_marks(self) -> list[HistoryMark]:
        return [HistoryMark(*item) for item in self._log_indexes.items()]

    async def verify_marks(self) -> None:
        """Raise HistoryLostError, or replace the marks with one that implies them all."""
        marks = self.get_marks()
        try:
            current_mark = await self._router.call_leader(VerifyHistory(marks))
        except HistoryLostError as error:
            raise HistoryLostError(f"{error}. Start this client again to recheck its records") from None
        for mark in marks:
            if mark.timeline_id != current_mark.timeline_id:
                self._verified_log_indexes[mark.timeline_id] = mark.log_index
                if self._log_indexes.get(mark.timeline_id) == mark.log_index:
                    del self._log_indexes[mark.timeline_id]
        self.observe_mark(current_mark)

    async def adopt_marks(self, marks: list[HistoryMark]) -> bool:
        """Tell whether answers that were stored together with `marks` still hold, and if so rely on them."""
        try:
            self.observe_mark(await self._router.call_leader(VerifyHistory(marks)))
        except HistoryLostError:
            return False
        return True

    async def run(self) -> None:
        """Verify once per new timeline, that is once per election of the ledger."""
        while True:
            await self._new_timeline_signal.wait_until(lambda: len(self._log_indexes) > 1)
            await self.verify_marks()
