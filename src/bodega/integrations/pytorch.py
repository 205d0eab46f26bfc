"""PyTorch: a loop that counts a record at its optimizer step, and the rest of the public interface."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch.utils.data import DataLoader, Dataset, default_collate

from bodega.client.optimizer_steps import has_learning_rate, is_step_skipped
from bodega.client.task import check_positive_integer
from bodega.integrations.distributed import DistributedClient
from bodega.integrations.task_dataset import TaskDataset
from bodega.integrations.weights import load_weights, save_initial_model, submit_weights
from bodega.protocol.errors import InputError

__all__ = [
    "DistributedClient",
    "TaskDataset",
    "iter_steps",
    "load_weights",
    "save_initial_model",
    "submit_weights",
]

_SAMPLING_OPTIONS = ("shuffle", "sampler", "batch_sampler")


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
    passed to DataLoader. `drop_last` is ignored if it would drop every record. The last steps have the
    remaining windows of partly trained records, even after the task is stopped.
    """
    check_positive_integer("batch_size", batch_size)
    check_positive_integer("accumulation_steps", accumulation_steps)
    sampling = {name: loader_options.pop(name) for name in _SAMPLING_OPTIONS if name in loader_options}
    if dataset.ranks.count > 1 and sampling.keys() - {"shuffle"}:
        raise InputError(
            "iter_steps deals the records to the ranks itself; pass shuffle instead of a sampler"
        )
    # Accelerate's wrapper has no hooks, and calls the step of the optimizer that it wraps.
    while isinstance(wrapped := getattr(optimizer, "optimizer", None), torch.optim.Optimizer):
        optimizer = wrapped
    tracker = _StepTracker(dataset, optimizer)

    def iter_pass(
        indexes: Sequence[int], sampling: dict[str, Any], can_start_step: Callable[[], bool]
    ) -> Iterator[list[Any]]:
        loader = DataLoader(
            _IndexedDataset(dataset), collate_fn=_IndexedCollator(collate_fn), **sampling, **loader_options
        )
        indexed_batches = iter(loader)
        parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
        with dataset.ignore_padding(len(indexes), parameters):
            while (step := list(itertools.islice(indexed_batches, accumulation_steps))) and can_start_step():
                tracker.indexes = [index for batch_indexes, _ in step for index in batch_indexes]
                dataset.check_untrained(tracker.indexes)
                optimizer.zero_grad()
                yield [batch for _, batch in step]

    def plan_batches(indexes: Sequence[int], drop_last: bool) -> dict[str, Any]:
        batches = dataset.plan_rank_batches(indexes, batch_size, shuffle=shuffle, drop_last=drop_last)
        return {"batch_sampler": batches}

    if not dataset:
        return
    all_indexes, shuffle = range(len(dataset)), bool(sampling.get("shuffle"))
    if dataset.ranks.count > 1:
        sampling = plan_batches(all_indexes, drop_last)
    else:
        sampling |= {"batch_size": batch_size, "drop_last": drop_last and len(dataset) >= batch_size}
    try:
        yield from iter_pass(all_indexes, sampling, lambda: dataset.can_start_step)
        for indexes in dataset.iter_completion_passes():
            yield from iter_pass(indexes, plan_batches(indexes, drop_last=False), dataset.wait_for_lease)
    finally:
        tracker.indexes = []


def check_learning_rate(optimizer: torch.optim.Optimizer) -> None:
    if not has_learning_rate(optimizer):
        raise InputError(
            "a step at learning rate 0 would make its records done without changing the model; "
            "start a warmup above 0, and end a decay above 0"
        )


class _StepTracker:
    """Its hooks are never removed, so that a step outside the loop, or in a later task, is refused."""

    def __init__(self, dataset: TaskDataset, optimizer: torch.optim.Optimizer) -> None:
        self.indexes: list[int] = []  # The items of the step that may run now.
        self._dataset = dataset
        optimizer.register_step_pre_hook(self._check_step)
        optimizer.register_step_post_hook(self._mark_step)

    def _check_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        if not self.indexes:
            raise InputError(
                f"optimizer.step() was called outside a step of task {self._dataset.task.update_id}; "
                "call it at most once per iteration of iter_steps, and create a new optimizer for each task"
            )
        check_learning_rate(optimizer)

    def _mark_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        if not is_step_skipped(optimizer):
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
