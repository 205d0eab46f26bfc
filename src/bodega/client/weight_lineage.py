"""Traces an update back through the steps that computed it, across optimizers and copies of a model.

It compares values, not parameter objects. A value that is neither initial nor a step's result is the
trainer's own, such as an average of models, and may contain every earlier step.
"""

import collections
from collections.abc import Container
from typing import Any, NamedTuple

from bodega.client.change_sample import TensorSample, hash_array, select_tensors
from bodega.client.checkpoint_detector import CheckpointDetector
from bodega.client.parameter_set import ParameterSet, get_local_values

_MAX_RESULT_COUNT = 2**18  # Steps times tensors. Later steps are not recorded, and so are never missing.
_MAX_INHERITED_SAMPLE_COUNT = 8


class TensorValue(NamedTuple):
    size: int
    digest: bytes


class _State(NamedTuple):
    """Of one optimizer's parameters."""

    values: list[TensorValue]
    changes: list[tuple[TensorSample, bytes]]  # With the result of `hash_change`.


class _Step(NamedTuple):
    number: int
    parameters: ParameterSet
    before: _State
    after: _State

    def list_transitions(self) -> list[tuple[int, TensorValue, TensorValue]]:
        """Return the index, the input and the result of each tensor that the step has changed."""
        pairs = enumerate(zip(self.before.values, self.after.values, strict=True))
        return [(index, value, result) for index, (value, result) in pairs if value != result]


def _list_values(parameters: ParameterSet, tensor_digests: list[bytes]) -> list[TensorValue]:
    return list(map(TensorValue, (tensor.numel() for tensor in parameters.list_live()), tensor_digests))


def _find_constant_values(tensors: list[Any], values: list[TensorValue]) -> set[TensorValue]:
    """Unrelated models share these, such as a bias of zeros. Return none if all `tensors` are constant."""
    pairs = zip((get_local_values(tensor).flatten() for tensor in tensors), values, strict=True)
    constant_values = {value for elements, value in pairs if elements[1:].equal(elements[:-1])}
    return constant_values if constant_values != set(values) else set()


class WeightLineage:
    """In its queries, `batch_steps` are the steps that are known to apply only their own batches."""

    def __init__(self, checkpoints: CheckpointDetector) -> None:
        self._checkpoints = checkpoints
        self._steps: list[_Step] = []
        self._result_count = 0
        self._first_step_numbers: dict[TensorValue, int] = {}  # By result; 0 for the first step's inputs.
        self._states: dict[ParameterSet, _State] = {}  # The latest of each optimizer.
        self._samples: dict[ParameterSet, dict[int, TensorSample]] = {}  # By the index of a tensor.
        self._samples_by_value: dict[TensorValue, TensorSample] = {}
        self._constant_values: set[TensorValue] = set()  # They do not identify a copy.

    def record_state(
        self, parameters: ParameterSet, tensor_digests: list[bytes], step_number: int | None = None
    ) -> None:
        """Call this before each step, and after it with its `step_number`."""
        if self._result_count >= _MAX_RESULT_COUNT:
            return
        values = _list_values(parameters, tensor_digests)
        if not self._states:
            self._first_step_numbers = dict.fromkeys(values, 0)
        if (previous_state := self._states.get(parameters)) is None:
            self._constant_values |= _find_constant_values(parameters.list_live(), values)
            self._samples[parameters] = self._select_samples(parameters.list_live(), values)
        if previous_state is None or previous_state.values != values:
            self._states[parameters] = self._create_state(parameters, values)
            for index, sample in self._samples[parameters].items():
                self._samples_by_value.setdefault(values[index], sample)
        if step_number is not None and previous_state is not None:
            self._steps.append(_Step(step_number, parameters, previous_state, self._states[parameters]))
            self._result_count += len(values)
            for value in values:
                self._first_step_numbers.setdefault(value, step_number)

    def trace_model(self, parameters: ParameterSet, batch_steps: Container[int]) -> tuple[set[int], set[int]]:
        """Return the steps that `parameters` contain, and those that they lack.

        The first set is empty unless only `batch_steps` lead to the values from the initial ones.
        A step in the second has changed `parameters` or a copy of them.
        """
        values = set(_list_values(parameters, parameters.compute_tensor_digests()))
        other_steps, ancestors, is_complete = self._trace_values(values, batch_steps)
        if not other_steps and not is_complete:
            return set(), set()
        ids = set(map(id, parameters.list_live()))
        steps = self._steps.copy()  # Another thread may run a step.
        model_indexes = {  # An optimizer may also have parameters outside the model.
            optimized: {index for index, tensor in enumerate(optimized.list_all()) if id(tensor) in ids}
            for optimized in {step.parameters for step in steps}
        }
        model_values = ancestors - self._constant_values
        for step in steps:
            tensors = step.parameters.list_all()  # A frozen one may belong to a cloned layer of the model.
            model_indexes[step.parameters].update(
                index
                for index, *pair in step.list_transitions()
                if not model_values.isdisjoint(pair) and getattr(tensors[index], "requires_grad", True)
            )

        def collect_results(step: _Step) -> set[TensorValue]:
            indexes = model_indexes[step.parameters]
            return {result for index, _, result in step.list_transitions() if index in indexes}

        present_steps = {
            step.number
            for step in steps
            if is_complete and (results := collect_results(step)) and results <= ancestors
        }
        return present_steps, {step.number for step in other_steps if collect_results(step)}

    def find_steps_missing_from_delta(
        self, arrays: list[Any], batch_steps: Container[int], discarded_step_count: int
    ) -> set[int]:
        """A delta is recognized by samples, so only a step that has changed one of those can be missing."""
        if not self._steps:
            return set()
        sizes = {array.size for array in arrays}
        sampled_sizes = {sample.size for step in self._steps for sample, _ in step.after.changes}
        digests = {hash_array(array) for array in arrays if array.size in sampled_sizes}

        def is_source(state: _State) -> bool:
            changes = [(sample, change) for sample, change in state.changes if sample.size in sizes]
            has_changed = any(change != sample.zero_digest for sample, change in changes)
            return has_changed and all(change in digests for _, change in changes)

        source_steps = [step for step in self._steps if is_source(step.after)]
        if all(step.number <= discarded_step_count for step in source_steps):
            return set()  # A retry may repeat the change of a discarded attempt.
        sources = [step.after for step in source_steps]
        sources += filter(is_source, self._list_current_states())  # An edit may leave the samples unchanged.
        source_sizes = collections.Counter[int]()
        for state in sources:
            source_sizes |= collections.Counter(value.size for value in state.values)
        values = {value for state in sources for value in state.values if value.size in sizes}
        samples = {sample for state in sources for sample, _ in state.changes if sample.size in sizes}
        steps, _, _ = self._trace_values(values, batch_steps)
        if not steps or collections.Counter(array.size for array in arrays if array.any()) - source_sizes:
            return set()  # The delta's other tensors may contain any step.
        return {
            step.number
            for step in steps
            if any(sample in samples for sample, _ in set(step.after.changes) - set(step.before.changes))
        }

    def _trace_values(
        self, values: set[TensorValue], batch_steps: Container[int]
    ) -> tuple[list[_Step], set[TensorValue], bool]:
        """Return the steps that no derivation of `values` contains, and the values in those derivations.

        The third result is whether the trace has reached the initial values.
        """
        other_steps: list[_Step] = []
        ancestors = set(values)
        if not self._steps or not self._are_known(values, self._steps[-1].number):
            return other_steps, ancestors, False
        for step in reversed(self._steps):
            inputs = {value for _, value, result in step.list_transitions() if result in ancestors}
            ancestors |= inputs
            if not inputs:
                other_steps.append(step)
            elif step.number not in batch_steps or not self._are_known(inputs, step.number - 1):
                return other_steps, ancestors, False  # An outer step or an edit may apply all earlier steps.
        return other_steps, ancestors, True

    def _are_known(self, values: set[TensorValue], last_step_number: int) -> bool:
        """Return whether each value is initial, or the result of a step up to `last_step_number`."""
        return all(
            self._first_step_numbers.get(value, last_step_number + 1) <= last_step_number
            or self._checkpoints.is_initial([value.digest])
            for value in values
        )

    def _select_samples(self, tensors: list[Any], values: list[TensorValue]) -> dict[int, TensorSample]:
        """A trained tensor needs the sample of an earlier optimizer, which has its initial values."""
        indexes = {id(tensor): index for index, tensor in enumerate(tensors)}
        inherited_values = (self._samples_by_value.keys() & values) - self._constant_values
        samples = {value: self._samples_by_value[value] for value in inherited_values}
        sampled_tensors, untrained_tensors = [], []
        for tensor, value in zip(tensors, values, strict=True):
            if value in samples and select_tensors([tensor]):
                sampled_tensors.append(tensor)
            elif not self._first_step_numbers.get(value):
                untrained_tensors.append(tensor)
        selected_tensors = sampled_tensors[:_MAX_INHERITED_SAMPLE_COUNT] + select_tensors(untrained_tensors)
        return {
            index: samples.get(values[index]) or TensorSample(tensors[index])
            for index in (indexes[id(tensor)] for tensor in selected_tensors)
        }

    def _create_state(self, parameters: ParameterSet, values: list[TensorValue]) -> _State:
        tensors, samples = parameters.list_live(), self._samples[parameters]
        return _State(
            values, [(sample, sample.hash_change(tensors[index])) for index, sample in samples.items()]
        )

    def _list_current_states(self) -> list[_State]:
        return [
            self._create_state(parameters, _list_values(parameters, parameters.compute_tensor_digests()))
            for parameters, state in list(self._states.items())
            for tensors in [parameters.list_live()]  # They stay alive while they are read.
            if len(tensors) == len(state.values)
        ]
