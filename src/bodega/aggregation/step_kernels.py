"""Changes a tensor's weights in place, in one pass over memory. It loads Numba.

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


@compile_kernel
def apply_outer_step(
    weights: NDArray[Any],
    total: NDArray[Any],
    round_sum: NDArray[Any],
    momentum: NDArray[Any],
    beta: float,
    share: float,
    ends_round: bool,
    limit: float,
) -> None:
    """Apply outer_step.py's rule to `total`, the sum of share * delta. An empty array stands for zeros.

    `total` becomes the round's sum, or with `ends_round` the next round's momentum.
    """
    convert = weights.dtype.type
    step_factor, momentum_factor, typed_limit = convert(1 + beta), convert(beta * share), convert(limit)
    for index in range(len(weights)):
        step, velocity = total[index], momentum[index] if len(momentum) else convert(0)
        weight = weights[index] + step_factor * step + momentum_factor * velocity
        weights[index] = _replace_weight(weights[index], weight, typed_limit)
        step += round_sum[index] if len(round_sum) else convert(0)
        total[index] = _saturate_value((step + velocity) * convert(beta) if ends_round else step, typed_limit)


@compile_inner_kernel
def _derive_sum(weight: Any, origin: Any, velocity: Any, sum_factor: float, momentum_factor: float) -> Any:
    return (weight - origin - np.float32(momentum_factor) * velocity) * np.float32(1 / sum_factor)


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
