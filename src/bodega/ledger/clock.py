"""Converts a leader's elapsed time into advances of ledger time. Running slow never shortens a lease."""

from bodega.ledger.settings import LedgerSettings

# One tick advances time by at most this much of a lease, so a stalled or paused leader expires nobody.
_MAX_TICK_ADVANCE_LEASE_FRACTION = 0.1


class LedgerClock:
    def __init__(self, settings: LedgerSettings, lease_seconds: float, start_time: float) -> None:
        self.last_tick_time = start_time
        self._max_advance_seconds = max(
            2 * settings.tick_seconds, _MAX_TICK_ADVANCE_LEASE_FRACTION * lease_seconds
        )
        self._pending_ms = 0.0  # Rounding each tick would let ledger time drift ahead.

    def take_elapsed_ms(self, now: float) -> int:
        elapsed_seconds = now - self.last_tick_time
        self.last_tick_time = now
        self._pending_ms += 1000 * min(elapsed_seconds, self._max_advance_seconds)
        elapsed_ms = int(self._pending_ms)
        self._pending_ms -= elapsed_ms
        return elapsed_ms
