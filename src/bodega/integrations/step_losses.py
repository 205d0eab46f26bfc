"""Keeps the loss of each optimizer step on its device, and refuses a task that has diverged."""

import math
import weakref
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from bodega.integrations.batch_fields import has_float_tensor
from bodega.integrations.collation import CollatedBatch
from bodega.integrations.distributed import Ranks
from bodega.integrations.divergence import compute_replay_limit, find_divergence
from bodega.integrations.loss_replay import LossReplay
from bodega.protocol.errors import InputError

# By model, the median magnitude of the losses in its last task that was not refused.
_previous_losses: weakref.WeakKeyDictionary[torch.nn.Module, float] = weakref.WeakKeyDictionary()


class StepLosses:
    """The losses of one attempt on this rank. With `is_summed`, each is a sum over tokens or items."""

    def __init__(self, *, has_scaler: bool, is_summed: bool = False) -> None:
        self._has_scaler = has_scaler
        self._replay: LossReplay | None = None
        self._is_summed = is_summed
        self._losses: list[torch.Tensor] = []
        self._sizes: list[int] = []
        self._term_counts: list[int] = []

    def compute_loss(
        self, model: torch.nn.Module, function: Callable[[Any], Any], data: Any, batch: CollatedBatch
    ) -> Any:
        """Return `function(data)`, a loss or a mapping with one. The first call is repeated later."""
        if self._replay is not None:
            return function(data)
        self._first_size = 0 if batch.is_filler else batch.token_count or len(batch.indexes)
        self._first_term_count = len(batch.indexes) if _has_item_targets(batch) else self._first_size
        self._replay = LossReplay(model, lambda data: _get_loss(function(data)), data)
        result = function(data)
        loss = _get_loss(result)  # The connector refuses any other value than a tensor.
        self._first_loss: Any = loss.detach().float().mean() if isinstance(loss, torch.Tensor) else math.nan
        return result

    def discard_replay(self) -> None:
        """Release the first batch and the loss function, which may refer to the optimizer's state."""
        self._replay = None

    def add_step(self, batches: Sequence[CollatedBatch], loss: torch.Tensor) -> None:
        """The mean of `loss` over the ranks is the step's loss. A step that a GradScaler skips counts too."""
        self._losses.append(loss.detach().reshape(()).to(torch.float32, copy=True))
        self._sizes.append(size := sum(batch.token_count or len(batch.indexes) for batch in batches))
        # A float beside the tokens may be a regression target, whose loss has one term per item.
        has_floats = any(has_float_tensor(batch.data) for batch in batches)
        self._term_counts.append(sum(len(batch.indexes) for batch in batches) if has_floats else size)

    def check_divergence(self, model: torch.nn.Module, ranks: Ranks) -> None:
        """Raise InputError on every rank if the training has diverged. It reads the device."""
        own_losses = torch.stack(self._losses).tolist() if self._losses else []
        rank_values = ranks.gather_values((own_losses, self._sizes, self._term_counts))
        with np.errstate(invalid="ignore"):  # The ranks may have infinities of both signs.
            losses, sizes, term_counts = np.array(rank_values, np.float64).sum(axis=0)
        losses /= ranks.count * (sizes if self._is_summed else 1)
        if divergence := find_divergence(losses, sizes, term_counts, _previous_losses.get(model, 0.0)):
            raise self._create_error(
                f"{divergence.initial_loss:.3g} to a median of {divergence.final_loss:.3g} in the last "
                f"{divergence.final_step_count} of {len(losses)} steps"
            )
        if self._replay is not None and self._losses:
            self._check_replay(self._replay, ranks, _previous_losses.get(model, 0.0))
        if (finite_losses := losses[np.isfinite(losses)]).size:
            _previous_losses[model] = float(np.median(np.abs(finite_losses)))

    def _check_replay(self, replay: LossReplay, ranks: Ranks, previous_loss: float) -> None:
        initial_loss, final_loss = float(self._first_loss), replay.compute_final_loss()
        row = None
        # With a GradScaler, a forward pass may overflow in correct training.
        has_final_loss = final_loss is not None and (math.isfinite(final_loss) or not self._has_scaler)
        if has_final_loss and self._first_size and math.isfinite(initial_loss):
            row = (initial_loss, final_loss, self._first_size, self._first_term_count)
        if not (rows := list(filter(None, ranks.gather_values(row)))):
            return
        *losses, sizes, term_counts = np.array(rows, np.float64).T
        initial_mean, final_mean = np.average(np.array(losses) / (sizes if self._is_summed else 1), 1, sizes)
        if not final_mean <= compute_replay_limit(initial_mean, term_counts.sum(), previous_loss):
            raise self._create_error(f"{initial_mean:.3g} to {final_mean:.3g} on the task's first batch")

    def _create_error(self, change: str) -> InputError:
        return InputError(
            f"the training has diverged: its loss{' per token or item' if self._is_summed else ''} rose from "
            f"{change}. The update is not submitted, and its records stay untrained. Lower the learning "
            "rate, or add a warmup or gradient clipping; if the loss is meant to rise, pass "
            "allow_rising_loss=True"
        )


def _get_loss(result: Any) -> Any:
    return result.get("loss") if isinstance(result, Mapping) else result


def _has_item_targets(batch: CollatedBatch) -> bool:
    """Return whether the loss may have one term per item, as in the classification of texts."""
    fields = list(batch.data.values()) if isinstance(batch.data, Mapping) else batch.data
    return has_float_tensor(batch.data) or (
        isinstance(fields, list | tuple)
        and any(isinstance(field, torch.Tensor) and field.numel() == len(batch.indexes) for field in fields)
    )
