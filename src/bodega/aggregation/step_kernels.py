"""Changes a tensor's weights in one pass over memory. It loads Numba.

Results saturate at `limit`, and a NaN, from opposite overflows, becomes the lower limit. A weight that is
not finite, as the initial model of an early release may have, stays as it is.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.runtime.kernel_compiler import compile_inner_kernel, compile_kernel


@compile_inner_kernel
def _saturate_value(value: Any, limit: Any) -> Any:
    value = value if value > -limit else -limit
    return value if value < limit else limit


@compile_inner_kernel
def _replace_weight(old_value: Any, new_value: Any, limit: Any) -> Any:
    return _saturate_value(new_value, limit) if old_value - old_value == 0 else old_value


@compile_kernel
def add_to_weights(weights: NDArray[Any], values: NDArray[Any], factor: float, limit: float) -> None:
    typed_factor, typed_limit = values.dtype.type(factor), weights.dtype.type(limit)
    for index in range(len(weights)):
        weights[index] = _replace_weight(
            weights[index], weights[index] + typed_factor * values[index], typed_limit
        )


@compile_inner_kernel
def _derive_sum(weight: Any, origin: Any, velocity: Any, sum_factor: float, momentum_factor: float) -> Any:
    return (weight - origin - np.float32(momentum_factor) * velocity) * np.float32(1 / sum_factor)


@compile_kernel
def apply_outer_step(
    weights: NDArray[Any],
    round_sum: NDArray[Any],
    momentum: NDArray[Any],
    origin: NDArray[Any],
    origin_factors: tuple[float, float],
    lookahead_factors: tuple[float, float],
    beta: float,
    share: float,
    ends_round: bool,
    limit: float,
    total: NDArray[Any],
    output: NDArray[Any],
) -> None:
    """Apply outer_step.py's rule to `total`, the sum of share * delta, and write the weights to `output`.

    `total` becomes the round's sum, or with `ends_round` the next round's momentum. An empty array stands for
    zeros, but with an `origin` the round's sum is that of `derive_round_sum`. `lookahead_factors` are the
    multiples of the round's sum in `weights` and in `output`.
    """
    convert = weights.dtype.type
    step_factor, momentum_factor, typed_limit = convert(1 + beta), convert(beta * share), convert(limit)
    old_lookahead, new_lookahead = convert(-lookahead_factors[0]), convert(lookahead_factors[1])
    for index in range(len(weights)):
        weight, step = weights[index], total[index]
        velocity = momentum[index] if len(momentum) else convert(0)
        old_sum = round_sum[index] if len(round_sum) else convert(0)
        if len(origin):
            old_sum = _derive_sum(weight, origin[index], velocity, origin_factors[0], origin_factors[1])
        if old_lookahead:
            weight = _replace_weight(weight, weight + old_lookahead * old_sum, typed_limit)
        weight = _replace_weight(
            weight, weight + step_factor * step + momentum_factor * velocity, typed_limit
        )
        step += old_sum
        step = _saturate_value((step + velocity) * convert(beta) if ends_round else step, typed_limit)
        if new_lookahead:
            weight = _replace_weight(weight, weight + new_lookahead * step, typed_limit)
        total[index], output[index] = step, weight


@compile_inner_kernel
def _get_magnitude_bits(value: Any) -> Any:
    """These order like the magnitudes, with NaN last. Unlike that of floats, their maximum is vectorized."""
    return np.uint32(np.float32(value).view(np.uint32) & 0x7FFFFFFF)


@compile_kernel
def derive_round_sum(
    weights: NDArray[np.float32],
    origin: NDArray[np.float32],
    momentum: NDArray[np.float32],
    sum_factor: float,
    momentum_factor: float,
    round_sum: NDArray[np.float32],
) -> None:
    """Solve round_state.py's equation for `round_sum`. An empty `momentum` stands for zeros."""
    for index in range(len(weights)):
        velocity = momentum[index] if len(momentum) else np.float32(0)
        round_sum[index] = _derive_sum(weights[index], origin[index], velocity, sum_factor, momentum_factor)


@compile_kernel
def compare_round_sum(
    weights: NDArray[np.float32],
    origin: NDArray[np.float32],
    momentum: NDArray[np.float32],
    sum_factor: float,
    momentum_factor: float,
    round_sum: NDArray[np.float32],
) -> tuple[Any, Any]:
    """Return the largest error of `derive_round_sum`, and the largest magnitude in `weights` and `origin`."""
    error_bits = weight_bits = np.uint32(0)
    for index in range(len(weights)):
        velocity = momentum[index] if len(momentum) else np.float32(0)
        derived = _derive_sum(weights[index], origin[index], velocity, sum_factor, momentum_factor)
        error_bits = max(error_bits, _get_magnitude_bits(derived - round_sum[index]))
        weight_bits = max(
            weight_bits, _get_magnitude_bits(weights[index]), _get_magnitude_bits(origin[index])
        )
    return np.uint32(error_bits).view(np.float32), np.uint32(weight_bits).view(np.float32)
