"""The base of the ledger's `Leadership` wrappers, which check or change each proposed command."""

from collections.abc import Awaitable

from bodega.ledger.live_state import LiveState
from bodega.raft.interface import Leadership


class LeadershipProxy:
    """A subclass adds `propose_command`."""

    def __init__(self, leadership: Leadership, live: LiveState) -> None:
        self._leadership = leadership
        self._live = live

    @property
    def next_index(self) -> int:
        return self._leadership.next_index

    def confirm_leadership(self) -> Awaitable[None]:
        return self._leadership.confirm_leadership()
