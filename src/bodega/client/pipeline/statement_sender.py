"""Tells the ledger how many records this client's source offers, for the operator's report."""

import asyncio
import contextlib
import logging

import numpy as np

from bodega.client.connection.history import HistoryVerifier
from bodega.client.pipeline.backlog import UNASKED_STAGES, Backlog, Stage
from bodega.client.pipeline.contested_records import ContestedRecords
from bodega.client.pipeline.done_sweep import DoneSweep
from bodega.client.pipeline.progress import Progress
from bodega.client.pipeline.source_loader import SourceLoader
from bodega.protocol.errors import BodegaError
from bodega.protocol.limits import MAX_REGISTER_TAGS
from bodega.protocol.records.statement_messages import StateCounts, Statement
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 3.0
_SWEEP_TIMEOUT_SECONDS = 5.0  # With the statement, it fits in the default `close_timeout_seconds`.
# Each statement is a log entry, so the interval doubles from the first value to the second.
_MIN_INTERVAL_SECONDS, _MAX_INTERVAL_SECONDS = 15.0, 1800.0


class StatementSender:
    def __init__(
        self, router: Router, backlog: Backlog, progress: Progress, loader: SourceLoader, is_withheld: bool
    ) -> None:
        self.distinct_record_count: int | None = None  # Of the whole source, once it has been counted.
        self._router = router
        self._backlog = backlog
        self._progress = progress
        self._loader = loader
        self._is_withheld = is_withheld
        self._estimated_done_count = 0  # Of the queued records that the final sweep has not reached.
        self._sent_request: StateCounts | None = None
        self._lock = asyncio.Lock()  # Keeps the statements in order.

    async def run(self) -> None:
        await self._backlog.changed.wait_until(self._create_request)
        interval_seconds = _MIN_INTERVAL_SECONDS
        while True:
            await self.send_statement()
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(2 * interval_seconds, _MAX_INTERVAL_SECONDS)

    async def send_statement(self) -> None:
        """Send nothing if the counts are unchanged. A failure delays only the report, so it is not raised."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS), self._lock:
                if (request := self._create_request()) in (None, self._sent_request):
                    return
                assert request is not None
                certificate = self._router.runtime.network.get_certificate()
                try:
                    await self._router.call_leader(StateCounts(request.statement, certificate))
                except BodegaError as error:  # Such as from a cluster whose upgrade is not finalized.
                    logger.debug("the ledger refused this source's counts: %s", error)
                else:
                    self._sent_request = request

    async def send_final_statement(self, contested: ContestedRecords, history: HistoryVerifier) -> None:
        """Call this once the client claims no more, to count the queued records that others have trained.

        Shared records are claimed last, so a client that ends early has asked about few of them.
        """
        backlog, shards = self._backlog, list(range(self._backlog.shard_count))
        if not (self._is_withheld or backlog.is_loading):
            entries = contested.remove_entries(lambda entries: np.ones(len(entries), np.bool_))
            backlog.distribute_entries(Stage.SHARED, entries)
            for shard in shards:
                while len(entries := backlog.pop_entries(Stage.FREED, shard, MAX_REGISTER_TAGS)):
                    backlog.append_entries(Stage.SHARED, shard, entries)
            sweeps = {
                stage: DoneSweep(self._router, backlog, history, lambda: True, min_done_fraction=0)
                for stage in UNASKED_STAGES
            }
            try:
                async with asyncio.timeout(_SWEEP_TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
                    for stage, sweep in sweeps.items():
                        tasks.create_task(sweep.sweep_stage(stage, shards))
            except* (TimeoutError, BodegaError) as errors:
                logger.debug("the statement's count of done records is an estimate: %r", errors.exceptions)
            for stage, sweep in sweeps.items():  # Tags are pseudorandom, so the answered shards are a sample.
                unasked_count = max(0, backlog.total_counts[stage] - sweep.answered_count + sweep.done_count)
                self._estimated_done_count += unasked_count * sweep.done_count // max(1, sweep.answered_count)
        await self.send_statement()

    def _create_request(self) -> StateCounts | None:
        """Return None until the whole source is registered, since partial counts would replace full ones."""
        backlog, loader = self._backlog, self._loader
        if self._is_withheld:
            return StateCounts(None)
        if backlog.is_loading or loader.error or not loader.kept_record_count:
            return None
        done_count = self._progress.trained_record_count + backlog.skipped_record_count
        duplicate_count = 0
        if self.distinct_record_count is not None and done_count == backlog.record_count:
            duplicate_count = done_count - self.distinct_record_count
        statement = Statement(
            loader.sketch.astype(np.dtype("<u4")).tobytes(),
            loader.kept_record_count,
            done_count + self._estimated_done_count,
            backlog.total_counts[Stage.EXCLUDED],
            duplicate_count,
        )
        return StateCounts(statement)
