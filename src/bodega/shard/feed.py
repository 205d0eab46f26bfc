"""Copies a shard's events from the ledger into the shard's own log, in as few rounds as possible.

A round of replication costs the three replicas as much as several thousand tags do, whatever it carries.
Acceptance and expiry are final, so a shard may save them late. The leader therefore buffers the events that
it has read, and proposes them with the next claim or registration. They get a round of their own only if
they free tags, if a request waits for them, or after the delays below (journal/ledger-feed.md).
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Iterator

from bodega.protocol.errors import BodegaError, RetryableError
from bodega.protocol.history import START_MARK
from bodega.protocol.ledger_messages import (
    EventBatch,
    ExclusionPolicyChanged,
    FeedCursor,
    LedgerEvent,
    SessionExpired,
    UpdateAccepted,
)
from bodega.protocol.limits import MAX_COMBINED_EVENT_BYTES
from bodega.raft.interface import Leadership
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS, LONG_BATCH_INTERVAL_SECONDS
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.state import ApplyEvents, Progress, encode_command

logger = logging.getLogger(__name__)

# Both are checked after each read of the ledger, which is once per batch interval.
_ACCEPTANCE_DELAY_SECONDS = BATCH_INTERVAL_SECONDS / 2
_MAX_DELAY_SECONDS = 15.0  # Of events that change no tag. The ledger retains them until they are saved.
_MAX_ROUND_AGE_SECONDS = 2.0  # A shard without a round for this long expects none.
_BUSY_ROUND_GAP_SECONDS = 0.02  # After so recent a round, even awaited events wait this long for the next.
_MAX_BUFFER_BYTES = 2**18  # Plus one batch.


class ShardFeed:
    """Lives for one term of leadership. `holds_claims` tells whether a session id has open claims.

    Invariant: progress.ledger_position <= _proposed_position <= read_position.
    """

    def __init__(
        self, shard: int, progress: Progress, leadership: Leadership, holds_claims: Callable[[int], bool]
    ) -> None:
        self.shard = shard
        self.read_position = self._proposed_position = progress.ledger_position
        self.mark = progress.mark  # The ledger's newest.
        self.expiring_session_ids: set[int] = set()  # Their expiry is in the log but not applied.
        self.inconsistency: BodegaError | None = None
        self._progress = progress
        self._leadership = leadership
        self._holds_claims = holds_claims
        self._loop = asyncio.get_running_loop()
        self._read_mark = progress.mark  # Of the batch that reached `read_position`.
        self._first_position = math.inf  # Of this term's first batch.
        self._events: list[LedgerEvent] = []  # Those after `_proposed_position`.
        self._byte_count = 0  # Of `_events`.
        self._due_time = math.inf
        self._round_time = -math.inf
        self._waiter_count = 0
        self._refusal: BodegaError | None = None
        self._refusal_signal = ChangeSignal()

    @property
    def has_caught_up(self) -> bool:
        """Whether the shard has applied a batch of the ledger in this term."""
        return self._progress.ledger_position >= self._first_position

    def get_cursor(self) -> FeedCursor | None:
        """Return None while the feed takes no more events."""
        # Another ledger may have the mark. Without one, a restored ledger would pass by reusing positions.
        may_retry = self.inconsistency is not None and self._read_mark != START_MARK
        if (self._refusal is not None and not may_retry) or self._byte_count >= _MAX_BUFFER_BYTES:
            return None
        return FeedCursor(self.shard, self._progress.ledger_position, self.read_position, self._read_mark)

    def add_batch(self, batch: EventBatch, expects_long_batch: bool = False) -> None:
        """`batch` must answer the last cursor. With `expects_long_batch`, acceptances wait for its claims."""
        if self.inconsistency is not None:
            self.inconsistency = self._refusal = None
        self.mark = batch.mark
        is_first = self._first_position == math.inf
        if is_first:
            self._first_position = batch.ledger_position
        if batch.ledger_position <= self.read_position:
            return
        batch_byte_count = batch.estimate_byte_count()
        if self._byte_count + batch_byte_count > MAX_COMBINED_EVENT_BYTES:
            self._propose_events()
            if self._events:  # The proposal was refused. The next read returns `batch` again.
                return
        now, delay_seconds = self._loop.time(), 0.0 if is_first else _MAX_DELAY_SECONDS
        expects_round = now < self._round_time + _MAX_ROUND_AGE_SECONDS
        for event in batch.events:
            if isinstance(event, UpdateAccepted) and expects_long_batch:
                delay_seconds = min(delay_seconds, LONG_BATCH_INTERVAL_SECONDS - _ACCEPTANCE_DELAY_SECONDS)
            elif isinstance(event, UpdateAccepted):
                delay_seconds = min(delay_seconds, _ACCEPTANCE_DELAY_SECONDS if expects_round else 0.0)
            elif isinstance(event, ExclusionPolicyChanged) or (
                isinstance(event, SessionExpired) and self._holds_claims(event.session_id)
            ):
                delay_seconds = 0.0
        self._events += batch.events
        self._byte_count += batch_byte_count
        self._due_time = min(self._due_time, now + delay_seconds)
        self.read_position, self._read_mark = batch.ledger_position, batch.mark

    def record_refusal(self, error: BodegaError) -> None:
        self._refusal = error
        self._refusal_signal.notify_waiters()

    async def confirm_refusals(self) -> None:
        """Set `inconsistency` when the ledger refuses the cursor of a leader whose term is confirmed."""
        while True:
            await self._refusal_signal.wait_until(lambda: self._refusal and not self.inconsistency)
            try:
                await self._leadership.confirm_leadership()  # A deposed leader is behind too.
            except RetryableError:
                self._refusal = None
            self.inconsistency = self._refusal
            if self.inconsistency is not None:
                logger.error("shard %d is inconsistent with the ledger: %s", self.shard, self.inconsistency)

    def propose_due_events(self) -> None:
        now = self._loop.time()
        if self._byte_count >= _MAX_BUFFER_BYTES or now >= self._due_time:
            self._propose_events()
        elif self._waiter_count and now < self._round_time + _BUSY_ROUND_GAP_SECONDS:
            self._loop.call_later(_BUSY_ROUND_GAP_SECONDS, self._propose_events)
        elif self._waiter_count:
            self._propose_events()

    def join_round(self) -> None:
        """Call this before a request is evaluated that will start a round."""
        self._round_time = self._loop.time()
        self._propose_events()

    @contextlib.contextmanager
    def suspend_delays(self) -> Iterator[None]:
        """For a request that waits for events."""
        self._waiter_count += 1
        try:
            yield
        finally:
            self._waiter_count -= 1

    def _propose_events(self) -> None:
        """After a refusal the events stay in the buffer, and the next read or round proposes them."""
        if self._proposed_position == self.read_position:
            return
        batch = EventBatch(self.read_position, self._events, self._read_mark)
        with contextlib.suppress(RetryableError):
            self._leadership.propose_command(encode_command(ApplyEvents(batch)))
            self.expiring_session_ids.update(
                event.session_id for event in batch.events if isinstance(event, SessionExpired)
            )
            self._proposed_position, self._due_time = self.read_position, math.inf
            self._events, self._byte_count = [], 0
