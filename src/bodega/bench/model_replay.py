"""Checks each slice of a model against a replay of the encodings that its members have sent.

A sample's noise hides a single update from the correlation of model_deltas.py. But an encoding is determined
by its delta and its header, so it can be repeated, and the model must equal their sum up to F32 rounding.
The replay selects blocks with NumPy, and shares no loop with the aggregator.
"""

import math
import random
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.bench.model_deltas import EXACT_TENSOR_NAME, StandInModel
from bodega.codec.rotation import decode_blocks, encode_blocks
from bodega.codec.sampling import list_sampled_indexes
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.encodings import ROTATED_BIT_COUNTS, is_encoded
from bodega.protocol.model.rotated_blocks import (
    ROTATED_BLOCK_ELEMENTS,
    compute_tensor_start,
    count_rotated_blocks,
)
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS, Sampling
from bodega.protocol.model.slices import ModelLayout, TensorRange
from bodega.protocol.run.manifest import Encoding
from bodega.protocol.tensors import Tensors, describe_tensors
from bodega.simulation.history.mean_model import replay_mean

_MAX_REPLAYED_VALUE_COUNT = 2**31  # Over all updates, unless that leaves a slice less than the next.
# A range of this size contains a whole group, so every update has a block in it.
_MIN_SLICE_VALUE_COUNT = 2 * max(SAMPLE_DIVISORS) * ROTATED_BLOCK_ELEMENTS
_ROUNDING_ERROR = 2.0**-22  # Relative to the weights, per root of the number of versions.
_MAX_MOMENTUM_GAIN = 10  # A momentum of 0.9 adds a round's rounding error again in each later round.


class SentEncoding(NamedTuple):
    rotation_seed: bytes
    sampling: Sampling


class WeightWindow(NamedTuple):
    slice_index: int
    tensor_range: TensorRange
    data: bytes  # F32 values.


def select_ranges(layout: ModelLayout, update_count: int) -> list[tuple[int, TensorRange]]:
    """Return the parts of each slice that a replay of `update_count` updates can check, with its index."""
    slices = layout.slices
    value_count = max(_MIN_SLICE_VALUE_COUNT, _MAX_REPLAYED_VALUE_COUNT // (update_count * len(slices)))
    return [(index, part) for index, parts in enumerate(slices) for part in _iter_windows(parts, value_count)]


def select_windows(weights: Tensors, update_count: int) -> list[WeightWindow]:
    return [
        WeightWindow(index, part, weights[part.name][part.start : part.stop].tobytes())
        for index, part in select_ranges(ModelLayout(describe_tensors(weights)), update_count)
    ]


def count_wrong_slices(
    model: StandInModel,
    windows: Sequence[WeightWindow],
    updates: Sequence[AcceptedUpdate],
    encodings: Mapping[bytes, SentEncoding],
    version_count: int,
) -> int:
    """`encodings` has the digest of each of the `updates`, of which none may be rebased."""
    unit_vectors = (np.eye(1, len(updates), index)[0] for index in range(len(updates)))
    coefficients = replay_mean((len(updates),), updates, unit_vectors)
    initial_weights = model.create_initial_weights()
    schema = describe_tensors(initial_weights)
    expected_values = [
        initial_weights[name][start:stop].astype(np.float64) for _, (name, start, stop), _ in windows
    ]
    for update, coefficient in zip(updates, coefficients, strict=True):
        delta, encoding = model.get_delta(update.update_id), encodings[update.digest]
        for (_, window, _), expected in zip(windows, expected_values, strict=True):
            if is_encoded(schema[window.name], Encoding.ROTATED2):
                indexes, values = _replay_encoding(delta[window.name], window, encoding)
                expected[indexes] += coefficient * values
            else:
                expected += coefficient * delta[window.name][window.start : window.stop].astype(np.float64)
    wrong_indexes = set()
    gain = min(1 + sum(update.weight.ends_round for update in updates if update.weight), _MAX_MOMENTUM_GAIN)
    for (index, _, data), expected in zip(windows, expected_values, strict=True):
        max_error = gain * _ROUNDING_ERROR * math.sqrt(version_count) * np.abs(expected).max()
        if not np.abs(np.frombuffer(data, np.float32) - expected).max() <= max_error:
            wrong_indexes.add(index)
    return len(wrong_indexes)


def _iter_windows(parts: Sequence[TensorRange], value_count: int) -> Iterator[TensorRange]:
    """Yield random ranges of a slice that together have `value_count` values, or all of them."""
    generator = random.Random(str(parts[0]))
    for name, start, stop in generator.sample(parts, len(parts)):
        if name != EXACT_TENSOR_NAME and (size := min(stop - start, value_count)):
            window_start = generator.randint(start, stop - size)
            yield TensorRange(name, window_start, window_start + size)
            value_count -= size


def _replay_encoding(
    delta: npt.NDArray[np.float32], window: TensorRange, encoding: SentEncoding
) -> tuple[npt.NDArray[np.int64], npt.NDArray[np.float64]]:
    """Return the indexes in `window` of the values that were sent of a tensor's `delta`, and the values."""
    (name, start, stop), (seed, sampling) = window, encoding
    first_block, stop_block = start // ROTATED_BLOCK_ELEMENTS, count_rotated_blocks(stop)
    offset = first_block * ROTATED_BLOCK_ELEMENTS
    values, sequence_start = (
        delta[offset : stop_block * ROTATED_BLOCK_ELEMENTS],
        compute_tensor_start(name) + offset,
    )
    blocks = encode_blocks(
        values, ROTATED_BIT_COUNTS[Encoding.ROTATED2], seed, is_unbiased=True, start=sequence_start
    )
    decoded = decode_blocks(blocks, seed, np.empty_like(values), start=sequence_start)
    block_indexes = list_sampled_indexes(name, stop_block, sampling)
    block_starts = ROTATED_BLOCK_ELEMENTS * block_indexes[block_indexes >= first_block]
    indexes = np.add.outer(block_starts, np.arange(ROTATED_BLOCK_ELEMENTS)).ravel()
    indexes = indexes[(indexes >= start) & (indexes < stop)]
    return indexes - start, sampling.divisor * decoded[indexes - offset].astype(np.float64)
