"""What the client tells the ledger of a `mean` run."""

import asyncio
import contextlib

import pytest

from bodega.client.models.model_export import export_model
from bodega.client.session import Session
from bodega.client.training.work import round_work
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import ListUpdates
from bodega.protocol.run.manifest import Aggregation
from tests.client.simulated import create_texts, simulate


def test_rounded_work_is_close_and_has_few_values():
    works = [round_work(token_count) for token_count in range(4097)]
    assert works[0] == 1
    assert all(abs(work - token_count) <= token_count / 16 for token_count, work in enumerate(works[1:], 1))
    assert len(set(works[2048:])) == 9


@simulate(aggregation=Aggregation.MEAN)
async def test_abandoned_task_whose_start_report_is_retried_takes_no_share(harness):
    dropped_frames = []

    def drop_first_report(source, destination, frame):
        if b"ReportTask" in frame and not dropped_frames:
            dropped_frames.append(frame)
            return False
        return True

    harness.cluster.network.filter_frame = drop_first_report
    async with harness.create_client(create_texts(30, "idle")) as idle_client:
        task = await anext(idle_client.iter_tasks())
        with pytest.raises(InputError, match="token_count=-1"):
            task.add_trained_tokens(-1)
        await asyncio.sleep(0.1)
        assert (await task.submit({})).rejection == "no_records"
        await asyncio.sleep(20)
        async with harness.create_client(create_texts(30)) as client:
            await harness.train_task(task := await anext(client.iter_tasks()))
            await task.submit(await task.load_model())
    [update] = await harness.cluster.router.call_leader(ListUpdates(0))
    assert (len(dropped_frames), update.weight.share) == (1, 1)


@simulate(aggregation=Aggregation.MEAN)
async def test_records_of_a_refused_update_go_to_the_next_task(harness):
    async with harness.create_client(create_texts(30)) as client:
        tasks = client.iter_tasks()
        refused_texts = await harness.train_task(task := await anext(tasks))
        with pytest.raises(InputError, match="model limit --max-ratio"):
            await task.submit({name: values + 1001 for name, values in (await task.load_model()).items()})
        assert (await harness.fetch_summary()).accepted_record_count == 0
        task = await anext(tasks)
        assert sorted(await harness.train_task(task)) == sorted(refused_texts)
        assert (await task.submit(await task.load_model())).update_number == 1


@simulate()
async def test_export_fails_while_an_accepted_update_is_not_aggregated(harness, tmp_path):
    for name, server in harness.cluster.servers.items():
        if "aggregator" in name:
            server.kill()
    async with harness.create_client(create_texts(30)) as client:
        await harness.train_all(client)
    with pytest.raises(NotFoundError, match="only 0 of the 1 accepted updates"):
        await export_model(harness.cluster.router, tmp_path / "model", {})
    assert list(tmp_path.iterdir()) == []
    assert (
        await export_model(harness.cluster.router, tmp_path / "model", {}, allow_incomplete=True)
    ).version == 0


@pytest.mark.parametrize("max_records", [10, 30])
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_refusal_of_an_overlapped_submission_fails_the_client_and_frees_its_records(
    harness, max_records
):
    submissions = []

    async def train_until_refused(client):
        async for task in client.iter_tasks(max_records):
            delta = {name: values + 1001 for name, values in (await task.load_model()).items()}
            await harness.train_task(task, step_seconds=0.5)
            submissions.append(asyncio.create_task(task.submit(delta)))

    async with harness.create_client(create_texts(30)) as client:
        with pytest.raises(InputError, match="model limit --max-ratio"):
            await train_until_refused(client)
        summary = await harness.fetch_summary()
    [error] = await asyncio.gather(*submissions, return_exceptions=True)
    assert isinstance(error, InputError)
    assert (summary.accepted_record_count, summary.sessions) == (0, [])


@simulate(aggregation=Aggregation.MEAN)
async def test_truncated_and_empty_texts_are_weighted_by_their_trained_tokens(harness):
    """Each member trains 10 records per task. The books are cut to the others' 64 tokens."""
    corpora = [(create_texts(20, "book " * 2000), 64), (create_texts(20), 64), (create_texts(20, " "), 0)]
    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(harness.create_client(texts)) for texts, _ in corpora]
        iterators = [client.iter_tasks(10) for client in clients]
        for _ in range(2):
            tasks = [await anext(iterator) for iterator in iterators]
            await asyncio.gather(asyncio.sleep(2), *(task.load_model() for task in tasks))
            for task, (_, token_count) in zip(tasks, corpora, strict=True):
                task.add_trained_tokens(token_count * len(await harness.train_task(task)))
                await task.submit(await task.load_model())
    updates = await harness.cluster.router.call_leader(ListUpdates(3))
    assert [update.work for update in updates] == [640, 640, 1]
    assert [update.weight.nominal_share * 1281 for update in updates] == pytest.approx([640, 640, 1])


async def train_records(task, record_count, record_seconds=0.0):
    """Load the model and train `record_count` records. Return the delta to submit."""
    delta = await task.load_model()
    async for _ in task.iter_batches(1):
        await asyncio.sleep(record_seconds)
        if task.record_count + 1 == record_count:
            task.stop()
    return delta


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_task_starts_from_a_pending_large_update_that_follows_a_small_one(harness, monkeypatch):
    submit_update = Session.submit

    async def submit_slowly(*arguments):
        await asyncio.sleep(5)
        return await submit_update(*arguments)

    monkeypatch.setattr(Session, "submit", submit_slowly)
    async with (
        harness.create_client(create_texts(20, "other")) as other_client,
        harness.create_client(create_texts(400)) as client,
    ):
        await anext(other_tasks := other_client.iter_tasks(20))
        tasks = client.iter_tasks(100)
        for record_count in (100, 1):
            task = await anext(tasks)
            await task.submit(await train_records(task, record_count, 0.01))
        task = await anext(tasks)
        submission = asyncio.create_task(task.submit(await train_records(task, 100)))
        await asyncio.sleep(0)
        next_task = await anext(tasks)
        await next_task.load_model()
        assert next_task._state.model.last_update_number == (await submission).update_number == 3
        await other_tasks.aclose()


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_task_that_outgrows_two_short_ones_counts_for_a_joining_member(harness):
    async with harness.create_client(create_texts(200, "stopping")) as stopping_client:
        tasks = stopping_client.iter_tasks(50)
        for _ in range(2):
            task = await anext(tasks)
            await task.submit(await train_records(task, 2, 0.5))
        training = asyncio.create_task(train_records(await anext(tasks), 50, 1.0))
        async with harness.create_client(create_texts(50)) as client:
            task = await anext(client.iter_tasks(50))
            await task.submit(await train_records(task, 50, 0.5))
        await training
    [update] = await harness.cluster.router.call_leader(ListUpdates(2))
    assert update.weight.share == 0.5


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_recurring_limit_counts_although_the_member_once_finished_a_full_task(harness):
    async with harness.create_client(create_texts(400, "limited")) as limited_client:
        tasks = limited_client.iter_tasks(50)
        for record_count in (50, 2, 2):
            task = await anext(tasks)
            await task.submit(await train_records(task, record_count, 0.5))
        await train_records(await anext(tasks), 2, 0.5)
        async with harness.create_client(create_texts(50)) as client:
            task = await anext(client.iter_tasks(50))
            await task.submit(await train_records(task, 50, 0.5))
    [update] = await harness.cluster.router.call_leader(ListUpdates(3))
    assert update.weight.share == pytest.approx(50 / 52)


async def wait_for_trained_count(harness, record_count):
    """Wait until a renewal has told the ledger's leader that a session has trained `record_count` records."""
    while not any(
        session.backlog and session.backlog.report.trained_record_count == record_count
        for session in (await harness.fetch_summary()).sessions
    ):
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("other_count", [20, 50])
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_stopped_first_update_gets_its_part_of_the_records_trained_so_far(harness, other_count):
    async with harness.create_client(create_texts(50, "other")) as other_client:
        await train_records(await anext(other_client.iter_tasks(50)), other_count, 0.5)
        async with harness.create_client(create_texts(50)) as client:
            task = await anext(client.iter_tasks(50))
            delta = await train_records(task, 2, 0.5)
            await wait_for_trained_count(harness, other_count)
            await task.submit(delta)
    [update] = await harness.cluster.router.call_leader(ListUpdates(0))
    assert update.weight.share == pytest.approx(2 / (2 + other_count))
