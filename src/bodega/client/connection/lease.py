"""Lease renewal. The client's event loop and its renewal process both run `renew_lease`.

This module must not import NumPy, so that the renewal process starts quickly and stays small.
"""

import asyncio
import contextlib
import math
import mmap
from collections.abc import Callable

from bodega.protocol.errors import BodegaError, NoProgressError, OutcomeUnknownError
from bodega.protocol.ledger_messages import MAX_CLOCK_DRIFT, Lease, RenewSession
from bodega.protocol.model.backlog_reports import BacklogReport
from bodega.protocol.timeouts import ELECTION_TIMEOUT_SECONDS
from bodega.protocol.versions import RELEASE
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS, compute_batch_delay
from bodega.transport.router import Router

LEASE_STATE_BYTES = 64

# Fractions of the lease. The renewal process waits longer, so it renews only if the event loop did not.
EVENT_LOOP_RENEWAL_FRACTION = 0.2
PROCESS_RENEWAL_FRACTION = 0.3
_RETRY_FRACTION = 0.03
# Unanswered attempts are repeated after half of the time for which the renewal is overdue beyond an election,
# up to this. At _RETRY_FRACTION alone, 4,000 members keep a leader overloaded for ever
# (journal/eight-billion.md).
_MAX_RETRY_FRACTION = 0.115
_SLACK_FRACTION = 1 / 30  # Of a renewal that is on time. A gateway holds it for at most half of that.
_BATCH_LEAD_SECONDS = 0.2  # From a renewal to the end of its batch interval: the time for the member's link.
_MAX_POSTPONEMENT_SECONDS = 0.1  # Without it, a timer's error would advance a renewal by a whole interval.
_MIN_ATTEMPT_SECONDS = 0.3  # A renewal waits for the ledger's next tick.
_MAX_LEDGER_MS_PER_SECOND = 1000 * (1 + MAX_CLOCK_DRIFT)

_SESSION_ID, _LEASE_SECONDS, _PROGRESS, _CONFIRMED_SEND_TIME, _LACKS_PROGRESS, _LEDGER_OFFSET_MS = range(6)
_PROGRESS_TIMEOUT_SECONDS = 6


class LeaseState:
    """One session's lease, as aligned doubles in a buffer that two processes may share."""

    def __init__(self, get_time: Callable[[], float], buffer: mmap.mmap | None = None) -> None:
        self.get_time = get_time
        view = memoryview(bytearray(LEASE_STATE_BYTES) if buffer is None else buffer)
        self._fields = view[:LEASE_STATE_BYTES].cast("d")
        self._own_send_time = -math.inf  # Of the newest request whose reply this process has received.

    def start_lease(self, lease: Lease, send_time: float) -> None:
        self._fields[_LEDGER_OFFSET_MS] = lease.ledger_time_ms - send_time * _MAX_LEDGER_MS_PER_SECOND
        self._fields[_CONFIRMED_SEND_TIME] = self._own_send_time = send_time
        self._fields[_LEASE_SECONDS] = lease.lease_seconds
        self.adopt_progress_timeout(lease)
        self._fields[_SESSION_ID] = lease.session_id

    @property
    def session_id(self) -> int:
        """0 until the session is open."""
        return int(self._fields[_SESSION_ID])

    @property
    def lease_seconds(self) -> float:
        return self._fields[_LEASE_SECONDS]

    @property
    def progress_timeout_seconds(self) -> float:
        return self._fields[_PROGRESS_TIMEOUT_SECONDS]

    def adopt_progress_timeout(self, lease: Lease) -> None:
        self._fields[_PROGRESS_TIMEOUT_SECONDS] = lease.progress_timeout_seconds

    @property
    def progress(self) -> int:
        return int(self._fields[_PROGRESS])

    @property
    def age_seconds(self) -> float:
        """An upper bound of the time since the last confirmed lease began."""
        return self.get_time() - self._fields[_CONFIRMED_SEND_TIME]

    @property
    def reply_age_seconds(self) -> float:
        """An upper bound of the age of the newest reply that this process has received."""
        return self.get_time() - self._own_send_time

    @property
    def has_current_reply(self) -> bool:
        """False if only the other process has renewed lately, so that this one has missed a directive."""
        return (
            self._own_send_time >= self._fields[_CONFIRMED_SEND_TIME]
            or self.reply_age_seconds < PROCESS_RENEWAL_FRACTION * self.lease_seconds
        )

    @property
    def lacks_progress(self) -> bool:
        """Whether the ledger refused the last answered renewal for lack of progress."""
        return bool(self._fields[_LACKS_PROGRESS])

    def record_lack_of_progress(self) -> None:
        self._fields[_LACKS_PROGRESS] = 1

    def report_progress(self) -> None:
        self._fields[_PROGRESS] += 1

    def bound_ledger_time_ms(self, local_time: float) -> int:
        """Return the `RenewSession.send_time_ms` of a request that is sent at `local_time`, which is now."""
        return math.ceil(self._fields[_LEDGER_OFFSET_MS] + local_time * _MAX_LEDGER_MS_PER_SECOND)

    def confirm_renewal(self, send_time: float, send_time_ms: int, ledger_time_ms: int) -> None:
        """`send_time_ms` is the request's bound of ledger time, and `ledger_time_ms` is from its reply."""
        if ledger_time_ms > self.bound_ledger_time_ms(self.get_time()):
            # The local clock has stood still, or has drifted by more than MAX_CLOCK_DRIFT.
            previous_offset_ms, previous_start_time = math.inf, -math.inf
        else:
            previous_offset_ms = self._fields[_LEDGER_OFFSET_MS]
            previous_start_time = self._fields[_CONFIRMED_SEND_TIME]
        # Each reply bounds the ledger's clock from then on, so the tightest bound is kept: that of a delayed
        # request is too high by its delay. A race between the two processes stores either valid bound.
        offset_ms = ledger_time_ms - send_time * _MAX_LEDGER_MS_PER_SECOND
        self._fields[_LEDGER_OFFSET_MS] = min(previous_offset_ms, offset_ms)
        # The ledger has backdated the lease to `send_time_ms`. A delayed request cannot be told from a wrong
        # bound, so the difference is subtracted in both cases.
        start_time = send_time - max(0, ledger_time_ms - send_time_ms) / 1000
        # A race between the two processes can only store the earlier time, which shortens the lease.
        self._fields[_CONFIRMED_SEND_TIME] = max(previous_start_time, start_time)
        self._fields[_LACKS_PROGRESS] = 0
        self._own_send_time = max(self._own_send_time, send_time)


def _align_renewal_delay(delay_seconds: float, unix_time: float) -> float:
    """Move a renewal to shortly before the end of a batch interval, when the gateway forwards it anyway.

    The renewals of all members then reach a gateway together and share its wake-ups (journal/idle-cost.md).
    """
    min_delay_seconds = delay_seconds + _MAX_POSTPONEMENT_SECONDS - BATCH_INTERVAL_SECONDS
    return min_delay_seconds + compute_batch_delay(unix_time + min_delay_seconds + _BATCH_LEAD_SECONDS)


async def renew_lease(
    router: Router,
    lease: LeaseState,
    renewal_fraction: float,
    prepare_renewal: Callable[[], bool],
    on_change: Callable[[], None],
    observe_reply: Callable[[Lease], None] = lambda _: None,
    describe_backlog: Callable[[], BacklogReport | None] = lambda: None,
    needs_replies: bool = False,
) -> BodegaError:
    """Renew until the ledger refuses permanently, and return that refusal.

    A renewal is due at `renewal_fraction` of the lease, and is skipped if `prepare_renewal` returns
    False. Unanswered attempts overlap instead of timing out early, so that neither a lost message nor a
    slow ledger costs the lease. `on_change` is called whenever the deadline may have moved. With
    `needs_replies`, the other process's renewals do not postpone this one's.
    """
    loop = asyncio.get_running_loop()
    lease_seconds = lease.lease_seconds
    is_batched = _SLACK_FRACTION * lease_seconds >= 2 * BATCH_INTERVAL_SECONDS
    refusal: asyncio.Future[BodegaError] = loop.create_future()

    async def attempt_renewal(slack_seconds: float) -> None:
        send_time = lease.get_time()
        send_time_ms = lease.bound_ledger_time_ms(send_time)
        request = RenewSession(lease.session_id, lease.progress, send_time_ms, RELEASE, describe_backlog())
        try:
            with contextlib.suppress(OutcomeUnknownError):
                reply = await router.call_leader(request, lease_seconds, slack_seconds=slack_seconds)
                observe_reply(reply)
                if reply.topology_version and reply.topology_version > router.topology.version:
                    router.schedule_topology_refresh()
                lease.adopt_progress_timeout(reply)
                lease.confirm_renewal(send_time, send_time_ms, reply.ledger_time_ms)
                on_change()
        except NoProgressError:
            lease.record_lack_of_progress()  # The session lasts until the ledger reports its expiry.
        except BodegaError as error:
            if not refusal.done():
                refusal.set_result(error)

    async with asyncio.TaskGroup() as attempts:
        running_attempts: dict[asyncio.Task[None], float] = {}  # With their start times.
        while not refusal.done():
            age_seconds = max(lease.age_seconds, lease.reply_age_seconds if needs_replies else 0.0)
            delay_seconds = renewal_fraction * lease_seconds - age_seconds
            if is_batched:
                delay_seconds = _align_renewal_delay(delay_seconds, router.runtime.get_unix_time())
            if delay_seconds < 0.001:
                is_on_time = -delay_seconds < _RETRY_FRACTION * lease_seconds
                slack_seconds = _SLACK_FRACTION * lease_seconds if is_on_time else 0.0
                late_seconds = -delay_seconds - ELECTION_TIMEOUT_SECONDS
                backoff_seconds = min(late_seconds / 2, _MAX_RETRY_FRACTION * lease_seconds)
                delay_seconds = _RETRY_FRACTION * lease_seconds + slack_seconds / 2
                running_attempts = {a: time for a, time in running_attempts.items() if not a.done()}
                last_start_time = max(running_attempts.values(), default=-math.inf)
                if prepare_renewal() and loop.time() - last_start_time >= backoff_seconds:
                    for attempt, start_time in list(running_attempts.items())[1:]:
                        if loop.time() - start_time >= _MIN_ATTEMPT_SECONDS:
                            attempt.cancel()  # Only the oldest and the newest are of use.
                    running_attempts[attempts.create_task(attempt_renewal(slack_seconds))] = loop.time()
            await asyncio.wait([refusal], timeout=delay_seconds)
            on_change()  # The other process may have renewed.
        for attempt in running_attempts:
            attempt.cancel()
    return refusal.result()
