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
    stops = offsets + lengths
    gaps = offsets[1:] - stops[:-1]
    is_first = np.append(True, (gaps < 0) | (gaps > _MAX_GAP_BYTES) | (descriptors[1:] != descriptors[:-1]))
    firsts = is_first.nonzero()[0]
    if len(firsts) * _MIN_RANGES_PER_SPAN > len(offsets):
        return list(map(os.pread, descriptors.tolist(), lengths.tolist(), offsets.tolist()))
    span_offsets = offsets[firsts]
    span_lengths = stops[np.append(firsts[1:], 0) - 1] - span_offsets
    data = b"".join(map(os.pread, descriptors[firsts].tolist(), span_lengths.tolist(), span_offsets.tolist()))
    starts = offsets + (span_lengths.cumsum() - span_lengths - span_offsets)[is_first.cumsum() - 1]
    return [
        data[start:stop] for start, stop in zip(starts.tolist(), (starts + lengths).tolist(), strict=True)
    ]
