"""Encodes the tensors of an update as rotated blocks, piece by piece (journal/member-model-storage.md)."""

import functools
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.models.model import PIECE_ELEMENTS, Model
from bodega.client.models.spool import allocate_blocks
from bodega.codec.deltas import MAX_JOINED_ELEMENTS, rotate_deltas
from bodega.codec.sampling import encode_sample, sample_blocks
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, ROTATED_DTYPES
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling, count_groups
from bodega.protocol.tensors import Tensors
from bodega.runtime.parallel import call_in_threads


def rotate_tensors(
    tensors: Mapping[str, npt.NDArray[Any]],
    bit_counts: Mapping[str, int],
    seed: bytes,
    base: Model | None,
    sampling: Sampling,
    directory: Path | None,
) -> Tensors:
    """Return the sample of each tensor in `bit_counts` minus `base`. Only the sample is encoded."""
    small = {name: count for name, count in bit_counts.items() if tensors[name].size <= MAX_JOINED_ELEMENTS}
    blocks = rotate_deltas(tensors, small, seed, base.tensors if base else None)
    if sampling != UNSAMPLED:
        blocks = {name: sample_blocks(name, part, sampling) for name, part in blocks.items()}
    group_size = sampling.divisor * ROTATED_BLOCK_ELEMENTS
    layout = {
        name: (count_groups(tensors[name].size, group_size), ROTATED_DTYPES[bit_count])
        for name, bit_count in bit_counts.items()
        if name not in small
    }
    blocks |= allocate_blocks(layout, directory)

    def encode_piece(piece: tuple[str, int, npt.NDArray[Any]]) -> None:
        name, start, values = piece
        read_base = functools.partial(base.read_piece, name, start) if base else None
        sample = encode_sample(name, values, read_base, start, bit_counts[name], seed, sampling)
        blocks[name][start // group_size :][: len(sample)].view(np.uint8)[:] = sample.view(np.uint8)

    pieces = ((name, *piece) for name in layout for piece in iter_array_pieces(tensors[name]))
    call_in_threads(encode_piece, pieces, sum(tensors[name].nbytes for name in layout))
    return blocks


def iter_array_pieces(array: npt.NDArray[Any]) -> Iterator[tuple[int, npt.NDArray[Any]]]:
    """Yield the first index and the values of each piece. An array that is not contiguous is copied."""
    values = np.asarray(array).reshape(-1)
    return (
        (start, values[start : start + PIECE_ELEMENTS]) for start in range(0, values.size, PIECE_ELEMENTS)
    )
