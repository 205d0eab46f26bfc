"""Schedules the collection of reference cycles by time, which keeps its pauses short.

CPython schedules it by net allocations. With thousands of connections, objects are replaced without any
net growth, and each rare collection then scans all of them (journal/scale-latency.md).
"""

import asyncio
import gc
import sys
import time

from bodega.runtime.batch_interval import compute_batch_delay

_YOUNG_INTERVAL_SECONDS = 0.1
# A process that uses less than 1/N of a core collects N times less often, so no collection has more work.
_QUIET_FACTORS = (1, 5, 20)
_YOUNG_COLLECTIONS_PER_CHECK = 20
_FULL_COLLECTION_GROWTH = 1.75  # Of the allocated block count, over its minimum since the last one.


async def run_garbage_collector() -> None:
    """Replace the automatic collections until cancelled. Objects that exist now are never scanned."""
    gc.freeze()
    gc.disable()
    min_block_count = sys.getallocatedblocks()
    interval_seconds = _YOUNG_INTERVAL_SECONDS
    while True:
        for _ in range(_YOUNG_COLLECTIONS_PER_CHECK):
            start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
            # With a Raft tick, but not at the end of a batch interval, when the most objects are alive.
            await asyncio.sleep(compute_batch_delay(time.time() + _YOUNG_INTERVAL_SECONDS, interval_seconds))
            core_fraction = (time.thread_time() - start_cpu_seconds) / (time.monotonic() - start_time)
            factor = max((factor for factor in _QUIET_FACTORS if factor * core_fraction < 1), default=1)
            interval_seconds = _YOUNG_INTERVAL_SECONDS * factor
            gc.collect(0)
        block_count = sys.getallocatedblocks()
        if block_count > _FULL_COLLECTION_GROWTH * min_block_count:
            gc.collect()
            min_block_count = sys.getallocatedblocks()
        else:
            min_block_count = min(min_block_count, block_count)
