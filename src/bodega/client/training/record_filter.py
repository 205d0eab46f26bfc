"""Applies a member's `record_filter`, before its records are registered or claimed."""

import concurrent.futures
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.pipeline.record_queue import Entries
from bodega.protocol.errors import InputError
from bodega.protocol.records.tags import TagArray
from bodega.runtime.executors import run_in_thread

RecordFilter: TypeAlias = Callable[[dict[str, Any]], object]

_READ_RECORD_COUNT = 256


def _convert_result(result: object) -> bool:
    """Refuse a result that has not been computed yet, since it is true whatever its value will be."""
    if isinstance(result, bool):
        return result
    if isinstance(result, Awaitable | Iterator | AsyncIterator | concurrent.futures.Future):
        if inspect.iscoroutine(result):
            result.close()
        raise InputError(
            f"record_filter returned an object of type {type(result).__name__}, which would keep every "
            "record; it must be a plain function that returns true or false, also with AsyncClient"
        )
    return bool(result)


async def match_records(
    read_records: Callable[[npt.NDArray[np.int64]], RecordBatch],
    record_filter: RecordFilter,
    record_indexes: range,
) -> npt.NDArray[np.bool_]:
    """Return whether `record_filter` keeps each record. It runs on a worker thread."""

    def match_chunk(chunk: range) -> list[bool]:
        rows = read_records(np.arange(chunk.start, chunk.stop)).rows
        # A generator turns the filter's StopIteration, which a future cannot carry, into RuntimeError.
        return list(_convert_result(record_filter(row)) for row in rows)  # noqa: C400

    is_kept: list[bool] = []
    for start in range(0, len(record_indexes), _READ_RECORD_COUNT):
        is_kept += await run_in_thread(match_chunk, record_indexes[start : start + _READ_RECORD_COUNT])
    return np.array(is_kept, np.bool_)


def match_entries(entries: Entries, tags: TagArray, first_record_index: int) -> npt.NDArray[np.bool_]:
    """Return for each of the consecutive records with `tags` whether `entries` has its index and its tag."""
    positions = entries["record_index"].astype(np.int64) - first_record_index
    is_in_range = (positions >= 0) & (positions < len(tags))
    positions, is_matched = positions[is_in_range], np.zeros(len(tags), np.bool_)
    is_matched[positions[(tags[positions] == entries["tag"][is_in_range]).all(axis=1)]] = True
    return is_matched
