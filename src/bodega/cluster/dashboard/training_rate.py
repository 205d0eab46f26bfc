"""Estimates the training rate from the ledger's counts, which rise in steps of one update.

A rate over a fixed window is zero or a spike whenever updates are rarer than the window. So rates are
measured from one step to another, and for each member apart, since members step at different intervals.
"""

import collections
from typing import NamedTuple

from bodega.protocol.ledger_messages import LedgerSummary

_MIN_SPAN_SECONDS = 20.0  # Samples are 2 s apart, so this bounds the error to a tenth.
_WINDOW_SECONDS = 60.0
_MIN_RETAINED_STEP_COUNT = 4
_LATE_STEP_FACTOR = 1.25  # The rate falls once a step has taken this multiple of the mean interval.
_MAX_UNMEASURED_FRACTION = 0.1


class TrainingRate(NamedTuple):
    records_per_second: float
    unsubmitted_record_count: float  # Trained since the members' last updates.


class _StepCounter:
    def __init__(self) -> None:
        self.steps: collections.deque[tuple[float, int]] = collections.deque()  # Times and counts.
        self.last_step_size = 0
        self._count: int | None = None

    def add_sample(self, time: float, count: int) -> None:
        if self._count is not None and count > self._count:
            self.steps.append((time, count))
            self.last_step_size = count - self._count
            while len(self.steps) > _MIN_RETAINED_STEP_COUNT and time - self.steps[1][0] >= _WINDOW_SECONDS:
                self.steps.popleft()
        self._count = count

    def estimate_rate(self, now: float) -> TrainingRate | None:
        if not self.steps or self.steps[-1][0] - self.steps[0][0] < _MIN_SPAN_SECONDS:
            return None
        (first_time, first_count), (last_time, last_count) = self.steps[0], self.steps[-1]
        interval_seconds = (last_time - first_time) / (len(self.steps) - 1)
        lateness = (now - last_time) / (_LATE_STEP_FACTOR * max(interval_seconds, _MIN_SPAN_SECONDS / 2))
        rate = (last_count - first_count) / (last_time - first_time) / max(1.0, lateness)
        return TrainingRate(rate, rate * min(now - last_time, interval_seconds))


class RateEstimator:
    def __init__(self) -> None:
        self._members: dict[int, _StepCounter] = {}  # Of the members with a session.

    def add_summary(self, time: float, ledger: LedgerSummary) -> TrainingRate | None:
        """Return None until most of the live members, by count and by update size, have submitted twice."""
        numbers = {session.member_number for session in ledger.sessions}
        self._members = {number: self._members.get(number) or _StepCounter() for number in numbers}
        if not numbers:
            return TrainingRate(0.0, 0.0)
        rates, step_size, unmeasured_step_size = [], 0, 0
        for number, counter in self._members.items():
            counter.add_sample(time, ledger.members[number].record_count if number in ledger.members else 0)
            step_size += counter.last_step_size
            if rate := counter.estimate_rate(time):
                rates.append(rate)
            else:
                unmeasured_step_size += counter.last_step_size
        if (
            len(numbers) - len(rates) > _MAX_UNMEASURED_FRACTION * len(numbers)
            or unmeasured_step_size > _MAX_UNMEASURED_FRACTION * step_size
        ):
            return None
        return TrainingRate(*map(sum, zip(*rates, strict=True)))
