"""Asks members whose claims win nothing to slow down, while other claims are winning.

In a race for hot tags, thousands of members lose the same tags. Their claims are as costly as useful ones,
and only the answer shows which kind a claim was, so the gateways' queues cannot tell them apart.
"""

import math

from bodega.protocol.shard_messages import ClaimResult

_REQUEST_COST = 500  # In tags: the fixed work of a claim.
_LOSING_COST_PER_SECOND = 750_000.0  # Per process.
_ACTIVITY_SECONDS = 0.1  # Claims count as winning for this long after one has won a tag.
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 4.0


class ClaimBackoff:
    def __init__(self) -> None:
        self.backoff_count = 0
        self._win_time = -math.inf
        self._next_start_time = -math.inf  # When the losing claims so far are paid for.

    def record_result(self, result: ClaimResult, now: float) -> None:
        """Set `result.backoff_seconds`."""
        if result.offsets:
            self._win_time = now
        elif now - self._win_time <= _ACTIVITY_SECONDS:
            wait_seconds = min(max(0.0, self._next_start_time - now), _MAX_BACKOFF_SECONDS)
            self._next_start_time = (
                now + wait_seconds + (_REQUEST_COST + len(result.states)) / _LOSING_COST_PER_SECOND
            )
            if wait_seconds >= _MIN_BACKOFF_SECONDS:
                result.backoff_seconds = wait_seconds
                self.backoff_count += 1
