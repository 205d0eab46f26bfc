"""Reads the source's tags into the backlog, with their saved states and without the filtered records."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import cast

import numpy as np

from bodega.client.corpus import Corpus
from bodega.client.pipeline.backlog import Backlog
from bodega.client.pipeline.lifecycle import Lifecycle
from bodega.client.pipeline.record_queue import decode_entries
from bodega.client.pipeline.record_states import RecordStates
from bodega.client.training.record_filter import match_entries
from bodega.protocol.errors import (
    BodegaError,
    QuotaExceededError,
)
from bodega.protocol.records.statement_messages import SKETCH_VALUE_COUNT
from bodega.protocol.records.tags import TagArray, decode_tags


class SourceLoader:
    """`filter_records` tells which of the records with the given indexes the member's filter keeps."""

    def __init__(
        self,
        corpus: Corpus,
        backlog: Backlog,
        states: RecordStates | None,
        filter_records: Callable[[range], Awaitable[np.typing.NDArray[np.bool_]]] | None,
    ) -> None:
        self.excluded_entries = decode_entries(b"")  # Records that the member's earlier clients declined.
        self.needs_all_tags = False  # Loading then goes on although the client is stopping.
        # Raised when the next task is requested, so that the running one can still be submitted.
        self.error: Exception | None = None
        self.quota_error: QuotaExceededError | None = None  # Raised once the tagged records are done.
        self.kept_record_count = 0
        self.sketch = np.empty(0, np.uint64)  # Of the kept records; see Statement.
        self._corpus = corpus
        self._backlog = backlog
        self._states = states
        self._filter_records = filter_records

    async def run(self, lifecycle: Lifecycle) -> None:
        changed = self._backlog.changed
        windows = cast(AsyncGenerator[TagArray, None], self._corpus.iter_tags())
        try:
            async with contextlib.aclosing(windows):
                if self._states:
                    await self._states.load()
                try:
                    async for tags in windows:
                        await self._add_tags(tags, is_last=False)
                        await changed.wait_until(lambda: not lifecycle.is_stopping or self.needs_all_tags)
                except QuotaExceededError as error:
                    self.quota_error = error
            await self._add_tags(decode_tags(b""), is_last=True)
        except (BodegaError, OSError) as error:
            self.error = error
        self._backlog.is_tagging = False
        changed.notify_waiters()

    async def _add_tags(self, tags: TagArray, is_last: bool) -> None:
        backlog, states = self._backlog, np.zeros(len(tags), np.uint8)
        if self._states:
            tags, states = self._states.match_tags(tags, is_last)
        is_kept = ~match_entries(self.excluded_entries, tags, backlog.record_count)
        is_kept &= (tags[:, 0] | tags[:, 1]) != 0  # See `Corpus.iter_tags`.
        if self._filter_records and len(tags):
            is_kept &= await self._filter_records(
                range(backlog.record_count, backlog.record_count + len(tags))
            )
        backlog.add_tags(tags, states, is_kept)
        self._extend_sketch(tags, is_kept)
        await asyncio.sleep(0)

    def _extend_sketch(self, tags: TagArray, is_kept: np.typing.NDArray[np.bool_]) -> None:
        values = tags[:, 1] >> np.uint64(32)
        self.kept_record_count += int(np.count_nonzero(is_kept))
        if len(self.sketch) == SKETCH_VALUE_COUNT:
            is_kept = is_kept & (values < self.sketch[-1])
        self.sketch = np.union1d(self.sketch, values[is_kept])[:SKETCH_VALUE_COUNT]
