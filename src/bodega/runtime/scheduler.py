"""Decides when a process does bulk work. Consensus, renewals, the feed and claims never wait here.

Priority alone cannot protect a claim: it needs several iterations of the event loops of a gateway and three
replicas, and each is as long as the other work in it. So bulk work starts in steps, a bounded number of
bytes per iteration, fairly among members. While claims arrive, the steps are also limited to a rate that
follows the measured delay of the event loop.
"""

import asyncio
import math
from collections.abc import Callable, Hashable
from typing import TypeAlias

from bodega.runtime.fair_queue import FairQueue

Step: TypeAlias = Callable[[], None]

_BYTES_PER_ITERATION = 2**18
_MIN_BYTES_PER_SECOND = 2.0**20
_INITIAL_BYTES_PER_SECOND = 2.0**24
_MIN_PAUSE_SECONDS = 0.001  # The resolution of timers.
_PROBE_INTERVAL_SECONDS = 0.01
_RATE_GAIN = 0.05  # The relative increase of the rate after a probe without any delay.
_MAX_RELATIVE_EXCESS = 4.0  # One long pause of the process must not stop the bulk work.
# The target for the loop's mean delay when hardly any active member has bulk work, and when all have.
_MIN_DELAY_SECONDS, _MAX_DELAY_SECONDS = 0.0015, 0.02
_ACTIVITY_SECONDS = 2.0


class _RecentMembers:
    """The members that were added within the last one or two periods of _ACTIVITY_SECONDS."""

    def __init__(self) -> None:
        self._members: set[Hashable] = set()
        self._previous_count = 0
        self._end_time = -math.inf

    def add_member(self, member: Hashable, now: float) -> None:
        if now >= self._end_time:
            self._start_period(now)
        self._members.add(member)

    def count_members(self, now: float) -> int:
        if now >= self._end_time:
            self._start_period(now)
        return max(len(self._members), self._previous_count)

    def _start_period(self, now: float) -> None:
        self._previous_count = len(self._members) if now < self._end_time + _ACTIVITY_SECONDS else 0
        self._members, self._end_time = set(), now + _ACTIVITY_SECONDS


class Scheduler:
    """One per process."""

    def __init__(self) -> None:
        self.bytes_per_second = _INITIAL_BYTES_PER_SECOND  # Applies only while claims arrive.
        self._queue: FairQueue[Step] = FairQueue(_BYTES_PER_ITERATION, self._start_step)
        self._started_steps: list[Step] = []  # They use the queue's capacity until their pause has ended.
        self._claiming_members = _RecentMembers()
        self._bulk_members = _RecentMembers()
        self._resume_time = -math.inf  # When the rate allows the next step.
        self._was_rate_limited = False  # Since the last probe.
        self._is_probing = False

    def record_claim(self, member_number: int) -> None:
        self._claiming_members.add_member(member_number, asyncio.get_running_loop().time())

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
            self._queue.remove_item(started.set)
            raise

    def add_step(self, step: Step, byte_count: int, member: Hashable = 0, is_urgent: bool = False) -> None:
        """Call `step` now or later."""
        self._bulk_members.add_member(member, asyncio.get_running_loop().time())
        self._queue.add_item(step, member, byte_count, is_urgent)

    def get_metrics(self) -> dict[str, float]:
        return {"bulk_bytes_per_second": self.bytes_per_second, "bulk_queued_bytes": self._queue.queued_cost}

    def _start_step(self, step: Step) -> None:
        self._started_steps.append(step)
        if len(self._started_steps) == 1:
            loop = asyncio.get_running_loop()
            # A late timer is made up for, but an idle period earns no burst.
            self._resume_time = max(self._resume_time, loop.time() - _PROBE_INTERVAL_SECONDS)
            loop.call_soon(self._pause_steps, loop)
        step()

    def _pause_steps(self, loop: asyncio.AbstractEventLoop) -> None:
        now = loop.time()
        if self._claiming_members.count_members(now):
            self._resume_time += self._queue.running_cost / self.bytes_per_second
        if self._resume_time - now >= _MIN_PAUSE_SECONDS:
            self._was_rate_limited = True
            loop.call_at(self._resume_time, self._resume_steps)
        else:
            self._resume_steps()
        if not self._is_probing:
            self._schedule_probe(loop)

    def _resume_steps(self) -> None:
        steps, self._started_steps = self._started_steps, []
        for step in steps:
            self._queue.remove_item(step)

    def _schedule_probe(self, loop: asyncio.AbstractEventLoop) -> None:
        now = loop.time()
        self._is_probing = bool(self._started_steps and self._claiming_members.count_members(now))
        if self._is_probing:
            loop.call_later(_PROBE_INTERVAL_SECONDS, self._adjust_rate, loop, now + _PROBE_INTERVAL_SECONDS)

    def _adjust_rate(self, loop: asyncio.AbstractEventLoop, due_time: float) -> None:
        """A timer is as late as a claim that arrived at its `due_time` would be."""
        now = loop.time()
        bulk_count = self._bulk_members.count_members(now)
        bulk_fraction = bulk_count / max(1, bulk_count, self._claiming_members.count_members(now))
        target_seconds = _MIN_DELAY_SECONDS + (_MAX_DELAY_SECONDS - _MIN_DELAY_SECONDS) * bulk_fraction
        excess = min((now - due_time) / target_seconds - 1, _MAX_RELATIVE_EXCESS)
        if excess > 0 or self._was_rate_limited:
            rate = self.bytes_per_second * math.exp(-_RATE_GAIN * excess)
            self.bytes_per_second = max(rate, _MIN_BYTES_PER_SECOND)
        self._was_rate_limited = self._resume_time > now
        self._schedule_probe(loop)
