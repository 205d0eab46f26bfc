"""A blob of several chunks on its way to a file of its own."""

import asyncio
import os
from pathlib import Path

import msgspec

from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.tensors import UpdateValidator
from bodega.runtime.waiting import ChangeSignal
from bodega.store.blob_format import (
    CHECKSUM_BYTES,
    RANGE_BLOCK_BYTES,
    BlobInfo,
    StoredBlob,
    compute_checksum,
    compute_checksums,
    encode_record_prefix,
)
from bodega.store.direct_io import DirectWriter

PARTIAL_SUFFIX = ".partial"
BLOB_SUFFIX = ".blob"

_OVERHEAD_BYTES = 2**14  # An upper estimate for the hasher, the lock and the replication task.
_SYNC_BYTES = 32 * 2**20  # Bounds the dirty pages of one upload on a file system without direct I/O.


def check_digest(info: BlobInfo, digest: bytes) -> None:
    if digest != info.digest:
        raise InputError(f"blob {info.name} has digest {digest.hex()}, expected {info.digest.hex()}")


class PartialUpload:
    """The holder of `lock` calls the methods; those that write, in a worker thread."""

    def __init__(self, info: BlobInfo, path: Path, writer: DirectWriter) -> None:
        self.info = info
        self.path = path
        self.next_offset = 0
        self.written_offset = 0  # The chunks from here to `next_offset` are only in memory.
        self.lock = asyncio.Lock()
        self.changed = ChangeSignal()  # After a chunk, and when the upload ends.
        self.last_activity_time = asyncio.get_running_loop().time()
        self.is_replicated = False  # From this store to another.
        # None for a model, and for as long as another store validates the update.
        self.validator: UpdateValidator | None = None
        self._writer = writer
        self._disk = writer.disk
        self._synced_offset = 0
        self._unwritten_parts: dict[int, memoryview] = {}  # By file offset.
        self._hasher = BlobHasher(info.digest)
        self._checksums = bytearray()
        self._block_checksums = bytearray()
        chunk_count = -(-info.byte_count // MAX_BLOB_CHUNK_BYTES)
        self._data_offset = len(encode_record_prefix(info, bytes(chunk_count * CHECKSUM_BYTES)))

    @property
    def retained_byte_count(self) -> int:
        """The memory that it keeps between chunks, apart from `unwritten_byte_count`."""
        validator_byte_count = self.validator.retained_byte_count if self.validator else 0
        checksum_byte_count = self._data_offset + self.info.byte_count // RANGE_BLOCK_BYTES * CHECKSUM_BYTES
        return _OVERHEAD_BYTES + checksum_byte_count + validator_byte_count

    @property
    def unwritten_byte_count(self) -> int:
        return self.next_offset - self.written_offset

    def add_chunks(self, data: bytes | memoryview, norms: tuple[float, ...] = ()) -> None:
        """Verify and buffer the chunks at `next_offset`. Without a `validator`, the last ones bring `norms`.

        Call it on the event loop. In a thread, each of its many native calls would hand over the GIL.
        """
        data = memoryview(data)
        for start in range(0, len(data), MAX_BLOB_CHUNK_BYTES):  # A chunk stays in the CPU's cache.
            self._hasher.add_bytes(chunk := data[start : start + MAX_BLOB_CHUNK_BYTES])
            self._checksums += compute_checksum(chunk)
            if self.info.session_id is not None:
                self._block_checksums += compute_checksums(chunk, RANGE_BLOCK_BYTES)
        if self.validator is not None:
            self.validator.check_bytes(data)
        if self.next_offset + len(data) == self.info.byte_count:
            check_digest(self.info, self._hasher.compute_digest())
            self.info = msgspec.structs.replace(
                self.info, norms=self.validator.norms if self.validator else norms or self.info.norms
            )
        self._unwritten_parts[self._data_offset + self.next_offset] = data
        self.next_offset += len(data)

    def find_unwritten_chunk(self, offset: int) -> memoryview | None:
        """It needs no lock."""
        for file_offset, data in self._unwritten_parts.items():
            if 0 <= (start := self._data_offset + offset - file_offset) < len(data):
                return data[start : start + MAX_BLOB_CHUNK_BYTES]
        return None

    def write_chunks(self) -> None:
        """Write the buffered chunks."""
        self._write_parts(self._unwritten_parts, self.next_offset >= self._synced_offset + _SYNC_BYTES)

    def describe_blob(self) -> StoredBlob:
        """Return where to read the chunks that are written. It does not block."""
        return StoredBlob(self.info, bytes(self._checksums), self.path, self._data_offset)

    def finish_file(self) -> StoredBlob:
        """Write the buffered chunks, and make the complete blob durable under its final name."""
        info = self.info
        if self.next_offset != info.byte_count:
            raise InputError(f"blob {info.name} has {self.next_offset} bytes, expected {info.byte_count}")
        checksums = bytes(self._checksums)
        prefix = memoryview(encode_record_prefix(info, checksums))
        self._write_parts({0: prefix, **self._unwritten_parts}, needs_sync=True)
        self.path = self.path.rename(self.path.with_suffix(BLOB_SUFFIX))
        self._disk.sync_directory(self.path.parent)
        return StoredBlob(
            info, checksums, self.path, self._data_offset, block_checksums=bytes(self._block_checksums)
        )

    def _write_parts(self, parts: dict[int, memoryview], needs_sync: bool) -> None:
        descriptor = os.open(self.path, os.O_WRONLY | (0 if self.written_offset else os.O_CREAT), 0o600)
        try:
            self._writer.write_parts(descriptor, parts)
            self.written_offset, self._unwritten_parts = self.next_offset, {}
            if needs_sync:
                self._disk.sync_file(descriptor)
                self._synced_offset = self.next_offset
        finally:
            os.close(descriptor)
