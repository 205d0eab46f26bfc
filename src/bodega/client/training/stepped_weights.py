"""The weight logs of one attempt, for a loop whose optimizer steps only PyTorch's hooks show.

This module never imports PyTorch. See journal/continuity.md.
"""

import collections
import itertools
import weakref
from collections.abc import Callable, Iterator, Sequence, Set
from typing import Any, NamedTuple

import numpy as np

from bodega.client.training.checksums import has_checksum
from bodega.client.training.submitted_weights import ParameterState, SubmittedTensor, pair_tensors
from bodega.client.training.weight_log import EDIT_ADVICE, Cause, WeightLog, find_discontinuity

# A loop may step new temporary parameters in each batch. After the first logs, only the latest are kept.
_PERMANENT_LOG_COUNT = 16
_MAX_TEMPORARY_LOG_COUNT = 1024

_OTHER_WEIGHTS_REASON = (
    "the submitted tensors are not the weights after the last step of the PyTorch optimizer, so it is "
    "unknown which steps they contain. If they have the steps of exactly the records that are marked as "
    "trained, as after averaging, scaling or adding noise, pass allow_other_weights=True to task.submit or "
    "BodegaMod, or --allow-other-weights to `bodega train`, or write them to the model of submit_weights "
    "inside `with edit_weights(task, model):`"
)
_COPY_REASON = (
    f"iter_steps has trained both the model of load_weights and another model object. {EDIT_ADVICE}. "
    "Otherwise train only the model of load_weights"
)


class Submission(NamedTuple):
    tensors: Sequence[SubmittedTensor]  # Empty if they are not known as arrays.
    allows_other_weights: bool


class _TrackedLog:
    """`get_parameters` returns None for a parameter that was freed."""

    def __init__(self, log: WeightLog, ids: list[int], get_parameters: Callable[[], list[Any]]) -> None:
        self.log, self.ids, self._get_parameters = log, ids, get_parameters
        self.id_set = set(ids)

    def list_parameters(self) -> list[Any]:
        """Return an empty list once a parameter is freed, moved to the meta device or resized."""
        parameters = self._get_parameters()
        is_intact = len(parameters) == len(self.ids) and all(
            item is not None and not item.is_meta and item.shape == shape
            for item, (shape, _) in zip(parameters, self.log.layouts, strict=True)
        )
        return parameters if is_intact else []

    def list_states(self, is_final: bool) -> Iterator[ParameterState]:
        """Yield the current states if `is_final`, or else those after the last step or declared write."""
        log, history = self.log, self.log.read_history()
        stop, samples = (None, log.samples) if is_final else (log.trained_index + 1, log.trained_samples)
        rows = zip(self.ids, log.layouts, history.T, log.initial_samples.cpu(), samples.cpu(), strict=True)
        for row, values in itertools.zip_longest(rows, self.list_parameters()):
            key, (shape, dtype), checksums, initial_sample, sample = row
            values = values if checksums[:stop][-1] == checksums[-1] else None
            yield ParameterState(key, shape, dtype, checksums[:stop], initial_sample, sample, values)


class SteppedWeights:
    """A log starts at a load. An optimizer's first step continues it for that optimizer's parameters."""

    def __init__(self) -> None:
        self.model_ids: set[int] = set()  # `submit_weights` sets them for its submission.
        # It also sets these if no optimizer has stepped its model, since its delta is already encoded.
        self.model_tensors: list[SubmittedTensor] = []
        self.submitted_ids: set[int] = set()  # Of the parameters whose change is known to be the delta.
        self.has_stepped_copy = False  # `iter_steps` has stepped parameters that `load_weights` has not set.
        self._loads = weakref.WeakKeyDictionary[Any, _TrackedLog]()  # By model. `id_set` lacks stepped ones.
        self._logs: list[_TrackedLog] = []
        self._temporary_logs = collections.deque[_TrackedLog]()  # They are also in `_logs`.

    def copy_loads(self) -> "SteppedWeights":
        weights = SteppedWeights()
        weights._loads = self._loads
        return weights

    def record_load(self, model: Any, ids: list[int], get_parameters: Callable[[], list[Any]]) -> WeightLog:
        """A weak reference to a parameter would break `swap_tensors`, so only the model is referenced."""
        self._loads[model] = _TrackedLog(WeightLog(get_parameters(), is_loaded=True), ids, get_parameters)
        return self._loads[model].log

    def is_copy(self, parameter_ids: Set[int]) -> bool:
        return bool(self._loads) and all(parameter_ids.isdisjoint(load.ids) for load in self._loads.values())

    def take_loaded_log(self, ids: list[int]) -> WeightLog | None:
        """Return the history of these parameters, if one load has set all of them and none has had a step."""
        for load in list(self._loads.values()):
            if ids and load.id_set.issuperset(ids):
                load.id_set.difference_update(ids)
                indices = {key: index for index, key in enumerate(load.ids)}
                return load.log.select_parameters([indices[key] for key in ids])
        return None

    def start_batch(self) -> None:
        for tracked in self._list_open_logs():
            if not tracked.log.is_in_batch and (parameters := tracked.list_parameters()):
                tracked.log.start_batch(parameters)

    def observe_parameters(self, cause: Cause) -> None:
        for tracked in self._list_open_logs():
            if parameters := tracked.list_parameters():
                tracked.log.observe_parameters(parameters, cause)

    def start_step(self, optimizer_id: int, parameters: list[Any], cause: Cause, may_add_log: bool) -> None:
        new_ids = ids = set(map(id, parameters))
        for tracked in list(self._logs):
            if not tracked.id_set.isdisjoint(ids):
                if values := tracked.list_parameters():
                    tracked.log.start_step(values, cause, optimizer_id)
                else:  # The id of a freed parameter may be reused.
                    tracked.id_set.clear()
                new_ids = new_ids - tracked.id_set
        if new_ids and may_add_log:
            for tracked in self._add_logs([item for item in parameters if id(item) in new_ids]):
                tracked.log.start_step(tracked.list_parameters(), cause, optimizer_id)

    def finish_step(self, optimizer_id: int, parameters: list[Any]) -> None:
        ids = set(map(id, parameters))
        for tracked in list(self._logs):
            if not tracked.id_set.isdisjoint(ids) and (values := tracked.list_parameters()):
                tracked.log.finish_step(values, optimizer_id)

    def find_violation(self, submission: Submission, cause: Cause) -> str | None:
        """Describe why the submission may lack a step. This synchronizes with the device."""
        self.submitted_ids, self.model_ids = self.model_ids, set()
        tensors, self.model_tensors = self.model_tensors or submission.tensors, []
        self.observe_parameters(cause)
        for load in list(self._loads.values()):
            if len(load.id_set) == len(load.ids) and (reason := load.log.find_discarded_state()):
                return reason  # No step has followed the load.
        if not self._logs:
            return None
        self._remove_superseded_logs()
        ids = {key for tracked in self._logs for key in tracked.ids if key in self.submitted_ids}
        is_final = not submission.allows_other_weights
        if not ids and is_final and not self._has_declared_load():
            for is_final in (True, False):  # The trainer may have reset its model after it took the delta.
                states = (state for tracked in self._logs for state in tracked.list_states(is_final))
                if (paired_ids := pair_tensors(states, tensors)) is not None:
                    break
            else:
                return _OTHER_WEIGHTS_REASON
            self.submitted_ids |= (ids := paired_ids)
        ids = ids or self._guess_submitted_ids(tensors)
        masks = {tracked.log: np.array([key in ids for key in tracked.ids]) for tracked in self._logs}
        if reason := find_discontinuity(masks, ends_at_last_step=not is_final):
            return reason
        loaded_logs = [item.log for item in self._logs if item.log.is_loaded and not ids.isdisjoint(item.ids)]
        if self.has_stepped_copy and loaded_logs and not any(log.has_declared_write for log in loaded_logs):
            return _COPY_REASON
        return None

    def _has_declared_load(self) -> bool:
        """Return whether the model of `submit_weights` had no step, and got its weights in `edit_weights`."""
        loads = (load for load in self._loads.values() if not self.submitted_ids.isdisjoint(load.ids))
        return any(load.log.has_declared_write for load in loads)

    def _guess_submitted_ids(self, tensors: Sequence[SubmittedTensor]) -> set[int]:
        """Without a pair, check the parameters that have the shape of a submitted tensor, or else all."""
        shapes = {tensor.values.shape for tensor in tensors}
        layouts = [item for log in self._logs for item in zip(log.ids, log.log.layouts, strict=True)]
        return {key for key, (shape, _) in layouts if shape in shapes} or {key for key, _ in layouts}

    def _list_open_logs(self) -> list[_TrackedLog]:
        return [tracked for tracked in (*self._loads.values(), *self._logs) if tracked.id_set]

    def _add_logs(self, parameters: list[Any]) -> list[_TrackedLog]:
        """Add one log for the parameters of each loaded model, and one for the others."""
        groups: dict[int, list[Any]] = {}
        loads, new_logs = list(self._loads.values()), []
        for item in parameters:
            if has_checksum(item) and item.is_floating_point() and item.numel():
                load_index = next((index for index, load in enumerate(loads) if id(item) in load.id_set), -1)
                groups.setdefault(load_index, []).append(item)
        for load_index, group in groups.items():
            ids = list(map(id, group))
            is_temporary = load_index < 0 and len(self._logs) >= _PERMANENT_LOG_COUNT
            log = self.take_loaded_log(ids) or WeightLog(group, is_temporary=is_temporary)
            new_logs.append(tracked := _TrackedLog(log, ids, _reference_weakly(group)))
            self._logs.append(tracked)
            if is_temporary:
                self._temporary_logs.append(tracked)
            if len(self._temporary_logs) > _MAX_TEMPORARY_LOG_COUNT:
                self._logs.remove(self._temporary_logs.popleft())
        return new_logs

    def _remove_superseded_logs(self) -> None:
        """Remove each temporary log whose copy lacks a later step or the step of an earlier copy.

        The weights of such a copy then match no log, so their submission is refused.
        """
        if not self._temporary_logs:
            return
        histories = [tracked.log.read_history() for tracked in self._logs]
        first_indexes: dict[bytes, int] = {}  # By a state, the first and the last log that steps from it.
        last_indexes: dict[bytes, int] = {}
        for index, history in enumerate(histories):
            if (history[0] != history[-1]).any():
                first_indexes.setdefault(history[0].tobytes(), index)
                last_indexes[history[0].tobytes()] = index
        temporary_logs = set(self._temporary_logs)
        superseded_logs = {
            tracked
            for index, (tracked, history) in enumerate(zip(self._logs, histories, strict=True))
            if tracked in temporary_logs
            and (
                first_indexes.get(history[0].tobytes(), index) < index
                or last_indexes.get(history[-1].tobytes(), index) > index
            )
        }
        self._logs = [tracked for tracked in self._logs if tracked not in superseded_logs]
        self._temporary_logs = collections.deque(filter(self._logs.__contains__, self._temporary_logs))


def _reference_weakly(parameters: list[Any]) -> Callable[[], list[Any]]:
    references = list(map(weakref.ref, parameters))
    return lambda: [reference() for reference in references]
