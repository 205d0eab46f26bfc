"""Contested records whose claims become done are confirmed in batches, and never on a notice alone."""

import asyncio

from bodega.protocol.shard_messages import ClaimTags
from bodega.shard.claim_outcomes import ClaimOutcomes
from tests.client.simulated import create_texts, simulate

SHARD_COUNT = 3


@simulate(shard_count=SHARD_COUNT)
async def test_waiter_asks_each_shard_once_after_the_last_of_several_updates(harness):
    groups = [create_texts(100, f"holder {index}") for index in range(5)]
    holders, tasks = [harness.create_client(texts) for texts in groups], []
    for holder in holders:
        tasks.append(await anext(holder.iter_tasks(100)))
        await harness.train_task(tasks[-1])
    async with harness.create_client([text for texts in groups for text in texts]) as waiter:
        training = asyncio.create_task(harness.train_all(waiter))
        await harness.wait_until(lambda: waiter.get_statistics().contested_record_count == 500)
        await asyncio.sleep(2)
        harness.requests.clear()
        for holder, task, texts in zip(holders, tasks, groups, strict=True):
            await asyncio.sleep(2)
            await task.submit(harness.compute_delta(texts))
            await holder.close()
        assert await asyncio.wait_for(training, 3) == []
        assert waiter.get_statistics().skipped_record_count == 500
        assert len(harness.list_requests(waiter, ClaimTags)) <= 2 * SHARD_COUNT


@simulate(shard_count=SHARD_COUNT)
async def test_counts_follow_a_done_claim_while_another_stays_open(harness):
    done_texts, held_texts = create_texts(100, "done"), create_texts(100, "held")
    async with harness.create_client(done_texts) as finisher, harness.create_client(held_texts) as holder:
        await harness.train_task(await anext(holder.iter_tasks(100)))
        await harness.train_task(task := await anext(finisher.iter_tasks(100)))
        async with harness.create_client(done_texts + held_texts) as waiter:
            training = asyncio.create_task(harness.train_all(waiter))
            await harness.wait_until(lambda: waiter.get_statistics().contested_record_count == 200)
            await task.submit(harness.compute_delta(done_texts))
            await harness.wait_until(lambda: waiter.get_statistics().skipped_record_count == 100, 40)
            training.cancel()


@simulate(shard_count=SHARD_COUNT)
async def test_expired_claim_that_is_reported_as_done_loses_no_record(harness, monkeypatch):
    read_ended_claims = ClaimOutcomes.read_ended_claims

    def report_all_as_done(*arguments):
        ended = read_ended_claims(*arguments)
        return ended._replace(expired_ids=[], done_ids=ended.expired_ids + ended.done_ids)

    monkeypatch.setattr(ClaimOutcomes, "read_ended_claims", report_all_as_done)
    texts = create_texts(100)
    async with harness.create_client(texts) as holder, harness.create_client(texts) as waiter:
        await harness.train_task(await anext(holder.iter_tasks(100)))
        training = asyncio.create_task(harness.train_all(waiter))
        await harness.wait_until(lambda: waiter.get_statistics().contested_record_count == 100)
        await holder.close()
        await asyncio.wait_for(training, 30)
    await harness.check_model(texts)
