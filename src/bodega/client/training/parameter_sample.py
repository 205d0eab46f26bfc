"""Checks on a sample that a delta is what the optimizer's steps have left (journal/task-attempts.md).

Version counters show neither a write through `.data` nor which arrays are submitted. The sample stays on its
device until the submission. Only its initial values and those around the last step are kept. This module
never imports PyTorch.
"""

import enum
import sys
import weakref
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_PARAMETER_COUNT = 3
_MIN_VALUE_COUNT = 32  # Of a parameter. Fewer values may be correlated with another tensor's by chance.
_MAX_VALUE_COUNT = 256
_MIN_OVERWRITTEN_FRACTION = 0.75  # Of the values that the last step has changed. Clamping changes fewer.
_MIN_RELATED_COSINE = 0.2  # Below it, an array is another parameter's, or mostly noise.
_MAX_RELATIVE_RESIDUAL = 0.03  # It permits rounding a delta to 8 bits.


class DeltaRelation(enum.Enum):
    """How a submitted delta relates to a parameter's change since its first step."""

    MULTIPLE = enum.auto()
    SHORTER = enum.auto()  # As an earlier checkpoint is.
    LONGER = enum.auto()  # As after the addition of noise.
    UNRELATED = enum.auto()


class SubmittedTensor(NamedTuple):
    values: NDArray[Any]
    base: NDArray[Any] | None  # None if `values` is a delta.
    is_half_precision: bool  # In the run's model.


class SampleReport(NamedTuple):
    undone_steps: set[int]  # The numbers of the steps that a write may have undone.
    reset_steps: set[int]  # Those of them after which training went on from the initial values.
    changes: list[NDArray[np.float64]]  # By parameter, since its first step.


class _ValueCounts(NamedTuple):
    """Numbers of sampled values, at the start of the step after the one that they describe."""

    stepped: int  # The step has changed them.
    written: int  # They have changed since the step.
    overwritten: int  # Both.
    changed_since_previous_step: int
    changed_since_first_step: int


class ParameterSample:
    """Create it directly before the first step of `parameters`, which come from `select_parameters`."""

    def __init__(self, parameters: Sequence[Any]) -> None:
        self._references = list(map(weakref.ref, parameters))
        self._shapes = [tuple(parameter.shape) for parameter in parameters]
        self._bounds = np.cumsum([len(_select_values(parameter)) for parameter in parameters])[:-1]
        self._device = parameters[0].device
        self._initial_values = self._values_before = self._values_after = self._copy_values()
        self._last_steps: list[int] = []  # It has several numbers if one optimizer's step calls another's.
        self._comparisons: list[tuple[list[int], Any]] = []  # Step numbers, and `_ValueCounts` on the device.

    def list_parameter_ids(self) -> set[int]:
        return {id(parameter) for reference in self._references if (parameter := reference()) is not None}

    def start_step(self, is_write_allowed: bool) -> None:
        values = self._copy_values()
        if self._last_steps and not is_write_allowed:
            self._comparisons.append((self._last_steps, self._count_values(values)))
        self._values_before, self._last_steps = values, []

    def finish_step(self, step_number: int) -> None:
        self._values_after = self._copy_values()
        self._last_steps.append(step_number)

    def read_report(self) -> SampleReport:
        """This synchronizes with the device."""
        values = self._copy_values()
        comparisons = list(self._comparisons)
        comparisons += [(self._last_steps, self._count_values(values))] if self._last_steps else []
        rows = sys.modules["torch"].stack([row for _, row in comparisons]).tolist() if comparisons else []
        all_counts = [_ValueCounts(*row) for row in rows]
        # A write between all pairs of steps, such as weight decay, belongs to the update rule.
        is_update_rule = all(counts.written for counts in all_counts[:-1] if counts.stepped)
        steps, undone_steps, overwritten_count, reset_count = list[int](), set[int](), 0, 0
        for (step_numbers, _), counts in zip(comparisons, all_counts, strict=True):
            steps += step_numbers
            if not counts.written:
                continue
            if not counts.changed_since_first_step:
                overwritten_count = len(steps)
                reset_count = reset_count if step_numbers is self._last_steps else len(steps)
            elif not counts.changed_since_previous_step:
                undone_steps.update(step_numbers)
            elif not is_update_rule and counts.overwritten >= _MIN_OVERWRITTEN_FRACTION * counts.stepped:
                overwritten_count = len(steps)
        changes = np.split(_read_array(values) - _read_array(self._initial_values), self._bounds)
        return SampleReport(undone_steps.union(steps[:overwritten_count]), set(steps[:reset_count]), changes)

    def compare_delta(
        self, report: SampleReport, tensors: Sequence[SubmittedTensor]
    ) -> Iterator[DeltaRelation]:
        """An optimizer has no names, so each parameter is compared with the closest tensor of its shape."""
        initial_values = np.split(_read_array(self._initial_values), self._bounds)
        for shape, initial, change in zip(self._shapes, initial_values, report.changes, strict=True):
            if change.size < _MIN_VALUE_COUNT:
                continue
            candidates = [
                (_compute_cosine(delta := _select_delta(tensor), change), delta, tensor.is_half_precision)
                for tensor in tensors
                if tensor.values.shape == shape
            ]
            cosine, delta, is_half = max(candidates, key=lambda item: item[0], default=(0.0, change, False))
            norm = np.linalg.norm(delta)
            epsilon = 2.0**-7 if is_half or self._initial_values.element_size() == 2 else 2.0**-22
            tolerance = _MAX_RELATIVE_RESIDUAL * norm + epsilon * np.linalg.norm(initial)
            if cosine < _MIN_RELATED_COSINE:
                yield DeltaRelation.UNRELATED
            elif norm * np.sqrt(max(1 - cosine**2, 0)) <= tolerance:
                yield DeltaRelation.MULTIPLE
            else:
                yield DeltaRelation.SHORTER if norm < np.linalg.norm(change) else DeltaRelation.LONGER

    def _copy_values(self) -> Any:
        """Once a parameter is freed, moved to the meta device or resized, no further write is observed."""
        parameters: list[Any] = [reference() for reference in self._references]
        if [
            None if tensor is None or tensor.is_meta else tensor.shape for tensor in parameters
        ] != self._shapes:
            return self._values_after
        parts = [_select_values(parameter).to(self._device) for parameter in parameters]
        return sys.modules["torch"].cat(parts).nan_to_num_()

    def _count_values(self, values: Any) -> Any:
        stepped, written = self._values_after != self._values_before, values != self._values_after
        masks = (
            stepped,
            written,
            stepped & written,
            values != self._values_before,
            values != self._initial_values,
        )
        return sys.modules["torch"].stack(masks).sum(1)


def select_parameters(parameters: Sequence[Any]) -> list[Any]:
    """Prefer small dense parameters, such as biases: unlike an embedding's, all their values change."""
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
    candidates.sort(
        key=lambda tensor: (tensor.grad is None, tensor.numel() < _MIN_VALUE_COUNT, tensor.numel())
    )
    return [tensor for tensor in candidates if tensor.device == candidates[0].device][:_PARAMETER_COUNT]


def _compute_stride(value_count: int) -> int:
    """It is odd, so that the sample of a matrix is rarely a single column."""
    return -(-value_count // _MAX_VALUE_COUNT) | 1


def _select_values(parameter: Any) -> Any:
    return parameter.detach().reshape(-1)[:: _compute_stride(parameter.numel())]


def _select_delta(tensor: SubmittedTensor) -> NDArray[np.float64]:
    stride = _compute_stride(tensor.values.size)
    values = tensor.values.flat[::stride].astype(np.float64)
    return values if tensor.base is None else values - tensor.base.flat[::stride].astype(np.float64)


def _read_array(values: Any) -> NDArray[np.float64]:
    return np.asarray(values.cpu().double().numpy())


def _compute_cosine(first: NDArray[np.float64], second: NDArray[np.float64]) -> float:
    """Return 0 if a vector is 0 or not finite."""
    with np.errstate(all="ignore"):
        return float(np.nan_to_num(first @ second / (np.linalg.norm(first) * np.linalg.norm(second))))
