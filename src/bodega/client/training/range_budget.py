"""Bounds a task so that its AcceptUpdate fits in one frame, whichever of its records are trained."""

import numpy as np

from bodega.client.pipeline.record_queue import Entries
from bodega.protocol.records.offset_ranges import MAX_CLAIMS_BYTES, MAX_SHARD_HEADER_BYTES
from bodega.protocol.records.tags import compute_shards

_RANGE_BYTES = 8


class RangeBudget:
    """A run of N consecutive offsets splits into at most (N + 1) / 2 ranges."""

    def __init__(self, shard_count: int) -> None:
        self._shard_count = shard_count
        self._shards: set[int] = set()
        self._range_bytes = 0

    @property
    def remaining_record_count(self) -> int:
        """This many more records fit, even if each is on a new shard."""
        used_bytes = self._range_bytes + MAX_SHARD_HEADER_BYTES * len(self._shards)
        return (MAX_CLAIMS_BYTES - used_bytes) // (_RANGE_BYTES + MAX_SHARD_HEADER_BYTES)

    def add_entries(self, entries: Entries) -> None:
        shards, offsets = compute_shards(entries["tag"], self._shard_count), entries["offset"]
        is_consecutive = (shards[1:] == shards[:-1]) & (offsets[1:] == offsets[:-1] + 1)
        run_count = len(entries) - int(np.count_nonzero(is_consecutive))
        self._range_bytes += _RANGE_BYTES * (len(entries) + run_count) // 2
        self._shards.update(np.unique(shards).tolist())
