"""Finds, on a sample, the steps that a rollback or a submitted checkpoint lacks (journal/task-attempts.md).

Version counters show neither a write through `.data` nor which arrays are submitted. Only values that equal
an earlier state bit for bit count as a checkpoint; any other edit is the trainer's statement. The checksums
stay on their device until the submission. This module never imports PyTorch.
"""

import sys
import weakref
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

_PARAMETER_COUNT = 4
_MAX_VALUE_COUNT = 4096  # Of all sampled parameters.
_MIN_VALUE_COUNT = 32  # Fewer values may equal an earlier state by chance, as after clamping or rounding.

_State: TypeAlias = tuple[int, ...]  # By parameter, the checksum of its change since the first step.


class SubmittedTensor(NamedTuple):
    values: NDArray[Any]
    base: NDArray[Any] | None  # None if `values` is a delta.


class SampleReport(NamedTuple):
    undone_steps: set[int]  # The numbers of the steps that the delta lacks.
    reset_steps: set[int]  # Those of them after which training went on from the initial values.
    is_submitted: bool  # The delta is known to be the change of the sampled parameters.


class _Observation(NamedTuple):
    step_number: int | None  # Of the step that has just ended. None if only a write may have happened.
    is_write_allowed: bool
    row: Any  # On the device: the number of values that differ from the last observation, and the `_State`.


class _History:
    """Which steps each observed state contains."""

    def __init__(self, initial_state: _State) -> None:
        self.state = self._initial_state = initial_state
        self.node_indexes = {initial_state: 0}
        self.steps: list[int] = []
        self.reset_count = 0  # Of `steps`, those before the last return to the initial state.
        self._nodes = [(0, slice(0))]  # A parent's index, and the part of `steps` that the node adds.

    def add_step(self, state: _State, step_number: int) -> None:
        self.steps.append(step_number)
        self._add_node(state, self.node_indexes[self.state], len(self.steps) - 1)

    def add_edit(self, state: _State) -> None:
        """An edit may apply undone steps again, so it counts as containing all steps."""
        self._add_node(state, 0, 0)

    def add_rollback(self, state: _State) -> None:
        self.state = state
        if state == self._initial_state:
            self.reset_count = len(self.steps)

    def find_missing_steps(self, state: _State) -> set[int]:
        missing_steps, index = set(self.steps), self.node_indexes[state]
        while index:
            index, selection = self._nodes[index]
            missing_steps.difference_update(self.steps[selection])
        return missing_steps

    def _add_node(self, state: _State, parent_index: int, first_step_index: int) -> None:
        self.state, self.node_indexes[state] = state, len(self._nodes)
        self._nodes.append((parent_index, slice(first_step_index, len(self.steps))))


class ParameterSample:
    """Create it directly before an optimizer's first step. `parameters` come from `select_parameters`."""

    def __init__(self, parameters: Sequence[Any], optimizer_value_count: int) -> None:
        torch = sys.modules["torch"]
        self._references = list(map(weakref.ref, parameters))
        self._shapes = [tuple(parameter.shape) for parameter in parameters]
        # They are odd, so that the sample of a matrix is rarely a single column.
        self._strides = [-(-len(parameters) * item.numel() // _MAX_VALUE_COUNT) | 1 for item in parameters]
        self._sizes = list(map(len, parts := self._select_values(parameters)))
        self._initial_values = torch.cat(parts)
        self._change = torch.zeros_like(self._initial_values)
        self._is_complete = sum(self._sizes) == optimizer_value_count >= _MIN_VALUE_COUNT
        self._min_value_count = 1 if self._is_complete else _MIN_VALUE_COUNT
        multipliers = np.random.default_rng(0).integers(2**62, size=sum(self._sizes)) | 1
        self._multipliers = torch.from_numpy(multipliers).to(self._change.device, non_blocking=True)
        self._observations: list[_Observation] = []

    def list_parameter_ids(self) -> set[int]:
        return {id(parameter) for reference in self._references if (parameter := reference()) is not None}

    def start_step(self, is_write_allowed: bool) -> None:
        self._observe_values(None, is_write_allowed)

    def finish_step(self, step_number: int) -> None:
        self._observe_values(step_number, is_write_allowed=False)

    def read_report(self, tensors: Sequence[SubmittedTensor], is_unchanged: bool) -> SampleReport:
        """This synchronizes with the device. `is_unchanged` says that the submitted delta is 0."""
        history = self._read_history()
        state = self._find_submitted_state(history, tensors)
        is_other_delta = bool(tensors) and state is None and history.reset_count
        if is_other_delta or (not is_unchanged and not any(state or history.state)):
            return SampleReport(set(), set(), False)  # The trainer has saved the change before a reset.
        undone_steps = history.find_missing_steps(state or history.state)
        reset_steps = undone_steps.intersection(history.steps[: history.reset_count])
        return SampleReport(undone_steps, reset_steps, state is not None)

    def _read_history(self) -> _History:
        rows = [observation.row for observation in self._observations]
        rows = sys.modules["torch"].stack(rows).tolist() if rows else []
        history = _History((0,) * len(self._sizes))
        states, rollback_indexes = {history.state}, set[int]()
        for index, (changed_count, *checksums) in enumerate(rows):
            step_number, is_write_allowed, _ = self._observations[index]
            if changed_count and step_number is None and not is_write_allowed:
                if changed_count >= self._min_value_count and tuple(checksums) in states:
                    rollback_indexes.add(index)
                elif not self._is_complete:  # A loop's rounding or masking may restore only sampled values.
                    rollback_indexes.clear()
                    break
            states.add(tuple(checksums))
        for index, (changed_count, *checksums) in enumerate(rows):
            if (step_number := self._observations[index].step_number) is not None:
                history.add_step(tuple(checksums), step_number)
            elif changed_count:
                (history.add_rollback if index in rollback_indexes else history.add_edit)(tuple(checksums))
        return history

    def _find_submitted_state(self, history: _History, tensors: Sequence[SubmittedTensor]) -> _State | None:
        """An optimizer has no names, so a parameter is compared with every tensor of its shape, if any."""
        torch, final_changes = sys.modules["torch"], self._change.cpu().split(self._sizes)
        deltas: dict[int, dict[int, Any]] = {}  # By parameter index and checksum.
        for index, multipliers in enumerate(self._multipliers.cpu().split(self._sizes)):
            for tensor in tensors:
                if tensor.values.shape == self._shapes[index]:
                    delta = torch.from_numpy(_select_delta(tensor, self._strides[index]))
                    delta = delta.to(self._change.dtype)
                    deltas.setdefault(index, {})[int((_view_bits(delta) * multipliers).sum())] = delta
        for state in (history.state, *reversed(history.node_indexes)) if deltas else ():
            if all(state[index] in deltas[index] for index in deltas):
                pairs = [(deltas[index][state[index]], final_changes[index]) for index in deltas]
                missing_count = sum(int((delta != change).sum()) for delta, change in pairs)
                nonzero_count = sum(int(delta.count_nonzero()) for delta, _ in pairs)
                if not missing_count or min(missing_count, nonzero_count) >= self._min_value_count:
                    return state
        return None

    def _observe_values(self, step_number: int | None, is_write_allowed: bool) -> None:
        """Once a parameter is freed, moved to the meta device or resized, nothing more is observed."""
        torch = sys.modules["torch"]
        parameters: list[Any] = [reference() for reference in self._references]
        if [None if item is None or item.is_meta else item.shape for item in parameters] != self._shapes:
            return
        values = torch.cat([part.to(self._initial_values) for part in self._select_values(parameters)])
        change = values.sub_(self._initial_values).nan_to_num_()
        products = (_view_bits(change) * self._multipliers).split(self._sizes)
        row = torch.stack([part.sum() for part in (change != self._change, *products)])
        self._observations.append(_Observation(step_number, is_write_allowed, row))
        self._change = change

    def _select_values(self, parameters: Sequence[Any]) -> list[Any]:
        pairs = zip(parameters, self._strides, strict=True)
        return [parameter.detach().reshape(-1)[::stride] for parameter, stride in pairs]


def select_parameters(parameters: Sequence[Any]) -> list[Any]:
    """Select dense parameters from the smallest to the largest, and prefer those that have a gradient."""
    torch = sys.modules["torch"]
    candidates = [
        tensor
        for tensor in parameters
        if type(tensor) in (torch.Tensor, torch.nn.Parameter)
        and tensor.layout == torch.strided
        and tensor.is_floating_point()
        and tensor.element_size() > 1
        and tensor.is_contiguous()
    ]
    candidates = [tensor for tensor in candidates if tensor.device == candidates[0].device]
    if len(candidates) <= _PARAMETER_COUNT:
        return candidates
    candidates = sorted([item for item in candidates if item.grad is not None] or candidates, key=torch.numel)
    indexes = np.linspace(0, len(candidates) - 1, _PARAMETER_COUNT).round().astype(int)
    return [candidates[index] for index in np.unique(indexes)]


def _select_delta(tensor: SubmittedTensor, stride: int) -> NDArray[np.float64]:
    values = tensor.values.flat[::stride].astype(np.float64)
    return values if tensor.base is None else values - tensor.base.flat[::stride].astype(np.float64)


def _view_bits(values: Any) -> Any:
    """Adding 0 replaces -0 by 0."""
    return (values.float() + 0.0).view(sys.modules["torch"].int32)
