"""Copies of the ledger's state at one update number each, for backups (journal/backups.md).

The weighting and outlier state exist only for the last accepted update, and the weights only for the end of a
model version. So a cut copies the state at once, and the aggregator is told of no later update until it has
published a checkpoint that ends there. Cuts are not replicated: a new leader creates new ones.
"""

import msgspec

from bodega.ledger.state import LedgerState
from bodega.protocol.digests import hash_blob
from bodega.protocol.run.backup_messages import LedgerCutPage, ReadLedgerCut
from bodega.raft.interface import Leadership

_MAX_CUT_COUNT = 4
_PAGE_BYTES = 2**20


class LedgerCuts:
    """Lives for one term of leadership."""

    def __init__(self, state: LedgerState, leadership: Leadership) -> None:
        self._leadership = leadership
        self._state = state
        self._cuts: dict[int, LedgerCutPage] = {}  # By cut id, oldest first. `data` is the whole state.

    async def read_page(self, request: ReadLedgerCut) -> LedgerCutPage:
        await self._leadership.confirm_leadership()
        if request.cut_id not in self._cuts:
            if len(self._cuts) == _MAX_CUT_COUNT:
                del self._cuts[next(iter(self._cuts))]
            self._cuts[request.cut_id] = self._create_cut()
            self.record_model()
        cut = self._cuts[request.cut_id]
        return msgspec.structs.replace(cut, data=cut.data[request.offset : request.offset + _PAGE_BYTES])

    def record_model(self) -> None:
        """Call this after each publication."""
        live = self._state.live
        if live.model is None or live.model.is_logged:
            return
        for cut in self._cuts.values():
            if cut.model is None and live.model.last_update_number == cut.update_number:
                cut.model, cut.mark = msgspec.structs.replace(live.model, log=()), live.get_mark()

    def limit_aggregation(self, accepted_count: int) -> int:
        """Return the last update number that the next model version may contain."""
        numbers = (cut.update_number for cut in self._cuts.values() if cut.model is None)
        return min(numbers, default=accepted_count)

    def _create_cut(self) -> LedgerCutPage:
        """The copy is the state that closing every session would leave."""
        live = self._state.live
        weighting = live.weighting.create_copy()
        for session_id in live.sessions:
            weighting.end_session(session_id)
        copy = msgspec.structs.replace(
            live,
            feeds=[],
            sessions={},
            superseded_settings=(),
            closed_opening_ids={},
            weighting=weighting,
            members=self._state.get_member_totals(),
        )
        data = msgspec.msgpack.encode(copy)
        return LedgerCutPage(live.update_count, None, live.get_mark(), hash_blob(data), data)
