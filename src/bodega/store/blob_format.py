"""The store's on-disk record. The functions that touch files block.

A file is a sequence of records: many in a log segment, one for a blob of several chunks. A record is
the metadata's length (uint32) and XXH3-64, the MessagePack metadata, padding to a multiple of 8
bytes, then the blob. The file `format` in the data directory holds the format version and the run id.
"""

import contextlib
import errno
import os
import struct
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.store_messages import BlobKey
from bodega.runtime.disk import DIRECT_BLOCK_BYTES
from bodega.store.direct_io import read_at

STORE_FORMAT_VERSION = 2  # Version 1 has no run id, and two norms per record.
FORMAT_FILE_NAME = "format"
CHECKSUM_BYTES = 8
RANGE_BLOCK_BYTES = 2**16
# Of a lost file, sector or inode. Others, such as EMFILE, say nothing of the copy.
DAMAGE_ERRNOS = frozenset({errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN})

_HEADER = struct.Struct("<IQ")
_MAX_METADATA_BYTES = 2**24
_MIN_PADDING_BYTES = 256  # From this length, the header of a MessagePack binary has a constant size.
_MAX_READ_GAP_BYTES = 2**16
_SCAN_BUFFER_BYTES = 2**18


class BlobInfo(msgspec.Struct, array_like=True, frozen=True, gc=False):
    name: str
    digest: bytes
    byte_count: int
    session_id: int | None  # None for a model.
    member_number: int
    # Collection had passed this update number when the record was written. Deletions are not logged,
    # so after a restart it resumes from the lowest of these.
    collected_update_number: int
    # For an update's receipt. Their encoding has a fixed size. Releases up to 0.3.0 stored two.
    norms: tuple[float, ...] = (0.0, 0.0, 0.0)

    @property
    def key(self) -> BlobKey:
        return self.name, self.digest


class StoredBlob(msgspec.Struct, gc=False, eq=False):
    info: BlobInfo
    checksums: bytes  # XXH3-64 of each chunk.
    path: Path
    data_offset: int
    read_chunk_count: int = 0  # From the disk, for requests.
    # XXH3-64 of each RANGE_BLOCK_BYTES, only in memory, of an update that this process has written.
    block_checksums: bytes = b""


class FileScan(NamedTuple):
    blobs: list[StoredBlob]
    is_complete: bool  # Otherwise the file may hold further blobs.
    damaged_blobs: Sequence[StoredBlob] = ()


_encode_metadata = msgspec.msgpack.Encoder().encode
_decode_metadata = msgspec.msgpack.Decoder(tuple[BlobInfo, bytes]).decode
compute_checksum = xxhash.xxh3_64_digest


def encode_record_prefix(info: BlobInfo, checksums: bytes) -> bytes:
    """Return the part of a record that precedes the blob.

    A blob of several chunks starts at a block boundary, for direct I/O. The padding is an extra element of
    the BlobInfo array, which the decoder of every release ignores.
    """
    if len(checksums) == CHECKSUM_BYTES:
        metadata = _encode_metadata((info, checksums))
    else:
        fields = msgspec.structs.astuple(info)
        min_length = _HEADER.size + len(_encode_metadata(((*fields, bytes(_MIN_PADDING_BYTES)), checksums)))
        padding = bytes(_MIN_PADDING_BYTES + -min_length % DIRECT_BLOCK_BYTES)
        metadata = _encode_metadata(((*fields, padding), checksums))
    prefix = _HEADER.pack(len(metadata), xxhash.xxh3_64_intdigest(metadata)) + metadata
    return prefix + bytes(-len(prefix) % 8)


def scan_records(path: Path, report_damage: Callable[[Path], None] = lambda path: None) -> FileScan:
    """Return intact records up to the first damaged header. Blobs of several chunks are not verified."""
    blobs = []
    intact_byte_count = record_offset = 0
    with _suppress_lost_data(), path.open("rb", buffering=_SCAN_BUFFER_BYTES) as file:
        file_size = os.fstat(file.fileno()).st_size
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            metadata_length, metadata_checksum = _HEADER.unpack(header)
            metadata = file.read(min(metadata_length, _MAX_METADATA_BYTES))
            if xxhash.xxh3_64_intdigest(metadata) != metadata_checksum:
                if len(metadata) == metadata_length:  # Otherwise a crash may have cut the record short.
                    report_damage(path)
                break
            info, checksums = _decode_metadata(metadata)
            data_offset = file.seek(-(_HEADER.size + metadata_length) % 8, os.SEEK_CUR)
            if data_offset + info.byte_count > file_size:
                break
            if len(checksums) > CHECKSUM_BYTES or compute_checksum(file.read(info.byte_count)) == checksums:
                blobs.append(StoredBlob(info, checksums, path, data_offset))
                intact_byte_count += data_offset + info.byte_count - record_offset
            else:
                report_damage(path)
            record_offset = file.seek(data_offset + info.byte_count)
        return FileScan(blobs, intact_byte_count == file_size)
    report_damage(path)
    return FileScan(blobs, False)


def is_blob_intact(blob: StoredBlob) -> bool:
    return all(read_chunk(blob, offset) for offset in range(0, blob.info.byte_count, MAX_BLOB_CHUNK_BYTES))


def has_read_error(path: Path) -> bool:
    """Tell whether the disk withholds part of the file, whose content may then be intact."""
    try:
        with path.open("rb", buffering=0) as file:
            while file.read(MAX_BLOB_CHUNK_BYTES):
                pass
    except OSError as error:
        return error.errno != errno.ENOENT
    return False


def compute_checksums(data: memoryview, block_bytes: int) -> bytes:
    starts = range(0, len(data), block_bytes)
    return b"".join([compute_checksum(data[start : start + block_bytes]) for start in starts])


def read_chunk(
    blob: StoredBlob, offset: int, uses_page_cache: bool = False, max_byte_count: int | None = None
) -> memoryview | None:
    """Return the bytes at `offset`, by default one chunk, or None if they are missing or corrupt.

    It reads and verifies the whole chunks that contain them, or smaller blocks if those have checksums.
    """
    max_byte_count = max_byte_count or MAX_BLOB_CHUNK_BYTES
    stop = min(offset + max_byte_count, blob.info.byte_count)
    block_bytes, checksums = MAX_BLOB_CHUNK_BYTES, blob.checksums
    if blob.block_checksums and (offset % block_bytes or max_byte_count % block_bytes):
        block_bytes, checksums = RANGE_BLOCK_BYTES, blob.block_checksums
    start_index, stop_index = offset // block_bytes, -(-stop // block_bytes)
    read_offset = start_index * block_bytes
    byte_count = min(stop_index * block_bytes, blob.info.byte_count) - read_offset
    data = _read_range(blob.path, blob.data_offset + read_offset, byte_count, uses_page_cache)
    expected_checksums = checksums[start_index * CHECKSUM_BYTES : stop_index * CHECKSUM_BYTES]
    if compute_checksums(data, block_bytes) != expected_checksums:
        return None
    return data[offset - read_offset : stop - read_offset]


def read_small_blobs(blobs: Sequence[StoredBlob]) -> dict[BlobKey, bytes]:
    """Return the intact ones of single-chunk blobs. Neighbouring records share one read."""
    spans: list[list[StoredBlob]] = []
    end_offset = 0
    for blob in sorted(blobs, key=lambda blob: (blob.path.name, blob.data_offset)):
        if (
            not spans
            or blob.path is not spans[-1][0].path
            or blob.data_offset > end_offset + _MAX_READ_GAP_BYTES
        ):
            spans.append([])
        spans[-1].append(blob)
        end_offset = blob.data_offset + blob.info.byte_count
    intact_blobs = {}
    for span in spans:
        start_offset = span[0].data_offset
        end_offset = span[-1].data_offset + span[-1].info.byte_count
        span_data = _read_range(span[0].path, start_offset, end_offset - start_offset)
        for blob in span:
            start = blob.data_offset - start_offset
            data = span_data[start : start + blob.info.byte_count]
            if compute_checksum(data) == blob.checksums:
                intact_blobs[blob.info.key] = bytes(data)
    return intact_blobs


def _read_range(path: Path, offset: int, byte_count: int, uses_page_cache: bool = True) -> memoryview:
    with _suppress_lost_data(), path.open("rb", buffering=0) as file:
        return read_at(file.fileno(), byte_count, offset, uses_page_cache)
    return memoryview(b"")


@contextlib.contextmanager
def _suppress_lost_data() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in DAMAGE_ERRNOS:
            raise
