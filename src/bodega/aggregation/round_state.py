"""Splits a slice's state into a part that the versions of one round share, and a small remainder.

Within a round the momentum M is constant, and the master weights W are linear in the round's sum D:

    W = origin + sum_factor * D + momentum_factor * M

So the *round state* holds M and the origin, and a version holds the two factors instead of D. The derived D
includes the F32 rounding errors of W. See journal/round-state.md.
"""

from typing import NamedTuple

import numpy as np

from bodega.aggregation import step_kernels
from bodega.aggregation.folding import (
    BUFFER_PREFIXES,
    MOMENTUM_PREFIX,
    ORIGIN_FACTORS_NAME,
    ORIGIN_PREFIX,
    ROUND_SUM_PREFIX,
    Array,
    StepFactors,
    view_read_only,
)
from bodega.protocol.tensors import Tensors

_MIN_DERIVED_ELEMENTS = 4096  # Storing a smaller sum is cheaper than deriving it.
_MAX_RELATIVE_ERROR = 2.0**-20  # Of a tensor's largest weight: 16 roundings.
_MAX_DERIVED_WEIGHT = 2.0**15  # Below the limit at which F16 weights saturate.
_NO_VALUES = np.empty(0, np.float32)


class StoredState(NamedTuple):
    version_state: Tensors
    round_state: Tensors


def join_state(stored: StoredState) -> Tensors:
    """Return the state that UpdateAccumulator takes."""
    return stored.round_state | stored.version_state


def split_state(
    model: Tensors, state: Tensors, factors: StepFactors, base: StoredState | None
) -> StoredState:
    """`base` is None if a round has ended since. Its `round_state` object is reused if it is valid."""
    names = [
        name
        for name in _list_names(state, ROUND_SUM_PREFIX)
        if (values := state[ROUND_SUM_PREFIX + name]).dtype == np.float32
        and values.size >= _MIN_DERIVED_ELEMENTS
    ]
    if base and base.round_state and _has_same_momentum(state, base.round_state):
        derived_names = _list_names(base.round_state, ORIGIN_PREFIX)
        base_factors = StepFactors(*base.version_state.get(ORIGIN_FACTORS_NAME, factors))
        total_factors = factors._replace(
            momentum_factor=base_factors.momentum_factor + factors.momentum_factor
        )
        if (derived_names or not names) and all(
            factors.beta == base_factors.beta
            and _is_derivable(name, model, state, base.round_state, total_factors)
            for name in derived_names
        ):
            return _create_stored_state(state, base.round_state, total_factors)
    factors = factors._replace(momentum_factor=0.0)
    round_state = {name: values for name, values in state.items() if name.startswith(MOMENTUM_PREFIX)}
    for name in names:
        round_state[ORIGIN_PREFIX + name] = origin = state.get(name, model[name]).copy()
        round_sum = view_read_only(state[ROUND_SUM_PREFIX + name])
        step_kernels.add_to_weights(origin, round_sum, -factors.sum_factor, np.inf)
        if not _is_derivable(name, model, state, round_state, factors):
            del round_state[ORIGIN_PREFIX + name]
    return _create_stored_state(state, round_state, factors)


def _has_same_momentum(state: Tensors, round_state: Tensors) -> bool:
    names = (name for name in (*state, *round_state) if name.startswith(MOMENTUM_PREFIX))
    return all(state.get(name) is round_state.get(name) for name in names)


def _create_stored_state(state: Tensors, round_state: Tensors, factors: StepFactors) -> StoredState:
    version_state = {name: values for name, values in state.items() if name not in round_state}
    for name in _list_names(round_state, ORIGIN_PREFIX):
        del version_state[ROUND_SUM_PREFIX + name]
        version_state[ORIGIN_FACTORS_NAME] = np.array(factors)
    return StoredState(version_state, round_state)


def _is_derivable(
    name: str, model: Tensors, state: Tensors, round_state: Tensors, factors: StepFactors
) -> bool:
    """Return False for a buffer, after saturation, and for a weight or factor that is not finite."""
    if BUFFER_PREFIXES[0] + name in state:
        return False
    round_sum = view_read_only(state[ROUND_SUM_PREFIX + name])
    max_error, max_weight = step_kernels.compare_round_sum(
        *_view_inputs(name, model, state, round_state), factors.sum_factor, factors.momentum_factor, round_sum
    )
    return bool(max_weight < _MAX_DERIVED_WEIGHT and max_error <= _MAX_RELATIVE_ERROR * max_weight)


def _view_inputs(
    name: str, model: Tensors, state: Tensors, round_state: Tensors
) -> tuple[Array, Array, Array]:
    """Return the master weights, the origin and the momentum."""
    return (
        view_read_only(state.get(name, model[name])),
        view_read_only(round_state[ORIGIN_PREFIX + name]),
        view_read_only(round_state.get(MOMENTUM_PREFIX + name, _NO_VALUES)),
    )


def _list_names(state: Tensors, prefix: str) -> list[str]:
    return [name.removeprefix(prefix) for name in state if name.startswith(prefix)]
