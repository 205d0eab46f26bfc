"""A queue that shares a bounded capacity fairly among senders. Costs are in bytes.

It is self-clocked fair queuing (Golestani, 1994). An item's finish time is its cost after the later of the
queue's virtual time and its sender's previous finish time, and the earliest finish time starts first. So
a sender that has asked for little lately overtakes those that ask all the time.
"""

import heapq
import itertools
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT", bound=Hashable)

# An urgent item is ordered as if its sender had asked for this much less. So a sender that calls
# everything urgent gains this once, and then gets its fair share.
URGENT_LEAD_BYTES = 2**20
_MIN_PRUNED_COUNT = 1024


class FairQueue(Generic[ItemT]):
    """Starts items while their total cost fits `capacity`. An item above `capacity` runs alone."""

    def __init__(self, capacity: int, start_item: Callable[[ItemT], None], min_charge: int = 0) -> None:
        """Items that cost up to `min_charge` are ordered as if they cost that, and so by their arrival.

        Otherwise, if new senders keep arriving, an item of k times their cost waits k times as long.
        """
        self._min_charge = min_charge
        self.capacity = capacity
        self.running_cost = 0
        self.queued_cost = 0
        self._start_item = start_item
        self._virtual_time = 0
        self._finish_times: dict[Hashable, int] = {}  # By sender.
        self._arrival_numbers = itertools.count()
        self._heap: list[tuple[int, int, ItemT]] = []  # Also holds removed items.
        self._queued_costs: dict[ItemT, int] = {}
        self._running_costs: dict[ItemT, int] = {}
        self._is_starting = False

    def add_item(self, item: ItemT, sender: Hashable, cost: int, is_urgent: bool = False) -> None:
        """`start_item` gets `item` now or later. It uses the capacity from then until `remove_item`.

        Without a `sender`, it is ordered like the first item of a new one.
        """
        finish_time = max(self._virtual_time, self._finish_times.get(sender, 0)) + max(cost, self._min_charge)
        if not self._queued_costs:  # Service that nobody else waited for is not held against the sender.
            self._virtual_time = finish_time
        if sender is not None:
            self._finish_times[sender] = finish_time
        self._queued_costs[item] = cost
        self.queued_cost += cost
        key = finish_time - URGENT_LEAD_BYTES if is_urgent else finish_time
        heapq.heappush(self._heap, (key, next(self._arrival_numbers), item))
        self._start_items()

    def add_running_item(self, item: ItemT, cost: int) -> None:
        """Count an item that could not be made to wait, even beyond the capacity."""
        self._running_costs[item] = cost
        self.running_cost += cost

    def remove_item(self, item: ItemT) -> None:
        """Remove a queued or running item. Others are ignored."""
        self.queued_cost -= self._queued_costs.pop(item, 0)
        self.running_cost -= self._running_costs.pop(item, 0)
        if len(self._heap) > 2 * len(self._queued_costs) + _MIN_PRUNED_COUNT:
            self._heap = sorted(entry for entry in self._heap if entry[2] in self._queued_costs)
        self._start_items()

    def _start_items(self) -> None:
        if self._is_starting:  # An item that fails at once is removed inside `start_item`.
            return
        self._is_starting = True
        try:
            while self._heap:
                key, _, item = self._heap[0]
                cost = self._queued_costs.get(item)
                if cost is not None and self.running_cost and self.running_cost + cost > self.capacity:
                    return
                heapq.heappop(self._heap)
                if cost is not None:
                    self._virtual_time = max(self._virtual_time, key)
                    self.queued_cost -= self._queued_costs.pop(item)
                    self.add_running_item(item, cost)
                    self._start_item(item)
        finally:
            self._is_starting = False
