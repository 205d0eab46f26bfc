"""Tells whether a recent expiry freed a tag, which a fingerprint can only suggest.

It is kept only in memory, and never decides who wins a tag (journal/k206-takeover-count.md).
"""

import collections
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.protocol.records.tags import TagArray

_MAX_TAG_COUNT = 2**24  # 128 MiB, which is half of what the tags took while they were claimed.
_MAX_MERGED_TAG_COUNT = 2**20  # Bounds the time for which a merge blocks the event loop.


class _Run(NamedTuple):
    keys: npt.NDArray[np.uint64]  # The first 64 bits of each tag, sorted.
    clock_seconds: float  # Of the latest expiry in it.


class FreedTagSet:
    def __init__(self) -> None:
        self._runs: collections.deque[_Run] = collections.deque()  # Oldest first.

    def add_tags(self, tags: TagArray, clock_seconds: float) -> None:
        """Runs of similar size are merged, so that many small expiries make few runs."""
        runs, keys = self._runs, np.sort(tags[:, 0])
        while runs and len(runs[-1].keys) <= min(2 * len(keys), _MAX_MERGED_TAG_COUNT - len(keys)):
            keys = np.sort(np.concatenate([runs.pop().keys, keys]), kind="stable")
        runs.append(_Run(keys, clock_seconds))
        while sum(len(run.keys) for run in runs) > _MAX_TAG_COUNT:
            runs.popleft()

    def remove_old_tags(self, min_clock_seconds: float) -> None:
        while self._runs and self._runs[0].clock_seconds < min_clock_seconds:
            self._runs.popleft()

    def match_tags(self, tags: TagArray) -> npt.NDArray[np.bool_]:
        keys, is_match = np.ascontiguousarray(tags[:, 0]), np.zeros(len(tags), np.bool_)
        for run in self._runs:
            is_match |= run.keys.take(run.keys.searchsorted(keys), mode="clip") == keys
        return is_match
