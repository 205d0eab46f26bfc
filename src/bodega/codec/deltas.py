"""Encodes the delta of one tensor of an update, and decodes it."""

import zlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.codec.rotation import decode_blocks, encode_blocks
from bodega.protocol.encodings import ROTATED_BIT_COUNTS, describe_upload, round_to_bf16
from bodega.protocol.manifest import Encoding, TensorSpec
from bodega.protocol.quantization import dequantize_blocks, quantize_values
from bodega.protocol.rotated_blocks import compute_tensor_start, is_rotated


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


def decode_delta(name: str, data: NDArray[Any], element_count: int, seed: bytes) -> NDArray[Any]:
    """Return the flat values of an update's tensor."""
    if is_rotated(data.dtype):
        return decode_blocks(
            data, seed, np.empty(element_count, np.float32), start=compute_tensor_start(name)
        )
    return dequantize_blocks(data, element_count) if data.dtype.names else data.reshape(-1)
