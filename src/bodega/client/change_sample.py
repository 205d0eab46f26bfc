"""Recognizes from which state of an optimizer's parameters a delta was computed, without PyTorch's import."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import xxhash

from bodega.client.parameter_set import get_local_values

_MAX_TENSOR_COUNT = 4
_MAX_VALUE_COUNT = 2**14  # Per tensor.


class ChangeSample:
    """Evenly spaced values of a few parameters, relative to those that they have now."""

    def __init__(self, parameters: list[Any]) -> None:
        self._sizes = {parameter.numel() for parameter in select_tensors(parameters)}
        self._initial_samples = _sample_parameters(parameters)

    def hash_change(self, parameters: list[Any]) -> frozenset[bytes]:
        """Return a digest per tensor, or none if no value has changed."""
        pairs = zip(_sample_parameters(parameters), self._initial_samples, strict=True)
        changes = [
            (sample - initial).float().numpy() for sample, initial in pairs if len(sample) == len(initial)
        ]
        return frozenset(map(_hash_values, changes) if any(map(np.any, changes)) else ())

    def hash_delta(self, arrays: Iterable[Any]) -> frozenset[bytes]:
        """The result includes `hash_change` of the parameters from which the delta was computed."""
        return frozenset(hash_array(array) for array in arrays if array.size in self._sizes)


class TensorSample:
    """Like ChangeSample, for one tensor and its copies."""

    def __init__(self, tensor: Any) -> None:
        self.size: int = tensor.numel()
        (self._initial_sample,) = _sample_parameters([tensor])
        self.zero_digest = self.hash_change(tensor)

    def hash_change(self, tensor: Any) -> bytes:
        """Return `hash_array` of the tensor's delta, or an empty digest if its size has changed."""
        (sample,) = _sample_parameters([tensor])
        if len(sample) != len(self._initial_sample):
            return b""
        return _hash_values((sample - self._initial_sample).float().numpy())


def hash_array(array: Any) -> bytes:
    return _hash_values(array.flat[:: _compute_stride(array.size, _MAX_VALUE_COUNT)])


def _compute_stride(count: int, max_count: int) -> int:
    return count // max_count + 1


def select_tensors(parameters: list[Any]) -> list[Any]:
    tensors = [tensor for tensor in parameters if tensor.is_floating_point() and not tensor.is_sparse]
    return tensors[:: _compute_stride(len(tensors), _MAX_TENSOR_COUNT)]


def _sample_parameters(parameters: list[Any]) -> list[Any]:
    return [
        values.flatten()[:: _compute_stride(values.numel(), _MAX_VALUE_COUNT)].to("cpu", copy=True)
        for values in map(get_local_values, select_tensors(parameters))
    ]


def _hash_values(values: Any) -> bytes:
    return xxhash.xxh3_128_digest((values.astype(np.float32) + 0).tobytes())  # The sum turns -0.0 into 0.0.
