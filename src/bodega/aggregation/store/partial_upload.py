"""A blob of several chunks on its way to a file of its own."""

import asyncio
import hashlib
import mmap
import os
from collections.abc import Callable
from pathlib import Path

from bodega.aggregation.store.blob_format import (
    CHECKSUM_BYTES,
    BlobInfo,
    StoredBlob,
    compute_checksum,
    encode_record_prefix,
)
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.runtime.disk import Disk

PARTIAL_SUFFIX = ".partial"
BLOB_SUFFIX = ".blob"

_MAX_MAPPED_BYTES = 16 * 2**20  # Resident at once while a blob is validated.


def check_digest(info: BlobInfo, digest: bytes) -> None:
    if digest != info.digest:
        raise InputError(f"blob {info.name} has SHA-256 digest {digest.hex()}, expected {info.digest.hex()}")


class PartialUpload:
    """The methods block. The holder of `lock` calls them in a worker thread."""

    def __init__(self, info: BlobInfo, path: Path, disk: Disk, sync_bytes: int) -> None:
        self.info = info
        self.path = path
        self.next_offset = 0
        self.lock = asyncio.Lock()
        self.last_activity_time = asyncio.get_running_loop().time()
        self._disk = disk
        self._sync_bytes = sync_bytes
        self._synced_offset = 0
        self._hasher = hashlib.sha256()
        self._checksums = bytearray()
        chunk_count = -(-info.byte_count // MAX_BLOB_CHUNK_BYTES)
        self._data_offset = len(encode_record_prefix(info, bytes(chunk_count * CHECKSUM_BYTES)))

    def append_chunk(self, data: bytes) -> None:
        descriptor = os.open(self.path, os.O_WRONLY | (0 if self.next_offset else os.O_CREAT), 0o600)
        try:
            self._disk.write_at(descriptor, data, self._data_offset + self.next_offset)
            if self.next_offset >= self._synced_offset + self._sync_bytes:
                self._disk.sync_file(descriptor)
                self._synced_offset = self.next_offset
        finally:
            os.close(descriptor)
        self._hasher.update(data)
        self._checksums += compute_checksum(data)
        self.next_offset += len(data)

    def finish_file(
        self, validate_blob: Callable[[BlobInfo, memoryview, Callable[[int], None]], None]
    ) -> StoredBlob:
        """Validate the complete blob and make it durable under its final name."""
        check_digest(self.info, self._hasher.digest())
        checksums = bytes(self._checksums)
        with self.path.open("r+b", buffering=0) as file:
            mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            mapped_byte_count = 0

            def release_pages(read_byte_count: int) -> None:
                nonlocal mapped_byte_count
                mapped_byte_count += read_byte_count
                if mapped_byte_count >= _MAX_MAPPED_BYTES:
                    mapping.madvise(mmap.MADV_DONTNEED)
                    mapped_byte_count = 0

            validate_blob(self.info, memoryview(mapping)[self._data_offset :], release_pages)
            self._disk.write_at(file.fileno(), encode_record_prefix(self.info, checksums), 0)
            self._disk.sync_file(file.fileno())
        self.path = self.path.rename(self.path.with_suffix(BLOB_SUFFIX))
        self._disk.sync_directory(self.path.parent)
        return StoredBlob(self.info, checksums, self.path, self._data_offset)
