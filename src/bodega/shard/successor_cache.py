"""The claim table that a follower allocates because it is next to lead its shard.

Without it, a new leader takes a page fault for every 80 rows that it loads (journal/leader-warm-up.md).
"""

import asyncio
import random

from bodega.index.row_table import RowTable
from bodega.shard.storage import ShardStorage

TABLE_BYTES_PER_ROW = 64
_CAPACITY_FACTOR = 3  # A restored table needs 2 per row; the rest lets the row count vary.


class SuccessorTable:
    def __init__(self, storage: ShardStorage) -> None:
        self.is_enabled = False  # Set by the process's MemoryBudget.
        self._storage = storage
        self._table: RowTable | None = None

    @property
    def required_bytes(self) -> int:
        allocated_row_count = self._table.capacity // _CAPACITY_FACTOR if self._table else 0
        return TABLE_BYTES_PER_ROW * max(allocated_row_count, self._count_rows())

    def take_table(self) -> RowTable | None:
        table, self._table = self._table, None
        return table

    async def resize_table(self, generator: random.Random) -> None:
        """Call this before each checkpoint, when a claim table would have the most rows."""
        row_count = self._count_rows()
        if self.is_enabled and (
            not self._table or self._table.capacity < (_CAPACITY_FACTOR - 0.5) * row_count
        ):
            table = RowTable(generator.getrandbits(64), _CAPACITY_FACTOR * row_count)
            await asyncio.to_thread(table.clear_rows, row_count)
            self._table = table if self.is_enabled else None

    def _count_rows(self) -> int:
        return self._storage.state.open_tag_count + self._storage.done.unflushed_tag_count
