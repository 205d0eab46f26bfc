"""Computes an update's deltas on the host, from pieces of the trained tensors that have a bounded size.

protocol/model/rotated_blocks.py specifies the encoded format. See journal/connector-overhead.md.
"""

from typing import Any

import torch
from numpy.typing import NDArray

from bodega.client.models.model import PIECE_ELEMENTS, ModelTensor
from bodega.client.training.rotated_delta import RotatedDelta
from bodega.codec.rotation import encode_blocks
from bodega.integrations.model.model_tensors import convert_to_array, view_as_tensor
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, compute_tensor_start, get_bit_count
from bodega.runtime.parallel import call_in_threads

_COPIED_ELEMENTS = 16 * PIECE_ELEMENTS  # Of one copy from the device, which several threads then encode.


def replace_with_difference(base: NDArray[Any], trained: torch.Tensor) -> None:
    """Overwrite the contiguous `base` with `trained - base`, or with `trained > base` for booleans."""
    compute_difference = torch.gt if trained.dtype == torch.bool else torch.sub
    base_pieces = view_as_tensor(base).view(-1).split(_COPIED_ELEMENTS)
    for base_piece, piece in zip(base_pieces, trained.reshape(-1).split(_COPIED_ELEMENTS), strict=True):
        compute_difference(piece.cpu(), base_piece, out=base_piece)


def encode_tensor(
    name: str, trained: torch.Tensor, base: ModelTensor | NDArray[Any], seed: bytes, blocks: NDArray[Any]
) -> RotatedDelta:
    """Write the rotated blocks of `trained` minus the flat `base` to `blocks`."""

    def encode_piece(piece: tuple[int, NDArray[Any]]) -> None:
        offset, values = piece
        start, base_values = compute_tensor_start(name) + offset, base[offset : offset + len(values)]
        result = encode_blocks(
            values, get_bit_count(blocks), seed, is_unbiased=True, base=base_values, start=start
        )
        blocks[offset // ROTATED_BLOCK_ELEMENTS :][: len(result)] = result

    for index, part in enumerate(trained.detach().reshape(-1).split(_COPIED_ELEMENTS)):
        values = convert_to_array(part)  # Only the calling thread has the trainer's CUDA stream.
        starts = range(0, len(values), PIECE_ELEMENTS)
        pieces = [
            (index * _COPIED_ELEMENTS + start, values[start : start + PIECE_ELEMENTS]) for start in starts
        ]
        call_in_threads(encode_piece, pieces, values.nbytes)
    return RotatedDelta(blocks, seed, tuple(trained.shape))
