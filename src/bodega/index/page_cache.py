"""Reads of mapped runs on the event loop, which must neither wait for the disk nor raise SIGBUS.

Each read is first tested with mincore(2). If a whole sample of a run's reads misses, the rest counts as
uncached. Only the kernel accesses the mapping: a page that is evicted after its test may be on a bad sector.
"""

import ctypes
import functools
import mmap
import os
import weakref

import numpy as np
import numpy.typing as npt
from numba import types

from bodega.index.kernel import compile_kernel

# One row per read: its address, its size and a number that identifies its mapping. Callers may add columns.
ExtentArray = npt.NDArray[np.int64]

MAX_GATHERED_EXTENT_COUNT = 512  # Below IOV_MAX. Their copies stay in the CPU cache.

_SAMPLE_STRIDE = 64
_MIN_COLD_SAMPLE_COUNT = 4
_PAGE_BYTES = mmap.PAGESIZE
_PAGES_PER_SYSTEM_CALL = 32  # Testing this many more pages costs about as much as another call of mincore.
_GATHER_BUFFER_BYTES = 2**20
_PADDING_BYTES = 16  # Kernels read whole words.
_MFD_CLOEXEC = 1

_mincore = types.ExternalFunction("mincore", types.int32(types.int64, types.int64, types.int64))
_pwritev = types.ExternalFunction("pwritev", types.int64(types.int32, types.int64, types.int32, types.int64))


@compile_kernel
def _is_sample_uncached(extents: ExtentArray) -> bool:
    if len(extents) <= (_MIN_COLD_SAMPLE_COUNT - 1) * _SAMPLE_STRIDE:
        return False
    residency = np.zeros(1, np.uint8)
    for row in range(0, len(extents), _SAMPLE_STRIDE):
        _mincore(extents[row, 0] & -_PAGE_BYTES, 1, np.int64(residency.ctypes.data))
        if residency[0] & 1:
            return False
    return True


@compile_kernel
def _find_uncached(extents: ExtentArray, rows: npt.NDArray[np.int64]) -> int:
    """List the uncached extents in `rows`, and return their count.

    Consecutive extents of one mapping share a system call if they are dense enough.
    """
    uncached_count = start_row = 0
    while start_row < len(extents):
        end_row, start, end, max_size = start_row, extents[start_row, 0], 0, 0
        while end_row < len(extents) and extents[end_row, 2] == extents[start_row, 2]:
            start = min(start, extents[end_row, 0])
            end = max(end, extents[end_row, 0] + extents[end_row, 1])
            max_size = max(max_size, extents[end_row, 1])
            end_row += 1
        if _is_sample_uncached(extents[start_row:end_row]):
            for row in range(start_row, end_row):
                rows[uncached_count + row - start_row] = row
            uncached_count, start_row = uncached_count + end_row - start_row, end_row
            continue
        start &= -_PAGE_BYTES
        is_dense = end - start <= (end_row - start_row) * _PAGES_PER_SYSTEM_CALL * _PAGE_BYTES
        residency = np.empty((end - start if is_dense else max_size) // _PAGE_BYTES + 2, np.uint8)
        has_failed = is_dense and _mincore(start, end - start, np.int64(residency.ctypes.data)) != 0
        for row in range(start_row, end_row):
            address, end = extents[row, 0], extents[row, 0] + extents[row, 1]
            if not is_dense:
                start = address & -_PAGE_BYTES
                has_failed = _mincore(start, end - start, np.int64(residency.ctypes.data)) != 0
            is_cached = not has_failed
            for page in range((address - start) // _PAGE_BYTES, (end - 1 - start) // _PAGE_BYTES + 1):
                is_cached &= residency[page] & 1 != 0
            rows[uncached_count] = row
            uncached_count += not is_cached
        start_row = end_row
    return uncached_count


class ResidencySampler:
    def find_uncached(self, extents: ExtentArray) -> npt.NDArray[np.int64]:
        """Return the rows of the uncached extents."""
        rows = np.empty(len(extents), np.int64)
        return rows[: _find_uncached(extents, rows)]


@compile_kernel
def _gather_extents(extents: ExtentArray, descriptor: int, buffer_address: int) -> bool:
    vectors, byte_count = np.empty((len(extents), 2), np.int64), 0  # struct iovec
    for row in range(len(extents)):
        vectors[row, 0], vectors[row, 1] = extents[row, 0], extents[row, 1]
        byte_count += extents[row, 1]
    if byte_count + _PADDING_BYTES > _GATHER_BUFFER_BYTES:
        return False
    if _pwritev(np.int32(descriptor), np.int64(vectors.ctypes.data), np.int32(len(vectors)), 0) != byte_count:
        return False
    for row in range(len(extents)):
        extents[row, 0] = buffer_address
        buffer_address += vectors[row, 1]  # This use also keeps `vectors` allocated during the call.
    return True


class GatherReader:
    """Copies mapped extents with one pwritev(2) to a memfd, where an unreadable page is EFAULT."""

    def gather_extents(self, extents: ExtentArray) -> bool:
        """Replace each address by that of a copy, valid until the next call. Return False on any failure."""
        descriptor, buffer_address, _ = self._file
        return _gather_extents(extents, descriptor, buffer_address)

    @functools.cached_property
    def _file(self) -> tuple[int, int, mmap.mmap]:
        # Builds of Python for old C libraries, such as conda-forge's, lack os.memfd_create.
        descriptor = ctypes.CDLL(None, use_errno=True).memfd_create(b"bodega-buckets", _MFD_CLOEXEC)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
        weakref.finalize(self, os.close, descriptor)
        os.ftruncate(descriptor, _GATHER_BUFFER_BYTES)
        mapping = mmap.mmap(descriptor, _GATHER_BUFFER_BYTES)
        return descriptor, np.frombuffer(mapping, np.uint8).ctypes.data, mapping
