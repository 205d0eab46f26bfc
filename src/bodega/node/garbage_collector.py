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
_QUIET_FACTOR = 5  # A process that uses less than 1/5 of a core collects 5 times less often.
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
            start_cpu_seconds = time.thread_time()
            # With a Raft tick, but not at the end of a batch interval, when the most objects are alive.
            await asyncio.sleep(compute_batch_delay(time.time() + _YOUNG_INTERVAL_SECONDS, interval_seconds))
            is_quiet = _QUIET_FACTOR * (time.thread_time() - start_cpu_seconds) < interval_seconds
            interval_seconds = _YOUNG_INTERVAL_SECONDS * (_QUIET_FACTOR if is_quiet else 1)
            gc.collect(0)
        block_count = sys.getallocatedblocks()
        if block_count > _FULL_COLLECTION_GROWTH * min_block_count:
            gc.collect()
            min_block_count = sys.getallocatedblocks()
        else:
            min_block_count = min(min_block_count, block_count)
