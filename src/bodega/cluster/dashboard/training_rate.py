"""Estimates a rate from a count that rises in steps, such as a member's accepted records.

A rate over a fixed window is zero or a spike whenever steps are rarer than the window, so it is measured from
one step to another.
"""

import collections
from typing import NamedTuple

_MIN_SPAN_SECONDS = 20.0  # Samples are 2 s apart, so this bounds the error to a tenth.
_WINDOW_SECONDS = 60.0
_MIN_RETAINED_INTERVAL_COUNT = 3
_LATE_STEP_FACTOR = 1.25  # The rate falls once a step has taken this multiple of the mean interval.
_MAX_OUTAGE_FRACTION = 0.1  # Of an interval that counts towards the rate.


class SampleTime(NamedTuple):
    seconds: float
    serving_seconds: float  # A clock that stands still during an outage.


class _Interval(NamedTuple):
    seconds: float
    increase: int


class StepRate:
    def __init__(self) -> None:
        self._intervals: collections.deque[_Interval] = collections.deque()  # Between consecutive steps.
        self._span_seconds = 0.0  # Their sum.
        self._step_time: SampleTime | None = None
        self._count: int | None = None

    def add_sample(self, now: SampleTime, count: int) -> None:
        if self._count is not None and count > self._count:
            if self._step_time is not None:
                seconds = now.seconds - self._step_time.seconds
                serving_seconds = now.serving_seconds - self._step_time.serving_seconds
                # Subtracting the outage instead would overstate the rate, since a task goes on during it.
                if serving_seconds >= (1 - _MAX_OUTAGE_FRACTION) * seconds:
                    self._add_interval(_Interval(seconds, count - self._count))
            self._step_time = now
        self._count = count

    def _add_interval(self, interval: _Interval) -> None:
        self._intervals.append(interval)
        self._span_seconds += interval.seconds
        while (
            len(self._intervals) > _MIN_RETAINED_INTERVAL_COUNT
            and self._span_seconds - self._intervals[0].seconds >= _WINDOW_SECONDS
        ):
            self._span_seconds -= self._intervals.popleft().seconds

    def estimate_rate(self, now: SampleTime) -> tuple[float, float] | None:
        """Return the increase per second, and the increase since the last step that the count lacks."""
        if self._step_time is None or self._span_seconds < _MIN_SPAN_SECONDS:
            return None
        age_seconds = now.serving_seconds - self._step_time.serving_seconds
        interval_seconds = self._span_seconds / len(self._intervals)
        lateness = age_seconds / (_LATE_STEP_FACTOR * max(interval_seconds, _MIN_SPAN_SECONDS / 2))
        rate = (
            sum(interval.increase for interval in self._intervals) / self._span_seconds / max(1.0, lateness)
        )
        return rate, rate * min(age_seconds, interval_seconds)
