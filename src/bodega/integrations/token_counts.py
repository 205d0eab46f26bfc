"""Counts the tokens of a collated batch, by which a `mean` run weights an update."""

from collections.abc import Callable, Mapping
from typing import Any, TypeAlias

import numpy as np
import torch

from bodega.integrations.batch_fields import find_field, find_tokens

TokenCounter: TypeAlias = Callable[[Any], int | None]

_IGNORED_LABEL = -100


def count_batch_tokens(batch: Any) -> int | None:
    """Return None unless the batch has token ids. Padding counts unless a mask or the labels reveal it."""
    if isinstance(batch, Mapping):
        ids, mask, labels = map(batch.get, ("input_ids", "attention_mask", "labels"))
    else:
        ids, mask, labels = batch[0] if isinstance(batch, list | tuple) and batch else batch, None, None
    if not (isinstance(ids, torch.Tensor) and ids.ndim >= 2 and ids.dtype in (torch.int32, torch.int64)):
        return None
    if isinstance(mask, torch.Tensor) and mask.shape == ids.shape:
        return int(mask.count_nonzero())
    if isinstance(labels, torch.Tensor) and labels.shape == ids.shape:
        return int((labels != _IGNORED_LABEL).sum())
    return ids.numel()


def count_unpadded_tokens(batch: Any) -> int | None:
    """Return None unless the batch has token ids. Padding counts unless an `attention_mask` excludes it."""
    if (ids := find_tokens(batch)) is None or ids.ndim < 2:
        return None
    mask = find_field(batch, "attention_mask", ids.shape)
    return int(ids.size if mask is None else np.count_nonzero(mask))


def sum_token_counts(counts: list[int | None]) -> int | None:
    known_counts = [int(count) for count in counts if count is not None]
    return sum(known_counts) if known_counts else None
