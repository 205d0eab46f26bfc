# ruff: noqa: E402
"""`train_model` and `train_task` refuse a task whose training has diverged."""

import dataclasses
import functools
import itertools
import random

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate")

import torch

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.loss_replay import LossReplay
from bodega.integrations.pytorch import train_model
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


def encode_row(row, label=0):
    return {"input_ids": [row["id"]] * 32, "labels": [label]}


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


@pytest.fixture(params=["train_model", "train_task"])
def train_records(request, tmp_path):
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
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT
    model.set_losses(4, 40)
    assert train_records(task, model, allow_rising_loss=True).record_count == 16
    assert list(filter(None, counting_run.fetch_counts())) == [1] * 16


def test_return_to_the_loss_of_the_previous_task_is_accepted(tasks, train_records):
    model = ScriptedLossModel()
    for first_loss in (40, 4):
        model.set_losses(first_loss, 40)
        assert train_records(next(tasks), model).accepted


def test_tokens_are_not_the_terms_of_a_regression_loss(tasks, train_records):
    (model := ScriptedLossModel()).set_losses(4, 40)
    assert train_records(next(tasks), model, transform=functools.partial(encode_row, label=0.5)).accepted


def test_summed_loss_is_compared_per_token(tasks):
    (model := ScriptedLossModel()).set_losses(64 * 0.1, 64 * 5)
    assert train_with_pytorch(next(tasks), model, loss_reduction="sum").accepted
    model.set_losses(64 * 4, 64 * 40)
    with pytest.raises(bodega.InputError, match="per token or item rose from 4 to a median of 40"):
        train_with_pytorch(next(tasks), model, loss_reduction="sum")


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


class OvershootingModel(CountingModel):
    """It has the gradient of CountingModel. Its loss is 4, plus `slope` after the 8 batches of a task."""

    def __init__(self, slope):
        super().__init__()
        self.slope, self.call_count = slope, 0
        self.register_buffer("item_count", torch.zeros(()), persistent=False)

    def forward(self, input_ids, labels):
        self.call_count += 1
        self.item_count += len(input_ids)
        loss = 2 * super().forward(input_ids[:, 0])["loss"]
        return {"loss": loss - loss.detach() + 4 + (self.slope if self.call_count > 8 else 0)}


def encode_labeled_tokens(row):
    return {"input_ids": [row["id"]] * 32, "labels": [0] * 32}


@pytest.mark.parametrize("slope", [8, float("nan")])
def test_rise_that_no_step_shows_is_refused(counting_run, tasks, train_records, slope):
    with pytest.raises(bodega.InputError, match=f"from 4 to {4 + slope} on the task's first batch"):
        train_records(task := next(tasks), OvershootingModel(slope), transform=encode_labeled_tokens)
    model = OvershootingModel(1)
    assert train_records(task, model, transform=encode_labeled_tokens).accepted
    assert (model.call_count, model.item_count) == (8, 16)
    assert list(filter(None, counting_run.fetch_counts())) == [1] * 16


def test_mislabeled_texts_in_the_first_batch_of_a_classifier_are_accepted(tasks, train_records):
    assert train_records(next(tasks), OvershootingModel(8)).accepted


def test_replay_has_the_same_input_and_random_numbers_and_restores_the_generators():
    def compute_loss(data):
        values = data.pop("values").add_(1).detach().requires_grad_()
        return values.sum() + torch.rand(()) + random.random()

    replay = LossReplay(CountingModel(), compute_loss, data := {"values": torch.ones(2)})
    expected_loss = compute_loss(data).item()
    generator_state = torch.manual_seed(1).get_state()
    assert replay.compute_final_loss() == expected_loss
    assert torch.equal(torch.get_rng_state(), generator_state)


def test_replay_supports_a_gradient_penalty():
    def compute_loss(data):
        return torch.autograd.grad((data * model.counts).sum(), model.counts)[0]

    model = CountingModel()
    assert LossReplay(model, compute_loss, 3).compute_final_loss() == 3
