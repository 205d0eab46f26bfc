"""A task goes on in a new session after a lost lease, if that session wins all of its records again."""

import asyncio

import pytest

from bodega.client.pipeline import task_claims
from bodega.client.session import Session
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.shard_messages import TagState
from tests.client.simulated import create_texts, simulate
from tests.simulation.test_run_settings import change_settings

TEXTS = create_texts(60)
LEASE_SECONDS = 1.0


async def lose_lease(harness, client, rival_texts=()):
    """Another member trains `rival_texts` meanwhile. Return once the client has a new session."""
    session_count = client.get_statistics().session_count
    harness.disconnect(client)
    await asyncio.sleep(1.5 * LEASE_SECONDS)
    if rival_texts:
        async with harness.create_client(list(rival_texts)) as rival:
            assert await harness.train_all(rival)
    harness.reconnect_all()
    await harness.wait_until(lambda: client.get_statistics().session_count > session_count)


@simulate(lease_seconds=LEASE_SECONDS, node_count=1)
async def test_task_goes_on_without_its_declined_and_unread_records_that_another_member_trained(harness):
    async with harness.create_client(TEXTS + TEXTS) as client:
        task = await anext(client.iter_tasks(40))
        await asyncio.sleep(0.5)
        identity, batches = (task.update_id, task.session_id), task.iter_batches(10)
        batch = await anext(batches)
        batch.mark_declined([0])
        await lose_lease(harness, client, [batch.texts[0], *sorted(set(TEXTS) - set(batch.texts))[:35]])
        texts = batch.texts[1:] + [text async for later in batches for text in later.texts]
        result = await task.submit(harness.compute_delta(texts))
        assert (result.accepted, result.update_id, result.record_count) == (True, identity[0], 24)
        assert task.session_id != identity[1]
        await harness.train_all(client)
    assert (client.get_statistics().discarded_record_count, client.get_statistics().is_complete) == (0, True)
    await harness.check_model(TEXTS)


@pytest.mark.parametrize("lost_record", ["unmarked", "declined and then trained", "partly trained"])
@simulate(lease_seconds=LEASE_SECONDS, node_count=1)
async def test_update_is_rejected_if_it_may_contain_a_record_that_it_does_not_cover(harness, lost_record):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(40))
        batch = await anext(task.iter_batches(10, auto_mark=False))
        task.mark_trained(range(1, 10))
        if lost_record == "declined and then trained":
            task.mark_declined([0])
        await lose_lease(harness, client, () if lost_record == "partly trained" else batch.texts[:1])
        await asyncio.sleep(1)
        assert task.is_lease_valid == (lost_record != "unmarked")
        (task.mark_partly_trained if lost_record == "partly trained" else task.mark_trained)([0])
        assert (await task.submit(harness.compute_delta(batch.texts))).rejection == "session_expired"
        await harness.train_all(client)
    assert client.get_statistics().remaining_record_count == 0
    await harness.check_model(TEXTS)


@pytest.mark.parametrize("is_first_attempt_accepted", [False, True])
@simulate(lease_seconds=LEASE_SECONDS, node_count=1)
async def test_submission_in_flight_is_repeated_only_after_its_rejection(harness, is_first_attempt_accepted):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(60))
        await task.load_model()
        delta = harness.compute_delta(await harness.train_task(task))
        harness.cluster.network.filter_frame = lambda source, destination, frame: (
            client.member.name != (destination if is_first_attempt_accepted else source)
        )
        submission = asyncio.create_task(task.submit(delta))
        await asyncio.sleep(1)
        await lose_lease(harness, client)
        assert (await submission).accepted
    attempts = {
        (r.session_id, r.update_id, r.base_version) for r in harness.list_requests(client, AcceptUpdate)
    }
    assert len(attempts) == (1 if is_first_attempt_accepted else 2)
    assert len({attempt[1:] for attempt in attempts}) == 1
    assert client.get_statistics().recovered_record_count == (0 if is_first_attempt_accepted else 60)
    await harness.check_model(TEXTS)


@pytest.mark.parametrize("is_abandoned", [False, True])
@simulate(lease_seconds=LEASE_SECONDS, node_count=1)
async def test_records_of_an_unfinished_recovery_go_to_a_later_task(harness, monkeypatch, is_abandoned):
    monkeypatch.setattr(task_claims, "_RECOVERY_TIMEOUT_SECONDS", 3.0)
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(40))
        texts = await harness.train_task(task)
        harness.disconnect(client)
        await asyncio.sleep(1.5 * LEASE_SECONDS)
        harness.reconnect_all()
        harness.cluster.network.filter_frame = lambda source, destination, frame: (
            destination != client.member.name or b"granted_count" not in frame
        )
        await harness.wait_until(lambda: client.get_statistics().session_count == 2)
        if not is_abandoned:
            assert (await task.submit(harness.compute_delta(texts))).rejection == "session_expired"
        harness.reconnect_all()
        await harness.train_all(client)
    assert client.get_statistics().remaining_record_count == 0
    await harness.check_model(TEXTS)


@simulate(lease_seconds=LEASE_SECONDS, node_count=1, progress_timeout_seconds=2.0)
async def test_task_is_not_recovered_after_a_progress_timeout(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(40))
        texts = await harness.train_task(task)
        await harness.wait_until(lambda: client.get_statistics().session_count == 2)
        await asyncio.sleep(1)
        assert set(await harness.look_up_texts(client, texts)) == {TagState.UNCLAIMED}
        assert (await task.submit(harness.compute_delta(texts))).rejection == "session_expired"


@simulate(lease_seconds=LEASE_SECONDS, node_count=1)
async def test_record_that_is_recovered_twice_is_counted_once(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(40))
        batches, texts = task.iter_batches(10, auto_mark=False), []
        for _ in range(2):
            (batch := await anext(batches)).mark_trained()
            texts += batch.texts
            await lose_lease(harness, client)
        assert (await task.submit(harness.compute_delta(texts))).accepted
    assert client.get_statistics().recovered_record_count == 20
    await harness.check_model(texts)


@pytest.mark.parametrize("is_revoked", [False, True])
@simulate(lease_seconds=LEASE_SECONDS, node_count=1)
async def test_decline_in_a_lost_task_is_final_only_when_the_task_ends(harness, is_revoked):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(40))
        batch = await anext(task.iter_batches(10, auto_mark=False))
        task.mark_trained(range(2, 10))
        task.mark_declined([0, 1])
        await lose_lease(harness, client, batch.texts[5:])
        await asyncio.sleep(1)
        assert not task.is_lease_valid
        if is_revoked:
            task.mark_untrained([0])
        assert not (await task.submit(harness.compute_delta(batch.texts[2:]))).accepted
        await harness.train_all(client)
    declined_texts = batch.texts[is_revoked:2]
    statistics = client.get_statistics()
    assert (statistics.is_complete, statistics.declined_record_count) == (True, len(declined_texts))
    await harness.check_model(set(TEXTS) - set(declined_texts))


@pytest.mark.parametrize("is_reply_lost", [False, True])
@simulate(lease_seconds=LEASE_SECONDS, node_count=1, shard_count=1)
async def test_failed_recovery_does_not_block_a_member_at_its_claim_quota(
    harness, monkeypatch, is_reply_lost
):
    claim_tags = Session.claim

    async def lose_reply(session, *arguments, **options):
        monkeypatch.setattr(Session, "claim", claim_tags)
        await claim_tags(session, *arguments, **options)
        await asyncio.Event().wait()

    await change_settings(harness.cluster, max_open_tags_per_member=20, progress_timeout_seconds=20.0)
    texts = create_texts(200)
    async with harness.create_client(texts, claim_tag_count=100) as client:
        task = await anext(client.iter_tasks(100))
        batch = await anext(task.iter_batches(40))
        if is_reply_lost:
            monkeypatch.setattr(Session, "claim", lose_reply)
        await lose_lease(harness, client, () if is_reply_lost else batch.texts[:1])
        assert not await task._state.wait_for_lease()
        await asyncio.wait_for(harness.train_all(client), 100 if is_reply_lost else 15)
    await harness.check_model(texts)
