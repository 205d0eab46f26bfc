"""Decides when a process starts work on each shard request.

Claims and bulk requests (registration and lookup) have separate lanes. A lane runs a bounded number
of tags at once and queues the rest, fairly between members. The bulk lane shrinks to one request at
a time while claims are running, so a claim waits for at most one slice of bulk work. Long polls,
consensus and ledger traffic never queue.
"""

import asyncio
import dataclasses
import heapq
import itertools
import math
from typing import Any

import msgspec

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.request import Request
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, RegisterTags
from bodega.protocol.tags import TAG_BYTES
from bodega.transport.server import Handler


class AdmissionSettings(msgspec.Struct, frozen=True):
    """Costs are in tags. A request that exceeds a running limit by itself runs alone."""

    request_cost: int = 500  # Added to each request's tag count for its fixed work.
    max_running_claim_cost: int = 400_000
    max_running_bulk_cost: int = 140_000
    max_running_bulk_cost_during_claims: int = 17_000
    claim_activity_seconds: float = 0.1  # Claims count as running for this long after one arrived.
    max_queued_cost: int = 4_000_000  # Per lane; 64 MB of tags.
    max_queued_cost_per_member: int = 500_000
    retry_after_seconds: float = 0.1


@dataclasses.dataclass(slots=True)
class _MemberQueue:
    finish_time: int  # Virtual time, in cost units, at which its last queued request ends.
    cost: int = 0


class _Lane:
    """Start-time fair queuing between members."""

    def __init__(self, name: str, max_running_cost: int, settings: AdmissionSettings) -> None:
        self.name = name
        self.max_running_cost = max_running_cost
        self.running_cost = 0
        self.queued_cost = 0
        self.queued_count = 0
        self.refused_count = 0
        self._settings = settings
        self._virtual_time = 0
        self._arrival_numbers = itertools.count()
        self._members: dict[int, _MemberQueue] = {}
        self._queue: list[tuple[int, int, int, int, asyncio.Future[None]]] = []

    def try_acquire(self, cost: int) -> bool:
        if self._queue or not self._has_capacity(cost):
            return False
        self.running_cost += cost
        return True

    async def acquire(self, member_number: int, cost: int) -> None:
        member = self._members.get(member_number) or _MemberQueue(self._virtual_time)
        # In a half-full lane, only a member with nothing queued gets in, so that none is locked out.
        limit = self._settings.max_queued_cost // (2 if member.cost else 1)
        if self.queued_cost >= limit or member.cost >= self._settings.max_queued_cost_per_member:
            self.refused_count += 1
            raise RequestRefusedError(
                f"the {self.name} queue is full: {self.queued_cost} tags, {member.cost} of this member",
                retry_after_seconds=self._settings.retry_after_seconds,
            )
        self._members[member_number] = member
        start_time = max(self._virtual_time, member.finish_time)
        member.finish_time = start_time + cost
        member.cost += cost
        self.queued_cost += cost
        self.queued_count += 1
        admission = asyncio.get_running_loop().create_future()
        heapq.heappush(self._queue, (start_time, next(self._arrival_numbers), member_number, cost, admission))
        try:
            await admission
        except asyncio.CancelledError:
            if not admission.cancelled():
                self.release(cost)
            raise

    def release(self, cost: int) -> None:
        self.running_cost -= cost
        while self._queue and self._has_capacity(self._queue[0][3]):
            start_time, _, member_number, cost, admission = heapq.heappop(self._queue)
            self._virtual_time = start_time + 1  # A member that queues again goes behind its equals.
            self.queued_cost -= cost
            self._members[member_number].cost -= cost
            if not self._members[member_number].cost:
                del self._members[member_number]
            if not admission.cancelled():
                self.running_cost += cost
                admission.set_result(None)

    def _has_capacity(self, cost: int) -> bool:
        return not self.running_cost or self.running_cost + cost <= self.max_running_cost


class Admission:
    def __init__(self, settings: AdmissionSettings) -> None:
        self._settings = settings
        self._claim_lane = _Lane("claim", settings.max_running_claim_cost, settings)
        self._bulk_lane = _Lane("bulk", settings.max_running_bulk_cost, settings)
        self._claim_arrival_time = -math.inf

    async def run_request(self, peer: Peer, request: Request[Any], handler: Handler) -> Any:
        """Return `await handler(peer, request)`, or raise RequestRefusedError if the queue is full."""
        settings = self._settings
        if isinstance(request, ClaimTags):
            lane = self._claim_lane
            self._claim_arrival_time = asyncio.get_running_loop().time()
        elif isinstance(request, RegisterTags | LookUpTags):
            lane = self._bulk_lane
            idle_seconds = asyncio.get_running_loop().time() - self._claim_arrival_time
            lane.max_running_cost = (
                settings.max_running_bulk_cost
                if idle_seconds > settings.claim_activity_seconds
                else settings.max_running_bulk_cost_during_claims
            )
        else:
            return await handler(peer, request)
        cost = settings.request_cost + len(request.tags) // TAG_BYTES
        if not lane.try_acquire(cost):
            await lane.acquire(peer.member_number, cost)
        try:
            return await handler(peer, request)
        finally:
            lane.release(cost)

    def get_metrics(self) -> dict[str, float]:
        metrics: dict[str, float] = {}
        for lane in (self._claim_lane, self._bulk_lane):
            metrics[f"{lane.name}_lane_running_cost"] = lane.running_cost
            metrics[f"{lane.name}_lane_queued_cost"] = lane.queued_cost
            metrics[f"{lane.name}_lane_queued_requests_total"] = lane.queued_count
            metrics[f"{lane.name}_lane_refused_requests_total"] = lane.refused_count
        return metrics
