# ruff: noqa: E402
"""`train_model`, `train_task` and `submit_weights` refuse a task whose training has diverged."""

import dataclasses
import functools
import itertools

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate")

import torch

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import (
    PaddingCollator,
    TaskDataset,
    iter_steps,
    load_weights,
    submit_weights,
    train_model,
)
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel
from tests.integrations.distributed_member import create_arguments


class ScriptedLossModel(CountingModel):
    """It has the gradient of CountingModel, and the losses of `set_losses`."""

    def set_losses(self, first_loss, later_loss):
        self.losses = itertools.chain([first_loss] * 2, itertools.repeat(later_loss))  # 2 batches per step.

    def forward(self, input_ids, labels):
        loss = 2 * super().forward(input_ids[:, 0])["loss"]
        return {"loss": loss - loss.detach() + next(self.losses)}


def encode_row(row, labels=(0,) * 32):
    return {"input_ids": [row["id"]] * 32, "labels": list(labels)}


def train_with_pytorch(task, model, transform=encode_row, **options):
    return train_model(
        task,
        model,
        compute_loss=lambda model, batch: model(batch["input_ids"], batch["labels"])["loss"],
        create_optimizer=functools.partial(torch.optim.SGD, lr=1),
        transform=transform,
        batch_size=2,
        accumulation_steps=2,
        **options,
    )


def train_with_own_loop(task, model, transform=encode_row, **options):
    load_weights(task, model)
    dataset, optimizer = TaskDataset(task, transform), torch.optim.SGD(model.parameters(), lr=1)
    options |= {"batch_size": 2, "accumulation_steps": 2, "collate_fn": PaddingCollator()}
    for batches in iter_steps(dataset, optimizer, **options):
        for batch in batches:
            loss = model(batch["input_ids"], batch["labels"])["loss"]
            loss /= len(batches)
            loss.backward()
        optimizer.step()
    return submit_weights(task, model)


@pytest.fixture(params=["train_model", "train_task", "iter_steps"])
def train_records(request, tmp_path):
    if request.param == "iter_steps":
        return train_with_own_loop
    if request.param == "train_model":
        return train_with_pytorch
    args = dataclasses.replace(create_arguments(tmp_path), eval_strategy="no")
    return functools.partial(train_task, args=args, transform=encode_row)


@pytest.fixture
def tasks(counting_run):
    with counting_run.create_client() as client:
        yield client.iter_tasks(16)


def test_diverged_task_is_refused_and_can_be_trained_again(counting_run, tasks, train_records):
    task, model = next(tasks), ScriptedLossModel()
    model.set_losses(4, 40)
    with pytest.raises(bodega.InputError, match=r"from 4 to a median of 40 .* Lower the learning rate"):
        train_records(task, model)
    with pytest.raises(bodega.InputError, match="has diverged"):
        submit_weights(task, model)
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT
    model.set_losses(4, 40)
    assert train_records(task, model, allow_rising_loss=True).record_count == 16
    assert list(filter(None, counting_run.fetch_counts())) == [1] * 16


def test_diverged_task_of_two_steps_is_refused(counting_run, train_records):
    (model := ScriptedLossModel()).set_losses(4, 400)
    with counting_run.create_client() as client, pytest.raises(bodega.InputError, match="last 1 of 2 steps"):
        train_records(next(client.iter_tasks(8)), model)


def test_return_to_the_loss_of_the_previous_task_is_accepted(tasks, train_records):
    model = ScriptedLossModel()
    for first_loss in (40, 4):
        model.set_losses(first_loss, 40)
        assert train_records(next(tasks), model).accepted


def test_tokens_are_not_the_terms_of_a_regression_loss(tasks, train_records):
    (model := ScriptedLossModel()).set_losses(4, 40)
    assert train_records(next(tasks), model, transform=functools.partial(encode_row, labels=[0.5])).accepted


@pytest.mark.parametrize("label", [0.5, 7])
def test_regression_loss_may_rise_with_the_order_of_the_data(tasks, train_records, label):
    (model := ScriptedLossModel()).set_losses(4, 1e6)
    options = {"shuffle": False} if train_records is train_with_pytorch else {}
    transform = functools.partial(encode_row, labels=[label])
    assert train_records(next(tasks), model, transform=transform, **options).accepted


def test_summed_loss_is_compared_per_token(tasks):
    (model := ScriptedLossModel()).set_losses(64 * 0.1, 64 * 5)
    assert train_with_pytorch(next(tasks), model, loss_reduction="sum").accepted
    model.set_losses(64 * 4, 64 * 40)
    with pytest.raises(bodega.InputError, match="per token or item rose from 4 to a median of 40"):
        train_with_pytorch(next(tasks), model, loss_reduction="sum")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K43: no loss follows the last step")
def test_task_that_diverges_in_its_only_step_is_refused(tasks):
    def compute_loss(model, ids):
        return (model.counts[ids] + 1).square().sum()

    with pytest.raises(bodega.InputError, match="has diverged"):
        train_model(
            next(tasks),
            CountingModel(),
            compute_loss=compute_loss,
            create_optimizer=functools.partial(torch.optim.SGD, lr=8, maximize=True),
            transform=lambda row: row["id"],
            batch_size=16,
        )
