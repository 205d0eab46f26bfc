"""Records when the entries of a first-in, first-out queue per shard were freed."""

import collections
import dataclasses
import math

import numpy as np

_RESOLUTION_SECONDS = 0.2  # Entries that were freed within this time of a cohort's first ones join it.


@dataclasses.dataclass(slots=True)
class _Cohort:
    time: float
    record_count: int


class ExpiryTimes:
    def __init__(self, shard_count: int) -> None:
        self.oldest_times = np.full(shard_count, math.inf)  # By shard. Infinite for an empty queue.
        self.newest_time = -math.inf
        self._cohorts: dict[int, collections.deque[_Cohort]] = collections.defaultdict(collections.deque)

    def add_records(self, shard: int, record_count: int, time: float) -> None:
        """Records that are older than the end of the queue get the time of that end."""
        cohorts = self._cohorts[shard]
        if cohorts and time <= cohorts[-1].time + _RESOLUTION_SECONDS:
            cohorts[-1].record_count += record_count
        elif record_count:
            cohorts.append(_Cohort(time, record_count))
            self.oldest_times[shard], self.newest_time = cohorts[0].time, max(self.newest_time, time)

    def remove_records(self, shard: int, record_count: int) -> None:
        cohorts = self._cohorts[shard]
        while cohorts and record_count >= cohorts[0].record_count:
            record_count -= cohorts.popleft().record_count
        if cohorts:
            cohorts[0].record_count -= record_count
        self.oldest_times[shard] = cohorts[0].time if cohorts else math.inf

    def list_cohort_counts(self, shard: int) -> list[int]:
        return [cohort.record_count for cohort in self._cohorts[shard]]

    def replace_cohort_counts(self, shard: int, record_counts: list[int]) -> None:
        """Call this after removing records from the middle of the queue."""
        pairs = zip(self._cohorts[shard], record_counts, strict=True)
        self._cohorts[shard] = collections.deque(
            _Cohort(cohort.time, count) for cohort, count in pairs if count
        )
        self.remove_records(shard, 0)

    def count_oldest_records(self, shard: int, max_time: float) -> int:
        """Count the records of the first cohort, and of all others that were freed by `max_time`."""
        first, *others = self._cohorts[shard]
        return first.record_count + sum(cohort.record_count for cohort in others if cohort.time <= max_time)
