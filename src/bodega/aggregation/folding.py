"""The arithmetic of one slice of a model version: the previous version plus weighted updates.

| Tensor        | `sum`                | `mean`                                                   |
| float         | sum of deltas        | outer_step.py's step, of share * clip factor * delta     |
| float buffer  | sum of deltas        | the mean of a round's values, weighted by their shares   |
| integer       | sum of deltas, exact | sum of share * clip factor * delta, rounded              |
| boolean       | logical or           | logical or                                               |

Integers wrap around, but a mean of fewer than 64 bits saturates. Floats saturate at the largest finite
value, so finite updates never produce an infinity or NaN.

Each version has a private *state*, so that the result does not depend on where versions begin and end.
It holds F32 master weights of the F16 and BF16 tensors, the rounding remainders of integers, and the
round's sum, momentum and buffer means. A tensor that is absent is zero.

A replay must reproduce published digests, so a change of any bit needs a new cluster version, and this
arithmetic must stay for the versions before it (journal/model-checkpoints.md).
"""

import functools
from collections.abc import Collection, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from bodega.aggregation import outer_step, step_kernels
from bodega.aggregation.block_kernel import add_quantized_range
from bodega.codec.rotation import add_rotated_updates, round_values
from bodega.codec.sampling import add_rotated_range
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.quantization import Deltas, QuantizedRange
from bodega.protocol.model.rotated_blocks import is_rotated
from bodega.protocol.model.weights import UpdateWeight
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import Tensors

Array: TypeAlias = NDArray[Any]

_BLOCK_ELEMENTS = 2**16  # Keeps temporary arrays in the L2 cache.
# Names in the state. Master weights have their tensor's own name.
_LOOKAHEAD_NAME = "bodega.lookahead_factor"
ROUND_SUM_PREFIX = "bodega.round_sum."
MOMENTUM_PREFIX = "bodega.momentum."
ORIGIN_PREFIX = "bodega.origin."  # With the next name, it replaces the round's sum; see round_state.py.
ORIGIN_FACTORS_NAME = "bodega.origin_factors"
_REMAINDER_PREFIX = "bodega.remainder."
BUFFER_PREFIXES = ("bodega.buffer_start.", "bodega.buffer_mean.", "bodega.buffer_share.")


class _BufferRound(NamedTuple):
    start: Array  # The buffer at the start of the round.
    mean: Array  # Of the round's values so far.
    share: Array  # Their sum of shares, as one element.


class StepFactors(NamedTuple):
    """The coefficients with which a round's sum and momentum are in the weights."""

    sum_factor: float
    momentum_factor: float  # NaN if beta has changed, so that no such coefficients exist.
    beta: float


class RotatedLayout(NamedTuple):
    """Maps the rotated blocks of a slice of an update to one flat array of all values of that slice."""

    block_ranges: NDArray[np.int64]  # Each row is a BlockRange.
    total_ranges: dict[str, slice]  # Of the rotated tensors, by name.
    element_count: int


class RotatedSlice(NamedTuple):
    layout: RotatedLayout
    buffer: NDArray[np.uint8]
    byte_offset: int
    seed: bytes
    sample_offset: int


class SliceUpdate(NamedTuple):
    tensors: Deltas  # Empty if the update is lost.
    buffer_names: Collection[str]  # These tensors hold values instead of deltas.
    rotated: RotatedSlice | None = None  # Only in a `mean` run: the deltas that are not in `tensors`.


def list_weights(updates: Sequence[AcceptedUpdate], aggregation: Aggregation) -> list[UpdateWeight | None]:
    """Updates that a ledger of format 1 accepted have no weight, and are averaged with each other."""
    if aggregation == Aggregation.SUM:
        return [None] * len(updates)
    record_count = sum(update.record_count for update in updates if update.weight is None)
    return [
        update.weight or UpdateWeight(1.0, update.record_count / record_count, 0, 1.0, 0)
        for update in updates
    ]


class UpdateAccumulator:
    """Computes one version. Arrays are flat, and the methods block in proportion to their size.

    No bit of the result depends on how the updates are divided among the calls of `add_updates`.
    """

    def __init__(self, model: Tensors, state: Tensors) -> None:
        """`state` is empty for the initial model. Neither argument is modified."""
        self._floats = {
            name: _FloatTensor(name, values, state)
            for name, values in model.items()
            if values.dtype.kind not in "biu"
        }
        self._integers = {
            name: _IntegerTensor(name, values, state)
            for name, values in model.items()
            if name not in self._floats
        }
        self._last_weight: UpdateWeight | None = None
        self._unapplied_share = 0.0  # Of the updates in the float tensors' totals.
        self._momentum_factor = 0.0
        # Consecutive updates with one layout and one buffer are added to `_rotated_total` by one kernel call.
        self._queued_updates: list[tuple[RotatedSlice, float]] = []
        self._rotated_total: NDArray[np.float32] | None = None
        self._rotated_ranges: dict[str, slice] = {}

    def add_updates(self, updates: Sequence[SliceUpdate], weights: Sequence[UpdateWeight | None]) -> None:
        """Each weight is None in a `sum` run."""
        with np.errstate(over="ignore", under="ignore", invalid="ignore"):
            for update, weight in zip(updates, weights, strict=True):
                if weight is None:
                    self._add_deltas(update._replace(buffer_names=()), None)
                else:
                    self._add_weighted_update(update, weight)
        self._add_queued_updates()

    def add_update(
        self, tensors: Deltas, weight: UpdateWeight | None, buffer_names: Collection[str] = ()
    ) -> None:
        self.add_updates([SliceUpdate(tensors, buffer_names)], [weight])

    def get_step_factors(self) -> StepFactors:
        """The momentum's factor covers only this version's updates."""
        weight = self._last_weight
        beta, lookahead_factor = (
            (outer_step.get_momentum(weight), weight.lookahead_factor) if weight else (0.0, 0.0)
        )
        return StepFactors(1 + beta + lookahead_factor, self._momentum_factor, beta)

    def iter_arrays(self) -> Iterator[Array]:
        """Yield the arrays that the accumulator retains, which include some of its arguments."""
        for owner in (self, *self._floats.values(), *self._integers.values()):
            for value in vars(owner).values():
                parts = value if isinstance(value, _BufferRound) else [value]
                yield from (part for part in parts if isinstance(part, np.ndarray))

    def compute_version(self) -> tuple[Tensors, Tensors]:
        """Return the next model and its state. This uses up the accumulator."""
        state: Tensors = {}
        with np.errstate(over="ignore", under="ignore", invalid="ignore"):
            if self._last_weight is not None:
                self._apply_totals(self._last_weight, ends_version=True)
                if self._last_weight.lookahead_factor:
                    state[_LOOKAHEAD_NAME] = np.array([self._last_weight.lookahead_factor])
            model = {name: tensor.compute_values(state) for name, tensor in self._floats.items()}
            model |= {name: tensor.compute_values(state) for name, tensor in self._integers.items()}
        return model, state

    def _add_weighted_update(self, update: SliceUpdate, weight: UpdateWeight) -> None:
        last_weight = self._last_weight
        if last_weight and outer_step.get_momentum(last_weight) != outer_step.get_momentum(weight):
            self._apply_totals(last_weight)
            self._momentum_factor = np.nan
        self._add_deltas(update, weight.share * weight.clip_factor, outer_step.get_learning_rate(weight))
        for name in update.buffer_names:
            if name in self._floats and name in update.tensors:
                self._floats[name].add_buffer_values(np.asarray(update.tensors[name]), weight)
        self._last_weight = weight
        self._unapplied_share += weight.share
        if weight.ends_round:
            self._apply_totals(weight)
            for tensor in self._floats.values():
                tensor.end_buffer_round()

    def _add_deltas(self, update: SliceUpdate, factor: float | None, learning_rate: float = 1.0) -> None:
        float_factor = None if factor is None else factor * learning_rate
        for name, delta in update.tensors.items():
            if name in self._integers:
                self._integers[name].add_delta(np.asarray(delta), factor)
            elif name not in update.buffer_names:
                self._floats[name].add_delta(delta, float_factor)
        if rotated := update.rotated:
            first = self._queued_updates[0][0] if self._queued_updates else rotated
            if rotated.layout is not first.layout or rotated.buffer is not first.buffer:
                self._add_queued_updates()
            self._queued_updates.append((rotated, 1.0 if float_factor is None else float_factor))

    def _add_queued_updates(self) -> None:
        if not self._queued_updates:
            return
        updates, factors = zip(*self._queued_updates, strict=True)
        (layout, *_), (buffer, *_), byte_offsets, seeds, sample_offsets = zip(*updates, strict=True)
        if self._rotated_total is None:
            self._rotated_total = np.zeros(layout.element_count, np.float32)
        add_rotated_updates(
            self._rotated_total, layout.block_ranges, buffer, byte_offsets, seeds, factors, sample_offsets
        )
        self._rotated_ranges |= layout.total_ranges
        self._queued_updates = []

    def _distribute_rotated_total(self) -> None:
        self._add_queued_updates()
        if self._rotated_total is not None:
            for name, indexes in self._rotated_ranges.items():
                self._floats[name].take_total(self._rotated_total[indexes])
            self._rotated_total, self._rotated_ranges = None, {}

    def _apply_totals(self, weight: UpdateWeight, ends_version: bool = False) -> None:
        self._distribute_rotated_total()
        if self._unapplied_share:
            beta = outer_step.get_momentum(weight)
            lookahead_factor = weight.lookahead_factor if ends_version else None
            for tensor in self._floats.values():
                tensor.apply_total(beta, self._unapplied_share, weight.ends_round, lookahead_factor)
            self._momentum_factor += beta * self._unapplied_share
            self._unapplied_share = 0.0


class _FloatTensor:
    """Each method makes one pass over memory, and allocates no temporary array larger than a block.

    Until the total is applied, it is the only array besides those of the base version, which are only read.
    """

    def __init__(self, name: str, values: Array, state: Tensors) -> None:
        self._name = name
        self._dtype = values.dtype
        self._limit = _get_max_value(self._dtype)
        self._master_dtype = np.dtype(np.float64 if values.itemsize == 8 else np.float32)
        self._weights: Array = state.get(name, values)
        self._owns_weights = False
        self._total: Array | None = None  # Of the deltas that are not in `_weights` yet.
        self._round_sum = state.get(ROUND_SUM_PREFIX + name)
        self._momentum = state.get(MOMENTUM_PREFIX + name)
        self._origin = state.get(ORIGIN_PREFIX + name)
        factors = (1.0, 0.0) if self._origin is None else state[ORIGIN_FACTORS_NAME]
        self._origin_factors = float(factors[0]), float(factors[1])
        parts = [state[prefix + name] for prefix in BUFFER_PREFIXES if prefix + name in state]
        self._buffer_round = _BufferRound(*parts) if parts else None
        has_round_sum = self._round_sum is not None or self._origin is not None
        # The multiple of the round's sum that is in `_weights`.
        self._lookahead_factor = _get_lookahead_factor(state) if has_round_sum else 0.0

    def add_delta(self, delta: Array | QuantizedRange, factor: float | None) -> None:
        if self._total is None:
            is_wide = factor is None and self._dtype.itemsize == 4  # A sum of F32 values is rounded once.
            self._total = np.zeros(delta.size, np.float64 if is_wide else self._master_dtype)
        if isinstance(delta, QuantizedRange):
            _add_blocks(self._total, self._name, delta, 1.0 if factor is None else factor)
        else:
            _add_product(self._total, delta, factor)

    def take_total(self, total: Array) -> None:
        """Add a sum of weighted deltas, which may be overwritten."""
        self._total = total if self._total is None else np.add(self._total, total, out=self._total)

    def add_buffer_values(self, values: Array, weight: UpdateWeight) -> None:
        """After the first round, the previous round's mean stands for the shares that are still missing."""
        self._copy_base_weights()
        start, mean, total = self._buffer_round or (self._weights, self._weights, np.zeros(1))
        total_share = float(total[0]) + weight.share
        mean = _interpolate(mean, values, weight.buffer_clip_factor * weight.share / total_share)
        self._buffer_round = _BufferRound(start, mean, np.array([total_share]))
        round_share = weight.round_progress if weight.round_index == 0 or weight.ends_round else 1.0
        self._weights = _interpolate(start, mean, total_share / round_share)

    def end_buffer_round(self) -> None:
        self._buffer_round = None

    def apply_total(
        self, beta: float, share: float, ends_round: bool, lookahead_factor: float | None
    ) -> None:
        """`share` is the sum over the updates in the total. Only a version's end has a `lookahead_factor`."""
        if all(array is None for array in (self._total, self._round_sum, self._momentum, self._origin)):
            return
        total = np.zeros(self._weights.size, self._master_dtype) if self._total is None else self._total
        lookahead_factors = self._lookahead_factor, float(lookahead_factor or 0)
        step_kernels.apply_outer_step(
            self._view_input(self._weights),
            self._view_input(self._round_sum),
            self._view_input(self._momentum),
            self._view_input(self._origin),
            self._origin_factors,
            lookahead_factors,
            beta,
            share,
            ends_round,
            self._limit,
            total,
            weights := np.empty_like(total),
        )
        self._weights, self._owns_weights, self._lookahead_factor = weights, True, lookahead_factors[1]
        self._total = self._origin = None
        if ends_round:
            self._round_sum, self._momentum = None, total if beta else None
        else:
            self._round_sum = total

    def compute_values(self, state: Tensors) -> Array:
        """Add this tensor's part to `state`."""
        self._copy_base_weights()
        for prefix, array in ((ROUND_SUM_PREFIX, self._round_sum), (MOMENTUM_PREFIX, self._momentum)):
            if array is not None:
                state[prefix + self._name] = array
        for prefix, array in zip(BUFFER_PREFIXES, self._buffer_round or (), strict=False):
            state[prefix + self._name] = array
        if not self._lookahead_factor:  # Otherwise `apply_total` has added it.
            self._add_round_sum(_get_lookahead_factor(state))
        if self._total is not None:
            step_kernels.add_to_weights(self._weights, view_read_only(self._total), 1.0, self._limit)
        if self._weights.dtype == self._dtype:
            return self._weights
        state[self._name] = self._weights
        if np.isfinite(self._weights).all():  # The kernel is several times as fast, but saturates.
            return round_values(self._weights, np.empty_like(self._weights, self._dtype))
        return self._weights.astype(self._dtype)

    def _copy_base_weights(self) -> None:
        """Make `_weights` writable and free of the lookahead, which `apply_total` does in its own pass."""
        if self._owns_weights:
            return
        self._weights, self._owns_weights = self._weights.astype(self._master_dtype), True
        if self._origin is not None:
            weights, origin, momentum = map(self._view_input, (self._weights, self._origin, self._momentum))
            self._round_sum, self._origin = np.empty_like(self._weights), None
            step_kernels.derive_round_sum(weights, origin, momentum, *self._origin_factors, self._round_sum)
        self._add_round_sum(-self._lookahead_factor)
        self._lookahead_factor = 0.0

    def _add_round_sum(self, factor: float) -> None:
        if factor and self._round_sum is not None:
            step_kernels.add_to_weights(self._weights, self._view_input(self._round_sum), factor, self._limit)

    def _view_input(self, array: Array | None) -> Array:
        return view_read_only(np.require(() if array is None else array, self._master_dtype, ("C", "A")))


class _IntegerTensor:
    def __init__(self, name: str, values: Array, state: Tensors) -> None:
        self._remainder_name = _REMAINDER_PREFIX + name
        self._values = values.copy()
        remainder = state.get(self._remainder_name)
        self._remainder = None if remainder is None else remainder.copy()

    def add_delta(self, delta: Array, factor: float | None) -> None:
        if factor in (None, 1) or delta.dtype.kind == "b":
            self._values += delta.astype(self._values.dtype, copy=False)
            return
        if self._remainder is None:
            self._remainder = np.zeros(delta.size)
        # An unsigned difference has wrapped around.
        _add_product(self._remainder, delta.view(f"<i{delta.itemsize}"), factor)

    def compute_values(self, state: Tensors) -> Array:
        if self._remainder is not None:
            limit = np.nextafter(2.0**63, 0)
            rounded = np.rint(self._remainder)
            if self._values.itemsize == 8:
                self._values += np.clip(rounded, -limit, limit).astype(np.int64).astype(self._values.dtype)
            else:
                bounds = np.iinfo(self._values.dtype)
                self._values[:] = np.clip(self._values + rounded, bounds.min, bounds.max)
            state[self._remainder_name] = self._remainder - rounded
        return self._values


def view_read_only(array: Array) -> Array:
    """Kernels take their inputs in this form, so that each has one signature per dtype."""
    view = array.view()
    view.setflags(write=False)
    return view


def _get_lookahead_factor(state: Tensors) -> float:
    return float(state[_LOOKAHEAD_NAME][0]) if _LOOKAHEAD_NAME in state else 0.0


@functools.cache
def _get_max_value(dtype: np.dtype[Any]) -> float:
    return float(np.nextafter(dtype.type(np.inf), dtype.type(0)))


def _iter_blocks(values: Array) -> Iterator[slice]:
    return (slice(start, start + _BLOCK_ELEMENTS) for start in range(0, values.size, _BLOCK_ELEMENTS))


def _interpolate(start: Array, end: Array, fraction: float) -> Array:
    """The result lies between the two in spite of rounding: equal values stay, and variances positive."""
    result = np.empty_like(start)
    for block in _iter_blocks(start):
        first, second = start[block].astype(np.float64), end[block].astype(np.float64)
        mixed = (1 - fraction) * first + fraction * second
        mixed = mixed.clip(np.minimum(first, second), np.maximum(first, second))
        result[block] = np.where(np.isfinite(first), mixed, first)
    return result


def _add_blocks(total: Array, name: str, values: QuantizedRange, factor: float) -> None:
    if not is_rotated(values.blocks.dtype):
        add_quantized_range(total, values, factor)
    elif total.dtype == np.float32:
        add_rotated_range(total, name, values, factor)
    else:
        add_rotated_range(product := np.zeros(total.size, np.float32), name, values, factor)
        total += product


def _add_product(total: Array, values: Array, factor: float | None) -> None:
    if factor is None:
        np.add(total, values, out=total, dtype=total.dtype)
        return
    for block in _iter_blocks(total):
        term = values[block].astype(total.dtype)
        term *= factor
        total[block] += term
