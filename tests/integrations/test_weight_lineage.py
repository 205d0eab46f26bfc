"""An update must contain its records' steps, whichever optimizers and copies of the model have run them."""

# ruff: noqa: E402
import contextlib
import copy
import itertools
from unittest import mock

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "accelerate")

import torch

import bodega
from bodega.client.checkpoint_detector import CheckpointDetector
from bodega.integrations.pytorch import (
    TaskDataset,
    iter_steps,
    load_weights,
    save_initial_model,
    submit_weights,
)
from tests.integrations.counting_model import CountingModel
from tests.integrations.known_gap import check_gap, expect_gap


class PhasedLoop:
    """Each phase trains the next 10 records in two steps of a new optimizer."""

    def __init__(self, task, has_explicit_marks):
        self.task, self.model = task, CountingModel()
        load_weights(task, self.model)
        self.initial_model = copy.deepcopy(self.model)
        self._dataset = None if has_explicit_marks else TaskDataset(task, lambda row: row["id"])

    def train_phase(self, model, *local_parameters):
        optimizer = torch.optim.SGD([model.counts, *local_parameters], lr=1)
        for ids in self._iter_ids(optimizer):
            optimizer.zero_grad()
            (model(ids)["loss"] + sum(local_parameters)).backward()
            optimizer.step()
        return model

    def _iter_ids(self, optimizer):
        if self._dataset is None:
            for batch in itertools.islice(self.task.iter_batches(5, auto_mark=False), 2):
                yield [row["id"] for row in batch.rows]
                batch.mark_trained()
        else:
            indexes = range(self.task.record_count, self.task.record_count + 10)
            for (ids,) in iter_steps(self._dataset, optimizer, batch_size=5, sampler=indexes):
                yield ids


def submit_model(loop, model):
    return submit_weights(loop.task, model)


def submit_delta(loop, model):
    return loop.task.submit({"counts": (model.counts - loop.initial_model.counts).detach().numpy()})


def create_local_parameter():
    return torch.nn.Parameter(torch.ones(()))


@pytest.fixture
def loop(counting_run, request):
    with counting_run.create_client() as client:
        yield PhasedLoop(next(client.iter_tasks()), getattr(request, "param", False))


use_both_loops = pytest.mark.parametrize("loop", [False, True], ids=["iter_steps", "marks"], indirect=True)
use_both_submissions = pytest.mark.parametrize("submit_update", [submit_model, submit_delta])


def train_copy_before_model(loop):
    local_parameter = create_local_parameter()
    loop.train_phase(copy.deepcopy(loop.model), local_parameter)
    return loop.train_phase(loop.model, local_parameter)


def train_copy_after_model(loop):
    loop.train_phase(copy.deepcopy(loop.train_phase(loop.model)))
    return loop.model


def select_checkpoint_of_first_optimizer(loop):
    checkpoint = copy.deepcopy(loop.train_phase(loop.model))
    loop.train_phase(loop.model, create_local_parameter())
    return checkpoint


def restore_checkpoint_between_phases(loop):
    checkpoint = select_checkpoint_of_first_optimizer(loop)
    loop.model.load_state_dict(checkpoint.state_dict())
    return loop.train_phase(loop.model)


@use_both_loops
@use_both_submissions
@pytest.mark.parametrize(
    "train_model",
    [
        train_copy_before_model,
        train_copy_after_model,
        select_checkpoint_of_first_optimizer,
        restore_checkpoint_between_phases,
    ],
)
def test_update_that_lacks_a_phase_is_refused(loop, train_model, submit_update):
    model = train_model(loop)
    with pytest.raises(bodega.InputError, match="the weights lack optimizer steps"):
        submit_update(loop, model)


@use_both_loops
@use_both_submissions
@pytest.mark.parametrize("is_copied_again", [False, True])
def test_training_may_continue_on_a_copy(counting_run, loop, submit_update, is_copied_again):
    model = loop.train_phase(copy.deepcopy(loop.train_phase(loop.model)))
    result = submit_update(loop, copy.deepcopy(model) if is_copied_again else model)
    assert result.record_count == counting_run.fetch_counts().count(1) == 20


@use_both_loops
@pytest.mark.parametrize("has_outer_optimizer", [False, True])
def test_changes_of_copies_may_be_merged(counting_run, loop, has_outer_optimizer):
    copies = [loop.train_phase(copy.deepcopy(loop.model)) for _ in range(2)]
    loop.model.counts.grad = sum(loop.model.counts - model.counts for model in copies).detach()
    if has_outer_optimizer:
        torch.optim.SGD(loop.model.parameters(), lr=1).step()
    else:
        loop.model.counts.data -= loop.model.counts.grad
    result = submit_delta(loop, loop.train_phase(loop.model))
    assert result.record_count == counting_run.fetch_counts().count(1) == 30


@use_both_submissions
def test_steps_beyond_the_result_limit_are_accepted(loop, submit_update, monkeypatch):
    monkeypatch.setattr("bodega.client.weight_lineage._MAX_RESULT_COUNT", 1)
    assert submit_update(loop, loop.train_phase(loop.model)).record_count == 10


@pytest.fixture
def linear_task(start_new_cluster, tmp_path):
    save_initial_model(torch.nn.Linear(2, 1), tmp_path / "initial.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=tmp_path / "initial.safetensors")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(list("123")), tmp_path / "state") as client:
        yield next(client.iter_tasks())


def evaluate_baseline(task, model):
    state = copy.deepcopy(model.state_dict())
    load_weights(task, model)
    model.load_state_dict(state)


def test_part_of_the_model_may_be_trained_after_a_baseline_evaluation(linear_task):
    load_weights(linear_task, model := torch.nn.Linear(2, 1))
    dataset = TaskDataset(linear_task, lambda row: torch.full([2], float(row["text"])))
    for index, parameters in enumerate([model.parameters(), [model.bias]]):
        evaluate_baseline(linear_task, model)
        optimizer = torch.optim.SGD(parameters, lr=0.01)
        dataset.expect_mark()
        model(dataset[index]).sum().backward()
        optimizer.step()
        dataset.mark_trained([index])
    assert submit_weights(linear_task, model).record_count == 2


@expect_gap
def test_earlier_optimizer_may_continue_after_a_baseline_evaluation(linear_task):
    load_weights(linear_task, model := torch.nn.Linear(2, 1))
    optimizers = [torch.optim.SGD(parameters, lr=0.01) for parameters in ([model.bias], model.parameters())]
    for index, batch in enumerate(linear_task.iter_batches(1)):
        if index == 2:
            evaluate_baseline(linear_task, model)
        model(torch.full([2], float(batch.texts[0]))).sum().backward()
        optimizers[index % 2].step()
    record_count = submit_weights(linear_task, model).record_count
    check_gap(record_count == 3, f"{record_count} of 3 trained records are done")


def edit_restored_checkpoint(loop):
    checkpoint = copy.deepcopy(loop.train_phase(loop.model))
    loop.train_phase(loop.model).load_state_dict(checkpoint.state_dict())
    loop.model.counts.data += 0.25
    return loop.model


def edit_model_after_training_its_copy(loop):
    train_copy_before_model(loop).counts.data += 0.25
    return loop.model


def select_initial_model(loop):
    loop.train_phase(loop.model)
    return loop.initial_model


@expect_gap
@pytest.mark.parametrize(
    ("train_model", "submit_update"),
    [
        (edit_restored_checkpoint, submit_model),
        (edit_restored_checkpoint, submit_delta),
        (edit_model_after_training_its_copy, submit_delta),
        (select_initial_model, submit_delta),
    ],
)
def test_edited_or_zero_update_that_lacks_a_phase_is_refused(loop, train_model, submit_update):
    model = train_model(loop)
    with contextlib.suppress(bodega.InputError):
        check_gap(not submit_update(loop, model).accepted, "10 records are done and untrained")


@expect_gap
def test_edited_weights_of_a_discarded_attempt_are_refused(loop):
    counts = loop.train_phase(loop.model).counts.detach().clone()
    load_weights(loop.task, loop.model)
    loop.model.counts.data.copy_(counts + 0.25)
    loop.train_phase(loop.model)
    with contextlib.suppress(bodega.InputError):
        check_gap(not submit_model(loop, loop.model).accepted, "10 records are trained twice")


@expect_gap
def test_edited_copy_is_accepted_after_optimizers_with_different_parameters(loop):
    local_parameters = [create_local_parameter() for _ in range(2)]
    for local_parameter in local_parameters:
        loop.train_phase(loop.model, local_parameter)
    loop.model.counts.data += 0.25
    try:
        submit_model(loop, copy.deepcopy(loop.model))
    except bodega.InputError as error:
        check_gap("the weights lack optimizer steps" not in str(error), str(error))
        raise


@expect_gap
@pytest.mark.parametrize("loop", [True], ids=["marks"], indirect=True)
def test_checkpoint_of_a_discarded_attempt_is_refused_after_a_retry_on_a_copy(loop):
    checkpoint = copy.deepcopy(loop.train_phase(loop.model))
    model = loop.train_phase(copy.deepcopy(loop.train_phase(loop.model)))
    load_weights(loop.task, model)
    loop.train_phase(model)
    with contextlib.suppress(bodega.InputError):
        result = submit_model(loop, checkpoint)
        check_gap(not result.accepted, "10 records are done and untrained")


@expect_gap
def test_rollback_is_refused_if_the_last_optimizer_has_a_part_of_the_model(linear_task):
    load_weights(linear_task, model := torch.nn.Linear(2, 1))
    state = copy.deepcopy(model.state_dict())
    parameter_lists = [[model.weight], list(model.parameters()), [model.bias]]
    for index, batch in enumerate(linear_task.iter_batches(1, auto_mark=False)):
        model(torch.full([2], float(batch.texts[0]))).sum().backward()
        torch.optim.SGD(parameter_lists[index], lr=0.01).step()
        batch.mark_trained()
        if index == 0:
            model.load_state_dict(state)
    delta = {name: (tensor - state[name]).numpy() for name, tensor in model.state_dict().items()}
    model.load_state_dict(state)
    with contextlib.suppress(bodega.InputError):
        check_gap(not linear_task.submit(delta).accepted, "1 record is done and untrained")


@pytest.mark.xfail(strict=True, raises=KeyError, reason="K260: the interrupted state has no chain of steps")
def test_interrupt_while_the_weights_are_observed_ends_in_a_verdict_or_a_clear_error(counting_run):
    with counting_run.create_client() as client:
        loop = PhasedLoop(next(client.iter_tasks()), has_explicit_marks=False)
        loop.train_phase(loop.model).counts.data.mul_(2)
        with (
            mock.patch.object(CheckpointDetector, "record_state", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            submit_model(loop, loop.model)
        with contextlib.suppress(bodega.InputError):
            assert submit_model(loop, loop.model).record_count == 10


def create_block():
    return torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.LayerNorm(8))


def run_step(optimizer, model):
    optimizer.zero_grad()
    (model(torch.randn(4, 8)) - torch.randn(4, 8)).square().mean().backward()
    optimizer.step()


@pytest.fixture
def task_and_cloned_blocks(start_new_cluster, tmp_path):
    model = torch.nn.Sequential(block := create_block(), copy.deepcopy(block))
    save_initial_model(model, tmp_path / "initial.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=tmp_path / "initial.safetensors")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(list("1234")), tmp_path / "state") as client:
        load_weights(task := next(client.iter_tasks()), model)
        yield task, model


def test_frozen_block_is_no_copy_of_a_trainable_block(task_and_cloned_blocks):
    task, model = task_and_cloned_blocks
    optimizer = torch.optim.Adam(model.parameters())
    for index, batch in enumerate(task.iter_batches(1, auto_mark=False)):
        model.requires_grad_(False)[index // 2].requires_grad_(True)
        run_step(optimizer, model)
        batch.mark_trained()
    assert submit_weights(task, model).record_count == 4


@pytest.mark.parametrize("is_delta", [False, True])
def test_local_critic_with_layer_norm_is_no_copy_of_the_model(task_and_cloned_blocks, is_delta):
    task, model = task_and_cloned_blocks
    state, critic = copy.deepcopy(model.state_dict()), create_block()
    optimizer, critic_optimizer = (torch.optim.Adam(module.parameters()) for module in (model, critic))
    for index, batch in enumerate(task.iter_batches(1, auto_mark=False)):
        run_step(critic_optimizer if index % 2 else optimizer, torch.nn.Sequential(model, critic))
        batch.mark_trained()
    delta = {name: (tensor - state[name]).numpy() for name, tensor in model.state_dict().items()}
    assert (task.submit(delta) if is_delta else submit_weights(task, model)).record_count == 4


@pytest.mark.xfail(
    strict=True, raises=bodega.InputError, reason="K240: the critic counts as the model's copy"
)
def test_local_critic_may_start_as_a_copy_of_the_model(task_and_cloned_blocks):
    task, model = task_and_cloned_blocks
    critic = copy.deepcopy(model)
    optimizer, critic_optimizer = (torch.optim.Adam(module.parameters()) for module in (model, critic))
    for index, batch in enumerate(task.iter_batches(1, auto_mark=False)):
        run_step(critic_optimizer if index % 2 else optimizer, torch.nn.Sequential(model, critic))
        batch.mark_trained()
    assert submit_weights(task, model).record_count == 4


@pytest.mark.xfail(
    strict=True, raises=bodega.InputError, reason="K240: only trainable parameters are checked"
)
def test_block_may_be_frozen_after_its_automatically_marked_steps(task_and_cloned_blocks):
    task, model = task_and_cloned_blocks
    optimizer = torch.optim.Adam(model.parameters())
    for index, batch in enumerate(task.iter_batches(1)):
        assert batch.texts
        model.requires_grad_(False)[index // 2].requires_grad_(True)
        run_step(optimizer, model)
    assert submit_weights(task, model).record_count == 4
