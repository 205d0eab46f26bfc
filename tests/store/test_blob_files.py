"""Files of large blobs: direct I/O, and compatibility with the unaligned layout of earlier releases."""

import asyncio
import random
import struct
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
import xxhash

from bodega.protocol.digests import hash_blob
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk
from bodega.store import blob_format
from bodega.store.direct_io import DirectWriter
from bodega.store.partial_upload import PartialUpload


def write_blob(directory, data):
    async def write_chunks():
        info = blob_format.BlobInfo("name", hash_blob(data), len(data), None, 0, 0)
        upload = PartialUpload(info, directory / "1.partial", DirectWriter(Disk()))
        for offset in range(0, len(data), MAX_BLOB_CHUNK_BYTES):
            upload.add_chunks(data[offset : offset + MAX_BLOB_CHUNK_BYTES])
            upload.write_chunks()
        return upload.finish_file()

    return asyncio.run(write_chunks())


def read_blob(path, uses_page_cache=False):
    [blob], is_complete, _ = blob_format.scan_records(path)
    assert is_complete
    offsets = range(0, blob.info.byte_count, MAX_BLOB_CHUNK_BYTES)
    return b"".join(blob_format.read_chunk(blob, offset, uses_page_cache) for offset in offsets)


@pytest.mark.parametrize("last_chunk_bytes", [1, 4095, 4096, 4097, MAX_BLOB_CHUNK_BYTES])
def test_blob_of_any_length_is_read_back(tmp_path, last_chunk_bytes):
    data = random.Random(0).randbytes(MAX_BLOB_CHUNK_BYTES + last_chunk_bytes)
    blob = write_blob(tmp_path, data)
    assert read_blob(blob.path) == read_blob(blob.path, uses_page_cache=True) == data


def test_prefix_of_every_length_is_aligned():
    info = blob_format.BlobInfo("name", b"digest", 2**30, None, 0, 0)
    for chunk_count in range(2, 1100):
        assert len(blob_format.encode_record_prefix(info, bytes(8 * chunk_count))) % DIRECT_BLOCK_BYTES == 0


def test_unaligned_file_of_an_earlier_release_is_read(tmp_path):
    data = random.Random(0).randbytes(MAX_BLOB_CHUNK_BYTES + 5)
    blob = write_blob(tmp_path, data)
    metadata = msgspec.msgpack.encode((blob.info, blob.checksums))
    prefix = struct.pack("<IQ", len(metadata), xxhash.xxh3_64_intdigest(metadata)) + metadata
    blob.path.write_bytes(prefix + bytes(-len(prefix) % 8) + data)
    assert read_blob(blob.path) == data


def test_concurrent_uploads_keep_one_chunk_in_the_disks_queue(tmp_path):
    class RecordingDisk(Disk):
        def write_at(self, descriptor, data, offset):
            queued_byte_counts[descriptor] = len(data)
            totals.append(sum(queued_byte_counts.values()))
            super().write_at(descriptor, data, offset)
            queued_byte_counts[descriptor] = 0

    def write_file(index):
        with (path := tmp_path / str(index)).open("wb", buffering=0) as file:
            writer.write_parts(file.fileno(), {0: memoryview(data)})
        return path.read_bytes() == data

    data, queued_byte_counts, totals = random.Random(0).randbytes(4 * MAX_BLOB_CHUNK_BYTES), {}, []
    writer = DirectWriter(RecordingDisk())
    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(write_file, range(4)))
    assert max(totals) == MAX_BLOB_CHUNK_BYTES
