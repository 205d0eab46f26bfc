"""The trimmed norm of an update, for the outlier rule (journal/outlier-refusal.md)."""

import math

import numpy as np

from bodega.client.models.model import Model
from bodega.codec.deltas import decode_delta_range
from bodega.codec.trimmed_norm import MIN_CUTOFF
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import FLOAT_DTYPE_NAMES, read_update_header, view_update_tensors


def compute_trimmed_update_norm(update: BlobData, model: Model) -> float:
    """Return the L2 norm of the float deltas of the weights of `model` that no trimmed norm omits."""
    header, square_sum = read_update_header(update), 0.0
    deltas = view_update_tensors(update, header)
    names = (name for name, spec in model.schema.items() if spec.dtype in FLOAT_DTYPE_NAMES)
    for name, start in model.iter_pieces(name for name in names if name not in header.buffer_names):
        is_kept = np.abs(model.read_piece(name, start)) <= MIN_CUTOFF
        delta = decode_delta_range(name, deltas[name], start, is_kept.size, header.rotation_seed)
        with np.errstate(over="ignore"):
            square_sum += float(np.square(delta[is_kept], dtype=np.float64).sum())
    return math.sqrt(square_sum)
