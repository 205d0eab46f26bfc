"""Schedules the collection of reference cycles by time, which keeps its pauses short.

CPython schedules it by net allocations. With thousands of connections, objects are replaced without any
net growth, and each rare collection then scans all of them (journal/scale-latency.md).
"""

import asyncio
import gc
import sys

_YOUNG_INTERVAL_SECONDS = 0.1
_YOUNG_COLLECTIONS_PER_CHECK = 20
_FULL_COLLECTION_GROWTH = 1.75  # Of the allocated block count, over its minimum since the last one.


async def run_garbage_collector() -> None:
    """Replace the automatic collections until cancelled. Objects that exist now are never scanned."""
    gc.freeze()
    gc.disable()
    min_block_count = sys.getallocatedblocks()
    while True:
        for _ in range(_YOUNG_COLLECTIONS_PER_CHECK):
            await asyncio.sleep(_YOUNG_INTERVAL_SECONDS)
            gc.collect(0)
        block_count = sys.getallocatedblocks()
        if block_count > _FULL_COLLECTION_GROWTH * min_block_count:
            gc.collect()
            min_block_count = sys.getallocatedblocks()
        else:
            min_block_count = min(min_block_count, block_count)
