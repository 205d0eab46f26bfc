"""The ledger's side of the event feed: answers each registry process's poll for all of its shards."""

from bodega.ledger.state import LedgerState
from bodega.protocol.errors import (
    BodegaError,
    ConflictError,
    HistoryLostError,
    InputError,
    NotLeaderError,
    encode_error,
)
from bodega.protocol.ledger_messages import EventBatch, FeedCursor, FeedReply, ReadEvents
from bodega.raft.interface import Leadership
from bodega.runtime.waiting import ChangeSignal

LOST_HISTORY_MESSAGE = (
    "the ledger has lost entries that it had confirmed: the cluster was restored from an older copy, or "
    "recovered with data loss"
)

_MAX_REPLY_BYTES = 2**20  # Plus one batch. The remaining shards get their events from the next poll.


class FeedServer:
    """Lives for one term of leadership."""

    def __init__(self, state: LedgerState, leadership: Leadership) -> None:
        self.saved_positions: dict[int, int] = {}  # By shard: those that the ledger's log lacks so far.
        self._state = state
        self._live = state.live
        self._leadership = leadership
        self._is_leading = True
        self._notified_position = state.expiry_position
        self._signal = ChangeSignal()

    def notify_applied(self) -> None:
        if self._state.expiry_position != self._notified_position:
            self._notified_position = self._state.expiry_position
            self._signal.notify_waiters()

    def end_term(self) -> None:
        self._is_leading = False
        self._signal.notify_waiters()

    async def read_events(self, request: ReadEvents) -> FeedReply:
        live, state, cursors = self._live, self._state, request.cursors
        if any(cursor.shard >= len(live.feeds) for cursor in cursors):
            raise InputError(f"a cursor's shard is out of range for {len(live.feeds)} shards")
        if any(map(self._check_history, cursors)):
            await self._leadership.confirm_leadership()  # A cursor may be from this leader's successor.
        errors = {cursor.shard: error for cursor in cursors if (error := self._check_history(cursor))}
        cursors = [cursor for cursor in cursors if cursor.shard not in errors]
        for cursor in cursors:
            if cursor.saved_position > live.feeds[cursor.shard].cursor:
                self.saved_positions[cursor.shard] = cursor.saved_position
        if request.wait_seconds:
            position = min((cursor.read_position for cursor in cursors), default=live.position)
            await self._signal.wait_until(
                lambda: state.expiry_position > position or not self._is_leading, request.wait_seconds
            )
        if not self._is_leading:
            raise NotLeaderError("the ledger's leader changed")
        return self._build_reply(cursors, errors)

    def _build_reply(self, cursors: list[FeedCursor], errors: dict[int, BodegaError]) -> FeedReply:
        live, batches, byte_count = self._live, {}, 0
        for cursor in cursors:
            shard, position = cursor.shard, cursor.read_position
            if position < (saved_position := live.feeds[shard].cursor):
                errors[shard] = ConflictError(
                    f"{position=} is behind position {saved_position}, which shard {shard} has committed"
                )
            elif byte_count >= _MAX_REPLY_BYTES:
                batches[shard] = EventBatch(position, [], live.get_mark())
            elif self._state.has_events(shard, position):
                batches[shard] = batch = self._state.read_events(shard, position)
                byte_count += batch.estimate_byte_count()
        refusals = {shard: encode_error(error) for shard, error in errors.items()}
        return FeedReply(live.position, live.get_mark(), batches, refusals)

    def _check_history(self, cursor: FeedCursor) -> BodegaError | None:
        if not self._live.contains_mark(cursor.mark):
            return HistoryLostError(LOST_HISTORY_MESSAGE)
        if (position := cursor.read_position) > self._live.position:
            return HistoryLostError(f"{position=} is past the ledger's position {self._live.position}")
        return None
