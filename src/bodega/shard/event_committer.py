"""Lets ledger events share a round of replication with the next claim or registration.

A round costs the three replicas about as much as 3,000 tags do, whatever it carries. Every shard hears of
every session, and a busy one of an update or two for each claim, so rounds of their own would double the cost
of a crowd (journal/registry-cost.md). Acceptance and expiry are final, so a shard may learn them late.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator
from typing import Any

from bodega.protocol.errors import RetryableError
from bodega.protocol.ledger_messages import EventBatch, SessionExpired
from bodega.raft.interface import Leadership
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.state import ApplyEvents, encode_command

_MAX_DELAY_SECONDS = 0.5  # The feed is not read meanwhile, so this also delays a takeover.
_MAX_ROUND_AGE_SECONDS = 2.0  # A shard without a round for this long expects none.


class EventCommitter:
    """Lives for one term of leadership. `holds_claims` tells whether a session id has open claims."""

    def __init__(self, leadership: Leadership, holds_claims: Callable[[int], bool]) -> None:
        self.expiring_session_ids: set[int] = set()  # Their expiry is in the log but not applied.
        self._leadership = leadership
        self._holds_claims = holds_claims
        self._loop = asyncio.get_running_loop()
        self._delayed_batch: EventBatch | None = None
        self._commit: asyncio.Future[Any] | None = None  # Of the delayed batch.
        self._signal = ChangeSignal()
        self._round_time = -math.inf
        self._waiter_count = 0

    async def commit_events(self, batch: EventBatch) -> None:
        """Return once `batch` is applied. One call at a time."""
        self._commit = None
        frees_tags = any(
            isinstance(e, SessionExpired) and self._holds_claims(e.session_id) for e in batch.events
        )
        if not frees_tags and self._loop.time() < self._round_time + _MAX_ROUND_AGE_SECONDS:
            self._delayed_batch = batch
            await self._signal.wait_until(lambda: self._commit or self._waiter_count, _MAX_DELAY_SECONDS)
            self._delayed_batch = None
        await (self._commit or self._propose_batch(batch))

    def join_round(self) -> None:
        """Call this before a request is evaluated that will start a round."""
        self._round_time = self._loop.time()
        if self._delayed_batch is not None and self._commit is None:
            with contextlib.suppress(RetryableError):  # `commit_events` then tries by itself.
                self._commit = self._propose_batch(self._delayed_batch)
                self._signal.notify_waiters()

    @contextlib.contextmanager
    def suspend_delays(self) -> Iterator[None]:
        """For a request that waits for events."""
        self._waiter_count += 1
        self._signal.notify_waiters()
        try:
            yield
        finally:
            self._waiter_count -= 1

    def _propose_batch(self, batch: EventBatch) -> asyncio.Future[Any]:
        commit = self._leadership.propose_command(encode_command(ApplyEvents(batch)))
        self.expiring_session_ids.update(e.session_id for e in batch.events if isinstance(e, SessionExpired))
        return commit
