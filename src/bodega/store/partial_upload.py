"""A blob of several chunks on its way to a file of its own."""

import asyncio
import os
from pathlib import Path

import msgspec

from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.tensors import UpdateValidator
from bodega.runtime.disk import Disk
from bodega.runtime.waiting import ChangeSignal
from bodega.store.blob_format import (
    CHECKSUM_BYTES,
    BlobInfo,
    StoredBlob,
    compute_checksum,
    encode_record_prefix,
)
from bodega.store.direct_io import write_uncached

PARTIAL_SUFFIX = ".partial"
BLOB_SUFFIX = ".blob"

_OVERHEAD_BYTES = 2**14  # An upper estimate for the hasher, the lock and the replication task.
_SYNC_BYTES = 32 * 2**20  # Bounds the dirty pages of one upload on a file system without direct I/O.


def check_digest(info: BlobInfo, digest: bytes) -> None:
    if digest != info.digest:
        raise InputError(f"blob {info.name} has digest {digest.hex()}, expected {info.digest.hex()}")


class PartialUpload:
    """The holder of `lock` calls the methods; those that write, in a worker thread."""

    def __init__(self, info: BlobInfo, path: Path, disk: Disk, validator: UpdateValidator | None) -> None:
        self.info = info
        self.path = path
        self.next_offset = 0
        self.lock = asyncio.Lock()
        self.changed = ChangeSignal()  # After a chunk, and when the upload ends.
        self.last_activity_time = asyncio.get_running_loop().time()
        self.is_replicated = False  # From this store to another.
        self._disk = disk
        self._validator = validator  # None for a model.
        self._synced_offset = 0
        self._hasher = BlobHasher(info.digest)
        self._checksums = bytearray()
        chunk_count = -(-info.byte_count // MAX_BLOB_CHUNK_BYTES)
        self._data_offset = len(encode_record_prefix(info, bytes(chunk_count * CHECKSUM_BYTES)))

    @property
    def retained_byte_count(self) -> int:
        """The memory that it keeps between chunks. The checksums need at most the size of the prefix."""
        validator_byte_count = self._validator.retained_byte_count if self._validator else 0
        return _OVERHEAD_BYTES + self._data_offset + validator_byte_count

    def check_chunk(self, data: bytes | memoryview) -> None:
        """Call it on the event loop. In a thread, each of its many NumPy calls would hand over the GIL."""
        if self._validator is not None:
            self._validator.check_bytes(data)
        self._checksums += compute_checksum(data)

    def append_chunk(self, data: bytes | memoryview) -> None:
        """Call it after `check_chunk`."""
        descriptor = os.open(self.path, os.O_WRONLY | (0 if self.next_offset else os.O_CREAT), 0o600)
        try:
            write_uncached(self._disk, descriptor, data, self._data_offset + self.next_offset)
            if self.next_offset >= self._synced_offset + _SYNC_BYTES:
                self._disk.sync_file(descriptor)
                self._synced_offset = self.next_offset
        finally:
            os.close(descriptor)
        self._hasher.add_bytes(data)
        self.next_offset += len(data)

    def describe_blob(self) -> StoredBlob:
        """Return where to read the chunks before `next_offset`. It does not block."""
        return StoredBlob(self.info, bytes(self._checksums), self.path, self._data_offset)

    def finish_file(self) -> StoredBlob:
        """Make the complete blob durable under its final name."""
        info = self.info
        check_digest(info, self._hasher.compute_digest())
        if self._validator is not None:
            info = msgspec.structs.replace(info, norms=self._validator.norms)
        checksums = bytes(self._checksums)
        with self.path.open("r+b", buffering=0) as file:
            self._disk.write_at(file.fileno(), encode_record_prefix(info, checksums), 0)
            self._disk.sync_file(file.fileno())
        self.path = self.path.rename(self.path.with_suffix(BLOB_SUFFIX))
        self._disk.sync_directory(self.path.parent)
        return StoredBlob(info, checksums, self.path, self._data_offset)
