"""Freed records go to the holders that can train them, and a surplus moves to an idle holder."""

import asyncio
import contextlib

import pytest

from bodega.protocol.ledger_messages import CloseSession
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.shard_messages import ClaimTags, RegisterTags
from tests.client.simulated import create_texts, simulate

SHARED_TEXTS = create_texts(3000, "shared")


@contextlib.asynccontextmanager
async def hold_records(harness, texts):
    async with harness.create_client(texts) as holder:
        await harness.train_task(await anext(holder.iter_tasks(len(texts))), batch_size=len(texts))
        yield holder


@contextlib.asynccontextmanager
async def start_trainer(harness, texts, records_per_second, task_seconds=10, **settings):
    """Yield a client, whose `training` attribute is the asyncio task that returns its updates."""
    async with harness.create_client(texts, **settings) as client:
        client.training = asyncio.create_task(
            harness.train_all(client, records_per_second * task_seconds, records_per_second, step_seconds=1)
        )
        try:
            yield client
        finally:
            client.training.cancel()


@contextlib.asynccontextmanager
async def start_hoarder(harness, own_texts=(), **options):
    """Yield a client of 10 records per second that has taken all of SHARED_TEXTS over."""
    async with (
        hold_records(harness, SHARED_TEXTS) as holder,
        start_trainer(harness, SHARED_TEXTS + list(own_texts), 10, **options) as hoarder,
    ):
        await asyncio.sleep(5)
        await holder.close()
        await harness.wait_until(lambda: count_taken_over_records(hoarder) == len(SHARED_TEXTS), 15)
        yield hoarder


def count_taken_over_records(client):
    return client.get_statistics().taken_over_record_count


def count_claimed_tags(harness, client):
    return sum(len(request.tags) // TAG_BYTES for request in harness.list_requests(client, ClaimTags))


@simulate()
async def test_freed_records_are_divided_by_training_rate(harness):
    async with hold_records(harness, SHARED_TEXTS) as holder, contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(
                start_trainer(harness, SHARED_TEXTS + create_texts(10 * rate, f"own {number}"), rate)
            )
            for number, rate in enumerate((10, 10, 40))
        ]
        await asyncio.sleep(15)
        await holder.close()
        await harness.wait_until(lambda: sum(map(count_taken_over_records, clients)) == len(SHARED_TEXTS), 10)
        assert list(map(count_taken_over_records, clients)) == pytest.approx([500, 500, 2000], rel=0.3)


@simulate()
async def test_idle_holder_gets_most_freed_records_beside_a_busy_one(harness):
    async with (
        hold_records(harness, SHARED_TEXTS) as holder,
        start_trainer(harness, SHARED_TEXTS + create_texts(10_000, "busy"), 20) as busy,
        start_trainer(harness, SHARED_TEXTS + create_texts(200, "idle"), 20) as idle,
    ):
        await asyncio.sleep(15)
        await holder.close()
        await asyncio.sleep(10)
        assert count_taken_over_records(busy) + count_taken_over_records(idle) == len(SHARED_TEXTS)
        assert count_taken_over_records(idle) > 0.75 * len(SHARED_TEXTS)


@pytest.mark.parametrize("own_count", [0, 500])
@pytest.mark.parametrize("idle_rate", [10, 100])
@simulate()
async def test_surplus_moves_to_an_idle_mirror_without_a_loss(harness, idle_rate, own_count):
    own_texts = create_texts(own_count, "own")
    async with start_hoarder(harness, own_texts) as hoarder:
        start_time, remaining_count = harness.get_time(), hoarder.get_statistics().remaining_record_count
        async with start_trainer(harness, SHARED_TEXTS, idle_rate) as mirror:
            await harness.wait_until(lambda: mirror.get_statistics().hot_record_count, 15)
            await mirror.training
            assert harness.get_time() - start_time < 40 + remaining_count / (10 + idle_rate) * 1.1
        await hoarder.training
    statistics = [client.get_statistics() for client in (hoarder, mirror)]
    assert [(s.discarded_record_count, s.lost_session_count) for s in statistics] == [(0, 0), (0, 0)]
    assert sum(s.session_count - 1 for s in statistics) <= 3
    await harness.check_model(SHARED_TEXTS + own_texts)


@simulate()
async def test_surplus_is_kept_while_its_other_holders_are_busy(harness):
    async with (
        start_hoarder(harness) as hoarder,
        start_trainer(harness, SHARED_TEXTS + create_texts(20_000, "busy"), 10),
        hold_records(harness, create_texts(10, "other")),
        start_trainer(harness, create_texts(10, "other"), 10),  # It is idle, but for another session.
    ):
        await asyncio.sleep(60)
        assert not harness.list_requests(hoarder, CloseSession)


@simulate()
async def test_release_waits_for_the_pending_verdict(harness):
    async with start_hoarder(harness) as hoarder, start_trainer(harness, SHARED_TEXTS, 100) as mirror:
        harness.cluster.network.filter_frame = lambda source, destination, frame: b"AcceptUpdate" not in frame
        await asyncio.sleep(25)
        assert not harness.list_requests(hoarder, CloseSession)
        harness.reconnect_all()
        await asyncio.gather(hoarder.training, mirror.training)
    assert hoarder.get_statistics().discarded_record_count == 0
    assert mirror.get_statistics().trained_record_count > len(SHARED_TEXTS) / 2
    await harness.check_model(SHARED_TEXTS)


@simulate()
async def test_releaser_takes_back_what_the_idle_member_lacks(harness):
    async with (
        start_hoarder(harness) as hoarder,
        start_trainer(harness, SHARED_TEXTS[::10], 100) as mirror,
    ):
        await mirror.training
        await asyncio.sleep(10)
        assert hoarder.get_statistics().hot_record_count > 2000
        # Its own first share may include records of the mirror, which a second release passes on.
        assert hoarder.get_statistics().session_count in (2, 3)


@simulate()
async def test_waiting_member_repeats_no_claim(harness):
    async with hold_records(harness, SHARED_TEXTS), start_trainer(harness, SHARED_TEXTS, 10) as waiter:
        await asyncio.sleep(120)
        assert count_claimed_tags(harness, waiter) == len(SHARED_TEXTS)


@pytest.mark.parametrize("undone_count", [0, 3000])
@simulate(shard_count=2)
async def test_done_records_are_skipped_in_large_requests(harness, undone_count):
    done_texts, undone_texts = create_texts(100_000), create_texts(undone_count, "undone")
    async with harness.create_client(done_texts + undone_texts) as stale:
        await harness.wait_until(lambda: stale.get_statistics().registered_record_count >= len(done_texts))
        async with harness.create_client(done_texts) as mirror:
            await harness.train_all(mirror, 50_000, 50_000)
        harness.requests.clear()
        await harness.train_all(stale, 1000, 100, step_seconds=0.01)
    requests = harness.list_requests(stale, ClaimTags) + harness.list_requests(stale, RegisterTags)
    assert len(requests) < 50
    assert stale.get_statistics().skipped_record_count == len(done_texts)
    await harness.check_model(done_texts + undone_texts)


@simulate(shard_count=2)
async def test_record_that_a_member_holds_many_times_is_claimed_once(harness):
    texts = create_texts(5000)
    async with harness.create_client(texts * 20) as client:
        await harness.wait_until(lambda: client.get_statistics().registered_record_count == 20 * len(texts))
        await harness.train_all(client, 500, 100, step_seconds=0.1)
    assert count_claimed_tags(harness, client) < 1.5 * len(texts)
    assert client.get_statistics().skipped_record_count == 19 * len(texts)
    await harness.check_model(texts)
