"""Norms without masks and huge weights, for the outlier rule (journal/outlier-refusal.md)."""

import math
from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.protocol.stores.buffers import unmap_pages

_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 64, 2**14  # Per tensor.
_TOTAL_SAMPLE_SIZE = 2**21
# A magnitude is omitted if it exceeds both of these. The second keeps the gains of normalization layers.
_MAX_MEDIAN_RATIO = 32.0
MIN_CUTOFF = 2.0
_MAX_MAPPED_BYTES = 64 * 2**20


def estimate_trimmed_norm(tensors: Collection[NDArray[Any]]) -> float:
    """Return the L2 norm without the huge values, and with each constant counted for at most one row.

    A *constant* repeats within a tensor that lacks its negation, unlike a level of quantized weights.
    """
    sample_size = min(max(_TOTAL_SAMPLE_SIZE // max(1, len(tensors)), _MIN_SAMPLE_SIZE), _MAX_SAMPLE_SIZE)
    histograms = [_sample_histogram(tensor, sample_size) for tensor in tensors if tensor.size]
    if not histograms:
        return 0.0
    magnitudes, counts, median_weights = map(np.concatenate, zip(*histograms, strict=True))
    median = np.quantile(magnitudes, 0.5, weights=median_weights, method="inverted_cdf")
    is_kept = magnitudes <= max(_MAX_MEDIAN_RATIO * float(median), MIN_CUTOFF)
    return math.sqrt(np.square(magnitudes[is_kept]) @ counts[is_kept])


def _read_values(tensor: NDArray[Any], sorted_indexes: NDArray[Any]) -> NDArray[Any]:
    """Linux maps the neighbours of each page too, so a mapped file is unmapped after each part."""
    parts = []
    for indexes in np.array_split(sorted_indexes, tensor.nbytes // _MAX_MAPPED_BYTES + 1):
        parts.append(tensor.flat[indexes])
        unmap_pages([tensor])
    return np.concatenate(parts)


def _sample_histogram(tensor: NDArray[Any], sample_size: int) -> tuple[NDArray[Any], ...]:
    """Return each distinct value's magnitude, its count in the norm, and its weight in the median."""
    sample = tensor
    if tensor.size > sample_size:
        sample = _read_values(
            tensor, np.sort(np.random.default_rng(0).integers(tensor.size, size=sample_size))
        )
    values, sample_counts = np.unique(sample.astype(np.float64), return_counts=True)
    is_constant = (sample_counts > 1) & ~np.isin(-values, values)
    counts = sample_counts * (tensor.size / sample.size)
    counts[is_constant] = counts[is_constant].clip(max=max(tensor.shape, default=1))
    return np.abs(values), counts, np.where(is_constant, 1.0, counts)
