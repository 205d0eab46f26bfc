"""PyTorch: the public interface, and `iter_steps` for a training loop of the member's own."""

from collections.abc import Generator, Iterable
from typing import Any

import torch

from bodega.integrations.batches.collation import Collator, DeclaredBatch, PackingCollator, PaddingCollator
from bodega.integrations.batches.step_loader import StepLoader
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.batches.token_counts import TokenCounter
from bodega.integrations.model.initial_model import save_initial_model
from bodega.integrations.model.weights import copy_weights, edit_weights, load_weights, submit_weights
from bodega.integrations.own_loop.iteration import StepBatches
from bodega.integrations.own_loop.step_tracker import StepTracker
from bodega.integrations.parallel.distributed import DistributedClient
from bodega.integrations.parallel.sharding import is_sharded
from bodega.integrations.steps.optimizer_step import list_optimizer_parameters
from bodega.integrations.steps.training import StepResult, train_model
from bodega.protocol.errors import InputError

__all__ = [
    "DeclaredBatch",
    "DistributedClient",
    "PackingCollator",
    "PaddingCollator",
    "StepBatches",
    "StepResult",
    "TaskDataset",
    "copy_weights",
    "edit_weights",
    "iter_steps",
    "load_weights",
    "save_initial_model",
    "submit_weights",
    "train_model",
]


def iter_steps(
    dataset: TaskDataset,
    optimizer: torch.optim.Optimizer,
    *,
    batch_size: int,
    accumulation_steps: int = 1,
    shuffle: bool = False,
    sampler: Iterable[int] | None = None,
    batch_sampler: Iterable[Iterable[int]] | None = None,
    drop_last: bool = False,
    collate_fn: Collator | None = None,
    count_tokens: TokenCounter | None = None,
    allow_rising_loss: bool = False,
    **loader_options: Any,
) -> Generator[StepBatches, None, None]:
    """Yield the batches of each optimizer step as a list, with the gradients cleared.

    The loop body runs one backward pass per batch and calls `optimizer.step()` at most once. That call states
    that every item of the batches is trained; for any other loop body, see `StepBatches`. Other records go
    to a later task. `optimizer` must be new, because momentum would carry records into the next update.

    `drop_last` is ignored if it would drop every record. The last steps finish the records that span several
    steps, even after the task is stopped. With a `batch_sampler`, `batch_size` applies only to those steps.
    `count_tokens(batch)` replaces the items' own token counts. `loader_options` are passed to DataLoader.
    If the model returns a "loss" that has diverged, `submit_weights` raises, unless `allow_rising_loss`.
    """
    if bool(shuffle) + (sampler is not None) + (batch_sampler is not None) > 1:
        raise InputError("pass only one of shuffle, sampler and batch_sampler")
    if dataset.ranks.count > 1 and sampler is not None:
        raise InputError(
            "iter_steps assigns the records to the ranks itself; pass shuffle instead of a sampler"
        )
    if any(map(is_sharded, list_optimizer_parameters(optimizer))):
        raise InputError(
            "iter_steps does not support FSDP2, whose gradients it cannot observe; use train_model"
        )
    loader = StepLoader(
        dataset,
        batch_size=batch_size,
        accumulation_steps=accumulation_steps,
        collate_fn=collate_fn,
        count_tokens=count_tokens,
        separates_fillers=True,  # Only a whole iteration's gradients can be set to 0.
        **loader_options,
    )
    tracker = StepTracker(dataset.task, loader, optimizer, allow_rising_loss)
    if not dataset:
        return
    if batch_sampler is None:
        plan = loader.plan_steps(sampler, shuffle=shuffle, drop_last=drop_last)
    else:
        plan = loader.plan_batches(batch_sampler)
    with tracker.track_loop():
        for pass_plan in tracker.overflows.iter_passes(plan, repeats_skipped_plan=False):
            for batches in loader.iter_steps(pass_plan):
                yield tracker.start_iteration(batches)
                tracker.finish_iteration()
                if tracker.has_ended_schedule:
                    return
