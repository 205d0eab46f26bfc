"""Block quantization of floating-point deltas (journal/update-encodings.md).

A block stands for BLOCK_ELEMENTS consecutive values of a flattened tensor: an F32 scale, then one signed
code per value. A value is its code times the scale. In a Q4 block, byte i holds the code of value i in its
low half and that of value i + 64 in its high half. A tensor's last block is padded with zeros.
The dtypes R1 to R4 are the blocks of rotated_blocks.py.
"""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from bodega.protocol.model.rotated_blocks import (
    ROTATED_BLOCK_ELEMENTS,
    ROTATED_DTYPES,
    compute_rotated_norm,
    is_rotated,
)
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling

BLOCK_ELEMENTS = 128
BLOCK_DTYPES: Mapping[str, np.dtype[Any]] = {
    "Q8": np.dtype([("scale", "<f4"), ("codes", "i1", BLOCK_ELEMENTS)], align=True),
    "Q4": np.dtype([("scale", "<f4"), ("codes", "i1", BLOCK_ELEMENTS // 2)], align=True),
    **{f"R{bit_count}": dtype for bit_count, dtype in ROTATED_DTYPES.items()},
}

_MAX_CODES = {"Q8": 127, "Q4": 7}
_HALF_BLOCK = BLOCK_ELEMENTS // 2
_PIECE_BLOCKS = 1024  # Keeps temporary arrays in the L2 cache.
_PIECE_ELEMENTS = _PIECE_BLOCKS * BLOCK_ELEMENTS
_MIN_SCALE = np.finfo(np.float32).tiny
_MAX_MAGNITUDE = np.float32(float.fromhex("0x1.fffff8p127"))  # Keeps the largest code times the scale finite.


class QuantizedRange(NamedTuple):
    """`size` values of a flattened tensor from index `start` on. The first block stands for that index."""

    blocks: NDArray[Any]
    start: int
    size: int
    rotation_seed: bytes = b""
    sampling: Sampling = UNSAMPLED


Deltas: TypeAlias = Mapping[str, NDArray[Any] | QuantizedRange]  # Flat, by tensor name.


def get_block_size(dtype_name: str, sample_divisor: int = 1) -> int:
    """Return the number of values that one block stands for. Only rotated blocks are sampled."""
    return sample_divisor * ROTATED_BLOCK_ELEMENTS if is_rotated(BLOCK_DTYPES[dtype_name]) else BLOCK_ELEMENTS


def count_blocks(element_count: int, dtype_name: str, sample_divisor: int = 1) -> int:
    return -(-element_count // get_block_size(dtype_name, sample_divisor))


def quantize_values(values: NDArray[Any], dtype_name: str, random: np.random.Generator) -> NDArray[Any]:
    """Round each of the finite `values` up or down at random, so that its expected error is zero."""
    values, max_code = values.reshape(-1), _MAX_CODES[dtype_name]
    blocks = np.empty(count_blocks(values.size, dtype_name), BLOCK_DTYPES[dtype_name])
    # A random window of one table per piece. A new number per value would triple the cost.
    noise_count = min(_PIECE_ELEMENTS, blocks.size * BLOCK_ELEMENTS)
    noise = random.random(2 * noise_count, np.float32)
    for start in range(0, values.size, _PIECE_ELEMENTS):
        piece = values[start : start + _PIECE_ELEMENTS].astype(np.float32, copy=False)
        if padding_count := -piece.size % BLOCK_ELEMENTS:
            piece = np.pad(piece, (0, padding_count))
        rows = piece.reshape(-1, BLOCK_ELEMENTS)
        # Magnitudes order like their bit patterns, and NumPy reduces integers faster.
        magnitudes = (rows.view(np.int32) & 0x7FFFFFFF).max(axis=1).view(np.float32)
        scales = np.minimum(magnitudes, _MAX_MAGNITUDE) / np.float32(max_code)
        # With the next smaller divisor, the largest value of a block always gets `max_code`.
        positions = rows / np.maximum(np.nextafter(scales, np.float32(0)), _MIN_SCALE)[:, None]
        noise_start = random.integers(noise_count)
        positions += noise[noise_start : noise_start + piece.size].reshape(rows.shape)
        np.floor(positions, out=positions)
        codes = positions.clip(-max_code, max_code, out=positions).astype(np.int8)
        if dtype_name == "Q4":
            codes = codes[:, :_HALF_BLOCK] & 15 | codes[:, _HALF_BLOCK:] * np.int8(16)
        output = blocks[start // BLOCK_ELEMENTS :][: len(rows)]
        output["scale"], output["codes"] = scales, codes
    return blocks


def dequantize_blocks(blocks: NDArray[Any], element_count: int) -> NDArray[np.float32]:
    codes = blocks["codes"]
    if codes.shape[1] == _HALF_BLOCK:
        codes = np.concatenate(_split_codes(codes), axis=1)
    values: NDArray[np.float32] = codes * blocks["scale"][:, None]
    return values.reshape(-1)[:element_count]


def compute_block_norm(blocks: NDArray[Any]) -> float:
    """Return the L2 norm of the values. It is NaN if a value is not finite in F32."""
    if is_rotated(blocks.dtype):
        return compute_rotated_norm(blocks)
    square_sum = 0.0
    for index in range(0, len(blocks), 2 * _PIECE_BLOCKS):
        piece = blocks[index : index + 2 * _PIECE_BLOCKS]
        if piece["codes"].shape[1] == _HALF_BLOCK:
            low_codes, high_codes = _split_codes(piece["codes"])
            squares = (low_codes * low_codes + high_codes * high_codes).view(np.uint8).astype(np.uint16)
        else:
            squares = np.square(piece["codes"], dtype=np.float32)
        scales = piece["scale"].astype(np.float64)
        square_sum += float(np.einsum("i,i,i->", np.einsum("ij->i", squares), scales, scales))
    if (norm := math.sqrt(square_sum)) <= float(_MAX_MAGNITUDE):
        return norm
    with np.errstate(all="ignore"):  # A finite scale times a code may still overflow.
        is_finite = np.isfinite(dequantize_blocks(blocks, len(blocks) * BLOCK_ELEMENTS)).all()
    return norm if is_finite else math.nan


def _split_codes(codes: NDArray[np.int8]) -> tuple[NDArray[np.int8], NDArray[np.int8]]:
    """Return the signed low and high halves."""
    codes = np.ascontiguousarray(codes)
    return codes * np.int8(16) >> 4, codes >> 4
