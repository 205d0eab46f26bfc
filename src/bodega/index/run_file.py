"""Opening, reading and writing run files. Everything here blocks, so it runs in worker threads."""

import mmap
import os
import struct
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.index.filter_line import LINE_BYTES
from bodega.index.kernel import WordArray
from bodega.index.manifest import FORMAT_VERSION, IndexKind, IndexSettings, RunDescriptor, format_run_name
from bodega.index.run_format import (
    CHECKSUM_BYTES,
    HEADER_BYTES,
    LOW_HALF,
    PADDING_BYTES,
    compute_bucket_offset,
    compute_first_prefix,
    compute_layout,
    compute_line_offset,
    decode_buckets,
    encode_buckets,
    find_invalid_line,
)
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.protocol.errors import CorruptionError
from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk, enable_direct_io

# Magic, format version, kind, seed, and the fields of the descriptor.
_HEADER = struct.Struct("<8sQ8sQQQQQ")
_MAX_FOLIO_BYTES = 2**21
_ALLOCATION_STEP_BYTES = 2**24


class RunDirectory(msgspec.Struct, frozen=True):
    """What all runs of one index have in common."""

    path: Path
    kind: IndexKind
    seed: int
    disk: Disk
    settings: IndexSettings

    def get_run_path(self, number: int) -> Path:
        return self.path / format_run_name(self.kind, number)

    def encode_header(self, descriptor: RunDescriptor) -> bytes:
        fields = msgspec.structs.astuple(descriptor)
        return _HEADER.pack(b"BODEGARN", FORMAT_VERSION, self.kind.value.encode(), self.seed, *fields)


class EntrySource(Protocol):
    @property
    def entry_count(self) -> int: ...

    @property
    def value_bytes(self) -> int: ...

    def read_entries(self, first_prefix: int, end_prefix: int) -> WordArray:
        """Return at least the entries in this range of prefixes. The next call may overwrite them."""


class _OpenFile:
    """Closed with its last reference, so never while a worker thread of a cancelled task uses it."""

    def __init__(self, path: Path, flags: int) -> None:
        self.path = path
        try:
            self.descriptor = os.open(path, flags, 0o600)
        except FileNotFoundError as error:
            raise CorruptionError(f"run file {path} is missing") from error
        weakref.finalize(self, os.close, self.descriptor)

    def read_into(self, buffer: npt.NDArray[Any], offset: int) -> None:
        if os.preadv(self.descriptor, [buffer.data], offset) != buffer.nbytes:
            raise CorruptionError(f"run file {self.path} ends before offset {offset + buffer.nbytes}")

    def evict_pages(self, start: int, end: int) -> None:
        """Drop the clean, unmapped pages of this range from the page cache."""
        # The kernel keeps a folio that crosses `end`, so the call for the next range includes it.
        start -= start % _MAX_FOLIO_BYTES
        os.posix_fadvise(self.descriptor, start, end - start, os.POSIX_FADV_DONTNEED)


class Run:
    """An immutable run, mapped for page_cache.py. It is unmapped with its last reference."""

    def __init__(self, directory: RunDirectory, descriptor: RunDescriptor) -> None:
        self.descriptor = descriptor
        self.value_bound = directory.kind.max_value  # No value is larger. Its writer knows a tighter one.
        self.flush_number = descriptor.number  # Of the newest flushed run whose entries it contains.
        self.path = directory.get_run_path(descriptor.number)
        self.layout = compute_layout(directory.kind, directory.seed, descriptor)
        data_end = compute_bucket_offset(self.layout, descriptor.bucket_count, descriptor.entry_count)
        self.size_bytes = data_end + PADDING_BYTES
        self.filter_bytes = compute_bucket_offset(self.layout, 0, 0)
        self.bucket_bytes = self.size_bytes - self.filter_bytes
        self._file = file = _OpenFile(self.path, os.O_RDONLY)
        if (size_bytes := os.fstat(file.descriptor).st_size) != self.size_bytes:
            raise CorruptionError(f"run file {self.path} has {size_bytes} bytes, expected {self.size_bytes}")
        if os.pread(file.descriptor, HEADER_BYTES, 0) != directory.encode_header(descriptor):
            raise CorruptionError(f"the header of run file {self.path} does not match the manifest")
        self._mapping = mmap.mmap(file.descriptor, 0, access=mmap.ACCESS_READ)
        self._mapping.madvise(mmap.MADV_RANDOM)
        address = np.frombuffer(self._mapping, np.uint8).ctypes.data
        self.layout["lines_address"] = address + HEADER_BYTES
        self.layout["buckets_address"] = address + compute_bucket_offset(self.layout, 0, 0)
        os.posix_fadvise(file.descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        self.layout["buffered_descriptor"] = file.descriptor
        if directory.settings.direct_reads:
            self._direct_file = _OpenFile(self.path, os.O_RDONLY | os.O_DIRECT)
            self.layout["direct_descriptor"] = self._direct_file.descriptor

    def read_lines(self, file: _OpenFile, first_line: int, lines: WordArray) -> None:
        file.read_into(lines, compute_line_offset(first_line))
        if (line := find_invalid_line(self.layout, lines, first_line)) >= 0:
            raise self.describe_corruption(line)

    def cache_buckets(self, start: int, byte_count: int) -> None:
        """Read a range of the buckets into the page cache, without copying it or reading ahead."""
        offset = self.size_bytes - self.bucket_bytes + start
        os.posix_fadvise(self._file.descriptor, offset, byte_count, os.POSIX_FADV_WILLNEED)
        with open(os.devnull, "wb") as sink:  # Waits for the reads, and reports their errors.
            os.sendfile(sink.fileno(), self._file.descriptor, offset, byte_count)

    def describe_corruption(self, bucket: int) -> CorruptionError:
        return CorruptionError(f"bucket {bucket} of run file {self.path} does not match its checksum")


class ResidentFilter:
    """A verified copy of a run's lines in anonymous memory, loaded in steps."""

    def __init__(self, run: Run) -> None:
        self.run = run
        line_count = run.descriptor.bucket_count + 1
        memory = np.empty((line_count + 1) * LINE_BYTES, np.uint8)
        aligned = memory[-memory.ctypes.data % LINE_BYTES :][: line_count * LINE_BYTES]
        self.lines = aligned.view(np.uint64).reshape(line_count, 8)
        self.loaded_line_count = 0

    @property
    def is_loaded(self) -> bool:
        return self.loaded_line_count == len(self.lines)

    def load_lines(self, max_bytes: int) -> int:
        """Return the number of bytes loaded."""
        first_line = self.loaded_line_count
        lines = self.lines[first_line : first_line + max(1, max_bytes // LINE_BYTES)]
        file = _OpenFile(self.run.path, os.O_RDONLY)
        self.run.read_lines(file, first_line, lines)
        self.loaded_line_count = first_line + len(lines)
        # Do not keep a large filter in memory twice. Lookups still use the file for this step's lines.
        if first_line * LINE_BYTES > _MAX_FOLIO_BYTES:
            start = compute_line_offset(max(0, first_line - len(lines)))
            file.evict_pages(start, compute_line_offset(first_line))
        return lines.nbytes


class RunReader:
    """The verified entries of several runs as one `EntrySource`."""

    def __init__(self, runs: Sequence[Run]) -> None:
        self.entry_count = sum(run.descriptor.entry_count for run in runs)
        self.value_bytes = max((run.descriptor.value_bytes for run in runs), default=1)
        self._inputs = [(run, _OpenFile(run.path, os.O_RDONLY), ScratchBuffer()) for run in runs]
        self._data = ScratchBuffer()
        self._entries = ScratchBuffer()
        self._consumed_ranges: list[tuple[_OpenFile, int, int]] = []

    def read_entries(self, first_prefix: int, end_prefix: int) -> WordArray:
        extents = []
        self._consumed_ranges.clear()
        for run, file, line_buffer in self._inputs:
            first_bucket = first_prefix * run.descriptor.bucket_count >> 32
            last_bucket = (end_prefix - 1) * run.descriptor.bucket_count >> 32
            lines = line_buffer.get_rows(last_bucket + 2 - first_bucket, 8)
            run.read_lines(file, first_bucket, lines)
            first_entry, end_entry = int(lines[0, 0] & LOW_HALF), int(lines[-1, 0] & LOW_HALF)
            start = compute_bucket_offset(run.layout, first_bucket, first_entry)
            end = compute_bucket_offset(run.layout, last_bucket + 1, end_entry) + PADDING_BYTES
            self._consumed_ranges.append((file, start, end))
            extents.append((run, file, lines, first_bucket, start, end, end_entry - first_entry))
        entries = remaining = self._entries.get_rows(sum(extent[-1] for extent in extents), 3)
        for run, file, lines, first_bucket, start, end, entry_count in extents:
            data = self._data.get_bytes(end - start)
            file.read_into(data, start)
            if (bucket := decode_buckets(run.layout, lines, first_bucket, data, remaining)) >= 0:
                raise run.describe_corruption(bucket)
            remaining = remaining[entry_count:]
        return entries

    def evict_consumed_pages(self) -> None:
        for file, start, end in self._consumed_ranges:
            file.evict_pages(start, end)


class RunWriter:
    """Writes the entries of `source` as a new run, in steps of bounded time and memory."""

    def __init__(
        self, directory: RunDirectory, number: int, source: EntrySource, buffer: ScratchBuffer
    ) -> None:
        settings = directory.settings
        is_large = source.entry_count >= settings.large_run_entry_count
        bucket_size = settings.large_run_bucket_size if is_large else settings.small_run_bucket_size
        self._directory = directory
        self._source = source
        # `entry_count` counts the entries written so far; repeats of a fingerprint become one entry.
        self._descriptor = RunDescriptor(number, 0, -(-source.entry_count // bucket_size), source.value_bytes)
        self._layout = compute_layout(directory.kind, directory.seed, self._descriptor)
        self._step_bucket_count = max(1, settings.step_entry_count // bucket_size)
        self._next_bucket = 0
        self._unsynced_bytes = 0
        self._lines = ScratchBuffer()
        self._data = buffer
        self._file = _OpenFile(directory.get_run_path(number), os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        self._direct_file = _OpenFile(self._file.path, os.O_WRONLY)
        enable_direct_io(self._direct_file.descriptor)
        self._partial_block = b""  # The encoded buckets past the last block boundary, not written yet.

    def allocate_file(self, reserved_bytes: int) -> bool:
        """Allocate the whole run, or delete it and return False if that leaves less than `reserved_bytes`.

        The free space then accounts for the merges of every process on the disk, without a lock. Processes
        that allocate at the same moment go below `reserved_bytes` by at most one step each.
        """
        disk, is_allocated = self._directory.disk, False
        size = compute_bucket_offset(self._layout, self._descriptor.bucket_count, self._source.entry_count)
        try:
            for offset in range(0, size, _ALLOCATION_STEP_BYTES):
                if disk.get_free_bytes(self._directory.path) - (size - offset) < reserved_bytes:
                    return False
                disk.allocate_range(self._file.descriptor, offset, min(_ALLOCATION_STEP_BYTES, size - offset))
            is_allocated = True
        finally:
            if not is_allocated:
                self._file.path.unlink()
        return True

    def write_step(self, evicts_buckets: bool) -> Run | None:
        """Return the run once it is complete and durable. `evicts_buckets` bypasses the page cache."""
        try:
            return self._write_buckets(evicts_buckets)
        except OSError:
            self._file.path.unlink(missing_ok=True)  # The disk may be full.
            raise

    def _write_buckets(self, evicts_buckets: bool) -> Run | None:
        disk, descriptor = self._directory.disk, self._file.descriptor
        first_bucket, bucket_count = self._next_bucket, self._descriptor.bucket_count
        end_bucket = min(first_bucket + self._step_bucket_count, bucket_count)
        entries = self._source.read_entries(
            compute_first_prefix(first_bucket, bucket_count), compute_first_prefix(end_bucket, bucket_count)
        )
        lines = self._lines.get_rows(end_bucket - first_bucket + 1, 8)
        max_bytes = len(entries) * int(self._layout["entry_bytes"][0]) + len(lines) * CHECKSUM_BYTES
        first_entry = self._descriptor.entry_count
        start = compute_bucket_offset(self._layout, first_bucket, first_entry)
        base = start - start % DIRECT_BLOCK_BYTES  # The file offset of `blocks`.
        memory = self._data.get_bytes(2 * DIRECT_BLOCK_BYTES + max_bytes + PADDING_BYTES)
        blocks = memory[-memory.ctypes.data % DIRECT_BLOCK_BYTES :]
        end_entry = encode_buckets(
            self._layout, entries, first_bucket, first_entry, lines, blocks[start - base :]
        )
        end = compute_bucket_offset(self._layout, end_bucket, end_entry)
        # The next step overwrites the final line.
        disk.write_at(descriptor, lines.data, compute_line_offset(first_bucket))
        self._write_blocks(blocks[: end - base].data, base, start - base, evicts_buckets)
        self._descriptor = msgspec.structs.replace(self._descriptor, entry_count=end_entry)
        self._next_bucket = end_bucket
        self._unsynced_bytes += end - start
        is_complete = end_bucket == bucket_count
        if is_complete:
            disk.write_at(
                descriptor, self._partial_block + bytes(PADDING_BYTES), end - len(self._partial_block)
            )
            disk.write_at(descriptor, self._directory.encode_header(self._descriptor), 0)
            os.ftruncate(
                descriptor, end + PADDING_BYTES
            )  # `allocate_file` also counts repeated fingerprints.
        if is_complete or self._unsynced_bytes >= self._directory.settings.sync_interval_bytes:
            disk.sync_file(descriptor)
            self._unsynced_bytes = 0
        if not is_complete:
            return None
        disk.sync_directory(self._directory.path)
        return Run(self._directory, self._descriptor)

    def _write_blocks(self, blocks: memoryview, offset: int, new_start: int, is_direct: bool) -> None:
        """Write `_partial_block` and `blocks[new_start:]` up to the last block boundary."""
        disk, start = self._directory.disk, new_start - len(self._partial_block)
        blocks[start:new_start] = self._partial_block
        end = max(start, len(blocks) - len(blocks) % DIRECT_BLOCK_BYTES)
        # The first block of the buckets also holds lines.
        direct_start = min(start + -start % DIRECT_BLOCK_BYTES, end) if is_direct else end
        if start < direct_start:
            disk.write_at(self._file.descriptor, blocks[start:direct_start], offset + start)
        if direct_start < end:
            disk.write_at(self._direct_file.descriptor, blocks[direct_start:end], offset + direct_start)
        self._partial_block = bytes(blocks[end:])
