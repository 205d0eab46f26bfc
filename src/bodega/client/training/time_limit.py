"""Sizes tasks by time (journal/batch-queues.md)."""

import contextlib
import math
import numbers
from collections.abc import Callable, Iterator

from bodega.protocol.errors import InputError

# A task is planned for this part of its limit, so that it usually finishes its learning rate schedule.
_PLANNED_FRACTION = 0.9


def check_max_seconds(max_seconds: object) -> None:
    if max_seconds is not None and not (
        isinstance(max_seconds, numbers.Real) and 0 < float(max_seconds) < math.inf
    ):
        raise InputError(f"{max_seconds=} must be a positive finite number, or None for no limit")


class TimeLimit:
    """Measures one task from the end of its model's download to the start of its submission.

    Waits for the service do not count, since a server could otherwise shorten this task and the later ones.
    """

    def __init__(self, max_seconds: float | None, get_time: Callable[[], float]) -> None:
        self._max_seconds = max_seconds
        self._get_time = get_time
        self._start_time = get_time()
        self._records_per_second = 0.0
        self._wait_count = 0
        self._wait_start_time = 0.0

    @property
    def is_exceeded(self) -> bool:
        return self._max_seconds is not None and self._read_clock() - self._start_time >= self._max_seconds

    @contextlib.contextmanager
    def exclude_wait(self) -> Iterator[None]:
        self._wait_start_time = self._read_clock()
        self._wait_count += 1
        try:
            yield
        finally:
            if self._wait_count == 1:
                self._start_time += self._get_time() - self._wait_start_time
            self._wait_count -= 1

    def _read_clock(self) -> float:
        return self._wait_start_time if self._wait_count else self._get_time()

    def record_start(self) -> None:
        self._start_time = self._read_clock()

    def record_end(self, record_count: int) -> None:
        if seconds := self._read_clock() - self._start_time:
            self._records_per_second = record_count / seconds

    def predict_record_count(self, max_seconds: float) -> int | None:
        """Return the size of a task of `max_seconds` at this task's rate, or None if that is unknown."""
        return math.ceil(_PLANNED_FRACTION * max_seconds * self._records_per_second) or None
