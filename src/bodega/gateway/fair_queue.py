"""Decides when a gateway passes a member's request on. It is the cluster's only fair queue.

Each destination has a queue for claims and one for bulk requests. A queue lets a bounded cost run at
once and holds the rest, so a server never has more work than it can finish soon, and nothing is refused
or resent under overload. Costs are in tags.
"""

import asyncio
import dataclasses
import heapq
import itertools
import math
from collections.abc import Callable
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")

_PACER_INTERVAL_SECONDS = 0.001
_ACTIVITY_SECONDS = 0.25  # Claims count as running for this long after one was passed on.


@dataclasses.dataclass(slots=True)
class _MemberBacklog:
    finish_time: float  # Virtual time, in cost units, at which its last queued request ends.
    request_count: int = 0


class FairQueue(Generic[ItemT]):
    """Start-time fair queuing between members. A request above `max_running_cost` runs alone."""

    def __init__(self, start_item: Callable[[ItemT], None]) -> None:
        self.max_running_cost = 0.0
        self.running_cost = 0
        self.queued_cost = 0
        self._start_item = start_item
        self._virtual_time = 0.0
        self._arrival_numbers = itertools.count()
        self._members: dict[int, _MemberBacklog] = {}
        self._heap: list[tuple[float, int, int, int, ItemT]] = []
        self._is_starting = False

    def add_item(self, member_number: int, cost: int, item: ItemT) -> None:
        """`start_item` gets `item` now or later, after which the owner must call `finish_item`."""
        member = self._members.setdefault(member_number, _MemberBacklog(self._virtual_time))
        start_time = max(self._virtual_time, member.finish_time)
        member.finish_time = start_time + cost
        member.request_count += 1
        self.queued_cost += cost
        heapq.heappush(self._heap, (start_time, next(self._arrival_numbers), member_number, cost, item))
        self.start_items()

    def finish_item(self, cost: int) -> None:
        self.running_cost -= cost
        self.start_items()

    def start_items(self) -> None:
        if self._is_starting:  # An item that fails at once finishes inside `start_item`.
            return
        self._is_starting = True
        try:
            while self._heap and self._reserve_capacity(self._heap[0][3]):
                self._start_item(self._pop_item())
        finally:
            self._is_starting = False

    def _reserve_capacity(self, cost: int) -> bool:
        return not self.running_cost or self.running_cost + cost <= self.max_running_cost

    def _pop_item(self) -> ItemT:
        start_time, _, member_number, cost, item = heapq.heappop(self._heap)
        # One round over all members advances it by one request, so a member's second request waits one
        # round. Advancing by less lets new arrivals overtake that request without end.
        self._virtual_time = max(start_time, self._virtual_time + cost / len(self._members))
        self.queued_cost -= cost
        self.running_cost += cost
        self._members[member_number].request_count -= 1
        if not self._members[member_number].request_count:
            del self._members[member_number]
        return item


class PacedQueue(FairQueue[ItemT]):
    """While claims run, it starts at most `cost_per_second`, and as much again as those claims cost.

    Priority alone cannot protect a claim: it needs several iterations of the event loops of three
    replicas, and each is as long as the other work in it (journal/scale-admission.md).
    """

    def __init__(self, start_item: Callable[[ItemT], None]) -> None:
        super().__init__(start_item)
        self.cost_per_second = math.inf
        self._loop = asyncio.get_running_loop()
        self._claim_time = -math.inf
        self._next_start_time = -math.inf  # When the paced work so far is paid for.
        self._timer: asyncio.TimerHandle | None = None

    def record_claim(self, cost: int) -> None:
        self._claim_time = self._loop.time()
        self._next_start_time -= cost / self.cost_per_second

    def _reserve_capacity(self, cost: int) -> bool:
        if not super()._reserve_capacity(cost):
            return False
        now = self._loop.time()
        if now - self._claim_time >= _ACTIVITY_SECONDS:
            return True
        if self._next_start_time <= now:
            self._next_start_time = (
                max(self._next_start_time, now - _ACTIVITY_SECONDS) + cost / self.cost_per_second
            )
            return True
        if self._timer is None:
            delay_seconds = min(max(self._next_start_time - now, 0.001), _ACTIVITY_SECONDS)
            self._timer = self._loop.call_later(delay_seconds, self._end_delay)
        return False

    def _end_delay(self) -> None:
        self._timer = None
        self.start_items()


class RoundRobinPacer:
    """Lets its queues start one item per iteration of the event loop, and per millisecond, between them.

    Passing on a chunk takes the gateway about a millisecond, and a claim waits for whole iterations. If
    each finished chunk started another, every iteration would handle all chunks in flight.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._is_free = True
        self._waiters: dict[Callable[[], None], None] = {}

    def try_acquire(self, retry: Callable[[], None]) -> bool:
        """If the answer is False, `retry` is called later."""
        if not self._is_free:
            self._waiters[retry] = None
            return False
        self._is_free = False
        self._loop.call_later(_PACER_INTERVAL_SECONDS, self._release)
        return True

    def _release(self) -> None:
        self._is_free = True
        while self._waiters and self._is_free:
            retry = next(iter(self._waiters))
            del self._waiters[retry]
            retry()


class DownloadQueue(FairQueue[ItemT]):
    def __init__(self, start_item: Callable[[ItemT], None], pacer: RoundRobinPacer) -> None:
        super().__init__(start_item)
        self._pacer = pacer

    def _reserve_capacity(self, cost: int) -> bool:
        return super()._reserve_capacity(cost) and self._pacer.try_acquire(self.start_items)
