"""Blocking calls do not deadlock the client's event loop or its worker threads."""

import asyncio
import gzip
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

import bodega
from bodega.client.fake_trainer import compute_fake_delta
from bodega.client.sources import changes
from bodega.client.training.batch import TaskRecords
from tests.client.real_processes import expect_trained_once, list_sessions
from tests.cluster.commands import wait_until


def test_trainers_may_occupy_every_thread_of_the_default_executor(cluster, create_member):
    credentials, data = create_member("a", range(200))

    def train_task(task, seed):
        task.load_model()
        task.submit(compute_fake_delta(seed, [text for batch in task.iter_batches() for text in batch.texts]))

    async def train_member():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        async with bodega.AsyncClient(credentials, data) as client:
            async for task in client.iter_tasks(100):
                seed = client.credentials.fake_trainer_seed
                await asyncio.to_thread(train_task, task.create_blocking_task(), seed)

    with expect_trained_once(cluster, data):
        asyncio.run(train_member())


def test_blocking_call_on_the_event_loop_thread_is_refused(create_member):
    async def call_blocking_task():
        async with bodega.AsyncClient(credentials, data) as client:
            task = (await anext(client.iter_tasks())).create_blocking_task()
            assert task.load_model()  # The caller's event loop is not the client's, so this cannot deadlock.
            with pytest.raises(bodega.InputError, match="event loop thread"):
                asyncio.run_coroutine_threadsafe(load_model(task), task._loop).result()

    async def load_model(task):
        task.load_model()

    credentials, data = create_member("a", range(10))
    asyncio.run(call_blocking_task())


def test_records_are_taken_over_while_a_step_blocks_the_event_loop(create_member):
    async def block_event_loop():
        settings = bodega.ClientSettings(min_update_records=10)
        async with bodega.AsyncClient(*create_member("waiter", range(60)), settings=settings) as waiter:
            task = await anext(waiter.iter_tasks())
            await anext(task.iter_batches(10))
            while waiter.get_statistics().contested_record_count < 50:
                await asyncio.sleep(0.01)
            holder.close()
            wait_until(lambda: waiter.get_statistics().contested_record_count == 0)
            wait_until(lambda: waiter.get_statistics().taken_over_record_count == 50)

    with bodega.Client(*create_member("holder", range(50))) as holder:
        assert sum(map(len, next(holder.iter_tasks()).iter_batches(auto_mark=False))) == 50
        asyncio.run(block_event_loop())


def test_submission_that_is_cancelled_at_once_is_still_sent(cluster, create_member):
    credentials, data = create_member("a", range(10))

    async def cancel_submissions():
        async with bodega.AsyncClient(credentials, data) as client:
            async for task in client.iter_tasks():
                texts = [text async for batch in task.iter_batches() for text in batch.texts]
                delta = compute_fake_delta(client.credentials.fake_trainer_seed, texts)
                submission = asyncio.create_task(task.submit(delta))
                await asyncio.sleep(0)
                submission.cancel()
                trained_texts.extend(texts)

    trained_texts = []
    with expect_trained_once(cluster, data):
        asyncio.run(cancel_submissions())
    assert len(trained_texts) == 10


def test_client_that_is_left_open_ends_with_its_event_loop(cluster, create_member):
    credentials, data = create_member("a", range(10))
    asyncio.run(bodega.AsyncClient(credentials, data).open())
    wait_until(lambda: not list_sessions(cluster, credentials))


def test_record_filter_that_exits_does_not_hang_the_client(create_member):
    client = bodega.Client(*create_member("a", range(10)), record_filter=lambda row: sys.exit(7))
    with pytest.raises(SystemExit), client:
        next(client.iter_tasks())


@pytest.mark.parametrize("is_touched_during_parse", [False, True])
def test_changed_file_is_parsed_outside_every_event_loop(create_member, monkeypatch, is_touched_during_parse):
    credentials, data = create_member("a", range(30))
    (path := data.with_suffix(".jsonl.gz")).write_bytes(gzip.compress(data.read_bytes()))
    create_rescan, event_loops = changes.Rescan, []

    def rewrite_file():
        path.write_bytes(gzip.compress(data.read_bytes(), mtime=len(event_loops)))

    def record_rescan(*arguments):
        event_loops.append(asyncio._get_running_loop())
        rescan = create_rescan(*arguments)
        if is_touched_during_parse:
            rewrite_file()
        return rescan

    async def count_records():
        async with bodega.AsyncClient(credentials, path) as client:
            task, record_count = await anext(client.iter_tasks()), 0
            async for batch in task.iter_batches(10):
                record_count += len(batch)
                rewrite_file()
            return record_count

    monkeypatch.setattr(changes, "Rescan", record_rescan)
    assert asyncio.run(count_records()) == 30
    assert set(event_loops) == {None}


def test_verdict_is_repeated_after_the_client_has_closed(create_member):
    async def submit_twice():
        async with bodega.AsyncClient(*create_member("a", range(20))) as client:
            tasks = client.iter_tasks(10)
            task = await anext(tasks)
            texts = [text async for batch in task.iter_batches() for text in batch.texts]
            delta = compute_fake_delta(client.credentials.fake_trainer_seed, texts)
            result = await task.submit(delta)
            unsubmitted_task = await anext(tasks)
        assert result.accepted
        assert await task.submit(delta) == result
        assert task.create_blocking_task().submit(delta) == result
        assert task.create_blocking_task().submit_in_background(delta).result() == result
        with pytest.raises(bodega.InputError, match="the client is closed"):
            await unsubmitted_task.submit(delta)

    asyncio.run(submit_twice())


def test_interrupt_while_a_batch_is_finished_does_not_drop_it_from_the_update(create_member):
    with bodega.Client(*create_member("a", range(20))) as client:
        batches = (task := next(client.iter_tasks())).iter_batches(5)
        texts = next(batches).texts + (batch := next(batches)).texts
        delta = compute_fake_delta(client.credentials.fake_trainer_seed, texts)
        with (
            mock.patch.object(TaskRecords, "_translate_marks", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            next(batches)
        with pytest.raises(bodega.InputError, match="5 records"):
            task.submit(delta)
        batch.mark_trained()
        assert task.submit(delta).record_count == 10
