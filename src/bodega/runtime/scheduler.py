"""Decides when a process does bulk work. Consensus, renewals, the feed and claims never wait here.

Priority alone cannot protect a claim: it needs several iterations of the event loops of a gateway and three
replicas, and each is as long as the other work in it. So bulk work starts in steps, a bounded number of
bytes per iteration, fairly among members. While claims arrive, the steps are also limited to a rate that
follows the measured delay of the event loop and of the claims (journal/overload.md).
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Hashable, Iterable
from typing import TypeAlias

from bodega.runtime.fair_queue import FairQueue

Step: TypeAlias = Callable[[], None]

_BYTES_PER_ITERATION = 2**18
_MIN_BYTES_PER_SECOND = 2.0**21
_INITIAL_BYTES_PER_SECOND = 2.0**24
_MIN_PAUSE_SECONDS = 0.001  # The resolution of timers.
_PROBE_INTERVAL_SECONDS = 0.01
_RATE_GAIN = 0.05  # The relative increase of the rate after a probe without any delay.
_MAX_RELATIVE_EXCESS = 4.0  # One long pause of the process must not stop the bulk work.
_SUSTAINED_EXCESS_FACTOR = 3  # Probes are rare while the loop is far behind, so each then counts more.
# The target for the loop's mean delay when hardly any active member has bulk work, and when all have.
_MIN_DELAY_SECONDS, _MAX_DELAY_SECONDS = 0.0015, 0.012
_DELAY_EXPONENT = 4  # Of the fraction of members with bulk work. While half have, the others are protected.
# A claim may take longer than without bulk work by this many target delays, and by this fraction.
_DELAYS_PER_CLAIM, _CLAIM_SLOWDOWN = 2, 0.2
_RECENT_CLAIM_WEIGHT, _QUIET_CLAIM_COUNT = 0.1, 500  # Of the two moving averages of a claim's duration.
_ACTIVITY_SECONDS = 3.0  # Above the interval of PROGRESS frames, at which waiting members are recorded.


class _RecentMembers:
    """The members that were added within the last one or two periods of _ACTIVITY_SECONDS."""

    def __init__(self) -> None:
        self._members: set[Hashable] = set()
        self._previous_members: set[Hashable] = set()
        self._end_time = -math.inf

    def __contains__(self, member: Hashable) -> bool:
        return member in self._members or member in self._previous_members

    def add_members(self, members: Iterable[Hashable], now: float) -> None:
        if now >= self._end_time:
            self._start_period(now)
        self._members.update(members)

    def count_members(self, now: float) -> int:
        if now >= self._end_time:
            self._start_period(now)
        return max(len(self._members), len(self._previous_members))

    def _start_period(self, now: float) -> None:
        self._previous_members = self._members if now < self._end_time + _ACTIVITY_SECONDS else set()
        self._members, self._end_time = set(), now + _ACTIVITY_SECONDS


class Scheduler:
    """One per process."""

    def __init__(self) -> None:
        self.bytes_per_second = _INITIAL_BYTES_PER_SECOND  # Applies only while claims arrive.
        self._queue: FairQueue[Step] = FairQueue(_BYTES_PER_ITERATION, self._start_step)
        self._started_steps: dict[Step, None] = {}  # They use the queue's capacity until their pause ends.
        self._claim_time = -math.inf
        self._recent_claim_seconds = self._quiet_claim_seconds = 0.0
        self._quiet_claim_count = 0
        self._bystanders = _RecentMembers()  # Members with urgent claims and no bulk work.
        self._bulk_members = _RecentMembers()
        self._resume_time = -math.inf  # When the rate allows the next step.
        self._has_recent_steps = self._was_rate_limited = False  # Since the last probe.
        self._is_probing = self._was_far_late = False

    def record_claim(self, member_number: int, is_urgent: bool) -> None:
        """A renewal counts as a claim that is not urgent."""
        self._claim_time = asyncio.get_running_loop().time()
        if is_urgent and member_number not in self._bulk_members:
            self._bystanders.add_members((member_number,), self._claim_time)

    def record_claim_duration(self, seconds: float) -> None:
        """Unlike the loop's delay, this includes the disk and the followers."""
        self._recent_claim_seconds += _RECENT_CLAIM_WEIGHT * (seconds - self._recent_claim_seconds)
        if not self._is_probing:
            self._quiet_claim_count = min(self._quiet_claim_count + 1, _QUIET_CLAIM_COUNT)
            self._quiet_claim_seconds += (seconds - self._quiet_claim_seconds) / self._quiet_claim_count

    def record_bulk_members(self, members: Iterable[Hashable]) -> None:
        """Call this at least every few seconds for the members whose bulk work waits in other queues."""
        self._bulk_members.add_members(members, asyncio.get_running_loop().time())

    def count_bulk_members(self) -> int:
        """Return how many members have had bulk work here in the last few seconds."""
        return self._bulk_members.count_members(asyncio.get_running_loop().time())

    async def wait_for_step(self, byte_count: int, member: Hashable = 0, is_urgent: bool = False) -> None:
        """Call this before a few milliseconds of work on `byte_count` bytes."""
        started = asyncio.Event()
        self.add_step(started.set, byte_count, member, is_urgent)
        try:
            await started.wait()
        except asyncio.CancelledError:
            self.cancel_step(started.set)
            raise

    async def wait_for_maintenance_step(self, byte_count: int, timeout_seconds: float) -> None:
        """Flushes and merges overtake members' bulk work. Claims cause them too, hence the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self.wait_for_step(byte_count, member=None, is_urgent=True)

    def add_step(self, step: Step, byte_count: int, member: Hashable = 0, is_urgent: bool = False) -> None:
        """Call `step` now or later."""
        self.record_bulk_members((member,))
        self._queue.add_item(step, member, byte_count, is_urgent)

    def cancel_step(self, step: Step) -> None:
        """Remove `step` from the queue. One that has started still counts toward the rate."""
        if step not in self._started_steps:
            self._queue.remove_item(step)

    def get_metrics(self) -> dict[str, float]:
        return {"bulk_bytes_per_second": self.bytes_per_second, "bulk_queued_bytes": self._queue.queued_cost}

    def _start_step(self, step: Step) -> None:
        self._started_steps[step] = None
        self._has_recent_steps = True
        if len(self._started_steps) == 1:
            loop = asyncio.get_running_loop()
            # A late timer is made up for, but an idle period earns no burst.
            self._resume_time = max(self._resume_time, loop.time() - _PROBE_INTERVAL_SECONDS)
            loop.call_soon(self._pause_steps, loop)
        step()

    def _pause_steps(self, loop: asyncio.AbstractEventLoop) -> None:
        now = loop.time()
        if now - self._claim_time < _ACTIVITY_SECONDS:
            self._resume_time += self._queue.running_cost / self.bytes_per_second
        if self._resume_time - now >= _MIN_PAUSE_SECONDS:
            self._was_rate_limited = True
            loop.call_at(self._resume_time, self._resume_steps)
        else:
            self._resume_steps()
        if not self._is_probing:
            self._schedule_probe(loop)

    def _resume_steps(self) -> None:
        steps, self._started_steps = self._started_steps, {}
        for step in steps:
            self._queue.remove_item(step)

    def _schedule_probe(self, loop: asyncio.AbstractEventLoop) -> None:
        now = loop.time()
        self._is_probing = self._has_recent_steps and now - self._claim_time < _ACTIVITY_SECONDS
        self._has_recent_steps = bool(self._started_steps)
        if self._is_probing:
            loop.call_later(_PROBE_INTERVAL_SECONDS, self._adjust_rate, loop, now + _PROBE_INTERVAL_SECONDS)

    def _adjust_rate(self, loop: asyncio.AbstractEventLoop, due_time: float) -> None:
        """A timer is as late as a claim that arrived at its `due_time` would be."""
        now = loop.time()
        bulk_count = self._bulk_members.count_members(now)
        bystander_count = self._bystanders.count_members(now)
        weight = (bulk_count / max(1, bulk_count + bystander_count)) ** _DELAY_EXPONENT
        target_seconds = _MIN_DELAY_SECONDS + (_MAX_DELAY_SECONDS - _MIN_DELAY_SECONDS) * weight
        ratio = (now - due_time) / target_seconds
        if self._quiet_claim_count == _QUIET_CLAIM_COUNT and 2 * bystander_count >= bulk_count:
            tolerance_seconds = (
                _DELAYS_PER_CLAIM * target_seconds + _CLAIM_SLOWDOWN * self._quiet_claim_seconds
            )
            added_seconds = self._recent_claim_seconds - self._quiet_claim_seconds
            ratio = max(ratio, added_seconds / tolerance_seconds)
        excess = min(
            ratio - 1, _MAX_RELATIVE_EXCESS * (_SUSTAINED_EXCESS_FACTOR if self._was_far_late else 1)
        )
        self._was_far_late = excess >= _MAX_RELATIVE_EXCESS
        if excess > 0 or self._was_rate_limited:
            rate = self.bytes_per_second * math.exp(-_RATE_GAIN * excess)
            self.bytes_per_second = max(rate, _MIN_BYTES_PER_SECOND)
        self._was_rate_limited = self._resume_time > now
        self._schedule_probe(loop)
