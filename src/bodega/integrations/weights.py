"""Moves weights between a PyTorch model and the cluster."""

from collections.abc import Collection, Mapping
from concurrent.futures import Future
from typing import Literal, TypeAlias, overload

import torch

from bodega.client.parameter_set import ParameterSet
from bodega.client.task import Task
from bodega.client.task_state import SubmitResult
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
    list_trainable_parameters,
    list_wrapped_tensors,
    view_as_tensor,
)
from bodega.integrations.task_account import get_records, record_loaded_model
from bodega.integrations.wrappers import check_rank_count
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import Tensors

Submission: TypeAlias = SubmitResult | Future[SubmitResult] | None


def load_weights(task: AnyTask, model: torch.nn.Module) -> None:
    """Set `model` to the task's model version. Call this at the start of every task.

    Another call for the model that is being trained makes the task's records untrained again.
    """
    task = as_distributed_task(task)
    check_rank_count(model, task.ranks.count)

    def copy_weights(task: Task) -> tuple[list[str], Mapping[str, str]]:
        arrays = task.load_model()
        for name, tensor in _match_tensors(model, arrays).items():
            tensor.copy_(view_as_tensor(arrays[name]))
        return list(arrays), task.model_metadata

    with torch.no_grad():
        names, metadata = task.call_task(copy_weights)
        record_loaded_model(task, model)
        tensors = _list_tensors_as_named(model, names)

        def check_model() -> None:
            _check_names(tensors, names)
            check_fingerprint(model, tensors, names, metadata)

        task.ranks.call_on_all(check_model)
        for name in names:
            task.ranks.broadcast_tensor(tensors[name])


@overload
def submit_weights(task: AnyTask, model: torch.nn.Module, *, wait: Literal[True] = True) -> SubmitResult: ...
@overload
def submit_weights(task: AnyTask, model: torch.nn.Module, *, wait: bool) -> Submission: ...
def submit_weights(task: AnyTask, model: torch.nn.Module, *, wait: bool = True) -> Submission:
    """Submit the change of `model` since `load_weights`.

    With `wait=False` the upload overlaps the next task, and the result is the future of
    `Task.submit_in_background`, or None on ranks other than 0. That saves the transfers' time, but is off
    by default because the update is staler, which costs loss at equal records. Use it when time, rather
    than data, limits the run (journal/overlapped-transfers.md).
    """
    task = as_distributed_task(task)
    check_rank_count(model, task.ranks.count)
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
        if task.model_version is None:
            raise InputError(f"load_weights was not called before task {task.update_id} was trained")
        delta = task.load_model()
        tensors = _match_tensors(model, delta)
        for name, array in delta.items():
            initial = view_as_tensor(array)
            torch.sub(tensors[name].detach().cpu(), initial, out=initial)
        buffer_names = {name for name, tensor in tensors.items() if is_buffer(tensor)}
        _check_steps(task, model, any(delta[name].any() for name in delta.keys() - buffer_names))
        values = {name: convert_to_array(tensors[name]) for name in buffer_names}
        if wait:
            return task.submit(delta, buffer_names=buffer_names, buffer_values=values)
        future = task.submit_in_background(delta, buffer_names=buffer_names, buffer_values=values)
        return None

    return task.call_task(submit_delta) or future


def _check_steps(task: Task, model: torch.nn.Module, has_changed: bool) -> None:
    """Raise InputError unless `model` has the steps of exactly the task's trained records."""
    if not get_records(task).is_sealed:
        get_records(task).restore_training()
    if has_changed and not task.record_count and task.wait_for_lease():
        raise InputError(
            f"the weights changed during task {task.update_id}, but no record is marked as trained; "
            "use iter_steps to its end, or call TaskDataset.mark_trained after each optimizer step"
        )
    if (records := get_records(task)).is_sealed:
        return
    records.steps.observe_weights()
    if not has_changed and records.steps.has_changed_weights():
        raise InputError(
            f"the model still has the initial weights of task {task.update_id}, although optimizer steps "
            f"have trained {task.record_count} records; submit the model whose parameters the optimizer has"
        )
    records.steps.check_steps(ParameterSet(list_trainable_parameters(model)))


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
