"""Sizes and overlaps a recipe's tasks so that the time between them is a small part of the training time.

See journal/connector-overhead.md.
"""

import collections
from typing import NamedTuple

from bodega.client.statistics import Statistics
from bodega.protocol.limits import MAX_UPDATE_RECORDS

_MAX_PAUSE_FRACTION = 0.01  # Of a task's training time.
_MAX_TASK_SECONDS = 600.0  # A crash loses one task, and a longer one is staler.
_MIN_TASK_COUNT = 8  # Of one member. A run of fewer rounds ends with a higher loss.
_MAX_GROWTH_FACTOR = 4
_KEPT_PAUSE_COUNT = 3  # Their minimum ignores an outage, and the first task's download of the whole model.
# An overlap adds to an update's staleness, which costs loss in proportion (journal/overlapped-transfers.md).
# So only a pause between these fractions of a task's training time is overlapped.
_MIN_OVERLAPPED_FRACTION, _MAX_OVERLAPPED_FRACTION = 0.015, 0.04
_MAX_OVERLAPPED_TASK_COUNT = 7  # In a row. The next task waits, and so measures the pause again.


class TaskTimes(NamedTuple):
    training_seconds: float
    pause_seconds: float  # Of the transfers and checks, which do not depend on the task's size.


class TaskSizer:
    """`record_count` is the size of the next task: at least `min_record_count`, or that if `is_size_fixed`.

    `is_overlapped` says that its update should be submitted in the background.
    """

    def __init__(self, min_record_count: int, is_size_fixed: bool = False) -> None:
        self.record_count = self._min_record_count = min_record_count
        self.is_overlapped = False
        self._is_size_fixed = is_size_fixed
        self._overlapped_count = 0
        self._pauses = collections.deque[float](maxlen=_KEPT_PAUSE_COUNT)

    def add_task(self, trained_count: int, times: TaskTimes, statistics: Statistics) -> None:
        if not (trained_count and times.training_seconds):
            return
        self._overlapped_count = self._overlapped_count + 1 if self.is_overlapped else 0
        if not self.is_overlapped:
            self._pauses.append(times.pause_seconds)
        self.is_overlapped = (
            self._overlapped_count < _MAX_OVERLAPPED_TASK_COUNT
            and _MIN_OVERLAPPED_FRACTION
            < self._pauses[-1] / times.training_seconds
            <= _MAX_OVERLAPPED_FRACTION
        )
        if self._is_size_fixed:
            return
        seconds = min(min(self._pauses) / _MAX_PAUSE_FRACTION, _MAX_TASK_SECONDS)
        # Other members may train the shared records.
        total_count = (
            statistics.trained_record_count + statistics.unique_record_count + statistics.hot_record_count
        )
        record_count = min(
            round(seconds * trained_count / times.training_seconds),
            _MAX_GROWTH_FACTOR * self.record_count,
            total_count // _MIN_TASK_COUNT,
            MAX_UPDATE_RECORDS,
        )
        self.record_count = max(record_count, self._min_record_count)
