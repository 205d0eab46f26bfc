"""PyTorch: a task as a dataset, a loop that counts a record at its optimizer step, and weight transfer."""

import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import safetensors.torch
import torch
from torch.utils.data import DataLoader, Dataset, default_collate

from bodega.client.task import Task, check_positive_integer
from bodega.client.task_state import SubmitResult
from bodega.integrations.model_check import check_tensor_names
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import decode_tensors, encode_tensors

_READ_BATCH_SIZE = 256


class TaskDataset(Dataset[Any]):
    """A map-style dataset of the task's records, in memory. Reading an item never counts as training it.

    An item is `transform(row)`, where `row` is a dict of the record's fields. `transform` runs in the
    DataLoader's workers.
    """

    def __init__(self, task: Task, transform: Callable[[dict[str, Any]], Any] | None = None) -> None:
        self.task = task
        self._transform = transform
        self._rows: list[dict[str, Any]] = []
        self._task_indexes: list[int] = []
        for batch in task.iter_batches(_READ_BATCH_SIZE, auto_mark=False):
            self._rows += batch.rows
            self._task_indexes += batch.task_indexes
        self._trained_indexes: set[int] = set()

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: int) -> Any:
        return self._transform(self._rows[index]) if self._transform else self._rows[index]

    def __getstate__(self) -> dict[str, Any]:
        """Leave out the task, which is of no use to a spawned worker and cannot be pickled."""
        return {name: value for name, value in vars(self).items() if name != "task"}

    @property
    def can_start_step(self) -> bool:
        """False once the lease is uncertain or lost, or the task or its client was stopped."""
        return self.task.is_lease_valid and not self.task.is_over

    def check_untrained(self, indexes: Sequence[int]) -> None:
        """Raise InputError if an optimizer step on these items would train a record a second time."""
        if len(set(indexes) - self._trained_indexes) < len(indexes):
            raise InputError(
                f"a step of task {self.task.update_id} would train a record a second time; "
                "train one epoch, and sample without replacement"
            )

    def mark_trained(self, indexes: Sequence[int]) -> None:
        """State that an optimizer step has applied the gradients of these items."""
        self.task.mark_trained(self._task_indexes[index] for index in indexes)
        self._trained_indexes.update(indexes)


def iter_steps(
    dataset: TaskDataset,
    optimizer: torch.optim.Optimizer,
    *,
    batch_size: int,
    accumulation_steps: int = 1,
    drop_last: bool = False,
    collate_fn: Callable[[list[Any]], Any] = default_collate,
    **loader_options: Any,
) -> Iterator[list[Any]]:
    """Yield the batches of each optimizer step as a list, with the gradients cleared.

    The loop body computes the gradient of every batch in the list and calls `optimizer.step()` at most
    once. That call marks their records as trained; all other records go to a later task. `optimizer` must
    be new, because momentum would carry one task's records into the next update. `loader_options` are
    passed to DataLoader. `drop_last` is ignored if it would drop every record.
    """
    check_positive_integer("batch_size", batch_size)
    check_positive_integer("accumulation_steps", accumulation_steps)
    tracker = _StepTracker(dataset, optimizer)
    if not dataset:
        return
    loader = DataLoader(
        _IndexedDataset(dataset),
        batch_size,
        drop_last=drop_last and len(dataset) >= batch_size,
        collate_fn=_IndexedCollator(collate_fn),
        **loader_options,
    )
    indexed_batches = iter(loader)
    try:
        while (
            step := list(itertools.islice(indexed_batches, accumulation_steps))
        ) and dataset.can_start_step:
            tracker.indexes = [index for indexes, _ in step for index in indexes]
            dataset.check_untrained(tracker.indexes)
            optimizer.zero_grad()
            yield [batch for _, batch in step]
    finally:
        tracker.indexes = []


def save_initial_model(model: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Write the tensors that training changes, as the file for `bodega init --model`."""
    safetensors.torch.save_file(_copy_to_cpu(_get_shared_tensors(model)), os.fspath(path))


def load_weights(task: Task, model: torch.nn.Module) -> None:
    """Set `model` to the task's model version. Call this at the start of every task."""
    tensors = _get_shared_tensors(model)
    with torch.no_grad():
        for name, weights in _load_matching_weights(task, tensors).items():
            tensors[name].copy_(weights)


def submit_weights(task: Task, model: torch.nn.Module) -> SubmitResult:
    """Submit the change of `model` since `load_weights`."""
    if task.model_version is None:
        raise InputError(f"load_weights was not called before task {task.update_id} was trained")
    tensors = _copy_to_cpu(_get_shared_tensors(model))
    initial_tensors = _load_matching_weights(task, tensors)
    delta = {name: tensor - initial_tensors[name] for name, tensor in tensors.items()}
    parameter_names = (name for name, parameter in model.named_parameters() if parameter.requires_grad)
    if not task.record_count and any(delta[name].any() for name in parameter_names):
        raise InputError(
            f"the weights changed during task {task.update_id}, but no record is marked as trained; "
            "use iter_steps, or call TaskDataset.mark_trained after each optimizer step"
        )
    # Unlike Tensor.numpy, the round trip through safetensors supports bfloat16.
    return task.submit(decode_tensors(safetensors.torch.save(delta)))


class _StepTracker:
    """Its hooks are never removed, so that a step outside the loop, or in a later task, is refused."""

    def __init__(self, dataset: TaskDataset, optimizer: torch.optim.Optimizer) -> None:
        self.indexes: list[int] = []  # The items of the step that may run now.
        self._dataset = dataset
        optimizer.register_step_pre_hook(self._check_step)
        optimizer.register_step_post_hook(self._mark_step)

    def _check_step(self, *_: object) -> None:
        if not self.indexes:
            raise InputError(
                f"optimizer.step() was called outside a step of task {self._dataset.task.update_id}; "
                "call it at most once per iteration of iter_steps, and create a new optimizer for each task"
            )

    def _mark_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        # After an overflow, GradScaler calls a fused optimizer with `found_inf` set, and it changes nothing.
        if not getattr(optimizer, "found_inf", False):
            self._dataset.mark_trained(self.indexes)
        self.indexes = []


class _IndexedDataset(Dataset[tuple[int, Any]]):
    def __init__(self, dataset: TaskDataset) -> None:
        self._dataset = dataset

    def __len__(self) -> int:
        return len(self._dataset)

    def __getitem__(self, index: int) -> tuple[int, Any]:
        return int(index), self._dataset[index]


class _IndexedCollator:
    def __init__(self, collate_items: Callable[[list[Any]], Any]) -> None:
        self._collate_items = collate_items

    def __call__(self, pairs: list[tuple[int, Any]]) -> tuple[list[int], Any]:
        return [index for index, _ in pairs], self._collate_items([item for _, item in pairs])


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


def _copy_to_cpu(tensors: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    return {
        name: tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
        for name, tensor in tensors.items()
    }


def _load_matching_weights(task: Task, tensors: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    weights = safetensors.torch.load(encode_tensors(task.load_model()))
    check_tensor_names("the PyTorch model's trainable tensors", tensors, weights)
    for name, tensor in tensors.items():
        if (tensor.shape, tensor.dtype) != (weights[name].shape, weights[name].dtype):
            raise InputError(
                f"tensor {name!r} has shape {tuple(tensor.shape)} and {tensor.dtype}, but the cluster's "
                f"model has shape {tuple(weights[name].shape)} and {weights[name].dtype}"
            )
    return weights
