"""Batches of reads through the page cache. Unlike a page fault, a read reports a media error."""

import os
from collections.abc import Callable

import numpy as np
from numba import types

from bodega.index.direct_reader import QUEUE_DEPTH, IntegerArray
from bodega.index.kernel import compile_kernel
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.runtime.read_errors import UnreadableDataError

_POSIX_FADV_WILLNEED = os.POSIX_FADV_WILLNEED
_PADDING_BYTES = 16  # Kernels read whole words.

_fadvise = types.ExternalFunction(
    "posix_fadvise", types.int32(types.int32, types.int64, types.int64, types.int32)
)
_pread = types.ExternalFunction("pread", types.int64(types.int32, types.int64, types.int64, types.int64))


@compile_kernel
def _read_ranges(
    descriptors: IntegerArray,
    offsets: IntegerArray,
    sizes: IntegerArray,
    addresses: IntegerArray,
    is_cached: bool,
) -> int:
    """Queue all reads, then wait for each. Return the first one that is incomplete, or -1."""
    for row in range(0 if is_cached else len(offsets)):
        _fadvise(np.int32(descriptors[row]), offsets[row], sizes[row], np.int32(_POSIX_FADV_WILLNEED))
    for row in range(len(offsets)):
        if _pread(np.int32(descriptors[row]), addresses[row], sizes[row], offsets[row]) != sizes[row]:
            return row
    return -1


class BufferedReader:
    """For one thread at a time. It blocks."""

    def __init__(self, is_cached: bool = False) -> None:
        """`is_cached` tells that the ranges are expected in the page cache."""
        self._is_cached = is_cached
        self._buffer = ScratchBuffer()
        self.report_progress: Callable[[], None] = lambda: None  # Called after each group of reads.

    def read_ranges(
        self, descriptors: IntegerArray, offsets: IntegerArray, sizes: IntegerArray
    ) -> IntegerArray:
        """Return the addresses of the ranges, valid until the next call."""
        buffer = self._buffer.get_bytes(int(sizes.sum()) + _PADDING_BYTES)
        addresses: IntegerArray = buffer.ctypes.data + sizes.cumsum() - sizes
        for start in range(0, len(offsets), QUEUE_DEPTH):
            rows = slice(start, start + QUEUE_DEPTH)
            ranges = descriptors[rows], offsets[rows], np.array(sizes[rows]), addresses[rows]
            if (row := _read_ranges(*ranges, self._is_cached)) >= 0:
                row += start
                os.pread(descriptors[row], sizes[row], offsets[row])  # Raises the error, if it recurs.
                raise UnreadableDataError(
                    f"cannot read {sizes[row]} bytes at offset {offsets[row]} of a run file"
                )
            self.report_progress()
        return addresses
