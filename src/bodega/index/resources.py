"""What the indexes of one process share, so that its memory and disk use do not grow with their count."""

import asyncio
import collections
import dataclasses
from typing import NamedTuple, TypeAlias

from bodega.index.buffered_reader import BufferedReader
from bodega.index.direct_reader import DirectReader
from bodega.index.manifest import IndexKind
from bodega.index.page_cache import GatherReader
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.runtime.scheduler import Scheduler

_MAX_IDLE_BUFFER_COUNT = 4

RangeReader: TypeAlias = BufferedReader | DirectReader


class CacheLimits(NamedTuple):
    max_filter_bytes: int = 0  # The largest filter of a run that stays in memory.
    caches_buckets: bool = False  # In the page cache.


@dataclasses.dataclass
class IndexResources:
    scheduler: Scheduler = dataclasses.field(default_factory=Scheduler)
    reserved_disk_bytes: int = 0  # What merges leave free for the machine's logs, flushes and stores.
    # Large merges run one at a time, because each holds a second copy of its runs and their filters.
    large_merge_owner: object | None = None
    gather_reader: GatherReader = dataclasses.field(default_factory=GatherReader)  # Only for the event loop.
    sweep_locks: dict[IndexKind, asyncio.Lock] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(asyncio.Lock)
    )
    idle_flush_buffers: collections.deque[tuple[ScratchBuffer, ScratchBuffer]] = dataclasses.field(
        default_factory=lambda: collections.deque(maxlen=_MAX_IDLE_BUFFER_COUNT)
    )
    # By type. Each direct reader holds one of the machine's few AIO contexts, so the indexes share them.
    idle_readers: dict[type[RangeReader], list[RangeReader]] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(list)
    )

    def take_flush_buffers(self) -> tuple[ScratchBuffer, ScratchBuffer]:
        return (
            self.idle_flush_buffers.pop() if self.idle_flush_buffers else (ScratchBuffer(), ScratchBuffer())
        )
