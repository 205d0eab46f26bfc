"""Holds members' requests that have slack until the common batch interval ends."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from bodega.runtime.batch_interval import compute_batch_delay

CallT = TypeVar("CallT")

_MAX_SLACK_FRACTION = 0.5  # The rest is left for the queues, the work and the member's link.


class RequestBatcher(Generic[CallT]):
    """One timer releases all held calls, in the order of their arrival."""

    def __init__(self, get_unix_time: Callable[[], float], release_call: Callable[[CallT], None]) -> None:
        self._get_unix_time = get_unix_time
        self._release_call = release_call
        self._loop = asyncio.get_running_loop()
        self._calls: list[CallT] = []
        self._release_time = 0.0  # Of `_calls`.

    def hold_call(self, call: CallT, slack_seconds: float) -> float | None:
        """Return the loop time at which `call` will be released, or None if it cannot wait that long."""
        if not slack_seconds:
            return None
        now = self._loop.time()
        if not self._calls:
            self._release_time = now + compute_batch_delay(self._get_unix_time())
        if self._release_time - now > _MAX_SLACK_FRACTION * slack_seconds:
            return None
        if not self._calls:
            self._loop.call_at(self._release_time, self._release_calls)
        self._calls.append(call)
        return self._release_time

    def _release_calls(self) -> None:
        calls, self._calls = self._calls, []
        for call in calls:
            self._release_call(call)
