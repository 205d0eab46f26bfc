"""Turns a trainer's delta into the bytes of an update."""

import secrets
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from random import Random
from types import MappingProxyType, NoneType
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.models.disk_space import MAX_COPIED_BYTES
from bodega.client.models.model import Model
from bodega.client.training.tensor_rotation import iter_array_pieces, rotate_tensors
from bodega.codec.deltas import encode_delta
from bodega.codec.differences import find_encoded_names
from bodega.codec.rotation import sum_squares
from bodega.protocol.errors import InputError, check_argument_type
from bodega.protocol.model.encodings import (
    ROTATED_BIT_COUNTS,
    find_rotated_bit_counts,
    find_rounded_names,
    get_upload_encoding,
)
from bodega.protocol.model.model_metadata import (
    BUFFER_NAMES_KEY,
    create_update_schema,
    has_declared_buffers,
    list_buffer_names,
)
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import (
    FLOAT_DTYPE_NAMES,
    RUNNING_MEAN_SUFFIXES,
    WIDE_INTEGER_NAMES,
    Tensors,
    check_undeclared_buffers,
    describe_tensors,
    get_dtype,
    is_valid_delta,
    validate_update,
    view_file,
    view_update,
)
from bodega.runtime.parallel import call_in_threads

Delta: TypeAlias = Mapping[str, npt.NDArray[Any]]
BlockEncoder: TypeAlias = Callable[[bytes, Sampling], Tensors]  # Gets the rotation seed.

_SEED_BYTES = 16
_COMPARED_VALUE_COUNT = 4096  # Per tensor.
_MAX_COMPARED_TENSOR_COUNT = 1024  # Each costs about 0.03 ms, however small it is.
_MIN_SIMILAR_VALUE_COUNT = 16  # Fewer may resemble the weights by chance.


class WeightChange(NamedTuple):
    delta: Delta
    buffer_names: Collection[str] | None  # None for the usual names of running statistics.
    may_change: bool  # The trainer goes on, and may reuse the arrays, before the verdict.
    buffer_values: Delta | None = None  # Sent instead of base + delta. Other tensors in it are ignored.
    rotation_seed: bytes = b""  # Of the tensors in `delta` that are already rotated blocks.
    enabled_features: Collection[str] = ()  # The operator may have enabled some that the manifest lacks.
    weights: Delta = MappingProxyType({})  # The trained values of the rotated tensors that `delta` lacks.
    probe: bytes = b""  # See `probe_arrays`.
    encode_blocks: BlockEncoder | None = None  # Returns the rotated tensors that `delta` lacks.


def create_seed() -> bytes:
    return secrets.token_bytes(_SEED_BYTES)


def is_nonzero(delta: npt.NDArray[Any]) -> bool:
    """`delta` has values or blocks."""
    return bool((delta["scale"] if delta.dtype.names else delta).any())


def list_exact_names(buffer_names: object) -> Collection[str]:
    """Return the caller's buffers, which are not rotated. `encode_change` refuses an invalid argument."""
    return set(buffer_names) if isinstance(buffer_names, Collection) else ()


def choose_bit_counts(model: Model, manifest: RunManifest, encoding: Encoding) -> dict[str, int]:
    """Return the bits per value of each tensor whose delta from `model` is uploaded as rotated blocks."""
    if encoding not in ROTATED_BIT_COUNTS:  # Avoids reading the weights and loading Numba.
        return {}
    return find_rotated_bit_counts(model.quantizable_schema, manifest, encoding)


def check_not_weights(delta: Delta, model: Model, manifest: RunManifest) -> None:
    """Raise InputError if most of a sample of `delta` is much nearer to the weights than to a constant."""
    samples, similar_samples = [], []
    specs = list(model.schema.items())
    for name, spec in Random(0).sample(specs, min(len(specs), _MAX_COMPARED_TENSOR_COUNT)):
        values = delta.get(name)
        is_comparable = (
            isinstance(values, np.ndarray)
            and list(values.shape) == spec.shape
            and np.can_cast(values.dtype, float)
        )
        if is_comparable and delta[name].size and spec.dtype in FLOAT_DTYPE_NAMES:
            samples.append(initial := model.read_values(name, 0, _COMPARED_VALUE_COUNT))
            initial, submitted = initial.astype(float), _get_first_values(delta[name]).astype(float)
            with np.errstate(all="ignore"):  # Validation names a tensor that is not finite.
                if np.var(submitted - initial) < np.var(initial) / 4:
                    similar_samples.append(samples[-1])
    similar_count = sum(map(_count_varying_values, similar_samples))
    if (
        similar_count >= _MIN_SIMILAR_VALUE_COUNT
        and similar_count > sum(map(_count_varying_values, samples)) / 2
        and (model.version == 0 or _contains_initial_model(delta, model, manifest))
    ):
        raise InputError(
            "the delta holds the weights themselves, which would be added to the model; call "
            "task.submit(weights=...), or pass each tensor's trained value minus its initial value"
        )


def _get_first_values(array: npt.NDArray[Any]) -> npt.NDArray[Any]:
    """`flat` avoids a copy of the whole array, but is slow per value."""
    return (np.asarray(array).ravel() if array.flags.c_contiguous else array.flat)[:_COMPARED_VALUE_COUNT]


def _count_varying_values(sample: npt.NDArray[Any]) -> int:
    with np.errstate(all="ignore"):
        return int(np.count_nonzero((values := sample.astype(float)) != np.median(values)))


def _contains_initial_model(delta: Delta, model: Model, manifest: RunManifest) -> bool:
    """A true delta may repeat all earlier ones, but then differs from the weights by the initial model."""
    validate_update(model.schema, view_file(delta))
    buffer_names, square_sums = list_buffer_names(model.schema, manifest.model_metadata), []

    def compare_piece(piece: tuple[str, int, npt.NDArray[Any]]) -> None:
        name, start, values = piece
        square_sums.append(sum_squares(values.astype(np.float32, copy=False) - model.read_piece(name, start)))

    names = (name for name, spec in model.schema.items() if spec.dtype in FLOAT_DTYPE_NAMES)
    pieces = (
        (name, *piece)
        for name in names
        if name not in buffer_names
        for piece in iter_array_pieces(delta[name])
    )
    call_in_threads(compare_piece, pieces, model.byte_count)
    return sum(sorted(square_sums)) < (manifest.initial_model_norm / 2) ** 2


def encode_change(
    change: WeightChange,
    model: Model,
    manifest: RunManifest,
    sampling: Sampling = UNSAMPLED,
    directory: Path | None = None,
) -> BlobData:
    """Raise InputError unless the delta matches `model`. A large update may share the delta's memory.

    Encoding is random, so it is done once, and every retry sends the same bytes. With a `sampling`, the delta
    must have no rotated blocks yet. The blocks of a large update are in a file in `directory`.
    """
    encoding, salt = get_upload_encoding(manifest, change.enabled_features), create_seed()
    delta, seed = change.delta, change.rotation_seed
    if bit_counts := choose_bit_counts(model, manifest, encoding):
        # Blocks are validated instead of their values, since a value that is not finite gives a NaN scale.
        seed, exact_names = seed or create_seed(), list_exact_names(change.buffer_names)
        valid_bit_counts = {
            name: bit_counts[name]
            for name, spec in describe_tensors(delta).items()
            if name in bit_counts and name not in exact_names and is_valid_delta(spec, model.schema[name])
        }
        weight_bit_counts = {name: bit_counts[name] for name in change.weights}
        delta = {
            **delta,
            **rotate_tensors(delta, valid_bit_counts, seed, None, sampling, directory),
            **rotate_tensors(change.weights, weight_bit_counts, seed, model, sampling, directory),
            **(change.encode_blocks(seed, sampling) if change.encode_blocks else {}),
        }
    update = view_update(delta, salt, (), seed, sampling)
    validate_update(model.schema, update)
    names = _choose_buffer_names(change, model, manifest)
    replaced, listed_names = Tensors(), set[str]()
    if manifest.aggregation == Aggregation.MEAN:
        base, listed_names = model.tensors, names
        replaced = _widen_integers(delta, base, model) | _compute_buffer_values(change, base, model, names)
    if encoding not in (Encoding.EXACT, *ROTATED_BIT_COUNTS):
        schema = model.schema if encoding == Encoding.BF16 else model.quantizable_schema
        listed_names = names
        replaced |= {
            name: encode_delta(name, replaced.get(name, delta[name]), spec, encoding, salt)
            for name, spec in schema.items()
            if name not in names
        }
    if replaced:
        update = view_update(delta := {**delta, **replaced}, salt, listed_names, seed, sampling)
    if len(update) <= MAX_COPIED_BYTES:
        return bytes(update)
    if change.may_change:  # Blocks never belong to the trainer.
        copies = {name: values if values.dtype.names else values.copy() for name, values in delta.items()}
        return view_update(copies, salt, listed_names, seed, sampling)
    return update


def _choose_buffer_names(change: WeightChange, model: Model, manifest: RunManifest) -> set[str]:
    run_names = list_buffer_names(model.schema, manifest.model_metadata)
    names = run_names if change.buffer_names is None else change.buffer_names
    if isinstance(names, str) or not isinstance(names, Collection) or set(names) - model.schema.keys():
        raise InputError(f"buffer_names={names!r} must be a list of the model's tensor names")
    float_names = {name for name, spec in model.schema.items() if spec.dtype in FLOAT_DTYPE_NAMES}
    if not has_declared_buffers(manifest):
        # A rounded download must not replace a constant. So the stores cannot check the caller's whole list.
        changed_names = {name for name in set(names).difference(run_names) if change.delta[name].any()}
        if changed_names & float_names and manifest.aggregation == Aggregation.MEAN:
            schema = create_update_schema(model.schema, manifest)
            check_undeclared_buffers(schema, frozenset({*run_names, *names}))
        return float_names & {*run_names, *changed_names}
    check_declared_buffers(names, model, manifest, change.delta)
    return float_names.intersection(run_names)


def check_declared_buffers(
    names: Collection[str], model: Model, manifest: RunManifest, delta: Delta | None = None
) -> None:
    """An undeclared constant may travel as a delta of zero, unless the trainer has got approximate values."""
    if not has_declared_buffers(manifest):
        return
    inexact_names = find_rounded_names(model.schema, manifest)
    if model.has_anchor:
        inexact_names |= find_encoded_names(model.schema, manifest.model_metadata)
    for name in sorted(set(names).difference(list_buffer_names(model.schema, manifest.model_metadata))):
        if model.schema[name].dtype in FLOAT_DTYPE_NAMES and (
            (delta is not None and delta[name].any()) or (name in inexact_names and model.tensors[name].any())
        ):
            raise InputError(
                f"tensor {name!r} is submitted as a buffer, but the run's initial model does not declare "
                f"it under {BUFFER_NAMES_KEY}; the operator must list every buffer there before `init`"
            )


def _compute_buffer_values(change: WeightChange, base: Delta, model: Model, names: set[str]) -> Tensors:
    """A mix of valid values, such as variances, is valid. A mix of changes to older values may not be."""
    check_argument_type("buffer_values", change.buffer_values, Mapping, NoneType)
    given_values = change.buffer_values or {}
    values = {
        name: given_values[name]
        if name in given_values
        else _recover_buffer_value(model, name, base[name], change.delta[name])
        for name in names
    }
    validate_update(describe_tensors({name: base[name] for name in names}), view_file(values))
    return values


def _recover_buffer_value(
    model: Model, name: str, base: npt.NDArray[Any], delta: npt.NDArray[Any]
) -> npt.NDArray[Any]:
    """Return the value of the loaded arrays that give this delta if they agree, or else base + delta."""
    arrays = [
        array
        for array in model.list_created_arrays(name)
        if array.shape == base.shape and np.array_equal((array - base).astype(delta.dtype), delta)
    ]
    if arrays and all(np.array_equal(array, arrays[0]) for array in arrays):
        return arrays[0].copy()
    value: npt.NDArray[Any] = base + delta.astype(base.dtype)
    # A non-negative statistic other than a running mean may be a divisor: limit its relative error to 1/8.
    if (
        delta.itemsize == 2
        and not name.endswith((*RUNNING_MEAN_SUFFIXES, ".mean", "/mean"))
        and (base >= 0).all()
        and (abs(value) < 4 * np.spacing(abs(delta)))[(delta < 0) & (base > 0)].any()
    ):
        raise InputError(
            f"buffer {name!r} has shrunk too far to be recovered from its {delta.dtype} delta; call "
            "task.submit(weights=...), or pass its trained value in buffer_values"
        )
    return value


def _widen_integers(delta: Delta, base: Delta, model: Model) -> Tensors:
    """Return the differences that the aggregator would misread, since it takes a narrow one as signed."""
    differences = {}
    for name, spec in model.schema.items():
        if spec.dtype in WIDE_INTEGER_NAMES:
            narrow = np.asarray(delta[name]).astype(base[name].dtype)
            difference = np.subtract(
                np.add(base[name], narrow), base[name], dtype=get_dtype(WIDE_INTEGER_NAMES[spec.dtype])
            )
            if (difference != narrow.view(f"<i{narrow.itemsize}")).any():
                differences[name] = difference
    return differences
