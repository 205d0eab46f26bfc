"""Encodes and decodes a sequence of values as rotated blocks. The first call loads Numba.

The functions are deterministic, release the GIL, and allocate no temporary array above 512 KiB if their
arguments are contiguous. `start` is the index, in the whole sequence, of the first value of a call.
"""

import functools
import importlib
from types import ModuleType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.protocol.errors import InvariantError
from bodega.protocol.rotated_blocks import (
    QUANTIZER_STEPS,
    ROTATED_BLOCK_ELEMENTS,
    ROTATED_DTYPES,
    count_rotated_blocks,
    derive_sign_bits,
    get_bit_count,
)

_CONVERTED_PIECE_ELEMENTS = 2**17
_NO_BASE = np.frombuffer(b"", np.float32)
_STEPS_BY_BIT_COUNT = np.array([0, *QUANTIZER_STEPS.values()], np.float32)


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
    values = values.reshape(-1)
    base = _flatten_base(base, values.size)
    blocks = np.empty(count_rotated_blocks(values.size), ROTATED_DTYPES[bit_count])
    is_converted = not values.dtype == base.dtype == np.float32
    piece_size = _CONVERTED_PIECE_ELEMENTS if is_converted else max(1, values.size)
    for offset in range(0, values.size, piece_size):
        _load_kernels().encode_range(
            _view_input(values[offset : offset + piece_size], np.float32),
            _view_input(base[offset : offset + piece_size], np.float32),
            blocks[offset // ROTATED_BLOCK_ELEMENTS :].view(np.uint8),
            bit_count,
            derive_sign_bits(seed),
            start + offset,
            _STEPS_BY_BIT_COUNT,
            is_unbiased,
            masks_only_zeros,
        )
    return blocks


def decode_blocks(
    blocks: NDArray[Any],
    seed: bytes,
    output: NDArray[np.float32],
    *,
    base: NDArray[np.float32] | None = None,
    start: int = 0,
    factor: float = 1.0,
) -> NDArray[np.float32]:
    """Write `base` plus the decoded values to the contiguous `output`, which may be `base`, and return it.

    `blocks[0]` is the block that contains value `start`, which need not be aligned. Each scale is first
    multiplied by `factor`.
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
    if output.dtype != np.float32 or not output.flags.carray:
        raise InvariantError(f"output of {output.dtype} is not a writable, contiguous array of float32")
    _load_kernels().decode_range(
        _view_input(blocks.ravel().view(np.uint8), np.uint8),
        _view_input(_flatten_base(base, output.size), np.float32),
        output.reshape(-1),
        bit_count,
        derive_sign_bits(seed),
        start,
        float(factor),
    )
    return output


@functools.cache
def _load_kernels() -> ModuleType:
    return importlib.import_module("bodega.codec.kernels")


def _flatten_base(base: NDArray[Any] | None, element_count: int) -> NDArray[Any]:
    if base is None:
        return _NO_BASE
    if base.size != element_count:
        raise InvariantError(f"base has {base.size} values, expected {element_count}")
    return base.reshape(-1)


def _view_input(array: NDArray[Any], dtype: type[np.generic]) -> NDArray[Any]:
    """Return `array` as contiguous and read-only, so that each kernel is compiled for one signature."""
    view = np.ascontiguousarray(array, dtype).view()
    view.setflags(write=False)
    return view
