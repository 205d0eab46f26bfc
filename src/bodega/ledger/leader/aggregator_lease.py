"""Names the active aggregator (journal/site-loss.md). It is not replicated.

The lease only avoids repeated work: a publication is a compare-and-swap, so it is no fencing token.
"""

import asyncio
import collections
from collections.abc import Callable

from bodega.protocol.ledger_messages import AcquireAggregatorLease
from bodega.protocol.topology import Topology
from bodega.runtime.waiting import ChangeSignal

_MAX_DOUBLING_COUNT = 4
_STABLE_SECONDS = 60.0  # After this long with one holder, the earlier changes no longer count.


class AggregatorLease:
    """Each further change without a publication doubles the duration, so overload cannot keep it moving."""

    def __init__(self, get_topology: Callable[[], Topology]) -> None:
        self._get_topology = get_topology
        self._holder: str | None = None
        self._grant_time = self._renewal_time = asyncio.get_running_loop().time()
        self._previous_holders: list[str] = []  # Since the last publication.
        self._candidates: list[AcquireAggregatorLease] = []  # The requests that are waiting.
        self._holder_changed = ChangeSignal()

    def record_publication(self) -> None:
        self._previous_holders.clear()

    async def acquire(self, request: AcquireAggregatorLease) -> str | None:
        """Return the holder, as soon as that is news to the sender or after `request.wait_seconds`."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + request.wait_seconds
        if self._holder is None and request.is_incumbent:
            self._grant_lease(request.name)
        if self._holder == request.name:
            self._renew_lease(request)
        self._candidates.append(request)
        try:
            while True:
                if self._holder != request.name and loop.time() >= self._get_expiry_time(request):
                    self._grant_lease(self._choose_successor(self._candidates))
                if (self._holder == request.name) != request.is_incumbent or loop.time() >= deadline:
                    return self._holder
                holder = self._holder
                end_time = deadline if request.is_incumbent else min(deadline, self._get_expiry_time(request))
                await self._holder_changed.wait_until(
                    lambda holder=holder: self._holder != holder,  # type: ignore[misc]
                    max(end_time - loop.time(), 1e-3),
                )
        finally:
            self._candidates.remove(request)

    def _renew_lease(self, request: AcquireAggregatorLease) -> None:
        self._renewal_time = now = asyncio.get_running_loop().time()
        if now - self._grant_time >= _STABLE_SECONDS:
            self._previous_holders.clear()
        candidates = [other for other in self._candidates if other.name != request.name]
        if not (request.is_stalled and now - self._grant_time >= self._get_duration_seconds(request)):
            candidates = [other for other in candidates if request.is_resigning and not other.has_defect]
        if candidates:
            self._grant_lease(self._choose_successor(candidates))

    def _grant_lease(self, name: str) -> None:
        if self._holder not in (None, name):
            self._previous_holders.append(self._holder)
        self._holder = name
        self._grant_time = self._renewal_time = asyncio.get_running_loop().time()
        self._holder_changed.notify_waiters()

    def _choose_successor(self, candidates: list[AcquireAggregatorLease]) -> str:
        """The cause of a stall may be a zone's network, so the zones take turns, and so do their nodes."""
        zones = {name: process.zone for name, process in self._get_topology().processes.items()}
        failed_names = [*self._previous_holders, self._holder or ""]
        zone_counts = collections.Counter(map(zones.get, failed_names))

        def compute_rank(request: AcquireAggregatorLease) -> tuple[int, bool, int, str]:
            name = request.name
            return failed_names.count(name), request.has_defect, zone_counts[zones.get(name)], name

        return min(candidates, key=compute_rank).name

    def _get_expiry_time(self, request: AcquireAggregatorLease) -> float:
        return self._renewal_time + self._get_duration_seconds(request)

    def _get_duration_seconds(self, request: AcquireAggregatorLease) -> float:
        doubling_count = min(max(0, len(self._previous_holders) - 1), _MAX_DOUBLING_COUNT)
        return request.lease_seconds * (1 << doubling_count)
