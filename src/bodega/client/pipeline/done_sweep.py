"""Removes queued records that have become done, at the rate of registration.

A claim must be small, because all of its tags may be granted. A repeated registration grants nothing, so it
can be large, and many can be in flight (journal/moving-claims.md).
"""

import asyncio
from collections.abc import Callable

import numpy as np

from bodega.client.connection.history import HistoryVerifier
from bodega.client.pipeline.backlog import Backlog, Stage, sort_by_tag
from bodega.client.pipeline.indexed_queues import QueuedBatch
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.limits import MAX_REGISTER_TAGS
from bodega.protocol.shard_messages import RegisterTags, Sharing
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.router import Router

# A sweep starts and continues at this fraction of done tags. The others are sent twice, for their claims.
_MIN_DONE_FRACTION = 7 / 8
_MIN_SAMPLE_TAG_COUNT = 64
_MAX_CALL_COUNT = 16
_ADDED_CALLS_PER_ANSWER = 3


class DoneSweep:
    """It runs ahead of the claims, in their order, while `is_short_of_records` returns True."""

    def __init__(
        self,
        router: Router,
        backlog: Backlog,
        history: HistoryVerifier,
        is_short_of_records: Callable[[], bool],
        min_done_fraction: float = _MIN_DONE_FRACTION,
    ) -> None:
        self.answered_count = self.done_count = 0  # Of the tags of all its requests.
        self._min_done_fraction = min_done_fraction
        self._router = router
        self._backlog = backlog
        self._history = history
        self._is_short_of_records = is_short_of_records
        self._stage: Stage | None = None  # Of the sweep that is due or running.
        self._call_count = 0
        self._max_call_count = 0  # It is 0 once an answer has ended the sweep.

    def record_claim(self, stage: Stage, tag_count: int, done_count: int) -> None:
        """`stage` is UNIQUE or SHARED."""
        is_mostly_done = (
            tag_count >= _MIN_SAMPLE_TAG_COUNT and done_count >= self._min_done_fraction * tag_count
        )
        if is_mostly_done and self._stage is None:
            self._stage = stage

    async def run(self, list_next_shards: Callable[[], list[int]]) -> None:
        while True:
            await self._backlog.changed.wait_until(lambda: self._stage is not None)
            await self.sweep_stage(self._stage or Stage.SHARED, list_next_shards())
            self._stage = None

    async def sweep_stage(self, stage: Stage, shards: list[int]) -> None:
        async with asyncio.TaskGroup() as calls:
            await self._start_calls(calls, stage, shards)

    async def _start_calls(self, calls: asyncio.TaskGroup, stage: Stage, shards: list[int]) -> None:
        self._max_call_count = 1
        for shard in shards:
            for batch in self._backlog.iter_unasked_batches(stage, shard, MAX_REGISTER_TAGS):
                if not (self._max_call_count and self._is_short_of_records()):
                    return
                self._call_count += 1
                calls.create_task(self._remove_done_entries(stage, shard, batch))
                await self._backlog.changed.wait_until(
                    lambda: self._call_count < self._max_call_count or not self._max_call_count
                )

    async def _remove_done_entries(self, stage: Stage, shard: int, batch: QueuedBatch) -> None:
        order = sort_by_tag(batch.entries)
        tags = batch.entries["tag"].take(order, axis=0)
        is_done = np.zeros(len(order), np.bool_)
        try:
            request = RegisterTags(shard, tags.tobytes(), report_exclusions=True)
            result = await self._router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
        except OutcomeUnknownError:
            pass  # The sweep ends, and a later one starts at a shard that has answered a claim.
        else:
            self._history.observe_mark(result.mark)
            is_done[order] = np.frombuffer(result.sharing, np.uint8) == Sharing.DONE.value
            self.answered_count += len(is_done)
        self._call_count -= 1
        self.done_count += (done_count := int(np.count_nonzero(is_done)))
        if self._max_call_count and done_count >= self._min_done_fraction * len(is_done):
            self._max_call_count = min(self._max_call_count + _ADDED_CALLS_PER_ANSWER, _MAX_CALL_COUNT)
        else:
            self._max_call_count = 0
        self._backlog.skip_done_entries(stage, shard, batch, is_done)
