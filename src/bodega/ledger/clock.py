"""Converts a leader's elapsed time into advances of ledger time. Running slow never shortens a lease."""

from bodega.ledger.settings import LedgerSettings


class LedgerClock:
    def __init__(self, settings: LedgerSettings, lease_seconds: float, start_time: float) -> None:
        self.last_tick_time = start_time
        self._settings = settings
        self._max_advance_seconds = max(
            2 * settings.tick_seconds, settings.max_tick_advance_lease_fraction * lease_seconds
        )
        self._pending_ms = 0.0  # Rounding each tick would let ledger time drift ahead. Negative while held.
        self._hold_budget_seconds = settings.max_hold_seconds

    def take_elapsed_ms(self, now: float) -> int:
        settings, elapsed_seconds = self._settings, now - self.last_tick_time
        self.last_tick_time = now
        self._pending_ms += 1000 * min(elapsed_seconds, self._max_advance_seconds)
        elapsed_ms = max(0, int(self._pending_ms))
        self._pending_ms -= elapsed_ms
        self._hold_budget_seconds = min(
            settings.max_hold_seconds, self._hold_budget_seconds + settings.hold_fraction * elapsed_ms / 1000
        )
        return elapsed_ms

    def hold_time(self, seconds: float) -> None:
        """Leave out the next `seconds`, as far as the budget allows."""
        seconds = min(seconds, self._hold_budget_seconds)
        self._hold_budget_seconds -= seconds
        self._pending_ms -= 1000 * seconds
