"""`submit(weights=...)`, and the attempts of a loop without PyTorch."""

import numpy as np
import pytest

from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.protocol.errors import InputError
from tests.client.simulated import simulate

TEXTS = [f"record {index}" for index in range(20)]


async def train_batches(harness, task, weights, batch_count):
    batches, texts = task.iter_batches(5, auto_mark=False), []
    for _ in range(batch_count):
        texts += (batch := await anext(batches)).texts
        task.mark_trained(batch.task_indexes, token_count=100)
    await batches.aclose()
    weights[FAKE_TENSOR_NAME] += harness.compute_delta(texts)[FAKE_TENSOR_NAME]


async def train_remaining_tasks(harness, tasks):
    async for task in tasks:
        weights = await task.load_model()
        async for batch in task.iter_batches(5):
            weights[FAKE_TENSOR_NAME] += harness.compute_delta(batch.texts)[FAKE_TENSOR_NAME]
        assert (await task.submit(weights=weights)).accepted


@simulate()
async def test_base_is_subtracted_from_the_weights(harness):
    async with harness.create_client(TEXTS) as client:
        await train_remaining_tasks(harness, client.iter_tasks(5))
    await harness.check_model(TEXTS)


@simulate()
async def test_invalid_or_unchanged_weights_can_be_corrected(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks())
        with pytest.raises(InputError, match="load_model"):
            await task.submit(weights={})
        weights, initial = await task.load_model(), await task.load_model()
        await train_batches(harness, task, weights, 1)
        for arguments, message in [
            ({"weights": initial}, "unchanged"),
            ({"weights": weights, "delta": weights}, "neither delta"),
            ({"weights": {"other": np.zeros(1)}}, "unexpected .'other'"),
            ({"weights": {FAKE_TENSOR_NAME: np.zeros(1, np.int64)}}, "shape"),
            ({"weights": {FAKE_TENSOR_NAME: [1]}}, "numpy.ndarray"),
        ]:
            with pytest.raises(InputError, match=message):
                await task.submit(**arguments)
        assert (await task.submit(weights=initial, allow_unchanged=True)).record_count == 5


@pytest.mark.parametrize("statement", ["restart", "reference", "mark"])
@simulate()
async def test_load_in_the_middle_of_training_needs_a_statement(harness, statement):
    async with harness.create_client(TEXTS) as client:
        task = await anext(tasks := client.iter_tasks())
        await train_batches(harness, task, weights := await task.load_model(), 1)
        if statement == "reference":
            await task.load_model(as_reference=True)
        else:
            weights = await task.load_model()
        if statement == "restart":
            task.restart_attempt()
        await train_batches(harness, task, weights, 1)
        if statement == "mark":
            with pytest.raises(InputError, match="loaded again after 5 records"):
                await task.submit(weights=weights)
            task.mark_untrained(range(5))
        assert (await task.submit(weights=weights)).record_count == (10 if statement == "reference" else 5)
        await train_remaining_tasks(harness, tasks)
    await harness.check_model(TEXTS)


@simulate()
async def test_retry_that_finds_no_batch_left_is_refused(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks())
        for _ in range(2):
            await task.load_model()
            delta = harness.compute_delta(await harness.train_task(task))
        with pytest.raises(InputError, match="loaded again after 20 records"):
            await task.submit(delta)


@simulate()
async def test_batch_whose_body_restarts_the_attempt_needs_a_mark(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(5))
        async for batch in task.iter_batches(5):
            delta = harness.compute_delta(batch.texts)
            task.restart_attempt()
        with pytest.raises(InputError, match="mark_trained or mark_untrained"):
            await task.submit(delta)
        batch.mark_trained()
        assert (await task.submit(delta)).record_count == 5


@simulate()
async def test_abandoned_attempt_is_refused_until_a_restart(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks())
        await train_batches(harness, task, weights := await task.load_model(), 2)
        task.abandon_attempt("the step failed")
        with pytest.raises(InputError, match="the step failed"):
            await task.submit(weights=weights)
        task.restart_attempt()
        await train_batches(harness, task, weights := await task.load_model(), 1)
        assert task._state.records.token_count == 100
        assert (await task.submit(weights=weights)).record_count == 5


@simulate()
async def test_decline_of_a_whole_batch_can_be_revoked(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(tasks := client.iter_tasks(5))
        async for batch in task.iter_batches(5):
            batch.mark_declined()
        with pytest.raises(InputError, match="mark_untrained"):
            task.mark_trained(batch.task_indexes)
        task.mark_untrained(batch.task_indexes)
        task.mark_trained(batch.task_indexes)
        assert (await task.submit(harness.compute_delta(batch.texts))).record_count == 5
        await train_remaining_tasks(harness, tasks)
    await harness.check_model(TEXTS)
