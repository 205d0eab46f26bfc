"""Reads many byte ranges, merging nearby ascending ones into one system call (journal/client-throughput.md).

A task's records come in runs of one shard's share of the source, so in source order most lie about
`shard_count` records after another one.
"""

import os
from collections.abc import Iterator
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

_CALL_COST_BYTES = 8192  # Copying this much from the page cache costs about as much as a small read.
_SPAN_COST_BYTES = 2 * _CALL_COST_BYTES
_MAX_GAP_BYTES = 32_768
# Ranges of one span start in one aligned region of this size, so its buffer is reused and stays in the cache.
_SPAN_REGION_BITS = 18


class _Spans(NamedTuple):
    starts: npt.NDArray[Any]  # Of each range, within its span.
    contents: Iterator[tuple[bytes, int]]  # Each span's bytes, read on demand, and its number of ranges.


def read_ranges(
    descriptors: npt.NDArray[Any], offsets: npt.NDArray[Any], lengths: npt.NDArray[Any]
) -> list[bytes]:
    """Return each range's bytes. A range that passes the end of its file is short."""
    if (spans := _plan_spans(descriptors, offsets, lengths)) is None:
        return list(map(os.pread, descriptors.tolist(), lengths.tolist(), offsets.tolist()))
    bounds = zip(spans.starts.tolist(), (spans.starts + lengths).tolist(), strict=True)
    return [data[start:stop] for data, count in spans.contents for start, stop in islice(bounds, count)]


def read_equal_ranges(descriptor: int, offsets: npt.NDArray[Any], length: int) -> bytes:
    """Return ranges of one length, concatenated, or nothing if any is past the end of the file."""
    descriptors, lengths = np.full_like(offsets, descriptor), np.full_like(offsets, length)
    if (spans := _plan_spans(descriptors, offsets, lengths)) is None:
        data = b"".join(map(os.pread, descriptors.tolist(), lengths.tolist(), offsets.tolist()))
        return data if len(data) == length * len(offsets) else b""
    parts, stop, dtype = [], 0, np.dtype(f"V{length}")
    for data, count in spans.contents:
        start, stop = stop, stop + count
        if len(data) - length < spans.starts[stop - 1]:
            return b""
        windows: npt.NDArray[np.void] = np.ndarray(len(data) - length + 1, dtype, data, strides=(1,))
        parts.append(windows[spans.starts[start:stop]].tobytes())
    return b"".join(parts)


def _plan_spans(
    descriptors: npt.NDArray[Any], offsets: npt.NDArray[Any], lengths: npt.NDArray[Any]
) -> _Spans | None:
    """Return None if separate reads cost less."""
    if len(offsets) < 2:
        return None
    stops, regions = offsets + lengths, offsets >> _SPAN_REGION_BITS
    gaps = offsets[1:] - stops[:-1]
    is_merged = (gaps >= 0) & (gaps <= _MAX_GAP_BYTES)
    is_merged &= (regions[1:] == regions[:-1]) & (descriptors[1:] == descriptors[:-1])
    span_count = len(offsets) - np.count_nonzero(is_merged)
    if gaps.dot(is_merged) + span_count * _SPAN_COST_BYTES > len(offsets) * _CALL_COST_BYTES:
        return None
    firsts = np.append(True, ~is_merged).nonzero()[0]
    counts, span_offsets = np.diff(firsts, append=len(offsets)), offsets[firsts]
    span_lengths = stops[firsts + counts - 1] - span_offsets
    data = map(os.pread, descriptors[firsts].tolist(), span_lengths.tolist(), span_offsets.tolist())
    return _Spans(offsets - span_offsets.repeat(counts), zip(data, counts.tolist(), strict=True))
