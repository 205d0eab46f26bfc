"""A simulated member's documents in a run of passages. They are split already, and need no tag cache."""

from collections.abc import AsyncGenerator
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import Corpus, RecordBatch
from bodega.client.passages.corpus import PassageCorpus
from bodega.client.passages.documents import IndexArray
from bodega.protocol.records.tags import TagArray


class _Segments:
    def __init__(self, segments: list[list[str]]) -> None:
        self.texts = [" ".join(passages) for passages in segments]
        self.rows = [{"text": text} for text in self.texts]
        self.identities = [[passage.encode() for passage in passages] for passages in segments]

    def check_records(self, selection: slice) -> None:
        """The texts never change."""


class MemoryPassageCorpus(PassageCorpus):
    """Each record of `passages` is a passage and its identity. `document_lengths` divide them in order."""

    def __init__(self, passages: Corpus, document_lengths: list[int]) -> None:
        self._passages = passages
        self.documents.append_documents(np.array(document_lengths))

    async def iter_tags(self) -> AsyncGenerator[TagArray]:
        async for tags in self._passages.iter_tags():
            yield tags

    def read_segments(self, starts: npt.NDArray[np.integer[Any]], lengths: IndexArray) -> RecordBatch:
        index_ranges = map(np.arange, starts, starts + lengths)
        return _Segments([self._passages.read_records(indexes).texts for indexes in index_ranges])

    def count_distinct_records(self) -> int:
        return self._passages.count_distinct_records()

    def close(self) -> None:
        self._passages.close()
