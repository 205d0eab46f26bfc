"""Encodes and decodes a sequence of values as rotated blocks. The first call loads Numba.

The functions are deterministic, release the GIL, and allocate no temporary array if their arguments are
contiguous F32, BF16 or F16. `start` is the index, in the whole sequence, of a call's first value.
"""

import functools
import importlib
import itertools
from collections.abc import Sequence
from types import ModuleType
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from bodega.protocol.errors import InvariantError
from bodega.protocol.model.rotated_blocks import (
    PLANE_BYTES,
    QUANTIZER_STEPS,
    ROTATED_BLOCK_ELEMENTS,
    ROTATED_DTYPES,
    SCALE_BYTES,
    count_rotated_blocks,
    derive_sign_bits,
    get_bit_count,
)
from bodega.protocol.model.sampled_blocks import SHIFTS, count_groups

# The ascending first indexes of the ranges that a caller needs, each of ROTATED_BLOCK_ELEMENTS values.
# They are relative to the first value of an output, and may be outside of it. None selects all values.
Selection: TypeAlias = NDArray[np.int64] | None

VALUE_DTYPE_NAMES = ("float32", "bfloat16", "float16")  # The kernels get an index in this as a type code.

_MIN_SUMMED_KERNEL_VALUES = 2**14  # A member with a small, exact model never loads Numba.
_NO_SELECTION = np.empty(0, np.int64)
_NO_BASE = np.frombuffer(b"", np.float32)
_STEPS_BY_BIT_COUNT = np.array([0, *QUANTIZER_STEPS.values()], np.float32)


class BlockRange(NamedTuple):
    """Consecutive blocks of an update, and the values of a total to which they are added."""

    byte_offset: int  # In the update, of the block whose group contains value `start`.
    bit_count: int
    total_start: int
    element_count: int
    start: int  # In the tensor.
    tensor_start: int  # See `compute_tensor_start`.
    divisor: int = 1  # Of the update's Sampling.


def encode_blocks(
    values: NDArray[Any],
    bit_count: int,
    seed: bytes,
    *,
    is_unbiased: bool,
    base: NDArray[Any] | None = None,
    start: int = 0,
    masks_only_zeros: bool = False,
) -> NDArray[Any]:
    """Return the blocks of `values - base`, flattened, computed in F32 and padded with zeros.

    With `is_unbiased`, the error is orthogonal to the input, and nearly vanishes in a mean over seeds.
    Otherwise the scale minimizes the squared error, and shrinks the input. A block with a difference that is
    not finite gets the scale NaN. `start` must be a multiple of ROTATED_BLOCK_ELEMENTS.

    With a `bit_count` above 1, a difference of 0 is masked, and so decodes to 0. `masks_only_zeros` limits
    that to values that are 0 themselves.
    """
    if start % ROTATED_BLOCK_ELEMENTS:
        raise InvariantError(f"{start=} is not a multiple of {ROTATED_BLOCK_ELEMENTS}")
    sequences = [(start, values.size)]
    return encode_sequences(values, base, sequences, bit_count, seed, is_unbiased, masks_only_zeros)[0]


def encode_sequences(
    values: NDArray[Any],
    base: NDArray[Any] | None,
    sequences: Sequence[tuple[int, int]],
    bit_count: int,
    seed: bytes,
    is_unbiased: bool,
    masks_only_zeros: bool = False,
) -> list[NDArray[Any]]:
    """Like `encode_blocks` for consecutive parts of `values`. `sequences` has each one's `start` and size."""
    if (element_count := sum(size for _, size in sequences)) != values.size:
        raise InvariantError(f"sequences have {element_count} values, expected {values.size}")
    block_offsets = [0, *itertools.accumulate(count_rotated_blocks(size) for _, size in sequences)]
    offsets = [0, *itertools.accumulate(size for _, size in sequences)]
    rows = np.array([(offsets[index], *sequence) for index, sequence in enumerate(sequences)], np.int64)
    blocks = _encode_rows(
        values, base, rows, block_offsets[-1], bit_count, seed, is_unbiased, masks_only_zeros
    )
    return [blocks[start:stop] for start, stop in itertools.pairwise(block_offsets)]


def encode_selected_blocks(
    values: NDArray[Any],
    base: NDArray[Any] | None,
    indexes: NDArray[np.int64],
    bit_count: int,
    seed: bytes,
    start: int,
) -> NDArray[Any]:
    """Return the blocks at `indexes` of the unbiased `encode_blocks`. No other values are read."""
    offsets = indexes * ROTATED_BLOCK_ELEMENTS
    if ((offsets < 0) | (offsets >= values.size)).any():
        raise InvariantError(f"indexes has a block outside of {values.size} values")
    rows = np.column_stack(
        [offsets, start + offsets, (values.size - offsets).clip(max=ROTATED_BLOCK_ELEMENTS)]
    )
    return _encode_rows(values, base, rows, len(indexes), bit_count, seed, True, False)


def _encode_rows(
    values: NDArray[Any],
    base: NDArray[Any] | None,
    rows: NDArray[np.int64],
    block_count: int,
    bit_count: int,
    seed: bytes,
    is_unbiased: bool,
    masks_only_zeros: bool,
) -> NDArray[Any]:
    blocks = np.empty(block_count, ROTATED_DTYPES[bit_count])
    _load_kernels().encode_range(
        *_view_values(values),
        *_view_values(_check_base(base, values.size)),
        rows,
        blocks.view(np.uint8),
        bit_count,
        derive_sign_bits(seed),
        _STEPS_BY_BIT_COUNT,
        is_unbiased,
        masks_only_zeros,
    )
    return blocks


def sum_squares(values: NDArray[Any]) -> float:
    """The sums are in F32, so a finite result shows that every value is finite and below 2^64."""
    if values.size < _MIN_SUMMED_KERNEL_VALUES:
        with np.errstate(all="ignore"):
            return float(np.square(values.astype(np.float32)).sum())
    return float(_load_kernels().sum_squares(*_view_values(values), values.size))


def shift_selection(selection: Selection, value_count: int) -> Selection:
    """Return `selection` for an output that starts `value_count` values later."""
    return None if selection is None else selection - value_count


def find_wide_blocks(
    values: NDArray[Any], base: NDArray[Any] | None = None, min_magnitude: float = 0.0
) -> NDArray[np.bool_]:
    """Return for each block whether encoding `values - base` would corrupt its small values.

    The rotation spreads the error evenly. A block is *wide* if its nonzero values have two separate scales,
    the larger of at least `min_magnitude`, and the large values cause nearly all of the difference.
    Without `base`, zeros count as small values, because a later delta of them is not masked.
    """
    is_wide = np.zeros(count_rotated_blocks(values.size), np.bool_)
    _load_kernels().mark_wide_blocks(
        *_view_values(values),
        *_view_values(_check_base(base, values.size)),
        values.size,
        int(np.float32(min_magnitude).view(np.int32)),
        is_wide,
    )
    return is_wide


def decode_blocks(
    blocks: NDArray[Any],
    seed: bytes,
    output: NDArray[Any],
    *,
    base: NDArray[Any] | None = None,
    start: int = 0,
    factor: float = 1.0,
    selection: Selection = None,
) -> NDArray[Any]:
    """Write `base` plus the decoded values to the contiguous `output`, which may be `base`, and return it.

    `blocks[0]` is the block that contains value `start`, which need not be aligned. Each scale is first
    multiplied by `factor`. The sum is computed in F32, and a 16-bit `output` gets the nearest finite value.
    Values outside of `selection` may be left as they are.
    """
    bit_count = get_bit_count(blocks)
    block_count = count_rotated_blocks(start % ROTATED_BLOCK_ELEMENTS + output.size)
    if (
        bit_count not in ROTATED_DTYPES
        or blocks.dtype != ROTATED_DTYPES[bit_count]
        or blocks.size < block_count
    ):
        raise InvariantError(
            f"blocks has {blocks.size} of {blocks.dtype}, expected {block_count} rotated blocks"
        )
    if (output_type := _find_type_code(output.dtype)) is None or not output.flags.carray:
        raise InvariantError(
            f"output of {output.dtype} is not a writable, contiguous array of {VALUE_DTYPE_NAMES}"
        )
    _load_kernels().decode_range(
        _view_input(blocks, np.uint8),
        *_view_values(_check_base(base, output.size)),
        output.reshape(-1).view(np.uint8),
        output_type,
        output.size,
        bit_count,
        derive_sign_bits(seed),
        start,
        float(factor),
        _NO_SELECTION if selection is None else selection,
        selection is not None,
    )
    return output


def add_rotated_updates(
    total: NDArray[np.float32],
    ranges: NDArray[np.int64],
    data: NDArray[np.uint8],
    update_offsets: Sequence[int],
    seeds: Sequence[bytes],
    factors: Sequence[float],
    sample_offsets: Sequence[int],
) -> None:
    """Add each update in `data`, times its factor, to `total`. Each row of `ranges` is a BlockRange.

    The result equals that of `decode_blocks` for each block of each update in turn, but `total` is read from
    memory at most once. The values of the blocks that no update has sampled are not accessed.
    """
    byte_offsets, bit_counts, total_starts, element_counts, starts, _, divisors = ranges.T
    group_sizes = divisors * ROTATED_BLOCK_ELEMENTS
    block_counts = count_groups(starts % group_sizes + element_counts, group_sizes)
    byte_count = data.size - max(update_offsets)
    if (
        not len(update_offsets) == len(seeds) == len(factors) == len(sample_offsets)
        or (ranges < 0).any()
        or (byte_offsets + block_counts * (SCALE_BYTES + bit_counts * PLANE_BYTES) > byte_count).any()
        or (total_starts + element_counts > total.size).any()
    ):
        raise InvariantError(f"ranges do not fit {total.size=}, {data.size=} and {len(factors)} factors")
    sign_bits = np.stack([derive_sign_bits(seed).ravel() for seed in seeds])
    _load_kernels().add_updates(
        total,
        ranges,
        _view_input(data, np.uint8),
        np.array(update_offsets),
        sign_bits,
        np.array(factors, float),
        np.array(sample_offsets),
        np.frombuffer(SHIFTS, np.uint8),
    )


def round_values(values: NDArray[Any], output: NDArray[Any]) -> NDArray[Any]:
    """Copy `values` to the flat 16-bit `output`, and return it. F32 values get the nearest finite value."""
    if values.dtype == np.float32 and output.size == values.size:
        _load_kernels().narrow_range(
            _view_input(values, np.float32), output.view(np.uint8), _find_type_code(output.dtype)
        )
    else:
        output[:] = values
    return output


@functools.cache
def _load_kernels() -> ModuleType:
    return importlib.import_module("bodega.codec.kernels")


def _check_base(base: NDArray[Any] | None, element_count: int) -> NDArray[Any]:
    if base is None:
        return _NO_BASE
    if base.size != element_count:
        raise InvariantError(f"base has {base.size} values, expected {element_count}")
    return base


@functools.cache
def _find_type_code(dtype: np.dtype[Any]) -> int | None:
    return VALUE_DTYPE_NAMES.index(dtype.name) if dtype.name in VALUE_DTYPE_NAMES and dtype.isnative else None


def _view_values(values: NDArray[Any]) -> tuple[NDArray[np.uint8], int]:
    """Return the bytes and the type code of `values`, after converting an unsupported dtype to F32."""
    if (type_code := _find_type_code(values.dtype)) is None:
        return _view_values(values.astype(np.float32))
    return _view_input(values, np.uint8), type_code


def _view_input(array: NDArray[Any], dtype: type[np.generic]) -> NDArray[Any]:
    """Reinterpret `array` as flat and read-only, so that each kernel is compiled for one signature."""
    view = np.asarray(array).ravel().view(dtype)
    view.setflags(write=False)
    return view
