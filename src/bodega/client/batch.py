"""The records of one task: which have been taken, read, handed to the trainer, and trained or declined."""

import bisect
import enum
import functools
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.optimizer_steps import get_context_id
from bodega.client.parameter_set import ParameterSet
from bodega.client.pipeline.record_queue import ENTRY_BYTES, UNCLAIMED_OFFSET, Entries, decode_entries
from bodega.client.step_log import StepLog
from bodega.protocol.errors import InputError


class Mark(enum.IntEnum):
    """What is known of a record that the trainer has been handed."""

    UNTRAINED = 0
    TRAINED = 1
    DECLINED = 2
    UNFINISHED = 3  # Its batch was yielded with `auto_mark`, and the loop body has not finished.
    FINISHED = 4  # The body finished with no optimizer step. It is trained unless the trainer has one.
    PARTLY_TRAINED = 5  # The delta has some of its windows, so it can be neither covered nor returned.


def _create_mark_table(old_marks: Iterable[Mark], new_mark: Mark) -> bytes:
    return bytes.maketrans(old_bytes := bytes(old_marks), bytes([new_mark]) * len(old_bytes))


_FINISH_TABLE = _create_mark_table([Mark.UNFINISHED], Mark.FINISHED)
_FINISH_AFTER_STEP_TABLE = _create_mark_table([Mark.UNFINISHED], Mark.TRAINED)
_DISCARD_TABLE = _create_mark_table([Mark.TRAINED, Mark.FINISHED, Mark.PARTLY_TRAINED], Mark.UNTRAINED)
_UNFINISHED_BYTE = bytes([Mark.UNFINISHED])

_UNFINISHED_MESSAGE = """\
update {update_id} was not sent: the loop over iter_batches was left during a batch, so it is unknown \
whether the delta contains its {record_count} records. Say which, before you leave the loop or now, and \
submit again:
    batch.mark_trained()    # The delta contains the batch. task.stop() instead of break does the same.
    batch.mark_untrained()  # It does not; a later task gets the records."""

_WITHOUT_STEP_MESSAGE = """\
update {update_id} was not sent: the trainer has a PyTorch optimizer, but no step with a new gradient and \
a learning rate above 0 ran during the batches of {record_count} records, so it is unknown whether the \
delta contains them. Call batch.mark_untrained() for a batch that you skip, and batch.mark_trained() for \
one whose loss is a constant. To accumulate gradients, \
prefetch or shuffle, use iter_steps from bodega.integrations.pytorch, or mark the records at their step:
    for batch in task.iter_batches(batch_size, auto_mark=False):
        ...
        optimizer.step()
        task.mark_trained(task_indexes)  # batch.task_indexes of every batch in this step."""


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
        """Each record's index in the source, from 0."""
        self._record_read()
        self._records.has_read_record_indexes = True
        return self._records.get_record_indexes(self.task_indexes).tolist()  # type: ignore[no-any-return]

    def _record_read(self) -> None:
        self.was_read = True
        self._records.steps.context_id = get_context_id()

    def _create_source_check(self, task_index: int) -> Callable[[], None]:
        """Return a function that raises InputError if the record has left the source since it was read."""
        position = self._chunk_slice.start + self.task_indexes.index(task_index)
        return functools.partial(self._chunk.check_records, slice(position, position + 1))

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

    `report_progress` is called when records become trained or declined.
    """

    def __init__(self, update_id: str, report_progress: Callable[[], None]) -> None:
        self.steps = StepLog(update_id)
        self.owner_pid = os.getpid()
        self.token_count: int | None = None  # None unless the trainer has stated any.
        # What the trainer's reason to decline a record may depend on, besides its text.
        self.has_read_rows = self.has_read_record_indexes = False
        self._update_id = update_id
        self.report_progress = report_progress
        self._entries = bytearray()
        self._marks = bytearray()  # One Mark per record that has been handed out.
        self._batch_bounds = [0]  # The task indexes between batches.
        self._initial_step_counts: list[int] = []  # The optimizer step count when each batch was cut.
        # The marks and the token count before `discard_training`, and the result of `StepLog.save_steps`.
        self._discarded_training: tuple[bytes, int | None, Callable[[], bool]] | None = None
        self._is_discarded = False  # Since `discard_training`, unless `restore_training` has undone it.
        self.is_restarted = False  # A dataset has started again from its first record since then.
        self._chunk: RecordBatch | None = None
        self._chunk_indexes = range(0)
        self._checked_records: tuple[RecordBatch, slice] | None = None
        self._cut_lock = threading.Lock()
        self._unfinished_batches: set[Batch] = set()

    @property
    def is_sealed(self) -> bool:
        """True while a submission runs, and once the task is over."""
        return self.steps.is_paused

    @is_sealed.setter
    def is_sealed(self, is_sealed: bool) -> None:
        self.steps.is_paused = is_sealed

    @property
    def taken_count(self) -> int:
        return len(self._entries) // ENTRY_BYTES

    @property
    def handed_count(self) -> int:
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

    def append_entries(self, entries: Entries) -> None:
        self._entries += entries.tobytes()

    def get_record_indexes(self, task_indexes: range) -> npt.NDArray[np.int64]:
        data = self._entries[task_indexes.start * ENTRY_BYTES : task_indexes.stop * ENTRY_BYTES]
        return decode_entries(data)["record_index"].astype(np.int64)

    def set_chunk(self, task_indexes: range, chunk: RecordBatch) -> None:
        self._chunk, self._chunk_indexes = chunk, task_indexes

    def remove_claimed_entries(self) -> tuple[npt.NDArray[np.intp], Entries, Entries]:
        """Forget all offsets, and drop the records that have not been handed out.

        Return the task indexes and entries of the undeclined records that remain, and the dropped entries.
        """
        with self._cut_lock:  # The trainer's thread may have checked the lease before a pause.
            handed_count = self.handed_count
            self._chunk, self._chunk_indexes = None, range(handed_count, handed_count)
        entries = decode_entries(self._entries[:])
        task_indexes = np.flatnonzero(np.frombuffer(bytes(self._marks), np.uint8) != Mark.DECLINED.value)
        self._entries = self._entries[: handed_count * ENTRY_BYTES]
        self.set_offsets(np.arange(handed_count), UNCLAIMED_OFFSET)
        return task_indexes, entries.take(task_indexes), entries[handed_count:]

    def set_offsets(self, task_indexes: npt.NDArray[np.intp], offsets: npt.NDArray[Any] | int) -> None:
        decode_entries(self._entries)["offset"][task_indexes] = offsets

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
        self._initial_step_counts.append(self.steps.open_batch(auto_mark))
        if auto_mark:
            self._marks += _UNFINISHED_BYTE * (stop - start)
            self._unfinished_batches.add(batch)
        else:
            self._marks += bytes(stop - start)
        return batch

    def finish_batch(self, batch: Batch) -> None:
        """Record that the loop body of a batch that was cut with `auto_mark` has finished."""
        if not self.is_sealed:
            self._prepare_mark()
            if steps := self.steps.close_batch(self._get_initial_step_count(batch.task_indexes.start)):
                unmarked = (index for index in batch.task_indexes if self._marks[index] == Mark.UNFINISHED)
                self.steps.credit_records(unmarked, steps)
            if self._translate_marks(batch, _FINISH_AFTER_STEP_TABLE if steps else _FINISH_TABLE):
                self.report_progress()
            self._unfinished_batches.remove(batch)  # Last, so that KeyboardInterrupt leaves it ambiguous.

    def check_unambiguous(self, has_optimizer: Callable[[], bool], has_lost_lease: bool) -> None:
        """Raise InputError unless it is known, for each record, whether the delta contains it."""
        if record_count := sum(
            self._marks.count(Mark.UNFINISHED, batch.task_indexes.start, batch.task_indexes.stop)
            for batch in self._unfinished_batches
            if batch.was_read
        ):
            raise InputError(_UNFINISHED_MESSAGE.format(update_id=self._update_id, record_count=record_count))
        if (record_count := self._marks.count(Mark.PARTLY_TRAINED)) and not has_lost_lease:
            raise InputError(
                _PARTLY_TRAINED_MESSAGE.format(update_id=self._update_id, record_count=record_count)
            )
        if (record_count := self._marks.count(Mark.FINISHED)) and has_optimizer():
            raise InputError(
                _WITHOUT_STEP_MESSAGE.format(update_id=self._update_id, record_count=record_count)
            )

    def is_declined(self, task_index: int) -> bool:
        return self._marks[task_index] == Mark.DECLINED

    def discard_training(self, reset_parameters: ParameterSet | None) -> None:
        """Make the records untrained, because training starts again from the task's initial weights."""
        is_observed = reset_parameters is not None and self.steps.has_trained(reset_parameters)
        if is_observed and (restore_steps := self.steps.save_steps()):
            self._discarded_training = bytes(self._marks), self.token_count, restore_steps
            self.is_restarted = False
        self._marks[:] = self._marks.translate(_DISCARD_TABLE)
        self.token_count, self._is_discarded = None, True
        self.steps.discard_steps(reset_parameters)

    def restore_training(self) -> bool:
        """Undo `discard_training` if the trained weights are back, with no mark in between.

        Return whether it is undone, by this call or an earlier one.
        """
        if self._discarded_training:
            marks, token_count, restore_steps = self._discarded_training
            if restore_steps():
                self._marks[: len(marks)] = marks
                if token_count is not None:
                    self.token_count = (self.token_count or 0) + token_count
                self._discarded_training, self._is_discarded = None, False
        return not self._is_discarded

    def mark_batch(self, batch: Batch, mark: Mark) -> None:
        self._check_markable()
        self._prepare_mark()
        self._record_marks(batch.task_indexes, mark)
        table = _create_mark_table(set(Mark) - {Mark.DECLINED}, mark)
        if self._translate_marks(batch, table) and mark != Mark.UNTRAINED:
            self.report_progress()

    def mark_records(self, task_indexes: Iterable[int], mark: Mark) -> None:
        self._check_markable()
        indexes = _convert_task_indexes(task_indexes)
        for index in indexes:
            if not 0 <= index < self.handed_count:
                raise InputError(f"task index {index} is not among the {self.handed_count} records yielded")
            if mark == Mark.DECLINED and self._marks[index] == Mark.PARTLY_TRAINED:
                raise InputError(f"cannot decline task index {index}: the delta has some of its windows")
        if mark != Mark.DECLINED and (declined := set(filter(self.is_declined, indexes))):
            indexes = self._resolve_declined(set(indexes), declined)
        if any(self._marks[index] != mark or mark == Mark.PARTLY_TRAINED for index in indexes):
            self.report_progress()
        self._prepare_mark()
        self._record_marks(indexes, mark)
        for index in indexes:
            self._marks[index] = mark

    def add_tokens(self, token_count: int) -> None:
        self._check_markable()
        if not hasattr(token_count, "__index__") or token_count < 0:
            raise InputError(f"token_count={token_count!r} must be an integer of at least 0")
        self.token_count = (self.token_count or 0) + int(token_count)

    def split_entries(self) -> EntryGroups:
        entries = decode_entries(self._entries[:])
        marks = np.frombuffer(self._marks.ljust(len(entries), b"\0"), np.uint8)
        is_trained = (marks == Mark.TRAINED.value) | (marks == Mark.FINISHED.value)
        is_declined = marks == Mark.DECLINED.value
        return EntryGroups(*map(entries.compress, (is_trained, is_declined, ~(is_trained | is_declined))))

    def _prepare_mark(self) -> None:
        """The first mark after `discard_training` decides whether training has continued or started again."""
        if not self.is_restarted:
            self.restore_training()
        self._discarded_training = None

    def _record_marks(self, indexes: Sequence[int], mark: Mark) -> None:
        """Call this before the marks change. A record that is marked as trained twice needs no step."""
        new_indexes = (index for index in indexes if self._marks[index] not in (Mark.TRAINED, Mark.DECLINED))
        step_counts = ((index, self._get_initial_step_count(index)) for index in new_indexes)
        self.steps.record_marks(indexes, step_counts if mark == Mark.TRAINED else ())

    def _get_initial_step_count(self, task_index: int) -> int:
        return self._initial_step_counts[bisect.bisect(self._batch_bounds, task_index) - 1]

    def _resolve_declined(self, indexes: set[int], declined: set[int]) -> list[int]:
        """Return the indexes to mark. A whole batch keeps its declines; naming only those revokes them."""
        numbers = {bisect.bisect(self._batch_bounds, index) for index in declined}
        if all(indexes.issuperset(range(*self._batch_bounds[number - 1 : number + 1])) for number in numbers):
            if indexes == declined:
                raise InputError(
                    f"task index {min(declined)} was declined with its whole batch, so it is unknown whether "
                    "the delta contains it; leave it out, or call batch.mark_trained(), which keeps "
                    "declines. If it was trained, do not submit this task, and decline only records that "
                    "you will not train"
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
