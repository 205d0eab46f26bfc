"""Applies a member's `record_filter`, before its records are registered or claimed."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import Corpus

RecordFilter: TypeAlias = Callable[[dict[str, Any]], object]

_READ_RECORD_COUNT = 256


async def match_records(
    corpus: Corpus, record_filter: RecordFilter, record_indexes: range
) -> npt.NDArray[np.bool_]:
    """Return whether `record_filter` keeps each record. It runs on a worker thread."""

    def match_chunk(chunk: range) -> list[bool]:
        rows = corpus.read_records(np.arange(chunk.start, chunk.stop)).rows
        # A generator turns the filter's StopIteration, which a future cannot carry, into RuntimeError.
        return list(bool(record_filter(row)) for row in rows)  # noqa: C400

    is_kept: list[bool] = []
    for start in range(0, len(record_indexes), _READ_RECORD_COUNT):
        is_kept += await asyncio.to_thread(match_chunk, record_indexes[start : start + _READ_RECORD_COUNT])
    return np.array(is_kept, np.bool_)
