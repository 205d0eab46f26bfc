"""Checks that each optimizer step starts from the weights that the previous one has left.

Any other write is declared by `edit_weights`, or must be an edit: it restores no earlier state, and outside a
forward pass it changes at most half of the values. See journal/continuity.md. Nothing is read from the device
before `read_history`. This module never imports PyTorch.
"""

import collections
import copy
import enum
import itertools
import sys
import threading
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from bodega.client.training.checksums import scan_tensors

MIN_VALUE_COUNT = 32  # Fewer values may equal an earlier state by chance, as after clamping.
# Of all parameters together. Without a load a delta may have no base, and then only its sample is compared.
_SAMPLED_VALUE_COUNT = 2**16
_SHORT_SAMPLED_VALUE_COUNT = 2**13
_MIN_SAMPLE_LENGTH = 16
_MAX_KNOWN_STATE_COUNT = 2**14
_MAX_UNREAD_LOG_COUNT = 16

Columns: TypeAlias = NDArray[np.bool_] | slice  # Selects parameters; an optimizer may also have local ones.

EDIT_ADVICE = (
    "If the write keeps the steps of exactly the records that are marked as trained, make it inside "
    "`with edit_weights(task, model):`, or without load_weights inside `with batch.edit_weights():`"
)
_RESTORED_REASON = (
    "trainable parameters were written outside an optimizer step with earlier values, as when a checkpoint "
    f"is restored, so records would be done without being trained. {EDIT_ADVICE}"
)
_REWRITTEN_REASON = (
    "most trainable values were written outside an optimizer step, as when a checkpoint or an average is "
    f"loaded, so it is unknown which steps the weights contain. {EDIT_ADVICE}"
)
_FOREIGN_REASON = (
    "the weights of load_weights were overwritten with a checkpoint of another task or attempt, which would "
    f"undo or repeat records. {EDIT_ADVICE}"
)
_DISCARDED_REASON = (
    "the trained weights were restored after load_weights had made their records untrained, which would "
    "repeat them. To evaluate the initial weights, load them into another model object, or call copy_weights "
    "and restore the trained ones inside `with edit_weights(task, model):`"
)

_lock = threading.Lock()
_known_states: collections.OrderedDict[int, None] = collections.OrderedDict()  # Hashes, of all attempts.
_unread_logs: collections.deque["WeightLog"] = collections.deque(maxlen=_MAX_UNREAD_LOG_COUNT)


class Cause(enum.Enum):
    """What has changed the weights since the previous observation."""

    STEP = enum.auto()
    DECLARED = enum.auto()
    UNDECLARED = enum.auto()


class _Observation(NamedTuple):
    cause: Cause
    checksums: Any
    changed_counts: Any  # Per parameter, the sampled values that changed before the batch, or else at all.
    step_start: int | None = None  # The index of the first observation of a step that encloses this one.


class WeightLog:
    """The states of a fixed list of parameters in one attempt. It keeps no reference to them.

    `is_loaded` says that they have the task's initial weights, so that later attempts recognize their states.
    `is_temporary` says that an attempt may have very many such logs, so their samples are short.
    """

    def __init__(
        self, parameters: Sequence[Any], is_loaded: bool = False, is_temporary: bool = False
    ) -> None:
        self.layouts = [(tuple(parameter.shape), parameter.dtype) for parameter in parameters]
        self.is_loaded = is_loaded
        self.value_counts = np.array([parameter.numel() for parameter in parameters], np.int64)
        sampled_count = _SHORT_SAMPLED_VALUE_COUNT if is_loaded or is_temporary else _SAMPLED_VALUE_COUNT
        sample_length = max(sampled_count // max(1, len(parameters)), _MIN_SAMPLE_LENGTH)
        self._sample_length = min(sample_length, int(self.value_counts.max(initial=1)))
        checksums, samples = scan_tensors(parameters, self._sample_length)
        self._observations = [_Observation(Cause.STEP, checksums, None)]
        self.initial_samples = self.samples = samples
        # The index and the samples of the latest state that a step or a declared write has left.
        self.trained_index, self.trained_samples = 0, samples
        self.discarded_checksums: Any = None  # Of the trained weights that the load has replaced.
        self._counts_before_batch: Any = None
        self._step_starts = collections.defaultdict[int, list[int]](list)  # By the id of an optimizer.
        self._register()

    @property
    def has_declared_write(self) -> bool:
        """This reads the device."""
        return any(
            new.cause is Cause.DECLARED and new.checksums.tolist() != old.checksums.tolist()
            for old, new in itertools.pairwise(self._observations)
        )

    def select_parameters(self, indices: list[int]) -> "WeightLog":
        """Return a log that continues the history of these parameters."""

        def select_rows(rows: Any) -> Any:
            return rows if rows is None or indices == list(range(len(rows))) else rows[indices]

        log = copy.copy(self)
        log.layouts, log.value_counts = [self.layouts[i] for i in indices], self.value_counts[indices]
        log._observations = [
            item._replace(
                checksums=select_rows(item.checksums), changed_counts=select_rows(item.changed_counts)
            )
            for item in self._observations
        ]
        for name in (
            "initial_samples",
            "samples",
            "trained_samples",
            "discarded_checksums",
            "_counts_before_batch",
        ):
            setattr(log, name, select_rows(getattr(self, name)))
        log._step_starts = collections.defaultdict(list)
        log._register()
        return log

    @property
    def is_in_batch(self) -> bool:
        return self._counts_before_batch is not None

    def start_batch(self, parameters: Sequence[Any]) -> None:
        """Until the next observation, a forward pass may write any number of values."""
        samples = scan_tensors(parameters, self._sample_length, needs_checksums=False).samples
        self._counts_before_batch = self._count_changes(samples)

    def start_step(self, parameters: Sequence[Any], cause: Cause, optimizer_id: int = 0) -> None:
        self.observe_parameters(parameters, cause)
        self._step_starts[optimizer_id].append(len(self._observations) - 1)

    def finish_step(self, parameters: Sequence[Any], optimizer_id: int = 0) -> None:
        """An optimizer may write around the step of its base class, or of an optimizer that it wraps."""
        self.observe_parameters(parameters, Cause.STEP)
        if starts := self._step_starts[optimizer_id]:
            start = starts.pop()
            for index in range(start + 1, len(self._observations) - 1):
                self._observations[index] = self._observations[index]._replace(step_start=start)

    def observe_parameters(self, parameters: Sequence[Any], cause: Cause) -> None:
        checksums, samples = scan_tensors(parameters, self._sample_length)
        counts = self._counts_before_batch
        if cause is not Cause.UNDECLARED:
            self.trained_index, self.trained_samples = len(self._observations), samples
        elif counts is None:
            counts = self._count_changes(samples)
        self._observations.append(_Observation(cause, checksums, counts))
        self.samples, self._counts_before_batch = samples, None

    def read_history(self) -> NDArray[np.int64]:
        """Return the checksums, with one row per observation. This synchronizes with the device."""
        return _read_rows([item.checksums for item in list(self._observations)])

    def find_discarded_state(self) -> str | None:
        """Describe a write that has undone the load. After a step, a retry may reach the same state."""
        if self.discarded_checksums is None:
            return None
        writes = itertools.takewhile(lambda item: item.cause is not Cause.STEP, self._observations[1:])
        rows = [self.discarded_checksums, *(item.checksums for item in (self._observations[0], *writes))]
        discarded, loaded, *written = _read_rows(rows).tolist()
        return _DISCARDED_REASON if discarded != loaded and discarded in written else None

    def find_restored_state(self, columns: Columns, stop: int | None) -> str | None:
        """Describe an undeclared write of an earlier state, among the observations before `stop`."""
        if reason := self.find_discarded_state():
            return reason
        all_checksums, known_states = self.read_history(), self._list_known_states()
        checksums, is_large = all_checksums[:, columns], self.value_counts[columns] >= MIN_VALUE_COUNT
        for index, is_written in self._iter_undeclared_writes(checksums[:stop]):
            is_equal = checksums[:index] == checksums[index]
            if (start := self._observations[index].step_start) is not None:
                if is_equal[start:].all(1).any():  # An optimizer may undo its own inner step.
                    continue
            elif (is_written & is_large & is_equal.any(0)).any():
                return _RESTORED_REASON
            if is_equal.all(1).any():
                return _RESTORED_REASON
            if _hash_state(all_checksums[index]) in known_states:
                return _FOREIGN_REASON
        return None

    def count_rewritten_values(self, columns: Columns, stop: int | None) -> float:
        """Estimate the most values that one undeclared write has changed outside a batch and a step."""
        writes = [
            (self._observations[index].changed_counts, is_written)
            for index, is_written in self._iter_undeclared_writes(self.read_history()[:stop, columns])
            if self._observations[index].step_start is None
        ]
        if not writes:
            return 0
        changed_counts, masks = zip(*writes, strict=True)
        fractions = _read_rows(list(changed_counts))[:, columns] / self._sample_length
        return float(((fractions * masks) @ self.value_counts[columns]).max())

    def _iter_undeclared_writes(
        self, checksums: NDArray[np.int64]
    ) -> Iterator[tuple[int, NDArray[np.bool_]]]:
        """Yield the index of each write's observation, and a mask of the columns that it has changed."""
        masks = checksums[1:] != checksums[:-1]
        for index in np.flatnonzero(masks.any(1)).tolist():
            if self._observations[index + 1].cause is Cause.UNDECLARED:
                yield index + 1, masks[index]

    def _count_changes(self, samples: Any) -> Any:
        return (samples != self.samples.to(samples.device)).sum(1)

    @property
    def _is_recognizable(self) -> bool:
        return self.is_loaded and self.value_counts.sum() >= MIN_VALUE_COUNT

    def _register(self) -> None:
        if self._is_recognizable:
            with _lock:
                _unread_logs.append(self)

    def _list_known_states(self) -> set[int]:
        """Return the hashes of the states that loads and steps of this process have left.

        The result of an edit is left out, because another attempt may repeat that edit.
        """
        if not self._is_recognizable:
            return set()
        with _lock:
            logs = list(_unread_logs)
            _unread_logs.clear()
        hashes: list[int] = []
        for log in {*logs, self}:
            checksums = log.read_history()
            is_new = [True, *(checksums[1:] != checksums[:-1]).any(1)]
            hashes += (
                _hash_state(row)
                for row, observation, is_changed in zip(checksums, log._observations, is_new, strict=False)
                if is_changed and observation.cause is Cause.STEP
            )
        with _lock:
            for state_hash in hashes:
                _known_states[state_hash] = None
                _known_states.move_to_end(state_hash)
            while len(_known_states) > _MAX_KNOWN_STATE_COUNT:
                _known_states.popitem(last=False)
            return set(_known_states)


def find_discontinuity(logs: Mapping[WeightLog, Columns], ends_at_last_step: bool = False) -> str | None:
    """Describe an undeclared write that is no edit. The logs together have the parameters of one model.

    With `ends_at_last_step`, undeclared writes after the last step or declared write are ignored.
    """
    value_counts = {log: log.value_counts[columns].sum() for log, columns in logs.items()}
    # A clamped scalar with an optimizer of its own often returns to an earlier value.
    min_count = MIN_VALUE_COUNT if max(value_counts.values()) >= MIN_VALUE_COUNT else 1
    rewritten_count = 0.0
    for log, columns in logs.items():
        if value_counts[log] >= min_count:
            stop = log.trained_index + 1 if ends_at_last_step else None
            if reason := log.find_restored_state(columns, stop):
                return reason
            rewritten_count += log.count_rewritten_values(columns, stop)
    max_count = max(sum(value_counts.values()) / 2, MIN_VALUE_COUNT)
    return _REWRITTEN_REASON if rewritten_count > max_count else None


def _hash_state(checksums: NDArray[np.int64]) -> int:
    """The order of the parameters is ignored."""
    return hash(np.sort(checksums).tobytes())


def _read_rows(rows: list[Any]) -> NDArray[np.int64]:
    device = rows[-1].device  # The model may have moved after its load.
    return sys.modules["torch"].stack([row.to(device) for row in rows]).cpu().numpy()  # type: ignore[no-any-return]
