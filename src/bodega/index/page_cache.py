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

from bodega.index.kernel import compile_kernel

# One row per read. The first two columns are its address and size; callers may add more.
ExtentArray = npt.NDArray[np.int64]

_SAMPLE_STRIDE = 64
_HITS_BEFORE_SAMPLING = 8192
_MIN_COLD_SAMPLE_COUNT = 4
_PAGE_BYTES = mmap.PAGESIZE

_mincore = types.ExternalFunction("mincore", types.int32(types.int64, types.int64, types.int64))


@compile_kernel
def _find_uncached(extents: ExtentArray, first_row: int, stride: int, rows: npt.NDArray[np.int64]) -> int:
    """List the uncached ones of every `stride`-th extent in `rows`, and return their count."""
    residency = np.empty(2, np.uint8)
    uncached_count = 0
    for row in range(first_row, len(extents), stride):
        start = extents[row, 0] & -_PAGE_BYTES
        size = extents[row, 0] + extents[row, 1] + 8 - start  # Kernels read whole words.
        residency[0] = 0
        residency[1] = 1
        _mincore(start, min(size, 2 * _PAGE_BYTES), np.int64(residency.ctypes.data))
        if not residency[0] & residency[1] & 1:
            rows[uncached_count] = row
            uncached_count += 1
    return uncached_count


class ResidencySampler:
    def __init__(self) -> None:
        self._required_hit_count = _HITS_BEFORE_SAMPLING  # Nothing is known after a restart.
        self._next_sample = 0

    def find_uncached(self, extents: ExtentArray) -> npt.NDArray[np.int64]:
        """Return the rows of the uncached extents."""
        rows = np.empty(len(extents), np.int64)
        first_row = self._next_sample
        self._next_sample = (first_row - len(extents)) % _SAMPLE_STRIDE
        sample_count = len(range(first_row, len(extents), _SAMPLE_STRIDE))
        miss_count = _find_uncached(extents, first_row, _SAMPLE_STRIDE, rows)
        if miss_count == 0 and self._required_hit_count <= 0:
            return rows[:0]
        if miss_count == sample_count >= _MIN_COLD_SAMPLE_COUNT:
            rows = np.arange(len(extents))
        else:
            rows = rows[: _find_uncached(extents, 0, 1, rows)]
        if len(rows):
            self._required_hit_count = _HITS_BEFORE_SAMPLING
        else:
            self._required_hit_count -= len(extents)
        return rows
