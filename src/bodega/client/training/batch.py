"""The records of one task: which have been taken, read, handed to the trainer, and trained or declined."""

import bisect
import contextlib
import enum
import functools
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, SupportsFloat

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.pipeline.record_queue import ENTRY_BYTES, UNCLAIMED_OFFSET, Entries, decode_entries
from bodega.client.training.metrics import TaskMetrics
from bodega.client.training.step_counter import StepCounter
from bodega.client.training.stepped_weights import Submission
from bodega.client.training.weight_log import EDIT_ADVICE
from bodega.protocol.errors import InputError


class Mark(enum.IntEnum):
    """What is known of a record that the trainer has been handed."""

    UNTRAINED = 0
    TRAINED = 1
    DECLINED = 2
    UNFINISHED = 3  # Its batch was yielded with `auto_mark`, and the loop body has not finished.
    FINISHED = 4  # That body has finished. It is trained, unless `check_unambiguous` refuses it.
    PARTLY_TRAINED = 5  # The delta has some of its windows, so it can be neither covered nor returned.


def _create_mark_table(old_marks: Iterable[Mark], new_mark: Mark) -> bytes:
    return bytes.maketrans(old_bytes := bytes(old_marks), bytes([new_mark]) * len(old_bytes))


_FINISH_TABLE = _create_mark_table([Mark.UNFINISHED], Mark.FINISHED)
_TRAINING_MARKS = (Mark.TRAINED, Mark.FINISHED, Mark.PARTLY_TRAINED)
_RESTART_TABLE = _create_mark_table(_TRAINING_MARKS, Mark.UNTRAINED)
_UNFINISHED_BYTE = bytes([Mark.UNFINISHED])

_UNFINISHED_MESSAGE = """\
update {update_id} was not sent: the loop over iter_batches was left during a batch, so it is unknown \
whether the delta contains its {record_count} records. Say which, before you leave the loop or now, and \
submit again:
    batch.mark_trained()    # The delta contains the batch. task.stop() instead of break does the same.
    batch.mark_untrained()  # It does not; a later task gets the records."""

_WITHOUT_STEP_MESSAGE = """\
update {update_id} was not sent: the trainer has a PyTorch optimizer, but no step with a gradient and \
a learning rate above 0 ran during the batches of {record_count} records, so it is unknown whether the \
delta contains them. Call batch.mark_untrained() for a batch that you skip, and batch.mark_trained() for \
one whose loss is a constant. To accumulate gradients, \
prefetch or shuffle, use iter_steps from bodega.integrations.pytorch, or mark the records at their step:
    for batch in task.iter_batches(batch_size, auto_mark=False):
        ...
        optimizer.step()
        task.mark_trained(task_indexes)  # batch.task_indexes of every batch in this step."""

_OVERWRITTEN_MESSAGE = """\
update {update_id} was not sent: all parameters of a PyTorch optimizer were written after its steps on \
{record_count} records, as when a checkpoint is restored, so it is unknown whether the delta contains them. \
Say which, during the loop or now, and submit again:
    batch.mark_trained()    # The delta contains the batch.
    batch.mark_untrained()  # It does not; a later task gets the records."""

_WATCHED_MODEL_REASON = (
    f"all trained parameters were written outside an optimizer step, as by a checkpoint. {EDIT_ADVICE}"
)

_RELOADED_MESSAGE = """\
update {update_id} was not sent: the model was loaded again after {record_count} records were trained, and \
training went on, so it is unknown whether the delta contains them. Say what the load is for:
    task.restart_attempt()              # Training starts again from the loaded weights.
    task.load_model(as_reference=True)  # Training goes on with the earlier weights.
Or call mark_trained or mark_untrained for those records now, and submit again."""

_PARTLY_TRAINED_MESSAGE = """\
update {update_id} was not sent: it has only some windows of {record_count} records, which would be trained \
again. Train their other windows; iter_steps does so if you call task.stop() instead of break."""


def check_owner_process(owner_pid: int) -> None:
    """A forked process has a copy of the client, but not the thread that runs its event loop."""
    if os.getpid() != owner_pid:
        raise create_process_error()


def create_process_error() -> InputError:
    return InputError(
        "a client and its tasks work only in the process that created the client, not in a DataLoader "
        "worker or another subprocess; give workers a bodega.integrations.pytorch.TaskDataset instead"
    )


def _convert_task_indexes(task_indexes: Iterable[int]) -> list[int]:
    """Refuse a boolean mask, whose values would pass as the indexes 0 and 1."""
    # `item` converts the scalars of NumPy and PyTorch.
    indexes = [index.item() if hasattr(index, "item") else index for index in task_indexes]
    for index in indexes:
        if isinstance(index, bool) or not isinstance(index, int):
            raise InputError(f"task index {index!r} must be an integer from batch.task_indexes")
    return indexes


def check_token_count(token_count: int) -> None:
    if not hasattr(token_count, "__index__") or token_count < 0:
        raise InputError(f"token_count={token_count!r} must be an integer of at least 0")


class Batch:
    """Records for one training step. `task_indexes` numbers them within their task, from 0."""

    __slots__ = ("_chunk", "_chunk_slice", "_records", "task_indexes", "was_read")

    def __init__(self, records: "TaskRecords", task_indexes: range, chunk: RecordBatch, chunk_start: int):
        self.task_indexes = task_indexes
        self.was_read = False
        self._records = records
        self._chunk = chunk
        self._chunk_slice = slice(task_indexes.start - chunk_start, task_indexes.stop - chunk_start)

    def __len__(self) -> int:
        return len(self.task_indexes)

    @property
    def texts(self) -> list[str]:
        """Each record's text after NFC, or the JSON of a record of several fields, a list or an object."""
        self._record_read()
        return self._chunk.texts[self._chunk_slice]

    @property
    def rows(self) -> Sequence[dict[str, Any]]:
        """Each record with all of its fields."""
        self._record_read()
        self._records.has_read_rows = True
        return self._chunk.rows[self._chunk_slice]

    @property
    def record_indexes(self) -> list[int]:
        """Each record's index in the source, from 0. A segment has that of its document."""
        self._record_read()
        self._records.has_read_record_indexes = True
        return self._records.get_source_indexes(self.task_indexes).tolist()  # type: ignore[no-any-return]

    @property
    def learning_rate(self) -> float | None:
        """See `Task.learning_rate`."""
        return self._records.learning_rate

    def add_loss(self, loss: SupportsFloat, weight: SupportsFloat | None = None) -> None:
        """See `Task.add_loss`. The default `weight` is the number of records."""
        self._records.metrics.add_loss(loss, len(self) if weight is None else weight)

    def _list_tagged_texts(self) -> list[str]:
        """Return one text per tag: `texts`, or the identities of the segments' passages."""
        texts, identities = self.texts, getattr(self._chunk, "identities", None)
        return (
            [item.decode() for row in identities[self._chunk_slice] for item in row] if identities else texts
        )

    def _record_read(self) -> None:
        self.was_read = True
        self._records.steps.bind_context()

    def _create_source_check(self, task_index: int) -> Callable[[], None]:
        """Return a function that raises InputError if the record has left the source since it was read."""
        position = self._chunk_slice.start + self.task_indexes.index(task_index)
        return functools.partial(self._chunk.check_records, slice(position, position + 1))

    def edit_weights(self) -> contextlib.AbstractContextManager[None]:
        """The PyTorch connector's `edit_weights`, for a trainer that gets no task or loads no model."""
        return self._records.steps.allow_writes()

    def mark_trained(self) -> None:
        """State that the delta contains this batch, declined records apart, however the loop body ends."""
        self._records.mark_batch(self, Mark.TRAINED)

    def mark_untrained(self) -> None:
        """State that the delta does not contain this batch. A later task gets all but declined records."""
        self._records.mark_batch(self, Mark.UNTRAINED)

    def mark_declined(self, task_indexes: Iterable[int] | None = None) -> None:
        """Decline this batch, or the given values of its `task_indexes`. See `Task.mark_declined`."""
        indexes = _convert_task_indexes(self.task_indexes if task_indexes is None else task_indexes)
        for index in indexes:
            if index not in self.task_indexes:
                raise InputError(
                    f"task index {index} is not in this batch, whose task_indexes are {self.task_indexes}; "
                    "pass values of batch.task_indexes, not positions in the batch"
                )
        self._records.mark_records(indexes, Mark.DECLINED)


class EntryGroups(NamedTuple):
    trained: Entries
    declined: Entries
    untrained: Entries


class TaskRecords:
    """The synchronous client uses it without the loop. Only a recovery (task_claims.py) runs concurrently.

    `report_progress` is called when records become trained or declined. A task index numbers a *row*. Counts
    that are not named after rows count tags, of which a row has several in a run of passages.
    """

    def __init__(self, update_id: str, report_progress: Callable[[], None]) -> None:
        self.steps = StepCounter()
        self.learning_rate: float | None = None
        self.metrics = TaskMetrics()
        self.is_sealed = False  # True while a submission runs, and once the task is over.
        self.attempt_number = 0
        self.abandon_reason: str | None = None  # Why the current attempt cannot be submitted.
        self.mark_count = 0  # A logical clock. Each statement of training advances it.
        self.initial_mark_count = 0  # At the start of the current attempt.
        self._is_reloaded = False  # The model was loaded after the attempt's latest mark.
        self.owner_pid = os.getpid()
        # One per open loop of a connector. It makes the loop's outstanding marks before a submission.
        self.loop_finalizers: list[Callable[..., None]] = []
        self.token_count: int | None = None  # None unless the trainer has stated any.
        # What the trainer's reason to decline a record may depend on, besides its text.
        self.has_read_rows = self.has_read_record_indexes = False
        self._update_id = update_id
        self.report_progress = report_progress
        self._entries = bytearray()
        self._marks = bytearray()  # One Mark per record that has been handed out.
        self._batch_bounds = [0]  # The task indexes between batches.
        self._finished_batches: list[tuple[range, range]] = []  # The task indexes and step numbers of each.
        self._indexes_before_reload: set[int] = set()  # Marked before a load after which training went on.
        self._chunk: RecordBatch | None = None
        self._chunk_indexes = range(0)
        self._checked_records: tuple[RecordBatch, slice] | None = None
        self._cut_lock = threading.Lock()
        self._unfinished_batches: dict[Batch, int] = {}  # With the step count when each was cut.

    @property
    def has_marks(self) -> bool:
        """Whether the current attempt has marked a record as trained or partly trained."""
        return self.mark_count != self.initial_mark_count

    @property
    def taken_count(self) -> int:
        return len(self._entries) // ENTRY_BYTES

    @property
    def handed_count(self) -> int:
        return len(self._marks)

    @property
    def taken_row_count(self) -> int:
        return self.taken_count

    @property
    def handed_row_count(self) -> int:
        return len(self._marks)

    @property
    def buffered_count(self) -> int:
        return self._chunk_indexes.stop - len(self._marks)

    @property
    def trained_count(self) -> int:
        return self._marks.count(Mark.TRAINED) + self._marks.count(Mark.FINISHED)

    @property
    def declined_count(self) -> int:
        return self._marks.count(Mark.DECLINED)

    @property
    def trained_document_count(self) -> int:
        """The records of the source from which the update has any text."""
        return self.trained_count

    def measure_task(self) -> int:
        """Return the size of the handed and undeclined records, in the unit of `min_update_records`."""
        return self.handed_count - self.declined_count

    def measure_update(self) -> int:
        return self.trained_count

    def append_entries(self, entries: Entries) -> None:
        self._entries += entries.tobytes()

    def get_record_indexes(self, task_indexes: range) -> npt.NDArray[np.int64]:
        data = self._entries[task_indexes.start * ENTRY_BYTES : task_indexes.stop * ENTRY_BYTES]
        return decode_entries(data)["record_index"].astype(np.int64)

    def get_source_indexes(self, task_indexes: range) -> npt.NDArray[np.int64]:
        return self.get_record_indexes(task_indexes)

    def _list_entry_marks(self) -> npt.NDArray[np.uint8]:
        """Return the mark of each entry that has been handed out."""
        return np.frombuffer(bytes(self._marks), np.uint8)

    def set_chunk(self, task_indexes: range, chunk: RecordBatch) -> None:
        self._chunk, self._chunk_indexes = chunk, task_indexes

    def remove_claimed_entries(self) -> tuple[npt.NDArray[np.intp], Entries, Entries]:
        """Forget all offsets, and drop the records that have not been handed out.

        Return the positions and entries of the undeclined records that remain, and the dropped entries.
        """
        with self._cut_lock:  # The trainer's thread may have checked the lease before a pause.
            handed_count, row_count = self.handed_count, self.handed_row_count
            self._chunk, self._chunk_indexes = None, range(row_count, row_count)
        entries = decode_entries(self._entries[:])
        positions = np.flatnonzero(self._list_entry_marks() != Mark.DECLINED.value)
        self._entries = self._entries[: handed_count * ENTRY_BYTES]
        self.set_offsets(np.arange(handed_count), UNCLAIMED_OFFSET)
        return positions, entries.take(positions), entries[handed_count:]

    def set_offsets(self, positions: npt.NDArray[np.intp], offsets: npt.NDArray[Any] | int) -> None:
        decode_entries(self._entries)["offset"][positions] = offsets

    def is_acceptable(self) -> bool:
        """Whether the task's session holds every record that the delta contains, and each is there whole."""
        is_unclaimed = self.split_entries().trained["offset"] == UNCLAIMED_OFFSET
        return Mark.PARTLY_TRAINED not in self._marks and not is_unclaimed.any()

    def check_next_batch(self, batch_size: int) -> None:
        """Do the check that `cut_batch` has refused. It can take minutes."""
        with self._cut_lock:
            chunk, selection = self._chunk, self._select_next_records(batch_size)
        if chunk is not None:
            chunk.check_records(selection)
            self._checked_records = chunk, selection

    def _select_next_records(self, batch_size: int) -> slice:
        start = len(self._marks) - self._chunk_indexes.start
        return slice(start, start + batch_size)

    def cut_batch(self, batch_size: int, auto_mark: bool) -> Batch | None:
        """Raise WouldBlockError if `check_next_batch` must run first."""
        with self._cut_lock:
            return self._cut_batch(batch_size, auto_mark)

    def _cut_batch(self, batch_size: int, auto_mark: bool) -> Batch | None:
        start = len(self._marks)
        stop = min(start + batch_size, self._chunk_indexes.stop)
        if self._chunk is None or stop <= start:
            return None
        selection = self._select_next_records(batch_size)
        if self._checked_records != (self._chunk, selection):  # A file may change during every check.
            getattr(self._chunk, "check_records_without_blocking", self._chunk.check_records)(selection)
        batch = Batch(self, range(start, stop), self._chunk, self._chunk_indexes.start)
        self._batch_bounds.append(stop)
        self.steps.start()
        if auto_mark:
            self._marks += _UNFINISHED_BYTE * (stop - start)
            self.steps.has_automatic_marks = True
            self._unfinished_batches[batch] = self.steps.step_count
        else:
            self._marks += bytes(stop - start)
        return batch

    def finish_batch(self, batch: Batch) -> None:
        """Record that the loop body of a batch that was cut with `auto_mark` has finished."""
        if self.is_sealed:
            return
        if self._count_marks(Mark.UNFINISHED, [batch.task_indexes]):
            self._record_marks(batch.task_indexes, Mark.FINISHED)
            if batch in self._unfinished_batches:
                steps = range(self._unfinished_batches[batch], self.steps.step_count)
                self._finished_batches.append((batch.task_indexes, steps))
            else:  # The attempt was restarted during the body, before or after the batch's step.
                self._indexes_before_reload.update(batch.task_indexes)
            self._translate_marks(batch, _FINISH_TABLE)
            self.report_progress()
        self._unfinished_batches.pop(batch, None)  # Last, so that KeyboardInterrupt leaves it ambiguous.

    def check_unambiguous(self, has_optimizer: bool, has_lost_lease: bool, submission: Submission) -> None:
        """Raise InputError unless it is known, for each record, whether the delta contains it."""

        def check_count(record_count: int, message: str) -> None:
            if record_count:
                raise InputError(message.format(update_id=self._update_id, record_count=record_count))

        if self.steps.is_watched_model_overwritten():
            self.abandon_attempt(_WATCHED_MODEL_REASON)
        self.check_not_abandoned()
        violation = self.trained_count and self.steps.weights.find_violation(
            submission, self.steps.write_cause
        )
        unfinished = (batch.task_indexes for batch in self._unfinished_batches if batch.was_read)
        check_count(self._count_marks(Mark.UNFINISHED, unfinished), _UNFINISHED_MESSAGE)
        if not has_lost_lease:
            check_count(self._marks.count(Mark.PARTLY_TRAINED), _PARTLY_TRAINED_MESSAGE)
        reloaded_count = sum(self._marks[index] in _TRAINING_MARKS for index in self._indexes_before_reload)
        check_count(reloaded_count, _RELOADED_MESSAGE)
        if has_optimizer:
            batches, overwritten_count = self._finished_batches, self.steps.count_overwritten_steps()
            unstepped = (indexes for indexes, steps in batches if not self.steps.has_applied_step(steps))
            check_count(self._count_marks(Mark.FINISHED, unstepped), _WITHOUT_STEP_MESSAGE)
            overwritten = (indexes for indexes, steps in batches if steps.start < overwritten_count)
            check_count(self._count_marks(Mark.FINISHED, overwritten), _OVERWRITTEN_MESSAGE)
        if violation:
            raise InputError(f"update {self._update_id} was not sent: {violation}")

    def check_not_abandoned(self) -> None:
        if self.abandon_reason is not None:
            raise InputError(
                f"update {self._update_id} was not sent: {self.abandon_reason}. Train the task again from "
                "load_weights or task.restart_attempt(), or go on to the next task"
            )

    def is_declined(self, task_index: int) -> bool:
        return self._marks[task_index] == Mark.DECLINED

    def is_untrained(self, task_index: int) -> bool:
        return self._marks[task_index] == Mark.UNTRAINED

    def restart_attempt(self) -> None:
        """Make the records untrained, because training starts again from the task's initial weights."""
        self._check_markable()
        self._marks[:] = self._marks.translate(_RESTART_TABLE)
        unfinished = self._unfinished_batches
        self._unfinished_batches = {batch: unfinished[batch] for batch in unfinished if not batch.was_read}
        self._finished_batches = []
        self.steps.reset()
        self.metrics = TaskMetrics()
        self.ignore_reloads()
        self.token_count, self.abandon_reason, self.initial_mark_count = None, None, self.mark_count
        self.attempt_number += 1

    def abandon_attempt(self, reason: str) -> None:
        if not self.is_sealed:
            self.abandon_reason = self.abandon_reason or reason
            self.mark_count += 1

    def record_load(self) -> None:
        """Record that the trainer has got the initial weights, without saying whether it trains them."""
        self._is_reloaded = self.has_marks

    def continue_training(self) -> None:
        """After `record_load`, this makes the earlier marks ambiguous."""
        if self._is_reloaded:
            is_marked = np.isin(np.frombuffer(bytes(self._marks), np.uint8), _TRAINING_MARKS)
            self._indexes_before_reload, self._is_reloaded = set(np.flatnonzero(is_marked).tolist()), False

    def ignore_reloads(self) -> None:
        """State that the submitted weights descend from a load at the start of the attempt."""
        self._is_reloaded, self._indexes_before_reload = False, set()

    def mark_batch(self, batch: Batch, mark: Mark) -> None:
        self._check_markable()
        self._record_marks(batch.task_indexes, mark)
        table = _create_mark_table(set(Mark) - {Mark.DECLINED}, mark)
        if self._translate_marks(batch, table) and mark != Mark.UNTRAINED:
            self.report_progress()

    def mark_records(self, task_indexes: Iterable[int], mark: Mark) -> None:
        self._check_markable()
        indexes = _convert_task_indexes(task_indexes)
        for index in indexes:
            if not 0 <= index < len(self._marks):
                raise InputError(f"task index {index} is not among the {len(self._marks)} records yielded")
            if mark == Mark.DECLINED and self._marks[index] == Mark.PARTLY_TRAINED:
                raise InputError(f"cannot decline task index {index}: the delta has some of its windows")
        if mark in _TRAINING_MARKS and (declined := set(filter(self.is_declined, indexes))):
            indexes = self._resolve_declined(set(indexes), declined)
        is_new = any(self._marks[index] != mark or mark == Mark.PARTLY_TRAINED for index in indexes)
        if is_new and mark != Mark.UNTRAINED:
            self.report_progress()
        self._record_marks(indexes, mark)
        for index in indexes:
            self._marks[index] = mark

    def add_tokens(self, token_count: int) -> None:
        self._check_markable()
        check_token_count(token_count)
        self.token_count = (self.token_count or 0) + int(token_count)

    def split_entries(self) -> EntryGroups:
        entries = decode_entries(self._entries[:])
        marks = np.frombuffer(self._list_entry_marks().tobytes().ljust(len(entries), b"\0"), np.uint8)
        is_trained = (marks == Mark.TRAINED.value) | (marks == Mark.FINISHED.value)
        is_declined = marks == Mark.DECLINED.value
        return EntryGroups(*map(entries.compress, (is_trained, is_declined, ~(is_trained | is_declined))))

    def _record_marks(self, indexes: Sequence[int], mark: Mark) -> None:
        """Call this before the marks of `indexes` change."""
        if indexes and mark in _TRAINING_MARKS:
            self.mark_count += 1
            self.continue_training()
        if self._indexes_before_reload:
            self._indexes_before_reload.difference_update(indexes)

    def _count_marks(self, mark: Mark, index_ranges: Iterable[range]) -> int:
        return sum(self._marks.count(mark, indexes.start, indexes.stop) for indexes in index_ranges)

    def _resolve_declined(self, indexes: set[int], declined: set[int]) -> list[int]:
        """Return the indexes to mark. A whole batch keeps its declines; naming only those revokes them."""
        numbers = {bisect.bisect(self._batch_bounds, index) for index in declined}
        if all(indexes.issuperset(range(*self._batch_bounds[number - 1 : number + 1])) for number in numbers):
            if indexes == declined:
                raise InputError(
                    f"task index {min(declined)} was declined with its whole batch, so it is unknown whether "
                    "the delta contains it; leave it out, or call batch.mark_trained(), which keeps "
                    "declines. If it was trained, first revoke the decline with task.mark_untrained"
                )
            return list(indexes - declined)
        if indexes != declined:
            raise InputError(
                f"task index {min(declined)} was declined, so it is unknown whether the delta contains it; "
                "leave it out, or mark it in a call of its own if it was trained"
            )
        return list(indexes)

    def _translate_marks(self, batch: Batch, table: bytes) -> bool:
        """Return whether a mark has changed."""
        start, stop = batch.task_indexes.start, batch.task_indexes.stop
        old_marks = self._marks[start:stop]
        self._marks[start:stop] = new_marks = old_marks.translate(table)
        return new_marks != old_marks

    def _check_markable(self) -> None:
        check_owner_process(self.owner_pid)
        if self.is_sealed:
            raise InputError(f"cannot mark records of task {self._update_id}: it was submitted or abandoned")
