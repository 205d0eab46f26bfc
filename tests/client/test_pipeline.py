"""What is registered and claimed, in which order, and how far ahead."""

import asyncio
import contextlib

import msgspec
import pytest

from bodega.client.fake_training import run_fake_training
from bodega.protocol.gateway_messages import WatchRecords
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.records.tags import compute_shards, decode_tags
from bodega.protocol.shard_messages import ClaimTags, RegisterTags, TagState
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.transport.call_times import ENCODED_TIMES
from bodega.transport.framing import HEADER, FrameKind
from tests.client.simulated import LEASE_SECONDS, MemoryCorpus, create_texts, simulate


def is_request_to_shard(frame, shard):
    if HEADER.unpack_from(frame)[2] != FrameKind.REQUEST:
        return False
    body = msgspec.msgpack.decode(frame[HEADER.size + ENCODED_TIMES.size :])
    return isinstance(body, dict) and body.get("shard") == shard


@simulate()
async def test_local_duplicates_are_trained_once(harness):
    texts = create_texts(150)
    records = [text for text in texts for _ in range(2)] + texts + texts[:1] * 500 + texts[::-1]
    async with harness.create_client(MemoryCorpus(records, 100, 0.05), claim_tag_count=25) as client:
        updates = await harness.train_all(client, max_records=40, step_seconds=0.02)
    assert sorted(text for update in updates for text in update) == sorted(texts)
    assert client.get_statistics().skipped_record_count == len(records) - len(texts)
    await harness.check_model(texts)


@simulate()
async def test_training_starts_while_tagging_and_updates_stay_full(harness):
    texts = create_texts(1000)
    async with harness.create_client(MemoryCorpus(texts, 100, window_seconds=1.0)) as client:
        start_time = harness.get_time()
        await anext((await anext(client.iter_tasks(250))).iter_batches(8))
        assert harness.get_time() - start_time < 1.0
        updates = await harness.train_all(client, max_records=250)
    assert [len(update) for update in updates] == [250] * 4


@simulate()
async def test_task_ends_when_tagging_stalls(harness):
    corpus = MemoryCorpus(create_texts(60), 30, window_seconds=6.0)
    async with harness.create_client(corpus, min_update_records=30) as client:
        assert [len(update) for update in await harness.train_all(client)] == [30, 30]


@pytest.mark.parametrize("unique_first", [True, False])
@simulate(shard_count=3)
async def test_unique_records_precede_shared_ones(harness, unique_first):
    texts = create_texts(300)
    async with harness.create_client(texts[::2]) as other:
        await harness.wait_until(lambda: other.get_statistics().registered_record_count == 150)
    async with harness.create_client(texts, unique_first=unique_first) as client:
        updates = await harness.train_all(client, max_records=50)
    trained = [text for update in updates for text in update]
    assert (set(trained[:150]) == set(texts[1::2])) == unique_first
    await harness.check_model(texts)


@simulate()
async def test_records_that_a_later_member_shares_are_unread(harness):
    texts = create_texts(300)
    async with harness.create_client(texts) as client:
        await harness.wait_until(lambda: client.get_statistics().unique_record_count == 300)
        async with harness.create_client(texts[::2]) as other:
            await harness.wait_until(lambda: other.get_statistics().registered_record_count == 150)
        updates = await harness.train_all(client, max_records=10, step_seconds=0.1)
    assert set(texts[1::2]) <= {text for update in updates[:17] for text in update}
    await harness.check_model(texts)


@simulate()
async def test_refused_registration_does_not_stop_claims(harness):
    async with harness.create_client(create_texts(300)) as client:
        await harness.wait_until(lambda: client.get_statistics().unique_record_count == 300)
        harness.cluster.network.filter_frame = lambda source, destination, frame: b"RegisterTags" not in frame
        await asyncio.wait_for(harness.train_all(client, max_records=10), 5.0)
    assert client.get_statistics().trained_record_count == 300


@pytest.mark.parametrize("max_records", [20, 4096])
@simulate()
async def test_slow_trainer_claims_little_beyond_its_next_update(harness, max_records):
    texts = create_texts(12_000)
    async with harness.create_client(texts) as client:
        task = await anext(client.iter_tasks(max_records))
        await harness.train_task(task, batch_size=max_records // 4, step_seconds=3.0)
        held_count = (await harness.look_up_texts(client, texts) == TagState.CONTESTED).sum()
    assert max_records < held_count <= 2.5 * max_records


@simulate(shard_count=2, lease_seconds=30.0)
async def test_claims_of_unique_records_grow_but_leave_most_to_a_mirror(harness):
    async with harness.create_client(create_texts(16_000), claim_tag_count=100) as client:
        await harness.wait_until(lambda: client.get_statistics().unique_record_count == 16_000)
        tasks = client.iter_tasks(100)
        for _ in range(4):
            task = await anext(tasks)
            await task.submit(harness.compute_delta(await harness.train_task(task, 50, step_seconds=1.0)))
    assert 400 < max(len(claim.tags) // 16 for claim in harness.list_requests(client, ClaimTags)) <= 500


@simulate()
async def test_small_updates_pass_done_records_in_large_claims(harness):
    texts = create_texts(10_000)
    async with harness.create_client(texts) as late_client:
        await harness.wait_until(lambda: late_client.get_statistics().registered_record_count == len(texts))
        async with harness.create_client(texts) as client:
            await harness.train_all(client, max_records=5000, batch_size=1000)
        assert await harness.train_all(late_client, max_records=2) == []
    assert len(harness.list_requests(late_client, ClaimTags)) < 40


@simulate(shard_count=6)
async def test_updates_draw_on_few_shards_in_an_order_of_their_own(harness):
    first_shards = set()
    for index in range(4):
        async with harness.create_client(create_texts(3000, f"member {index}")) as client:
            await harness.wait_until(lambda: client.get_statistics().registered_record_count == 3000)
            await harness.train_all(client, max_records=300, batch_size=100)
        assert max(len(update.claims) for update in harness.list_requests(client, AcceptUpdate)) <= 3
        first_shards.add(harness.list_requests(client, ClaimTags)[0].shard)
    assert len(first_shards) > 1


@pytest.mark.parametrize("is_registered", [True, False])
@simulate(shard_count=6, lease_seconds=30.0)
async def test_unreachable_shards_do_not_block_the_others(harness, is_registered):
    texts = create_texts(1200)
    reachable_count = (compute_shards(compute_simulated_tags(texts), 6) == 5).sum()

    def drop_requests(source, destination, frame):
        return source != client.member.name or not any(
            is_request_to_shard(frame, shard) for shard in range(5)
        )

    client = harness.create_client(texts, max_registrations_in_flight=3, min_update_records=1)
    if not is_registered:
        harness.cluster.network.filter_frame = drop_requests
    async with client:
        await harness.wait_until(
            lambda: not is_registered or client.get_statistics().unique_record_count == 1200
        )
        harness.cluster.network.filter_frame = drop_requests
        training = asyncio.create_task(harness.train_all(client, max_records=50))
        await harness.wait_until(lambda: client.get_statistics().trained_record_count == reachable_count, 4.0)
        await harness.wait_until(lambda: client.get_statistics().outage, 4.0)
        assert len({claim.shard for claim in harness.list_requests(client, ClaimTags)} - {5}) <= 1
        harness.reconnect_all()
        await training
    await harness.check_model(texts)


@simulate(lease_seconds=30.0)
async def test_claim_with_a_lost_answer_is_asked_again(harness):
    texts = create_texts(200)
    async with harness.create_client(texts) as client:
        harness.cluster.network.filter_frame = lambda source, destination, frame: (
            destination != client.member.name or b"granted_count" not in frame
        )
        training = asyncio.create_task(harness.train_all(client))
        await asyncio.sleep(7)
        assert TagState.CONTESTED in await harness.look_up_texts(client, texts)
        harness.reconnect_all()
        await training
    assert client.get_statistics().session_count == 1
    await harness.check_model(texts)


@simulate()
async def test_freed_records_are_claimed_during_a_long_step_despite_a_full_hot_queue(harness):
    shared, own = create_texts(300, "shared"), create_texts(3000, "own")
    corpus = MemoryCorpus(shared + own, window_size=300, window_seconds=2.0)
    async with harness.create_client(shared) as holder, harness.create_client(corpus) as waiter:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        await anext(waiter.iter_tasks(100))  # Its trainer then stays in one step.
        await asyncio.sleep(20)
        statistics = waiter.get_statistics()
        assert statistics.hot_record_count >= 50
        assert statistics.contested_record_count == 300
        harness.disconnect(holder)
        await harness.wait_until(
            lambda: waiter.get_statistics().taken_over_record_count == 300, LEASE_SECONDS + 0.5
        )
        assert not harness.list_requests(waiter, WatchRecords)[-1].wake_on_done
        await harness.train_all(waiter, max_records=2000, batch_size=500)
    await harness.check_model(shared + own)


@simulate()
async def test_idle_client_ends_when_its_records_are_done_before_the_rest_of_their_claim(harness):
    texts = create_texts(40)
    async with harness.create_client(texts) as holder:
        task = await anext(holder.iter_tasks(100))
        batches = [batch async for batch in task.iter_batches(5, auto_mark=False)]
        async with harness.create_client(batches[0].texts) as waiter:
            waiting = asyncio.create_task(harness.train_all(waiter))
            await harness.wait_until(lambda: waiter.get_statistics().contested_record_count == 5)
            batches[0].mark_trained()
            await task.submit(harness.compute_delta(batches[0].texts))
            assert await asyncio.wait_for(waiting, 20) == []


@simulate(shard_count=3)
async def test_mirrors_finish_together_without_deadlock(harness):
    texts = create_texts(900)

    async def train_mirror():
        async with harness.create_client(texts, claim_tag_count=50) as client:
            await run_fake_training(client, records_per_update=1000, delay_seconds_per_record=0.01)
        return client.get_statistics().trained_record_count, harness.get_time()

    trained_counts, end_times = zip(*await asyncio.gather(*(train_mirror() for _ in range(4))), strict=True)
    assert min(trained_counts) > 100
    assert max(end_times) - min(end_times) < 1.0
    await harness.check_model(texts)


@pytest.mark.parametrize("shuffle", [True, False])
@simulate(shard_count=1)
async def test_task_draws_on_the_whole_source_and_is_ascending_without_shuffling(harness, shuffle):
    async with harness.create_client(create_texts(16_000), shuffle=shuffle) as client:
        task = await anext(client.iter_tasks(1000))
        batches = [batch.record_indexes async for batch in task.iter_batches(50)]
    if shuffle:
        assert min(max(indexes) - min(indexes) for indexes in batches) > 4000
    else:
        record_indexes = [index for indexes in batches for index in indexes]
        assert record_indexes == sorted(set(record_indexes))
        assert len(record_indexes) == 1000
        assert record_indexes[-1] - record_indexes[0] > 4000


@simulate(shard_count=1)
async def test_few_clients_race_for_freed_records_that_all_have_queued(harness):
    hot_texts = create_texts(10, "hot")
    hot_tag = compute_simulated_tags(hot_texts[:1]).tobytes()
    async with contextlib.AsyncExitStack() as stack:
        holder = await stack.enter_async_context(harness.create_client(hot_texts))
        await anext(holder.iter_tasks(10))
        clients = [harness.create_client(create_texts(30, f"own {n}") + hot_texts) for n in range(20)]
        for client in clients:
            await stack.enter_async_context(client)
            await anext(client.iter_tasks(10))
        await holder.close()
        await asyncio.sleep(20)
        taken_over_counts = [client.get_statistics().taken_over_record_count for client in clients]
    assert sorted(taken_over_counts) == [0] * 19 + [10]
    racers = [c for c in clients if any(hot_tag in r.tags for r in harness.list_requests(c, ClaimTags))]
    assert len(racers) <= 4


@simulate(shard_count=1)
async def test_registrations_reveal_no_order_of_the_source(harness):
    texts = create_texts(4096)
    record_indexes = {tag.tobytes(): index for index, tag in enumerate(compute_simulated_tags(texts))}
    async with harness.create_client(texts, register_tag_count=1024) as client:
        await harness.wait_until(lambda: client.get_statistics().registered_record_count == len(texts))
    requests = harness.list_requests(client, RegisterTags)
    assert len(requests) == 4
    for tags in (decode_tags(request.tags) for request in requests):
        assert tags[:, 0].tolist() == sorted(tags[:, 0].tolist())
        assert len({record_indexes[tag.tobytes()] // 1024 for tag in tags}) > 1
