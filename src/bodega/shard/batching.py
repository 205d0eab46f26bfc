"""Collects concurrent claims into batches.

A batch shares one index lookup and one log write, and runs the claim path while its code is in the CPU
caches. A lone caller is not delayed.
"""

import asyncio
import collections
import math
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from bodega.index.kernel import WordArray
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.shard_messages import ClaimResult, ClaimTags
from bodega.shard.settings import ShardSettings

_BATCH_CLAIM_COUNT = 24
_BATCH_TAG_COUNT = 16_384
_INTERVAL_PER_ROUND_DURATION = 3
_MAX_INTERVAL_FACTOR = 2  # Of `batch_interval_seconds`.


class DoneLookup(msgspec.Struct, gc=False):
    """A claim's values in the runs of the done index. They hold until the next flush."""

    values: WordArray
    flushed_chunk_count: int


class PendingClaim(msgspec.Struct):
    """Tracked by the garbage collector: the traceback of a failed `reply` refers back to it."""

    member_number: int
    request: ClaimTags
    lookup: DoneLookup | None
    reply: asyncio.Future[ClaimResult | None]  # None if it needs a `lookup`: a batch never reads the disk.


class ClaimBatcher:
    def __init__(self, settings: ShardSettings) -> None:
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._queue: collections.deque[PendingClaim] = collections.deque()
        self._queued_tag_count = 0
        self._is_due = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._batch: list[PendingClaim] = []  # The latest one.
        self._batch_time = -math.inf
        self._interval_seconds = settings.batch_interval_seconds

    def submit_claim(
        self, member_number: int, request: ClaimTags, lookup: DoneLookup | None
    ) -> asyncio.Future[ClaimResult | None]:
        reply: asyncio.Future[ClaimResult | None] = self._loop.create_future()
        self._queue.append(PendingClaim(member_number, request, lookup, reply))
        self._queued_tag_count += len(request.tags) // TAG_BYTES
        if self._is_full():
            self._is_due.set()
        elif self._timer is None:
            is_concurrent = len(self._batch) > 1 or not all(claim.reply.done() for claim in self._batch)
            delay_seconds = self._batch_time + self._interval_seconds - self._loop.time()
            if is_concurrent and delay_seconds > 0:
                self._timer = self._loop.call_later(delay_seconds, self._is_due.set)
            else:
                self._is_due.set()
        return reply

    async def run(self, evaluate_batch: Callable[[list[PendingClaim]], Awaitable[None]]) -> None:
        """Pass on batches, one at a time, until cancelled."""
        while True:
            await self._is_due.wait()
            self._take_batch()
            self._batch[-1].reply.add_done_callback(partial(self._adjust_interval, self._batch_time))
            await evaluate_batch(self._batch)
            if self._queue:
                await asyncio.sleep(0)

    def close(self) -> None:
        for claim in (*self._batch, *self._queue):
            fail_claim(claim, OutcomeUnknownError("the shard's leader has changed"))

    def _is_full(self) -> bool:
        return len(self._queue) >= _BATCH_CLAIM_COUNT or self._queued_tag_count >= _BATCH_TAG_COUNT

    def _adjust_interval(self, batch_time: float, _reply: object) -> None:
        """Slow rounds mean busy cores or disks, which more and smaller batches would only slow further."""
        min_seconds = self._settings.batch_interval_seconds
        seconds = _INTERVAL_PER_ROUND_DURATION * (self._loop.time() - batch_time)
        self._interval_seconds = min(max(seconds, min_seconds), _MAX_INTERVAL_FACTOR * min_seconds)

    def _take_batch(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        self._batch, self._batch_time = [], self._loop.time()
        tag_count = 0
        while self._queue and tag_count < _BATCH_TAG_COUNT:
            self._batch.append(self._queue.popleft())
            tag_count += len(self._batch[-1].request.tags) // TAG_BYTES
        self._queued_tag_count -= tag_count
        if not self._queue:
            self._is_due.clear()


def fail_claim(claim: PendingClaim, error: BaseException) -> None:
    if not claim.reply.done():
        claim.reply.set_exception(error)
