"""Lets members claim their last few freed records one after another, without a message between them.

After its partial remainder, a member sends a small update only once none of its records is contested. If such
members claim at once, they each win what the others wait for. If each claims all shards at a time of its own,
it waits only for earlier ones, so they form no cycle (journal/minimum-update-size.md).
"""

import asyncio
import math
import random

from bodega.client.pipeline.backlog import Backlog
from bodega.protocol.limits import SHARE_SECONDS

_RANDOM_FRACTION = 3 / 4  # Of the rank. The rest lets a larger remainder go first.
_MARGIN_SECONDS = 0.1  # Before the deadline, at which every holder claims.
_NOTICE_SPREAD_SECONDS = 1.0  # The shards report one expiry within this time.
_TIMER_MARGIN_SECONDS = 0.001  # The event loop may run a timer slightly early.


class ClaimTurns:
    """A member's turn comes a fixed delay after an expiry, of at least `min_delay_seconds`."""

    def __init__(
        self, backlog: Backlog, generator: random.Random, min_delay_seconds: float, size_fraction: float
    ) -> None:
        """`size_fraction` is the member's remainder over its minimum."""
        rank = _RANDOM_FRACTION * generator.random() + (1 - _RANDOM_FRACTION) * min(1.0, size_fraction)
        max_delay_seconds = SHARE_SECONDS - _MARGIN_SECONDS
        self._delay_seconds = max_delay_seconds - rank * (max_delay_seconds - min_delay_seconds)
        self._backlog = backlog
        self._max_expiry_time = -math.inf  # Of the records that the latest turn includes.
        self._timer_time = -math.inf

    def count_due_records(self, shard: int) -> int:
        """Return how many of the shard's first freed records the member may claim. It must have some."""
        times, loop = self._backlog.expiry_times, asyncio.get_running_loop()
        if (oldest_time := float(times.oldest_times[shard])) > self._max_expiry_time:
            if (turn_time := oldest_time + self._delay_seconds) > loop.time():
                if turn_time != self._timer_time:
                    self._timer_time = turn_time
                    loop.call_at(turn_time + _TIMER_MARGIN_SECONDS, self._backlog.changed.notify_waiters)
                return 0
            self._max_expiry_time = loop.time() - self._delay_seconds + _NOTICE_SPREAD_SECONDS
        return times.count_oldest_records(shard, self._max_expiry_time)
