"""Reads many byte ranges, merging nearby ones into one system call (journal/client-throughput.md).

A task's records are one shard's share of the source, in source order, so they lie about `shard_count`
records apart.
"""

import os
from typing import Any

import numpy as np
import numpy.typing as npt

_MAX_GAP_BYTES = 2048  # Copying this much from the page cache costs less than another call.
_MIN_RANGES_PER_SPAN = 2  # On average. Below this, slicing the spans costs more than merging saves.


def read_ranges(
    descriptors: npt.NDArray[Any], offsets: npt.NDArray[Any], lengths: npt.NDArray[Any]
) -> list[bytes]:
    """Return each range's bytes. Past the end of a file, that range and later ones are short or wrong."""
    is_first = _find_span_starts(descriptors, offsets, lengths)
    if np.count_nonzero(is_first) * _MIN_RANGES_PER_SPAN > len(offsets):
        return list(map(os.pread, descriptors.tolist(), lengths.tolist(), offsets.tolist()))
    data, starts = _read_spans(descriptors, offsets, lengths, is_first)
    stops = starts + lengths
    return [data[start:stop] for start, stop in zip(starts.tolist(), stops.tolist(), strict=True)]


def read_equal_ranges(descriptor: int, offsets: npt.NDArray[Any], length: int) -> bytes:
    """Return ranges of one length, concatenated, or nothing if any is past the end of the file."""
    if not len(offsets):
        return b""
    descriptors, lengths = np.full_like(offsets, descriptor), np.full_like(offsets, length)
    is_first = _find_span_starts(descriptors, offsets, lengths)
    data, starts = _read_spans(descriptors, offsets, lengths, is_first)
    if len(data) != starts[-1] + length:
        return b""
    ranges: npt.NDArray[np.void] = np.ndarray(len(data) - length + 1, f"V{length}", data, strides=(1,))
    return bytes(ranges[starts].data)


def _find_span_starts(
    descriptors: npt.NDArray[Any], offsets: npt.NDArray[Any], lengths: npt.NDArray[Any]
) -> npt.NDArray[np.bool_]:
    gaps = offsets[1:] - (offsets + lengths)[:-1]
    return np.append(True, (gaps < 0) | (gaps > _MAX_GAP_BYTES) | (descriptors[1:] != descriptors[:-1]))


def _read_spans(
    descriptors: npt.NDArray[Any],
    offsets: npt.NDArray[Any],
    lengths: npt.NDArray[Any],
    is_first: npt.NDArray[np.bool_],
) -> tuple[bytes, npt.NDArray[Any]]:
    """Return the concatenated spans, and where each range starts in them."""
    firsts = is_first.nonzero()[0]
    span_offsets = offsets[firsts]
    span_lengths = (offsets + lengths)[np.append(firsts[1:], 0) - 1] - span_offsets
    data = b"".join(map(os.pread, descriptors[firsts].tolist(), span_lengths.tolist(), span_offsets.tolist()))
    return data, offsets + (span_lengths.cumsum() - span_lengths - span_offsets)[is_first.cumsum() - 1]
