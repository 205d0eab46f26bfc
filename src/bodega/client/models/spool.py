"""Temporary storage for the encoded parts of a model: in memory up to a limit, then in an unlinked file."""

import contextlib
import errno
import functools
import mmap
import os
import threading
import weakref
from collections.abc import Mapping
from pathlib import Path
from typing import IO, Any, Protocol

import numpy as np

from bodega.client.state_directory import open_unlinked_file
from bodega.protocol.tensors import Tensors
from bodega.runtime.disk import Disk

MAX_SPOOL_MEMORY_BYTES = 32 * 2**20  # A member has up to ten spools: two differences and the pending steps.
_MAX_UPDATE_MEMORY_BYTES = 256 * 2**20


class StoredReader(Protocol):
    def __call__(self, start: int, stop: int, output: memoryview | None = None, /) -> memoryview:
        """Return a range of the stored bytes, in `output` if there is one. Otherwise it may be read-only."""


class Spool:
    """Append-only and thread-safe. Its file is deleted with the last reader."""

    def __init__(self, directory: Path | None, is_in_memory: bool = False) -> None:
        self._directory = directory
        self._is_in_memory = is_in_memory
        self._byte_count = self._file_byte_count = 0
        self._file: IO[bytes] | None = None
        self._lock = threading.Lock()

    def add_bytes(self, data: memoryview) -> StoredReader:
        """Return a reader of a copy of `data`. Both raise OSError."""
        with self._lock:
            self._byte_count += len(data)
            if self._is_in_memory or self._byte_count <= MAX_SPOOL_MEMORY_BYTES:
                return create_memory_reader(data)
            if self._file is None:
                self._file = open_unlinked_file(self._directory)
                weakref.finalize(self, self._file.close)
            offset, self._file_byte_count = self._file_byte_count, self._file_byte_count + len(data)
        Disk().write_at(self._file.fileno(), data, offset)
        return functools.partial(self._read_range, self._file, offset)

    def _read_range(
        self, file: IO[bytes], offset: int, start: int, stop: int, output: memoryview | None = None
    ) -> memoryview:
        return read_file_range(file, offset + start, offset + stop, output)


def create_memory_reader(data: memoryview) -> StoredReader:
    values = np.array(data)

    def read_range(start: int, stop: int, output: memoryview | None = None) -> memoryview:
        if output is None:
            return values.data[start:stop].toreadonly()
        np.asarray(output)[:] = values[start:stop]  # Without the GIL.
        return output

    return read_range


def read_file_range(file: IO[bytes], start: int, stop: int, output: memoryview | None = None) -> memoryview:
    data = np.empty(stop - start, np.uint8).data if output is None else output
    if os.preadv(file.fileno(), [data], start) != len(data):
        raise OSError(errno.EIO, f"the file ends before offset {stop}")
    return data


def map_allocated_file(file: IO[bytes], byte_count: int) -> mmap.mmap:
    """Return a shared mapping. Without allocated space, a write to it would raise SIGBUS on a full disk."""
    os.posix_fallocate(file.fileno(), 0, byte_count)
    return mmap.mmap(file.fileno(), byte_count)


def allocate_blocks(layout: Mapping[str, tuple[int, np.dtype[Any]]], directory: Path | None) -> Tensors:
    """Return an uninitialized array for each block count and dtype of an update's `layout`.

    A large update is mapped from a file, so that the kernel may evict it during the upload. Without room for
    that file it is in memory, because a full disk must not discard a trained task.
    """
    byte_count = sum(count * dtype.itemsize for count, dtype in layout.values())
    buffer: Any = np.empty(byte_count, np.uint8)
    if byte_count > _MAX_UPDATE_MEMORY_BYTES:
        with contextlib.suppress(OSError), open_unlinked_file(directory) as file:
            buffer = map_allocated_file(file, byte_count)
    arrays, offset = {}, 0
    for name, (count, dtype) in layout.items():
        arrays[name] = np.frombuffer(buffer, dtype, count, offset)
        offset += count * dtype.itemsize
    return arrays
