import asyncio
import itertools
from unittest import mock

from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.transport.blobs import BlobReader, ByteRange
from bodega.transport.chunk_window import ChunkWindow


def test_a_whole_chunk_follows_a_small_read_in_a_window_of_one_chunk():
    reader, iterations = (
        BlobReader(mock.Mock(bulk_channels=mock.Mock(read_window=ChunkWindow()))),
        itertools.count(),
    )
    ranges = [ByteRange(None, 0, 8), ByteRange(None, 0, MAX_BLOB_CHUNK_BYTES)]

    def count_iteration(_allows_ranges):
        assert next(iterations) < 100, "iter_chunks loops without awaiting a read"
        return MAX_BLOB_CHUNK_BYTES

    async def return_range(byte_range, _sources):
        return byte_range

    async def read_ranges():
        return [chunk async for chunk in reader.iter_chunks(ranges)]

    reader.window.choose_request_bytes, reader._read_chunk = count_iteration, return_range
    assert asyncio.run(read_ranges()) == ranges
