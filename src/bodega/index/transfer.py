"""Moves entries out of and into a DONE index in bulk, as rows of (first word, second word, value).

Everything here blocks.
"""

from collections.abc import Iterable

import numpy as np

from bodega.index.audit import compute_keys, recover_first_words
from bodega.index.kernel import WordArray
from bodega.index.run_file import EntrySource

_PARTITION_BITS = 16  # NumPy's stable sort of uint16 is a radix sort.


def export_rows(sources: Iterable[EntrySource], prefixes: range, values: range, seed: int) -> bytes:
    """Return the rows whose key prefix is in `prefixes` and whose value is in `values`."""
    parts = []
    for source in sources:
        entries = source.read_entries(prefixes.start, prefixes.stop)
        is_selected = _is_in_range(entries[:, 0] >> np.uint64(32), prefixes)
        rows = entries.compress(is_selected & _is_in_range(entries[:, 2], values), axis=0)
        rows[:, 0] = recover_first_words(rows[:, 0], rows[:, 1], seed)
        parts.append(rows.tobytes())
    return b"".join(parts)


def _is_in_range(words: WordArray, bounds: range) -> np.typing.NDArray[np.bool_]:
    return (bounds.start <= words) & (words < bounds.stop)


class PartitionedRows:
    """At least one row, with distinct tags, as an `EntrySource`."""

    def __init__(self, row_arrays: list[WordArray], seed: int) -> None:
        entries = np.concatenate(row_arrays)
        keys = np.concatenate([compute_keys(rows[:, 0], rows[:, 1], seed) for rows in row_arrays])
        entries[:, 0] = keys
        partitions = (keys >> np.uint64(64 - _PARTITION_BITS)).astype(np.uint16)
        self._entries = entries.take(partitions.argsort(kind="stable"), axis=0)
        self._starts = np.append(0, np.bincount(partitions, minlength=2**_PARTITION_BITS).cumsum())
        self.entry_count = len(entries)
        self.value_bytes = (int(entries[:, 2].max()).bit_length() + 7) // 8

    def read_entries(self, first_prefix: int, end_prefix: int) -> WordArray:
        shift = 32 - _PARTITION_BITS
        start, stop = self._starts[[first_prefix >> shift, ((end_prefix - 1) >> shift) + 1]]
        return self._entries[start:stop]
