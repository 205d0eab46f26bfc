"""The delta of a tensor that an integration has already encoded, on the trainer's device."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy.typing as npt

from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import Tensors


class RotatedDelta(NamedTuple):
    """May replace an array in the delta of `Task.submit`. `codec.deltas.rotate_delta` is the reference."""

    blocks: npt.NDArray[Any]
    seed: bytes  # Random, and the same for all tensors of an update.
    shape: tuple[int, ...]


def unwrap_rotated_deltas(
    delta: Mapping[str, Any], schema: Mapping[str, TensorSpec], bit_counts: Mapping[str, int]
) -> tuple[Tensors, bytes]:
    """Return `delta` with the blocks in place of each RotatedDelta, and their seed, or b"" without any."""
    tensors, seed = dict(delta), b""
    for name, value in delta.items():
        if not isinstance(value, RotatedDelta):
            continue
        if name not in bit_counts:
            raise InputError(f"tensor {name!r} is a RotatedDelta, but this run does not rotate it")
        if list(value.shape) != schema[name].shape:
            raise InputError(f"tensor {name!r} has shape {value.shape}, expected {tuple(schema[name].shape)}")
        if not value.seed or seed not in (b"", value.seed):
            raise InputError(f"the seed of tensor {name!r} is empty, or differs from that of another tensor")
        tensors[name], seed = value.blocks, value.seed
    return tensors, seed
