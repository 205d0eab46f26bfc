"""Makes the update of a long task relative to the newest model version (journal/k42-one-long-task.md).

The model has made progress during such a task, which the task's own delta repeats. With that progress
subtracted, the next version is the weighted mean of the newest version and the trained weights, as in FedAvg.
"""

import secrets
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.models.model import PIECE_ELEMENTS, Model
from bodega.client.models.spool import allocate_blocks
from bodega.codec.deltas import decode_delta_range, encode_delta
from bodega.codec.differences import find_encoded_names
from bodega.codec.sampling import encode_sample
from bodega.protocol.model.encodings import ROTATED_BIT_COUNTS, find_rounded_names
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, ROTATED_DTYPES, count_rotated_blocks
from bodega.protocol.model.sampled_blocks import UNSAMPLED
from bodega.protocol.run.manifest import Encoding, RunManifest
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import (
    FLOAT_DTYPE_NAMES,
    get_dtype,
    read_update_header,
    view_update,
    view_update_tensors,
)

_MAX_ANCHOR_ERROR = 2.0**-8  # Relative, of BF16.


def rebase_update(
    update: BlobData, base: Model, newest: Model, manifest: RunManifest, directory: Path | None = None
) -> BlobData:
    """Subtract `newest` minus `base` from the float deltas. Integers and buffers stay as they are.

    The input is the encoded update, since the trainer may already be reusing its arrays. Rotated blocks
    are therefore quantized a second time, with 4 bits, which adds a tenth of the squared error of 2 bits.
    """
    header, salt, seed = read_update_header(update), secrets.token_bytes(), secrets.token_bytes()
    tensors, old_seed = view_update_tensors(update, header), header.rotation_seed
    encoding = Encoding.ROTATED4 if old_seed else manifest.upload_encoding
    rounded_names = () if base.has_anchor else find_rounded_names(base.schema, manifest)
    anchored_names = find_encoded_names(base.schema, manifest.model_metadata) if base.has_anchor else ()

    def rebase_piece(name: str, start: int) -> npt.NDArray[Any]:
        old, new, spec = base.read_piece(name, start), newest.read_piece(name, start), base.schema[name]
        if name in rounded_names:  # Each BF16 download has other random low bits, which are no progress.
            old, new = old.astype(get_dtype("BF16")), new.astype(get_dtype("BF16"))
        delta = decode_delta_range(name, tensors[name], start, old.size, old_seed)
        values: npt.NDArray[Any] = delta.astype(np.float64 if spec.dtype == "F64" else np.float32)
        # The mask leaves out the infinities that the initial model of an early release may have.
        has_progress = new != old
        if name in anchored_names:
            has_progress &= ~_find_frozen_weights(values, old, new)
        values -= np.subtract(new, old, out=np.zeros_like(values), where=has_progress, dtype=values.dtype)
        return values.astype(get_dtype(spec.dtype), copy=False)

    specs = {
        name: spec
        for name, spec in base.schema.items()
        if spec.dtype in FLOAT_DTYPE_NAMES and name not in header.buffer_names
    }
    rotated_names = [name for name in specs if old_seed and name in base.quantizable_schema]
    dtype = ROTATED_DTYPES[bit_count := ROTATED_BIT_COUNTS[Encoding.ROTATED4]]
    rebased = allocate_blocks(
        {name: (count_rotated_blocks(base.count_values(name)), dtype) for name in rotated_names}, directory
    )
    for name, start in base.iter_pieces(rotated_names):
        blocks = encode_sample(name, rebase_piece(name, start), None, start, bit_count, seed, UNSAMPLED)
        rebased[name][start // ROTATED_BLOCK_ELEMENTS :][: len(blocks)] = blocks
    for name, spec in specs.items():
        if name not in rebased:
            values = np.empty(spec.shape, get_dtype(spec.dtype))
            for _, start in base.iter_pieces([name]):
                values.reshape(-1)[start : start + PIECE_ELEMENTS] = rebase_piece(name, start)
            is_exact = encoding not in (Encoding.EXACT, Encoding.BF16) and name not in base.quantizable_schema
            rebased[name] = values if is_exact else encode_delta(name, values, spec, encoding, seed)
    return view_update(tensors | rebased, salt, header.buffer_names, seed if old_seed else b"")


def _find_frozen_weights(
    delta: npt.NDArray[Any], old: npt.NDArray[Any], new: npt.NDArray[Any]
) -> npt.NDArray[np.bool_]:
    """Return a mask of the zeros of `delta`, except in unchanged blocks in which the model has progressed.

    A difference download spreads its error over a block, so two of them differ even in a frozen weight. In a
    constant block they differ by less than the anchor's rounding error, if their bit counts differ.
    """
    is_changed, starts = delta.reshape(-1) != 0, np.arange(0, delta.size, ROTATED_BLOCK_ELEMENTS)
    if is_changed.all():
        return np.zeros(delta.shape, np.bool_)
    with np.errstate(all="ignore"):
        progress_squares, weight_squares = (
            np.add.reduceat(np.square(values.reshape(-1), dtype=np.float32), starts)
            for values in (np.subtract(new, old, dtype=np.float32), old)
        )
    is_constant = progress_squares < _MAX_ANCHOR_ERROR**2 * weight_squares
    has_frozen_zeros = np.logical_or.reduceat(is_changed, starts) | is_constant
    return np.reshape(
        has_frozen_zeros.repeat(ROTATED_BLOCK_ELEMENTS)[: delta.size] & ~is_changed, delta.shape
    )
