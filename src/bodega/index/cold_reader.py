"""Runs the reads of lookups that miss the page cache in worker threads, a bounded number at a time."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable

from bodega.index.buffered_reader import BufferedReader
from bodega.index.direct_reader import DirectReader
from bodega.index.manifest import IndexSettings
from bodega.index.page_cache import ResidencySampler
from bodega.index.resources import IndexResources, RangeReader
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import WorkerThreads


class ColdReader:
    def __init__(
        self,
        workers: WorkerThreads,
        counters: Counter[str],
        settings: IndexSettings,
        resources: IndexResources,
        disk: Disk,
    ) -> None:
        self.sampler = ResidencySampler()
        self.gather_reader = resources.gather_reader
        self.cached_reader = BufferedReader(is_cached=True)  # Only for the event loop.
        self._reader_type = DirectReader if settings.direct_reads else BufferedReader
        self._workers = workers
        self._counters = counters
        self._disk = disk
        self._idle_readers = resources.idle_readers[self._reader_type]
        self._reader_slots = asyncio.Semaphore(settings.max_read_batch_count)
        self._bulk_slots = asyncio.Semaphore(max(1, settings.max_read_batch_count // 2))

    async def run_with_reader(
        self, function: Callable[[RangeReader], None], read_count: int, is_bulk: bool
    ) -> None:
        """Bulk reads get half of the slots, so a claim or a takeover never waits for a join's queue."""
        self._counters["disk_read_count"] += read_count
        async with self._bulk_slots if is_bulk else contextlib.nullcontext(), self._reader_slots:
            if self._idle_readers:
                reader = self._idle_readers.pop()
            else:
                reader = await self._workers.run_function(self._reader_type)
            reader.report_progress = self._disk.count_completed_read  # A long batch is not hung.
            with self._disk.track_read():
                await self._workers.run_function(function, reader)
            self._idle_readers.append(reader)  # Not after an error or a cancellation.
