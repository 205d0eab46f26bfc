"""A task whose rows are segments: runs of consecutive passages of one document that its session holds."""

import functools
from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.passages.claimer import PassageClaimer
from bodega.client.passages.documents import DocumentTable, IndexArray
from bodega.client.passages.engine import PassageEngine
from bodega.client.passages.segment_queue import measure_passages
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.record_queue import Entries
from bodega.client.training.batch import Mark, TaskRecords
from bodega.client.training.task_state import TaskState
from bodega.protocol.records.offset_ranges import MAX_CLAIMS_BYTES, MAX_SHARD_HEADER_BYTES, OFFSET_BYTES

_TRAINED_MARKS = (Mark.TRAINED, Mark.FINISHED)
_UNDECLINED_MARKS = tuple(mark for mark in Mark if mark != Mark.DECLINED)
_ROW_DTYPE = np.dtype([("start", np.int64), ("length", np.int64), ("document", np.int64)])


class SegmentRecords(TaskRecords):
    """A row's mark applies to all of its passages. `measure` gets counts of documents and passages."""

    def __init__(
        self,
        update_id: str,
        report_progress: Callable[[], None],
        documents: DocumentTable,
        measure: Callable[[int, int], int],
    ) -> None:
        super().__init__(update_id, report_progress)
        self.rows = np.zeros(0, _ROW_DTYPE)  # Replaced as a whole, since the trainer's thread reads it.
        self._documents = documents
        self._measure = measure

    @property
    def taken_row_count(self) -> int:
        return len(self.rows)

    @property
    def handed_count(self) -> int:
        return int(self.rows["length"][: len(self._marks)].sum())

    @property
    def trained_count(self) -> int:
        return int(self._select_rows(_TRAINED_MARKS)["length"].sum())

    @property
    def declined_count(self) -> int:
        return int(self._select_rows((Mark.DECLINED,))["length"].sum())

    @property
    def trained_document_count(self) -> int:
        return len(np.unique(self._select_rows(_TRAINED_MARKS)["document"]))

    def measure_task(self) -> int:
        return self.measure_rows(self._select_rows(_UNDECLINED_MARKS))

    def measure_update(self) -> int:
        return self.measure_rows(self._select_rows(_TRAINED_MARKS))

    def measure_rows(self, rows: npt.NDArray[np.void]) -> int:
        return self._measure(len(np.unique(rows["document"])), int(rows["length"].sum()))

    def _select_rows(self, marks: tuple[Mark, ...]) -> npt.NDArray[np.void]:
        is_selected = bytes(self._marks).translate(_create_selection_table(marks))
        return self.rows[: len(is_selected)].compress(np.frombuffer(is_selected, np.bool_))

    def append_entries(self, entries: Entries) -> None:
        bounds = self._documents.find_segment_bounds(entries["record_index"])
        rows = np.zeros(len(bounds) - 1, _ROW_DTYPE)
        rows["start"], rows["length"] = entries["record_index"][bounds[:-1]], np.diff(bounds)
        rows["document"] = self._documents.find_documents(rows["start"]).document_indexes
        super().append_entries(entries)
        self.rows = np.concatenate([self.rows, rows])

    def get_record_indexes(self, task_indexes: range) -> IndexArray:
        """Return each row's first passage."""
        return self.rows["start"][task_indexes.start : task_indexes.stop]

    def get_source_indexes(self, task_indexes: range) -> IndexArray:
        return self.rows["document"][task_indexes.start : task_indexes.stop]

    def _list_entry_marks(self) -> npt.NDArray[np.uint8]:
        marks = super()._list_entry_marks()
        return marks.repeat(self.rows["length"][: len(marks)])

    def remove_claimed_entries(self) -> tuple[npt.NDArray[np.intp], Entries, Entries]:
        result = super().remove_claimed_entries()
        self.rows = self.rows[: self.handed_row_count]
        return result


@functools.cache
def _create_selection_table(marks: tuple[Mark, ...]) -> bytes:
    return bytes(value in marks for value in range(256))


class SegmentTaskState(TaskState):
    """`max_records` counts passages. The task ends before a segment that only the next one can hold whole."""

    _engine: PassageEngine
    records: SegmentRecords
    _is_full = False

    def _create_records(self, claimer: Claimer) -> SegmentRecords:
        min_count = self._engine.settings.min_update_records
        measure = functools.partial(measure_passages, min_count=min_count, task_size=self.max_records)
        return SegmentRecords(
            self.update_id, claimer.session.report_progress, self._engine.corpus.documents, measure
        )

    def _take_rows(self, claimer: Claimer, max_row_count: int) -> bool:
        assert isinstance(claimer, PassageClaimer)
        records, queue = self.records, claimer.hot_queue
        if self._is_full:
            return True
        # With up to 840 shards, this many offsets are more than any task has.
        max_offset_count = (
            MAX_CLAIMS_BYTES - MAX_SHARD_HEADER_BYTES * self._engine.shard_count
        ) // OFFSET_BYTES
        task_size = min(self.max_records, max_offset_count)
        if not records.taken_count:
            self._start_with_long_segment(claimer, task_size)
        lengths = queue.list_segment_lengths()
        ends = np.append(0, lengths.cumsum())
        fitting_count = self._count_fitting_segments(ends, task_size, claimer.min_entry_count)
        if row_count := min(fitting_count, max_row_count):
            records.append_entries(claimer.take_entries(int(ends[row_count])))
        self._is_full = row_count == fitting_count < len(lengths) or records.taken_count == task_size
        if self._is_full and records.taken_count < task_size:
            required_count = min(self._engine.settings.min_update_records, self.max_records)
            if lengths[row_count] > task_size or records.measure_rows(records.rows) < max(required_count, 1):
                records.append_entries(claimer.take_entries(task_size - records.taken_count))
        return self._is_full

    def _count_fitting_segments(self, ends: IndexArray, task_size: int, min_count: int) -> int:
        """Leave no remainder below `min_count`, which could be trained only after members release claims."""
        taken_count = self.records.taken_count
        count, shorter_count = ends.searchsorted([task_size - taken_count, ends[-1] - min_count], "right") - 1
        is_shorter = 0 <= shorter_count < count < len(ends) - 1
        return int(
            shorter_count if is_shorter and taken_count + ends[shorter_count] >= max(min_count, 1) else count
        )

    def _resume_task(self) -> None:
        self._is_full = False  # A recovery drops rows.
        super()._resume_task()

    def _start_with_long_segment(self, claimer: PassageClaimer, task_size: int) -> None:
        """Otherwise it would be cut, to bring a task of the few segments before it to the minimum size."""
        lengths = claimer.hot_queue.list_segment_lengths()
        segment = int(lengths.cumsum().searchsorted(task_size, "right"))
        if segment < len(lengths) and lengths[segment] <= task_size > 2 * lengths[:segment].sum():
            claimer.hot_queue.move_to_front(segment)

    def _prepare_read(self, task_indexes: range) -> Callable[[], RecordBatch]:
        rows = self.records.rows[task_indexes.start : task_indexes.stop]
        return functools.partial(self._engine.corpus.read_segments, rows["start"], rows["length"])
