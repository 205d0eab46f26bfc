"""Decides from trials whether this store's node is slow, and then makes all of its processes report a defect.

Members, uploads and leaderships leave such a node. A node that was only busy passes the next trials, and gets
its work back. One that fails them without its load is slow, and `status` names it for as long as that lasts.
See journal/routing-by-progress.md.
"""

import asyncio
import contextlib
import logging
import math

from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.health_messages import (
    SLOWDOWN_METRICS,
    AvoidNode,
    CompareStores,
    GetRelayedByteCount,
    ReportLag,
    Resource,
    Slowdown,
)
from bodega.protocol.identity import Peer
from bodega.protocol.topology import ProcessRole
from bodega.store.trial import call_over_slow_link
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext
from bodega.transport.store_choice import rank_by_distance

logger = logging.getLogger(__name__)

# The least ratio and the timeout of a trial. The first verdict is urgent, and later ones measure the rate.
_FIRST_LIMITS, _LATER_LIMITS = (4.0, 0.4), (3.0, 1.6)
# The link comes first, because a slow link also delays the requests for the disk.
_FIRST_STEP_COUNTS = {Resource.LINK: 4, Resource.DISK: 8}
_LATER_STEP_COUNTS = {Resource.LINK: 4, Resource.DISK: 48}  # An idle disk's throttle lets a burst pass.
_GATEWAY_TIMEOUT_SECONDS = 1.0
_TRIAL_INTERVAL_SECONDS = 1.5  # While the node is avoided, until the trials agree.
_CONFIRMED_INTERVAL_SECONDS = 6.0  # A trial costs three servers CPU time, and fills a slow link.
_BACKOFF_RANGE_SECONDS = (0.5, 8.0)  # After a trial that the node has passed.
_HOLD_RANGE_SECONDS = (6.0, 60.0)
_MIN_CONFIRMED_HOLD_SECONDS = 30.0  # A fault that comes and goes then moves the load only once.
_CONFIRMATION_TRIAL_COUNT = 2  # Consecutive trials that set or clear `slowdown`.


class SlowNodeCheck:
    def __init__(self, context: ServiceContext) -> None:
        self.slowdown: Slowdown | None = None  # Confirmed while the node was avoided.
        self.trial_count = 0
        self._tested_store = context.process_name  # Of this node.
        self._reported_store = context.process_name
        self._node = context.config.name
        self._router = context.router
        self._has_lagged = asyncio.Event()
        self._hold_seconds = 0.0
        self._end_time = -math.inf  # Until then, the node is avoided.

    def get_handlers(self) -> Handlers:
        return {ReportLag: self._record_lag}

    def get_metrics(self) -> dict[str, float]:
        metrics: dict[str, float] = {"trials_total": self.trial_count}
        if (slowdown := self.slowdown) is not None:
            rates = slowdown.bytes_per_second, slowdown.reference_bytes_per_second
            metrics.update(zip(SLOWDOWN_METRICS[slowdown.resource], rates, strict=True))
        return metrics

    async def run(self) -> None:
        loop, (min_seconds, max_seconds) = asyncio.get_running_loop(), _BACKOFF_RANGE_SECONDS
        backoff_seconds = min_seconds
        while True:
            wait_start_time = loop.time()
            await self._has_lagged.wait()
            if loop.time() - wait_start_time > max_seconds:
                backoff_seconds = min_seconds
            if slowdown := await self._find_slowdown():
                logger.warning("asking all peers to avoid this node: %s", slowdown)
                await self._avoid_node_while_slow(slowdown.resource)
                logger.info("this node is no longer avoided")
                backoff_seconds = min_seconds
            self._has_lagged.clear()
            await asyncio.sleep(backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, max_seconds)

    async def _record_lag(self, _peer: Peer, request: ReportLag) -> None:
        self._reported_store = request.store
        self._has_lagged.set()

    async def _avoid_node_while_slow(self, resource: Resource) -> None:
        """Some slowdowns appear only under load, so each early relapse doubles the hold."""
        loop, (min_seconds, max_seconds) = asyncio.get_running_loop(), _HOLD_RANGE_SECONDS
        is_relapse = loop.time() < self._end_time + 2 * self._hold_seconds
        self._hold_seconds = min(2 * self._hold_seconds, max_seconds) if is_relapse else min_seconds
        self._extend_hold()
        step_counts = {resource: _LATER_STEP_COUNTS[resource]}
        # Of consecutive trials. A single one may be a stall of a healthy node.
        failed_count = passed_count = 0
        while loop.time() < self._end_time:
            is_confirmed = (failed_count or passed_count) >= _CONFIRMATION_TRIAL_COUNT
            await asyncio.sleep(_CONFIRMED_INTERVAL_SECONDS if is_confirmed else _TRIAL_INTERVAL_SECONDS)
            try:
                slowdown, is_busy = await self._repeat_trial(step_counts)
            except BodegaError as error:  # It is neither passed nor failed, and the hold expires by itself.
                logger.debug("a trial has no result: %s", error)
                continue
            if slowdown is None:
                failed_count, passed_count = 0, passed_count + 1
                if passed_count >= _CONFIRMATION_TRIAL_COUNT:
                    self.slowdown = None
                continue
            failed_count += 1
            if failed_count >= _CONFIRMATION_TRIAL_COUNT:
                self.slowdown, passed_count = None if is_busy else slowdown, 0
                self._hold_seconds = max(self._hold_seconds, _MIN_CONFIRMED_HOLD_SECONDS)
            if passed_count < _CONFIRMATION_TRIAL_COUNT:
                passed_count = 0
                self._extend_hold()
        self.slowdown = None

    async def _repeat_trial(self, step_counts: dict[Resource, int]) -> tuple[Slowdown | None, bool]:
        """Also return whether the transfers of members that reach no other gateway explain the slowdown."""
        loop = asyncio.get_running_loop()
        start_counts, start_time = await self._fetch_relayed_byte_counts(), loop.time()
        slowdown = await self._run_trial(self._rank_stores(), step_counts, _LATER_LIMITS)
        if slowdown is None or slowdown.resource != Resource.LINK:
            return slowdown, False
        end_counts = await self._fetch_relayed_byte_counts()
        byte_count = sum(max(0, count - start_counts.get(name, count)) for name, count in end_counts.items())
        relayed_rate = byte_count / (loop.time() - start_time)
        max_slow_rate = slowdown.reference_bytes_per_second / _LATER_LIMITS[0]
        return slowdown, slowdown.bytes_per_second + relayed_rate > max_slow_rate

    async def _fetch_relayed_byte_counts(self) -> dict[str, int]:
        """Return the count of each gateway of this node that answers."""
        byte_counts = {}
        for name, process in self._router.topology.processes.items():
            if process.node == self._node and process.role == ProcessRole.GATEWAY:
                with contextlib.suppress(BodegaError):
                    call = self._router.start_call(name, GetRelayedByteCount(), _GATEWAY_TIMEOUT_SECONDS)
                    byte_counts[name] = await call
        return byte_counts

    def _extend_hold(self) -> None:
        self._end_time = asyncio.get_running_loop().time() + self._hold_seconds
        for name, process in self._router.topology.processes.items():
            if process.node == self._node:
                self._router.send_unawaited_call(name, AvoidNode(self._hold_seconds))

    def _rank_stores(self) -> list[str]:
        """Return one store of each other node: the suspect ones last, and otherwise the nearest first."""
        router, processes = self._router, self._router.topology.processes
        stores = [store for store in router.topology.active_stores if processes[store].node != self._node]
        router.runtime.random.shuffle(stores)
        stores_by_node: dict[str, str] = {}
        for store in router.health.rank_peers(rank_by_distance(router, stores, self._node)):
            stores_by_node.setdefault(processes[store].node, store)
        return list(stores_by_node.values())

    async def _find_slowdown(self) -> Slowdown | None:
        """Run no trial unless half of the stores' nodes would remain to take this one's load."""
        all_stores, self._tested_store = self._rank_stores(), self._reported_store
        stores = [store for store in all_stores if not self._router.health.is_suspect(store)]
        if len(stores) < (len(all_stores) + 1) / 2:
            return None
        # With two observers, neither one bad link nor one burst of load is enough.
        try:
            if first := await self._run_trial(stores, _FIRST_STEP_COUNTS, _FIRST_LIMITS):
                step_counts = {first.resource: _FIRST_STEP_COUNTS[first.resource]}
                return await self._run_trial(stores[1::-1], step_counts, _FIRST_LIMITS)
        except BodegaError as error:
            logger.debug("a trial has no result: %s", error)
        return None

    async def _run_trial(
        self, stores: list[str], step_counts: dict[Resource, int], limits: tuple[float, float]
    ) -> Slowdown | None:
        """The first of `stores` is the observer, and the second the reference."""
        if len(stores) < 2:
            raise RequestRefusedError(f"a trial needs stores on 2 other nodes, but has {len(stores)}")
        self.trial_count += 1
        request = CompareStores(self._tested_store, stores[1], step_counts, *limits)
        return await call_over_slow_link(self._router, stores[0], request)
