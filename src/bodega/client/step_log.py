"""Which optimizer steps have trained a task's records, and which of them the weights still contain."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NoReturn, TypeAlias

import numpy as np

from bodega.client.change_sample import ChangeSample
from bodega.client.checkpoint_detector import CheckpointDetector
from bodega.client.optimizer_steps import add_step_listener, get_context_id
from bodega.client.parameter_set import ParameterSet, combine_digests
from bodega.client.weight_lineage import WeightLineage
from bodega.protocol.errors import InputError

_StepChain: TypeAlias = "tuple[int, _StepChain] | None"  # A step's number, and the steps before it.

_MISSING_STEPS_CAUSE = (
    "the weights lack optimizer steps whose records count as trained, as after restoring a checkpoint; "
    "with iter_batches, mark those batches and submit again"
)
_RESTART_REMEDY = "call load_weights or train_task to train the task again, or go on to the next task"
_CHECKPOINT_CAUSE = (
    "a checkpoint from outside the task replaced its weights, which would undo or repeat other records; "
    "to edit the weights before the first step, change the parameters in place, not by load_state_dict"
)
_CHECKPOINT_STEP = -1  # In a chain, it stands for the steps of a checkpoint from outside the task.


def _iter_step_numbers(chain: _StepChain) -> Iterator[int]:
    while chain:
        step_number, chain = chain
        yield step_number


class _WeightHistory:
    """The states of one optimizer's parameters. Returning to a state undoes the steps since then."""

    def __init__(
        self, parameters: list[Any], checkpoints: CheckpointDetector, task_chains: dict[bytes, _StepChain]
    ) -> None:
        self.parameters = ParameterSet(parameters)
        self.value_count: int = sum(parameter.numel() for parameter in parameters)
        self.last_step_number = 0
        self.tensor_digests: list[bytes] = []  # As last observed.
        self._cleared_step_count = 0
        self._checkpoints = checkpoints
        self._task_chains = task_chains
        self._model_digest = b""  # Of the parameters in `_model_ids`, if there are any.
        self._model_ids = checkpoints.list_model_ids().intersection(map(id, parameters))
        self.overlaps_task_model = bool(self._model_ids)
        self.is_delta_source = False  # The latest delta was computed from one of these states.
        self.is_stepped_by_reader = False  # In the thread or asyncio task that reads the records.
        self._digest = b""
        self._chains: dict[bytes, _StepChain] = {self._digest: None}
        self._model_chains: dict[bytes, _StepChain] = {}  # The latest one of each `_model_digest`.
        self._parameter_count = len(parameters := self._list_delta_parameters())
        self._sample = ChangeSample(parameters)
        self._changes: dict[bytes, frozenset[bytes]] = {}  # `hash_change` of each state.
        self._step_results: set[bytes] = set()  # The other states are the trainer's own assignments.

    def observe_weights(self, step_number: int | None = None) -> bool:
        """Return whether the weights have changed. `step_number` is that of a step that has just run."""
        live_parameters = self.parameters.list_live()
        self.tensor_digests = tensor_digests = self.parameters.compute_tensor_digests()
        previous_digest, self._digest = self._digest, combine_digests(tensor_digests)
        if self.overlaps_task_model:  # A checkpoint may lack the optimizer's other parameters.
            mask = (id(parameter) in self._model_ids for parameter in live_parameters)
            tensor_digests = list(itertools.compress(tensor_digests, mask))
        self._model_digest = combine_digests(tensor_digests)
        if step_number is None:
            chain = self._task_chains.get(self._model_digest)
            if chain and 0 < self._cleared_step_count < chain[0] and not self._chains[previous_digest]:
                self._chains[self._digest] = chain  # An exact retry repeats the discarded attempt's states.
            elif self._digest not in self._chains:
                self._chains[self._digest] = self._record_assignment(tensor_digests, previous_digest)
        else:
            self._chains[self._digest] = (step_number, self._chains[previous_digest])
            self._task_chains[self._model_digest] = self._chains[self._digest]
            self._step_results.add(self._digest)
            self.last_step_number = step_number
            self._checkpoints.record_state(tensor_digests, None)
        self._model_chains[self._model_digest] = self._chains[self._digest]
        self._task_chains.setdefault(self._model_digest, self._chains[self._digest])
        delta_parameters = self._list_delta_parameters()
        if self._digest not in self._changes and len(delta_parameters) == self._parameter_count:
            self._changes[self._digest] = self._sample.hash_change(delta_parameters)
        return previous_digest not in (b"", self._digest)

    def observe_delta(self, arrays: list[Any], is_delta_zero: Callable[[], bool]) -> bool:
        """Take the state that the delta comes from. Return whether that is known to be a step's result."""
        # A trainer may compute its delta, and then restore the initial weights before it submits.
        if self.parameters.list_live() and (not self._has_initial_weights() or is_delta_zero()):
            self.observe_weights()
        delta_digests = self._sample.hash_delta(arrays)
        digests = [digest for digest, change in self._changes.items() if change and change <= delta_digests]
        if digests and self._digest not in digests:
            self._digest = digests[-1]
        self.is_delta_source = bool(digests)
        return bool(digests) and self._digest in self._step_results

    def _record_assignment(self, tensor_digests: list[bytes], previous_digest: bytes) -> _StepChain:
        """Return the steps of a new state that is no result of this optimizer's step."""
        checkpoints, chain = self._checkpoints, self._chains[previous_digest]
        if self._model_digest in self._model_chains:  # Only the optimizer's other parameters differ.
            return self._model_chains[self._model_digest]
        if self._model_digest in self._task_chains:  # Another optimizer of this task has had it.
            is_start = self.overlaps_task_model and not chain
            return self._task_chains[self._model_digest] if is_start else chain
        is_checkpoint = checkpoints.record_state(
            tensor_digests, previous_digest or checkpoints.initial_digest
        )
        if self.overlaps_task_model:
            is_checkpoint |= not chain and checkpoints.is_loaded(tensor_digests)
        elif not previous_digest:  # A trainer may continue from its own weights and submit their change.
            return None
        return (_CHECKPOINT_STEP, None) if is_checkpoint else chain

    def _has_initial_weights(self) -> bool:
        if self.overlaps_task_model:  # The trainer need not restore the optimizer's other parameters.
            parameters = (value for value in self.parameters.list_live() if id(value) in self._model_ids)
            if self._model_chains.get(ParameterSet(parameters).compute_digest(), ()) is None:
                return True
        return self._chains.get(self.parameters.compute_digest(), ()) is None

    def clear_steps(self, step_count: int) -> None:
        self.observe_weights()
        self._cleared_step_count = step_count
        self._chains[self._digest] = self._task_chains[self._model_digest] = None
        self._model_chains = {self._model_digest: None}
        if self._changes.get(self._digest):  # The first step did not start from the task's initial weights.
            self._sample, self._changes = ChangeSample(self._list_delta_parameters()), {}

    def _list_delta_parameters(self) -> list[Any]:
        """Omit the parameters outside the task's model, which no delta has."""
        ids = self._model_ids
        return [parameter for parameter in self.parameters.list_live() if not ids or id(parameter) in ids]

    def iter_step_numbers(self) -> Iterator[int]:
        return _iter_step_numbers(self._chains[self._digest])


class StepLog:
    """Observes PyTorch's steps after `start`, unless `is_paused`, and numbers them from 1."""

    def __init__(self, update_id: str) -> None:
        self.context_id: int | None = None
        self.is_paused = False
        self.open_batch_count = 0
        self.checkpoints = CheckpointDetector()
        self._update_id = update_id
        self._lineage = WeightLineage(self.checkpoints)
        self._histories: list[_WeightHistory] = []
        self._task_chains: dict[bytes, _StepChain] = {}  # The chain of each state, in any history.
        self._histories_by_ids: dict[tuple[int, ...], _WeightHistory] = {}
        self._step_count = 0
        self._discarded_step_count = 0
        self._marked_step_count = 0
        self._last_step_with_gradient = 0
        self._changing_steps: set[int] = set()  # A step with a gradient of 0 may change nothing.
        self._batch_steps: dict[int, range] = {}  # By task index, unless the trainer has marked the record.
        self._marked_steps: dict[int, range] = {}  # By task index: those between its batch and its mark.
        self._dataset_steps: list[range] = []
        self._is_mark_pending = False
        self._has_unmarked_change = False  # Since `expect_mark`.
        self._has_interrupted_step = False

    def start(self) -> None:
        add_step_listener(self)

    def start_step(self, parameters: list[Any]) -> None:
        self._step_count += 1
        history = self._get_history(parameters)
        history.is_stepped_by_reader |= get_context_id() == self.context_id
        self._has_unmarked_change |= history.observe_weights()
        self._lineage.record_state(history.parameters, history.tensor_digests)

    def finish_step(self, parameters: list[Any], has_gradient: bool) -> None:
        history = self._get_history(parameters)
        if history.observe_weights(self._step_count):
            self._changing_steps.add(self._step_count)
            self._has_unmarked_change = True
        self._lineage.record_state(history.parameters, history.tensor_digests, self._step_count)
        if has_gradient:
            self._last_step_with_gradient = self._step_count

    def observe_weights(self) -> None:
        for history in self._histories:
            if history.parameters.list_live():
                self._has_unmarked_change |= history.observe_weights()

    def check_delta(self, arrays: Iterable[Any], is_delta_zero: Callable[[], bool]) -> None:
        """Like `check_steps`, for the values of a delta that has not been validated yet."""
        # bfloat16 is of kind V.
        float_arrays = [
            array for array in arrays if isinstance(array, np.ndarray) and array.dtype.kind in "fV"
        ]
        is_step_result = [history.observe_delta(float_arrays, is_delta_zero) for history in self._histories]
        self.check_steps()
        self._check_missing_steps(
            self._lineage.find_steps_missing_from_delta(
                float_arrays, self._list_sole_steps(), self._discarded_step_count
            )
        )
        if any(is_step_result) and self._lacks_marked_steps():
            self._refuse(_MISSING_STEPS_CAUSE)
        # Another thread's steps may be another model's. After its own, the reader may submit a zero delta.
        has_reader_steps = any(history.is_stepped_by_reader for history in self._histories)
        if float_arrays and not has_reader_steps and self.has_changed_weights() and is_delta_zero():
            self._refuse(_MISSING_STEPS_CAUSE)

    def open_batch(self, auto_mark: bool) -> int:
        """Return the step count, for `close_batch` or `credit_marked_record`."""
        self.start()
        self.open_batch_count += auto_mark
        return self._step_count

    def close_batch(self, initial_step_count: int) -> range:
        """Return the steps of a batch of `iter_batches`, or none unless one has applied a new gradient."""
        self.open_batch_count -= 1
        first_step = max(initial_step_count, self._discarded_step_count) + 1
        return range(first_step, self._last_step_with_gradient + 1)

    def credit_records(self, task_indexes: Iterable[int], steps: range) -> None:
        self._batch_steps.update(dict.fromkeys(task_indexes, steps))

    def record_marks(
        self, task_indexes: Iterable[int], initial_step_counts: Iterable[tuple[int, int]]
    ) -> None:
        """The trainer's own mark overrides what was observed.

        `initial_step_counts` has the task index and the result of `open_batch` of each newly trained record.
        """
        if self._step_count:
            for task_index in task_indexes:
                self._batch_steps.pop(task_index, None)
                self._marked_steps.pop(task_index, None)
            for task_index, step_count in initial_step_counts:
                if steps := range(max(step_count, self._discarded_step_count) + 1, self._step_count + 1):
                    self._marked_steps[task_index] = steps

    def expect_mark(self) -> None:
        """Call this before a dataset's step. A change of the weights is ambiguous until `credit_mark`."""
        self._has_interrupted_step |= self._is_mark_pending and self._has_unmarked_change
        self._is_mark_pending, self._has_unmarked_change = True, False

    def credit_mark(self, has_records: bool) -> None:
        """Attribute the steps since the previous call to the records that a dataset has just marked."""
        if has_records and (steps := range(self._marked_step_count + 1, self._step_count + 1)):
            self._dataset_steps.append(steps)
        self._is_mark_pending, self._marked_step_count = False, self._step_count

    def has_trained(self, parameters: ParameterSet) -> bool:
        return bool(self._list_histories(parameters))

    def has_steps(self, parameters: ParameterSet) -> bool:
        """Like `has_trained`, since `discard_steps`."""
        histories = self._list_histories(parameters)
        return any(history.last_step_number > self._discarded_step_count for history in histories)

    def has_changed_weights(self) -> bool:
        """Whether a step that is credited to a record has changed its optimizer's parameters."""
        return not all(map(self._changing_steps.isdisjoint, self._list_credited_steps()))

    def save_steps(self) -> Callable[[], bool] | None:
        """Return a function that undoes `discard_steps` if the weights have the same earlier steps again."""
        step_count, present_steps = self._step_count, self._list_present_steps()
        saved_counts = self._discarded_step_count, self._marked_step_count
        saved_steps = self._batch_steps, self._marked_steps, self._dataset_steps

        def restore_steps() -> bool:
            self.observe_weights()
            steps = {number for number in self._list_present_steps() if number <= step_count}
            # A new optimizer with a part of the model takes the restored weights for a checkpoint.
            if present_steps not in (steps, steps - {_CHECKPOINT_STEP}):
                return False
            self._discarded_step_count, self._marked_step_count = saved_counts
            self._batch_steps, self._marked_steps, self._dataset_steps = saved_steps
            return True

        is_invalid = self._is_mark_pending or self._has_interrupted_step
        return restore_steps if present_steps and not is_invalid else None

    def discard_steps(self, reset_parameters: ParameterSet | None) -> None:
        """Credit no record with the steps so far. `reset_parameters` have the task's initial values again."""
        for history in self._list_histories(reset_parameters):
            history.clear_steps(self._step_count)
        self._discarded_step_count = self._marked_step_count = self._step_count
        self._batch_steps, self._marked_steps, self._dataset_steps = {}, {}, []
        self._is_mark_pending = self._has_interrupted_step = False

    def check_steps(self, submitted_parameters: ParameterSet | None = None) -> None:
        """Raise InputError unless the weights, as last observed, contain exactly the credited steps."""
        own_histories = self._list_histories(submitted_parameters)
        # The optimizer may have copies of the parameters, and may run on another thread than the reader.
        reader_histories = [history for history in self._histories if history.is_stepped_by_reader]
        histories = own_histories or reader_histories or self._histories
        present_steps = {number for history in histories for number in history.iter_step_numbers()}
        source_steps = [set(history.iter_step_numbers()) for history in histories if history.is_delta_source]
        if submitted_parameters and not own_histories:  # A copy keeps its steps when its original is reset.
            chain = self._task_chains.get(submitted_parameters.compute_digest())
            source_steps = [set(_iter_step_numbers(chain))]
            if chain and chain[0] > self._discarded_step_count:  # The copy lacks every other change.
                present_steps -= self._changing_steps
            present_steps |= source_steps[0]
        discarded_steps = range(self._discarded_step_count + 1)
        # A state that has only discarded steps may also be the result of an exact retry.
        source_steps = [steps for steps in source_steps if steps.difference(discarded_steps)]
        source_steps = [present_steps] if own_histories else source_steps
        if self._has_interrupted_step or (self._is_mark_pending and self._has_unmarked_change):
            self._refuse("an exception interrupted an optimizer step that had begun to change the weights")
        if self._has_checkpoint(histories, submitted_parameters):
            self._refuse(_CHECKPOINT_CAUSE)
        if any(self._changing_steps.intersection(steps, discarded_steps) for steps in source_steps):
            self._refuse(
                "the weights contain steps from before the task's records were reset by load_weights"
            )
        if submitted_parameters:
            traced_steps, missing_steps = self._lineage.trace_model(
                submitted_parameters, self._list_sole_steps()
            )
            self._check_missing_steps(missing_steps)
            present_steps |= traced_steps
        if any(map(present_steps.isdisjoint, self._list_credited_steps())):
            self._refuse(_MISSING_STEPS_CAUSE)

    def _check_missing_steps(self, missing_steps: set[int]) -> None:
        """Raise InputError if all steps of a record are missing."""
        if any(all(number in missing_steps for number in steps) for steps in self._list_record_steps()):
            self._refuse(_MISSING_STEPS_CAUSE)

    def _list_sole_steps(self) -> set[int]:
        """Return each step that is the only one of a record. Any other may be an outer optimizer's."""
        return {steps.start for steps in self._list_record_steps() if len(steps) == 1}

    def _list_record_steps(self) -> set[range]:
        return {*self._marked_steps.values(), *self._list_credited_steps()}

    def _has_checkpoint(self, histories: list[_WeightHistory], parameters: ParameterSet | None) -> bool:
        """Return whether the update comes from a checkpoint. `parameters` are the submitted model's."""
        if parameters and not self.has_trained(parameters):
            tensor_digests = parameters.compute_tensor_digests()
            chain = self._task_chains.get(combine_digests(tensor_digests), (_CHECKPOINT_STEP, None))
            if self.checkpoints.is_known(tensor_digests) and _CHECKPOINT_STEP in _iter_step_numbers(chain):
                return True
        # A few values with an optimizer of their own, such as a clamped multiplier, may repeat by chance.
        history = max(reversed(histories), key=lambda history: history.value_count, default=None)
        if history is None or _CHECKPOINT_STEP not in history.iter_step_numbers():
            return False
        return history.is_delta_source or history.overlaps_task_model

    def _lacks_marked_steps(self) -> bool:
        """A step without a mark, such as an outer optimizer's, may apply the result of all earlier steps."""
        present_steps, marked_steps = self._list_present_steps(), set(self._marked_steps.values())
        last_steps = {steps[-1] for steps in marked_steps | self._list_credited_steps()}
        unmarked_step = max(present_steps - last_steps, default=0)
        return any(steps.start > unmarked_step and present_steps.isdisjoint(steps) for steps in marked_steps)

    def _refuse(self, cause: str) -> NoReturn:
        raise InputError(f"update {self._update_id} was not sent: {cause}; {_RESTART_REMEDY}")

    def _list_present_steps(self) -> set[int]:
        return {number for history in self._histories for number in history.iter_step_numbers()}

    def _list_credited_steps(self) -> set[range]:
        return {*self._batch_steps.values(), *self._dataset_steps}

    def _list_histories(self, parameters: ParameterSet | None) -> list[_WeightHistory]:
        return [
            history for history in self._histories if parameters and history.parameters.overlaps(parameters)
        ]

    def _get_history(self, parameters: list[Any]) -> _WeightHistory:
        history = self._histories_by_ids.get(ids := tuple(map(id, parameters)))
        if history is None or not history.parameters.is_same(parameters):
            self.observe_weights()  # Otherwise the earlier histories miss a rollback before this step.
            self._histories_by_ids[ids] = history = _WeightHistory(
                parameters, self.checkpoints, self._task_chains
            )
            self._histories.append(history)
        return history
