"""Turns the arguments of `submit` into a weight change, unless it is unclear which records that covers."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from bodega.client.models.model import Model, ModelTensor
from bodega.client.training.pending_update import probe_arrays
from bodega.client.training.rotated_delta import unwrap_rotated_deltas
from bodega.client.training.step_counter import has_created_optimizer
from bodega.client.training.stepped_weights import Submission
from bodega.client.training.submitted_weights import SubmittedTensor
from bodega.client.training.task_state import TaskState
from bodega.client.training.tensor_rotation import iter_array_pieces
from bodega.client.training.update_encoding import (
    BlockEncoder,
    Delta,
    WeightChange,
    check_not_weights,
    choose_bit_counts,
    is_nonzero,
    list_exact_names,
)
from bodega.codec.rotation import sum_squares
from bodega.protocol.errors import InputError
from bodega.protocol.model.encodings import get_upload_encoding
from bodega.protocol.model.model_metadata import list_buffer_names
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import FLOAT_DTYPE_NAMES, Tensors, describe_tensors, get_dtype

_MAX_LISTED_NAMES = 5
_MIN_CHECKED_WEIGHT_COUNT = 64  # One task may well halve the norm of fewer weights.


class SubmitArguments(NamedTuple):
    delta: Delta | None
    weights: Delta | None
    buffer_names: Collection[str] | None
    buffer_values: Delta | None
    allow_unchanged: bool
    allow_other_weights: bool = False
    encode_blocks: BlockEncoder | None = None  # See WeightChange. It needs `allow_unchanged`.


def get_rotated_bit_counts(state: TaskState, buffer_names: Collection[str] | None = None) -> dict[str, int]:
    """Return the bits per value of each tensor that the task uploads as rotated blocks."""
    if state.model is None:
        return {}
    encoding = get_upload_encoding(state.manifest, state.session.required_features)
    bit_counts = choose_bit_counts(state.model, state.manifest, encoding)
    for name in list_exact_names(buffer_names):
        bit_counts.pop(name, None)
    return bit_counts


def create_weight_change(state: TaskState, arguments: SubmitArguments, may_change: bool) -> WeightChange:
    """This runs on the trainer's thread. After InputError the task is as it was."""
    if state.records.is_sealed:  # The caller gets the first submission's verdict, or an error.
        return WeightChange({}, None, may_change)
    for finish_loop in list(state.records.loop_finalizers):
        finish_loop()
    state.records.metrics.read_values()
    if state.model_error is None:
        with state.catch_model_damage():
            return _compute_weight_change(state, arguments, may_change)
    return WeightChange({}, None, may_change)


def _compute_weight_change(state: TaskState, arguments: SubmitArguments, may_change: bool) -> WeightChange:
    delta, weights, buffer_names, buffer_values, *_ = arguments
    bit_counts, seed = get_rotated_bit_counts(state, buffer_names), b""
    rotated_weights: Delta = {}
    if weights is not None:
        if delta is not None or buffer_values is not None:
            raise InputError("submit(weights=...) takes neither delta nor buffer_values; it computes both")
        if state.model is None:
            raise InputError(f"task {state.update_id} did not call load_model, so its weights have no base")
        (delta, rotated_weights), buffer_values = _subtract_base(weights, state.model, bit_counts), weights
        _check_not_delta(state, state.model, weights)
    elif delta is None:
        if state.records.trained_count:
            raise InputError("expected a dict of NumPy arrays as delta or weights, got NoneType")
        delta = {}
    elif isinstance(delta, Mapping) and state.model:
        delta, seed = unwrap_rotated_deltas(delta, state.model.schema, bit_counts)
    is_rotated = bool(seed or arguments.encode_blocks)
    _check_covered_records(state, arguments, delta, rotated_weights, is_rotated)
    is_mean = state.manifest.aggregation == Aggregation.MEAN
    if is_mean and weights is None and not is_rotated and state.model and state.records.trained_count:
        check_not_weights(delta, state.model, state.manifest)
    features = state.session.required_features
    change = WeightChange(delta, buffer_names, may_change, buffer_values, seed, features, rotated_weights)
    change = change._replace(encode_blocks=arguments.encode_blocks)
    return (
        change._replace(probe=probe_arrays(change)) if bit_counts and state.records.trained_count else change
    )


def _check_not_delta(state: TaskState, model: Model, weights: Delta) -> None:
    """Raise InputError if `weights` have under half of the norm of `model`, as a delta has."""
    buffer_names = set(list_buffer_names(model.schema, state.manifest.model_metadata))
    names = [
        name
        for name, spec in model.schema.items()
        if spec.dtype in FLOAT_DTYPE_NAMES and name not in buffer_names
    ]
    initial_norm, norm = math.sqrt(model.compute_square_sum(names)), 0.0
    for name in names:
        for _, values in iter_array_pieces(weights[name]):
            if not (norm := math.hypot(norm, math.sqrt(sum_squares(values)))) < initial_norm / 2:
                return  # Validation names a tensor that is not finite.
    if sum(map(model.count_values, names)) >= _MIN_CHECKED_WEIGHT_COUNT:
        raise InputError(
            f"weights have the norm {norm:.3g}, but the task's model has {initial_norm:.3g}, so they look "
            "like a delta, which would erase the model; pass a change of the weights as task.submit(delta)"
        )


def _subtract_base(weights: Delta, model: Model, bit_counts: Mapping[str, int]) -> tuple[Tensors, Tensors]:
    """Return the deltas, and apart from them the `weights` in `bit_counts`, which the encoder subtracts."""
    if names := sorted(describe_tensors(weights).keys() ^ model.schema.keys())[:_MAX_LISTED_NAMES]:
        raise InputError(
            "the tensor names of weights differ from the model's: missing "
            f"{[name for name in names if name not in weights]}, "
            f"unexpected {[name for name in names if name in weights]}"
        )
    delta, rotated_weights = {}, {}
    for name, spec in model.schema.items():
        if (values := weights[name]).shape != (shape := tuple(spec.shape)):  # Broadcasting would hide it.
            raise InputError(f"tensor {name!r} of weights has shape {values.shape}, expected {shape}")
        if name in bit_counts and np.can_cast(values.dtype, get_dtype(spec.dtype)):
            rotated_weights[name] = values
        else:
            base = model.tensors[name]
            delta[name] = np.asarray(values > base if base.dtype == np.bool_ else values - base)
    return delta, rotated_weights


def _check_covered_records(
    state: TaskState, arguments: SubmitArguments, delta: Delta, rotated_weights: Delta, is_rotated: bool
) -> None:
    records, has_steps = state.records, state.has_optimizer_steps
    if records.trained_count:
        describe_tensors(delta)  # Refuses anything but a mapping of arrays.
    # A trainer that shows the client neither weights nor an optimizer may state any delta, including zero.
    expects_change = arguments.weights is not None or has_steps
    is_unchanged = (
        records.trained_count > 0
        and (expects_change or has_created_optimizer())
        and _is_unchanged(state, delta, rotated_weights, arguments.buffer_names)
    )
    # An optimizer that has never stepped belongs to this trainer unless something else changed the weights.
    has_optimizer = has_steps or (is_unchanged and has_created_optimizer())
    # Only `submit_weights` passes a rotated delta, which it has computed from the parameters.
    is_comparable = arguments.weights is not None or not is_rotated
    needs_tensors = has_steps and records.trained_count and is_comparable
    tensors = _list_submitted_tensors(state, arguments, delta) if needs_tensors else []
    is_refused_as_unchanged = is_unchanged and expects_change and not arguments.allow_unchanged
    submission = Submission(tensors, arguments.allow_other_weights or is_refused_as_unchanged)
    records.check_unambiguous(has_optimizer, state.has_lost_lease, submission)
    for check_rate in records.steps.rate_checks if records.trained_count else ():
        check_rate(records.trained_count / state.max_records)
    if is_refused_as_unchanged:
        raise InputError(
            f"update {state.update_id} was not sent: it leaves the initial weights unchanged, although "
            f"{records.trained_count} records count as trained. Submit the weights that the optimizer has "
            "changed; state_dict() returns no copy of the initial ones. If every gradient was 0, pass "
            "allow_unchanged=True"
        )


def _list_submitted_tensors(
    state: TaskState, arguments: SubmitArguments, delta: Delta
) -> list[SubmittedTensor]:
    weights, buffer_names = (
        arguments.weights,
        _list_all_buffer_names(state, arguments.weights or delta, arguments.buffer_names),
    )

    def get_base(name: str, values: np.ndarray) -> ModelTensor | None:
        if (
            state.model
            and name in state.model.schema
            and state.model.schema[name].shape == list(values.shape)
        ):
            return ModelTensor(state.model, name)
        return None  # Validation names a wrong shape.

    return [
        SubmittedTensor(values, get_base(name, values), is_delta=weights is None)
        for name, values in (weights or delta).items()
        if values.dtype.name in ("float16", "bfloat16", "float32", "float64") and name not in buffer_names
    ]


def _list_all_buffer_names(state: TaskState, delta: Delta, buffer_names: Collection[str] | None) -> set[str]:
    names = {*list_buffer_names(delta, state.manifest.model_metadata)}
    return names.union(buffer_names if isinstance(buffer_names, Collection) else ())


def _is_unchanged(
    state: TaskState, delta: Delta, rotated_weights: Delta, buffer_names: Collection[str] | None
) -> bool:
    """PyTorch changes statistics and counters in a forward pass, so only the other tensors show a step."""
    arrays = []
    if has_created_optimizer():
        names = _list_all_buffer_names(state, delta, buffer_names)
        arrays = [
            array for name, array in delta.items() if name not in names and array.dtype.kind not in "biu"
        ]
    if any(
        map(is_nonzero, arrays if arrays or (rotated_weights and has_created_optimizer()) else delta.values())
    ):
        return False
    return not (model := state.model) or all(
        np.array_equal(values, model.read_piece(name, start))
        for name, weights in rotated_weights.items()
        for start, values in iter_array_pieces(weights)
    )
