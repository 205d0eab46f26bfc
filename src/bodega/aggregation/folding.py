"""The arithmetic of one model version: the previous version plus a weighted sum of updates.

| Tensor  | `sum`                    | `mean`                                                        |
| float   | sum of deltas            | sum of delta * record share / sqrt(1 + staleness)             |
| integer | sum of deltas, exact     | rounded sum of delta * record share (counters do not go stale) |
| boolean | logical or               | logical or                                                    |

Integers wrap around. Floats saturate at the largest finite value, so finite updates never produce
an infinity or NaN.

F16 and BF16 tensors have F32 master weights, which are published with each version and rounded to
give its model. So steps that are too small for 16 bits add up instead of being lost.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.manifest import Aggregation, TensorSpec
from bodega.protocol.tensors import TensorBuffer, Tensors, view_tensors

_BLOCK_ELEMENTS = 2**16  # Keeps temporary arrays in the L2 cache.


class UpdateWeight(NamedTuple):
    record_share: float  # Of the version's records.
    staleness_factor: float


def compute_weights(updates: Sequence[AcceptedUpdate], current_version: int) -> list[UpdateWeight]:
    record_count = sum(update.record_count for update in updates)
    return [
        UpdateWeight(
            update.record_count / record_count,
            1 / math.sqrt(1 + max(0, current_version - update.base_version)),
        )
        for update in updates
    ]


def get_master_schema(schema: Mapping[str, TensorSpec]) -> dict[str, TensorSpec]:
    return {
        name: TensorSpec("F32", spec.shape) for name, spec in schema.items() if spec.dtype in ("F16", "BF16")
    }


class UpdateAccumulator:
    """The methods block in proportion to the size of the model."""

    def __init__(self, model: Tensors, master_weights: Tensors, aggregation: Aggregation) -> None:
        """`master_weights` is empty for the initial model."""
        self._model = model
        self._master_weights = master_weights
        self._is_mean = aggregation == Aggregation.MEAN
        self._totals = {
            name: np.zeros(tensor.size, self._choose_total_dtype(tensor.dtype))
            for name, tensor in model.items()
        }

    def add_updates(self, updates: Sequence[TensorBuffer], weights: Sequence[UpdateWeight]) -> None:
        # A total that overflows stays at one infinity, because each term is finite.
        with np.errstate(over="ignore", under="ignore"):
            for data, weight in zip(updates, weights, strict=True):
                deltas = view_tensors(data)
                for name, total in self._totals.items():
                    self._add_delta(total, deltas[name].reshape(-1), weight)

    def compute_version(self) -> tuple[Tensors, Tensors]:
        """Return the next model and its master weights. This uses up the accumulator."""
        model, master_weights = {}, {}
        with np.errstate(over="ignore", under="ignore", invalid="ignore"):
            for name, tensor in self._model.items():
                total = self._totals.pop(name)
                has_master = _is_half_precision(tensor.dtype)
                previous = self._master_weights.get(name, tensor)
                values = previous.astype(np.float32 if has_master else tensor.dtype, order="C").reshape(-1)
                for start in range(0, values.size, _BLOCK_ELEMENTS):
                    block = slice(start, start + _BLOCK_ELEMENTS)
                    _apply_total(values[block], total[block], tensor.dtype)
                model[name] = values.astype(tensor.dtype, copy=False).reshape(tensor.shape)
                if has_master:
                    master_weights[name] = values.reshape(tensor.shape)
        return model, master_weights

    def _choose_total_dtype(self, dtype: np.dtype[Any]) -> np.dtype[Any]:
        if dtype.kind == "b" or (dtype.kind in "iu" and not self._is_mean):
            return dtype
        return np.dtype(np.float32 if _is_half_precision(dtype) else np.float64)

    def _add_delta(self, total: NDArray[Any], delta: NDArray[Any], weight: UpdateWeight) -> None:
        if not self._is_mean or delta.dtype.kind == "b":
            np.add(total, delta, out=total, dtype=total.dtype)
            return
        factor = weight.record_share
        if delta.dtype.kind in "iu":
            delta = delta.view(f"<i{delta.itemsize}")  # An unsigned difference has wrapped around.
        else:
            factor *= weight.staleness_factor
        for start in range(0, total.size, _BLOCK_ELEMENTS):
            block = slice(start, start + _BLOCK_ELEMENTS)
            term = delta[block].astype(total.dtype)
            term *= factor
            total[block] += term


def _is_half_precision(dtype: np.dtype[Any]) -> bool:
    return dtype.kind not in "iu" and dtype.itemsize == 2


def _apply_total(values: NDArray[Any], total: NDArray[Any], model_dtype: np.dtype[Any]) -> None:
    if values.dtype.kind not in "biu":
        limit = float(np.nextafter(model_dtype.type(np.inf), model_dtype.type(0)))
        previous = values.astype(total.dtype)
        # Saturation must not turn an infinity of the previous version into a finite value.
        values[:] = np.where(np.isfinite(previous), np.clip(previous + total, -limit, limit), previous)
    elif total.dtype == values.dtype:
        values += total
    else:
        limit = np.nextafter(2.0**63, 0)
        values += np.clip(np.rint(total), -limit, limit).astype(np.int64).astype(values.dtype)
