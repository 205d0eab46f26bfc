"""Collects concurrent claims into batches.

A batch shares one index lookup and one log write, and runs the claim path while its code is in the CPU
caches. A lone caller is not delayed.
"""

import asyncio
import collections
import math
from collections.abc import Awaitable, Callable

import msgspec

from bodega.index.kernel import WordArray
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.shard_messages import ClaimResult, ClaimTags
from bodega.protocol.tags import TAG_BYTES
from bodega.shard.settings import ShardSettings

_BATCH_CLAIM_COUNT = 24
_BATCH_TAG_COUNT = 16_384
# After this many overlapping batches, one waits for the previous one, for at most two intervals.
_SATURATION_BATCH_COUNT = 2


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
        self._overlap_count = 0  # Consecutive batches that were due before the previous one was answered.

    def submit_claim(
        self, member_number: int, request: ClaimTags, lookup: DoneLookup | None
    ) -> asyncio.Future[ClaimResult | None]:
        reply: asyncio.Future[ClaimResult | None] = self._loop.create_future()
        self._queue.append(PendingClaim(member_number, request, lookup, reply))
        self._queued_tag_count += len(request.tags) // TAG_BYTES
        settings = self._settings
        if self._is_full():
            self._is_due.set()
        elif self._timer is None:
            is_concurrent = len(self._batch) > 1 or not all(claim.reply.done() for claim in self._batch)
            delay_seconds = self._batch_time + settings.batch_interval_seconds - self._loop.time()
            if is_concurrent and delay_seconds > 0:
                self._timer = self._loop.call_later(delay_seconds, self._is_due.set)
            else:
                self._is_due.set()
        return reply

    async def run(self, evaluate_batch: Callable[[list[PendingClaim]], Awaitable[None]]) -> None:
        """Pass on batches, one at a time, until cancelled."""
        while True:
            await self._is_due.wait()
            await self._wait_while_saturated()
            self._take_batch()
            await evaluate_batch(self._batch)
            if self._queue:
                await asyncio.sleep(0)

    def close(self) -> None:
        for claim in (*self._batch, *self._queue):
            fail_claim(claim, OutcomeUnknownError("the shard's leader has changed"))

    def _is_full(self) -> bool:
        return len(self._queue) >= _BATCH_CLAIM_COUNT or self._queued_tag_count >= _BATCH_TAG_COUNT

    async def _wait_while_saturated(self) -> None:
        """If batches keep outlasting the interval, more of them would only queue behind each other."""
        if not self._batch or self._batch[-1].reply.done():
            self._overlap_count = 0
            return
        self._overlap_count += 1
        settings = self._settings
        if self._overlap_count >= _SATURATION_BATCH_COUNT and not self._is_full():
            deadline = self._batch_time + 2 * settings.batch_interval_seconds
            await asyncio.wait([self._batch[-1].reply], timeout=deadline - self._loop.time())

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
