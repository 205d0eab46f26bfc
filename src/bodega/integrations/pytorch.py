"""PyTorch: a loop that counts a record at its optimizer step, and the rest of the public interface."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch.utils.data import DataLoader, Dataset, default_collate

from bodega.client.parameter_set import list_parameters
from bodega.client.task import check_positive_integer
from bodega.integrations.collation import CollatedBatch, collate_batch
from bodega.integrations.distributed import DistributedClient
from bodega.integrations.initial_model import save_initial_model
from bodega.integrations.step_tracker import StepTracker
from bodega.integrations.task_dataset import TaskDataset
from bodega.integrations.token_counts import TokenCounter, count_batch_tokens
from bodega.integrations.weights import load_weights, submit_weights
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
    count_tokens: TokenCounter = count_batch_tokens,
    **loader_options: Any,
) -> Iterator[list[Any]]:
    """Yield the batches of each optimizer step as a list, with the gradients cleared.

    The loop body computes the gradient of every batch in the list and calls `optimizer.step()` at most
    once. That call marks their records as trained; all other records go to a later task. `optimizer` must
    be new, because momentum would carry one task's records into the next update. `loader_options` are
    passed to DataLoader. `drop_last` is ignored if it would drop every record. The last steps have the
    remaining windows of partly trained records, even after the task is stopped. With a `batch_sampler`,
    `batch_size` applies only to those steps, and `drop_last` is ignored.

    `count_tokens` returns the number of tokens in a batch, or None. A `mean` run weights the update by them.
    """
    check_positive_integer("batch_size", batch_size)
    check_positive_integer("accumulation_steps", accumulation_steps)
    sampling = {name: loader_options.pop(name) for name in _SAMPLING_OPTIONS if name in loader_options}
    if dataset.ranks.count > 1 and sampling.keys() - {"shuffle"}:
        raise InputError(
            "iter_steps deals the records to the ranks itself; pass shuffle instead of a sampler"
        )
    tracker = StepTracker(dataset.task, optimizer)

    def iter_pass(
        indexes: Sequence[int], sampling: dict[str, Any], can_start_step: Callable[[], bool]
    ) -> Iterator[list[Any]]:
        loader = DataLoader(
            _IndexedDataset(dataset), collate_fn=_IndexedCollator(collate_fn), **sampling, **loader_options
        )
        indexed_batches = iter(loader)
        with dataset.ignore_padding(len(indexes), list_parameters(optimizer)):
            while (step := list(itertools.islice(indexed_batches, accumulation_steps))) and can_start_step():
                dataset.reject_items([index for batch in step for index in batch.rejected_indexes])
                dataset.defer_items([index for batch in step for index in batch.unused_indexes])
                # DDP needs the same number of batches on every rank.
                if step := [batch for batch in step if batch.data is not None or dataset.ranks.count > 1]:
                    with tracker.track_step(dataset, step, count_tokens) as batches:
                        yield batches

    def plan_batches(indexes: Sequence[int], drop_last: bool) -> dict[str, Any]:
        batches = dataset.plan_rank_batches(indexes, batch_size, shuffle=shuffle, drop_last=drop_last)
        return {"batch_sampler": batches}

    if not dataset:
        return
    all_indexes, shuffle = range(len(dataset)), bool(sampling.get("shuffle"))
    if dataset.ranks.count > 1:
        sampling = plan_batches(all_indexes, drop_last)
    elif sampling.get("batch_sampler") is None:
        sampling |= {"batch_size": batch_size, "drop_last": drop_last and len(dataset) >= batch_size}
    yield from iter_pass(all_indexes, sampling, lambda: dataset.can_start_step)
    for indexes in dataset.iter_completion_passes():
        yield from iter_pass(indexes, plan_batches(indexes, drop_last=False), dataset.wait_for_lease)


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

    def __call__(self, pairs: list[tuple[int, Any]]) -> CollatedBatch:
        return collate_batch(self._collate_items, [item for _, item in pairs], [index for index, _ in pairs])
