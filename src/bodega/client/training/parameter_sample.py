"""Finds the steps that a rollback or a submitted checkpoint lacks (journal/k300-rollback-in-own-loops.md).

Version counters show neither a write through `.data` nor which arrays are submitted. Only values that equal
an earlier state, or a multiple of its change, count as a checkpoint; any other edit is the trainer's
statement. Checksums of whole parameters identify a state. A delta is rounded and may have no known base, so
it is also compared with a sample of each state's change. This module never imports PyTorch.
"""

import sys
import weakref
from collections.abc import Sequence, Set
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from bodega.client.models.model import ModelTensor
from bodega.client.training.checksums import (
    MIN_VALUE_COUNT,
    ChecksumLog,
    LoadedChecksums,
    Observation,
    State,
    compute_checksums,
    has_checksum,
)

_SAMPLED_PARAMETER_COUNT = 4
_MAX_VALUE_COUNT = 2**16  # Of all sampled parameters.
_MAX_KEPT_VALUE_COUNT = 128  # Of a sampled parameter's change, per observation.
_ROUNDING_ERROR = 2 * float(np.finfo(np.float32).eps)
_MIN_FINAL_ERROR_RATIO = 1000  # A change of a few rounding errors is a multiple of any other.


class SubmittedTensor(NamedTuple):
    values: NDArray[Any]
    base: ModelTensor | NDArray[Any] | None  # The task's initial weights, if the trainer has loaded them.
    is_delta: bool = True


class SampleReport(NamedTuple):
    undone_steps: set[int]  # The numbers of the steps that the delta lacks.
    is_submitted: bool  # The delta is known to be the change of the parameters.
    # All of the parameters' steps, if nothing else has changed them since `load_weights`.
    exclusive_steps: set[int] | None
    has_foreign_checkpoint: bool


class _History:
    """Which steps each observed state contains."""

    def __init__(self, initial_state: State) -> None:
        self.state = self.initial_state = initial_state
        self.node_indexes = {initial_state: 0}
        self.steps: list[int] = []
        self.has_reset = self.has_edit = False
        self._nodes = [(0, slice(0))]  # A parent's index, and the part of `steps` that the node adds.

    def add_step(self, state: State, step_number: int) -> None:
        self.steps.append(step_number)
        self._add_node(state, self.node_indexes[self.state], len(self.steps) - 1)

    def add_edit(self, state: State, may_restore_steps: bool) -> None:
        """An edit that may apply undone steps again counts as containing all steps."""
        self.has_edit = True
        if may_restore_steps:
            self._add_node(state, 0, 0)
        else:
            self._add_node(state, self.node_indexes[self.state], len(self.steps))

    def add_rollback(self, state: State) -> None:
        self.state = state
        self.has_reset |= state == self.initial_state and bool(self.steps)

    def find_missing_steps(self, state: State) -> set[int]:
        missing_steps, index = set(self.steps), self.node_indexes[state]
        while index:
            index, selection = self._nodes[index]
            missing_steps.difference_update(self.steps[selection])
        return missing_steps

    def _add_node(self, state: State, parent_index: int, first_step_index: int) -> None:
        self.state, self.node_indexes[state] = state, len(self._nodes)
        self._nodes.append((parent_index, slice(first_step_index, len(self.steps))))


class ParameterSample:
    """Create it directly before an optimizer's first step. `parameters` come from `select_parameters`."""

    def __init__(
        self, parameters: Sequence[Any], loaded_checksums: LoadedChecksums, is_write_allowed: bool
    ) -> None:
        self._references = list(map(weakref.ref, parameters))
        self._parameter_ids = list(map(id, parameters))
        self._shapes = [tuple(parameter.shape) for parameter in parameters]
        self._dtypes = [parameter.dtype for parameter in parameters]
        self._log = ChecksumLog(parameters, loaded_checksums)
        indexes = _select_sampled_indexes(parameters)
        # By parameter index. They are odd, so that the sample of a matrix is rarely a single column.
        self._strides = {
            index: -(-len(indexes) * parameters[index].numel() // _MAX_VALUE_COUNT) | 1 for index in indexes
        }
        self._initial_values = [values.clone() for values in self._select_values(parameters)]
        self._changes: list[Any] = []  # Of the sampled values, at the last observation.
        self._change_checksums: list[Any] = []  # By observation.
        self._kept_changes: list[list[Any]] = []  # By observation, a part of `_changes`.
        self.start_step(is_write_allowed)

    def list_parameter_ids(self) -> set[int]:
        return {id(parameter) for reference in self._references if (parameter := reference()) is not None}

    def start_step(self, is_write_allowed: bool) -> None:
        self._observe_values(None, is_write_allowed)

    def finish_step(self, step_number: int) -> None:
        self._observe_values(step_number, is_write_allowed=False)

    def read_report(
        self, tensors: Sequence[SubmittedTensor], submitted_ids: Set[int], is_unchanged: bool
    ) -> SampleReport:
        """This synchronizes with the device. `is_unchanged` says that the submitted delta is 0."""
        whole_states, shapes = self._log.read_states(), {tensor.values.shape for tensor in tensors}
        # An optimizer may also have local parameters, which a rollback need not restore.
        indexes = [index for index, key in enumerate(self._parameter_ids) if key in submitted_ids]
        indexes = indexes or [index for index, shape in enumerate(self._shapes) if shape in shapes]
        indexes = indexes or list(range(len(self._shapes)))
        states = [tuple(state[index] for index in indexes) for state in whole_states]
        history = self._create_history(states, indexes)
        changed_state = self._find_state_by_change(states, tensors)
        state = self._find_state_by_values(history, indexes, tensors) or changed_state
        state = state or self._find_scaled_state(states, tensors)
        is_own_base = changed_state is not None and tensors[0].is_delta
        has_foreign_checkpoint = self._log.has_foreign_checkpoint(whole_states, is_own_base)
        is_other_delta = bool(tensors) and state is None and history.has_reset
        if is_other_delta or (not is_unchanged and (state or history.state) == history.initial_state):
            # The trainer has saved the change before a reset.
            return SampleReport(set(), False, None, has_foreign_checkpoint)
        is_exclusive = not history.has_edit and self._log.starts_from_loaded_weights(whole_states)
        return SampleReport(
            history.find_missing_steps(state or history.state),
            state is not None,
            set(history.steps) if is_exclusive else None,
            has_foreign_checkpoint,
        )

    def _create_history(self, states: list[State], indexes: list[int]) -> _History:
        earlier_states, rollback_indexes, edit_count = {states[0]}, set[int](), 0
        for index, (_, step_number, is_write_allowed) in enumerate(self._log.observations[1:], 1):
            if states[index] != states[index - 1] and step_number is None and not is_write_allowed:
                if states[index] in earlier_states:
                    rollback_indexes.add(index)
                else:
                    edit_count += 1
            earlier_states.add(states[index])
        if edit_count and sum(np.prod(self._shapes[index]) for index in indexes) < MIN_VALUE_COUNT:
            rollback_indexes.clear()
        # A loop that merges branches has a rollback for each merge. One that clamps or decays has more edits.
        may_merge = edit_count <= len(rollback_indexes)
        history = _History(states[0])
        for index, (_, step_number, is_write_allowed) in enumerate(self._log.observations):
            if step_number is not None:
                history.add_step(states[index], step_number)
            elif index in rollback_indexes:
                history.add_rollback(states[index])
            elif states[index] != history.state:
                history.add_edit(states[index], may_merge or is_write_allowed)
        return history

    def _find_state_by_values(
        self, history: _History, indexes: list[int], tensors: Sequence[SubmittedTensor]
    ) -> State | None:
        """An optimizer has no names, so a parameter is compared with every tensor of its shape."""
        layouts = [(self._shapes[index], self._dtypes[index]) for index in indexes]
        checksums = {
            (shape, dtype): {
                int(compute_checksums([_compute_weights(tensor).to(dtype)]))
                for tensor in tensors
                if tensor.values.shape == shape and tensor.base is not None
            }
            for shape, dtype in set(layouts)
        }
        if self._has_sparse_last_change():
            for index, layout in zip(indexes, layouts, strict=True):
                checksums[layout] |= self._compute_unrounded_checksum(index, tensors)
        for state in (history.state, *reversed(history.node_indexes)):
            if all(checksum in checksums[layout] for checksum, layout in zip(state, layouts, strict=True)):
                return state
        return None

    def _has_sparse_last_change(self) -> bool:
        """Return whether the sample may be unable to tell the last state from the one before it."""
        for changes in reversed(self._kept_changes):
            pairs = zip(changes, self._kept_changes[-1], strict=True)
            if changed_count := sum(int((old != new).sum()) for old, new in pairs):
                return changed_count < MIN_VALUE_COUNT
        return True

    def _compute_unrounded_checksum(self, index: int, tensors: Sequence[SubmittedTensor]) -> set[int]:
        """Adding a delta to its base is inexact, so use the parameter's value if it has the same delta."""
        shape, parameter = self._shapes[index], self._references[index]()
        tensors = [
            item for item in tensors if item.is_delta and item.base is not None and item.values.shape == shape
        ]
        if not tensors or parameter is None or parameter.is_meta or parameter.shape != shape:
            return set()
        torch, stride = sys.modules["torch"], -(-parameter.numel() // _MAX_KEPT_VALUE_COUNT) | 1
        values = parameter.detach().cpu().to(torch.promote_types(parameter.dtype, torch.float32))
        sample = values.reshape(-1)[::stride]
        tensor = min(
            tensors,
            key=lambda item: float((_compute_weights(_sample_tensor(item, stride)) - sample).abs().sum()),
        )
        is_own = (
            np.asarray(values.numpy() - np.asarray(tensor.base)).astype(tensor.values.dtype) == tensor.values
        )
        weights = torch.where(torch.as_tensor(is_own), values, _compute_weights(tensor))
        return {int(compute_checksums([weights.to(parameter.dtype)]))}

    def _find_state_by_change(self, states: list[State], tensors: Sequence[SubmittedTensor]) -> State | None:
        torch = sys.modules["torch"]
        deltas: dict[int, dict[int, Any]] = {}  # By position in the sample, and by checksum.
        for position, (index, stride) in enumerate(self._strides.items()):
            for tensor in tensors:
                if tensor.values.shape == self._shapes[index]:
                    delta = _normalize_change(
                        torch.from_numpy(_select_delta(tensor, stride)).to(self._dtypes[index])
                    )
                    deltas.setdefault(position, {})[int(compute_checksums([delta]))] = delta
        is_complete = list(self._strides.values()) == [1] * len(self._shapes)
        is_complete &= sum(map(len, self._changes)) >= MIN_VALUE_COUNT
        for index in reversed(range(len(states) if deltas else 0)):
            checksums = self._change_checksums[index].tolist()
            if all(checksums[position] in deltas[position] for position in deltas):
                pairs = [(deltas[key][checksums[key]], self._changes[key].cpu()) for key in deltas]
                missing_count = sum(int((delta != change).sum()) for delta, change in pairs)
                nonzero_count = sum(int(delta.count_nonzero()) for delta, _ in pairs)
                if not missing_count:
                    return states[-1]
                if min(missing_count, nonzero_count) >= (1 if is_complete else MIN_VALUE_COUNT):
                    return states[index]
        return None

    def _find_scaled_state(self, states: list[State], tensors: Sequence[SubmittedTensor]) -> State | None:
        """Find an earlier state of whose change each submitted tensor is a multiple, up to F32 rounding.

        A larger tolerance would match a moving average with a high decay, which is nearly its first state.
        """
        torch, is_match, final_count = sys.modules["torch"], np.ones(len(states), bool), 0
        value_counts = np.zeros(len(states), int)
        for position, (index, stride) in enumerate(self._strides.items()):
            candidates = [tensor for tensor in tensors if tensor.values.shape == self._shapes[index]]
            if not candidates:
                continue
            rows = [changes[position] for changes in self._kept_changes[: len(states)]]
            changes = torch.stack(rows).cpu().double().numpy()
            has_multiple, final_counts = np.zeros(len(states), bool), []
            for tensor in candidates:  # The errors of all candidates together can take gigabytes.
                errors = _compute_scaling_errors(tensor, stride, changes)
                has_multiple |= errors.max(axis=1, initial=0) <= 1
                final_counts.append(int((errors[-1] > _MIN_FINAL_ERROR_RATIO).sum()))
            is_match &= has_multiple
            final_count += min(final_counts)
            value_counts += np.count_nonzero(changes, axis=1)
        is_match &= value_counts >= MIN_VALUE_COUNT
        if final_count < MIN_VALUE_COUNT or not is_match.any():
            return None
        return states[int(np.flatnonzero(is_match)[-1])]

    def _observe_values(self, step_number: int | None, is_write_allowed: bool) -> None:
        """Once a parameter is freed, moved to the meta device or resized, nothing more is observed."""
        parameters: list[Any] = [reference() for reference in self._references]
        if [None if item is None or item.is_meta else item.shape for item in parameters] != self._shapes:
            return
        pairs = zip(self._select_values(parameters), self._initial_values, strict=True)
        changes = [_normalize_change(values.to(initial) - initial) for values, initial in pairs]
        observation = Observation(compute_checksums(parameters), step_number, is_write_allowed)
        # The slice replaces an entry that KeyboardInterrupt has left without its observation.
        index, self._changes = len(self._log.observations), changes
        self._change_checksums[index:] = [compute_checksums(changes)]
        self._kept_changes[index:] = [[_select_kept_values(change).clone() for change in changes]]
        self._log.observations.append(observation)

    def _select_values(self, parameters: Sequence[Any]) -> list[Any]:
        return [parameters[index].detach().reshape(-1)[::stride] for index, stride in self._strides.items()]


def select_parameters(parameters: Sequence[Any]) -> list[Any]:
    return [
        item for item in parameters if has_checksum(item) and item.is_floating_point() and item.itemsize > 1
    ]


def _select_sampled_indexes(parameters: Sequence[Any]) -> list[int]:
    """Select parameters from the smallest to the largest, and prefer those that have a gradient."""
    indexes = list(range(len(parameters)))
    if len(indexes) <= _SAMPLED_PARAMETER_COUNT:
        return indexes
    indexes = [index for index in indexes if parameters[index].grad is not None] or indexes
    indexes.sort(key=lambda index: parameters[index].numel())
    positions = np.linspace(0, len(indexes) - 1, _SAMPLED_PARAMETER_COUNT).round().astype(int)
    return [indexes[position] for position in np.unique(positions)]


def _compute_weights(tensor: SubmittedTensor) -> Any:
    values = tensor.values.astype(np.promote_types(tensor.values.dtype, np.float32))
    if tensor.is_delta:
        values += np.asarray(tensor.base)
    return sys.modules["torch"].from_numpy(values)


def _sample_tensor(tensor: SubmittedTensor, stride: int) -> SubmittedTensor:
    base = None if tensor.base is None else np.asarray(tensor.base).flat[::stride]
    return tensor._replace(values=tensor.values.flat[::stride], base=base)


def _select_delta(tensor: SubmittedTensor, stride: int) -> NDArray[np.float64]:
    values = tensor.values.flat[::stride].astype(np.float64)
    if tensor.is_delta or tensor.base is None:
        return values
    return values - np.asarray(tensor.base).flat[::stride].astype(np.float64)


def _select_kept_values(values: Any) -> Any:
    return values[:: -(-len(values) // _MAX_KEPT_VALUE_COUNT) | 1]


def _compute_scaling_errors(
    tensor: SubmittedTensor, stride: int, changes: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the delta's distance from the best multiple of each row of `changes`, in rounding errors."""
    delta = _select_kept_values(_select_delta(tensor, stride))
    base = (
        0
        if tensor.base is None
        else _select_kept_values(np.asarray(tensor.base).flat[::stride]).astype(np.float64)
    )
    tolerance = _ROUNDING_ERROR * (np.abs(delta) + np.abs(base)).max(initial=np.finfo(np.float32).tiny)
    with np.errstate(all="ignore"):  # A NaN is no match.
        factors = np.nan_to_num(changes @ delta / np.square(changes).sum(axis=1))
        errors: NDArray[np.float64] = np.abs(delta - factors[:, None] * changes) / tolerance
    # A delta of 0 is no multiple of a change. It may be that of another tensor, or have been sparsified.
    return errors if delta.any() else np.where(changes, np.inf, 0.0)


def _normalize_change(change: Any) -> Any:
    """Adding 0 replaces -0 by 0."""
    return change.nan_to_num() + 0.0
