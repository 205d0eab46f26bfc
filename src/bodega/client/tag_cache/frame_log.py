"""An append-only file of checksummed frames that needs no fsync: whatever is damaged is recomputed.

File: magic, format version, XXH3-64 of both. Frame: XXH3-64 of the two lengths and the metadata,
metadata length, body length, MessagePack metadata, body. The metadata holds the body's checksums.
"""

import io
import os
import struct
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

import msgspec
import xxhash

from bodega.protocol.errors import check_format_version
from bodega.runtime.disk import Disk

FORMAT_VERSION = 1
_MAGIC = b"BODEGATC"
_FILE_PREFIX = struct.Struct("<8sQ")
_CHECKSUM = struct.Struct("<Q")
_LENGTHS = struct.Struct("<QQ")
_FILE_HEADER_BYTES = _FILE_PREFIX.size + _CHECKSUM.size
_FRAME_HEADER_BYTES = _CHECKSUM.size + _LENGTHS.size
_MAX_METADATA_BYTES = 16 * 2**20

MetadataT = TypeVar("MetadataT")


class FrameBody(NamedTuple):
    offset: int
    length: int


def encode_file_header(format_version: int) -> bytes:
    prefix = _FILE_PREFIX.pack(_MAGIC, format_version)
    return prefix + _CHECKSUM.pack(xxhash.xxh3_64_intdigest(prefix))


def open_private_file(path: Path) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o600)


class FrameReader(Generic[MetadataT]):
    def __init__(self, path: Path, metadata_type: type[MetadataT], file: io.FileIO) -> None:
        self.path = path
        self._metadata_decoder = msgspec.msgpack.Decoder(metadata_type)
        self._file = file
        self._end_offset = _FILE_HEADER_BYTES

    def get_descriptor(self) -> int:
        return self._file.fileno()

    def read_bytes(self, offset: int, length: int) -> bytes:
        return os.pread(self._file.fileno(), length, offset)

    def iter_frames(self) -> Iterator[tuple[MetadataT, FrameBody]]:
        """Yield the frames after the last kept one, up to the first incomplete one or damaged header."""
        if self.read_bytes(0, _FILE_HEADER_BYTES) != encode_file_header(FORMAT_VERSION):
            return
        file_bytes = os.fstat(self._file.fileno()).st_size
        offset = self._end_offset
        while offset + _FRAME_HEADER_BYTES <= file_bytes:
            # The header is short if the file's writer has truncated it since `file_bytes` was read.
            header = self.read_bytes(offset, _FRAME_HEADER_BYTES).ljust(_FRAME_HEADER_BYTES)
            metadata_length, body_length = _LENGTHS.unpack_from(header, _CHECKSUM.size)
            body = FrameBody(offset + _FRAME_HEADER_BYTES + metadata_length, body_length)
            if metadata_length > _MAX_METADATA_BYTES or body.offset + body.length > file_bytes:
                return
            metadata = self.read_bytes(offset + _FRAME_HEADER_BYTES, metadata_length)
            if (
                xxhash.xxh3_64_intdigest(header[_CHECKSUM.size :] + metadata)
                != _CHECKSUM.unpack_from(header)[0]
            ):
                return
            yield self._metadata_decoder.decode(metadata), body
            offset = body.offset + body.length

    def keep_frame(self, body: FrameBody) -> None:
        self._end_offset = body.offset + body.length

    def close(self) -> None:
        self._file.close()


class FrameLog(FrameReader[MetadataT]):
    """Thread-safe. `append_frame` overwrites everything after the last frame passed to `keep_frame`."""

    def __init__(self, path: Path, metadata_type: type[MetadataT]) -> None:
        super().__init__(path, metadata_type, io.FileIO(open_private_file(path), "r+b"))
        self._lock = threading.Lock()
        header = self.read_bytes(0, _FILE_HEADER_BYTES)
        version = _FILE_PREFIX.unpack_from(header.ljust(_FILE_HEADER_BYTES))[1]
        if version > FORMAT_VERSION and header == encode_file_header(version):
            self.close()
            check_format_version(str(path), version, FORMAT_VERSION)
        if header != encode_file_header(FORMAT_VERSION):
            self._file.truncate(0)
            self._file.write(encode_file_header(FORMAT_VERSION))

    def append_frame(self, metadata: MetadataT, body: bytes) -> FrameBody:
        encoded_metadata = msgspec.msgpack.encode(metadata)
        checked_bytes = _LENGTHS.pack(len(encoded_metadata), len(body)) + encoded_metadata
        header = _CHECKSUM.pack(xxhash.xxh3_64_intdigest(checked_bytes)) + checked_bytes
        with self._lock:
            self._file.truncate(self._end_offset)
            frame_body = FrameBody(self._end_offset + len(header), len(body))
            Disk().write_at(self._file.fileno(), header, self._end_offset)
            Disk().write_at(self._file.fileno(), body, frame_body.offset)
            self.keep_frame(frame_body)
        return frame_body

    def close(self) -> None:
        with self._lock:
            self._file.close()
