"""The gateway's cache of model chunks."""

import asyncio

import pytest

from bodega.gateway import chunk_cache
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.transport.tensors import download_model
from tests.simulation.test_store_scenarios import SHAPE, check_scenario


def test_entries_are_bounded_in_bytes_and_in_age(monkeypatch):
    monkeypatch.setattr(chunk_cache, "_MAX_BYTES", 25_000)
    cache = chunk_cache.ChunkCache()
    for now, key in enumerate((b"a", b"b", b"b", b"c")):
        cache.add_reply(key, memoryview(10_000 * key), now)
    assert [cache.find_reply(key) for key in (b"a", b"b", b"c")] == [None, 10_000 * b"b", 10_000 * b"c"]
    cache.evict_entries(11.5)
    assert [cache.find_reply(key) for key in (b"b", b"c")] == [None, 10_000 * b"c"]


def test_second_download_reaches_no_store_and_a_refusal_is_not_cached():
    async def scenario(cluster, member):
        request = await member.prepare_update(["text"])
        read = ReadChunk(f"update.{member.session_id}.{request.update_id}", request.digest, 0)
        for _ in range(2):
            with pytest.raises(AccessDeniedError):
                await member.router.call_process(request.blob_receipts[0].store, read)
        version = await member.router.call_leader(GetModelVersion())
        expected = await download_model(member.router, version)
        cluster.network.filter_frame = lambda source, _, frame: (
            source == member.name or b"ReadChunk" not in frame
        )
        assert await asyncio.wait_for(download_model(member.router, version), 1) == expected

    check_scenario(scenario, SHAPE)
