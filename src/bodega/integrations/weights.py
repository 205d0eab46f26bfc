"""Moves weights between a PyTorch model and the cluster."""

import contextlib
from collections.abc import Collection, Mapping
from concurrent.futures import Future
from typing import Literal, TypeAlias, overload

import torch

from bodega.client.task import Task
from bodega.client.training.task_state import SubmitResult
from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.fingerprint import check_fingerprint, check_frozen_tensors
from bodega.integrations.model_check import check_tensor_names
from bodega.integrations.model_tensors import (
    COMPILED_PREFIX,
    NamedTensors,
    convert_to_array,
    hash_tensors,
    is_buffer,
    list_tensors,
    list_tensors_by_path,
    list_wrapped_tensors,
    view_as_tensor,
)
from bodega.integrations.task_account import get_account, get_records
from bodega.integrations.wrappers import check_rank_count
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import Tensors

Submission: TypeAlias = SubmitResult | Future[SubmitResult] | None


def load_weights(task: AnyTask, model: torch.nn.Module) -> None:
    """Set `model` to the task's model version. Call this at the start of every task.

    Another call for the model that is being trained makes the task's records untrained again. Loading a
    reference model changes no mark.
    """
    _load_model(task, model, starts_attempt=False)


def start_attempt(task: AnyTask, model: torch.nn.Module) -> None:
    """Like `load_weights`, and make the task's records untrained whichever model has trained them."""
    _load_model(task, model, starts_attempt=True)


def edit_weights(task: AnyTask, model: torch.nn.Module) -> contextlib.AbstractContextManager[None]:
    """Allow `load_state_dict`, and writes to all parameters of `model`, within this context.

    The caller states that the weights then have the training of exactly the records that the task marks.
    """
    return get_account(task).allow_overwrite(model)


def _load_model(task: AnyTask, model: torch.nn.Module, starts_attempt: bool) -> None:
    task = as_distributed_task(task)
    check_rank_count(model, task.ranks.count)
    copies: list[tuple[torch.Tensor, torch.Tensor]] = []  # On rank 0, each tensor and its new value.

    def fetch_weights(task: Task) -> tuple[list[str], Mapping[str, str]]:
        arrays = task.load_model(as_reference=True)
        for name, tensor in _match_tensors(model, arrays).items():
            copies.append((tensor, view_as_tensor(arrays[name])))
        return list(arrays), task.model_metadata

    with torch.no_grad():
        names, metadata = task.call_task(fetch_weights)
        get_account(task).record_load(task, model, starts_attempt)
        model.zero_grad()  # Gradients that no step has applied belong to records that are not trained.
        for tensor, value in copies:
            tensor.copy_(value)
        tensors = _list_tensors_as_named(model, names)

        def check_model() -> None:
            _check_names(tensors, names)
            check_fingerprint(model, tensors, names, metadata)

        task.ranks.call_on_all(check_model)
        for name in names:
            task.ranks.broadcast_tensor(tensors[name])
    # DDP's constructor writes every parameter, and may run after the load.
    if task.local_task is not None and not (
        torch.distributed.is_available() and torch.distributed.is_initialized()
    ):
        get_records(task.local_task).steps.record_versions(tensors.values())


@overload
def submit_weights(
    task: AnyTask, model: torch.nn.Module, *, wait: Literal[True] = True, allow_unchanged: bool = False
) -> SubmitResult: ...
@overload
def submit_weights(
    task: AnyTask, model: torch.nn.Module, *, wait: bool, allow_unchanged: bool = False
) -> Submission: ...
def submit_weights(
    task: AnyTask, model: torch.nn.Module, *, wait: bool = True, allow_unchanged: bool = False
) -> Submission:
    """Submit the change of `model` since `load_weights`, which must have loaded this very model object.

    `allow_unchanged` states that the marked records are trained even if no optimizer has stepped the model
    and its weights are the initial ones.

    With `wait=False` the upload overlaps the next task, and the result is the future of
    `Task.submit_in_background`, or None on ranks other than 0. That saves the transfers' time, but is off
    by default because the update is staler, which costs loss at equal records. Use it when time, rather
    than data, limits the run (journal/overlapped-transfers.md).
    """
    task = as_distributed_task(task)
    check_rank_count(model, task.ranks.count)
    account = get_account(task)
    task.ranks.call_on_all(account.finish_loops)
    task.ranks.call_on_all(lambda: account.check_model(model))
    if task.ranks.count > 1:
        parameters = {name: tensor for name, tensor in list_tensors(model).items() if tensor.requires_grad}
        if len(set(task.ranks.gather_values(hash_tensors(parameters)))) > 1:
            raise InputError(
                f"the ranks have different weights after task {task.update_id}, so those of rank 0 lack the "
                "others' records; train through DistributedDataParallel"
            )

    task.ranks.call_on_all(lambda: check_frozen_tensors(model))
    future = None

    def submit_delta(task: Task) -> SubmitResult | None:
        nonlocal future
        delta, records = task.load_model(as_reference=True), get_records(task)
        tensors = _match_tensors(model, delta)
        for name, array in delta.items():
            _replace_with_difference(view_as_tensor(array), tensors[name].detach())
        values = {name: convert_to_array(tensor) for name, tensor in tensors.items() if is_buffer(tensor)}
        if not task.record_count:
            _check_unchanged(task, delta, values)
        records.ignore_reloads()
        is_stepped = not records.steps.parameter_ids.isdisjoint(map(id, tensors.values()))
        submit = task.submit if wait else task.submit_in_background
        result = submit(
            delta,
            buffer_names=set(values),
            buffer_values=values,
            allow_unchanged=allow_unchanged or is_stepped,
        )
        if isinstance(result, SubmitResult):
            return result
        future = result
        return None

    return task.call_task(submit_delta) or future


def _replace_with_difference(initial: torch.Tensor, trained: torch.Tensor) -> None:
    """Subtract on the device of `trained`, which needs memory there for one tensor at a time."""
    difference = initial.to(trained.device)
    initial.copy_(torch.sub(trained, difference, out=difference))


def _check_unchanged(task: Task, delta: Tensors, buffer_names: Collection[str]) -> None:
    if any(delta[name].any() for name in delta.keys() - buffer_names) and task.wait_for_lease():
        raise InputError(
            f"the weights changed during task {task.update_id}, but no record is marked as trained since "
            "load_weights; use iter_steps to its end, or call TaskDataset.mark_trained after each optimizer "
            "step"
        )


def _list_tensors_as_named(model: torch.nn.Module, run_names: Collection[str]) -> NamedTensors:
    if any(COMPILED_PREFIX in name for name in run_names):  # Release 0.2.0 removed only DDP's prefix.
        is_parallel = isinstance(model, torch.nn.parallel.DistributedDataParallel)
        return list_wrapped_tensors(model.get_submodule("module") if is_parallel else model)
    tensors, by_path = list_tensors(model), list_tensors_by_path(model)
    return by_path if tensors.keys() & run_names < by_path.keys() & run_names else tensors


def _check_names(tensors: NamedTensors, run_names: Collection[str]) -> None:
    """The run decides which buffers and frozen parameters are exchanged."""
    trainable_names = {name for name, tensor in tensors.items() if tensor.requires_grad}
    check_tensor_names(
        "the PyTorch model's trainable tensors", trainable_names | (tensors.keys() & run_names), run_names
    )


def _match_tensors(model: torch.nn.Module, arrays: Tensors) -> NamedTensors:
    """Return the model's tensor for each array of the run's model."""
    tensors = _list_tensors_as_named(model, arrays)
    _check_names(tensors, arrays)
    for name, array in arrays.items():
        tensor, weights = tensors[name], view_as_tensor(array)
        if (tensor.shape, tensor.dtype) != (weights.shape, weights.dtype):
            raise InputError(
                f"tensor {name!r} has shape {tuple(tensor.shape)} and {tensor.dtype}, but the cluster's "
                f"model has shape {tuple(weights.shape)} and {weights.dtype}"
            )
    return {name: tensors[name] for name in arrays}
