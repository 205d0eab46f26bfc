"""The open-loop schedule of the trainers of one process."""

import asyncio
import math
import time

_MAX_SLEEP_SECONDS = 0.5  # A change of the rate takes effect within this time.


class CycleClock:
    """Counts the task cycles of a trainer of mean speed, at a rate that may change."""

    def __init__(self, cycle_seconds: float) -> None:
        self.cycle_seconds = cycle_seconds
        self._start_time, self._start_position = time.monotonic(), 0.0

    def get_position(self) -> float:
        return self._start_position + (time.monotonic() - self._start_time) / self.cycle_seconds

    def set_cycle_seconds(self, cycle_seconds: float) -> None:
        self._start_time, self._start_position = time.monotonic(), self.get_position()
        self.cycle_seconds = cycle_seconds

    async def wait_until(self, position: float) -> None:
        while (seconds := (position - self.get_position()) * self.cycle_seconds) > 0:
            await asyncio.sleep(min(seconds, _MAX_SLEEP_SECONDS))


class TaskSchedule:
    """The positions on a CycleClock at which the tasks of one slot are due.

    A slot stands for many members, whose tasks would not be later because one of them has waited. So the
    positions are fixed, and a late slot catches up on one task. It skips any others, so that the slots are
    evenly spread again after an overload.
    """

    def __init__(self, clock: CycleClock, speed: float) -> None:
        self.clock = clock
        self._interval = 1 / speed
        self._due_position = clock.get_position() - self._interval  # The first task is due at once.

    def take_due_position(self) -> float:
        elapsed_count = math.floor((self.clock.get_position() - self._due_position) / self._interval)
        self._due_position += max(1, elapsed_count) * self._interval
        return self._due_position
