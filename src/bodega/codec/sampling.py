"""Takes a sample of an encoded update, and adds it to a total. See protocol/model/sampled_blocks.py."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.codec.rotation import (
    BlockRange,
    Selection,
    add_rotated_updates,
    encode_blocks,
    encode_selected_blocks,
    sum_squares,
)
from bodega.protocol.model.quantization import QuantizedRange
from bodega.protocol.model.rotated_blocks import (
    MAX_SCALE,
    ROTATED_BLOCK_ELEMENTS,
    ROTATED_DTYPES,
    compute_tensor_start,
    count_rotated_blocks,
    get_bit_count,
    is_rotated,
)
from bodega.protocol.model.sampled_blocks import (
    SHIFT_PERIOD_GROUPS,
    SHIFTS,
    UNSAMPLED,
    Sampling,
    count_groups,
)
from bodega.protocol.stores.buffers import BlobData, BufferList
from bodega.protocol.tensors import read_update_header, view_update, view_update_tensors


def list_sampled_indexes(
    name: str, block_count: int, sampling: Sampling, first_block: int = 0
) -> NDArray[np.int64]:
    """Return the sampled blocks of the tensor `name`, from the group of `first_block` to `block_count`."""
    divisor, offset = sampling
    groups = np.arange(first_block // divisor, count_groups(block_count, divisor))
    shift_indexes = (compute_tensor_start(name) // ROTATED_BLOCK_ELEMENTS + groups) % SHIFT_PERIOD_GROUPS
    shifts = np.frombuffer(SHIFTS, np.uint8)[shift_indexes].astype(np.int64)
    indexes: NDArray[np.int64] = groups * divisor + (shifts + offset) % divisor
    return indexes[indexes < block_count]


def sample_blocks(name: str, blocks: NDArray[Any], sampling: Sampling) -> NDArray[Any]:
    """Return the sample of all rotated `blocks` of the tensor `name`. It is invalid if any of them is."""
    indexes = list_sampled_indexes(name, len(blocks), sampling)
    sample = np.zeros(count_groups(len(blocks), sampling.divisor), blocks.dtype)
    _view_rows(sample)[: len(indexes)] = _view_rows(blocks).take(indexes, axis=0)
    _multiply_scales(sample, sampling.divisor)
    if not _has_valid_scales(blocks):
        sample["scale"] = np.nan
    return sample


def encode_sample(
    name: str,
    values: NDArray[Any],
    read_base: Callable[[Selection], NDArray[Any]] | None,
    offset: int,
    bit_count: int,
    seed: bytes,
    sampling: Sampling,
) -> NDArray[Any]:
    """Return the part of `sample_blocks` for `values` minus a base, from `offset` of the tensor `name`.

    `offset` must be the start of a group. Outside of the sample, `values` are only checked to be finite.
    """
    start, first_block = compute_tensor_start(name) + offset, offset // ROTATED_BLOCK_ELEMENTS
    if sampling == UNSAMPLED:
        base = read_base(None) if read_base else None
        return encode_blocks(values, bit_count, seed, is_unbiased=True, base=base, start=start)
    block_count = count_rotated_blocks(values.size)
    is_finite = math.isfinite(sum_squares(values))
    indexes = list_sampled_indexes(name, first_block + block_count, sampling, first_block) - first_block
    sample = np.zeros(count_groups(block_count, sampling.divisor), ROTATED_DTYPES[bit_count])
    base = read_base(indexes * ROTATED_BLOCK_ELEMENTS) if read_base else None
    blocks = encode_selected_blocks(values, base, indexes, bit_count, seed, start)
    _view_rows(sample)[: len(indexes)] = _view_rows(blocks)
    _multiply_scales(sample, sampling.divisor)
    if not (is_finite or _has_valid_scales(encode_blocks(values, 1, seed, is_unbiased=True))):
        sample["scale"] = np.nan
    return sample


def _has_valid_scales(blocks: NDArray[Any]) -> bool:
    return bool(abs(blocks["scale"]).max(initial=0) <= MAX_SCALE)  # False for a NaN.


def _multiply_scales(sample: NDArray[Any], divisor: int) -> None:
    with np.errstate(over="ignore"):
        sample["scale"] = (sample["scale"] * divisor).clip(-MAX_SCALE, MAX_SCALE)


def sample_update(update: BlobData, sampling: Sampling, salt: bytes) -> BufferList:
    """Return the sample of an `update` that has all blocks. The other tensors share its memory."""
    header = read_update_header(update)
    tensors = {
        name: sample_blocks(name, tensor, sampling) if is_rotated(tensor.dtype) else tensor
        for name, tensor in view_update_tensors(update, header).items()
    }
    return view_update(tensors, salt, header.buffer_names, header.rotation_seed, sampling)


def add_rotated_range(total: NDArray[np.float32], name: str, values: QuantizedRange, factor: float) -> None:
    """Add `factor` times the `values` of the tensor `name` to `total`, which has their size."""
    blocks, start, size, seed, (divisor, offset) = values
    ranges = np.array(
        [BlockRange(0, get_bit_count(blocks), 0, size, start, compute_tensor_start(name), divisor)]
    )
    add_rotated_updates(total, ranges, blocks.view(np.uint8), [0], [seed], [factor], [offset])


def _view_rows(blocks: NDArray[Any]) -> NDArray[np.uint8]:
    """NumPy copies rows of bytes several times as fast as structured elements."""
    return blocks.view(np.uint8).reshape(len(blocks), blocks.itemsize)
