"""A client that stops, or cannot go on, keeps its finished work and frees its claims."""

import asyncio
import subprocess
import sys
import threading

import pytest

import bodega
from bodega.cli import train
from bodega.client import session
from bodega.client.pipeline.engine import Engine
from bodega.protocol.errors import NotFoundError, OutcomeUnknownError
from bodega.protocol.shard_messages import RegisterTags
from bodega.protocol.topology import ProcessRole
from tests.client.real_processes import list_sessions
from tests.client.simulated import LEASE_SECONDS, MemoryCorpus, create_texts, simulate
from tests.cluster.commands import wait_until

TEXTS = create_texts(200)
EXEC_SOURCE = """
import os, sys, bodega
with bodega.Client(sys.argv[1], [sys.argv[2]]) as client:
    next(client.iter_tasks())
    os.execv(sys.executable, [sys.executable, "-c", "print('replaced', flush=True); input()"])
"""


def test_the_lease_ends_when_its_process_calls_exec(cluster, create_member):
    credentials, data = create_member("a", range(10))
    command = [sys.executable, "-c", EXEC_SOURCE, credentials, data]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"replaced\n"
        wait_until(lambda: not list_sessions(cluster, credentials), 40)
        process.communicate(b"\n")


@pytest.mark.parametrize("is_submitted", [False, True])
@simulate()
async def test_tasks_that_are_discarded_each_time_end_in_an_error(harness, is_submitted):
    submissions = []

    async def discard_tasks():
        async for task in client.iter_tasks(20):
            await harness.train_task(task, step_seconds=0.1)
            if is_submitted:
                submissions.append(asyncio.create_task(task.submit({})))

    async with harness.create_client(TEXTS) as client:
        with pytest.raises(bodega.InputError, match="abandoned or failed in submit"):
            await discard_tasks()
        assert (await harness.fetch_summary()).sessions == []
    await asyncio.gather(*submissions, return_exceptions=True)


@simulate()
async def test_closing_waits_for_a_submission_that_has_not_started(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(20))
        submission = asyncio.create_task(task.submit(harness.compute_delta(await harness.train_task(task))))
    assert (await submission).accepted


def test_no_batch_starts_after_stop(create_member):
    has_checked = threading.Event()
    with bodega.Client(*create_member("a", range(100))) as client:
        task = next(client.iter_tasks())
        client._loop.call_soon_threadsafe(has_checked.wait)  # The event loop is busy.
        client.stop()
        is_over = task.is_over
        has_checked.set()
        assert is_over
        assert not list(task.iter_batches())


@pytest.mark.parametrize(
    "settings", [{"max_pending_submissions": -1}, {"lookahead_seconds": 0}, {"linger_seconds": float("nan")}]
)
def test_settings_that_would_hang_or_crash_are_refused(settings):
    with pytest.raises(bodega.InputError, match=next(iter(settings))):
        bodega.ClientSettings(**settings)


@simulate()
async def test_iter_tasks_ends_after_stop_during_an_outage(harness):
    async with harness.create_client(TEXTS) as client, asyncio.timeout(60):
        async for task in client.iter_tasks(20):
            delta = harness.compute_delta(await harness.train_task(task))
            harness.disconnect(client)
            submission = asyncio.create_task(task.submit(delta))
            client.stop()
    await asyncio.gather(submission, return_exceptions=True)
    assert client.get_statistics().unconfirmed_update_count == 1


@pytest.mark.parametrize("max_records", [20, len(TEXTS)])
@simulate()
async def test_stop_ends_a_download_or_the_final_wait_during_an_outage(harness, max_records):
    async with harness.create_client(TEXTS) as client, asyncio.timeout(60):
        tasks = client.iter_tasks(max_records)
        await (task := await anext(tasks)).load_model()
        await task.submit(harness.compute_delta(await harness.train_task(task)))
        next_task = None if client.get_statistics().is_complete else await anext(tasks)
        harness.disconnect(client)
        asyncio.get_running_loop().call_later(5, client.stop)
        if next_task is not None:
            await next_task.load_model()
            assert await harness.train_task(next_task) == []
        assert await anext(tasks, None) is None
    assert client.is_stopping


@simulate()
async def test_a_stopped_command_submits_a_slow_batch_while_part_of_the_service_is_down(harness, monkeypatch):
    async def train_until_stopped():
        async for task in client.iter_tasks(20):
            async for batch in task.iter_batches():
                client.stop()
                delta = harness.compute_delta(batch.texts)
                await asyncio.sleep(8)
            await task.submit(delta)

    monkeypatch.setattr(Engine, "_describe_outage", lambda _: "no answer from 1 of 3 shards")
    async with harness.create_client(TEXTS) as client:
        await train._wait_for_training(client, asyncio.create_task(train_until_stopped()))
    assert client.get_statistics().accepted_update_count == 1


@simulate()
async def test_a_stopped_command_does_not_wait_for_a_download(harness):
    harness.cluster.network.filter_frame = lambda source, destination, frame: b"ReadChunk" not in frame
    async with harness.create_client(TEXTS) as client, asyncio.timeout(30):
        download = asyncio.create_task((await anext(client.iter_tasks(20))).load_model())
        await asyncio.sleep(1)
        client.stop()
        await train._wait_for_training(client, download)
        assert download.cancelled()


def pause_stores(cluster):
    store_names = cluster.credentials.topology.get_process_names(ProcessRole.STORE)
    for process in cluster.processes:
        process.set_paused(process.name in store_names)


@simulate(node_count=1)
async def test_stop_ends_a_download_from_silent_stores(harness):
    pause_stores(harness.cluster)
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(10))
        asyncio.get_running_loop().call_later(1, client.stop)
        with pytest.raises(NotFoundError):
            await asyncio.wait_for(task.load_model(), 30)
        assert "stores" in client.get_statistics().outage
        harness.reconnect_all()


@pytest.mark.parametrize("is_disconnected", [False, True], ids=["silent stores", "no service"])
@simulate(node_count=1)
async def test_stop_ends_the_wait_for_a_verdict_in_a_lasting_outage(harness, is_disconnected):
    async with harness.create_client(TEXTS) as client:
        await (task := await anext(client.iter_tasks(10))).load_model()
        delta = harness.compute_delta(await harness.train_task(task))
        harness.disconnect(client) if is_disconnected else pause_stores(harness.cluster)
        client.stop()
        with pytest.raises(OutcomeUnknownError):
            await asyncio.wait_for(task.submit(delta), 90)
    harness.reconnect_all()


@simulate(node_count=1)
async def test_stop_ends_the_wait_for_a_lease_in_an_outage(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(10))
        delta = harness.compute_delta(await harness.train_task(task))
        harness.disconnect(client)
        await asyncio.sleep(LEASE_SECONDS)
        client.stop()
        assert not await asyncio.wait_for(task._state.wait_for_lease(), 20)
        assert (await asyncio.wait_for(task.submit(delta), 1)).rejection == "session_expired"


@simulate(node_count=1)
async def test_a_stopped_command_finishes_a_slow_submission_beside_unanswered_registrations(
    harness, monkeypatch
):
    submit_update = session.submit_update

    async def upload_slowly(*arguments):
        await asyncio.sleep(40)
        return await submit_update(*arguments)

    async def submit_task():
        await task.submit(delta)

    monkeypatch.setattr(session, "submit_update", upload_slowly)
    corpus = MemoryCorpus(create_texts(100_000), window_size=1000, window_seconds=1.0)
    async with harness.create_client(corpus) as client:
        task = await anext(client.iter_tasks(10))
        delta = harness.compute_delta(await harness.train_task(task))
        harness.cluster.network.filter_frame = lambda source, destination, frame: b"RegisterTags" not in frame
        client._engine._registrar._is_short_of_records = lambda: True
        await harness.wait_until(lambda: client.get_statistics().outage, 30)
        client.stop()
        tagged_count = client.get_statistics().record_count
        request_count = len(harness.list_requests(client, RegisterTags))
        await train._wait_for_training(client, asyncio.create_task(submit_task()))
        assert client.get_statistics().accepted_update_count == 1
        assert client.get_statistics().record_count <= tagged_count + 1000
        assert len(harness.list_requests(client, RegisterTags)) == request_count


@simulate(node_count=1)
async def test_a_stopped_client_still_tags_for_a_count_of_its_records(harness):
    corpus = MemoryCorpus(TEXTS, window_size=20, window_seconds=1.0)
    corpus.count_distinct_records = lambda: len(TEXTS)
    async with harness.create_client(corpus) as client:
        client.stop()
        assert await client.count_distinct_records() == client.get_statistics().record_count
