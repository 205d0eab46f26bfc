"""Counts the tokens of a collated batch, by which a `mean` run weights an update."""

from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np

from bodega.integrations.batches.batch_fields import IGNORED_LABEL, find_field, find_tokens

TokenCounter: TypeAlias = Callable[[Any], int | None]


def count_unpadded_tokens(batch: Any) -> int | None:
    """Return None unless the batch has token ids. Padding counts unless an `attention_mask` excludes it."""
    if (ids := find_tokens(batch)) is None or ids.ndim < 2:
        return None
    mask = find_field(batch, "attention_mask", ids.shape)
    return int(ids.size if mask is None else np.count_nonzero(mask))


def count_labels(batch: Any) -> int | None:
    """Return how many labels a mean loss covers, at least 1, or None unless it has token ids and labels.

    Labels that equal the token ids are for a causal model, which drops the first of each row.
    """
    ids = find_tokens(batch)
    if ids is None or ids.ndim < 2 or (labels := find_field(batch, "labels")) is None:
        return None
    is_labelled = labels != IGNORED_LABEL
    is_causal = labels.shape == ids.shape and np.all(labels == ids, where=is_labelled)
    return max(1, int(np.count_nonzero(is_labelled[..., 1:] if is_causal else is_labelled)))


def sum_token_counts(counts: list[int | None]) -> int | None:
    known_counts = [int(count) for count in counts if count is not None]
    return sum(known_counts) if known_counts else None
