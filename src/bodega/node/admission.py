"""Decides when a process starts work on each request of a member.

Claims, bulk requests (registration and lookup) and updates have separate lanes. A lane runs a bounded
amount at once and queues the rest, fairly between members. Renewals, long polls, consensus and the
ledger's feed never queue.

Priority alone cannot protect a claim: it needs several iterations of the event loops of three replicas,
and each is as long as the other work in it. So while claims are being won, bulk requests and claims that
win nothing are paced, which leaves the processes idle part of the time (journal/scale-admission.md).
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
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.request import Request
from bodega.protocol.shard_messages import ClaimResult, ClaimTags, LookUpTags, RegisterTags
from bodega.protocol.tags import TAG_BYTES
from bodega.transport.server import Handler


class AdmissionSettings(msgspec.Struct, frozen=True):
    """Costs are in tags. A request that exceeds a running limit by itself runs alone."""

    request_cost: int = 500  # Added to each request's tag count for its fixed work.
    max_running_claim_cost: int = 400_000
    max_running_bulk_cost: int = 140_000
    max_running_bulk_cost_during_claims: int = 17_000
    claim_activity_seconds: float = 0.1  # Claims count as running for this long after one won a tag.
    # During claims. Each claim that wins lets bulk requests of its own cost run in addition.
    bulk_cost_per_second: float = 200_000.0
    losing_claim_cost_per_second: float = 750_000.0  # During claims.
    min_backoff_seconds: float = 0.05  # A client whose claim won nothing is not asked to wait for less,
    max_backoff_seconds: float = 4.0  # or for more.
    max_queued_cost: int = 1_500_000  # Of the claim lane; one or two seconds of work.
    max_queued_bulk_cost: int = 600_000  # At the paced rate, less than a call's timeout.
    max_queued_cost_per_member: int = 140_000
    # A request that has queued for this long is refused. Its answer would come after the call's timeout.
    max_wait_seconds: float = 2.5
    retry_after_seconds: float = 0.5
    bulk_retry_after_seconds: float = 1.0
    # Of the ledger's leader. An update takes several iterations of a busy event loop, so a smaller
    # window lowers the throughput, and refusals cost about as much as the updates (journal/scale-out.md).
    max_running_update_count: int = 1536
    max_queued_update_count: int = 65_536
    update_retry_after_seconds: float = 0.5
    is_fair: bool = True  # False serves each lane in arrival order, to measure what fair queuing gains.


@dataclasses.dataclass(slots=True)
class _MemberQueue:
    finish_time: float  # Virtual time, in cost units, at which its last queued request ends.
    cost: int = 0


class _Lane:
    """Start-time fair queuing between members."""

    def __init__(
        self,
        name: str,
        max_running_cost: int,
        max_queued_cost: int,
        retry_after_seconds: float,
        settings: AdmissionSettings,
    ) -> None:
        self.name = name
        self.max_running_cost = max_running_cost
        self._max_queued_cost = max_queued_cost
        self._retry_after_seconds = retry_after_seconds
        self.running_cost = 0
        self.queued_cost = 0
        self.queued_count = 0
        self.refused_count = 0
        self._settings = settings
        self._virtual_time = 0.0
        self._arrival_numbers = itertools.count()
        self._members: dict[int, _MemberQueue] = {}
        # By member number, the start time of a refused request. Without it, each retry would queue anew,
        # and under overload some members would be refused many times in a row.
        self._refused_start_times: dict[int, float] = {}
        self._queue: list[tuple[float, int, int, int, asyncio.Future[None]]] = []

    def try_acquire(self, cost: int) -> bool:
        if self._queue or not self._has_capacity(cost):
            return False
        self.running_cost += cost
        return True

    async def acquire(self, member_number: int, cost: int) -> None:
        member = self._members.get(member_number) or _MemberQueue(self._virtual_time)
        refused_start_time = None if member.cost else self._refused_start_times.pop(member_number, None)
        start_time = max(self._virtual_time, member.finish_time)
        if not self._settings.is_fair:
            start_time = 0.0
        elif refused_start_time is not None:
            start_time = refused_start_time
        # In a half-full lane, only a member with nothing queued gets in, so that none is locked out.
        is_full = self.queued_cost >= self._max_queued_cost // (2 if member.cost else 1)
        # A member below the mean is not the cause of a full lane. This at most doubles the queue.
        is_below_mean = (member.cost + cost) * len(self._members) < self.queued_cost
        if self._settings.is_fair and (is_below_mean or refused_start_time is not None):
            is_full = self.queued_cost >= 2 * self._max_queued_cost
        is_over_quota = member.cost >= self._settings.max_queued_cost_per_member
        if is_full or (is_over_quota and self._settings.is_fair):
            self.refused_count += 1
            message = f"the {self.name} queue is full: cost {self.queued_cost}, {member.cost} of this member"
            if member.cost:  # Enforces the delay on a member that may ignore it and resend at once.
                await asyncio.sleep(self._retry_after_seconds)
            else:
                self._refused_start_times[member_number] = start_time
            raise RequestRefusedError(message, retry_after_seconds=self._retry_after_seconds)
        self._members[member_number] = member
        member.finish_time = start_time + cost
        member.cost += cost
        self.queued_cost += cost
        self.queued_count += 1
        loop = asyncio.get_running_loop()
        admission, arrival_time = loop.create_future(), loop.time()
        heapq.heappush(self._queue, (start_time, next(self._arrival_numbers), member_number, cost, admission))
        try:
            await admission
        except asyncio.CancelledError:
            if not admission.cancelled():
                self.release(cost)
            raise
        if (wait_seconds := loop.time() - arrival_time) > self._settings.max_wait_seconds:
            self._refused_start_times[member_number] = start_time
            self.release(cost)
            self.refused_count += 1
            raise RequestRefusedError(
                f"the request waited {wait_seconds:.1f} s in the {self.name} queue",
                retry_after_seconds=self._retry_after_seconds,
            )

    def release(self, cost: int) -> None:
        self.running_cost -= cost
        while self._queue and self._has_capacity(self._queue[0][3]):
            start_time, _, member_number, cost, admission = heapq.heappop(self._queue)
            # One round over all members advances it by one request, so a member's second request waits
            # one round. Advancing by less lets new arrivals overtake that request without end.
            self._virtual_time = max(start_time, self._virtual_time + cost / len(self._members))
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
        self._claim_lane = _Lane(
            "claim",
            settings.max_running_claim_cost,
            settings.max_queued_cost,
            settings.retry_after_seconds,
            settings,
        )
        self._bulk_lane = _Lane(
            "bulk",
            settings.max_running_bulk_cost,
            settings.max_queued_bulk_cost,
            settings.bulk_retry_after_seconds,
            settings,
        )
        self._update_lane = _Lane(
            "update",
            settings.max_running_update_count,
            settings.max_queued_update_count,
            settings.update_retry_after_seconds,
            settings,
        )
        self._win_time = -math.inf
        # The times at which the paced work that was admitted so far is paid for.
        self._bulk_time = -math.inf
        self._losing_claim_time = -math.inf
        self._backoff_count = 0

    async def run_request(self, peer: Peer, request: Request[Any], handler: Handler) -> Any:
        """Return `await handler(peer, request)`, or raise RequestRefusedError if the queue is full."""
        if isinstance(request, ClaimTags):
            lane, cost = self._claim_lane, self._compute_cost(request.tags)
        elif isinstance(request, RegisterTags | LookUpTags):
            lane, cost = self._bulk_lane, self._compute_cost(request.tags)
            self._resize_bulk_lane()
        elif isinstance(request, AcceptUpdate):
            lane, cost = self._update_lane, 1
        else:
            return await handler(peer, request)
        if not lane.try_acquire(cost):
            await lane.acquire(peer.member_number, cost)
        try:
            if lane is self._bulk_lane and (delay_seconds := self._reserve_bulk_time(cost)) > 0:
                await asyncio.sleep(delay_seconds)
            result = await handler(peer, request)
        finally:
            lane.release(cost)
        if lane is self._claim_lane:
            self._account_claim(result, cost)
        return result

    def _compute_cost(self, tags: bytes) -> int:
        return self._settings.request_cost + len(tags) // TAG_BYTES

    def _are_claims_running(self, now: float) -> bool:
        return now - self._win_time <= self._settings.claim_activity_seconds

    def _resize_bulk_lane(self) -> None:
        self._bulk_lane.max_running_cost = (
            self._settings.max_running_bulk_cost_during_claims
            if self._are_claims_running(asyncio.get_running_loop().time())
            else self._settings.max_running_bulk_cost
        )

    def _reserve_bulk_time(self, cost: int) -> float:
        """Return how long a bulk request must wait."""
        now = asyncio.get_running_loop().time()
        if not self._are_claims_running(now):
            return 0.0
        start_time = max(self._bulk_time, now - self._settings.claim_activity_seconds)
        self._bulk_time = start_time + cost / self._settings.bulk_cost_per_second
        return start_time - now

    def _account_claim(self, result: ClaimResult, cost: int) -> None:
        settings, now = self._settings, asyncio.get_running_loop().time()
        if result.offsets:
            self._win_time = now
            self._bulk_time -= cost / settings.bulk_cost_per_second
        elif self._are_claims_running(now):
            # The reply is not held back: a client would take that for a failure and ask other replicas.
            wait_seconds = min(max(0.0, self._losing_claim_time - now), settings.max_backoff_seconds)
            self._losing_claim_time = now + wait_seconds + cost / settings.losing_claim_cost_per_second
            if wait_seconds >= settings.min_backoff_seconds:
                result.backoff_seconds = wait_seconds
                self._backoff_count += 1

    def get_metrics(self) -> dict[str, float]:
        metrics: dict[str, float] = {"claim_backoffs_total": self._backoff_count}
        for lane in (self._claim_lane, self._bulk_lane, self._update_lane):
            metrics[f"{lane.name}_lane_running_cost"] = lane.running_cost
            metrics[f"{lane.name}_lane_queued_cost"] = lane.queued_cost
            metrics[f"{lane.name}_lane_queued_requests_total"] = lane.queued_count
            metrics[f"{lane.name}_lane_refused_requests_total"] = lane.refused_count
        return metrics
