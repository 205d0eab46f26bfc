"""Takes a sample of an encoded update, and adds it to a total. See protocol/sampled_blocks.py."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from bodega.codec.rotation import BlockRange, add_rotated_updates
from bodega.protocol.buffers import BlobData, BufferList, wrap_buffer
from bodega.protocol.quantization import QuantizedRange
from bodega.protocol.rotated_blocks import (
    MAX_SCALE,
    ROTATED_BLOCK_ELEMENTS,
    compute_tensor_start,
    get_bit_count,
    is_rotated,
)
from bodega.protocol.sampled_blocks import SHIFT_PERIOD_GROUPS, SHIFTS, Sampling, count_groups
from bodega.protocol.tensors import get_dtype, read_update_header, view_update


def list_sampled_indexes(name: str, block_count: int, sampling: Sampling) -> NDArray[np.int64]:
    """Return the indexes of the sampled blocks of the tensor `name`, without one beyond `block_count`."""
    divisor, offset = sampling
    groups = np.arange(count_groups(block_count, divisor))
    shift_indexes = (compute_tensor_start(name) // ROTATED_BLOCK_ELEMENTS + groups) % SHIFT_PERIOD_GROUPS
    shifts = np.frombuffer(SHIFTS, np.uint8)[shift_indexes].astype(np.int64)
    indexes: NDArray[np.int64] = groups * divisor + (shifts + offset) % divisor
    return indexes[indexes < block_count]


def sample_blocks(name: str, blocks: NDArray[Any], sampling: Sampling) -> NDArray[Any]:
    """Return the sample of all rotated `blocks` of the tensor `name`."""
    indexes = list_sampled_indexes(name, len(blocks), sampling)
    sample = np.zeros(count_groups(len(blocks), sampling.divisor), blocks.dtype)
    _view_rows(sample)[: len(indexes)] = _view_rows(blocks).take(indexes, axis=0)
    sample["scale"] = (sample["scale"] * sampling.divisor).clip(-MAX_SCALE, MAX_SCALE)
    return sample


def sample_update(update: BlobData, sampling: Sampling, salt: bytes) -> BufferList:
    """Return the sample of an `update` that has all blocks. The other tensors share its memory."""
    data, header, tensors = wrap_buffer(update), read_update_header(update), {}
    for name, entry in header.entries.items():
        start, stop = entry.data_offsets
        buffer = data.read_range(header.data_start + start, stop - start)
        tensor: NDArray[Any] = np.ndarray(entry.shape, get_dtype(entry.dtype), buffer)
        tensors[name] = sample_blocks(name, tensor, sampling) if is_rotated(tensor.dtype) else tensor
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
