import asyncio
from unittest import mock

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.store import cache_filler


def test_a_fetched_chunk_does_not_retain_the_buffer_of_its_batch(monkeypatch):
    frame = memoryview(bytearray(4 * MAX_BLOB_CHUNK_BYTES))
    reply = "peer", BlobChunk(len(frame), frame[:MAX_BLOB_CHUNK_BYTES])
    sources = mock.Mock(list_replicas=lambda _: ["peer"], race_replicas=mock.AsyncMock(return_value=reply))
    monkeypatch.setattr(cache_filler, "ReadSources", lambda *_: sources)
    filler = cache_filler.CacheFiller(mock.Mock(), "store", "server")

    chunk = asyncio.run(filler.fetch_chunk(BlobLocation("blob", bytes(32), ("peer",)), 0, False))

    assert len(memoryview(chunk.data).obj) == MAX_BLOB_CHUNK_BYTES
