"""Converts a leader's elapsed time into advances of ledger time. Running slow never shortens a lease.

A member's silence counts only while the servers could have heard it. So the clock stands still while no
gateway reaches the leader, and while overdue renewals keep arriving, since more are queued behind them.
"""

from collections.abc import Callable

from bodega.ledger.settings import LedgerSettings

# One tick advances time by at most this much of a lease, so a stalled or paused leader expires nobody.
_MAX_TICK_ADVANCE_LEASE_FRACTION = 0.1
_GATEWAY_SILENCE_SECONDS = 2.0  # A gateway polls each registry at least once per second.
_OVERDUE_LEASE_FRACTION = 0.5  # Clients renew at 0.2 or 0.3.
_PAUSE_PER_MEMBER_LEASE_FRACTION = 1 / 300
_MAX_PAUSE_LEASE_FRACTION = 0.2  # After the last overdue renewal.


class LedgerClock:
    def __init__(
        self, settings: LedgerSettings, get_lease_seconds: Callable[[], float], start_time: float
    ) -> None:
        self.last_tick_time = start_time
        self._tick_seconds = settings.tick_seconds
        self._get_lease_seconds = get_lease_seconds  # No renewal gets a shorter lease.
        self._pause_end_time = start_time
        self._last_overdue_member: int | None = None
        self._pending_ms = 0.0  # Rounding each tick would let ledger time drift ahead.

    def record_renewal(self, member_number: int, lease_fraction: float, now: float) -> None:
        """A member never counts twice in a row, so its many sessions cannot stop the clock.

        `lease_fraction` is the part of the lease that the renewal restored. A session thus counts again only
        after ledger time has advanced.
        """
        if lease_fraction > _OVERDUE_LEASE_FRACTION and member_number != self._last_overdue_member:
            self._last_overdue_member = member_number
            self._pause_end_time = min(
                max(now, self._pause_end_time) + _PAUSE_PER_MEMBER_LEASE_FRACTION * self._get_lease_seconds(),
                now + _MAX_PAUSE_LEASE_FRACTION * self._get_lease_seconds(),
            )

    def take_elapsed_ms(self, now: float, gateway_poll_time: float) -> int:
        end_time = min(now, gateway_poll_time + _GATEWAY_SILENCE_SECONDS)
        elapsed_seconds = max(0.0, end_time - max(self.last_tick_time, self._pause_end_time))
        self.last_tick_time = now
        max_advance_seconds = max(
            2 * self._tick_seconds, _MAX_TICK_ADVANCE_LEASE_FRACTION * self._get_lease_seconds()
        )
        self._pending_ms += 1000 * min(elapsed_seconds, max_advance_seconds)
        elapsed_ms = int(self._pending_ms)
        self._pending_ms -= elapsed_ms
        return elapsed_ms
