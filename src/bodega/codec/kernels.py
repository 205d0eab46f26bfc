"""The loops over rotated blocks. They check no bounds, and an empty `base` stands for zeros."""

import numpy as np
from numpy.typing import NDArray

from bodega.codec.block_intrinsics import (
    allocate_block,
    decode_block,
    encode_block,
    get_pointer,
    prefetch_ahead,
)
from bodega.protocol.rotated_blocks import (
    PLANE_BYTES,
    ROTATED_BLOCK_ELEMENTS,
    SCALE_BYTES,
    SIGN_PERIOD_BLOCKS,
)
from bodega.runtime.kernel_compiler import compile_kernel


@compile_kernel
def encode_range(
    values: NDArray[np.float32],
    base: NDArray[np.float32],
    block_bytes: NDArray[np.uint8],
    bit_count: int,
    sign_bits: NDArray[np.uint8],
    start: int,
    steps: NDArray[np.float32],
    is_unbiased: bool,
    masks_only_zeros: bool,
) -> None:
    zeros, partial_values, partial_base = allocate_block(), allocate_block(), allocate_block()
    byte_offset = 0
    for offset in range(0, len(values), ROTATED_BLOCK_ELEMENTS):
        minuend, subtrahend = get_pointer(values, offset), get_pointer(base, offset) if len(base) else zeros
        prefetch_ahead(minuend)
        prefetch_ahead(subtrahend)
        value_count = min(len(values) - offset, ROTATED_BLOCK_ELEMENTS)
        if value_count < ROTATED_BLOCK_ELEMENTS:
            for index in range(value_count):
                partial_values[index], partial_base[index] = minuend[index], subtrahend[index]
            minuend, subtrahend = partial_values, partial_base
        sign_row = 1 + (start + offset) // ROTATED_BLOCK_ELEMENTS % SIGN_PERIOD_BLOCKS
        inner_signs, outer_signs = get_pointer(sign_bits, 0), get_pointer(sign_bits, sign_row * PLANE_BYTES)
        block = get_pointer(block_bytes, byte_offset)
        encode_block(
            minuend,
            subtrahend,
            value_count,
            block,
            bit_count,
            inner_signs,
            outer_signs,
            get_pointer(steps, 0),
            is_unbiased,
            masks_only_zeros,
        )
        byte_offset += SCALE_BYTES + bit_count * PLANE_BYTES


@compile_kernel
def decode_range(
    block_bytes: NDArray[np.uint8],
    base: NDArray[np.float32],
    output: NDArray[np.float32],
    bit_count: int,
    sign_bits: NDArray[np.uint8],
    start: int,
    factor: float,
) -> None:
    zeros, partial_block = allocate_block(), allocate_block()
    byte_offset = 0
    for offset in range(-(start % ROTATED_BLOCK_ELEMENTS), len(output), ROTATED_BLOCK_ELEMENTS):
        target, addend = get_pointer(output, offset), get_pointer(base, offset) if len(base) else zeros
        prefetch_ahead(addend)
        is_partial = offset < 0 or offset + ROTATED_BLOCK_ELEMENTS > len(output)
        if is_partial:
            target, addend = partial_block, zeros
        sign_row = 1 + (start + offset) // ROTATED_BLOCK_ELEMENTS % SIGN_PERIOD_BLOCKS
        inner_signs, outer_signs = get_pointer(sign_bits, 0), get_pointer(sign_bits, sign_row * PLANE_BYTES)
        block = get_pointer(block_bytes, byte_offset)
        decode_block(block, addend, target, bit_count, inner_signs, outer_signs, factor)
        byte_offset += SCALE_BYTES + bit_count * PLANE_BYTES
        if is_partial:
            for index in range(max(offset, 0), min(offset + ROTATED_BLOCK_ELEMENTS, len(output))):
                value = partial_block[index - offset]
                output[index] = base[index] + value if len(base) else value
