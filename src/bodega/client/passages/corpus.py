"""A source's documents as passages. The pipeline numbers, registers and claims those like any records."""

import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.passages.documents import DocumentRanges, DocumentTable, IndexArray
from bodega.client.passages.segment_rows import DocumentRow
from bodega.client.passages.splitting import split_documents
from bodega.client.sources.file_source import FileSource
from bodega.client.sources.records import IndexEntries, RecordSource
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.client.tag_cache.window_scan import ScannedWindow
from bodega.protocol.errors import InputError, InvariantError

# Short segments of long documents are small together, but their documents are not.
_MAX_READ_BYTES = 16 * 2**20


class SplitDocument(NamedTuple):
    text: bytes
    offsets: list[int]  # Of each passage in `text`, and of its end.
    identities: list[bytes]
    row: dict[str, Any]

    def get_text(self, passages: range) -> str:
        return self.text[self.offsets[passages.start] : self.offsets[passages.stop]].decode()


class SegmentBatch:
    """Implements `RecordBatch`. `entries` has each segment's document."""

    def __init__(self, source: RecordSource, entries: IndexEntries) -> None:
        self.texts = [""] * len(entries)
        self.rows: list[dict[str, Any]] = [{}] * len(entries)
        self.identities: list[list[bytes]] = [[]] * len(entries)  # Of each segment's passages.
        self._source, self._entries = source, entries

    def check_records(self, selection: slice) -> None:
        self._source.check_records(self._entries[selection])

    def check_records_without_blocking(self, selection: slice) -> None:
        self._source.check_records(self._entries[selection], may_block=False)


class PassageCorpus(CachedCorpus):
    """Its record indexes and counts are those of passages, in the source's order."""

    @functools.cached_property
    def documents(self) -> DocumentTable:
        return DocumentTable()

    def _add_window(self, scanned_window: ScannedWindow) -> None:
        self.documents.append_documents(scanned_window.passage_counts)
        super()._add_window(scanned_window)

    def check_list_format(self) -> None:
        """Refuse a .txt file as an exclusion list. If its lines are records, they would get other tags."""
        if isinstance(self._source, FileSource) and (path := self._source.find_undeclared_document()):
            raise InputError(
                f"{path} may be one document or a list of lines, which have other passages, so nothing was "
                "excluded; pass --format text-file for a document, or --format text for a record per line"
            )

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> RecordBatch:
        return self.read_segments(record_indexes, np.ones(len(record_indexes), np.int64))

    def locate_records(self, record_indexes: npt.ArrayLike) -> list[tuple[str, int]]:
        """Return the file and line of each passage's document."""
        return super().locate_records(self.documents.find_documents(record_indexes).document_indexes)

    def read_documents(self, document_indexes: npt.NDArray[np.integer[Any]]) -> RecordBatch:
        return super().read_records(document_indexes)

    def read_segments(self, starts: npt.NDArray[np.integer[Any]], lengths: IndexArray) -> RecordBatch:
        """Read `lengths` passages from each of `starts`, which must lie in one document. Blocks."""
        ranges = self.documents.find_documents(starts)
        with self._read_lock:
            batch = SegmentBatch(self._source, self._read_entries(ranges.document_indexes)[0])
        order = ranges.document_indexes.argsort(kind="stable").tolist()
        groups = itertools.groupby(order, ranges.document_indexes.tolist().__getitem__)
        offsets, counts = (starts - ranges.starts).tolist(), lengths.tolist()
        for (_, positions), document in zip(groups, self.iter_split_documents(ranges), strict=True):
            row = DocumentRow(document.row, self._field_paths[0], document.identities)
            for position in positions:
                passages = range(offsets[position], offsets[position] + counts[position])
                batch.texts[position] = text = document.get_text(passages)
                batch.identities[position] = document.identities[passages.start : passages.stop]
                batch.rows[position] = row.create_segment_row(text, passages)
        return batch

    def iter_split_documents(self, ranges: DocumentRanges) -> Iterator[SplitDocument]:
        """Yield the distinct documents of `ranges` in ascending order. Blocks."""
        indexes, positions = np.unique(ranges.document_indexes, return_index=True)
        passage_counts = (ranges.ends - ranges.starts)[positions]
        with self._read_lock:
            lengths = self._read_entries(indexes)[0]["length"]
        read_numbers = np.cumsum(lengths, dtype=np.int64) // _MAX_READ_BYTES
        for part in np.split(np.arange(len(indexes)), np.flatnonzero(np.diff(read_numbers)) + 1):
            if len(part):
                yield from _split_batch(self.read_documents(indexes[part]), passage_counts[part].tolist())


def _split_batch(batch: RecordBatch, expected_counts: Sequence[int]) -> Iterator[SplitDocument]:
    texts = list(map(str.encode, batch.texts))
    counts, offsets, identities = split_documents(texts)
    if counts.tolist() != expected_counts:
        raise InvariantError("a document has another count of passages than when it was tagged")
    start, all_offsets = 0, offsets.tolist()
    for text, count, row in zip(texts, expected_counts, batch.rows, strict=True):
        passages = slice(start, start + count)
        yield SplitDocument(text, [*all_offsets[passages], len(text)], identities[passages], row)
        start += count
