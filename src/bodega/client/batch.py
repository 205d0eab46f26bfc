"""The records of one task: which have been taken, read, handed to the trainer and trained."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.pipeline.record_queue import ENTRY_BYTES, Entries, decode_entries
from bodega.protocol.errors import InputError


class UnfinishedBatchWarning(UserWarning):
    """An update was submitted after the loop was left in the middle of a batch that it had read."""


class Batch:
    """Records for one training step. `task_indexes` numbers them within their task, from 0."""

    __slots__ = ("_chunk", "_chunk_slice", "_records", "is_marked", "task_indexes", "was_read")

    def __init__(self, records: "TaskRecords", task_indexes: range, chunk: RecordBatch, chunk_start: int):
        self.task_indexes = task_indexes
        self.is_marked = False
        self.was_read = False
        self._records = records
        self._chunk = chunk
        self._chunk_slice = slice(task_indexes.start - chunk_start, task_indexes.stop - chunk_start)

    def __len__(self) -> int:
        return len(self.task_indexes)

    @property
    def texts(self) -> list[str]:
        """Each record's text after NFC."""
        self.was_read = True
        return self._chunk.texts[self._chunk_slice]

    @property
    def rows(self) -> Sequence[dict[str, Any]]:
        """Each record with all of its fields."""
        self.was_read = True
        return self._chunk.rows[self._chunk_slice]

    @property
    def record_indexes(self) -> list[int]:
        """Each record's index in the source, from 0."""
        self.was_read = True
        return self._records.get_record_indexes(self.task_indexes).tolist()  # type: ignore[no-any-return]

    def mark_trained(self) -> None:
        """State that the delta contains this batch, even if the loop body does not finish."""
        self._records.mark_range(self.task_indexes, is_trained=True)
        self.is_marked = True

    def mark_untrained(self) -> None:
        """State that the delta does not contain this batch. A later task gets its records."""
        self._records.mark_range(self.task_indexes, is_trained=False)
        self.is_marked = True


class TaskRecords:
    """Does no I/O. Only the trainer's calls touch it, so the synchronous client uses it without the loop."""

    def __init__(self, update_id: str) -> None:
        self.is_sealed = False  # While a submission runs, and once the task is over.
        self._update_id = update_id
        self._entries = bytearray()
        self._is_trained = bytearray()  # One byte per record that has been handed out.
        self._chunk: RecordBatch | None = None
        self._chunk_indexes = range(0)
        self._unfinished_batches: list[Batch] = []

    @property
    def taken_count(self) -> int:
        return len(self._entries) // ENTRY_BYTES

    @property
    def handed_count(self) -> int:
        return len(self._is_trained)

    @property
    def buffered_count(self) -> int:
        return self._chunk_indexes.stop - len(self._is_trained)

    @property
    def trained_count(self) -> int:
        return self._is_trained.count(1)

    def append_entries(self, entries: Entries) -> None:
        self._entries += entries.tobytes()

    def get_record_indexes(self, task_indexes: range) -> npt.NDArray[np.int64]:
        data = self._entries[task_indexes.start * ENTRY_BYTES : task_indexes.stop * ENTRY_BYTES]
        return decode_entries(data)["record_index"].astype(np.int64)

    def set_chunk(self, task_indexes: range, chunk: RecordBatch) -> None:
        self._chunk, self._chunk_indexes = chunk, task_indexes

    def cut_batch(self, batch_size: int, auto_mark: bool) -> Batch | None:
        start = len(self._is_trained)
        stop = min(start + batch_size, self._chunk_indexes.stop)
        if self._chunk is None or stop <= start:
            return None
        self._is_trained += bytes(stop - start)
        batch = Batch(self, range(start, stop), self._chunk, self._chunk_indexes.start)
        if auto_mark:
            self._unfinished_batches.append(batch)
        return batch

    def finish_batch(self, batch: Batch) -> None:
        """Record that the loop body of a batch that was cut with `auto_mark` has finished."""
        if not self.is_sealed:
            if not batch.is_marked:
                batch.mark_trained()
            self._unfinished_batches.remove(batch)

    def count_ambiguous_records(self) -> int:
        """Count the records that the trainer has read, in batches that it neither finished nor marked."""
        return sum(
            self._is_trained.count(0, batch.task_indexes.start, batch.task_indexes.stop)
            for batch in self._unfinished_batches
            if batch.was_read and not batch.is_marked
        )

    def mark_range(self, task_indexes: range, is_trained: bool) -> None:
        self._check_unsealed()
        self._is_trained[task_indexes.start : task_indexes.stop] = bytes([is_trained]) * len(task_indexes)

    def mark_trained(self, task_indexes: Iterable[int]) -> None:
        self._check_unsealed()
        indexes = list(task_indexes)
        for index in indexes:
            if not 0 <= index < self.handed_count:
                raise InputError(f"task index {index} is not among the {self.handed_count} records yielded")
        for index in indexes:
            self._is_trained[index] = 1

    def split_entries(self) -> tuple[Entries, Entries]:
        """Return the trained entries and all others."""
        entries = decode_entries(self._entries[:])
        is_trained = np.frombuffer(self._is_trained.ljust(len(entries), b"\0"), np.bool_)
        return entries.compress(is_trained), entries.compress(~is_trained)

    def _check_unsealed(self) -> None:
        if self.is_sealed:
            raise InputError(f"cannot mark records of task {self._update_id}: it was submitted or abandoned")
