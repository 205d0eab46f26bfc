"""The model scenario's stand-in for training: deltas that cost nothing to make, and can each be found again.

Every delta is a window of one sequence of normal random numbers. Windows at different offsets are almost
orthogonal, so the model's correlation with each gives the coefficient with which that update entered it,
even after a lossy encoding. A small tensor, which travels exactly, is checked value by value.

The tensors of a larger model than _MAX_DISTINCT_VALUE_COUNT are overlapping views of a shorter sequence, so
its memory does not grow with its size. Only model_replay.py can check them.
"""

import itertools
import math
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt
import xxhash

from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.tensors import Tensors
from bodega.simulation.history.mean_model import replay_mean

_OFFSET_COUNT = 2**14
_MAX_DISTINCT_VALUE_COUNT = 2**28
_PERIOD_DIVISOR = 17  # Of that count. The period must be no multiple of a block or a slice.
_DELTA_SCALE = 1e-3
_WEIGHT_SCALE = 0.02
EXACT_TENSOR_NAME = "exact"
_EXACT_ELEMENT_COUNT = 16
_CHECKED_BLOCK_ELEMENTS = 2**21  # The smallest slice of F32 values, so that a fault in any one slice shows.
_TOLERATED_DEVIATIONS = 7.0
_TOLERATED_BIAS = 0.02


class StandInModel:
    def __init__(self, parameter_count: int, tensor_count: int, seed: int) -> None:
        bounds = [parameter_count * index // tensor_count for index in range(tensor_count + 1)]
        self.has_distinct_values = parameter_count <= _MAX_DISTINCT_VALUE_COUNT
        period = _MAX_DISTINCT_VALUE_COUNT // (1 if self.has_distinct_values else _PERIOD_DIVISOR)
        self._ranges = {
            f"weights.{index:06}": slice(start % period, start % period + stop - start)
            for index, (start, stop) in enumerate(itertools.pairwise(bounds))
        }
        self._value_count = max(indexes.stop for indexes in self._ranges.values())
        self._sequence = np.random.default_rng(seed).standard_normal(
            self._value_count + _OFFSET_COUNT + _EXACT_ELEMENT_COUNT, np.float32
        )
        self._sequence *= _DELTA_SCALE

    def create_initial_weights(self) -> Tensors:
        return self._split_values(self._compute_initial_values()) | {
            EXACT_TENSOR_NAME: np.zeros(_EXACT_ELEMENT_COUNT)
        }

    def get_delta(self, update_id: str) -> Tensors:
        window = self._sequence[_compute_offset(update_id) :]
        return self._split_values(window) | {EXACT_TENSOR_NAME: self._get_exact_delta(update_id)}

    def count_wrong_blocks(
        self,
        weights: Tensors,
        updates: Sequence[AcceptedUpdate],
        versions: Sequence[ModelVersion] = (),
        max_divisor: int = 1,
    ) -> int:
        """Compare `weights` with a replay of `updates`. The exact tensor counts as one block.

        With a `max_divisor` of their samples above 1, finding a single update needs model_replay.py too.
        The model must have distinct values.
        """
        wrong_count = int(not self.is_exact_tensor_correct(weights[EXACT_TENSOR_NAME], updates, versions))
        unit_vectors = (np.eye(1, _OFFSET_COUNT, _compute_offset(update.update_id))[0] for update in updates)
        coefficients = replay_mean((_OFFSET_COUNT,), updates, unit_vectors, versions)
        change = np.concatenate([weights[name] for name in self._ranges]) - self._compute_initial_values()
        start = 0
        for block in np.array_split(change, math.ceil(len(change) / _CHECKED_BLOCK_ELEMENTS)):
            wrong_count += not _has_coefficients(block, self._sequence[start:], coefficients, max_divisor)
            start += len(block)
        return wrong_count

    def is_exact_tensor_correct(
        self,
        values: npt.NDArray[np.float64],
        updates: Sequence[AcceptedUpdate],
        versions: Sequence[ModelVersion],
    ) -> bool:
        exact_deltas = (self._get_exact_delta(update.update_id) for update in updates)
        expected_values = replay_mean((_EXACT_ELEMENT_COUNT,), updates, exact_deltas, versions)
        return np.allclose(values, expected_values, 1e-9, 1e-15)

    def _compute_initial_values(self) -> npt.NDArray[np.float32]:
        return self._sequence[: self._value_count][::-1] * np.float32(_WEIGHT_SCALE / _DELTA_SCALE)

    def _get_exact_delta(self, update_id: str) -> npt.NDArray[np.float64]:
        return self._sequence[_compute_offset(update_id) :][:_EXACT_ELEMENT_COUNT].astype(np.float64)

    def _split_values(self, values: npt.NDArray[np.float32]) -> Tensors:
        return {name: values[indexes] for name, indexes in self._ranges.items()}


def _compute_offset(update_id: str) -> int:
    return xxhash.xxh3_64_intdigest(update_id.encode()) % _OFFSET_COUNT


def _has_coefficients(
    block: npt.NDArray[np.float32],
    sequence: npt.NDArray[np.float32],
    coefficients: npt.NDArray[np.float64],
    max_divisor: int,
) -> bool:
    """Whether `block` differs from the expected sum of windows only by noise that resembles none of them."""
    size = 1 << (len(block) + _OFFSET_COUNT).bit_length()
    spectrum = np.fft.rfft(sequence[: len(block) + _OFFSET_COUNT].astype(np.float64), size)

    def correlate_with_sequence(values: npt.NDArray[np.float64]) -> npt.NDArray[np.float64]:
        return np.fft.irfft(spectrum * np.fft.rfft(values, size).conj(), size)

    expected = correlate_with_sequence(coefficients)[: len(block)]
    residual = block - expected
    window_energy = len(block) * _DELTA_SCALE**2
    errors = correlate_with_sequence(residual)[:_OFFSET_COUNT] / window_energy
    deviation = np.linalg.norm(residual) * _DELTA_SCALE / window_energy
    tolerances = _TOLERATED_DEVIATIONS * deviation + _TOLERATED_BIAS * np.abs(coefficients)
    max_residual_norm = math.sqrt(2 * max_divisor - 1) * np.linalg.norm(expected)
    return bool(np.linalg.norm(residual) <= max_residual_norm and (np.abs(errors) <= tolerances).all())
