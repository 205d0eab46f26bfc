"""Moves weights between a PyTorch model and the cluster."""

import os
from collections.abc import Mapping
from typing import Any

import numpy as np
import numpy.typing as npt
import safetensors.torch
import torch

from bodega.client.task import Task
from bodega.client.task_state import SubmitResult
from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.fingerprint import check_fingerprint, create_fingerprint, hash_tensors
from bodega.integrations.model_check import check_tensor_names
from bodega.protocol.errors import InputError


def save_initial_model(model: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Write the file for `bodega init --model`: the tensors that training changes, and a fingerprint."""
    model = _unwrap_model(model)
    tensors = _get_shared_tensors(model)
    copies = {
        name: tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
        for name, tensor in tensors.items()
    }
    safetensors.torch.save_file(copies, os.fspath(path), create_fingerprint(model, tensors))


def load_weights(task: AnyTask, model: torch.nn.Module) -> None:
    """Set `model` to the task's model version. Call this at the start of every task."""
    model, task = _unwrap_model(model), as_distributed_task(task)
    tensors = _get_shared_tensors(model)

    def copy_weights(task: Task) -> Mapping[str, str]:
        for name, array in _load_matching_arrays(task, tensors).items():
            tensors[name].copy_(_view_array(array))
        return task.model_metadata

    with torch.no_grad():
        check_fingerprint(model, tensors, task.call_task(copy_weights))
        for tensor in tensors.values():
            task.ranks.broadcast_tensor(tensor)


def submit_weights(task: AnyTask, model: torch.nn.Module) -> SubmitResult:
    """Submit the change of `model` since `load_weights`."""
    model, task = _unwrap_model(model), as_distributed_task(task)
    tensors = _get_shared_tensors(model)
    parameters = {name: tensor for name, tensor in model.named_parameters() if tensor.requires_grad}
    if task.ranks.count > 1 and len(set(task.ranks.gather_values(hash_tensors(parameters)))) > 1:
        raise InputError(
            f"the ranks have different weights after task {task.update_id}, so those of rank 0 lack the "
            "others' records; train through DistributedDataParallel"
        )

    def submit_delta(task: Task) -> SubmitResult:
        if task.model_version is None:
            raise InputError(f"load_weights was not called before task {task.update_id} was trained")
        delta = _load_matching_arrays(task, tensors)
        for name, array in delta.items():
            initial = _view_array(array)
            torch.sub(tensors[name].detach().cpu(), initial, out=initial)
        if not task.record_count and any(delta[name].any() for name in parameters) and task.wait_for_lease():
            raise InputError(
                f"the weights changed during task {task.update_id}, but no record is marked as trained; "
                "use iter_steps to its end, or call TaskDataset.mark_trained after each optimizer step"
            )
        return task.submit(delta, buffer_names=tensors.keys() - parameters.keys())

    return task.call_task(submit_delta)


def _unwrap_model(model: torch.nn.Module) -> torch.nn.Module:
    """The wrapper is local to a member, and would put a prefix on every name."""
    return model.module if isinstance(model, torch.nn.parallel.DistributedDataParallel) else model


def _get_shared_tensors(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Return the trainable parameters, and the persistent numeric buffers of the modules that own them."""
    tensors: dict[str, torch.Tensor] = {
        name: parameter for name, parameter in model.named_parameters() if parameter.requires_grad
    }
    module_names = {name.rpartition(".")[0] for name in tensors}
    persistent_names = model.state_dict().keys()
    for name, buffer in model.named_buffers():
        if (
            name.rpartition(".")[0] in module_names
            and name in persistent_names
            and buffer.dtype != torch.bool
        ):
            tensors[name] = buffer
    return tensors


def _view_array(array: npt.NDArray[Any]) -> torch.Tensor:
    if array.dtype.name == "bfloat16":  # PyTorch does not know this extension type of NumPy.
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)


def _load_matching_arrays(task: Task, tensors: dict[str, torch.Tensor]) -> dict[str, npt.NDArray[Any]]:
    arrays = task.load_model()
    check_tensor_names("the PyTorch model's trainable tensors", tensors, arrays)
    for name, tensor in tensors.items():
        weights = _view_array(arrays[name])
        if (tensor.shape, tensor.dtype) != (weights.shape, weights.dtype):
            raise InputError(
                f"tensor {name!r} has shape {tuple(tensor.shape)} and {tensor.dtype}, but the cluster's "
                f"model has shape {tuple(weights.shape)} and {weights.dtype}"
            )
    return arrays
