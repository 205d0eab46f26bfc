"""Decides which reads of a lookup need the disk, and performs them in worker threads."""

import asyncio
from collections import Counter
from collections.abc import Callable

from bodega.index.direct_reader import DirectReader
from bodega.index.page_cache import ExtentArray, ResidencySampler, read_extents
from bodega.index.worker_threads import WorkerThreads

_MAX_DIRECT_READER_COUNT = 4


class ColdReader:
    def __init__(self, workers: WorkerThreads, counters: Counter[str], direct_reads: bool) -> None:
        self.direct_reads = direct_reads
        self.sampler = ResidencySampler()
        self._workers = workers
        self._counters = counters
        self._idle_readers: list[DirectReader] = []
        self._reader_slots = asyncio.Semaphore(_MAX_DIRECT_READER_COUNT)

    async def ensure_cached(self, extents: ExtentArray, owner: object) -> None:
        """The thread keeps `owner`, and so the mappings, alive even if this task is cancelled."""
        uncached = self.sampler.find_uncached(extents)
        if len(uncached):
            self._counters["disk_read_count"] += len(uncached)
            await self._workers.run_function(lambda _: read_extents(uncached), owner)

    async def run_with_reader(self, function: Callable[[DirectReader], None], read_count: int) -> None:
        self._counters["disk_read_count"] += read_count
        async with self._reader_slots:
            if self._idle_readers:
                reader = self._idle_readers.pop()
            else:
                reader = await self._workers.run_function(DirectReader)
            await self._workers.run_function(function, reader)
            self._idle_readers.append(reader)  # Not after an error or a cancellation.

    async def close(self) -> None:
        if self._idle_readers:
            readers, self._idle_readers = self._idle_readers, []
            await self._workers.run_function(readers.clear)
