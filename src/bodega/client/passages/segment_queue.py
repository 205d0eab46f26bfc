"""The hot queue of a run of passages. However its entries arrive, they leave as the longest segments."""

import random
from collections.abc import Callable

import numpy as np

from bodega.client.passages.documents import DocumentTable, IndexArray
from bodega.client.pipeline.record_queue import Entries, RecordQueue, decode_entries
from bodega.client.settings import PASSAGES_PER_RECORD

# New entries are merged with at most this many queued ones, since each merge sorts them all.
_MAX_MERGED_COUNT = 2**18


def measure_passages(document_count: int, passage_count: int, min_count: int, task_size: int) -> int:
    """Return a size in the unit of `min_update_records`: documents, or their equivalent in passages.

    Half of a task always suffices, because a task ends early to keep a document whole.
    """
    return max(
        document_count,
        passage_count // PASSAGES_PER_RECORD,
        2 * passage_count * min(min_count, task_size) // max(task_size, 1),
    )


class SegmentQueue(RecordQueue):
    """Older segments come first. Those of one age are shuffled, or else in the source's order."""

    def __init__(
        self, documents: DocumentTable, generator: random.Random | None, measure: Callable[[int, int], int]
    ) -> None:
        """`measure` gets a count of documents and one of passages."""
        self._documents = documents
        self._generator = generator and np.random.default_rng(generator.getrandbits(64))
        self._measure = measure
        self._entries = decode_entries(b"")
        self._ages: IndexArray = np.zeros(0, np.int64)  # Of each entry. A lower one is older.
        self._lengths: IndexArray = np.zeros(0, np.int64)  # Of each segment.
        self._additions: list[tuple[Entries, int]] = []  # With their age.
        self._count = self._age = 0
        self._document_count: int | None = 0

    def __len__(self) -> int:
        return self._count

    def measure_size(self, added_count: int = 0) -> int:
        if self._document_count is None:
            self._merge_additions()
            starts = self._entries["record_index"][self._lengths.cumsum() - self._lengths]
            self._document_count = len(np.unique(self._documents.find_documents(starts).document_indexes))
        return self._measure(self._document_count, self._count + added_count)

    def append_entries(self, entries: Entries) -> None:
        self._add_entries(entries, self._age)

    def prepend_entries(self, entries: Entries) -> None:
        self._add_entries(entries, -1)

    def _add_entries(self, entries: Entries, age: int) -> None:
        if len(entries):
            self._additions.append((entries, age))
            self._count, self._document_count = self._count + len(entries), None

    def list_segment_lengths(self) -> IndexArray:
        self._merge_additions()
        return self._lengths

    def move_to_front(self, segment: int) -> None:
        lengths = self.list_segment_lengths()
        end = int(lengths[: segment + 1].sum())
        self._entries[:end] = np.roll(self._entries[:end], lengths[segment])
        self._ages[:end] = -1
        self._ages[: lengths[segment]] = -2
        lengths[: segment + 1] = np.roll(lengths[: segment + 1], 1)

    def pop_entries(self, max_count: int) -> Entries:
        """The last segment is cut if `max_count` ends inside it."""
        ends = self.list_segment_lengths().cumsum()
        entries, self._entries = self._entries[:max_count].copy(), self._entries[max_count:]
        self._ages = self._ages[max_count:]
        self._lengths = np.diff(ends[ends > max_count], prepend=max_count)
        self._count, self._document_count = len(self._entries), None
        return entries

    def _merge_additions(self) -> None:
        if not self._additions:
            return
        kept_segment_count = int(self._lengths.cumsum().searchsorted(len(self._entries) - _MAX_MERGED_COUNT))
        kept_count = int(self._lengths[:kept_segment_count].sum())
        entries = np.concatenate([self._entries[kept_count:], *(part for part, _ in self._additions)])
        ages = np.concatenate(
            [self._ages[kept_count:], *(np.full(len(p), age) for p, age in self._additions)]
        )
        self._additions, self._age = [], self._age + 1
        order = entries["record_index"].argsort()
        bounds = self._documents.find_segment_bounds(entries["record_index"][order])
        starts, lengths = bounds[:-1], np.diff(bounds)
        segment_ages = np.minimum.reduceat(ages[order], starts)
        ranks = self._generator.permutation(len(starts)) if self._generator else starts
        segments = np.lexsort((ranks, segment_ages))
        lengths = lengths[segments]
        positions = np.repeat(starts[segments] + lengths - lengths.cumsum(), lengths) + np.arange(
            len(entries)
        )
        self._entries = np.concatenate([self._entries[:kept_count], entries.take(order[positions])])
        self._ages = np.concatenate([self._ages[:kept_count], np.repeat(segment_ages[segments], lengths)])
        self._lengths = np.concatenate([self._lengths[:kept_segment_count], lengths])
