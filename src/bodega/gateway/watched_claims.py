"""The claims on one shard that a gateway's members wait for.

The shard streams the ids of all claims that end, so it need not know which are watched. A claim may have
ended before it was watched, so the shard is also asked about each new id once, and about all ids again after
a gap in the stream. Those checks go in bounded batches that are shared fairly among the members.
"""

import itertools
from collections.abc import Iterable
from typing import Generic, Protocol, TypeVar

from bodega.protocol.gateway_messages import ShardCursor, ShardEvents

_MIN_CHECKS_PER_MEMBER = 16
_MAX_DEMANDED_CLAIMS = 1024  # A cursor takes no further watcher's claims once it has this many.


class _Watcher(Protocol):
    member_number: int


WatcherT = TypeVar("WatcherT", bound=_Watcher)


class WatchedClaims(Generic[WatcherT]):
    def __init__(self) -> None:
        self._watchers: dict[int, dict[WatcherT, None]] = {}  # By claim id, in the order of their arrival.
        self._claim_ids: dict[WatcherT, set[int]] = {}
        self._unchecked_ids: dict[int, set[int]] = {}  # By member number, in round-robin order.
        self._pending_ids: list[int] = []  # The batch that is sent until the shard has answered it.
        self._reduced_positions: dict[int, int] = {}  # See ShardEvents. Only of watched claims.
        self._demanded_ids: set[int] = set()  # For the next cursor.
        self._ledger_position = 0
        self._hint_position = 0

    @property
    def has_open_claim_checks(self) -> bool:
        """Whether the next cursor may have claim ids to check or to demand."""
        return bool(self._unchecked_ids or self._pending_ids or self._demanded_ids)

    def get_claim_ids(self, watcher: WatcherT) -> set[int]:
        return self._claim_ids.get(watcher, set())

    def add_claims(self, watcher: WatcherT, claim_ids: set[int]) -> None:
        self._claim_ids.setdefault(watcher, set()).update(claim_ids)
        self._unchecked_ids.setdefault(watcher.member_number, set()).update(claim_ids)
        for claim_id in claim_ids:
            self._watchers.setdefault(claim_id, {})[watcher] = None

    def remove_claims(self, watcher: WatcherT, claim_ids: Iterable[int]) -> None:
        """`claim_ids` must have been added for `watcher`."""
        unchecked_ids = self._unchecked_ids.get(watcher.member_number, set())
        for claim_id in claim_ids:
            watchers = self._watchers[claim_id]
            del watchers[watcher]
            if not watchers:
                del self._watchers[claim_id]
                self._reduced_positions.pop(claim_id, None)
            if claim_id in unchecked_ids and all(w.member_number != watcher.member_number for w in watchers):
                unchecked_ids.remove(claim_id)
        self._claim_ids[watcher].difference_update(claim_ids)
        if not self._claim_ids[watcher]:
            del self._claim_ids[watcher]

    def get_watchers(self, claim_id: int) -> Iterable[WatcherT]:
        return self._watchers.get(claim_id, ())

    def get_reduced_positions(self, watcher: WatcherT) -> dict[int, int]:
        positions = self._reduced_positions
        return {claim_id: positions[claim_id] for claim_id in positions.keys() & self.get_claim_ids(watcher)}

    def record_demand(self, watcher: WatcherT) -> None:
        if len(self._demanded_ids) < _MAX_DEMANDED_CLAIMS:
            self._demanded_ids.update(self.get_claim_ids(watcher))

    def create_cursor(self, max_check_count: int) -> ShardCursor:
        if self._unchecked_ids and not self._pending_ids:
            self._pending_ids = self._take_unchecked_ids(max_check_count)
        demanded_ids, self._demanded_ids = list(self._demanded_ids), set()
        return ShardCursor(self._ledger_position, self._hint_position, self._pending_ids, demanded_ids)

    def advance_cursor(self, cursor: ShardCursor | None, events: ShardEvents) -> None:
        """`events` answer `cursor`, which is None if the process was not known to lead the shard."""
        if cursor is not None and cursor.claim_ids is self._pending_ids:
            self._pending_ids = []
        for claim_id in events.reduced_positions.keys() & self._watchers.keys():
            self._reduced_positions[claim_id] = events.reduced_positions[claim_id]
        if events.start_position > self._ledger_position:
            for watcher, claim_ids in self._claim_ids.items():
                self._unchecked_ids.setdefault(watcher.member_number, set()).update(claim_ids)
        self._ledger_position, self._hint_position = events.ledger_position, events.hint_position

    def _take_unchecked_ids(self, max_count: int) -> list[int]:
        taken_ids: set[int] = set()
        member_quota = max(_MIN_CHECKS_PER_MEMBER, max_count // len(self._unchecked_ids))
        for member_number in list(self._unchecked_ids):
            if len(taken_ids) >= max_count:
                break
            claim_ids = self._unchecked_ids.pop(member_number)
            batch = list(itertools.islice(claim_ids, member_quota))
            taken_ids.update(batch)
            claim_ids.difference_update(batch)
            if claim_ids:
                self._unchecked_ids[member_number] = claim_ids
        return list(taken_ids)
