"""A member for torchrun. A step adds 1 to the counter of each of its windows, whichever rank has it."""

import contextlib
import copy
import itertools
import sys
from pathlib import Path

import pytest
import torch
from transformers import TrainingArguments

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import (
    DistributedClient,
    TaskDataset,
    copy_weights,
    edit_weights,
    iter_steps,
    load_weights,
    submit_weights,
    train_model,
)
from tests.cluster.commands import wait_until
from tests.integrations.counting_model import CountingModel


class LabelledModel(CountingModel):
    accepts_loss_kwargs = True  # Trainer then multiplies the loss by the number of ranks.

    def forward(self, input_ids, labels, **_):
        return super().forward(input_ids)


def split_row(row):
    return [{"input_ids": torch.tensor([row["id"]]), "labels": torch.tensor([0])}] * (1 + row["id"] % 3)


class RowError(RuntimeError):
    """Its instances cannot be unpickled."""

    def __init__(self, row, reason):
        super().__init__(f"{row}: {reason}")


def raise_row_error(row):
    raise RowError(row, "too long")


def train_steps(task, module, model, evaluates_baseline=False):
    load_weights(task, model)
    optimizer = torch.optim.SGD(model.parameters(), lr=torch.distributed.get_world_size())
    dataset = TaskDataset(task, split_row=split_row)
    for batches in iter_steps(dataset, optimizer, batch_size=2, accumulation_steps=2, shuffle=True):
        for batch in batches:
            module(**batch)["loss"].backward()
        optimizer.step()
        if evaluates_baseline:
            trained_weights = copy.deepcopy(model.state_dict())
            with edit_weights(task, model):
                copy_weights(task.call_task(lambda task: task.load_model(as_reference=True)), model)
                model.load_state_dict(trained_weights)
    return submit_weights(task, model)


def train_with_rising_loss(task, model):
    """Only the loss of rank 1 rises."""
    offsets = (torch.distributed.get_rank() * 1e4**step_number for step_number in itertools.count())
    train_model(
        task,
        model,
        compute_loss=lambda model, ids: model(ids, None)["loss"] + next(offsets),
        create_optimizer=torch.optim.SGD,
        transform=lambda row: row["id"],
        batch_size=2,
    )


def accumulate_with_static_graph(task):
    """The task is not submitted."""

    @contextlib.contextmanager
    def check_counts(dataset):
        initial_counts = model.counts.clone()
        yield
        assert (model.counts - initial_counts).tolist().count(1) == len(dataset)
        raise InterruptedError

    with pytest.raises(InterruptedError):
        train_model(
            task,
            torch.nn.parallel.DistributedDataParallel(model := CountingModel(), static_graph=True),
            compute_loss=lambda model, ids: model(ids)["loss"],
            create_optimizer=lambda parameters: torch.optim.SGD(parameters, lr=1),
            transform=lambda row: row["id"],
            batch_size=2,
            accumulation_steps=2,
            loss_reduction="sum",
            training_context=check_counts,
        )


def list_gloo_threads():
    return {path for path in Path("/proc/self/task").glob("*/comm") if "gloo" in read_thread_name(path)}


def read_thread_name(path):
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def create_arguments(directory):
    return TrainingArguments(
        directory,
        num_train_epochs=1,
        per_device_train_batch_size=2,
        gradient_accumulation_steps=2,
        optim="sgd",
        learning_rate=1,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        save_strategy="no",
        eval_strategy="epoch",
        use_cpu=True,
    )


def main(framework, credentials_path, records_path, directory):
    args, model = create_arguments(directory), LabelledModel()
    parallel_model = torch.nn.parallel.DistributedDataParallel(model) if framework == "pytorch" else None
    initial_threads = set(Path("/proc/self/task").glob("*/comm"))
    with DistributedClient(credentials_path, [records_path], directory) as client:
        unwrapped_model = LabelledModel()
        try:
            train_steps(next(client.iter_tasks(8)), unwrapped_model, unwrapped_model)
        except bodega.InputError as error:
            print(error)
        for split_badly, error_type in [
            (lambda row: row["absent"], KeyError),
            (raise_row_error, RuntimeError),
            (lambda row: [lambda: row], bodega.InputError),
        ]:
            with pytest.raises(error_type):
                TaskDataset(next(client.iter_tasks(8)), split_row=split_badly)
        with pytest.raises(bodega.InputError, match="unexpected"):
            load_weights(next(client.iter_tasks(8)), model if client.client else torch.nn.Linear(1, 1))
        if parallel_model and (plain_task := next(client.iter_tasks(8)).local_task):
            for function, module in itertools.product(
                [load_weights, submit_weights], [parallel_model, model]
            ):
                with pytest.raises(bodega.InputError, match="DistributedDataParallel of 2 ranks"):
                    function(plain_task, module)
            load_weights(plain_task, unwrapped_model)  # Each rank may be a member of its own.
        if parallel_model:
            with pytest.raises(bodega.InputError, match="has diverged"):
                train_with_rising_loss(next(client.iter_tasks(32)), parallel_model)
            accumulate_with_static_graph(next(client.iter_tasks(27)))
        token_counts, baseline_flags = [], itertools.cycle([True, False])
        # A task of one record has fewer windows than ranks, or an odd number of them.
        for max_records in itertools.chain([1] * 8, itertools.repeat(13)):
            if (task := next(client.iter_tasks(max_records), None)) is None:
                break
            if client.client:
                task.local_task.add_trained_tokens = token_counts.append
            if parallel_model:
                assert train_steps(task, parallel_model, parallel_model, next(baseline_flags)).accepted
            else:
                eval_dataset = split_row({"id": 1})
                assert train_task(task, model, args, split_row=split_row, eval_dataset=eval_dataset).accepted
        if client.client:
            print(f"sessions: {client.client.get_statistics().session_count}, tokens: {sum(token_counts)}.")
        assert list_gloo_threads() - initial_threads
    wait_until(lambda: not list_gloo_threads() - initial_threads)
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
