"""Turns a trainer's delta into the bytes of an update."""

import secrets
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.model_copy import MAX_COPIED_BYTES, Model
from bodega.protocol.buffers import BlobData
from bodega.protocol.encodings import encode_delta
from bodega.protocol.errors import InputError
from bodega.protocol.manifest import Aggregation, Encoding, RunManifest
from bodega.protocol.model_metadata import list_buffer_names
from bodega.protocol.tensors import (
    FLOAT_DTYPE_NAMES,
    validate_update,
    view_tensors,
    view_update,
)

Delta: TypeAlias = Mapping[str, npt.NDArray[Any]]

_SALT_BYTES = 16


class WeightChange(NamedTuple):
    delta: Delta
    buffer_names: Collection[str] | None  # None for the usual names of running statistics.
    may_change: bool  # The trainer goes on, and may reuse the arrays, before the verdict.


def encode_change(change: WeightChange, model: Model, manifest: RunManifest) -> BlobData:
    """Raise InputError unless the delta matches `model`. A large update may share the delta's memory."""
    delta, salt = change.delta, secrets.token_bytes(_SALT_BYTES)
    update = view_update(delta, salt)
    validate_update(model.schema, update)
    names = (
        list_buffer_names(model.schema, manifest.model_metadata)
        if change.buffer_names is None
        else change.buffer_names
    )
    if isinstance(names, str) or set(names) - model.schema.keys():
        raise InputError(f"buffer_names={names!r} must be a list of the model's tensor names")
    names = [name for name in names if model.schema[name].dtype in FLOAT_DTYPE_NAMES]
    if names and manifest.aggregation == Aggregation.MEAN:
        # A mix of valid values, such as variances, is valid. A mix of changes to older values may not be.
        base = view_tensors(model.data)
        values = {name: base[name] + delta[name].astype(base[name].dtype) for name in names}
        delta = {**delta, **values}
        update = view_update(delta, salt, names)
    if manifest.upload_encoding != Encoding.EXACT:  # Once, so that every retry sends the same bytes.
        random = np.random.default_rng(int.from_bytes(salt))
        encoded = {
            name: encode_delta(delta[name], spec, manifest.upload_encoding, random)
            for name, spec in model.schema.items()
            if name not in names
        }
        update = view_update({**delta, **encoded}, salt, names)
    return bytes(update) if change.may_change or len(update) <= MAX_COPIED_BYTES else update
