"""Keeps reads of mapped files from blocking the event loop on the disk.

A system call per read would cost more than the lookup itself. So while reads hit the page cache,
only a sample is tested with mincore(2); after one miss, every read is, until misses stop. The
expected number of major faults on the loop before that switch is `_SAMPLE_STRIDE`, whatever the
miss rate. If the whole sample of a batch misses, the rest counts as uncached without a test.
"""

import mmap

import numpy as np
import numpy.typing as npt
from numba import types

from bodega.index.kernel import compile_kernel, load_word

# One row per read. The first two columns are its address and size; callers may add more.
ExtentArray = npt.NDArray[np.int64]

_SAMPLE_STRIDE = 64
_HITS_BEFORE_SAMPLING = 8192
_MIN_COLD_SAMPLE_COUNT = 4
_PAGE_BYTES = mmap.PAGESIZE
_MADV_WILLNEED = mmap.MADV_WILLNEED

_mincore = types.ExternalFunction("mincore", types.int32(types.int64, types.int64, types.int64))
_madvise = types.ExternalFunction("madvise", types.int32(types.int64, types.int64, types.int32))


@compile_kernel
def _find_uncached(
    extents: ExtentArray, first_row: int, stride: int, is_cold: bool, uncached: ExtentArray
) -> int:
    """Copy the uncached ones of every `stride`-th extent (all of them, if `is_cold`); return their count."""
    residency = np.empty(2, np.uint8)
    uncached_count = 0
    for row in range(first_row, len(extents), stride):
        start = extents[row, 0] & -_PAGE_BYTES
        size = extents[row, 0] + extents[row, 1] + 8 - start  # Kernels read whole words.
        residency[0] = 0
        residency[1] = 1
        if not is_cold:
            _mincore(start, min(size, 2 * _PAGE_BYTES), np.int64(residency.ctypes.data))
        if not residency[0] & residency[1] & 1:
            uncached[uncached_count, 0] = start
            uncached[uncached_count, 1] = size
            uncached[uncached_count, 2] = row
            uncached_count += 1
    return uncached_count


@compile_kernel
def read_extents(extents: ExtentArray) -> np.uint64:
    """Queue reads of all page-aligned `extents` at once, then wait until their pages are mapped."""
    for row in range(len(extents)):
        _madvise(extents[row, 0], extents[row, 1], np.int32(_MADV_WILLNEED))
    total = np.uint64(0)  # Returned so that the compiler keeps the loads.
    for row in range(len(extents)):
        for address in range(extents[row, 0], extents[row, 0] + extents[row, 1], _PAGE_BYTES):
            total += load_word(address)
    return total


class ResidencySampler:
    def __init__(self) -> None:
        self._required_hit_count = _HITS_BEFORE_SAMPLING  # Nothing is known after a restart.
        self._next_sample = 0

    def find_uncached(self, extents: ExtentArray) -> ExtentArray:
        """Return the uncached extents, page-aligned, each with its row in `extents` as a third column."""
        uncached = np.empty((len(extents), 3), np.int64)
        first_row = self._next_sample
        self._next_sample = (first_row - len(extents)) % _SAMPLE_STRIDE
        sample_count = len(range(first_row, len(extents), _SAMPLE_STRIDE))
        miss_count = _find_uncached(extents, first_row, _SAMPLE_STRIDE, False, uncached)
        if miss_count == 0 and self._required_hit_count <= 0:
            return uncached[:0]
        is_cold = miss_count == sample_count >= _MIN_COLD_SAMPLE_COUNT
        uncached_count = _find_uncached(extents, 0, 1, is_cold, uncached)
        if uncached_count:
            self._required_hit_count = _HITS_BEFORE_SAMPLING
        else:
            self._required_hit_count -= len(extents)
        return uncached[:uncached_count]
