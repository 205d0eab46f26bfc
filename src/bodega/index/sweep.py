"""Serves the disk reads of many bulk lookups in one pass over the runs, in the order of their keys.

Nearby buckets share a read. So a small batch costs the random reads of its lookups, a large one becomes a
sequential scan, and nothing has to choose between the two. The indexes of one kind in a process sweep one at
a time, so the slower the disk is, the larger their batches grow (journal/registration-sweep.md).
"""

import asyncio
import contextlib
import math
from collections.abc import Coroutine
from typing import Any, TypeAlias

import numpy as np

from bodega.index.cold_reader import ColdReader
from bodega.index.direct_reader import IntegerArray
from bodega.index.kernel import WordArray, view_read_only
from bodega.index.resources import RangeReader
from bodega.index.run_set import RunSet
from bodega.index.run_store import RunStore
from bodega.protocol.errors import NotLeaderError, RequestRefusedError
from bodega.protocol.records.tags import TagArray
from bodega.runtime.scheduler import Scheduler

# A batch is due when no lookup has joined it for an interval that grows with the number of joining members.
_IDLE_SECONDS_PER_MEMBER, _MAX_IDLE_SECONDS = 0.03, 3.0
_DELAY_SECONDS_PER_MEMBER, _MAX_DELAY_SECONDS = 0.75, 30.0  # It is also due this long after its first lookup.
_DENSE_BYTES_PER_TAG = 1024  # And at once when it has a tag per this many bytes of buckets.
_STEP_TAG_COUNT = 2048
_STEP_TIMEOUT_SECONDS = 15.0  # A read that hangs must not block the sweeps of other shards.
_READ_BYTES_PER_STEP_BYTE, _STEP_BYTES_PER_READ = 64, 128  # A step's cost, in bytes of a registration.
_MAX_PAUSE_RATIO = 10.0  # A step waits for the scheduler for at most this multiple of its duration.

_Batch: TypeAlias = dict[asyncio.Future[WordArray | None], TagArray]  # The tags of each pending result.


class _Sweep:
    """The blocking part of one pass. Only one thread at a time uses it."""

    def __init__(self, run_set: RunSet, tag_arrays: list[TagArray]) -> None:
        self._run_set = run_set
        self._tags = view_read_only(np.concatenate(tag_arrays))
        self.remaining_rows: IntegerArray = run_set.compute_keys(self._tags).argsort()
        self.values = np.zeros(len(self._tags), np.uint64)
        self.read_count = self.read_bytes = 0  # Of the last step.

    def read_step(self, reader: RangeReader) -> None:
        rows, self.remaining_rows = np.split(self.remaining_rows, [_STEP_TAG_COUNT])
        tags, values = view_read_only(self._tags.take(rows, axis=0)), np.zeros(len(rows), np.uint64)
        self.read_count, self.read_bytes = self._run_set.read_sorted_values(tags, values, reader)
        self.values[rows] = values


class Sweeper:
    """One per index. `lock` is shared with the other indexes of its kind in the process."""

    def __init__(
        self, store: RunStore, cold_reader: ColdReader, scheduler: Scheduler, lock: asyncio.Lock
    ) -> None:
        self._store = store
        self._cold_reader = cold_reader
        self._scheduler = scheduler
        self._lock = lock
        self._next_batch: _Batch | None = None
        self._idle_time = self._deadline = 0.0
        self._tag_count = 0
        self._is_dense = asyncio.Event()
        self._tasks: dict[asyncio.Task[None], _Batch] = {}

    async def lookup_values(self, tags: TagArray, member_count: int) -> WordArray | None:
        """Return the values in all runs of some moment during the call, or None if a filter is not loaded.

        `member_count` members are joining, and may add lookups to the batch.
        """
        loop = asyncio.get_running_loop()
        if (batch := self._next_batch) is None:
            batch = self._next_batch = {}
            self._tag_count, self._is_dense = 0, asyncio.Event()
            self._deadline = loop.time() + min(_MAX_DELAY_SECONDS, _DELAY_SECONDS_PER_MEMBER * member_count)
            self._start_task(self._serve_batch(batch), batch)
        result: asyncio.Future[WordArray | None] = loop.create_future()
        batch[result] = tags
        self._idle_time = loop.time() + min(_MAX_IDLE_SECONDS, _IDLE_SECONDS_PER_MEMBER * (member_count - 1))
        self._tag_count += len(tags)
        if _DENSE_BYTES_PER_TAG * self._tag_count >= sum(
            run.bucket_bytes for run in self._store.run_set.runs
        ):
            self._is_dense.set()
        try:
            return await result
        finally:
            del batch[result]

    def cancel_sweeps(self) -> None:
        self._next_batch = None
        for task, batch in self._tasks.items():
            task.cancel()
            _fail_lookups(batch, NotLeaderError("the lookups in the index were disabled during a sweep"))

    async def wait_until_idle(self) -> None:
        if self._tasks:
            await asyncio.wait(self._tasks)

    def _start_task(self, coroutine: Coroutine[Any, Any, None], batch: _Batch) -> asyncio.Task[None]:
        """An exception of the task is raised by the lookups of `batch`."""

        def finish_task(task: asyncio.Task[None]) -> None:
            del self._tasks[task]
            if not task.cancelled() and (error := task.exception()):
                _fail_lookups(batch, error)

        task = asyncio.create_task(coroutine)
        self._tasks[task] = batch
        task.add_done_callback(finish_task)
        return task

    async def _serve_batch(self, batch: _Batch) -> None:
        due_time = -math.inf
        while not self._is_dense.is_set() and due_time < min(self._idle_time, self._deadline):
            due_time = min(self._idle_time, self._deadline)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(due_time):
                    await self._is_dense.wait()
        async with self._lock:
            self._next_batch = None
            lookups, values = batch.copy(), None
            if lookups and self._store.run_set.is_loaded:
                values = await self._sweep_runs(list(lookups.values()))
        stop = 0
        for result, tags in lookups.items():
            start, stop = stop, stop + len(tags)
            with contextlib.suppress(asyncio.InvalidStateError):  # Its caller was cancelled.
                result.set_result(None if values is None else values[start:stop])

    async def _sweep_runs(self, tag_arrays: list[TagArray]) -> WordArray:
        loop, counters = asyncio.get_running_loop(), self._store.counters
        sweep = await self._store.workers.run_function(_Sweep, self._store.run_set, tag_arrays)
        counters["sweep_count"] += 1
        while True:
            start_time = loop.time()
            # After a timeout the step keeps its reader slot, which bounds the threads that a disk can block.
            step = self._start_task(self._cold_reader.run_with_reader(sweep.read_step, 0, is_bulk=True), {})
            await asyncio.wait([step], timeout=_STEP_TIMEOUT_SECONDS)
            if not step.done():
                raise RequestRefusedError(
                    f"a read of the index took over {_STEP_TIMEOUT_SECONDS:g} s", retry_after_seconds=1.0
                )
            step.result()
            counters.update(disk_read_count=sweep.read_count, swept_bytes=sweep.read_bytes)
            if not len(sweep.remaining_rows):
                return sweep.values
            await self._scheduler.wait_for_maintenance_step(
                sweep.read_bytes // _READ_BYTES_PER_STEP_BYTE + _STEP_BYTES_PER_READ * sweep.read_count,
                _MAX_PAUSE_RATIO * (loop.time() - start_time),
            )


def _fail_lookups(batch: _Batch, error: BaseException) -> None:
    for result in batch:
        if not result.done():
            result.set_exception(error)
