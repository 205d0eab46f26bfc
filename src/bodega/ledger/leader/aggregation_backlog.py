"""What the ledger's leader knows about the updates that no model version contains. It is not replicated."""

import asyncio
import collections

from bodega.ledger.history import History
from bodega.ledger.live_state import LiveState
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.weights import MAX_CONCURRENT_SHARE

_MAX_BACKLOG_SHARE = 1.001  # One round. Nominal shares that add up to 1 may round to more.
_MAX_BACKLOG_COUNT = 16_384  # Bounds the updates that a new leader reads.


class AggregationBacklog:
    def __init__(self, live: LiveState, history: History) -> None:
        self._live = live
        self._history = history
        self._updates: collections.deque[AcceptedUpdate] = collections.deque()
        self._total_share = 0.0  # Of `_updates`.
        self._last_update_numbers: dict[int, int] = {}  # By member number, above MAX_CONCURRENT_SHARE.
        self.record_progress()

    def record_progress(self) -> None:
        self._progress_time = asyncio.get_running_loop().time()

    def compute_idle_seconds(self) -> float:
        return asyncio.get_running_loop().time() - self._progress_time

    def find_required_update_number(self, member_number: int) -> int:
        """Return the accepted update that the base version of a `mean` run's task must contain, or 0.

        An update's share falls with the work that its base version lacks. So a task waits for its member's
        own large updates, and for all updates if they exceed one round.
        """
        live, updates = self._live, self._updates
        aggregated_count = live.model.last_update_number if live.model else 0
        if live.update_count - aggregated_count > _MAX_BACKLOG_COUNT:
            return live.update_count
        while updates and updates[0].update_number <= aggregated_count:
            self._total_share -= _get_nominal_share(updates.popleft())
        known_count = updates[-1].update_number if updates else aggregated_count
        for update in self._history.read_updates(range(known_count + 1, live.update_count + 1)):
            updates.append(update)
            self._total_share += (share := _get_nominal_share(update))
            if share > MAX_CONCURRENT_SHARE:
                self._last_update_numbers[update.member_number] = update.update_number
        if self._total_share > _MAX_BACKLOG_SHARE:
            return live.update_count
        return self._last_update_numbers.get(member_number, 0)


def _get_nominal_share(update: AcceptedUpdate) -> float:
    return update.weight.nominal_share if update.weight else 0.0
