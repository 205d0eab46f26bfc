"""The loops over rotated blocks. They check no bounds, and an empty `base` stands for zeros.

An array that has a `_type` argument is passed as bytes; see conversion_kernels.py.
"""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from bodega.codec.block_intrinsics import (
    PREFETCH_BLOCKS,
    allocate_block,
    cast_pointer,
    decode_block,
    encode_block,
    get_pointer,
    prefetch_block,
)
from bodega.codec.conversion_kernels import F32_CODE, load_values, narrow_values
from bodega.protocol.model.rotated_blocks import (
    PLANE_BYTES,
    ROTATED_BLOCK_ELEMENTS,
    SCALE_BYTES,
    SIGN_PERIOD_BLOCKS,
)
from bodega.protocol.model.sampled_blocks import SHIFT_PERIOD_GROUPS
from bodega.runtime.kernel_compiler import compile_inner_kernel, compile_kernel

Bytes: TypeAlias = NDArray[np.uint8]

# The totals of a tile stay in the L2 cache while updates are added.
_MAX_TILE_GROUPS, _MAX_TILE_BLOCKS = 64, 256

# A magnitude is *small* below 2^-6 times its block's maximum, and otherwise *medium* below 2^-3 times it.
_SMALL_EXPONENT_GAP, _MEDIUM_EXPONENT_GAP = 6, 3
# A block's RMS difference is harmless up to these multiples of its small values' RMS difference and RMS.
_MAX_DIFFERENCE_RATIO, _MAX_VALUE_RATIO = 4.0, 1 / 32


@compile_inner_kernel
def _get_outer_sign_offset(sequence_index: int) -> Any:
    return (1 + sequence_index // ROTATED_BLOCK_ELEMENTS % SIGN_PERIOD_BLOCKS) * PLANE_BYTES


@compile_kernel
def encode_range(
    values: Bytes,
    value_type: int,
    base: Bytes,
    base_type: int,
    sequences: NDArray[np.int64],
    block_bytes: Bytes,
    bit_count: int,
    sign_bits: Bytes,
    steps: NDArray[np.float32],
    is_unbiased: bool,
    masks_only_zeros: bool,
) -> None:
    """Each row of `sequences` describes a part of `values`: its first index, its `start` and its size."""
    zeros, partial_values, partial_base = allocate_block(), allocate_block(), allocate_block()
    wide_values, wide_base = allocate_block(), allocate_block()
    byte_offset = 0
    for first, start, element_count in sequences:
        for offset in range(0, element_count, ROTATED_BLOCK_ELEMENTS):
            value_count = min(element_count - offset, ROTATED_BLOCK_ELEMENTS)
            minuend = load_values(values, value_type, first + offset, value_count, wide_values)
            subtrahend = (
                load_values(base, base_type, first + offset, value_count, wide_base) if len(base) else zeros
            )
            if value_count < ROTATED_BLOCK_ELEMENTS:
                for index in range(value_count):
                    partial_values[index], partial_base[index] = minuend[index], subtrahend[index]
                for index in range(value_count, ROTATED_BLOCK_ELEMENTS):
                    partial_values[index] = partial_base[index] = np.float32(0)
                minuend, subtrahend = partial_values, partial_base
            encode_block(
                minuend,
                subtrahend,
                value_count,
                get_pointer(block_bytes, byte_offset),
                bit_count,
                get_pointer(sign_bits, 0),
                get_pointer(sign_bits, _get_outer_sign_offset(start + offset)),
                get_pointer(steps, 0),
                is_unbiased,
                masks_only_zeros,
            )
            byte_offset += SCALE_BYTES + bit_count * PLANE_BYTES


@compile_kernel
def decode_range(
    block_bytes: Bytes,
    base: Bytes,
    base_type: int,
    output: Bytes,
    output_type: int,
    element_count: int,
    bit_count: int,
    sign_bits: Bytes,
    start: int,
    factor: float,
    selection: NDArray[np.int64],
    is_selective: bool,
) -> None:
    zeros, partial_block = allocate_block(), allocate_block()
    wide_base, wide_output = allocate_block(), allocate_block()
    block_size, selection_index = SCALE_BYTES + bit_count * PLANE_BYTES, 0
    byte_offset = -block_size
    for offset in range(-(start % ROTATED_BLOCK_ELEMENTS), element_count, ROTATED_BLOCK_ELEMENTS):
        byte_offset += block_size
        if is_selective:
            while (
                selection_index < len(selection)
                and selection[selection_index] + ROTATED_BLOCK_ELEMENTS <= offset
            ):
                selection_index += 1
            if (
                selection_index == len(selection)
                or selection[selection_index] >= offset + ROTATED_BLOCK_ELEMENTS
            ):
                continue
        first = max(offset, 0)
        count = min(offset + ROTATED_BLOCK_ELEMENTS, element_count) - first
        addend = load_values(base, base_type, first, count, wide_base) if len(base) else zeros
        is_wide, is_partial = output_type == F32_CODE, count < ROTATED_BLOCK_ELEMENTS
        target = cast_pointer(get_pointer(output, 4 * first), np.float32) if is_wide else wide_output
        decode_block(
            get_pointer(block_bytes, byte_offset),
            zeros if is_partial else addend,
            partial_block if is_partial else target,
            bit_count,
            get_pointer(sign_bits, 0),
            get_pointer(sign_bits, _get_outer_sign_offset(start + offset)),
            factor,
        )
        if is_partial:
            for index in range(count):
                target[index] = addend[index] + partial_block[first - offset + index]
        if not is_wide:
            narrow_values(wide_output, count, output, output_type, first)


@compile_kernel
def mark_wide_blocks(
    values: Bytes,
    value_type: int,
    base: Bytes,
    base_type: int,
    element_count: int,
    min_magnitude_bits: int,
    is_wide: NDArray[np.bool_],
) -> None:
    """See `rotation.find_wide_blocks`. `is_wide` is initially False. Magnitudes are compared as bits."""
    zeros, value_buffer, base_buffer = allocate_block(), allocate_block(), allocate_block()
    magnitudes = cast_pointer(allocate_block(), np.int32)
    min_bits = np.int32(len(base) > 0)
    for offset in range(0, element_count, ROTATED_BLOCK_ELEMENTS):
        count = min(element_count - offset, ROTATED_BLOCK_ELEMENTS)
        new = load_values(values, value_type, offset, count, value_buffer)
        old = load_values(base, base_type, offset, count, base_buffer) if len(base) else zeros
        new_bits, old_bits, max_bits = cast_pointer(new, np.int32), cast_pointer(old, np.int32), np.int32(0)
        for index in range(count):
            bits = max(np.int32(new_bits[index] & 0x7FFFFFFF), np.int32(old_bits[index] & 0x7FFFFFFF))
            magnitudes[index], max_bits = bits, max(max_bits, bits)
        if max_bits < min_magnitude_bits:
            continue
        small_limit = np.int32(max_bits - (_SMALL_EXPONENT_GAP << 23))
        medium_limit = np.int32(max_bits - (_MEDIUM_EXPONENT_GAP << 23))
        small_count = medium_count = np.int32(0)
        for index in range(count):
            bits = magnitudes[index]
            small_count = np.int32(small_count + ((bits >= min_bits) & (bits < small_limit)))
            medium_count = np.int32(medium_count + ((bits >= small_limit) & (bits < medium_limit)))
        if small_count <= medium_count:  # Values of one scale have 7 medium ones per small one.
            continue
        difference_squares = small_difference_squares = small_squares = 0.0
        for index in range(count):
            square = (np.float64(new[index]) - old[index]) ** 2
            difference_squares += square
            if magnitudes[index] < small_limit:
                small_difference_squares += square
                small_squares += np.float64(new[index]) ** 2
        limit = _MAX_DIFFERENCE_RATIO**2 * small_difference_squares + _MAX_VALUE_RATIO**2 * small_squares
        is_wide[offset // ROTATED_BLOCK_ELEMENTS] = difference_squares * small_count > limit * count


@compile_kernel
def sum_squares(values: Bytes, value_type: int, element_count: int) -> float:
    """One F32 accumulator per index in a block lets LLVM vectorize the loop without reordering a sum."""
    sums, wide_values = allocate_block(), allocate_block()
    for offset in range(0, element_count, ROTATED_BLOCK_ELEMENTS):
        count = min(element_count - offset, ROTATED_BLOCK_ELEMENTS)
        block = load_values(values, value_type, offset, count, wide_values)
        for index in range(count):
            sums[index] += block[index] * block[index]
    total = 0.0
    for index in range(ROTATED_BLOCK_ELEMENTS):
        total += sums[index]
    return total


@compile_kernel
def narrow_range(values: NDArray[np.float32], output: Bytes, output_type: int) -> None:
    narrow_values(get_pointer(values, 0), len(values), output, output_type, 0)


@compile_inner_kernel
def _get_block_start(
    group_index: int, divisor: int, sample_offset: int, shifts: Any, tensor_start: int
) -> Any:
    """Return the index, in its tensor, of the first value of a group's sampled block."""
    shift = shifts[(tensor_start // ROTATED_BLOCK_ELEMENTS + group_index) % SHIFT_PERIOD_GROUPS]
    return (group_index * divisor + ((sample_offset + shift) & (divisor - 1))) * ROTATED_BLOCK_ELEMENTS


@compile_kernel
def add_updates(
    total: NDArray[np.float32],
    ranges: NDArray[np.int64],
    data: Bytes,
    update_offsets: NDArray[np.int64],
    sign_bits: Bytes,
    factors: NDArray[np.float64],
    sample_offsets: NDArray[np.int64],
    shift_bytes: Bytes,
) -> None:
    """`sign_bits` has a row per update. See `rotation.BlockRange` for the rows of `ranges`."""
    zeros, partial_block, shifts = allocate_block(), allocate_block(), get_pointer(shift_bytes, 0)
    for byte_offset, bit_count, total_start, element_count, start, tensor_start, divisor in ranges:
        group_size, block_size = divisor * ROTATED_BLOCK_ELEMENTS, SCALE_BYTES + bit_count * PLANE_BYTES
        first_group, stop_group = start // group_size, -(-(start + element_count) // group_size)
        tile_group_count = min(_MAX_TILE_GROUPS, _MAX_TILE_BLOCKS // divisor)
        for tile_start in range(first_group, stop_group, tile_group_count):
            for row in range(len(factors)):
                sign_offset, sample_offset = row * sign_bits.shape[1], sample_offsets[row]
                for group in range(tile_start, min(tile_start + tile_group_count, stop_group)):
                    if row < divisor:  # Later updates mostly find their blocks in the cache.
                        next_start = _get_block_start(
                            group + PREFETCH_BLOCKS, divisor, sample_offset, shifts, tensor_start
                        )
                        prefetch_block(get_pointer(total, total_start), next_start - start)
                    block_start = _get_block_start(group, divisor, sample_offset, shifts, tensor_start)
                    offset = block_start - start
                    is_partial = offset < 0 or offset + ROTATED_BLOCK_ELEMENTS > element_count
                    target = get_pointer(total, total_start + offset)
                    decode_block(
                        get_pointer(
                            data, update_offsets[row] + byte_offset + (group - first_group) * block_size
                        ),
                        zeros if is_partial else target,
                        partial_block if is_partial else target,
                        bit_count,
                        get_pointer(sign_bits, sign_offset),
                        get_pointer(
                            sign_bits, sign_offset + _get_outer_sign_offset(tensor_start + block_start)
                        ),
                        factors[row],
                    )
                    if is_partial:
                        for index in range(
                            max(offset, 0), min(offset + ROTATED_BLOCK_ELEMENTS, element_count)
                        ):
                            total[total_start + index] += partial_block[index - offset]
