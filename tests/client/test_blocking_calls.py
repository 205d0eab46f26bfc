"""Blocking calls do not deadlock the client's event loop or its worker threads."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

import bodega
from bodega.client.fake_trainer import compute_fake_delta
from tests.client.real_processes import expect_trained_once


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
            task = await anext(client.iter_tasks())
            with pytest.raises(bodega.InputError, match="event loop thread"):
                task.create_blocking_task().load_model()

    credentials, data = create_member("a", range(10))
    asyncio.run(call_blocking_task())
