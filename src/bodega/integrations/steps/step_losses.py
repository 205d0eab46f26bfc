"""Keeps each step's loss on its device, reports their mean, and refuses a task that has diverged."""

import weakref
from collections.abc import Sequence

import numpy as np
import torch

from bodega.integrations.batches.batch_fields import has_regression_target
from bodega.integrations.batches.collation import CollatedBatch
from bodega.integrations.parallel.distributed import DistributedTask
from bodega.integrations.steps.divergence import find_divergence
from bodega.protocol.errors import InputError

# By model, the median magnitude of the losses in its last task that was not refused.
_previous_losses: weakref.WeakKeyDictionary[torch.nn.Module, float] = weakref.WeakKeyDictionary()


class StepLosses:
    """The losses of one attempt on this rank. With `is_summed`, each is a sum over tokens or items."""

    def __init__(self, *, is_summed: bool = False) -> None:
        self.allow_rising_loss = False  # The option of `iter_steps`, for `submit_weights`.
        self._is_summed = is_summed
        # The loss, the size, the term count, and whether the terms are tokens.
        self._steps: list[tuple[torch.Tensor | None, int, int, bool]] = []

    def add_step(self, batches: Sequence[CollatedBatch], loss: torch.Tensor | None) -> None:
        """The mean of `loss` over the ranks is the step's loss. A step that a GradScaler skips counts too.

        A step whose `loss` is None on any rank is ignored.
        """
        if loss is not None:
            loss = loss.detach().reshape(()).to(torch.float32, copy=True)
        size = sum(batch.token_count or len(batch.indexes) for batch in batches)
        has_targets = any(has_regression_target(batch.data, len(batch.indexes)) for batch in batches)
        item_count = sum(len(batch.indexes) for batch in batches)
        term_count = item_count if has_targets else size
        self._steps.append((loss, size, term_count, term_count > item_count))

    def finish_attempt(
        self,
        task: DistributedTask,
        model: torch.nn.Module,
        allow_rising_loss: bool,
        *,
        is_shuffled: bool = False,
    ) -> None:
        """Give `task` the mean loss, unless the member has called `add_loss`. It reads the device once.

        Raise InputError on every rank if the training has diverged. `is_shuffled` permits the statistical
        rule of `find_divergence`, which refuses about one correct task in 10,000.
        """
        ranks = task.ranks
        own_values = np.array([(np.nan, *counts) for _, *counts in self._steps]).reshape(-1, 4).T
        if tensors := {index: loss for index, (loss, *_) in enumerate(self._steps) if loss is not None}:
            own_values[0, list(tensors)] = torch.stack(list(tensors.values())).tolist()
        rank_values = ranks.gather_values(own_values)
        step_count = min(values.shape[1] for values in rank_values)
        with np.errstate(invalid="ignore"):  # The ranks may have infinities of both signs.
            losses, sizes, term_counts, token_flags = np.sum(
                [values[:, :step_count] for values in rank_values], axis=0
            )
        losses /= ranks.count * (sizes if self._is_summed else 1)
        if task.local_task is not None and not task.local_task._state.records.metrics.has_loss:
            for index in np.flatnonzero(np.isfinite(losses)):  # The others are unknown, or have overflowed.
                task.add_loss(losses[index], sizes[index])
        if allow_rising_loss:
            return
        previous_loss, is_token_loss = _previous_losses.get(model, 0.0), bool(token_flags.all())
        divergence = find_divergence(
            losses, sizes, term_counts, previous_loss, is_token_loss=is_token_loss, is_shuffled=is_shuffled
        )
        if divergence:
            raise InputError(
                f"the training has diverged: its loss{' per token or item' if self._is_summed else ''} rose "
                f"from {divergence.initial_loss:.3g} to a median of {divergence.final_loss:.3g} in the last "
                f"{divergence.final_step_count} of {len(losses)} steps. The update is not submitted, and its "
                "records stay untrained. Lower the learning rate, or add a warmup or gradient clipping; if "
                "the loss is meant to rise, pass allow_rising_loss=True"
            )
        if (finite_losses := losses[np.isfinite(losses)]).size:
            _previous_losses[model] = float(np.median(np.abs(finite_losses)))
