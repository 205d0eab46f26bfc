"""Reported losses, the schedule and the pause, between clients and simulated servers."""

import asyncio
import math

import pytest

from bodega.client.connection.directives import DirectiveFollower
from bodega.client.training.metrics import TaskMetrics
from bodega.protocol.errors import InputError
from bodega.protocol.run.curves import GetCurves
from bodega.protocol.run.steering import Schedule
from bodega.protocol.run.steering_messages import SetPaused, SetSchedule
from bodega.protocol.shard_messages import ClaimTags
from tests.client.simulated import create_texts, simulate


async def submit_losses(harness, losses, prefix="record", record_count=100, **settings):
    """Return the ledger's history after one accepted update with these (loss, weight) pairs."""
    async with harness.create_client(2 * create_texts(record_count, prefix), **settings) as client:
        task = await anext(client.iter_tasks())
        task.add_loss(1000.0)
        task.restart_attempt()
        texts = await harness.train_task(task)
        for loss, weight in losses:
            task.add_loss(loss, weight)
        assert (await task.submit(harness.compute_delta(texts))).accepted
        return await harness.cluster.router.call_leader(GetCurves())


@simulate()
async def test_update_reports_the_rounded_mean_of_its_last_attempt_unless_that_is_disabled(harness):
    assert not (await submit_losses(harness, [(5.0, 1)], "private", report_metrics=False)).member_losses
    history = await submit_losses(harness, [(1.0, 1), (2.0, 2), (math.nan, 0)])
    assert list(history.member_losses.values()) == [1.67]


@simulate()
async def test_update_of_fewer_than_100_distinct_records_reports_no_loss(harness):
    assert not (await submit_losses(harness, [(5.0, 1)], record_count=99)).member_losses


@simulate()
async def test_invalid_loss_costs_no_update(harness, monkeypatch):
    for index, loss in enumerate([math.nan, math.inf, 1e300, "text", None, 10**400]):
        await submit_losses(harness, [(loss, 1)], str(index))
    monkeypatch.setattr(TaskMetrics, "encode_metrics", lambda *_: {"loss": [b"bytes"], 7: {}})
    history = await submit_losses(harness, [])
    assert (history.member_losses, history.invalid_metric_count) == ({}, 4)


def test_schedule_interpolates_between_its_points():
    points = ((10, 1.0), (20, 5.0), (50, 1.0))
    works = (0, 10, 12, 20, 30, 50, 99)
    for has_cosine_decay, decayed_rate in ((False, 11 / 3), (True, 4)):
        rates = map(Schedule(points, has_cosine_decay).compute_learning_rate, works)
        assert list(rates) == pytest.approx([1, 1, 1.8, 5, decayed_rate, 1, 1])


@pytest.mark.parametrize(
    "points", [(), ((0, 0.0),), ((0, math.nan),), ((0, math.inf),), ((-1, 1.0),), ((5, 1.0), (5, 2.0))]
)
def test_invalid_schedule_is_refused(points):
    with pytest.raises(InputError):
        Schedule(points).validate_points()


@simulate(shard_count=1)
async def test_tasks_follow_a_schedule_that_changes_during_the_run(harness):
    router, rates = harness.cluster.router, []
    changes = {3: Schedule(((0, 0.5),)), 5: None}
    await router.call_leader(SetSchedule(Schedule(((0, 1.0), (100, 11.0)))))
    async with harness.create_client(create_texts(60)) as client:
        async for task in client.iter_tasks(10):
            rates.append(task.learning_rate)
            if len(rates) in changes:
                await router.call_leader(SetSchedule(changes[len(rates)]))
            await task.submit(harness.compute_delta(await harness.train_task(task)))
            assert task.learning_rate == rates[-1]
    assert rates == [1.0, 2.0, 3.0, 0.5, 0.5, None]


@pytest.mark.parametrize("follows_directives", [True, False])
@simulate(progress_timeout_seconds=8.0)
async def test_pause_accepts_the_running_task_and_outlasts_the_progress_timeout(
    harness, monkeypatch, follows_directives
):
    if not follows_directives:  # Like a client of release 0.4.0.
        monkeypatch.setattr(DirectiveFollower, "observe_directive", lambda *_: None)
    router, texts = harness.cluster.router, create_texts(400)
    async with harness.create_client(texts) as client:
        training = asyncio.create_task(harness.train_all(client, max_records=20, step_seconds=0.3))
        await asyncio.sleep(2)
        paused_count = (await router.call_leader(SetPaused(True))).accepted_work
        await asyncio.sleep(10)
        drained_count = (await harness.fetch_summary()).accepted_record_count
        claim_count = len(harness.list_requests(client, ClaimTags))
        await asyncio.sleep(30)
        assert paused_count < drained_count == (await harness.fetch_summary()).accepted_record_count < 200
        assert (
            len(harness.list_requests(client, ClaimTags)) - claim_count
            <= 20 * harness.cluster.shape.shard_count
        )
        statistics = client.get_statistics()
        assert statistics.is_paused == (statistics.outage is None) == follows_directives
        await router.call_leader(SetPaused(False))
        await training
        assert client.get_statistics().session_count == 1
    await harness.check_model(texts)


@simulate(progress_timeout_seconds=8.0)
async def test_progress_timeout_starts_again_at_the_end_of_a_pause(harness):
    router = harness.cluster.router
    async with harness.create_client(create_texts(50)) as client:
        task = await anext(client.iter_tasks())
        await router.call_leader(SetPaused(True))
        await asyncio.sleep(30)
        await router.call_leader(SetPaused(False))
        await asyncio.sleep(7)
        assert task.is_lease_valid
        await harness.wait_until(lambda: not task.is_lease_valid)
