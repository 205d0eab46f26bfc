"""An append-only hash table of fixed capacity, from tag to the value of its newest row."""

from typing import Any

import numpy as np

from bodega.index.kernel import WordArray
from bodega.protocol.errors import InvariantError
from bodega.protocol.tags import TagArray
from bodega.shard import claim_kernels as kernels

_SLOTS_PER_ROW = 4 / 3
_PAGE_WORD_COUNT = 512


class RowTable:
    def __init__(self, seed: int, capacity: int) -> None:
        """Pages take no memory until they are written."""
        self.capacity = capacity
        self.row_count = 0
        self.tags = np.empty((capacity, 2), np.uint64)
        self.values = np.empty(capacity, np.uint64)
        self._slots = np.empty(int(_SLOTS_PER_ROW * capacity) + 1, np.uint64)
        self._seed = np.uint64(seed)

    @property
    def memory_bytes(self) -> int:
        return self._slots.nbytes + self.tags.nbytes + self.values.nbytes

    def clear_rows(self, resident_row_count: int = 0) -> None:
        """Call this before the first use. It takes the page faults of `resident_row_count` rows. Blocks."""
        self.row_count = 0
        self._slots.view(np.uint8)[:] = 0
        self.tags[: resident_row_count : _PAGE_WORD_COUNT // 2] = 0
        self.values[:resident_row_count:_PAGE_WORD_COUNT] = 0

    def append_rows(self, tags: TagArray, values: WordArray | int) -> int:
        """Return the first new row. Lookups find the rows after `index_rows`."""
        self._check_capacity(len(tags))
        start, self.row_count = self.row_count, self.row_count + len(tags)
        self.tags[start : self.row_count] = tags
        self.values[start : self.row_count] = values
        return start

    def index_rows(self, start: int, stop: int) -> None:
        kernels.index_rows(self._slots, self.tags, self.values, self._seed, start, stop)

    def lookup_values(self, tags: TagArray, values: WordArray) -> None:
        """Replace each RELEASED_VALUE in `values` by the value of the read-only tag at the same index."""
        kernels.lookup_values(self._slots, self.tags, self.values, self._seed, tags, values)

    def claim_tags(
        self, tags: TagArray, known_values: WordArray, own_claims: WordArray
    ) -> tuple[Any, Any, WordArray, int]:
        """See `claim_kernels.claim_tags`."""
        self._check_capacity(len(tags))
        result = kernels.claim_tags(
            self._slots, self.tags, self.values, self._seed, self.row_count, tags, known_values, own_claims
        )
        self.row_count += result[-1]
        return result

    def _check_capacity(self, tag_count: int) -> None:
        if self.row_count + tag_count > self.capacity:
            raise InvariantError(f"{tag_count=} and {self.row_count=} exceed {self.capacity=}")
