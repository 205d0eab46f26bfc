"""Estimates how fast the trainer takes records from the hot queue, which it does in chunks."""

import asyncio
import math


class Consumption:
    def __init__(self, window_seconds: float) -> None:
        self.recent_record_count = 0.0  # Consumed, decaying over `window_seconds`.
        self._window_seconds = window_seconds
        self._loop = asyncio.get_running_loop()
        self._chunk_record_count = 0  # Of the last take, which the trainer is working on.
        self._chunk_time = self._loop.time()
        # Sums over the earlier chunks, halved at each take. A chunk may last longer than the window.
        self._past_record_count = self._past_seconds = 0.0

    @property
    def seconds_per_record(self) -> float:
        """0 until the trainer has finished a chunk."""
        return self._past_seconds / max(1.0, self._past_record_count)

    def record_take(self, record_count: int) -> None:
        now = self._loop.time()
        elapsed_seconds = now - self._chunk_time
        decay = math.exp(-elapsed_seconds / self._window_seconds)
        self.recent_record_count = (self.recent_record_count + self._chunk_record_count) * decay
        if self._chunk_record_count:
            self._past_record_count = self._past_record_count / 2 + self._chunk_record_count
            self._past_seconds = self._past_seconds / 2 + elapsed_seconds
        self._chunk_record_count, self._chunk_time = record_count, now

    def record_return(self, record_count: int) -> None:
        """Returned records do not count as consumed."""
        unconsumed_count = min(self._chunk_record_count, record_count)
        self._chunk_record_count -= unconsumed_count
        self.recent_record_count = max(0.0, self.recent_record_count - record_count + unconsumed_count)

    def estimate_supply_seconds(self, queued_record_count: int) -> float:
        """Return how long the current chunk and `queued_record_count` more records will last."""
        seconds = (self._chunk_record_count + queued_record_count) * self.seconds_per_record
        return max(0.0, self._chunk_time + seconds - self._loop.time())
