"""Holds members' requests that have slack until the common batch interval ends."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from bodega.runtime.batch_interval import (
    BATCH_INTERVAL_SECONDS,
    LONG_BATCH_INTERVAL_SECONDS,
    compute_batch_delay,
)

CallT = TypeVar("CallT")

_MAX_SLACK_FRACTION = 0.5  # The rest is left for the queues, the work and the member's link.


class RequestBatcher(Generic[CallT]):
    def __init__(self, get_unix_time: Callable[[], float], release_call: Callable[[CallT], None]) -> None:
        self._long_batch = _Batch(LONG_BATCH_INTERVAL_SECONDS, get_unix_time, release_call)
        self._short_batch = _Batch(BATCH_INTERVAL_SECONDS, get_unix_time, release_call)

    def hold_call(self, call: CallT, slack_seconds: float, is_claim: bool = False) -> float | None:
        """Return the loop time at which `call` will be released, or None if it cannot wait that long."""
        if not slack_seconds:
            return None
        max_seconds = _MAX_SLACK_FRACTION * slack_seconds
        if is_claim and (release_time := self._long_batch.add_call(call, max_seconds)):
            return release_time
        return self._short_batch.add_call(call, max_seconds)


class _Batch(Generic[CallT]):
    """One timer releases all held calls, in the order of their arrival."""

    def __init__(
        self,
        interval_seconds: float,
        get_unix_time: Callable[[], float],
        release_call: Callable[[CallT], None],
    ) -> None:
        self._interval_seconds = interval_seconds
        self._get_unix_time = get_unix_time
        self._release_call = release_call
        self._loop = asyncio.get_running_loop()
        self._calls: list[CallT] = []
        self._release_time = 0.0  # Of `_calls`.

    def add_call(self, call: CallT, max_delay_seconds: float) -> float | None:
        now = self._loop.time()
        if not self._calls:
            self._release_time = now + compute_batch_delay(self._get_unix_time(), self._interval_seconds)
        if self._release_time - now > max_delay_seconds:
            return None
        if not self._calls:
            self._loop.call_at(self._release_time, self._release_calls)
        self._calls.append(call)
        return self._release_time

    def _release_calls(self) -> None:
        calls, self._calls = self._calls, []
        for call in calls:
            self._release_call(call)
