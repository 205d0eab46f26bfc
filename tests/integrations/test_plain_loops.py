"""Loops over `iter_batches` with a PyTorch optimizer are exact, or refused before anything is sent."""

# ruff: noqa: E402
import concurrent.futures
import contextlib
import copy
import functools
import gc
import itertools
import json
import subprocess
import sys

import numpy as np
import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch
from torch.utils.data import DataLoader, IterableDataset

import bodega
from bodega.integrations.model.weights import edit_weights
from bodega.integrations.pytorch import (
    TaskDataset,
    copy_weights,
    iter_steps,
    load_weights,
    save_initial_model,
    submit_weights,
)
from tests.cluster.commands import run_command
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel


class Learner:
    def __init__(self):
        self.model = CountingModel()
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=1)

    def compute_gradient(self, rows):
        self.model([int(row["id"]) for row in rows])["loss"].backward()

    def apply_gradient(self):
        self.optimizer.step()
        self.optimizer.zero_grad()

    def train_rows(self, rows):
        self.compute_gradient(rows)
        self.apply_gradient()


class RowStream(IterableDataset):
    def __init__(self, task):
        self.task = task

    def __iter__(self):
        for batch in self.task.iter_batches(4):
            yield from batch.rows


def train_each_batch(task, learner):
    for batch in task.iter_batches(4):
        learner.train_rows(batch.rows)


def train_through_loader(task, learner, batch_size=4, **options):
    for rows in DataLoader(RowStream(task), batch_size, collate_fn=list, **options):
        learner.train_rows(rows)


def accumulate_and_mark(task, learner):
    task_indexes = []
    for batch in task.iter_batches(4, auto_mark=False):
        learner.compute_gradient(batch.rows)
        task_indexes += batch.task_indexes
        if len(task_indexes) >= 12 or len(batch) < 4:
            learner.apply_gradient()
            task.mark_trained(task_indexes)
            task_indexes = []


def skip_and_mark(task, learner):
    for step, batch in enumerate(task.iter_batches(4)):
        if step == 2:
            batch.mark_untrained()
        else:
            learner.train_rows(batch.rows)


def break_after_step(task, learner):
    for batch in task.iter_batches(4):
        learner.train_rows(batch.rows)
        break


def slice_batches(task, learner):
    for batch in itertools.islice(task.iter_batches(4), 2):
        learner.train_rows(batch.rows)


def accumulate(task, learner, accumulation_steps=4):
    for step, batch in enumerate(task.iter_batches(4), 1):
        learner.compute_gradient(batch.rows)
        if step % accumulation_steps == 0:
            learner.apply_gradient()


def accumulate_without_any_step(task, learner):
    accumulate(task, learner, accumulation_steps=100)


def drop_last_with_step_in_every_batch(task, learner):
    train_through_loader(task, learner, batch_size=3, drop_last=True)


def collect_and_stop_at_max_steps(task, learner):
    rows = [row for batch in task.iter_batches(4) for row in batch.rows]
    for batch_rows in itertools.islice(DataLoader(rows, 4, collate_fn=list), 2):
        learner.train_rows(batch_rows)


def continue_after_exception(task, learner):
    for step, batch in enumerate(task.iter_batches(4)):
        with contextlib.suppress(torch.OutOfMemoryError):
            if step == 2:
                raise torch.OutOfMemoryError
            learner.train_rows(batch.rows)


def step_without_backward(task, learner):
    for step, batch in enumerate(task.iter_batches(4)):
        if step != 2:
            learner.compute_gradient(batch.rows)
        learner.apply_gradient()


def overflow_with_fused_optimizer(task, learner):
    optimizer, scaler = torch.optim.SGD(learner.model.parameters(), lr=1, fused=True), torch.GradScaler("cpu")
    for step, batch in enumerate(task.iter_batches(4)):
        optimizer.zero_grad()
        loss = learner.model([row["id"] for row in batch.rows])["loss"]
        scaler.scale(loss * (torch.inf if step == 2 else 1)).backward()
        scaler.step(optimizer)
        scaler.update()


def undo_step(task, learner, marks_batches=False):
    for step, batch in enumerate(task.iter_batches(4)):
        checkpoint = copy.deepcopy(learner.model.state_dict())
        learner.train_rows(batch.rows)
        if step == 2:
            with edit_weights(task, learner.model) if marks_batches else contextlib.nullcontext():
                learner.model.load_state_dict(checkpoint)
        if marks_batches:
            (batch.mark_untrained if step == 2 else batch.mark_trained)()


def undo_step_and_mark(task, learner):
    undo_step(task, learner, marks_batches=True)


def restore_checkpoint_after_loop(task, learner):
    checkpoints = []
    for batch in task.iter_batches(4):
        checkpoints.append(copy.deepcopy(learner.model.state_dict()))
        learner.train_rows(batch.rows)
    learner.model.load_state_dict(checkpoints[2])


def undo_step_through_data(task, learner, marks_batch=False):
    for step, batch in enumerate(task.iter_batches(4)):
        checkpoint = learner.model.counts.detach().clone()
        learner.train_rows(batch.rows)
        if step == 2:
            with batch.edit_weights() if marks_batch else contextlib.nullcontext():
                learner.model.counts.data.copy_(checkpoint)
            if marks_batch:
                batch.mark_untrained()


def undo_step_through_data_and_mark(task, learner):
    undo_step_through_data(task, learner, marks_batch=True)


def restore_checkpoint_through_data(task, learner):
    learner.model.counts.data.copy_(select_checkpoint_without_loading_it(task, learner))


def undo_two_steps_through_data(task, learner):
    checkpoints = []
    for step, batch in enumerate(task.iter_batches(4)):
        checkpoints.append(learner.model.counts.detach().clone())
        learner.train_rows(batch.rows)
        if step == 2:
            learner.model.counts.data = checkpoints[1]


def skip_while_another_thread_steps(task, learner, skipped_steps=(2,)):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for step, batch in enumerate(task.iter_batches(4)):
            rows = batch.rows
            executor.submit(Learner().train_rows, [{"id": 0}]).result()
            if step not in skipped_steps:
                learner.train_rows(rows)


def train_while_another_thread_steps(task, learner):
    skip_while_another_thread_steps(task, learner, skipped_steps=())


def alternate_between_threads(task, learner):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for step, batch in enumerate(task.iter_batches(4)):
            if step % 2:
                executor.submit(learner.train_rows, batch.rows).result()
            else:
                learner.train_rows(batch.rows)


def restore_initial_weights_after_loop(task, learner):
    accumulate_and_mark(task, learner)
    learner.model.counts.data.zero_()


def clamp_one_parameter(task, learner):
    learner.optimizer.add_param_group({"params": [scale := torch.nn.Parameter(torch.ones(()))]})
    for batch in task.iter_batches(4):
        learner.train_rows(batch.rows)
        scale.detach().clamp_(max=0.5)


def assign_gradients(task, learner):
    counts = learner.model.counts
    for batch in task.iter_batches(4):
        (counts.grad,) = torch.autograd.grad(-counts[[row["id"] for row in batch.rows]].sum(), counts)
        learner.optimizer.step()


def step_on_master_weights(task, learner):
    optimizer = torch.optim.SGD([master_counts := torch.zeros(RECORD_COUNT)], lr=1)
    for batch in task.iter_batches(4):
        learner.model.zero_grad()
        learner.compute_gradient(batch.rows)
        master_counts.grad = learner.model.counts.grad
        optimizer.step()
        learner.model.counts.data.copy_(master_counts)


def step_with_closure(task, learner):
    for batch in task.iter_batches(4):
        learner.optimizer.zero_grad()
        learner.optimizer.step(functools.partial(learner.compute_gradient, batch.rows))


def warm_up_from_zero(task, learner):
    for step, batch in enumerate(task.iter_batches(4)):
        learner.optimizer.param_groups[0]["lr"] = min(step, 1)
        learner.train_rows(batch.rows)


def read_in_forked_worker(task, learner):
    train_through_loader(task, learner, num_workers=1, multiprocessing_context="fork", timeout=60)


def read_in_spawned_worker(task, learner):
    train_through_loader(task, learner, num_workers=1, multiprocessing_context="spawn", timeout=60)


def train_all_tasks(counting_run, train_task):
    with counting_run.create_client() as client:
        for task in client.iter_tasks(23):
            learner = Learner()
            train_task(task, learner)
            task.submit({"counts": learner.model.counts.detach().numpy()})


@pytest.mark.parametrize(
    "train_task",
    [
        train_each_batch,
        accumulate_and_mark,
        skip_and_mark,
        undo_step_and_mark,
        undo_step_through_data_and_mark,
        train_while_another_thread_steps,
        alternate_between_threads,
        clamp_one_parameter,
        assign_gradients,
        step_with_closure,
        step_on_master_weights,
    ],
)
def test_unambiguous_loop_is_exact(counting_run, train_task):
    train_all_tasks(counting_run, train_task)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


@pytest.mark.parametrize(
    ("train_task", "message"),
    [
        (break_after_step, "left during a batch"),
        (slice_batches, "left during a batch"),
        (accumulate, "no step .* batches of 19 records"),
        (accumulate_without_any_step, "no step .* batches of 23 records"),
        (train_through_loader, "no step .* batches of 3 records"),
        (drop_last_with_step_in_every_batch, "DataLoader with drop_last"),
        (collect_and_stop_at_max_steps, "no step .* batches of 23 records"),
        (continue_after_exception, "no step .* batches of 4 records"),
        (step_without_backward, "no step .* batches of 4 records"),
        (overflow_with_fused_optimizer, "no step .* batches of 4 records"),
        (undo_step, "written after its steps on 12 records"),
        (restore_checkpoint_after_loop, "written after its steps on 23 records"),
        (undo_step_through_data, "with earlier values"),
        (undo_two_steps_through_data, "with earlier values"),
        (restore_checkpoint_through_data, "with earlier values"),
        (skip_while_another_thread_steps, "no step .* batches of 4 records"),
        (restore_initial_weights_after_loop, "leaves the initial weights unchanged"),
        (warm_up_from_zero, "no step .* batches of 4 records"),
        (read_in_forked_worker, "not in a DataLoader worker"),
        (read_in_spawned_worker, "not in a DataLoader worker"),
    ],
)
def test_ambiguous_loop_is_refused(counting_run, train_task, message):
    with pytest.raises(bodega.InputError, match=message):
        train_all_tasks(counting_run, train_task)
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT


def reset_weights_after_explicit_marks(task, learner, restored_step=0):
    checkpoints = []
    for step, batch in enumerate(task.iter_batches(4, auto_mark=False)):
        checkpoints.append(learner.model.counts.detach().clone())
        if step == 2:
            learner.model.counts.data.copy_(checkpoints[restored_step])
        learner.train_rows(batch.rows)
        task.mark_trained(batch.task_indexes)
    return learner.model.counts


def select_checkpoint_without_loading_it(task, learner):
    checkpoints = []
    for batch in task.iter_batches(4):
        learner.train_rows(batch.rows)
        checkpoints.append(learner.model.counts.detach().clone())
    return checkpoints[2]


@pytest.mark.parametrize("argument_name", ["delta", "weights"])
@pytest.mark.parametrize("restored_step", [0, 1])
def test_rollback_is_refused_whatever_the_marks_and_the_options(counting_run, argument_name, restored_step):
    with counting_run.create_client() as client:
        task, learner = next(client.iter_tasks()), Learner()
        if argument_name == "weights":
            copy_weights(task.load_model(), learner.model)
        counts = reset_weights_after_explicit_marks(task, learner, restored_step).detach().numpy()
        for allow_other_weights in (False, True):
            with pytest.raises(bodega.InputError, match=r"earlier values.*edit_weights"):
                task.submit(**{argument_name: {"counts": counts}}, allow_other_weights=allow_other_weights)


@pytest.mark.parametrize("argument_name", ["delta", "weights"])
def test_checkpoint_is_refused_until_it_is_declared(counting_run, argument_name):
    with counting_run.create_client() as client:
        task, learner = next(client.iter_tasks()), Learner()
        if argument_name == "weights":
            copy_weights(task.load_model(), learner.model)
        counts = select_checkpoint_without_loading_it(task, learner).numpy()
        arguments = {argument_name: {"counts": counts}}
        for _ in range(2):
            with pytest.raises(bodega.InputError, match="allow_other_weights=True"):
                task.submit(**arguments)
        task.mark_untrained(range(12, RECORD_COUNT))
        assert task.submit(**arguments, allow_other_weights=True).record_count == sum(
            counting_run.fetch_counts()
        )


def test_initial_weights_are_refused_after_steps_although_no_change_is_allowed(counting_run):
    with counting_run.create_client() as client:
        weights = (task := next(client.iter_tasks())).load_model()
        train_each_batch(task, Learner())
        with pytest.raises(bodega.InputError, match="allow_other_weights=True"):
            task.submit(weights=weights, allow_unchanged=True)


def train_over_dataset(task, learner, after_step=lambda: None):
    dataset = TaskDataset(task)
    for (rows,) in iter_steps(dataset, learner.optimizer, batch_size=4, collate_fn=list):
        learner.train_rows(rows)
        after_step()


def test_rollback_through_data_after_iter_steps_is_refused(counting_run):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        checkpoints = []
        train_over_dataset(task, learner, lambda: checkpoints.append(model.counts.detach().clone()))
        model.counts.data.copy_(checkpoints[2])
        with pytest.raises(bodega.InputError, match="edit_weights"):
            submit_weights(task, model)


def test_iter_steps_allows_the_declared_rollback_of_an_inner_step(counting_run):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        for (rows,) in iter_steps(TaskDataset(task), learner.optimizer, batch_size=4, collate_fn=list):
            checkpoint = model.counts.detach().clone()
            learner.compute_gradient(rows)
            with edit_weights(task, model):
                torch.optim.SGD(model.parameters(), lr=5).step()
                model.counts.data.copy_(checkpoint)
            learner.apply_gradient()
        submit_weights(task, model)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def evaluate_baseline(task, model, uses_state_dict=False):
    counts = model.counts.detach().clone()
    with edit_weights(task, model):
        copy_weights(task.load_model(as_reference=True), model)
        if uses_state_dict:
            model.load_state_dict({"counts": counts})
        else:
            model.counts.data.copy_(counts)


def evaluate_baseline_in_each_batch(task, learner, uses_state_dict=False):
    load_weights(task, learner.model)
    initial_counts = learner.model.counts.clone()
    for batch in task.iter_batches(4):
        learner.train_rows(batch.rows)
        evaluate_baseline(task, learner.model, uses_state_dict)
    return learner.model.counts - initial_counts


def evaluate_baseline_before_each_step(task, learner):
    for batch in task.iter_batches(4):
        rows = batch.rows
        if batch.task_indexes.start:
            evaluate_baseline(task, learner.model)
        learner.train_rows(rows)


@pytest.mark.parametrize("uses_state_dict", [False, True])
@pytest.mark.parametrize(
    "train_task",
    [train_each_batch, accumulate_and_mark, train_over_dataset, evaluate_baseline_before_each_step],
)
def test_declared_baseline_evaluation_keeps_the_marks(counting_run, train_task, uses_state_dict):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        train_task(task, learner)
        task.add_trained_tokens(100)
        evaluate_baseline(task, model, uses_state_dict)
        assert submit_weights(task, model).record_count == RECORD_COUNT
        assert task._state.records.token_count == 100
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def evaluate_before_each_step(task, learner, evaluate_model):
    for (rows,) in iter_steps(TaskDataset(task), learner.optimizer, batch_size=4, collate_fn=list):
        evaluate_model()
        learner.train_rows(rows)


def evaluate_between_datasets(task, learner, evaluate_model):
    for sampler in (range(10), None):
        dataset, learner.optimizer = TaskDataset(task), torch.optim.SGD(learner.model.parameters(), lr=1)
        for (rows,) in iter_steps(dataset, learner.optimizer, batch_size=4, sampler=sampler, collate_fn=list):
            learner.train_rows(rows)
        evaluate_model()


def evaluate_between_marked_steps(task, learner, evaluate_model):
    for index in range(len(dataset := TaskDataset(task))):
        dataset.check_untrained([index])
        assert dataset.trained_item_count == index
        learner.train_rows([dataset[index]])
        dataset.mark_trained([index])
        evaluate_model()


@pytest.mark.parametrize("uses_state_dict", [False, True])
@pytest.mark.parametrize(
    "train_task",
    [train_over_dataset, evaluate_before_each_step, evaluate_between_datasets, evaluate_between_marked_steps],
)
def test_a_dataset_may_continue_after_a_baseline_evaluation(counting_run, train_task, uses_state_dict):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        train_task(task, learner, lambda: evaluate_baseline(task, model, uses_state_dict))
        assert submit_weights(task, model).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_iter_steps_may_not_continue_without_a_restore(counting_run):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        with pytest.raises(bodega.InputError, match="create a new optimizer"):
            train_over_dataset(task, learner, lambda: load_weights(task, model))


def reset_before_each_batch(task, learner):
    delta = torch.zeros(RECORD_COUNT)
    for batch in task.iter_batches(4):
        with edit_weights(task, learner.model):
            learner.model.counts.data.zero_()
        learner.train_rows(batch.rows)
        delta += learner.model.counts.detach()
    return delta


@pytest.mark.parametrize("is_declared", [False, True])
def test_restored_weights_are_not_trained_on_the_same_dataset_again(counting_run, is_declared):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        train_over_dataset(task, learner)
        counts = model.counts.detach().clone()
        load_weights(task, model)
        with edit_weights(task, model) if is_declared else contextlib.nullcontext():
            model.counts.data.copy_(counts)
        learner.optimizer = torch.optim.SGD(model.parameters(), lr=1)
        train_over_dataset(task, learner)
        with pytest.raises(bodega.InputError, match="restored after load_weights"):
            submit_weights(task, model)


def sum_deltas_of_batches(task, learner):
    delta = torch.zeros(RECORD_COUNT)
    for batch in task.iter_batches(4, auto_mark=False):
        learner.train_rows(batch.rows)
        task.mark_trained(batch.task_indexes)
        delta += learner.model.counts.detach()
        with edit_weights(task, learner.model):
            learner.model.counts.data.zero_()
    return delta


def apply_sum_in_outer_step(task, learner):
    learner.model.counts.grad = -sum_deltas_of_batches(task, learner)
    learner.apply_gradient()
    return learner.model.counts


def apply_outer_step_in_each_round(task, learner):
    counts, initial_counts = learner.model.counts, torch.zeros(RECORD_COUNT)
    for step, batch in enumerate(task.iter_batches(4, auto_mark=False)):
        if step in (2, 4):
            counts.grad = initial_counts - counts.detach()
            with edit_weights(task, learner.model):
                counts.data.copy_(initial_counts)
            learner.apply_gradient()
            initial_counts = counts.detach().clone()
        learner.train_rows(batch.rows)
        batch.mark_trained()
    return counts


def mark_only_the_selected_checkpoint(task, learner):
    checkpoints = []
    for batch in task.iter_batches(4, auto_mark=False):
        learner.train_rows(batch.rows)
        checkpoints.append((learner.model.counts.clone(), batch.task_indexes.stop))
    delta, record_count = checkpoints[len(checkpoints) // 2]
    task.mark_trained(range(record_count))
    return delta


def train_on_another_thread(task, learner):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for batch in task.iter_batches(4):
            executor.submit(learner.train_rows, batch.rows).result()
    return learner.model.counts


@pytest.mark.parametrize(
    "compute_delta",
    [
        sum_deltas_of_batches,
        reset_before_each_batch,
        apply_sum_in_outer_step,
        apply_outer_step_in_each_round,
        mark_only_the_selected_checkpoint,
        train_on_another_thread,
        evaluate_baseline_in_each_batch,
        functools.partial(evaluate_baseline_in_each_batch, uses_state_dict=True),
    ],
)
def test_delta_with_all_marked_records_is_accepted(counting_run, compute_delta):
    with counting_run.create_client() as client:
        for task in client.iter_tasks(23):
            delta = compute_delta(task, learner := Learner())
            is_other = compute_delta in (
                sum_deltas_of_batches,
                reset_before_each_batch,
                mark_only_the_selected_checkpoint,
            )
            task.submit({"counts": delta.detach().numpy()}, allow_other_weights=is_other)
            del learner  # Its parameters exist during `submit`.
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_explicit_mark_overrides_a_refusal(counting_run):
    with counting_run.create_client() as client:
        accumulate(task := next(client.iter_tasks()), learner := Learner())
        learner.apply_gradient()
        delta = {"counts": learner.model.counts.detach().numpy()}
        with pytest.raises(bodega.InputError, match="no step"):
            task.submit(delta)
        task.mark_trained(range(RECORD_COUNT))
        task.submit(delta)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_loop_without_optimizer_is_covered_although_the_process_had_one(counting_run):
    Learner().train_rows([{"id": 0}])
    with counting_run.create_client() as client:
        for task in client.iter_tasks(23):
            counts = np.zeros(RECORD_COUNT, np.float32)
            for batch in task.iter_batches(4):
                counts[[row["id"] for row in batch.rows]] += 1
            task.submit({"counts": counts})
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_changed_statistics_do_not_hide_missing_steps(start_new_cluster, tmp_path):
    model = torch.nn.BatchNorm1d(1)
    save_initial_model(model, tmp_path / "initial.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=tmp_path / "initial.safetensors")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(list("1234")), tmp_path / "state") as client:
        load_weights(task := next(client.iter_tasks()), model)
        torch.optim.SGD(model.parameters())
        for batch in task.iter_batches():
            model(torch.tensor([[float(text)] for text in batch.texts])).sum().backward()
        with pytest.raises(bodega.InputError, match=r"no step .* batches of 4 records"):
            submit_weights(task, model)


def test_mark_of_a_whole_batch_keeps_its_declined_records(counting_run):
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        batch = next(task.iter_batches(4, auto_mark=False))
        batch.mark_declined(batch.task_indexes[:1])
        task.mark_partly_trained(batch.task_indexes)
        task.mark_trained(batch.task_indexes)
        with pytest.raises(bodega.InputError, match="task index 0 was declined"):
            task.mark_trained(batch.task_indexes[:2])
        assert task.record_count == 3


def test_mark_of_only_declined_batches_is_refused(counting_run):
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        next(task.iter_batches(1, auto_mark=False)).mark_declined()
        with pytest.raises(bodega.InputError, match="declined with its whole batch"):
            task.mark_trained([0])


def test_initial_weights_may_be_restored_after_the_delta_is_computed(counting_run):
    with counting_run.create_client() as client:
        train_each_batch(task := next(client.iter_tasks()), learner := Learner())
        delta = {"counts": learner.model.counts.detach().numpy().copy()}
        learner.model.counts.data.zero_()
        task.submit(delta)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_step_for_another_client_does_not_count(counting_run):
    with (
        counting_run.create_client(range(4)) as client,
        counting_run.create_client(range(4, 8)) as other_client,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        task, other_task = next(client.iter_tasks()), next(other_client.iter_tasks())
        for batch in task.iter_batches():
            assert batch.rows
            executor.submit(train_each_batch, other_task, Learner()).result()
        with pytest.raises(bodega.InputError, match=r"no step .* batches of 4 records"):
            task.submit({"counts": np.ones(RECORD_COUNT, np.float32)})


def test_task_of_a_closed_client_gets_no_steps(counting_run):
    with counting_run.create_client() as closed_client:
        assert next(next(closed_client.iter_tasks()).iter_batches()).rows
    with counting_run.create_client() as client, concurrent.futures.ThreadPoolExecutor() as executor:
        task, learner = next(client.iter_tasks()), Learner()
        for batch in task.iter_batches():
            learner.train_rows(executor.submit(getattr, batch, "rows").result())
        assert task.submit({"counts": learner.model.counts.detach().numpy()}).accepted


def test_optimizer_is_noticed_although_pytorch_is_imported_late():
    script = """
from bodega.client.training.step_counter import count_process_steps
initial_count = count_process_steps()
import torch
torch.optim.SGD([torch.zeros(1)]).step()
assert count_process_steps() != initial_count
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_trainer_may_keep_its_own_weights_beside_a_reference_model(counting_run):
    learner, reference_model = Learner(), CountingModel()
    with counting_run.create_client() as client:
        for task in client.iter_tasks(15):
            load_weights(task, reference_model)
            initial_counts = learner.model.counts.detach().clone()
            train_each_batch(task, learner)
            task.submit({"counts": (learner.model.counts.detach() - initial_counts).numpy()})
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_sum_of_the_changes_of_batches_may_be_loaded_and_submitted(counting_run):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        initial_counts = total_counts = model.counts.detach().clone()
        for batch in task.iter_batches(4, auto_mark=False):
            learner.train_rows(batch.rows)
            batch.mark_trained()
            total_counts = total_counts + model.counts.detach() - initial_counts
            with edit_weights(task, model):
                model.load_state_dict({"counts": initial_counts})
        with edit_weights(task, model):
            model.load_state_dict({"counts": total_counts})
        submit_weights(task, model)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


@pytest.mark.parametrize("optimizer_count", [2, 12])
def test_optimizers_with_local_parameters_may_share_the_model(counting_run, optimizer_count):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := (learner := Learner()).model)
        optimizers = itertools.cycle(
            torch.optim.SGD([model.counts, torch.nn.Parameter(torch.full([1], float(index)))], lr=1)
            for index in range(optimizer_count)
        )
        for batch in task.iter_batches(4):
            learner.optimizer = next(optimizers)
            learner.train_rows(batch.rows)
        submit_weights(task, model)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


@pytest.mark.parametrize("stride", [1, -1])
def test_local_parameter_may_be_freed_before_the_submission(counting_run, stride):
    with counting_run.create_client() as client:
        for task in client.iter_tasks(23):
            load_weights(task, model := (learner := Learner()).model)
            learner.optimizer = torch.optim.SGD(
                [torch.nn.Parameter(torch.ones(1)), model.counts][::stride], lr=1
            )
            train_each_batch(task, learner)
            del learner
            gc.collect()
            submit_weights(task, model)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def compute_doubled_delta(weights, batches):
    learner = Learner()
    for batch in batches:
        learner.train_rows(batch.rows)
    return {"counts": 2 * learner.model.counts.detach().numpy()}


def test_command_submits_other_weights_only_with_its_option(counting_cluster, counting_run, tmp_path):
    rows = ({"text": f"{tmp_path} {index}", "id": index} for index in range(RECORD_COUNT))
    (path := tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    credentials_path = counting_cluster.cluster.path.parent / "member.toml"
    command = ["train", "--credentials", credentials_path, "--state-directory", tmp_path / "state", path]
    command += ["--trainer", f"{__name__}:compute_doubled_delta"]
    assert "--allow-other-weights" in run_command(*command, expected_exit_code=2).stderr
    run_command(*command, "--allow-other-weights")
    assert counting_run.fetch_counts() == [2] * RECORD_COUNT
