"""Bounds the rate at which one member repeats its failed calls to shards.

A change of leaders under load fails many calls of every member. If each were repeated several times a
second, the repetitions alone would keep the gateways saturated (journal/overload.md).
"""

import contextlib
from collections.abc import Iterator

from bodega.protocol.timeouts import FAILOVER_SECONDS

# A call with slack waits this long for each failing call of the member, within these limits.
_SLACK_SECONDS_PER_CALL = 1.0
_FIRST_SLACK_DELAY_SECONDS, _MAX_SLACK_DELAY_SECONDS = 5.0, 30.0
# Other calls wait only for the member's further calls, and only once a failover would have ended.
_URGENT_SECONDS_PER_CALL = 0.5
_URGENT_DELAY_FRACTION, _MAX_URGENT_DELAY_SECONDS = 0.25, 5.0


class RetryBudget:
    def __init__(self) -> None:
        self._failing_call_count = 0

    @contextlib.contextmanager
    def count_failing_call(self) -> Iterator[None]:
        self._failing_call_count += 1
        try:
            yield
        finally:
            self._failing_call_count -= 1

    def compute_max_delay(self, call_age_seconds: float, has_slack: bool) -> float:
        """Return the most that a call inside `count_failing_call` waits before its next attempt."""
        if has_slack:
            max_seconds = min(max(_FIRST_SLACK_DELAY_SECONDS, call_age_seconds), _MAX_SLACK_DELAY_SECONDS)
            return min(_SLACK_SECONDS_PER_CALL * self._failing_call_count, max_seconds)
        max_seconds = min(
            _URGENT_DELAY_FRACTION * (call_age_seconds - FAILOVER_SECONDS), _MAX_URGENT_DELAY_SECONDS
        )
        return max(0.0, min(_URGENT_SECONDS_PER_CALL * (self._failing_call_count - 1), max_seconds))
