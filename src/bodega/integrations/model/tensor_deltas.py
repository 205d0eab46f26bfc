"""Computes an update's deltas on the host, from pieces of the trained tensors that have a bounded size.

protocol/model/rotated_blocks.py specifies the encoded format. See journal/connector-overhead.md.
"""

import functools
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from bodega.client.models.model import PIECE_ELEMENTS, Model
from bodega.client.models.spool import allocate_blocks
from bodega.codec.rotation import Selection
from bodega.codec.sampling import encode_sample
from bodega.integrations.model.model_tensors import NamedTensors, convert_to_array, view_as_tensor
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, ROTATED_DTYPES, get_bit_count
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling, count_groups
from bodega.protocol.tensors import Tensors
from bodega.runtime.parallel import call_in_threads

_COPIED_ELEMENTS = 16 * PIECE_ELEMENTS  # Of one copy from the device, which several threads then encode.


def replace_with_difference(base: NDArray[Any], trained: torch.Tensor) -> None:
    """Overwrite the contiguous `base` with `trained - base`, or with `trained > base` for booleans."""
    compute_difference = torch.gt if trained.dtype == torch.bool else torch.sub
    base_pieces = view_as_tensor(base).view(-1).split(_COPIED_ELEMENTS)
    for base_piece, piece in zip(base_pieces, trained.reshape(-1).split(_COPIED_ELEMENTS), strict=True):
        compute_difference(piece.cpu(), base_piece, out=base_piece)


def encode_tensors(
    tensors: NamedTensors,
    read_tensor: Callable[[torch.Tensor], torch.Tensor],
    base: Model,
    bit_counts: Mapping[str, int],
    directory: Path | None,
    seed: bytes,
    sampling: Sampling,
) -> Tensors:
    """Return the sample of each tensor in `bit_counts` minus `base`. Only the sample is encoded."""
    group_size = sampling.divisor * ROTATED_BLOCK_ELEMENTS
    layout = {
        name: (count_groups(base.count_values(name), group_size), ROTATED_DTYPES[bit_count])
        for name, bit_count in bit_counts.items()
    }
    blocks = allocate_blocks(layout, directory)
    for name, output in blocks.items():
        read_base = functools.partial(base.read_piece, name)
        encode_tensor(name, read_tensor(tensors[name]), read_base, seed, output, sampling)
    return blocks


def encode_tensor(
    name: str,
    trained: torch.Tensor,
    read_base: Callable[[int, Selection], NDArray[Any]],
    seed: bytes,
    blocks: NDArray[Any],
    sampling: Sampling = UNSAMPLED,
) -> None:
    """Write the sample of `trained` minus a base to `blocks`. `read_base` is like `Model.read_piece`."""

    def encode_piece(piece: tuple[int, NDArray[Any]]) -> None:
        offset, values = piece
        read_piece = functools.partial(read_base, offset)
        sample = encode_sample(name, values, read_piece, offset, get_bit_count(blocks), seed, sampling)
        first_group = offset // (sampling.divisor * ROTATED_BLOCK_ELEMENTS)
        blocks[first_group:][: len(sample)].view(np.uint8)[:] = sample.view(np.uint8)

    for index, part in enumerate(trained.detach().reshape(-1).split(_COPIED_ELEMENTS)):
        values = convert_to_array(part)  # Only the calling thread has the trainer's CUDA stream.
        starts = range(0, len(values), PIECE_ELEMENTS)
        pieces = [
            (index * _COPIED_ELEMENTS + start, values[start : start + PIECE_ELEMENTS]) for start in starts
        ]
        call_in_threads(encode_piece, pieces, values.nbytes)
