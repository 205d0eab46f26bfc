"""A client against shards whose buckets are all on disk."""

import asyncio

import numpy as np
import pytest

from bodega.client.pipeline.done_sweep import DoneSweep
from bodega.client.pipeline.registrar import Registrar
from bodega.index.manifest import IndexKind
from bodega.index.page_cache import ResidencySampler
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.shard_messages import ClaimTags, RegisterTags
from bodega.protocol.topology import format_shard_group
from bodega.runtime.scheduler import Scheduler
from tests.client.simulated import create_texts, simulate

# One filter line per run, so most lookups of new tags are filter errors.
SETTINGS = {"shard": {"checkpoint_log_bytes": 4096}, "index": {"small_run_bucket_size": 100_000}}


@pytest.fixture(autouse=True)
def cold_page_cache(monkeypatch):
    monkeypatch.setattr(ResidencySampler, "find_uncached", lambda _, extents: np.arange(len(extents)))


@pytest.mark.parametrize("has_shortcuts", [True, False])
@pytest.mark.parametrize("unique_first", [True, False])
@simulate(settings=SETTINGS)
async def test_unread_records_are_trained_once(harness, monkeypatch, unique_first, has_shortcuts):
    if not has_shortcuts:  # Hints and the sweep keep done records out of the claims that skip disk reads.
        monkeypatch.setattr("bodega.client.pipeline.watcher._MIN_HINTED_FRACTION", 2.0)
        monkeypatch.setattr(DoneSweep, "record_claim", lambda *_: None)
    texts = create_texts(3000)
    async with harness.create_client(texts[1000:] + texts[2500:], unique_first=unique_first) as client:
        await harness.wait_until(lambda: client.get_statistics().registered_record_count == 2500)
        async with harness.create_client(texts[:2000]) as other:
            await harness.train_all(other, max_records=500, batch_size=500)
        await harness.train_all(client, max_records=200, batch_size=200)
    claims = harness.list_requests(client, ClaimTags)
    first_tags, later_tags = (
        {tag.tobytes() for c in claims if c.skip_disk_reads == flag for tag in decode_tags(c.tags)}
        for flag in (True, False)
    )
    assert len(first_tags & later_tags) > (0 if has_shortcuts else 500)
    await harness.check_model(texts)


@pytest.mark.parametrize("kills_leader", [False, True])
@simulate(shard_count=1, settings={"shard": {"checkpoint_log_bytes": 4096}})
async def test_only_a_large_join_waits_for_a_slow_sweep(harness, kills_leader):
    def count_registered(client):
        return client.get_statistics().registered_record_count

    texts = create_texts(13_000)
    async with harness.create_client(texts[:2000]) as first:
        await harness.train_all(first, max_records=2000, batch_size=2000)
    await asyncio.sleep(5)
    leader = harness.cluster.find_leader(format_shard_group(0))
    lock = leader.server.registry._index_resources.sweep_locks[IndexKind.DONE]
    await lock.acquire()
    async with harness.create_client(texts) as large, harness.create_client(texts[:3000]) as small:
        await harness.wait_until(
            lambda: (count_registered(large), count_registered(small)) == (4000, 3000), 5
        )
        await asyncio.sleep(40)  # Beyond the timeouts of the member and the gateway.
        assert (count_registered(large), len(harness.list_requests(large, RegisterTags))) == (4000, 2)
        if kills_leader:
            leader.kill()
        else:
            leader.endpoint.loop.call_soon(lock.release)
        await harness.wait_until(lambda: count_registered(large) == len(texts), 30)
        assert large.get_statistics().skipped_record_count == 2000


@simulate(shard_count=3, settings={"shard": {"checkpoint_log_bytes": 4096}})
async def test_trainer_gets_records_while_its_registrations_wait_for_a_sweep(harness):
    texts = create_texts(30_000)
    async with harness.create_client(texts[:2000]) as first:
        await harness.train_all(first, max_records=2000, batch_size=2000)
    await asyncio.sleep(5)
    for server in harness.cluster.servers.values():
        if server.server.registry:
            await server.server.registry._index_resources.sweep_locks[IndexKind.DONE].acquire()
    async with harness.create_client(texts, max_registrations_in_flight=1) as client, asyncio.timeout(60):
        task = await anext(client.iter_tasks(10_000))
        assert len(await harness.train_task(task, batch_size=500, step_seconds=1.0)) == 10_000


@simulate(shard_count=1, settings={"shard": {"checkpoint_log_bytes": 4096}})
async def test_sweep_does_not_wait_for_members_with_small_registrations(harness, monkeypatch):
    monkeypatch.setattr("bodega.index.sweep._DENSE_BYTES_PER_TAG", 0)  # As for a large index.
    texts = create_texts(40_000)
    async with harness.create_client(texts[::20]) as first:
        await harness.train_all(first, max_records=2000, batch_size=2000)
    async with harness.create_client(texts[1::20]) as second:
        await harness.wait_until(lambda: second.get_statistics().registered_record_count == 2000)
    await asyncio.sleep(5)
    monkeypatch.setattr(Scheduler, "count_bulk_members", lambda _: 200)
    async with harness.create_client(texts, register_tag_count=8192) as large:
        start_time = harness.get_time()
        await harness.wait_until(lambda: large.get_statistics().registered_record_count == len(texts))
        assert harness.get_time() - start_time < 3


@simulate(shard_count=20)
async def test_distant_member_has_more_registrations_in_flight_up_to_a_limit(harness, monkeypatch):
    register_entries, call_counts = Registrar._register_entries, []

    async def register_slowly(registrar, *arguments):
        call_counts.append(len(registrar.calls.calls))
        await asyncio.sleep(0.3)
        await register_entries(registrar, *arguments)

    monkeypatch.setattr(Registrar, "_register_entries", register_slowly)
    texts = create_texts(2000)
    async with harness.create_client(texts, register_tag_count=20, max_registrations_in_flight=2) as client:
        await harness.wait_until(lambda: client.get_statistics().registered_record_count == len(texts), 60)
    assert (max(call_counts[:2]), max(call_counts)) == (2, 16)
