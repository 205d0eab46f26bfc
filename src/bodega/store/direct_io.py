"""Reads and writes of chunks that bypass the page cache (journal/store-disk-path.md). They block."""

import os
from collections.abc import Mapping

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


def write_uncached(disk: Disk, descriptor: int, parts: Mapping[int, memoryview]) -> None:
    """Write `parts`, by file offset, to a newly opened descriptor, which is in direct mode afterwards.

    An incomplete last block goes through the page cache, and so does a part at an unaligned offset
    or of a single block, which saves a wait for the disk. The data still needs `sync_file`.
    """
    aligned_parts = {}
    for offset, data in parts.items():
        is_direct = len(data) > DIRECT_BLOCK_BYTES and not offset % DIRECT_BLOCK_BYTES
        aligned_count = len(data) - len(data) % DIRECT_BLOCK_BYTES if is_direct else 0
        aligned_parts[offset] = data[:aligned_count]
        if tail := data[aligned_count:]:
            disk.write_at(descriptor, tail, offset + aligned_count)
    enable_direct_io(descriptor)
    for offset, blocks in aligned_parts.items():
        if blocks:
            if np.frombuffer(blocks, np.uint8).ctypes.data % DIRECT_BLOCK_BYTES:
                unaligned_blocks, blocks = blocks, _aligned_buffers.allocate_buffer(len(blocks))
                blocks[:] = unaligned_blocks
            disk.write_at(descriptor, blocks, offset)
