"""A member releases records that are excluded while they wait in its hot queue."""

import asyncio

import pytest

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.records.exclusion_messages import ExcludeTags
from bodega.protocol.shard_messages import TagState
from bodega.shard.exclusion_requests import ExclusionHandler
from bodega.simulation.deterministic.exclusions import start_excluder
from tests.client.simulated import LEASE_SECONDS, create_texts, simulate

TEXTS = create_texts(400)


async def take_over_records(harness, survivor):
    """Return a task of 10 records. The others of TEXTS are in the hot queue."""
    async with harness.create_client(TEXTS) as first:
        await harness.train_task(await anext(first.iter_tasks(len(TEXTS))))
        waiting_task = asyncio.create_task(anext(survivor.iter_tasks(10)))
        await asyncio.sleep(1)
    return await waiting_task


@pytest.mark.parametrize("wait_seconds", [LEASE_SECONDS, 0.3], ids=["renewal", "verdict"])
@simulate(node_count=1, shard_count=2)
async def test_task_that_begins_after_an_exclusion_omits_its_records(harness, wait_seconds):
    async with harness.create_client(TEXTS) as survivor:
        task = await take_over_records(harness, survivor)
        first_texts = await harness.train_task(task)
        excluder = await start_excluder(harness.cluster, TEXTS[:300])
        await asyncio.sleep(wait_seconds)
        assert (await task.submit(harness.compute_delta(first_texts))).accepted
        await harness.train_all(survivor, 10)
        assert survivor.get_statistics().is_complete
    await harness.wait_until(lambda: excluder.report)
    assert excluder.report.already_trained_record_count == len(set(first_texts) & set(TEXTS[:300]))
    await harness.check_model(first_texts + TEXTS[300:])


@simulate(node_count=1, shard_count=2)
async def test_member_keeps_its_session_unless_a_shard_reports_its_claims(harness):
    withdrawn_texts = create_texts(20, "withdrawn")
    async with harness.create_client(withdrawn_texts) as holder, harness.create_client(TEXTS) as bystander:
        await harness.train_task(await anext(holder.iter_tasks(20)))
        task = await anext(bystander.iter_tasks(10))
        await start_excluder(harness.cluster, withdrawn_texts)
        await asyncio.sleep(LEASE_SECONDS)
        await task.submit(harness.compute_delta(await harness.train_task(task)))
        await harness.train_all(bystander)
        assert (bystander.get_statistics().is_complete, bystander.get_statistics().session_count) == (True, 1)


@simulate(node_count=1, shard_count=2)
async def test_holder_is_notified_while_another_shard_does_not_answer_the_exclusion(harness, monkeypatch):
    async def refuse_on_one_shard(handler, peer, request):
        if isinstance(request, ExcludeTags) and request.shard == 1:
            raise RequestRefusedError("the shard is down", retry_after_seconds=0.5)
        return await handle_request(handler, peer, request)

    handle_request = ExclusionHandler.handle_request
    async with harness.create_client(TEXTS) as survivor:
        task = await take_over_records(harness, survivor)
        first_texts = await harness.train_task(task)
        with monkeypatch.context() as patch:
            patch.setattr(ExclusionHandler, "handle_request", refuse_on_one_shard)
            excluder = await start_excluder(harness.cluster, TEXTS)
            await asyncio.sleep(LEASE_SECONDS)
            assert (await task.submit(harness.compute_delta(first_texts))).accepted
            await harness.train_all(survivor, 10)
            states = await harness.look_up_texts(survivor, TEXTS)
            assert (states == TagState.EXCLUDED.value).sum() > 100
        await harness.wait_until(lambda: excluder.report)
