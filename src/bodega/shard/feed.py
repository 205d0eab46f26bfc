"""Copies a shard's events from the ledger into the shard's own log."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from bodega.protocol.errors import BodegaError, ConflictError, HistoryLostError, RetryableError
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import EventBatch, ReadEvents
from bodega.raft.interface import Leadership
from bodega.shard.feed_reader import FeedReader
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Progress
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_ERROR_RETRY_SECONDS = 1.0


class LedgerFeed:
    def __init__(self, router: Router, shard: int, shard_count: int, settings: ShardSettings) -> None:
        self._reader = FeedReader(router)
        self._shard = shard
        self._settings = settings
        self._interval_seconds = max(
            settings.feed_interval_seconds, shard_count / settings.max_feed_polls_per_second
        )
        self.mark: HistoryMark | None = None  # The ledger's newest; None until it has answered in this term.
        self.has_caught_up = False  # In this term, the shard has applied a batch of the ledger.
        self.inconsistency: ConflictError | HistoryLostError | None = None

    def reset_term_state(self) -> None:
        self.mark, self.has_caught_up, self.inconsistency = None, False, None

    async def run(
        self,
        progress: Progress,
        commit_batch: Callable[[EventBatch], Awaitable[object]],
        leadership: Leadership,
    ) -> None:
        """Follow the ledger until cancelled or found inconsistent. `commit_batch` advances `progress`."""
        settings = self._settings
        loop = asyncio.get_running_loop()
        commit_time = loop.time()
        while True:
            poll_time = loop.time()
            try:
                batch = await self._read_batch(progress)
                self.mark = batch.mark
                if batch.ledger_position > progress.ledger_position and (
                    batch.events or loop.time() - commit_time >= settings.position_commit_seconds
                ):
                    await commit_batch(batch)
                    commit_time = loop.time()
                self.has_caught_up = True
            except (ConflictError, HistoryLostError) as error:
                with contextlib.suppress(RetryableError):
                    await leadership.confirm_leadership()  # A deposed leader is behind too.
                    logger.error("shard %d is inconsistent with the ledger: %s", self._shard, error)
                    self.inconsistency = error
                    return
            except RetryableError as error:
                logger.debug("shard %d could not read or commit ledger events: %s", self._shard, error)
            except BodegaError as error:
                logger.warning("the ledger refuses the feed of shard %d: %s", self._shard, error)
                await asyncio.sleep(_ERROR_RETRY_SECONDS)
            await asyncio.sleep(max(0.0, poll_time + self._interval_seconds - loop.time()))

    async def _read_batch(self, progress: Progress) -> EventBatch:
        wait_seconds = self._settings.feed_wait_seconds if self.mark else 0.0
        return await self._reader.read_events(
            ReadEvents(self._shard, progress.ledger_position, wait_seconds, mark=progress.mark)
        )
