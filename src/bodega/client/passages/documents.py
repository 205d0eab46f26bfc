"""Maps passage indexes to their documents, in one bit per passage."""

import bisect
from collections.abc import Iterator
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.protocol.errors import InvariantError

IndexArray: TypeAlias = npt.NDArray[np.int64]


class DocumentRanges(NamedTuple):
    document_indexes: IndexArray
    starts: IndexArray  # The passage indexes of each document.
    ends: IndexArray


class _Block(NamedTuple):
    first_passage: int
    first_document: int
    start_bits: npt.NDArray[np.uint8]  # Set at each document's first passage, and after the last passage.


class DocumentTable:
    """One thread appends while any thread reads."""

    def __init__(self) -> None:
        self.passage_count = self.document_count = 0
        self._blocks: list[_Block] = []

    def append_documents(self, passage_counts: npt.NDArray[np.integer[Any]]) -> None:
        if not len(passage_counts):
            return
        ends = np.cumsum(passage_counts, dtype=np.int64)
        is_start = np.zeros(ends[-1] + 1, np.bool_)
        is_start[0] = is_start[ends] = True
        self._blocks.append(_Block(self.passage_count, self.document_count, np.packbits(is_start)))
        self.passage_count += int(ends[-1])
        self.document_count += len(ends)

    def find_documents(self, passage_indexes: npt.ArrayLike) -> DocumentRanges:
        """Return the document of each passage."""
        indexes = np.asarray(passage_indexes, np.int64)
        ranges = DocumentRanges(*np.empty((3, len(indexes)), np.int64))
        for block, positions in self._group_by_block(indexes):
            bounds = block.first_passage + np.flatnonzero(np.unpackbits(block.start_bits).view(np.bool_))
            ranks = bounds.searchsorted(indexes[positions], "right") - 1
            ranges.document_indexes[positions] = block.first_document + ranks
            ranges.starts[positions], ranges.ends[positions] = bounds[ranks], bounds[ranks + 1]
        return ranges

    def find_segment_bounds(self, passage_indexes: npt.ArrayLike) -> IndexArray:
        """Return the positions that divide `passage_indexes` into segments, including 0 and the length."""
        indexes = np.asarray(passage_indexes, np.int64)
        is_start = np.ones(len(indexes) + 1, np.bool_)
        is_start[1:-1] = (np.diff(indexes) != 1) | (self.find_documents(indexes).starts == indexes)[1:]
        return np.flatnonzero(is_start)

    def _group_by_block(self, indexes: IndexArray) -> Iterator[tuple[_Block, IndexArray]]:
        order = indexes.argsort(kind="stable")
        sorted_indexes, start = indexes[order], 0
        if len(indexes) and not 0 <= sorted_indexes[0] <= sorted_indexes[-1] < self.passage_count:
            raise InvariantError(f"passage index {sorted_indexes[-1]} is not among {self.passage_count}")
        while start < len(indexes):
            number = bisect.bisect(self._blocks, sorted_indexes[start], key=lambda block: block.first_passage)
            is_last = number == len(self._blocks)
            end = len(indexes) if is_last else sorted_indexes.searchsorted(self._blocks[number].first_passage)
            yield self._blocks[number - 1], order[start:end]
            start = int(end)
