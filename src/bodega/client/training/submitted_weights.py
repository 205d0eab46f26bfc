"""Checks that submitted tensors are the stepped parameters. This module never imports PyTorch.

An optimizer has no names, so a parameter is paired with a tensor of its shape that has the same sample. Their
whole values then confirm the pair. See journal/continuity.md.
"""

import collections
import math
import sys
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from bodega.client.models.model import ModelTensor
from bodega.client.training.checksums import compute_checksums, list_sample_indices


class SubmittedTensor(NamedTuple):
    values: NDArray[Any]
    base: ModelTensor | NDArray[Any] | None  # The task's initial weights, if the trainer has loaded them.
    is_delta: bool = True

    @property
    def is_changed(self) -> bool:
        return bool((self.values != (0 if self.is_delta else np.asarray(self.base))).any())


class ParameterState(NamedTuple):
    """One state of a parameter. The samples are on the host."""

    key: int
    shape: tuple[int, ...]
    dtype: Any
    checksums: NDArray[np.int64]  # Of every state up to this one.
    initial_sample: Any
    sample: Any
    values: Any  # The parameter itself, if it still has this state, or else None.


def pair_tensors(states: Iterable[ParameterState], tensors: Sequence[SubmittedTensor]) -> set[int] | None:
    """Return the keys of the submitted states, or None if a tensor differs from its parameter.

    An unpaired parameter may be local, and an unpaired tensor a buffer. Only both together are a difference.
    """
    groups = collections.defaultdict[tuple[int, ...], list[ParameterState]](list)
    for state in states:
        groups[state.shape].append(state)
    keys, has_unpaired_group = set[int](), False
    for shape, group in groups.items():
        if not (candidates := [tensor for tensor in tensors if tensor.values.shape == shape]):
            continue
        paired_indices, samples = set[int](), dict[int, Any]()
        for state in group:
            if (length := len(state.sample)) not in samples:
                samples[length] = _sample_tensors(candidates, list_sample_indices(math.prod(shape), length))
            values, bases = samples[length]
            for index in _find_equal_tensors(state, candidates, values, bases, paired_indices):
                paired_indices.add(index)
                keys.add(state.key)
        unpaired = (tensor for index, tensor in enumerate(candidates) if index not in paired_indices)
        stepped = [state for state in group if state.key not in keys and len(set(state.checksums)) > 1]
        if stepped and any(tensor.is_changed for tensor in unpaired):
            return None
        if stepped and not paired_indices:
            if any(_may_start_from(state, samples[len(state.sample)][1]) for state in stepped):
                return None
            has_unpaired_group = True
    return None if has_unpaired_group and not keys else keys


def _may_start_from(state: ParameterState, bases: Any) -> bool:
    """A parameter that starts from other values is local, and an unchanged tensor of its shape is frozen."""
    is_equal = _compare_values(state.initial_sample, bases, bases, False, state.dtype)
    return bool((is_equal | bases.isnan()).all(1).any())


def _find_equal_tensors(
    state: ParameterState, tensors: list[SubmittedTensor], values: Any, bases: Any, paired_indices: set[int]
) -> list[int]:
    """A trainer that keeps its own weights submits their change since its first step, whatever the base."""
    is_equal = _compare_values(state.sample, values, bases, tensors[0].is_delta, state.dtype).all(1)
    indices = is_equal.nonzero().flatten().tolist()
    if tensors[0].is_delta and not any(tensors[index].base is not None for index in indices):
        is_equal = _compare_values(state.sample, values, state.initial_sample, True, state.dtype).all(1)
        return is_equal.nonzero().flatten().tolist()  # type: ignore[no-any-return]
    indices.sort(key=paired_indices.__contains__)  # Constant tensors have equal samples.
    return next(([index] for index in indices if _has_all_values(state, tensors[index])), [])


def _has_all_values(state: ParameterState, tensor: SubmittedTensor) -> bool:
    """A sample misses sparse steps. Adding a delta to its base is inexact, so a checksum may differ."""
    if tensor.base is None:
        return False
    values, base = _convert_array(tensor.values), _convert_array(tensor.base)
    weights = values.to(base.dtype) + base if tensor.is_delta else values
    checksum = int(compute_checksums([weights.to(state.dtype)]))
    if checksum == state.checksums[-1]:
        return True
    if state.values is None:  # Rounding to a narrower dtype can undo small steps.
        return checksum not in state.checksums or base.itemsize < state.dtype.itemsize
    return bool(
        _compare_values(state.values.detach().cpu(), values, base, tensor.is_delta, state.dtype).all()
    )


def _compare_values(weights: Any, submitted: Any, base: Any, is_delta: bool, dtype: Any) -> Any:
    """Compare in the narrower of the parameter's `dtype` and the submitted one.

    A delta may also be that of the weights after rounding to the dtype of `base`.
    """
    torch = sys.modules["torch"]
    wide_dtype = torch.promote_types(torch.promote_types(weights.dtype, base.dtype), torch.float32)
    narrow_dtype = min(dtype, submitted.dtype, key=lambda item: item.itemsize)
    submitted = submitted.to(narrow_dtype)
    if not is_delta:
        return weights.to(narrow_dtype) == submitted

    def compare_delta(values: Any) -> Any:
        return (values.to(wide_dtype) - base.to(wide_dtype)).to(narrow_dtype) == submitted

    is_equal = compare_delta(weights)
    return is_equal | compare_delta(weights.to(base.dtype)) if base.itemsize < dtype.itemsize else is_equal


def _sample_tensors(tensors: list[SubmittedTensor], indices: NDArray[np.int64]) -> tuple[Any, Any]:
    """Return the values and the bases, with one row per tensor. An unknown base is NaN."""
    torch, unknown_base = sys.modules["torch"], np.full(len(indices), np.nan, np.float32)
    values = [tensor.values.flat[indices] for tensor in tensors]
    bases = [
        unknown_base if tensor.base is None else np.asarray(tensor.base).flat[indices] for tensor in tensors
    ]
    return torch.stack(list(map(_convert_array, values))), torch.stack(list(map(_convert_array, bases)))


def _convert_array(array: ModelTensor | NDArray[Any]) -> Any:
    """PyTorch knows neither NumPy's extension type bfloat16 nor read-only arrays."""
    torch, array = sys.modules["torch"], np.asarray(array).copy()
    if array.dtype.name == "bfloat16":
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)
