"""Copies a shard's events from the ledger into the shard's own log."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable

from bodega.protocol.errors import BodegaError, RetryableError
from bodega.protocol.ledger_messages import EventBatch, ReadEvents
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Progress
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_HEDGE_DELAY_SECONDS = 0.25  # Shards are few, so they can look for a new leader sooner than clients do.
# For this long after the feed was stale, the ledger's followers may relay it. Resigning does not help if the
# ledger's leader is cut off from a majority of the shard (journal/independent-check.md).
_RELAY_SECONDS = 300.0


class LedgerFeed:
    """Outlives terms of leadership, so that the resignation timeout backs off across them."""

    def __init__(self, router: Router, shard: int, shard_count: int, settings: ShardSettings) -> None:
        self._router = router
        self._shard = shard
        self._settings = settings
        self._interval_seconds = max(
            settings.feed_interval_seconds, shard_count / settings.max_feed_polls_per_second
        )
        self._stale_seconds = settings.min_stale_feed_seconds
        self._relay_end_time = -math.inf

    async def run(
        self,
        progress: Progress,
        commit_batch: Callable[[EventBatch], Awaitable[object]],
        resign_leadership: Callable[[], None],
    ) -> None:
        """Follow the ledger until cancelled. `commit_batch` advances `progress`."""
        settings = self._settings
        loop = asyncio.get_running_loop()
        commit_time = loop.time()
        while True:
            poll_time = loop.time()
            batch = await self._read_batch(progress.ledger_position)
            if batch is None:
                resign_leadership()
            elif batch.ledger_position > progress.ledger_position and (
                batch.events or loop.time() - commit_time >= settings.position_commit_seconds
            ):
                try:
                    await commit_batch(batch)
                    commit_time = loop.time()
                except RetryableError as error:
                    logger.debug("shard %d could not commit ledger events: %s", self._shard, error)
            await asyncio.sleep(max(0.0, poll_time + self._interval_seconds - loop.time()))

    async def _read_batch(self, position: int) -> EventBatch | None:
        """Return None if the ledger gave no batch within the staleness timeout."""
        settings = self._settings
        loop = asyncio.get_running_loop()
        deadline = loop.time() + self._stale_seconds
        try:
            batch = await self._router.call_leader(
                ReadEvents(
                    self._shard, position, settings.feed_wait_seconds, loop.time() < self._relay_end_time
                ),
                self._stale_seconds,
                _HEDGE_DELAY_SECONDS,
            )
        except BodegaError as error:
            logger.warning("shard %d resigns because its ledger feed is stale: %s", self._shard, error)
            await asyncio.sleep(max(0.0, deadline - loop.time()))
            self._stale_seconds = min(2 * self._stale_seconds, settings.max_stale_feed_seconds)
            self._relay_end_time = loop.time() + _RELAY_SECONDS
            return None
        self._stale_seconds = settings.min_stale_feed_seconds
        return batch
