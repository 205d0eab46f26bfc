"""Keeps the loss of each optimizer step on its device, and refuses a task that has diverged."""

import weakref
from collections.abc import Sequence

import numpy as np
import torch

from bodega.integrations.batch_fields import has_float_tensor
from bodega.integrations.collation import CollatedBatch
from bodega.integrations.distributed import Ranks
from bodega.integrations.divergence import find_divergence
from bodega.protocol.errors import InputError

# By model, the median magnitude of the losses in its last task that was not refused.
_previous_losses: weakref.WeakKeyDictionary[torch.nn.Module, float] = weakref.WeakKeyDictionary()


class StepLosses:
    """The losses of one attempt on this rank. With `is_summed`, each is a sum over tokens or items."""

    def __init__(self, *, is_summed: bool = False) -> None:
        self._is_summed = is_summed
        self._losses: list[torch.Tensor] = []
        self._sizes: list[int] = []
        self._term_counts: list[int] = []

    def add_step(self, batches: Sequence[CollatedBatch], loss: torch.Tensor) -> None:
        """The mean of `loss` over the ranks is the step's loss. A step that a GradScaler skips counts too."""
        self._losses.append(loss.detach().reshape(()).to(torch.float32, copy=True))
        self._sizes.append(size := sum(batch.token_count or len(batch.indexes) for batch in batches))
        # A float beside the tokens may be a regression target, whose loss has one term per item.
        has_floats = any(has_float_tensor(batch.data) for batch in batches)
        self._term_counts.append(sum(len(batch.indexes) for batch in batches) if has_floats else size)

    def check_divergence(self, model: torch.nn.Module, ranks: Ranks) -> None:
        """Raise InputError on every rank if the training has diverged. It reads the device once."""
        own_losses = torch.stack(self._losses).tolist() if self._losses else []
        rank_values = ranks.gather_values((own_losses, self._sizes, self._term_counts))
        with np.errstate(invalid="ignore"):  # The ranks may have infinities of both signs.
            losses, sizes, term_counts = np.array(rank_values, np.float64).sum(axis=0)
        losses /= ranks.count * (sizes if self._is_summed else 1)
        if divergence := find_divergence(losses, sizes, term_counts, _previous_losses.get(model, 0.0)):
            raise InputError(
                f"the training has diverged: its loss{' per token or item' if self._is_summed else ''} rose "
                f"from {divergence.initial_loss:.3g} to a median of {divergence.final_loss:.3g} in the last "
                f"{divergence.final_step_count} of {len(losses)} steps. The update is not submitted, and its "
                "records stay untrained. Lower the learning rate, or add a warmup or gradient clipping; if "
                "the loss is meant to rise, pass allow_rising_loss=True"
            )
        if (finite_losses := losses[np.isfinite(losses)]).size:
            _previous_losses[model] = float(np.median(np.abs(finite_losses)))
