"""Moves the memory that a server process has filled since its start to huge pages, once.

A server sleeps between small requests, so most of them start with an empty TLB, and a miss is expensive in
a virtual machine. Huge pages at allocation would stall the event loop at every fault, so only memory that
is already in use moves, in a thread and one page at a time (journal/idle-cost.md).
"""

import asyncio
import contextlib
import ctypes
import itertools
import mmap
from collections.abc import Iterator
from pathlib import Path

HUGE_PAGE_BYTES = 2**21

_SETTING_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_MADV_COLLAPSE = 25  # Since Linux 6.1. Earlier kernels refuse it.
_START_DELAY_SECONDS = 30.0  # By then the process has imported its modules, and has recovered.
_PAGE_INTERVAL_SECONDS = 0.1  # A host may take 20 ms to back a page, and its old ones are locked meanwhile.
_MAX_PAGE_COUNT = 128  # The interpreter's objects are in the oldest memory; an index gains nothing.
_MIN_RESIDENT_FRACTION = 0.875  # The rest of a huge page adds to the process's memory.


async def move_heap_to_huge_pages() -> None:
    await asyncio.sleep(_START_DELAY_SECONDS)
    with contextlib.suppress(OSError):  # The system has no transparent huge pages.
        if "[never]" in _SETTING_PATH.read_text():
            return
        libc = ctypes.CDLL(None)
        for address in await asyncio.to_thread(list_resident_ranges):
            # It changes no content, so it is harmless if the range has been unmapped or reused meanwhile.
            arguments = ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES), _MADV_COLLAPSE
            await asyncio.to_thread(libc.madvise, *arguments)
            await asyncio.sleep(_PAGE_INTERVAL_SECONDS)


def list_resident_ranges() -> list[int]:
    """Return the addresses of the oldest ranges of HUGE_PAGE_BYTES that are anonymous and mostly resident."""
    libc = ctypes.CDLL(None)
    page_flags = ctypes.create_string_buffer(HUGE_PAGE_BYTES // mmap.PAGESIZE)

    def is_resident(address: int) -> bool:
        if libc.mincore(ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES), page_flags):
            return False
        return page_flags.raw.count(1) >= _MIN_RESIDENT_FRACTION * len(page_flags)

    # The heap grows upward, and new mappings are placed below the older ones.
    heap = filter(is_resident, _iter_ranges(["[heap]"]))
    mappings = filter(is_resident, reversed(list(_iter_ranges([]))))
    return [address for part in (mappings, heap) for address in itertools.islice(part, _MAX_PAGE_COUNT // 2)]


def _iter_ranges(name_fields: list[str]) -> Iterator[int]:
    """Yield the aligned ranges of the private, writable mappings whose name is `name_fields`."""
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        addresses, permissions, _, _, _, *name = line.split()
        if permissions == "rw-p" and name == name_fields:
            start, stop = (int(address, 16) for address in addresses.split("-"))
            yield from range(start + -start % HUGE_PAGE_BYTES, stop - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)
