import asyncio

import numpy as np
import pytest

from bodega.client import model_cache
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.session import Session
from bodega.client.training.update_encoding import WeightChange
from bodega.protocol.ledger_messages import GetModelVersion, ReportTask
from bodega.protocol.run.manifest import Aggregation
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.network import NetworkConditions
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario
from tests.client.simulated import create_texts, simulate


def test_model_is_fetched_once_per_task_and_ahead_of_long_tasks():
    request_times = []

    async def train_four_tasks(cluster):
        cluster.clear_faults()
        await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
        client = cluster.add_client(ClientProfile([f"text {index}" for index in range(48)], 12, 1, 1.0))
        create_runtime = client.create_runtime

        def create_observed_runtime(*arguments):
            runtime = create_runtime(*arguments)
            observe_call = runtime.observe_call

            def record_request(request):
                if isinstance(request, GetModelVersion):
                    request_times.append(cluster.scheduler.now)
                return observe_call(request)

            runtime.observe_call = record_request
            return runtime

        client.create_runtime = create_observed_runtime
        client.start()
        await asyncio.wait([client.main_task])

    assert run_scenario(train_four_tasks, 0, ClusterShape(node_count=1, shard_count=1)).failures == []
    assert [round(time - request_times[0]) for time in request_times] == [0, 10, 22, 34, 46]


async def train_timed_task(harness, tasks, batch_count=None):
    """Train one record per second. Return the task and the seconds that `load_model` took."""
    task = await anext(tasks)
    start_time = harness.get_time()
    await task.load_model()
    wait_seconds = harness.get_time() - start_time
    async for _ in task.iter_batches(1):
        await asyncio.sleep(1.0)
        if task.record_count + 1 == batch_count:
            task.stop()
    return task, wait_seconds


@simulate()
async def test_task_after_a_short_one_does_not_wait_for_the_next_prefetch(harness):
    async with harness.create_client(create_texts(200)) as client:
        tasks = client.iter_tasks(30)
        for batch_count in (None, None, 1, 1):
            _, wait_seconds = await train_timed_task(harness, tasks, batch_count)
            assert wait_seconds < 1.0


@simulate()
async def test_tasks_that_the_trainer_stops_are_prefetched_by_their_duration(harness):
    async with harness.create_client(create_texts(200)) as client:
        tasks = client.iter_tasks(100)
        request_counts = []
        for _ in range(4):
            await train_timed_task(harness, tasks, 15)
            request_counts.append(len(harness.list_requests(client, GetModelVersion)))
    assert np.diff(request_counts).tolist() == [2, 1, 1]  # The second task also fetches the third's model.


@simulate(lease_seconds=120.0)
async def test_late_prefetch_is_skipped_once_but_not_twice(harness):
    async with harness.create_client(create_texts(200)) as client:
        tasks = client.iter_tasks(12)
        await train_timed_task(harness, tasks)  # Its records return to the hot queue for every later task.
        task = await anext(tasks)
        await task.load_model()
        harness.disconnect(client)
        await harness.train_task(task, batch_size=1, step_seconds=1.0)
        _, wait_seconds = await train_timed_task(harness, tasks)
        assert wait_seconds < 1.0

        load = asyncio.create_task((await anext(tasks)).load_model())
        await asyncio.sleep(10.0)
        assert not load.done()
        harness.reconnect_all()
        await load


@simulate(lease_seconds=120.0)
async def test_download_longer_than_a_task_is_not_skipped(harness, monkeypatch):
    fetch_model = model_cache.fetch_version
    request_times = []  # Of the finished downloads.
    loop = asyncio.get_running_loop()

    async def fetch_model_slowly(*arguments):
        request_time = loop.time()
        model = await fetch_model(*arguments)
        await asyncio.sleep(18.0)
        request_times.append(request_time)
        return model

    monkeypatch.setattr(model_cache, "fetch_version", fetch_model_slowly)
    version_ages = []
    async with harness.create_client(create_texts(60)) as client:
        async for task in client.iter_tasks(12):
            await task.load_model()
            version_ages.append(loop.time() - request_times[-1])
            texts = await harness.train_task(task, batch_size=1, step_seconds=1.0)
            await task.submit(harness.compute_delta(texts))
    assert version_ages == pytest.approx([18.0] * 5, abs=1.0)


@simulate()
async def test_model_is_fetched_during_a_submission_unless_the_next_task_is_late(harness):
    harness.cluster.network.conditions = NetworkConditions(member_delay_seconds=0.04)
    async with harness.create_client(create_texts(200)) as client:
        tasks, request_counts = client.iter_tasks(20), []
        for pause_seconds in (0.0, 0.0, 0.0, 2.0):
            await asyncio.sleep(pause_seconds)
            task = await anext(tasks)
            initial_count = len(harness.list_requests(client, GetModelVersion))
            await task.load_model()
            request_counts.append(len(harness.list_requests(client, GetModelVersion)) - initial_count)
            await task.submit(harness.compute_delta(await harness.train_task(task)))
    assert request_counts == [1, 0, 0, 1]


@pytest.mark.parametrize(("is_overlapped", "step_seconds"), [(False, 0.0), (True, 0.0), (False, 4.0)])
@simulate(aggregation=Aggregation.MEAN)
async def test_member_alone_starts_each_task_from_its_last_update(harness, is_overlapped, step_seconds):
    start_values = []
    async with harness.create_client(create_texts(100)) as client, asyncio.TaskGroup() as submissions:
        async for task in client.iter_tasks(20):
            weights = (await task.load_model())[FAKE_TENSOR_NAME]
            start_values.append(weights[0])
            await harness.train_task(task, step_seconds=step_seconds)
            submission = submissions.create_task(task.submit({FAKE_TENSOR_NAME: np.ones_like(weights)}))
            if not is_overlapped:
                await submission
    assert start_values == [0, 1, 2, 3, 4]


@simulate(aggregation=Aggregation.MEAN)
async def test_tasks_of_a_mean_run_are_reported(harness):
    async with harness.create_client(create_texts(30)) as client:
        tasks = client.iter_tasks(100)
        abandoned, task = await anext(tasks), await anext(tasks)
        await task.submit({})
        await asyncio.sleep(1.0)
    reports = [
        (report.update_id, report.record_count) for report in harness.list_requests(client, ReportTask)
    ]
    assert reports == [
        (abandoned.update_id, 30),
        (abandoned.update_id, 0),
        (task.update_id, 30),
        (task.update_id, 0),
    ]


@pytest.mark.parametrize(("is_overlapped", "expected_age_seconds"), [(False, 0.0), (True, 0.6)])
@simulate()
async def test_trainer_that_reads_ahead_prefetches_only_if_it_overlaps_uploads(
    harness, monkeypatch, is_overlapped, expected_age_seconds
):
    wait_for_version, request_times, version_ages = model_cache.wait_for_base_version, [], []

    async def record_request(*arguments):
        request_times.append(harness.get_time())
        return await wait_for_version(*arguments[:2])

    monkeypatch.setattr(model_cache, "wait_for_base_version", record_request)
    async with harness.create_client(create_texts(60)) as client:
        async for task in client.iter_tasks(10):
            await task.load_model()
            version_ages.append(harness.get_time() - request_times[-1])
            (batch,) = [batch async for batch in task.iter_batches(10, auto_mark=False)]
            await asyncio.sleep(20.0)
            task.mark_trained(batch.task_indexes)
            change = WeightChange(harness.compute_delta(batch.texts), None, may_change=is_overlapped)
            await (task._state.start_submission if is_overlapped else task._state.submit)(change)
    assert np.mean(version_ages[2:]) == pytest.approx(expected_age_seconds, abs=0.25)


@pytest.mark.parametrize("is_overlapped", [False, True])
@simulate(lease_seconds=120.0)
async def test_task_after_a_blocked_submission_starts_from_the_newest_version(harness, is_overlapped):
    network = harness.cluster.network
    network.conditions = NetworkConditions(member_delay_seconds=0.04)
    async with harness.create_client(create_texts(8)) as client, asyncio.TaskGroup() as submissions:
        task = await anext(tasks := client.iter_tasks(4))
        await task.load_model()
        delta = harness.compute_delta(await harness.train_task(task))
        network.filter_frame = lambda source, destination, frame: task.update_id.encode() not in frame
        submission = submissions.create_task(task.submit(delta))
        await asyncio.sleep(10.0)
        async with harness.create_client(create_texts(12, "other")) as other_client:
            await harness.train_all(other_client, max_records=4)
        newest = await harness.cluster.router.call_leader(GetModelVersion(3, wait_seconds=10.0))
        assert not submission.done()
        network.filter_frame = lambda *_: True
        if not is_overlapped:
            await submission
        await (next_task := await anext(tasks)).load_model()
        assert next_task.model_version >= newest.version > 0


@pytest.mark.parametrize("download_seconds", [1.0, 6.0])
@simulate(node_count=1)
async def test_slow_upload_does_not_discard_the_prefetched_model(harness, monkeypatch, download_seconds):
    def delay_calls(function, seconds):
        async def call_slowly(*arguments, **options):
            await asyncio.sleep(seconds)
            return await function(*arguments, **options)

        return call_slowly

    monkeypatch.setattr(
        model_cache, "fetch_version", delay_calls(model_cache.fetch_version, download_seconds)
    )
    monkeypatch.setattr(Session, "submit", delay_calls(Session.submit, 18.0))
    async with harness.create_client(create_texts(200)) as client:
        tasks = client.iter_tasks(20)
        for task_index in range(4):
            task, wait_seconds = await train_timed_task(harness, tasks)
            # After a fast download, an upload counts as blocked until two have been as slow.
            assert wait_seconds < 0.1 or task_index < (3 if download_seconds == 1 else 1)
            await task.submit(harness.compute_delta([]))


@pytest.mark.parametrize("auto_mark", [False, True])
@simulate(node_count=1)
async def test_slow_download_is_prefetched_although_long_tasks_vary(harness, monkeypatch, auto_mark):
    """The third task takes 1 s longer than the second, which is under 3% of it."""
    fetch_version, wait_seconds = model_cache.fetch_version, []

    async def fetch_version_slowly(*arguments):
        await asyncio.sleep(5.0)
        return await fetch_version(*arguments)

    monkeypatch.setattr(model_cache, "fetch_version", fetch_version_slowly)
    monkeypatch.setattr(model_cache, "_MAX_TASK_DELAY_SECONDS", 0.1)
    async with harness.create_client(create_texts(2)) as client:
        tasks = client.iter_tasks(2)
        for task_seconds in (40.0, 40.0, 41.0, 0.0):
            task, start_time = await anext(tasks), harness.get_time()
            await task.load_model()
            wait_seconds.append(harness.get_time() - start_time)
            async for _ in task.iter_batches(2, auto_mark=auto_mark):
                await asyncio.sleep(task_seconds)
                break
    assert wait_seconds == pytest.approx([5.0, 5.0, 0.0, 0.0], abs=0.5)
