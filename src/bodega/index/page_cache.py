"""Keeps the event loop's reads off the disk.

Each read is first tested with mincore(2). If a whole sample of a batch misses, the rest counts as uncached
untested. A run is mapped only for this test: a read through the mapping raises SIGBUS on a bad sector.
"""

import mmap

import numpy as np
import numpy.typing as npt
from numba import types

from bodega.index.kernel import compile_kernel

# One row per read. The first two columns are its address and size; callers may add more.
ExtentArray = npt.NDArray[np.int64]

_SAMPLE_STRIDE = 64
_MIN_COLD_SAMPLE_COUNT = 4
_PAGE_BYTES = mmap.PAGESIZE

_mincore = types.ExternalFunction("mincore", types.int32(types.int64, types.int64, types.int64))


@compile_kernel
def _find_uncached(extents: ExtentArray, stride: int, rows: npt.NDArray[np.int64]) -> int:
    """List the uncached ones of every `stride`-th extent in `rows`, and return their count."""
    residency = np.empty(2, np.uint8)
    uncached_count = 0
    for row in range(0, len(extents), stride):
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
    def find_uncached(self, extents: ExtentArray) -> npt.NDArray[np.int64]:
        """Return the rows of the uncached extents."""
        rows = np.empty(len(extents), np.int64)
        sample_count = len(range(0, len(extents), _SAMPLE_STRIDE))
        if (
            sample_count >= _MIN_COLD_SAMPLE_COUNT
            and _find_uncached(extents, _SAMPLE_STRIDE, rows) == sample_count
        ):
            return np.arange(len(extents))
        return rows[: _find_uncached(extents, 1, rows)]
