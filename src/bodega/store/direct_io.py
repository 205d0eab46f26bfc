"""Reads and writes of chunks that bypass the page cache (journal/store-disk-path.md). They block."""

import os

import numpy as np

from bodega.runtime.buffer_pool import BufferPool
from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk, enable_direct_io

_aligned_buffers = BufferPool()


def read_at(descriptor: int, byte_count: int, offset: int, uses_page_cache: bool) -> memoryview:
    """Return fewer bytes at the end of the file. An unaligned `offset` always uses the page cache."""
    if not uses_page_cache and not offset % DIRECT_BLOCK_BYTES:
        enable_direct_io(descriptor)
    buffer = _aligned_buffers.allocate_buffer(byte_count + -byte_count % DIRECT_BLOCK_BYTES)
    return buffer[: min(byte_count, os.preadv(descriptor, [buffer], offset))].toreadonly()


def write_uncached(disk: Disk, descriptor: int, data: bytes | memoryview, offset: int) -> None:
    """Write to a newly opened descriptor, which may be in direct mode afterwards.

    An incomplete last block goes through the page cache, and so does all data at an unaligned `offset`.
    The data still needs `sync_file`.
    """
    aligned_count = 0 if offset % DIRECT_BLOCK_BYTES else len(data) - len(data) % DIRECT_BLOCK_BYTES
    blocks, tail = memoryview(data)[:aligned_count], memoryview(data)[aligned_count:]
    if tail:
        disk.write_at(descriptor, tail, offset + aligned_count)
    if blocks:
        if np.frombuffer(blocks, np.uint8).ctypes.data % DIRECT_BLOCK_BYTES:
            unaligned_blocks, blocks = blocks, _aligned_buffers.allocate_buffer(aligned_count)
            blocks[:] = unaligned_blocks
        enable_direct_io(descriptor)
        disk.write_at(descriptor, blocks, offset)
