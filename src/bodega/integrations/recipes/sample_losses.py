"""Compares the losses of a sample of a task's sequences before and after its training.

Only the recipe trainer can afford the additional forward passes, because it runs no code of the member's and
has a single rank. benchmarks/aggregation_quality/diverged_recipes.py measures the rule.
"""

from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray

from bodega.integrations.batches.batch_fields import IGNORED_LABEL, move_to_device
from bodega.integrations.batches.collation import PaddingCollator

_Sample: TypeAlias = Sequence[Mapping[str, list[int]]]

_SAMPLE_SIZE = 16
_MAX_LOSS_RISE = 0.5  # In nats per token.
# Correct training shifts the probabilities of class labels, so n labels may rise by a further this / n.
_SHORT_SEQUENCE_RISE = 3.0


def select_sample(sequences: Any) -> list[Any]:
    """Return up to `_SAMPLE_SIZE` evenly spaced items of a list or dataset."""
    sample_size = min(len(sequences), _SAMPLE_SIZE)
    return [sequences[index * len(sequences) // sample_size] for index in range(sample_size)]


def measure_losses(model: Any, sample: _Sample, batch_size: int = 1) -> NDArray[np.float64]:
    """Return each sequence's mean cross-entropy without dropout. It leaves `model` in training mode.

    Sequences of similar lengths share a batch, and the device is read once.
    """
    order = sorted(range(len(sample)), key=lambda index: len(sample[index]["input_ids"]))
    losses: list[torch.Tensor] = []
    model.eval()
    try:
        with torch.no_grad():
            for start in range(0, len(order), batch_size):
                items = [sample[index] for index in order[start : start + batch_size]]
                batch = move_to_device(PaddingCollator()(items), model.device)
                # No token attends to the padding after it, and Transformers reads a mask on the host.
                logits = model(input_ids=batch["input_ids"], use_cache=False).logits
                losses += (
                    torch.nn.functional.cross_entropy(
                        row[:-1].float(), labels[1:], ignore_index=IGNORED_LABEL
                    )
                    for row, labels in zip(logits, batch["labels"], strict=True)
                )
        return np.array(torch.stack(losses).tolist() if losses else [])[np.argsort(order)]
    finally:
        model.train()


def has_loss_risen(
    sample: _Sample, initial_losses: NDArray[np.float64], final_losses: NDArray[np.float64]
) -> bool:
    """Correct training may trade some sequences for others, so the mean and 3 of 4 sequences must rise."""
    rises = np.where(np.isnan(final_losses), np.inf, final_losses) - initial_losses
    label_counts = np.array([np.not_equal(item["labels"][1:], IGNORED_LABEL).sum() for item in sample])
    excesses = rises - _MAX_LOSS_RISE - _SHORT_SEQUENCE_RISE / label_counts
    return bool(sample and excesses.mean() > 0 and np.mean(excesses > 0) >= 0.75)
