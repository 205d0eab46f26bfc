"""An append-only set of 64-bit keys that is searched by prefix, and spills to disk in sorted runs."""

import mmap
from pathlib import Path
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.spill_file import SpillFile
from bodega.runtime.tasks import run_blocking

KeyArray: TypeAlias = npt.NDArray[np.uint64]

# Runs are never merged, so each key is written once. 50 million keys make 12 runs.
_RUN_BYTES = 32 * 2**20


class KeyIndex:
    """A key's prefix is the key with its lowest `suffix_bits` cleared. Runs are kept in an unlinked file."""

    def __init__(self, directory: Path | None, suffix_bits: int) -> None:
        self._suffix_mask = np.uint64(2**suffix_bits - 1)
        self._file = SpillFile(directory)
        self._runs: list[tuple[int, int]] = []  # The file offset and key count of each.
        self._unwritten_runs: list[KeyArray] = []
        self._recent_keys = bytearray()
        self._are_recent_keys_sorted = True

    def __bool__(self) -> bool:
        return bool(self._recent_keys or self._runs or self._unwritten_runs)

    def add_keys(self, keys: KeyArray) -> None:
        self._recent_keys += keys.tobytes()
        self._are_recent_keys_sorted = False
        if len(self._recent_keys) >= _RUN_BYTES:
            run = self._sort_recent_keys()
            if (offset := self._file.append_bytes(self._recent_keys)) is None:
                self._unwritten_runs.append(run)
            else:
                self._runs.append((offset, len(run)))
            self._recent_keys = bytearray()

    async def find_keys(self, prefixes: KeyArray) -> KeyArray:
        """Return the keys that were added before this call and have one of `prefixes`, in any order."""
        prefixes = np.sort(prefixes)  # Consecutive binary searches then touch the same pages.
        prefixes = np.delete(prefixes, np.flatnonzero(prefixes[1:] == prefixes[:-1]))
        parts = [self._search_run(run, prefixes) for run in (self._sort_recent_keys(), *self._unwritten_runs)]
        if self._runs:
            parts += await run_blocking(
                self._search_file, self._file.create_mapping(), self._runs.copy(), prefixes
            )
        return np.concatenate(parts)

    def close(self) -> None:
        """Remove all keys."""
        self._file.close()
        self._runs, self._unwritten_runs, self._recent_keys = [], [], bytearray()

    def _sort_recent_keys(self) -> KeyArray:
        keys = np.frombuffer(self._recent_keys, np.uint64)
        if not self._are_recent_keys_sorted:
            keys.sort()
            self._are_recent_keys_sorted = True
        return keys

    def _search_file(
        self, mapping: mmap.mmap, runs: list[tuple[int, int]], prefixes: KeyArray
    ) -> list[KeyArray]:
        parts = []
        for offset, key_count in runs:
            parts.append(self._search_run(np.frombuffer(mapping, np.uint64, key_count, offset), prefixes))
            mapping.madvise(mmap.MADV_DONTNEED)  # Otherwise the pages of all runs count as resident.
        return parts

    def _search_run(self, run: KeyArray, prefixes: KeyArray) -> KeyArray:
        starts = run.searchsorted(prefixes)
        counts = run.searchsorted(prefixes | self._suffix_mask, "right") - starts
        first_indexes = np.repeat(starts + counts - counts.cumsum(), counts)
        keys: KeyArray = run.take(first_indexes + np.arange(len(first_indexes)))
        return keys
