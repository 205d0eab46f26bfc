"""Finds the queued records whose tags overflowed a shard's list of freed tags before the client read them.

The shard has only a Bloom filter of those, which no index can answer, so its queues are read once. That
happens only after millions of tags were freed on that shard.
"""

import asyncio
from collections.abc import Callable, Iterator

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import UNASKED_STAGES, Backlog, create_entries, sort_by_tag
from bodega.client.pipeline.record_queue import Entries, RecordQueue
from bodega.protocol.errors import RetryableError
from bodega.protocol.limits import FILTER_PAGE_COUNT, MAX_CLAIM_TAGS
from bodega.protocol.overflow_filter import FILTER_BYTES, match_filter
from bodega.protocol.shard_messages import LookUpTags, ReadOverflowFilter
from bodega.protocol.tags import TAG_BYTES, TagArray, compute_fingerprints
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.runtime.tasks import run_blocking, run_subtask, unwrap_exception_group
from bodega.transport.member_router import MemberRouter

_MAX_UNFILTERED_RECORD_COUNT = FILTER_BYTES // TAG_BYTES  # More tags are larger than the filter.
# Each running lookup holds a filter. Together they have this many pages in flight: 8 s on a link of 1 Mbit/s.
_MAX_RUNNING_LOOKUP_COUNT = 16
_RETRY_DELAY_SECONDS = 0.5
# While the source is loading, a lookup is repeated for a shard's default retention time.
_REPEAT_INTERVAL_SECONDS, _RETENTION_SECONDS = 10.0, 120.0


class OverflowLookups:
    """Runs one task per shard, and passes each shard and the fingerprints found to `on_freed`."""

    def __init__(
        self, router: MemberRouter, backlog: Backlog, on_freed: Callable[[int, bytes], None]
    ) -> None:
        self._router = router
        self._backlog = backlog
        self._on_freed = on_freed
        self._due_shards: set[int] = set()
        self._started_shards: set[int] = set()  # Those that have a task.
        self._gap_times: dict[int, float] = {}  # By shard: when its latest gap was reported.
        self._semaphore = asyncio.Semaphore(_MAX_RUNNING_LOOKUP_COUNT)
        self._downloading_shards: list[int] = []
        self._step_lock = asyncio.Lock()  # Bounds the memory. It is never held during a call.

    def record_gap(self, shard: int) -> None:
        self._gap_times[shard] = asyncio.get_running_loop().time()
        self._due_shards.add(shard)
        self._backlog.changed.notify_waiters()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._backlog.changed.wait_until(lambda: not self._due_shards <= self._started_shards)
                for shard in sorted(self._due_shards - self._started_shards):
                    self._started_shards.add(shard)
                    tasks.create_task(self._run_shard_lookups(shard))

    async def _run_shard_lookups(self, shard: int) -> None:
        backlog = self._backlog
        while shard in self._due_shards:
            self._due_shards.remove(shard)
            was_loading = backlog.is_loading
            if not await self._try_lookup(shard):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                self._due_shards.add(shard)
            elif was_loading:
                gap_age_seconds = asyncio.get_running_loop().time() - self._gap_times[shard]
                await backlog.changed.wait_until(
                    lambda: not backlog.is_loading or shard in self._due_shards,
                    _REPEAT_INTERVAL_SECONDS if gap_age_seconds < _RETENTION_SECONDS else None,
                )
                self._due_shards.add(shard)
        self._started_shards.remove(shard)

    async def _try_lookup(self, shard: int) -> bool:
        async with self._semaphore:
            try:
                await self._look_up_queued_records(shard)
            except RetryableError:
                return False
        return True

    async def _look_up_queued_records(self, shard: int) -> None:
        overflow_filter = None
        if self._backlog.counts[UNASKED_STAGES, shard].sum() > _MAX_UNFILTERED_RECORD_COUNT:
            overflow_filter = await run_subtask(self._fetch_filter(shard))
            if len(overflow_filter) < FILTER_BYTES:  # Its retention time has passed.
                return
        steps = self._backlog.iter_unasked_tags(shard)
        matches = RecordQueue(self._backlog.store)  # A saturated filter matches all records.
        try:
            while await self._match_next_step(steps, overflow_filter, matches):
                while len(matches) >= MAX_CLAIM_TAGS:
                    await self._look_up_entries(shard, matches.pop_entries(MAX_CLAIM_TAGS))
            if len(matches):
                await self._look_up_entries(shard, matches.pop_entries(MAX_CLAIM_TAGS))
        finally:
            while len(matches):
                matches.pop_entries(MAX_CLAIM_TAGS)

    async def _match_next_step(
        self,
        steps: Iterator[tuple[TagArray, npt.NDArray[np.bool_]]],
        overflow_filter: bytes | None,
        matches: RecordQueue,
    ) -> bool:
        """Return False if `steps` is exhausted."""
        async with self._step_lock:
            if step := next(steps, None):
                matches.append_entries(await run_blocking(_select_entries, *step, overflow_filter))
            return step is not None

    async def _look_up_entries(self, shard: int, entries: Entries) -> None:
        tags = entries["tag"].take(sort_by_tag(entries), axis=0)
        result = await self._router.call_leader(LookUpTags(shard, tags.tobytes()), QUERY_TIMEOUT_SECONDS)
        freed_indexes = np.flatnonzero(np.frombuffer(result.freed_flags, np.uint8))
        self._on_freed(shard, compute_fingerprints(tags).take(freed_indexes).tobytes())

    async def _fetch_filter(self, shard: int) -> bytes:
        async def fetch_page(page_index: int) -> bytes:
            request = ReadOverflowFilter(shard, page_index)
            return (await self._router.call_leader(request, QUERY_TIMEOUT_SECONDS)).data

        pages: list[asyncio.Task[bytes]] = []
        (shards := self._downloading_shards).append(shard)
        try:
            while remaining_indexes := range(len(pages), FILTER_PAGE_COUNT):
                # The oldest download gets most of the bandwidth, so that its scan overlaps the others.
                page_count = _MAX_RUNNING_LOOKUP_COUNT + 1 - len(shards) if shard == shards[0] else 1
                with unwrap_exception_group():
                    async with asyncio.TaskGroup() as tasks:
                        pages += [
                            tasks.create_task(fetch_page(index)) for index in remaining_indexes[:page_count]
                        ]
        finally:
            shards.remove(shard)
        return b"".join(page.result() for page in pages)


def _select_entries(
    tags: TagArray, is_queued: npt.NDArray[np.bool_], overflow_filter: bytes | None
) -> Entries:
    if overflow_filter:
        is_queued &= match_filter(overflow_filter, tags)
    return create_entries(tags[is_queued.nonzero()], 0)
