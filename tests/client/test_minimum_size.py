"""No server can make an update smaller than the member's minimum, and waiting members do not deadlock."""

import asyncio
import contextlib
import random

import pytest

from bodega.client.pipeline.minimum_size import balance_task_size
from bodega.protocol.run.steering_messages import SetPaused
from bodega.runtime.tasks import cancel_tasks
from tests.client.simulated import LEASE_SECONDS, MemoryCorpus, create_texts, simulate


async def hold_records(harness, texts):
    """Return an open client and its task, which has all of `texts`."""
    client = harness.create_client(texts)
    task = await anext(client.iter_tasks(1000))
    assert len(await harness.train_task(task)) == len(texts)
    return client, task


@simulate()
async def test_task_waits_for_contested_records_and_takes_them_over(harness):
    texts = create_texts(150)
    holder, _ = await hold_records(harness, texts[1:])
    async with harness.create_client(texts) as client:
        training = asyncio.create_task(harness.train_all(client, 1000))
        await asyncio.sleep(60)
        assert (await harness.fetch_summary()).accepted_update_count == 0
        harness.disconnect(holder)
        updates = await asyncio.wait_for(training, LEASE_SECONDS + 30)
    assert min(map(len, updates)) >= 100
    harness.reconnect_all()
    await holder.close()
    await harness.check_model(texts)


@simulate()
async def test_last_remainder_is_trained_once_the_contested_records_are_done(harness):
    texts = create_texts(150)
    holder, task = await hold_records(harness, texts[3:])
    async with holder, harness.create_client(texts) as client:
        training = asyncio.create_task(harness.train_all(client, 1000))
        await asyncio.sleep(20)
        await task.submit(harness.compute_delta(texts[3:]))
        assert list(map(sorted, await training)) == [texts[:3]]
    await harness.check_model(texts)


@simulate()
async def test_slow_supply_does_not_shorten_tasks(harness):
    texts = create_texts(250)
    async with harness.create_client(MemoryCorpus(texts, window_size=10, window_seconds=5.0)) as client:
        sizes = list(map(len, await harness.train_all(client, 1000)))
    assert min(sizes[:-1]) >= 100
    await harness.check_model(texts)


@pytest.mark.parametrize(
    ("member_count", "unique_count", "needs_release"),
    [(2, 0, True), (2, 20, False), (12, 0, True), (12, 20, True)],
)
@simulate(shard_count=8)
async def test_members_that_hold_each_others_records_finish(
    harness, member_count, unique_count, needs_release
):
    shared = create_texts(60)
    corpora = []
    for index in range(member_count):  # Each member claims its own part before it has tagged the others.
        texts = shared[index::member_count] + create_texts(unique_count, f"member {index}")
        other_texts = [text for text in shared if text not in texts]
        corpora.append(MemoryCorpus(texts + other_texts, window_size=len(texts), window_seconds=2.0))
    clients = [harness.create_client(corpus) for corpus in corpora]

    async def train_and_close(client):
        async with client:
            await harness.train_all(client, 1000)

    await asyncio.gather(*map(train_and_close, clients))
    session_count = sum(client.get_statistics().session_count for client in clients)
    assert (session_count > member_count) == needs_release
    await harness.check_model([text for corpus in corpora for text in corpus.texts])


@pytest.mark.parametrize(
    "settings", [{"min_update_records": 1}, {"min_update_records": 100}, {"decline_remainder": True}], ids=str
)
@simulate(shard_count=4)
async def test_members_with_overlapping_remainders_finish_within_30_seconds(harness, settings):
    generator, shared, loop = random.Random(5), create_texts(300), asyncio.get_running_loop()
    corpora = [generator.sample(shared, 90) + create_texts(10, f"member {index}") for index in range(12)]

    async def train_and_close(texts):
        async with harness.create_client(texts, **settings) as client:
            await harness.train_all(client, 256, batch_size=10, step_seconds=0.5)

    start_time = loop.time()
    await asyncio.gather(*map(train_and_close, corpora))
    assert loop.time() - start_time < 30


@pytest.mark.parametrize(
    ("record_counts", "shared_count", "timeout_seconds"),
    [((90, 90, 60, 25, 25, 8), 120, 30), ([90] * 12, 300, 60)],
)
@simulate(shard_count=4)
async def test_members_that_have_trained_a_partial_remainder_finish_soon(
    harness, record_counts, shared_count, timeout_seconds
):
    generator, shared = random.Random(1), create_texts(shared_count)

    async def train_and_close(record_count):
        async with harness.create_client(generator.sample(shared, record_count)) as client:
            client._engine._minimum_size._has_trained_partial_remainder = True
            return await harness.train_all(client, 256, batch_size=10, step_seconds=0.5)

    tasks = [asyncio.create_task(train_and_close(count)) for count in record_counts]
    _, pending_tasks = await asyncio.wait(tasks, timeout=timeout_seconds)
    await cancel_tasks(tasks)
    assert not pending_tasks
    assert max(len(task.result()) for task in tasks) == 1


@contextlib.asynccontextmanager
async def demand_records(harness, texts):
    """Wait for the claims on `texts` with a client that wins none, since it also ignores their release."""
    async with harness.create_client(texts) as waiter:
        waiting = asyncio.create_task(anext(waiter.iter_tasks(1000), None))
        await harness.wait_until(lambda: waiter.get_statistics().contested_record_count == len(texts))
        waiter._engine._watcher.contested.requeue_claims = lambda shard, claim_ids: None
        yield
        waiting.cancel()


@pytest.mark.parametrize(
    ("held_count", "contested_count", "is_demanded", "settings", "expected_count"),
    [
        (60, 90, True, {}, 60),
        (26, 90, True, {}, 26),
        (6, 4, True, {}, 6),
        (99, 1, False, {}, 0),
        (25, 90, True, {}, 0),
        (1, 3, True, {}, 0),
        (60, 90, True, {"decline_remainder": True}, 0),
    ],
)
@simulate()
async def test_partial_remainder_needs_demand_and_a_large_fraction(
    harness, held_count, contested_count, is_demanded, settings, expected_count
):
    texts = create_texts(held_count + contested_count)
    holder, _ = await hold_records(harness, texts[held_count:])
    async with holder, harness.create_client(texts, **settings) as client:
        training = asyncio.create_task(harness.train_all(client, 1000))
        for _ in range(3):  # The client's releases change the claims that a waiter must watch.
            await harness.wait_until(lambda: client.get_statistics().hot_record_count == held_count)
            async with demand_records(harness, texts[:1]) if is_demanded else contextlib.nullcontext():
                await asyncio.sleep(15)
            if client.get_statistics().trained_record_count:
                break
        assert client.get_statistics().trained_record_count == expected_count
        training.cancel()


@simulate()
async def test_partial_remainder_is_trained_once_and_its_contested_records_are_taken_over(harness):
    texts = create_texts(150)
    holders = [(await hold_records(harness, part))[0] for part in (texts[60:140], texts[140:])]
    async with harness.create_client(texts) as client:
        training = asyncio.create_task(harness.train_all(client, 1000))
        await harness.wait_until(lambda: client.get_statistics().hot_record_count == 60)
        async with demand_records(harness, texts[:1]):
            await harness.wait_until(lambda: client.get_statistics().trained_record_count == 60)
        await holders[0].close()
        await harness.wait_until(lambda: client.get_statistics().hot_record_count == 80)
        async with demand_records(harness, texts[60:61]):
            await asyncio.sleep(30)
        await holders[1].close()
        assert list(map(len, await training)) == [60, 90]
    await harness.check_model(texts)


@simulate()
async def test_pause_does_not_shorten_a_task_below_the_minimum(harness):
    async with harness.create_client(create_texts(2000), claim_tag_count=10) as client:
        task = await anext(client.iter_tasks(1000))
        await harness.cluster.router.call_leader(SetPaused(True))
        await harness.wait_until(lambda: client.get_statistics().is_paused)
        texts = await harness.train_task(task)
        assert 100 <= len(texts) < 1000
        assert (await task.submit(harness.compute_delta(texts))).accepted


@simulate()
async def test_task_that_loses_its_supply_with_a_session_returns_its_records(harness):
    texts = create_texts(150)
    async with harness.create_client(texts) as client:
        tasks = client.iter_tasks(1000)
        task = await anext(tasks)
        batches = task.iter_batches(1)
        trained = (await anext(batches)).texts
        harness.disconnect(client)
        holder, _ = await hold_after_expiry(harness, [text for text in texts if text not in trained])
        harness.reconnect_all()
        assert [batch async for batch in batches] == []
        result = await task.submit(harness.compute_delta(trained))
        assert (result.accepted, result.rejection) == (False, "below_minimum")
        await holder.close()
        assert min(map(len, await harness.train_all(client, 1000))) >= 100
    await harness.check_model(texts)


async def hold_after_expiry(harness, texts):
    await asyncio.sleep(3 * LEASE_SECONDS)
    return await hold_records(harness, texts)


@pytest.mark.parametrize("is_stopped", [False, True])
@simulate()
async def test_withheld_renewal_does_not_shorten_a_prefetched_task(harness, is_stopped):
    texts = create_texts(150)
    async with harness.create_client(texts) as client:
        task = await anext(client.iter_tasks(1000))
        batches = [batch async for batch in task.iter_batches(1, auto_mark=False)]
        batches[0].mark_trained()
        harness.disconnect(client)
        await harness.wait_until(lambda: not task.is_lease_valid)
        harness.reconnect_all()
        await harness.wait_until(lambda: task.is_lease_valid)
        if is_stopped:
            client.stop()
        result = await task.submit(harness.compute_delta(batches[0].texts))
        assert result.rejection == (None if is_stopped else "below_minimum")


@simulate()
async def test_outage_does_not_count_towards_the_time_limit(harness):
    async with harness.create_client(create_texts(150)) as client:
        task = await anext(client.iter_tasks(1000, max_seconds=LEASE_SECONDS + 3))
        batches = task.iter_batches(1)
        texts = (await anext(batches)).texts
        harness.disconnect(client)
        await asyncio.sleep(LEASE_SECONDS)
        asyncio.get_running_loop().call_later(20, harness.reconnect_all)
        texts += [text async for batch in batches for text in batch.texts]
        assert len(texts) == 150


@simulate()
async def test_members_own_size_and_stop_are_respected(harness):
    async with harness.create_client(create_texts(300)) as client:
        for max_records, expected_count in [(5, 5), (1000, 8)]:
            task, texts = await anext(client.iter_tasks(max_records)), []
            async for batch in task.iter_batches(8):
                texts += batch.texts
                task.stop()
            result = await task.submit(harness.compute_delta(texts))
            assert (result.accepted, result.record_count) == (True, expected_count)


@simulate()
async def test_last_two_tasks_avoid_a_small_remainder(harness):
    async with harness.create_client(create_texts(515)) as client:
        assert list(map(len, await harness.train_all(client, 256))) == [256, 159, 100]


@pytest.mark.parametrize(("size", "expected_counts"), [(100, [100, 100, 103]), (151, [151, 152])])
@simulate()
async def test_size_of_a_recipe_cannot_select_a_small_remainder(harness, size, expected_counts):
    async with harness.create_client(texts := create_texts(303)) as client:
        client._has_recipe_size = True
        await harness.wait_until(lambda: not client.get_statistics().is_tagging)
        assert list(map(len, await harness.train_all(client, size))) == expected_counts
    await harness.check_model(texts)


@pytest.mark.parametrize(
    ("max_records", "remaining_count", "expected_count"),
    [(256, 256, 256), (256, 257, 157), (256, 356, 256), (150, 160, 100), (100, 101, 100), (20, 21, 20)],
)
def test_balanced_task_keeps_the_minimum(max_records, remaining_count, expected_count):
    assert balance_task_size(max_records, remaining_count, 100) == expected_count


@simulate()
async def test_declined_remainder_is_left_to_other_members(harness):
    texts = create_texts(130)
    async with harness.create_client(texts * 2, decline_remainder=True) as client:
        assert list(map(len, await harness.train_all(client, 100))) == [100]
        statistics = client.get_statistics()
        assert (statistics.is_complete, statistics.declined_record_count) == (True, 60)
        async with harness.create_client(texts) as other:
            assert list(map(len, await harness.train_all(other))) == [30]
    await harness.check_model(texts)
