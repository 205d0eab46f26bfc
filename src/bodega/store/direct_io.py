"""Reads and writes of chunks that bypass the page cache (journal/store-disk-path.md). They block."""

import os
import threading
from collections.abc import Mapping

import numpy as np

from bodega.runtime.buffer_pool import BufferPool
from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk, enable_direct_io

_MAX_WRITE_BYTES = 2**20

_aligned_buffers = BufferPool()


def read_at(descriptor: int, byte_count: int, offset: int, uses_page_cache: bool) -> memoryview:
    """Return fewer bytes at the end of the file. An unaligned `offset` always uses the page cache."""
    if not uses_page_cache and not offset % DIRECT_BLOCK_BYTES:
        enable_direct_io(descriptor)
    buffer = _aligned_buffers.allocate_buffer(byte_count + -byte_count % DIRECT_BLOCK_BYTES)
    return buffer[: min(byte_count, os.preadv(descriptor, [buffer], offset))].toreadonly()


class DirectWriter:
    """Keeps at most one chunk of a store's large blobs in the disk's queue.

    The sync of a Raft log on the same disk waits for all bytes in that queue, and so does every claim.
    """

    def __init__(self, disk: Disk) -> None:
        self.disk = disk
        self._lock = threading.Lock()

    def write_parts(self, descriptor: int, parts: Mapping[int, memoryview]) -> None:
        """Write `parts`, by file offset, to a newly opened descriptor, which is in direct mode afterwards.

        An incomplete last block goes through the page cache, and so does a part at an unaligned offset
        or of a single block, which saves a wait for the disk. The data still needs `sync_file`.
        """
        aligned_parts = {}
        for offset, data in parts.items():
            is_direct = len(data) > DIRECT_BLOCK_BYTES and not offset % DIRECT_BLOCK_BYTES
            if aligned_count := len(data) - len(data) % DIRECT_BLOCK_BYTES if is_direct else 0:
                aligned_parts[offset] = _align_buffer(data[:aligned_count])
            if tail := data[aligned_count:]:
                self.disk.write_at(descriptor, tail, offset + aligned_count)
        enable_direct_io(descriptor)
        with self._lock:
            for offset, blocks in aligned_parts.items():
                for start in range(0, len(blocks), _MAX_WRITE_BYTES):
                    self.disk.write_at(descriptor, blocks[start : start + _MAX_WRITE_BYTES], offset + start)


def _align_buffer(data: memoryview) -> memoryview:
    if not np.frombuffer(data, np.uint8).ctypes.data % DIRECT_BLOCK_BYTES:
        return data
    buffer = _aligned_buffers.allocate_buffer(len(data))
    buffer[:] = data
    return buffer
