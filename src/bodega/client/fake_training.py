"""The training loop of the fake trainer, shared by `bodega train`, the demo and the simulators."""

import asyncio
import dataclasses
from collections.abc import Callable

import numpy as np

from bodega.client.async_client import AsyncClient
from bodega.client.fake_trainer import (
    FAKE_TENSOR_NAME,
    FLOAT_DELTA_SCALE,
    TILED_TENSOR_NAME,
    compute_fake_delta,
    create_fake_model,
)
from bodega.client.task import DEFAULT_BATCH_SIZE, AsyncTask
from bodega.client.training.batch import Batch
from bodega.client.training.task_state import SubmitResult
from bodega.protocol.errors import InputError
from bodega.protocol.limits import DEFAULT_MAX_RECORDS
from bodega.protocol.tensors import Tensors
from bodega.runtime.tasks import unwrap_exception_group


@dataclasses.dataclass(frozen=True)
class TrainingHooks:
    on_model: Callable[[Tensors], None] = lambda weights: None
    on_task_start: Callable[[AsyncTask], None] = lambda task: None
    on_batch: Callable[[AsyncTask, Batch], None] = lambda task, batch: None  # Once it is in the delta.
    on_submit: Callable[[AsyncTask], None] = lambda task: None  # Before anything is sent.
    on_result: Callable[[AsyncTask, SubmitResult], None] = lambda task, result: None


async def run_fake_training(
    client: AsyncClient,
    *,
    records_per_update: int = DEFAULT_MAX_RECORDS,
    seconds_per_update: float | None = None,
    batch_size: int = DEFAULT_BATCH_SIZE,
    delay_seconds_per_record: float = 0.0,
    hooks: TrainingHooks | None = None,
) -> None:
    """Train until the client's records are done or it is stopped. Each submission overlaps the next task."""
    hooks = hooks or TrainingHooks()

    async def train_task(task: AsyncTask) -> Tensors:
        weights = await task.load_model()
        check_fake_model(weights)
        hooks.on_model(weights)
        hooks.on_task_start(task)
        delta = create_fake_model()
        async for batch in task.iter_batches(batch_size):
            texts = batch._list_tagged_texts()
            if delay_seconds_per_record:
                await asyncio.sleep(delay_seconds_per_record * len(texts))
            batch_delta = compute_fake_delta(client.credentials.fake_trainer_seed, texts)
            delta[FAKE_TENSOR_NAME] += batch_delta[FAKE_TENSOR_NAME]
            hooks.on_batch(task, batch)
        if weights[FAKE_TENSOR_NAME].dtype.kind == "f":
            delta = {FAKE_TENSOR_NAME: delta[FAKE_TENSOR_NAME] * FLOAT_DELTA_SCALE}
        if (tiled := weights.get(TILED_TENSOR_NAME)) is not None:
            delta[TILED_TENSOR_NAME] = np.resize(delta[FAKE_TENSOR_NAME], tiled.shape).astype(tiled.dtype)
        return delta

    async def submit_task(task: AsyncTask, delta: Tensors) -> None:
        hooks.on_submit(task)
        hooks.on_result(task, await task.submit(delta))

    with unwrap_exception_group():
        async with asyncio.TaskGroup() as submissions:
            async for task in client.iter_tasks(records_per_update, max_seconds=seconds_per_update):
                submissions.create_task(submit_task(task, await train_task(task)))


def check_fake_model(weights: Tensors) -> None:
    """The tensor may also be F64, which the simulator uses to cover the momentum of `mean`."""

    def describe_tensors(tensors: Tensors) -> list[str]:
        return [
            f"{name}: {tensor.dtype}{list(tensor.shape)}"
            for name, tensor in tensors.items()
            if name != TILED_TENSOR_NAME
        ]

    found, expected = describe_tensors(weights), describe_tensors(create_fake_model())
    if found != expected and found != [expected[0].replace("int64", "float64")]:
        raise InputError(
            f"the cluster's model is not the fake trainer's: it has {found[:3]}, expected {expected}; "
            "pass --trainer module:function to train it"
        )
