"""Spreads a pass over a large model across a few cores. The functions must release the GIL."""

import os
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

ItemT = TypeVar("ItemT")

_MAX_THREAD_COUNT = 4  # More would wait for the GIL or for memory.
_MIN_BYTES_PER_THREAD = 32 * 2**20  # With less, threads add a third to the CPU time and save a few ms.


def call_in_threads(function: Callable[[ItemT], object], items: Iterable[ItemT], byte_count: int) -> None:
    """Call `function` with each of `items`, which have `byte_count` bytes in all, and are taken lazily.

    After an exception no further call starts, and it is raised once the running ones have returned.
    """
    iterator, lock, has_failed = iter(items), threading.Lock(), False

    def process_items() -> None:
        nonlocal has_failed
        try:
            while not has_failed:
                with lock:
                    item = next(iterator, None)
                if item is None:
                    return
                function(item)
        except BaseException:
            has_failed = True
            raise

    thread_count = min(_MAX_THREAD_COUNT, byte_count // _MIN_BYTES_PER_THREAD, len(os.sched_getaffinity(0)))
    if thread_count < 2:
        process_items()
        return
    with ThreadPoolExecutor(thread_count - 1, "bodega-codec") as executor:
        futures = [executor.submit(process_items) for _ in range(thread_count - 1)]
        process_items()
    for future in futures:
        future.result()
