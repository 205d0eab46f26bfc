"""Encodes the delta of one tensor of an update, and decodes it."""

import collections
import math
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.codec.rotation import decode_blocks, encode_blocks, encode_sequences, find_wide_blocks
from bodega.protocol.model.encodings import ROTATED_BIT_COUNTS, describe_upload, round_to_bf16
from bodega.protocol.model.quantization import BLOCK_ELEMENTS, dequantize_blocks, quantize_values
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, compute_tensor_start, is_rotated
from bodega.protocol.run.manifest import Encoding, TensorSpec
from bodega.protocol.tensors import Tensors

MAX_JOINED_ELEMENTS = 2**14  # Per tensor. Copying a larger one costs more than a kernel call of its own.
_JOINED_TENSOR_COUNT = 64
# From about this magnitude, a weight decay of 0.01 to 0.1 changes a weight by more than an Adam step does.
_MIN_LARGE_WEIGHT = 64.0


def has_large_outliers(weights: NDArray[Any], square_sum: float = math.inf) -> bool:
    """Return whether a quantized delta of `weights` could corrupt small ones, as beside an additive mask.

    A small `square_sum` of `weights` excludes a large weight, so they are not read.
    """
    if square_sum < _MIN_LARGE_WEIGHT**2:
        return False
    return bool(find_wide_blocks(weights, min_magnitude=_MIN_LARGE_WEIGHT).any())


def encode_delta(
    name: str, delta: NDArray[Any], spec: TensorSpec, encoding: Encoding, seed: bytes
) -> NDArray[Any]:
    """Return `delta` as `describe_upload` describes it. The result depends only on the arguments."""
    if (dtype_name := describe_upload(spec, encoding).dtype) == spec.dtype:
        return delta
    if encoding in ROTATED_BIT_COUNTS:
        return rotate_delta(name, delta, ROTATED_BIT_COUNTS[encoding], seed)
    if encoding == Encoding.BF16:
        return round_to_bf16(delta)
    random = np.random.default_rng([zlib.crc32(name.encode()), int.from_bytes(seed)])
    return quantize_values(delta, dtype_name, random)


def rotate_delta(
    name: str, values: NDArray[Any], bit_count: int, seed: bytes, base: NDArray[Any] | None = None
) -> NDArray[Any]:
    """Return the rotated blocks of `values - base`, without a temporary array of that difference."""
    return encode_blocks(
        values, bit_count, seed, is_unbiased=True, base=base, start=compute_tensor_start(name)
    )


def rotate_deltas(
    tensors: Mapping[str, NDArray[Any]],
    bit_counts: Mapping[str, int],
    seed: bytes,
    bases: Mapping[str, NDArray[Any]] | None = None,
) -> Tensors:
    """Return `rotate_delta` of each tensor in `bit_counts`. Small tensors share a kernel call."""
    blocks, groups = {}, collections.defaultdict(list)
    for name, bit_count in bit_counts.items():
        if tensors[name].size > MAX_JOINED_ELEMENTS:
            blocks[name] = rotate_delta(name, tensors[name], bit_count, seed, bases[name] if bases else None)
        else:
            groups[bit_count].append(name)
    for bit_count, group in groups.items():
        for start in range(0, len(group), _JOINED_TENSOR_COUNT):
            names = group[start : start + _JOINED_TENSOR_COUNT]
            sequences = [(compute_tensor_start(name), tensors[name].size) for name in names]
            values, base = _join_tensors(tensors, names), _join_tensors(bases, names) if bases else None
            blocks.update(
                zip(names, encode_sequences(values, base, sequences, bit_count, seed, True), strict=True)
            )
    return blocks


def _join_tensors(tensors: Mapping[str, NDArray[Any]], names: list[str]) -> NDArray[np.float32]:
    return np.concatenate([np.asarray(tensors[name]).ravel() for name in names], dtype=np.float32)


def decode_delta(name: str, data: NDArray[Any], element_count: int, seed: bytes) -> NDArray[Any]:
    """Return the flat values of an update's tensor."""
    return decode_delta_range(name, data, 0, element_count, seed)


def decode_delta_range(name: str, data: NDArray[Any], start: int, count: int, seed: bytes) -> NDArray[Any]:
    """Return `count` of the flat values. `start` must be the first index of a block."""
    if is_rotated(data.dtype):
        blocks, output = data[start // ROTATED_BLOCK_ELEMENTS :], np.empty(count, np.float32)
        return decode_blocks(blocks, seed, output, start=compute_tensor_start(name) + start)
    if data.dtype.names:
        return dequantize_blocks(data[start // BLOCK_ELEMENTS : -(-(start + count) // BLOCK_ELEMENTS)], count)
    return data.reshape(-1)[start : start + count]
