# ruff: noqa: E402
"""Each connector applies the run's learning rate, and reports its mean loss."""

import dataclasses
import functools
import json

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "lightning")

import torch

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.lightning import fit_task
from bodega.integrations.pytorch import TaskDataset, iter_steps, load_weights, submit_weights, train_model
from bodega.integrations.steps.learning_rate import apply_learning_rate
from tests.cluster.commands import run_command
from tests.cluster.dashboard_process import run_dashboard, wait_for_snapshot
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel
from tests.integrations.distributed_member import create_arguments
from tests.integrations.lightning_modules import create_module, create_trainer


@pytest.fixture(autouse=True)
def report_losses_of_small_updates(monkeypatch):
    monkeypatch.setattr("bodega.client.training.metrics.MIN_LOSS_RECORD_COUNT", 1)


def replace_value(loss, value):
    return loss - loss.detach() + value


class ConstantLossModel(CountingModel):
    def forward(self, input_ids, num_items_in_batch=None):
        fraction = len(input_ids) / (num_items_in_batch or len(input_ids))
        return {"loss": replace_value(super().forward(input_ids)["loss"], 1.5 * fraction)}


def encode_row(row):
    return {"input_ids": row["id"]}


def train_with_train_model(task, directory):
    train_model(
        task,
        ConstantLossModel(),
        compute_loss=lambda model, ids: model(ids)["loss"],
        create_optimizer=functools.partial(torch.optim.SGD, lr=1),
        transform=lambda row: row["id"],
        allow_rising_loss=True,
    )


def train_with_trainer(task, directory):
    args = dataclasses.replace(create_arguments(directory), eval_strategy="no", gradient_accumulation_steps=1)
    train_task(task, ConstantLossModel(), args, encode_row)


def train_with_lightning(task, directory):
    module = create_module(training_step=lambda self, batch, index: replace_value(self(batch), 1.5))
    fit_task(task, module, create_trainer(), transform=lambda row: row["id"])


def train_with_iter_steps(task, directory, states_loss=False):
    load_weights(task, model := CountingModel() if states_loss else ConstantLossModel())
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    for [batch] in iter_steps(TaskDataset(task, encode_row), optimizer, batch_size=4):
        model(**batch)["loss"].backward()
        optimizer.step()
        if states_loss:
            task.add_loss(loss := torch.tensor(1.5, requires_grad=True))
            loss.data.zero_()
    submit_weights(task, model)


@pytest.mark.parametrize(
    "train_records",
    [
        train_with_train_model,
        train_with_trainer,
        train_with_lightning,
        train_with_iter_steps,
        functools.partial(train_with_iter_steps, states_loss=True),
    ],
)
def test_steps_have_the_scheduled_rate_and_the_loss_reaches_the_curve(
    counting_cluster, counting_run, tmp_path, train_records
):
    control = bodega.RunControl(counting_cluster.cluster)
    control.set_schedule([(0, 0.25)])
    with counting_run.create_client() as client:
        for task in client.iter_tasks():
            train_records(task, tmp_path)
    assert counting_run.fetch_counts() == [0.25] * RECORD_COUNT
    assert control.fetch_curves().training[-1].training_loss == 1.5


def test_dashboard_has_the_curves_of_a_connector(counting_cluster, counting_run, tmp_path):
    cluster = counting_cluster.cluster
    bodega.RunControl(cluster).set_schedule([(0, 0.25)])
    with counting_run.create_client() as client:
        for task in client.iter_tasks():
            train_with_trainer(task, tmp_path)
    with run_dashboard(cluster) as (_, url):
        curves = wait_for_snapshot(url, lambda snapshot: snapshot["curves"])["curves"]
    assert (curves["training"][-1]["training_loss"], curves["training"][-1]["learning_rate"]) == (1.5, 0.25)
    assert curves == json.loads(run_command("curves", cluster.path, "--json").stdout)


def accumulate_with_lightning(task):
    module = create_module(training_step=lambda self, batch, index: replace_value(self(batch), 1.5))
    fit_task(task, module, create_trainer(accumulate_grad_batches=3), lambda row: row["id"], batch_size=4)


def accumulate_with_iter_steps(task):
    load_weights(task, model := ConstantLossModel())
    dataset, optimizer = TaskDataset(task, encode_row), torch.optim.SGD(model.parameters(), lr=1)
    for batches in iter_steps(dataset, optimizer, batch_size=4, accumulation_steps=3):
        for batch in batches:
            model(**batch, num_items_in_batch=4 * len(batches))["loss"].backward()
        optimizer.step()
    submit_weights(task, model)


@pytest.mark.parametrize("train_records", [accumulate_with_lightning, accumulate_with_iter_steps])
def test_gradient_accumulation_does_not_change_the_reported_loss(
    counting_cluster, counting_run, train_records
):
    with counting_run.create_client() as client:
        train_records(next(client.iter_tasks(16)))
        curves = bodega.RunControl(counting_cluster.cluster).fetch_curves()
    assert curves.training[-1].training_loss == 1.5


class DerivedOptimizer(torch.optim.SGD):
    def step(self):
        super().step()


@pytest.mark.parametrize(
    "create_scheduler",
    [
        lambda optimizer, _: torch.optim.lr_scheduler.LinearLR(optimizer, 0.25, total_iters=3),
        lambda optimizer, rates: torch.optim.lr_scheduler.OneCycleLR(optimizer, rates, 10),
    ],
)
def test_groups_and_scheduler_behave_as_if_created_with_the_scheduled_rate(create_scheduler):
    def train_parameters(optimizer_class, rates, scheduled_rate):
        parameters = [torch.zeros((), requires_grad=True) for _ in rates]
        optimizer = optimizer_class(
            [{"params": [p], "lr": r} for p, r in zip(parameters, rates, strict=True)]
        )
        scheduler = create_scheduler(optimizer, rates)
        for _ in range(5):
            apply_learning_rate(optimizer, scheduled_rate)
            sum(parameters).backward()
            optimizer.step()
            scheduler.step()
        return [parameter.item() for parameter in parameters]

    expected = train_parameters(torch.optim.SGD, [0.5, 0.05], None)
    assert train_parameters(DerivedOptimizer, [3.0, 0.3], 0.5) == pytest.approx(expected)


def measure_step_rates(create_scheduler=None, assigned_rates=(None,) * 10, initial_rate=1):
    """The run's rate is 0.1."""
    parameter, step_rates = torch.zeros((), requires_grad=True), []
    apply_learning_rate(optimizer := torch.optim.SGD([parameter], lr=initial_rate), 0.1)
    scheduler = create_scheduler and create_scheduler(optimizer, cycle_momentum=False)
    parameter.backward()
    for rate in assigned_rates:
        if rate is not None:
            optimizer.param_groups[0]["lr"] = rate
        parameter.data.zero_()
        optimizer.step()
        step_rates.append(-parameter.item())
        if scheduler:
            scheduler.step()
    return step_rates


@pytest.mark.parametrize(
    "create_scheduler",
    [
        functools.partial(torch.optim.lr_scheduler.OneCycleLR, max_lr=100, total_steps=10),
        functools.partial(torch.optim.lr_scheduler.OneCycleLR, max_lr=0.01, total_steps=10),
        functools.partial(torch.optim.lr_scheduler.CyclicLR, base_lr=0.01, max_lr=5, step_size_up=5),
    ],
)
def test_peak_of_a_later_scheduler_is_the_run_rate(create_scheduler):
    assert max(measure_step_rates(create_scheduler)) == pytest.approx(0.1)


@pytest.mark.parametrize(
    ("assigned_rates", "expected_rates"),
    [
        pytest.param([0.1, 0.1, 0.05], [0.1, 0.1, 0.05], id="run rate"),
        pytest.param([100, 100, 50], [0.1, 0.1, 0.05], id="higher rate"),
        pytest.param([0.01, 0.01, 0.01], [0.001, 0.1, 0.1], id="lower rate"),
        pytest.param([0, 0.5, 1, 0.5], [0, 0.05, 0.1, 0.05], id="warmup to the configured rate"),
    ],
)
def test_peak_of_assigned_rates_is_the_run_rate(assigned_rates, expected_rates):
    assert measure_step_rates(assigned_rates=assigned_rates) == pytest.approx(expected_rates)


def test_an_optimizer_with_rate_zero_may_get_its_rates_by_assignment():
    step_rates = measure_step_rates(assigned_rates=[0.025, 0.05, 0.05], initial_rate=0)
    assert step_rates == pytest.approx([0.025, 0.05, 0.1])


def train_with_scheduler(task, initial_rate, compute_factor):
    return train_model(
        task,
        ConstantLossModel(),
        compute_loss=lambda model, ids: model(ids)["loss"],
        create_optimizer=functools.partial(torch.optim.SGD, lr=initial_rate),
        create_scheduler=lambda optimizer, _: torch.optim.lr_scheduler.LambdaLR(optimizer, compute_factor),
        transform=lambda row: row["id"],
        batch_size=1,
    )


@pytest.mark.parametrize("initial_rate", [1, 0.1, 0.01])
@pytest.mark.parametrize(("warmup_steps", "max_records"), [(10, 10_000), (4000, RECORD_COUNT)])
def test_a_scheduler_of_absolute_rates_is_refused_before_the_submission(
    counting_cluster, counting_run, initial_rate, warmup_steps, max_records
):
    def compute_factor(step):
        return 2**-12 / initial_rate * min((step + 1) / warmup_steps, (warmup_steps / (step + 1)) ** 0.5)

    bodega.RunControl(counting_cluster.cluster).set_schedule([(0, 2**-12)])
    with counting_run.create_client() as client:
        task = next(client.iter_tasks(max_records))
        with pytest.raises(bodega.InputError, match=f"no step exceeded .* has lr={initial_rate} "):
            train_with_scheduler(task, initial_rate, compute_factor)
        assert counting_run.fetch_counts() == [0] * RECORD_COUNT
        assert train_with_scheduler(task, initial_rate, lambda _: 1).accepted


@pytest.mark.parametrize("record_count", [1, 3])
@pytest.mark.parametrize("compute_factor", [lambda step: (step + 1) / 256, lambda _: 1 / 128])
def test_a_warmup_in_a_short_task_is_accepted_at_the_end_of_a_decay(
    counting_cluster, counting_run, record_count, compute_factor
):
    bodega.RunControl(counting_cluster.cluster).set_schedule([(0, 2**-12)])
    with counting_run.create_client(range(record_count)) as client:
        assert train_with_scheduler(next(client.iter_tasks(256)), 1, compute_factor).accepted


def test_a_rate_that_the_closure_assigns_follows_the_schedule():
    def assign_rate():
        optimizer.param_groups[0]["lr"] = 1e-2

    optimizer = torch.optim.SGD([weight := torch.zeros(1, requires_grad=True)], lr=1e-2)
    apply_learning_rate(optimizer, 3e-4)
    weight.grad = torch.ones(1)
    for _ in range(2):
        optimizer.step(closure=assign_rate)
    assert weight.item() == pytest.approx(-6e-4)
    assert optimizer.param_groups[0]["lr"] == 1e-2
