"""Converts a leader's elapsed time into advances of ledger time. Running slow never shortens a lease."""

import math

from bodega.ledger.settings import LedgerSettings

_MAX_RECONNECTION_GAP_SECONDS = 10.0


class LedgerClock:
    def __init__(self, settings: LedgerSettings, lease_seconds: float, start_time: float) -> None:
        self.last_tick_time = start_time
        self._settings = settings
        self._max_advance_seconds = max(
            2 * settings.tick_seconds, settings.max_tick_advance_lease_fraction * lease_seconds
        )
        self._pending_ms = 0.0  # Rounding each tick would let ledger time drift ahead. Negative while held.
        self._hold_budget_seconds = settings.max_hold_seconds
        self._reconnection_deadline = -math.inf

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

    def excuse_reconnection(self, seconds: float, connection_count: int, session_count: int) -> None:
        """Leave out `seconds` of bulk connecting, within the budget, if sessions are waiting to reconnect.

        A hold starts only if most sessions have no connection. Fewer are more likely dead, and members
        that join meanwhile must not delay their takeover.
        """
        is_continued = self.last_tick_time < self._reconnection_deadline
        if connection_count >= (session_count if is_continued else session_count / 2):
            return
        self._reconnection_deadline = self.last_tick_time + _MAX_RECONNECTION_GAP_SECONDS
        seconds = min(seconds, self._hold_budget_seconds)
        self._hold_budget_seconds -= seconds
        self._pending_ms -= 1000 * seconds
