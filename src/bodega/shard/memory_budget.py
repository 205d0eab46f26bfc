"""Divides the memory of a registry process among its shard replicas (journal/dense-machines.md).

A quarter is for *write buffers*: the tags since each replica's last checkpoint, and the tables over them.
The rest holds open claims and caches. Caches are granted in this order, each as far as the memory lasts:

1. The leaders' filters, first of the done indexes. Lookups read a filter that does not fit from its file.
2. The successors' filters of the done indexes. With those, a new leader answers claims at once.
3. The successors' claim tables, whose pages are allocated in advance, and their other filters.
4. Buckets in the page cache: the leaders', and then those of the successors' done indexes.

The budget decides only when a replica saves and what it caches, so it never changes the replicated state.
"""

import enum
import logging
import operator
import sys
from collections.abc import Callable

from bodega.index.resources import CacheLimits
from bodega.index.tag_index import TagIndex
from bodega.protocol.records.tags import TAG_BYTES
from bodega.shard.storage import ShardStorage
from bodega.shard.successor_cache import TABLE_BYTES_PER_ROW, SuccessorTable

logger = logging.getLogger(__name__)

_WRITE_BUFFER_FRACTION = 0.25
# Bytes of write buffers per byte of log between two checkpoints. A follower has the memtable that grows and
# the one that is flushed. A leader also has two claim tables, the registrants' hash table and a DoneCache.
_FOLLOWER_BUFFER_FACTOR = 2
_LEADER_BUFFER_FACTOR = 10
_MIN_CHECKPOINT_BYTES = 2**18
# An optional cache grows only if this much stays unused. Otherwise it would follow each change of the claims.
_GROWTH_MARGIN_FRACTION = 0.05
_RANDOM_READ_BYTES = 2**15  # A disk reads this much sequentially in the time of one random read.


class ReplicaRole(enum.Enum):
    FOLLOWER = enum.auto()
    SUCCESSOR = enum.auto()  # Next to lead: the preferred leader, or the voter with the shortest timeout.
    LEADER = enum.auto()  # Also a preferred leader that prepares to take its shard back.


class ReplicaMemory:
    def __init__(
        self,
        storage: ShardStorage,
        get_role: Callable[[], ReplicaRole],
        get_holder_cache_bytes: Callable[[], int] = lambda: 0,
    ) -> None:
        self.storage = storage
        self.get_role = get_role
        self.get_holder_cache_bytes = get_holder_cache_bytes
        self.successor_table = SuccessorTable(storage)

    def count_missing_filter_bytes(self) -> int:
        """Return the size of a leader's filters that the budget cannot hold."""
        indexes = self.storage.done, self.storage.registrants
        return (self.get_role() is ReplicaRole.LEADER) * sum(
            run.filter_bytes
            for index in indexes
            for run in index.runs
            if run.filter_bytes > index.cache_limits.max_filter_bytes
        )


class MemoryBudget:
    def __init__(self, byte_count: int) -> None:
        self.byte_count = byte_count
        self.replicas: list[ReplicaMemory] = []
        self._has_warned = False

    def estimate_takeover_read_bytes(self) -> int:
        """Return what the leaders would read to find the registrants of their claimed or freed tags."""
        byte_count = 0
        for storage in (r.storage for r in self.replicas if r.get_role() is ReplicaRole.LEADER):
            log = storage.expiry_log
            tag_count = storage.state.open_tag_count + log.stop_position - log.start_position
            scan_bytes = sum(run.bucket_bytes for run in storage.registrants.runs)
            byte_count += min(scan_bytes, _RANDOM_READ_BYTES * tag_count)
        return byte_count

    def divide_memory(self) -> None:
        """Call this after a change of `replicas` or of a role, and at each checkpoint."""
        roles = {replica: replica.get_role() for replica in self.replicas}
        leaders = [replica for replica, role in roles.items() if role is ReplicaRole.LEADER]
        successors = [replica for replica, role in roles.items() if role is ReplicaRole.SUCCESSOR]
        buffer_bytes = int(_WRITE_BUFFER_FRACTION * self.byte_count)
        factor = _LEADER_BUFFER_FACTOR * len(leaders) + _FOLLOWER_BUFFER_FACTOR * (len(roles) - len(leaders))
        grants = _CacheGrants(self.byte_count - buffer_bytes)

        leader_indexes = [r.storage.done for r in leaders] + [r.storage.registrants for r in leaders]
        grants.grant_filters(leader_indexes)
        # Open claims displace only the optional caches: a busy leader needs its filters most.
        for replica, role in roles.items():
            tag_bytes = TAG_BYTES + TABLE_BYTES_PER_ROW * (role is ReplicaRole.LEADER)
            grants.free_bytes -= tag_bytes * replica.storage.state.open_tag_count
            grants.free_bytes -= replica.get_holder_cache_bytes()
        grants.margin_bytes = int(_GROWTH_MARGIN_FRACTION * self.byte_count)
        grants.grant_filters([replica.storage.done for replica in successors])
        for replica, role in roles.items():
            table = replica.successor_table
            is_successor = role is ReplicaRole.SUCCESSOR
            table.is_enabled = is_successor and grants.take_bytes(table.required_bytes, table.is_enabled)
            if not table.is_enabled and role is not ReplicaRole.LEADER:  # A new leader is about to take it.
                table.take_table()
        grants.grant_filters([replica.storage.registrants for replica in successors])
        grants.grant_buckets(leader_indexes + [replica.storage.done for replica in successors])

        for replica in self.replicas:
            replica.storage.max_buffered_bytes = max(_MIN_CHECKPOINT_BYTES, buffer_bytes // factor)
            for index in (replica.storage.done, replica.storage.registrants):
                index.limit_caches(grants.limits.get(index, CacheLimits()))
        if not self._has_warned and (missing_bytes := sum(r.count_missing_filter_bytes() for r in leaders)):
            self._has_warned = True
            logger.warning(
                "lookups are slow: %d bytes of the leaders' filters do not fit in shard.memory_bytes=%d",
                *(missing_bytes, self.byte_count),
            )


class _CacheGrants:
    def __init__(self, free_bytes: int) -> None:
        self.free_bytes = free_bytes
        self.margin_bytes = 0
        self.limits: dict[TagIndex, CacheLimits] = {}

    def take_bytes(self, byte_count: int, is_held: bool) -> bool:
        if is_granted := byte_count <= self.free_bytes - (0 if is_held else self.margin_bytes):
            self.free_bytes -= byte_count
        return is_granted

    def grant_filters(self, indexes: list[TagIndex]) -> None:
        """Each filter saves one read per lookup, so the smallest come first."""
        self.limits |= dict.fromkeys(indexes, CacheLimits(sys.maxsize))
        filters = [(run.filter_bytes, index) for index in indexes for run in index.runs]
        for byte_count, index in sorted(filters, key=operator.itemgetter(0)):
            is_held = byte_count <= index.cache_limits.max_filter_bytes
            if byte_count <= self.limits[index].max_filter_bytes and not self.take_bytes(byte_count, is_held):
                self.limits[index] = CacheLimits(byte_count - 1)

    def grant_buckets(self, indexes: list[TagIndex]) -> None:
        for index in indexes:
            if self.take_bytes(
                sum(run.bucket_bytes for run in index.runs), index.cache_limits.caches_buckets
            ):
                self.limits[index] = self.limits[index]._replace(caches_buckets=True)
