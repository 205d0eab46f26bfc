"""Wakes members in stages: the first take the freed tags over, and the rest then have little to ask."""

import asyncio
import collections
import math
from collections.abc import Callable
from typing import Generic, TypeVar

from bodega.runtime.waiting import ChangeSignal

ItemT = TypeVar("ItemT")

_GROWTH_FACTOR = 8


class StagedWakeups(Generic[ItemT]):
    """Stages grow from one item to `min_full_size`, or until the queue takes `max_spread_seconds`."""

    def __init__(
        self,
        wake_item: Callable[[ItemT], None],
        interval_seconds: float,
        min_full_size: int,
        max_spread_seconds: float,
    ) -> None:
        self._wake_item = wake_item
        self._interval_seconds = interval_seconds
        self._min_full_size = min_full_size
        self._max_stage_count = max_spread_seconds / interval_seconds
        self._queue: collections.OrderedDict[ItemT, None] = collections.OrderedDict()
        self._signal = ChangeSignal()

    def add_item(self, item: ItemT, is_first: bool = False) -> None:
        """An item that is queued already keeps its position, unless `is_first`."""
        self._queue[item] = None
        if is_first:
            self._queue.move_to_end(item, last=False)
        self._signal.notify_waiters()

    async def run(self) -> None:
        while True:
            await self._signal.wait_until(lambda: self._queue)
            stage_size, full_size = 1, self._min_full_size
            while self._queue:
                for _ in range(min(stage_size, len(self._queue))):
                    self._wake_item(self._queue.popitem(last=False)[0])
                await asyncio.sleep(self._interval_seconds)
                full_size = max(full_size, math.ceil(len(self._queue) / self._max_stage_count))
                stage_size = min(_GROWTH_FACTOR * stage_size, full_size)
