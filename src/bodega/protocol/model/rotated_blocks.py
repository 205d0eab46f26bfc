"""The format of rotated blocks: 256 values at 1 to 4 bits each (journal/rotated-blocks.md).

A block is an F32 scale, then one plane of 32 bytes per bit. Bit i of a plane is bit i % 8 of its byte i // 8.
The level of value i is the sum, over the planes p, of +2^p if that bit is set and -2^p otherwise.

With H the Hadamard matrix, H[i, j] = (-1)^popcount(i & j), block number n of a sequence decodes to

    integers = outer_signs[n % SIGN_PERIOD_BLOCKS] * (H @ (inner_signs * (H @ levels)))
    values = float32(integers) * scale + 0.0

Every partial sum is an integer below 2^24, so it is exact in F32 in any order. The multiplication is the only
rounding, and adding zero turns -0 into +0. Decoding therefore gives the same bits on every processor.

A negative scale marks a *masked* block, which has at least two planes. Its last plane is a mask, and a value
whose bit is clear there is 0. The others decode as above, from the other planes and the scale's magnitude.
"""

import functools
import hashlib
import itertools
import math
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

ROTATED_BLOCK_ELEMENTS = 256
SCALE_BYTES = 4
PLANE_BYTES = ROTATED_BLOCK_ELEMENTS // 8
# Similar rows of a matrix would get similar errors from one rotation. A prime does not align with rows.
SIGN_PERIOD_BLOCKS = 1021
MIN_SCALE = 2.0**-126  # Encoders write 0 for a smaller scale, because some processors flush subnormals.
MAX_SCALE = 2.0**111  # The integers are below 2^16 in magnitude, so every value is finite.
# By bit count, the step of the uniform quantizer with the least squared error for a unit normal distribution.
QUANTIZER_STEPS: Mapping[int, float] = {1: 1.596, 2: 0.9957, 3: 0.586, 4: 0.3352}
ROTATED_DTYPES: Mapping[int, np.dtype[Any]] = {
    bit_count: np.dtype([("scale", "<f4"), ("planes", "u1", (bit_count, PLANE_BYTES))], align=True)
    for bit_count in QUANTIZER_STEPS
}


def count_rotated_blocks(element_count: int) -> int:
    return -(-element_count // ROTATED_BLOCK_ELEMENTS)


def is_rotated(dtype: np.dtype[Any]) -> bool:
    return dtype.names == ("scale", "planes")


def compute_tensor_start(name: str) -> int:
    """Return the sequence index at which an update's tensor starts, so that tensors differ in signs."""
    return zlib.crc32(name.encode()) * ROTATED_BLOCK_ELEMENTS


def get_bit_count(blocks: NDArray[Any]) -> int:
    return blocks.itemsize // PLANE_BYTES


@functools.lru_cache(maxsize=1024)  # At most 32 MiB.
def derive_sign_bits(seed: bytes) -> NDArray[np.uint8]:
    """Return read-only planes, in which a set bit means -1: the inner signs, then each row of outer signs."""
    data = hashlib.shake_128(seed).digest((1 + SIGN_PERIOD_BLOCKS) * PLANE_BYTES)
    return np.frombuffer(data, np.uint8).reshape(-1, PLANE_BYTES)


def compute_rotated_norm(blocks: NDArray[Any]) -> float:
    """Return the L2 norm of the decoded blocks, or NaN if a scale is invalid.

    Masked blocks count without their masks, which gives an upper bound that needs no decoding.
    """
    scales, words = blocks["scale"].astype(np.float64), blocks["planes"].view("<u8").transpose(1, 2, 0)
    min_scale = scales.min(initial=0)
    if not (-MAX_SCALE if len(words) > 1 else 0) <= min_scale <= scales.max(initial=0) <= MAX_SCALE:
        return math.nan
    level_squares = _sum_level_squares(words)
    if min_scale < 0:
        level_squares = np.where(scales < 0, _sum_level_squares(words[:-1]), level_squares)
    # The rotation multiplies norms by 256.
    return ROTATED_BLOCK_ELEMENTS * math.sqrt(np.einsum("i,i->", level_squares * scales, scales))


def _sum_level_squares(words: NDArray[np.uint64]) -> NDArray[np.int32]:
    """`words` is indexed by plane, word and block. The inner product of two planes follows from their XOR."""
    bit_count, _, block_count = words.shape
    level_squares = np.full(block_count, ROTATED_BLOCK_ELEMENTS * (2**bit_count - 1) ** 2, np.int32)
    for low, high in itertools.combinations(range(bit_count), 2):
        different_bits = np.bitwise_xor(words[low], words[high], order="C")
        level_squares -= np.bitwise_count(different_bits).sum(axis=0, dtype=np.int32) << (low + high + 2)
    return level_squares
