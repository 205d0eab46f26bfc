"""What a follower keeps in memory because it is next in line to lead its shard (journal/leader-warm-up.md).

A cold leader reads a bucket from the disk for each done tag of a claim, and takes a page fault for every 80
rows of its claim table. So the successor keeps the done index cached and the table's pages allocated, as
long as its machine has the memory. Beyond that, a new leader serves from the disk while its filters load.
"""

import asyncio

import psutil

from bodega.index.row_table import RowTable
from bodega.protocol.topology import format_shard_group
from bodega.shard.storage import ShardStorage
from bodega.transport.service import ServiceContext

_WARM_REPLICA_COUNT = 2  # The preferred leader, and the replica with the shortest election timeout.
_MAX_MEMORY_FRACTION = 0.25  # Of the machine's RAM, for all its warm replicas together.
_CAPACITY_FACTOR = 3  # A restored table needs 2 per row; the rest lets the row count vary.
_TABLE_BYTES_PER_ROW = 64


class SuccessorCache:
    def __init__(self, context: ServiceContext, shard: int, storage: ShardStorage) -> None:
        self._context = context
        self._group = format_shard_group(shard)
        self._storage = storage
        self._is_warm = False
        self._table: RowTable | None = None

    def take_table(self) -> RowTable | None:
        table, self._table = self._table, None
        return table

    async def refresh_cache(self) -> None:
        """Call on a follower before each checkpoint, when a claim table would have the most rows."""
        done = self._storage.done
        row_count = self._storage.state.open_tag_count + done.unflushed_tag_count
        byte_count = done.get_metrics()["disk_bytes"] + row_count * _TABLE_BYTES_PER_ROW
        was_warm, self._is_warm = self._is_warm, self._may_stay_warm(byte_count)
        if self._is_warm:
            await done.enable_lookups(includes_memtable=False)
            if self._table is None or self._table.capacity < (_CAPACITY_FACTOR - 0.5) * row_count:
                table = RowTable(self._context.runtime.random.getrandbits(64), _CAPACITY_FACTOR * row_count)
                await asyncio.to_thread(table.clear_rows, row_count)
                self._table = table
        elif was_warm:
            done.disable_lookups()
            self._table = None

    def _may_stay_warm(self, byte_count: int) -> bool:
        """Tags are spread evenly, so each of the node's other shards also needs about `byte_count`."""
        topology, name = self._context.router.topology, self._context.process_name
        if name not in topology.replicas.get(self._group, [])[:_WARM_REPLICA_COUNT]:
            return False
        replica_count = sum(
            topology.processes[voter].node == topology.processes[name].node
            for voters in topology.replicas.values()
            for voter in voters[:_WARM_REPLICA_COUNT]
        )
        return bool(replica_count * byte_count <= _MAX_MEMORY_FRACTION * psutil.virtual_memory().total)
