"""Divides freed records among their holders by training rate, without a message between them.

Every holder claims them only until it has a target supply, in seconds of its own training. The target grows
by the same schedule for all, so the records run out when all holders have about the same supply. At the
deadline a holder claims whatever is left, which keeps P4 (journal/moving-claims.md).
"""

import asyncio
import math

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.training_pace import TrainingPace
from bodega.protocol.limits import SHARE_SECONDS

# A member claims its near supply at once, and never gives it back. That is the largest of a time, a part of a
# task, since a release delays the next by an upload, and a multiple of the minimum size of an update, which
# an uneven split must leave to both sides.
_NEAR_SUPPLY_SECONDS = 20.0
_NEAR_SUPPLY_TASK_FRACTION = 0.5
_NEAR_SUPPLY_MINIMUM_FACTOR = 3

_FIRST_SUPPLY_SECONDS = 5.0
_GROWTH_FACTOR_PER_SECOND = 5.0  # The target is over 4 hours at the deadline.
_STEP_SECONDS = 0.1
# Unique records count as supply up to this fraction of the target, so that idle holders get most freed ones.
# Shared records do not count, because they may be done.
_MAX_UNIQUE_FRACTION = 7 / 8


class TakeoverShare:
    def __init__(self, backlog: Backlog, pace: TrainingPace) -> None:
        self._backlog = backlog
        self._pace = pace
        self._loop = asyncio.get_running_loop()

    @property
    def has_rate(self) -> bool:
        """Without one, the target is 0 until the deadline."""
        return self._pace.estimate_records_per_second() > 0

    def exceeds_near_supply(self, record_count: int, task_record_count: int, min_record_count: int) -> bool:
        return (
            record_count > _NEAR_SUPPLY_TASK_FRACTION * task_record_count
            and record_count > _NEAR_SUPPLY_MINIMUM_FACTOR * min_record_count
            and record_count > _NEAR_SUPPLY_SECONDS * self._pace.estimate_records_per_second()
        )

    def count_due_records(self, shard: int) -> int:
        """Return how many of the shard's first freed records have the same target."""
        return self._backlog.expiry_times.count_oldest_records(shard, self._loop.time() - SHARE_SECONDS)

    def count_claimable_records(self, shard: int, claimed_count: int) -> float:
        """Return how many of the shard's oldest freed records may be claimed now. It may be infinite.

        `claimed_count` is the number of records in the hot queue and in unanswered claims.
        """
        age_seconds = self._loop.time() - float(self._backlog.expiry_times.oldest_times[shard])
        if age_seconds >= SHARE_SECONDS:
            return math.inf
        # Whole steps keep the claims few: a target that grew continuously would allow one after each answer.
        age_seconds = max(0.0, age_seconds) // _STEP_SECONDS * _STEP_SECONDS
        supply_seconds = _FIRST_SUPPLY_SECONDS * math.pow(_GROWTH_FACTOR_PER_SECOND, age_seconds)
        target_count = supply_seconds * self._pace.estimate_records_per_second()
        target_count -= min(self._backlog.total_counts[Stage.UNIQUE], _MAX_UNIQUE_FRACTION * target_count)
        return target_count - claimed_count - self._pace.count_unmarked_records()

    async def run(self) -> None:
        """Wake the claimer at each step of the schedule."""
        backlog = self._backlog

        def is_growing() -> bool:
            end_time = backlog.expiry_times.newest_time + SHARE_SECONDS
            return bool(backlog.total_counts[Stage.FREED]) and self._loop.time() <= end_time

        while True:
            await backlog.changed.wait_until(is_growing)
            await asyncio.sleep(_STEP_SECONDS)
            backlog.changed.notify_waiters()
