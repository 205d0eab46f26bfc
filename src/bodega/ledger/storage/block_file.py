"""An immutable file of blocks, each of which can be read and verified by itself.

Layout: the offset of each block and that of the end, as little-endian uint64; then the blocks. A block is a
checked value that holds the file's name and its own index, so a damaged offset cannot select another block.
"""

import os
from collections.abc import Generator, Iterable, Sequence
from pathlib import Path

import numpy as np

from bodega.protocol.errors import CorruptionError
from bodega.runtime.checked_file import decode_checked_value, encode_checked_value
from bodega.runtime.disk import Disk

BLOCK_FORMAT_VERSION = 1

_OFFSET_DTYPE = np.dtype("<u8")
_SYNC_INTERVAL_BYTES = 8 * 2**20  # Bounds the dirty pages that a sync of the Raft log may wait for.


def iter_write_steps(
    disk: Disk, path: Path, block_count: int, batches: Iterable[Sequence[bytes]]
) -> Generator[bool, None, None]:
    """Write one batch of payloads per step, and yield True. The last step makes the file durable."""
    offsets = [(block_count + 1) * _OFFSET_DTYPE.itemsize]
    with disk.open_replacement(path) as descriptor:
        for payloads in batches:
            start, blocks = offsets[-1], []
            for payload in payloads:
                blocks.append(
                    encode_checked_value((path.name, len(offsets) - 1, payload), BLOCK_FORMAT_VERSION)
                )
                offsets.append(offsets[-1] + len(blocks[-1]))
            disk.write_at(descriptor, b"".join(blocks), start)
            if offsets[-1] // _SYNC_INTERVAL_BYTES > start // _SYNC_INTERVAL_BYTES:
                disk.sync_file(descriptor)
            yield True
        disk.write_at(descriptor, np.array(offsets, _OFFSET_DTYPE).tobytes(), 0)


class BlockFile:
    """It stays readable after its file is deleted."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_RDONLY)
        self._byte_count = os.fstat(self._descriptor).st_size

    def read_blocks(self, indexes: range) -> list[bytes]:
        """Return the payloads of consecutive blocks. Raises CorruptionError."""
        item_bytes = _OFFSET_DTYPE.itemsize
        table = self._read_range(indexes.start * item_bytes, (indexes.stop + 1) * item_bytes)
        offsets = np.frombuffer(table, _OFFSET_DTYPE).tolist()
        data, name, payloads = self._read_range(offsets[0], offsets[-1]), self._path.name, []
        for index, start, stop in zip(indexes, offsets, offsets[1:], strict=False):
            description = f"block {index} of {self._path}"
            block = decode_checked_value(
                data[start - offsets[0] : stop - offsets[0]],
                tuple[str, int, bytes],
                BLOCK_FORMAT_VERSION,
                description,
            )
            if block[:2] != (name, index):
                raise CorruptionError(f"{description} holds block {block[1]} of {block[0]}")
            payloads.append(block[2])
        return payloads

    def evict_pages(self) -> None:
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        os.close(self._descriptor)

    def _read_range(self, start: int, stop: int) -> bytes:
        if not start <= stop <= self._byte_count:
            raise CorruptionError(f"{self._path} has {self._byte_count} bytes, so it lacks {start} to {stop}")
        return os.pread(self._descriptor, stop - start, start)
