"""Converts a leader's elapsed time into advances of ledger time. Running slow never shortens a lease.

A member's silence counts only while the servers could have heard it. So the clock stands still while no
gateway reaches the leader. While overdue renewals keep arriving, more are queued behind them, so the clock
stops at the next deadline of a lease. Overdue renewals at any other time delay nothing.
"""

from collections.abc import Callable

from bodega.ledger.settings import LedgerSettings

# One tick advances time by at most this much of a lease, so a stalled or paused leader expires nobody.
_MAX_TICK_ADVANCE_LEASE_FRACTION = 0.1
_GATEWAY_SILENCE_SECONDS = 2.0  # A gateway polls each replica of the ledger at least once per second.
# Clients renew at 0.2 or 0.3, so when the first lease in a queue ends, every other one is past 0.7.
_OVERDUE_LEASE_FRACTION = 2 / 3
# Expiries are deferred this long after the last overdue renewal. A burst of them earns more than the minimum.
_MIN_DEFERRAL_LEASE_FRACTION, _MAX_DEFERRAL_LEASE_FRACTION = 0.05, 0.2
_DEFERRAL_PER_RENEWAL_LEASE_FRACTION = 1 / 300


class LedgerClock:
    def __init__(
        self, settings: LedgerSettings, get_lease_seconds: Callable[[], float], start_time: float
    ) -> None:
        self.last_tick_time = start_time
        self._tick_seconds = settings.tick_seconds
        self._get_lease_seconds = get_lease_seconds  # No renewal gets a shorter lease.
        self._deferral_end_time = start_time
        self._last_overdue_member: int | None = None
        self._pending_ms = 0.0  # Rounding each tick would let ledger time drift ahead.

    def record_renewal(self, member_number: int, lease_fraction: float, now: float) -> None:
        """A member never counts twice in a row, so its many sessions cannot stop the clock.

        `lease_fraction` is the part of the lease that the renewal restored. A session thus counts again only
        after ledger time has advanced.
        """
        if lease_fraction > _OVERDUE_LEASE_FRACTION and member_number != self._last_overdue_member:
            self._last_overdue_member = member_number
            self.defer_expiries(now)

    def defer_expiries(self, now: float) -> None:
        lease_seconds = self._get_lease_seconds()
        fraction = (self._deferral_end_time - now) / lease_seconds + _DEFERRAL_PER_RENEWAL_LEASE_FRACTION
        fraction = min(max(_MIN_DEFERRAL_LEASE_FRACTION, fraction), _MAX_DEFERRAL_LEASE_FRACTION)
        self._deferral_end_time = now + fraction * lease_seconds

    def take_elapsed_ms(
        self, now: float, gateway_poll_time: float, get_remaining_ms: Callable[[], int]
    ) -> int:
        """`get_remaining_ms` returns the largest advance that ends no lease."""
        end_time = min(now, gateway_poll_time + _GATEWAY_SILENCE_SECONDS)
        elapsed_seconds = max(0.0, end_time - self.last_tick_time)
        self.last_tick_time = now
        max_advance_seconds = max(
            2 * self._tick_seconds, _MAX_TICK_ADVANCE_LEASE_FRACTION * self._get_lease_seconds()
        )
        self._pending_ms += 1000 * min(elapsed_seconds, max_advance_seconds)
        elapsed_ms = int(self._pending_ms)
        self._pending_ms -= elapsed_ms
        return min(elapsed_ms, max(0, get_remaining_ms())) if now < self._deferral_end_time else elapsed_ms
