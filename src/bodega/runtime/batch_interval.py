"""The batch interval that all servers share (journal/batch-interval.md).

A wake-up with cold caches costs a server several times as much as the small request that caused it. So work
that is not urgent waits for the next multiple of the interval on the wall clock, and the requests of all
gateways reach a process together. Clocks that disagree cost only a part of that gain.
"""

BATCH_INTERVAL_SECONDS = 0.5
# For claims that can wait longer. In a crowd a shard gets one claim per short interval, and each round of
# replication costs three syncs, so only this interval lets claims share a round.
LONG_BATCH_INTERVAL_SECONDS = 4 * BATCH_INTERVAL_SECONDS
_TIMER_ERROR_SECONDS = 0.002  # A timer that fires this early must not be set for the same instant again.


def compute_batch_delay(unix_time: float, interval_seconds: float = BATCH_INTERVAL_SECONDS) -> float:
    """Return the seconds from `unix_time` to the next multiple of `interval_seconds`."""
    return interval_seconds - (unix_time + _TIMER_ERROR_SECONDS) % interval_seconds + _TIMER_ERROR_SECONDS
