"""Gives the client's event loop time between training steps that hold the GIL.

The loop releases the GIL at each system call, and may then lose it for a whole step. A takeover needs several
iterations and round trips, so without a pause it takes as many steps (P4).
"""

import asyncio
import time

_TICK_SECONDS = 0.25
_MIN_DELAY_SECONDS = 0.5  # Beside shorter steps, a takeover needs only seconds.
_PAUSE_FRACTION = 0.05
_MAX_PAUSE_SECONDS = 1.0


class LoopDelays:
    def __init__(self) -> None:
        self._tick_time: float | None = None
        self._delay_seconds = 0.0  # The longest since the last pause.

    async def run(self) -> None:
        try:
            while True:
                self._record_tick()
                await asyncio.sleep(_TICK_SECONDS)
        finally:
            self._tick_time = None

    def take_pause_seconds(self) -> float:
        """Return how long the trainer must sleep before its next step. Call this on the trainer's thread."""
        if self._tick_time is None:
            return 0.0
        if time.monotonic() - self._tick_time >= _MIN_DELAY_SECONDS:  # The loop has not run yet.
            self._record_tick()
        delay_seconds, self._delay_seconds = self._delay_seconds, 0.0
        if delay_seconds < _MIN_DELAY_SECONDS:
            return 0.0
        return min(_MAX_PAUSE_SECONDS, _PAUSE_FRACTION * delay_seconds)

    def pause_trainer(self) -> None:
        if seconds := self.take_pause_seconds():
            time.sleep(seconds)

    def _record_tick(self) -> None:
        previous_time, self._tick_time = self._tick_time, (now := time.monotonic())
        if previous_time is not None:
            self._delay_seconds = max(self._delay_seconds, now - previous_time)
