"""The log on disk: a metadata file and append-only segments of checksummed, numbered frames.

A frame is one WriteBatch, written and synced before the next one starts. So only the last frame can
be torn, and an invalid frame that precedes a valid one is corruption. A frame whose first_index is
already in the log replaces the entries from there on. A reused segment ends in frames with old numbers.

Frame layout: the log's random marker, frame number, body length, XXH3-64 of the body seeded with the
frame number (all little-endian), then the MessagePack body. A segment is named after its first frame.

Direct I/O writes whole blocks, and a power loss may destroy a block that is being written. So no write covers
the only copy of a synced frame: small frames share a block that is written to two adjacent offsets in turn,
and any other frame starts a new block. Below cluster version 6, frames are packed for release 0.6.0 to read.
"""

import mmap
import os
import secrets
import struct
from bisect import bisect_right
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from bodega.protocol.errors import CorruptionError
from bodega.protocol.versions import CLUSTER_VERSION_5, CLUSTER_VERSION_6
from bodega.raft.consensus.log import Log
from bodega.raft.messages import Entry, LogBase, WriteBatch
from bodega.raft.settings import RaftSettings
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk, enable_direct_io
from bodega.runtime.paths import match_paths, path_exists

FORMAT_VERSION = 2  # Version 1 has no run id and no branch markers.
METADATA_NAME = "metadata"
_HEADER = struct.Struct("<8sQIQ")
_SUFFIX = ".segment"
_SPARE_SUFFIX = ".spare"
_BUFFER_BYTES = 1 << 20
# A small frame that grows the file is followed by this many zeros. The next ones overwrite them, so their
# syncs need not write the inode.
_GROWTH_BYTES = 1 << 16


class LogMetadata(msgspec.Struct, frozen=True):
    # Random, so that a command cannot contain something that passes for a frame.
    marker: bytes
    base: LogBase = LogBase()
    term: int = 0
    first_segment: int = 1
    # The received snapshot at `base` may not have replaced the state directory yet.
    is_installing: bool = False
    run_id: str = ""
    is_adopted: bool = False  # A release up to 0.3.0 created the log.
    is_migrated: bool = False  # `bodega migrate` has checked it. Release 0.4.0 adopted logs without that.


def read_metadata(directory: Path) -> LogMetadata:
    return read_checked_file(directory / METADATA_NAME, LogMetadata, FORMAT_VERSION, oldest_version=1)


def write_metadata(disk: Disk, directory: Path, metadata: LogMetadata) -> None:
    write_checked_file(disk, directory / METADATA_NAME, metadata, FORMAT_VERSION)


class FrameLocation(NamedTuple):
    first_index: int
    last_index: int
    number: int
    segment: int
    offset: int
    byte_count: int


class SegmentStore:
    """Blocking file operations. One write may run concurrently with one other operation.

    `stage_batch`, `record_frame` and the `plan_` methods do no I/O and must all be called from one thread.
    """

    def __init__(self, disk: Disk, directory: Path, settings: RaftSettings, run_id: str = "") -> None:
        self.get_cluster_version: Callable[[], int] = lambda: CLUSTER_VERSION_5
        self._disk = disk
        self._directory = directory
        self._settings = settings
        if not path_exists(directory / METADATA_NAME):
            if self._list_segments():
                raise CorruptionError(f"{directory} has segments but no {METADATA_NAME} file")
            self.write_metadata(LogMetadata(secrets.token_bytes(8), run_id=run_id))
        # A killed process may have replaced the metadata without a sync. Nothing may act on it before one.
        disk.sync_directory(directory)
        self.metadata = read_metadata(directory)
        self._locations: list[FrameLocation] = []  # The frames that hold live entries, by first_index.
        self._next_number = self._segment = self.metadata.first_segment
        self._descriptor: int | None = None
        self._is_packed = True  # The layout of the current segment.
        self._frame_bytes = 0  # The sum of the sizes of the current segment's frames.
        self._free_offset = 0  # Of the first block after all frames.
        self._written_end = 0  # Of the frames and zeros in the current segment.
        self._spare_paths: deque[Path] = deque()
        self._aligned_buffer = memoryview(mmap.mmap(-1, _BUFFER_BYTES))
        self._staged_blocks = self._aligned_buffer[:0]
        self._staged_offset = 0
        self._partial_block = b""  # The bytes that the next frame may share its first block with.
        self._mirror_offset = 0  # Of the block that `_partial_block` is written to next.
        self._encoder = msgspec.msgpack.Encoder()
        self._decoder = msgspec.msgpack.Decoder(WriteBatch)

    def rewrite_last_segment(self) -> None:
        """After a failed sync, a frame may be readable from a cache that no later sync writes back."""
        for path in map(self._get_path, self._list_segments()[-1:]):
            self._disk.replace_file(path, path.read_bytes())

    def load_log(self) -> tuple[Log, int]:
        """Finish an interrupted compaction, and return the result of `read_log`."""
        self._retire_obsolete_segments()
        self._spare_paths = deque(sorted(match_paths(self._directory, "*" + _SPARE_SUFFIX)))
        return self.read_log()

    def read_log(self) -> tuple[Log, int]:
        """Verify every frame, and return the log and the term. It changes no file. Call it only once."""
        log, term = Log(self.metadata.base), self.metadata.term
        segments = [segment for segment in self._list_segments() if segment >= self.metadata.first_segment]
        for segment in segments:
            path = self._get_path(segment)
            if segment != self._next_number:
                raise CorruptionError(f"frame {self._next_number} before {path} is damaged or missing")
            with path.open("rb") as file:
                data = file.read()
                if segment == segments[-1]:  # After a process crash it may be only in the page cache.
                    self._disk.sync_file(file.fileno())
            frames = self._find_frames(data, segment)
            while (frame := frames.pop(self._next_number, None)) is not None:
                offset, body = frame
                batch, byte_count = self._decoder.decode(body), _HEADER.size + len(body)
                term = max(term, batch.term)
                # The first frames after a compaction can start above the base; a later one replaced them.
                if batch.entries and (self._locations or batch.first_index <= log.last_index + 1):
                    self._replay_batch(log, batch)
                    self.record_frame(self._locate_batch(batch, segment, offset, byte_count))
                else:
                    self._next_number += 1
                log.record_commit(min(batch.committed_membership_index, log.last_index))
            if frames:
                raise CorruptionError(f"frame {self._next_number} of {path} does not match its checksum")
        return log, term

    def _find_frames(self, data: bytes, first_number: int) -> dict[int, tuple[int, memoryview]]:
        """Return the offset and body of one valid copy of each frame from `first_number` on, by number."""
        frames: dict[int, tuple[int, memoryview]] = {}
        offset = 0
        while (offset := data.find(self.metadata.marker, offset)) >= 0:
            if (frame := self._parse_frame(data, offset)) is None:
                offset += 1
                continue
            number, body = frame
            if number >= first_number:
                frames[number] = offset, body
            offset += _HEADER.size + len(body)
        return frames

    def verify_files(self) -> None:
        """Raise CorruptionError unless the metadata and all recorded frames can still be loaded."""
        number, end_number = self.metadata.first_segment, self._next_number
        try:
            read_metadata(self._directory)
        except FileNotFoundError:
            raise CorruptionError(f"{self._directory} has no {METADATA_NAME} file") from None
        for segment in self._list_segments():
            if segment == number < end_number:
                frames = self._find_frames(self._get_path(segment).read_bytes(), segment)
                while number in frames:
                    number += 1
        if number < end_number:
            raise CorruptionError(f"frame {number} in {self._directory} is damaged or missing")

    def _replay_batch(self, log: Log, batch: WriteBatch) -> None:
        if batch.first_index > log.last_index + 1:
            raise CorruptionError(
                f"{self._directory} lacks entries {log.last_index + 1} to {batch.first_index}"
            )
        log.truncate_after(max(batch.first_index - 1, log.base.index))
        log.append_entries(batch.entries[max(0, log.base.index + 1 - batch.first_index) :])
        log.written_index = log.durable_index = log.last_index
        log.evict_entries(self._settings.entry_cache_bytes)

    def _parse_frame(self, data: bytes, offset: int) -> tuple[int, memoryview] | None:
        """Return the number and body of the frame at `offset`, or None if it is invalid."""
        if offset + _HEADER.size > len(data):
            return None
        marker, number, length, checksum = _HEADER.unpack_from(data, offset)
        body = memoryview(data)[offset + _HEADER.size : offset + _HEADER.size + length]
        if marker != self.metadata.marker or len(body) != length:
            return None
        return (number, body) if xxhash.xxh3_64_intdigest(body, number) == checksum else None

    def _locate_batch(self, batch: WriteBatch, segment: int, offset: int, byte_count: int) -> FrameLocation:
        last_index = batch.first_index + len(batch.entries) - 1
        return FrameLocation(batch.first_index, last_index, self._next_number, segment, offset, byte_count)

    def stage_batch(self, batch: WriteBatch) -> FrameLocation:
        """Encode the next frame for `write_frame`. Call `record_frame` once that has returned."""
        is_packed = self.get_cluster_version() < CLUSTER_VERSION_6
        if (
            self._descriptor is None
            or self._frame_bytes >= self._settings.segment_bytes
            or self._next_number - self._segment >= self._settings.segment_frame_count
            or is_packed != self._is_packed
        ):
            self.close()
            self._segment, self._is_packed, self._partial_block = self._next_number, is_packed, b""
            self._frame_bytes = self._free_offset = self._written_end = 0
        body = self._encoder.encode(batch)
        checksum = xxhash.xxh3_64_intdigest(body, self._next_number)
        byte_count = _HEADER.size + len(body)
        start = self._choose_write_offset(byte_count)
        prefix = self._partial_block + _HEADER.pack(
            self.metadata.marker, self._next_number, len(body), checksum
        )
        end = len(prefix) + len(body)
        padding_count = -end % DIRECT_BLOCK_BYTES
        self._frame_bytes += byte_count
        self._free_offset = max(self._free_offset, start + end + padding_count)
        if start + end > self._written_end:
            if 4 * len(body) < _GROWTH_BYTES < self._settings.segment_bytes:
                padding_count += _GROWTH_BYTES
            self._written_end = start + end + padding_count
        size = end + padding_count
        blocks = self._aligned_buffer[:size] if size <= _BUFFER_BYTES else memoryview(mmap.mmap(-1, size))
        blocks[: len(prefix)] = prefix
        blocks[len(prefix) : end] = body
        blocks[end:] = bytes(padding_count)
        self._staged_blocks, self._staged_offset = blocks, start
        is_shared = is_packed or end < DIRECT_BLOCK_BYTES
        self._partial_block = bytes(blocks[end - end % DIRECT_BLOCK_BYTES : end]) if is_shared else b""
        return self._locate_batch(batch, self._segment, start + end - byte_count, byte_count)

    def _choose_write_offset(self, byte_count: int) -> int:
        """Return the offset for `_partial_block` and the next frame, and clear the former if it is full."""
        if self._is_packed:
            return self._frame_bytes - len(self._partial_block)
        if self._partial_block and len(self._partial_block) + byte_count <= DIRECT_BLOCK_BYTES:
            offset, self._mirror_offset = self._mirror_offset, self._staged_offset
            return offset
        self._partial_block, self._mirror_offset = b"", self._free_offset + DIRECT_BLOCK_BYTES
        return self._free_offset

    def write_frame(self) -> None:
        """Make the staged frame durable. After ENOSPC the call may be repeated."""
        if self._descriptor is None:
            self._descriptor = self._create_segment()
        self._disk.write_at(self._descriptor, self._staged_blocks, self._staged_offset)
        self._disk.sync_file(self._descriptor)

    def _create_segment(self) -> int:
        path = self._get_path(self._segment)
        if self._spare_paths:
            self._spare_paths.popleft().replace(path)
        path.touch(0o600)
        self._disk.sync_directory(self._directory)
        descriptor = os.open(path, os.O_WRONLY)
        enable_direct_io(descriptor)
        return descriptor

    def record_frame(self, location: FrameLocation) -> None:
        self._next_number = location.number + 1
        if location.last_index < location.first_index:
            return
        locations = self._locations
        while locations and locations[-1].first_index >= location.first_index:
            locations.pop()
        if locations and locations[-1].last_index >= location.first_index:
            locations[-1] = locations[-1]._replace(last_index=location.first_index - 1)
        locations.append(location)

    def _find_location(self, index: int) -> int:
        return bisect_right(self._locations, index, key=lambda location: location.first_index) - 1

    def plan_read(self, first_index: int) -> list[FrameLocation]:
        """Return consecutive frames of one segment, starting with the one that holds `first_index`."""
        start = end = self._find_location(first_index)
        first = self._locations[start]
        while (
            end < len(self._locations)
            and self._locations[end].segment == first.segment
            and self._locations[end].offset - first.offset < self._settings.max_append_bytes
        ):
            end += 1
        return self._locations[start:end]

    def read_entries(self, locations: list[FrameLocation]) -> list[Entry]:
        path, start = self._get_path(locations[0].segment), min(location.offset for location in locations)
        end = max(location.offset + location.byte_count for location in locations)
        with path.open("rb", buffering=0) as file:
            data = os.pread(file.fileno(), end - start, start)
        entries: list[Entry] = []
        for location in locations:
            frame = self._parse_frame(data, location.offset - start)
            if frame is None or frame[0] != location.number:
                raise CorruptionError(f"frame {location.number} of {path} does not match its checksum")
            entries += self._decoder.decode(frame[1]).entries[
                : location.last_index - location.first_index + 1
            ]
        return entries

    def plan_compaction(self, log: Log, index: int, term: int) -> LogMetadata | None:
        """If that frees a segment, compact `log` up to `index` and return the metadata to write."""
        end = self._find_location(index)
        if end < 0 or self._locations[end].segment == self._locations[0].segment:
            return None
        segment = self._locations[end].segment
        del self._locations[
            : bisect_right(self._locations, segment - 1, key=lambda location: location.segment)
        ]
        log.compact(index)
        return replace(self.metadata, base=log.base, term=term, first_segment=segment)

    def plan_reset(self, base: LogBase, term: int) -> LogMetadata:
        """Return the metadata that replaces the whole log by a snapshot. No write may be outstanding."""
        self._locations.clear()
        self.close()
        return replace(
            self.metadata, base=base, term=term, first_segment=self._next_number, is_installing=True
        )

    def plan_rewrite(self, base: LogBase, batch: WriteBatch) -> tuple[LogMetadata, FrameLocation]:
        """Stage `batch` in a new segment, and return the metadata that makes it the whole log."""
        metadata = msgspec.structs.replace(self.plan_reset(base, batch.term), is_installing=False)
        return metadata, self.stage_batch(batch)

    def write_metadata(self, metadata: LogMetadata) -> None:
        write_metadata(self._disk, self._directory, metadata)
        self.metadata = metadata
        self._retire_obsolete_segments()

    def _retire_obsolete_segments(self) -> None:
        for segment in self._list_segments():
            if segment < self.metadata.first_segment:
                path = self._get_path(segment)
                if len(self._spare_paths) < self._settings.spare_segment_count:
                    self._spare_paths.append(path.rename(path.with_suffix(_SPARE_SUFFIX)))
                else:
                    path.unlink()

    def _list_segments(self) -> list[int]:
        return sorted(int(path.stem) for path in match_paths(self._directory, "*" + _SUFFIX))

    def _get_path(self, segment: int) -> Path:
        return self._directory / f"{segment:016d}{_SUFFIX}"

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)
