"""Moves weights between a PyTorch model and the cluster."""

import contextlib
import functools
from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import Future
from typing import Any, Literal, TypeAlias, overload

import numpy as np
import torch

from bodega.client.models.model import DamagedModelError, Model, ModelTensor
from bodega.client.task import Task
from bodega.client.training.checksums import has_checksum
from bodega.client.training.rotated_delta import RotatedDelta
from bodega.client.training.submitted_weights import SubmittedTensor
from bodega.client.training.task_state import SubmitResult
from bodega.client.training.update_encoding import check_declared_buffers, create_seed
from bodega.client.training.weight_change import get_rotated_bit_counts
from bodega.integrations.model.fingerprint import check_fingerprint, check_frozen_tensors
from bodega.integrations.model.model_check import check_tensor_names
from bodega.integrations.model.model_tensors import (
    COMPILED_PREFIX,
    NamedTensors,
    TensorReader,
    convert_to_array,
    is_buffer,
    list_tensors,
    list_tensors_by_path,
    list_wrapped_tensors,
    view_as_tensor,
)
from bodega.integrations.model.task_account import get_account, get_records
from bodega.integrations.model.tensor_deltas import encode_tensors, replace_with_difference
from bodega.integrations.parallel.distributed import AnyTask, Ranks, as_distributed_task
from bodega.integrations.parallel.sharding import (
    are_replicas_equal,
    call_with_whole_tensors,
    check_sharding,
    distribute_tensor,
    is_sharded,
)
from bodega.integrations.parallel.wrappers import check_rank_count
from bodega.integrations.steps.step_losses import StepLosses
from bodega.protocol.errors import InputError
from bodega.protocol.model.sampled_blocks import UNSAMPLED
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import DTYPE_NAMES, Tensors, describe_tensors

Submission: TypeAlias = SubmitResult | Future[SubmitResult] | None
_Layout: TypeAlias = dict[str, tuple[tuple[int, ...], torch.dtype]]  # Shapes and dtypes by tensor name.

_LOADED_ELEMENTS = 2**25  # Of one copy from the host to a tensor.


def load_weights(task: AnyTask, model: torch.nn.Module) -> None:
    """Set `model` to the task's model version. Call this at the start of every task.

    Another call for the model that is being trained makes the task's records untrained again. Loading a
    reference model changes no mark.
    """
    _load_model(task, model, starts_attempt=False)


def copy_weights(weights: Tensors, model: torch.nn.Module) -> None:
    """Set an unsharded `model` to a version's `weights`, for an evaluation. A task needs `load_weights`."""
    with torch.no_grad():
        for name, tensor in _match_tensors(model, _describe_layout(describe_tensors(weights))).items():
            tensor.copy_(view_as_tensor(weights[name]))


def start_attempt(task: AnyTask, model: torch.nn.Module) -> None:
    """Like `load_weights`, and make the task's records untrained whichever model has trained them."""
    _load_model(task, model, starts_attempt=True)


@contextlib.contextmanager
def abandon_on_error(task: AnyTask, function_name: str) -> Iterator[None]:
    """After an exception in this context, nothing of the task's current attempt can be submitted."""
    try:
        yield
    except BaseException as error:
        if (local_task := as_distributed_task(task).local_task) is not None:
            local_task.abandon_attempt(f"{function_name} was interrupted by {error!r}")
        raise


def edit_weights(task: AnyTask, model: torch.nn.Module) -> contextlib.AbstractContextManager[None]:
    """Allow `load_state_dict`, and any other write to the parameters of `model`, within this context.

    The caller states that the weights then have the training of exactly the records that the task marks.
    """
    return get_account(task).allow_overwrite(model)


def fetch_base(task: Task) -> Model:
    """Like `task.load_model(as_reference=True)`, without a copy of the whole model in host memory."""
    return task._call_on_loop(task._state.fetch_model())


def _load_tensor(ranks: Ranks, tensor: torch.Tensor, base: Model | None, name: str) -> None:
    if base is None:
        distribute_tensor(ranks, tensor, None)
    elif ranks.count == 1 and not is_sharded(tensor) and tensor.is_contiguous():
        for start in range(0, tensor.numel(), _LOADED_ELEMENTS):
            values = np.require(base.read_values(name, start, start + _LOADED_ELEMENTS), requirements="W")
            tensor.view(-1)[start : start + _LOADED_ELEMENTS].copy_(view_as_tensor(values))
    else:
        distribute_tensor(ranks, tensor, view_as_tensor(np.require(base.tensors[name], requirements="W")))


def _load_tensors(ranks: Ranks, tensors: NamedTensors, base: Model | None) -> DamagedModelError | None:
    """Return the error of a read from `base`, on rank 0. The values of `tensors` are then invalid."""
    read_error = None
    for name, tensor in tensors.items():
        try:
            _load_tensor(ranks, tensor, base, name)
        except DamagedModelError as error:
            read_error = error
            if ranks.count > 1:  # The other ranks are waiting for this tensor.
                distribute_tensor(ranks, tensor, torch.zeros(tensor.shape, dtype=tensor.dtype))
    return read_error


def _load_model(task: AnyTask, model: torch.nn.Module, starts_attempt: bool) -> None:
    task = as_distributed_task(task)
    _check_parallelism(task.ranks, model)
    base: Model | None = None  # Only rank 0 has it.
    is_first_load = task.local_task is not None and task.local_task._state.model is None

    def fetch_weights(task: Task) -> tuple[_Layout, Mapping[str, str]]:
        nonlocal base
        base = fetch_base(task)
        return _describe_layout(base.schema), task.model_metadata

    def replace_damaged_base(task: Task) -> bool:
        nonlocal base
        if read_error is not None:
            base = task._call_on_loop(task._state.replace_damaged_model(read_error, is_first_load))
        return read_error is not None

    def raise_read_error(_: Task) -> None:
        if read_error is not None:
            raise read_error

    with torch.no_grad():
        layout, metadata = task.wait_on_task(fetch_weights)
        all_tensors: NamedTensors = {}
        task.ranks.call_on_all(lambda: all_tensors.update(_list_matching_tensors(model, layout)))
        tensors = {name: all_tensors[name] for name in layout}
        buffer_names = [name for name, tensor in tensors.items() if is_buffer(tensor)]
        task.call_task(functools.partial(_check_buffers, buffer_names))
        get_account(task).record_load(task, model, starts_attempt)
        model.zero_grad()  # Gradients that no step has applied belong to records that are not trained.
        read_error = _load_tensors(task.ranks, tensors, base)
        if task.wait_on_task(replace_damaged_base):
            read_error = _load_tensors(task.ranks, tensors, base)
            task.call_task(raise_read_error)
        get_account(task).finish_load(model)
        check_fingerprint(model, all_tensors, layout, metadata, task.ranks)
    # DDP's constructor writes every parameter, and may run after the load.
    if task.local_task is not None and not (
        torch.distributed.is_available() and torch.distributed.is_initialized()
    ):
        get_records(task.local_task).steps.record_versions(tensors.values())


@overload
def submit_weights(
    task: AnyTask, model: torch.nn.Module, *, wait: Literal[True] = True, allow_unchanged: bool = False
) -> SubmitResult: ...
@overload
def submit_weights(
    task: AnyTask, model: torch.nn.Module, *, wait: bool, allow_unchanged: bool = False
) -> Submission: ...
def submit_weights(
    task: AnyTask, model: torch.nn.Module, *, wait: bool = True, allow_unchanged: bool = False
) -> Submission:
    """Submit the change of `model` since `load_weights`, which must have loaded this very model object.

    `allow_unchanged` states that the marked records are trained even if no optimizer has stepped the model
    and its weights are the initial ones.

    With `wait=False` the upload overlaps the next task, and the result is the future of
    `Task.submit_in_background`, or None on ranks other than 0. That saves the transfers' time, but is off
    by default because the update is staler, which costs loss at equal records. Use it when time, rather
    than data, limits the run (journal/overlapped-transfers.md).
    """
    task = as_distributed_task(task)
    _check_parallelism(task.ranks, model)
    account = get_account(task)
    task.ranks.call_on_all(account.finish_loops)
    task.ranks.call_on_all(lambda: account.check_model(model))
    if task.ranks.count > 1:
        parameters = {name: tensor for name, tensor in list_tensors(model).items() if tensor.requires_grad}
        if not are_replicas_equal(task.ranks, parameters):
            raise InputError(
                f"the ranks have different weights after task {task.update_id}, so those of rank 0 lack the "
                "others' records; train through DistributedDataParallel"
            )

    task.ranks.call_on_all(lambda: check_frozen_tensors(model))
    with abandon_on_error(task, "submit_weights"):
        step_losses = account.step_losses.pop(account.attempt_number, StepLosses())
        step_losses.finish_attempt(task, model, step_losses.allow_rising_loss)
    future = None

    def submit_delta(task: Task, read_tensor: TensorReader) -> SubmitResult | None:
        nonlocal future
        base, records = fetch_base(task), get_records(task)
        tensors = _match_tensors(model, _describe_layout(base.schema))
        values = {name: convert_to_array(tensor) for name, tensor in tensors.items() if is_buffer(tensor)}
        is_stepped = not records.steps.parameter_ids.isdisjoint(map(id, tensors.values()))
        delta: dict[str, Any] = {}
        deferred_encoder = None
        if task._state.model_error is None:
            with task._state.catch_model_damage():
                bit_counts = get_rotated_bit_counts(task._state, values) if task.record_count else {}
                delta = _compute_exact_delta(task, base, tensors, bit_counts, values, read_tensor)
                encoder = functools.partial(
                    encode_tensors, tensors, read_tensor, base, bit_counts, task._state.model_directory
                )
                if wait and is_stepped and bit_counts:
                    deferred_encoder = encoder
                else:  # The trainer goes on, or all blocks must show whether a weight has changed.
                    for name, blocks in encoder(seed := create_seed(), UNSAMPLED).items():
                        delta[name] = RotatedDelta(blocks, seed, tuple(tensors[name].shape))
        records.ignore_reloads()
        records.steps.weights.model_ids = set(map(id, tensors.values()))
        if records.steps.parameter_ids and not is_stepped and task.record_count:
            records.steps.weights.model_tensors = [
                SubmittedTensor(convert_to_array(tensor), ModelTensor(base, name), is_delta=False)
                for name, tensor in tensors.items()
                if tensor.requires_grad and has_checksum(tensor)
            ]
        if deferred_encoder:
            return task._submit_encoder(delta, deferred_encoder, values)
        submit = task.submit if wait else task.submit_in_background
        result = submit(
            delta,
            buffer_names=set(values),
            buffer_values=values,
            allow_unchanged=allow_unchanged or is_stepped,
        )
        if isinstance(result, SubmitResult):
            return result
        future = result
        return None

    return (
        call_with_whole_tensors(task.ranks, model, functools.partial(submit_delta, task.local_task)) or future
    )


def _compute_exact_delta(
    task: Task,
    base: Model,
    tensors: NamedTensors,
    rotated_names: Collection[str],
    buffer_names: Collection[str],
    read_tensor: TensorReader,
) -> dict[str, Any]:
    delta = {name: np.array(base.tensors[name]) for name in tensors if name not in rotated_names}
    for name, values in delta.items():
        replace_with_difference(values, read_tensor(tensors[name]))
    if not task.record_count:
        _check_unchanged(task, delta, buffer_names)
    return delta


def _check_buffers(names: list[str], task: Task) -> None:
    """Refuse before the load what the submission would refuse."""
    if task._state.model is not None:
        check_declared_buffers(names, task._state.model, task._state.manifest)


def _check_parallelism(ranks: Ranks, model: torch.nn.Module) -> None:
    check_rank_count(model, ranks.count)
    ranks.call_on_all(lambda: check_sharding(model, ranks.count))


def _check_unchanged(task: Task, delta: Tensors, buffer_names: Collection[str]) -> None:
    if any(delta[name].any() for name in delta.keys() - buffer_names) and task.wait_for_lease():
        raise InputError(
            f"the weights changed during task {task.update_id}, but no record is marked as trained since "
            "load_weights; use iter_steps to its end, or call TaskDataset.mark_trained after each optimizer "
            "step"
        )


def _list_tensors_as_named(model: torch.nn.Module, run_names: Collection[str]) -> NamedTensors:
    if any(COMPILED_PREFIX in name for name in run_names):  # Release 0.2.0 removed only DDP's prefix.
        is_parallel = isinstance(model, torch.nn.parallel.DistributedDataParallel)
        return list_wrapped_tensors(model.get_submodule("module") if is_parallel else model)
    if (tensors := list_tensors(model)).keys() >= set(run_names):
        return tensors
    by_path = list_tensors_by_path(model)
    return by_path if tensors.keys() & run_names < by_path.keys() & run_names else tensors


def _check_names(tensors: NamedTensors, run_names: Collection[str]) -> None:
    """The run decides which buffers and frozen parameters are exchanged."""
    trainable_names = {name for name, tensor in tensors.items() if tensor.requires_grad}
    if prefix := _find_prefix(trainable_names, run_names):
        raise InputError(
            f"the model's trainable tensors have the unexpected prefix {prefix!r}; pass its submodule "
            f"{prefix[:-1]}, or give fit_task submodule={prefix[:-1]!r}"
        )
    check_tensor_names(
        "the PyTorch model's trainable tensors", trainable_names | (tensors.keys() & run_names), run_names
    )


def _find_prefix(names: Collection[str], run_names: Collection[str]) -> str:
    """Return the shortest path, with its last dot, without which all `names` are the run's. Or else ''."""
    parts = min(names, default="").split(".")
    prefixes = ("".join(f"{part}." for part in parts[:count]) for count in range(len(parts)))
    return next(
        (prefix for prefix in prefixes if all(name.removeprefix(prefix) in run_names for name in names)), ""
    )


def _describe_layout(schema: Mapping[str, TensorSpec]) -> _Layout:
    return {
        name: (tuple(spec.shape), getattr(torch, DTYPE_NAMES[spec.dtype])) for name, spec in schema.items()
    }


def _match_tensors(model: torch.nn.Module, layout: _Layout) -> NamedTensors:
    """Return the model's tensor for each one of the run's model."""
    tensors = _list_matching_tensors(model, layout)
    return {name: tensors[name] for name in layout}


def _list_matching_tensors(model: torch.nn.Module, layout: _Layout) -> NamedTensors:
    """Return all of the model's tensors, or raise InputError if they differ from `layout`."""
    tensors = _list_tensors_as_named(model, layout)
    _check_names(tensors, layout)
    for name, (shape, dtype) in layout.items():
        tensor = tensors[name]
        if (tensor.shape, tensor.dtype) != (shape, dtype):
            raise InputError(
                f"tensor {name!r} has shape {tuple(tensor.shape)} and {tensor.dtype}, but the cluster's "
                f"model has shape {shape} and {dtype}"
            )
    return tensors
