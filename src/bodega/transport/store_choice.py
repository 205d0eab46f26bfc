"""Every choice of the store that a transfer uses. The caller tries the ranked stores in order."""

import asyncio
import collections
import zlib
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import cast

import msgspec

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.stores.store_messages import BlobChunk, BlobKey, ReadChunk, ReadRange
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_futures
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.health import find_suspect_zones
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router

_MAX_OVERDUE_READ_SECONDS = 1.0  # A cache fill is often a store's only read, so nothing else is compared.
_SLOW_STORE_SECONDS = 120.0  # For which a store that has lost against a hedged read comes last.


def is_preferred(router: Router, store: str) -> bool:
    return not (router.health.is_suspect(store) or router.progress.is_lagging(store))


def rank_by_distance(router: Router, stores: Iterable[str], node: str = "") -> list[str]:
    """Put first the stores on `node` or on that of a member's gateway, then those in the same zone."""
    node = router.gateways.current.process.node if isinstance(router, MemberRouter) else node
    processes, zone = router.topology.processes, router.topology.node_zones.get(node)

    def compute_distance(store: str) -> tuple[bool, bool]:
        process = processes.get(store)
        return (True, True) if process is None else (process.node != node, process.zone != zone)

    return sorted(stores, key=compute_distance)


def rank_replica_stores(
    router: Router, stores: Sequence[str], holders: Sequence[str], suspects: Collection[str]
) -> list[str]:
    """Put first the zones without one of `holders`, of which the first is the store that sends the copy.

    Aggregators and members then find a copy in their own zone. The uploader's `suspects` come last, after
    the stores that lag.
    """
    processes = router.topology.processes
    zones = {store: processes[store].zone for store in (*stores, *holders) if store in processes}
    holder_zones = [zones.get(store) for store in holders]
    suspect_zones = find_suspect_zones(processes[store] for store in suspects if store in processes)

    def compute_rank(store: str) -> tuple[bool, ...]:
        zone = zones.get(store)
        is_lagging = router.progress.is_lagging(store)
        return (
            store in suspects,
            is_lagging,
            zone == holder_zones[0],
            zone in suspect_zones,
            zone in holder_zones,
        )

    return router.health.rank_peers(sorted(stores, key=compute_rank))


def find_zone_cache(router: Router, store: str, location: BlobLocation) -> str | None:
    """Return the other store through which `store` fetches a blob that has no receipt store in its zone.

    It precedes `store` in an order that does not depend on the topology, so no two stores await each other.
    """
    topology = router.topology
    if store not in topology.active_stores:
        return None
    zone = topology.processes[store].zone
    neighbours = [
        name
        for name in topology.active_stores
        if topology.processes[name].zone == zone and (name == store or is_preferred(router, name))
    ]
    if any(name in location.receipt_stores for name in neighbours if name != store):
        return None
    cache = next(name for name in topology.rank_stores(location.name) if name in neighbours)
    return None if cache == store else cache


def _connect_directly(router: MemberRouter, store_name: str) -> bool:
    """Tell whether reads reach the store through the gateway on its own node. If not, try to open that."""
    store = router.topology.processes[store_name]
    for link in router.gateways.links:
        if link.process.node == store.node and not (link.is_balanced or router.health.is_suspect(link.name)):
            return link is router.gateways.current or router.bulk_channels.connect_directly(
                store, link.process
            )
    return False


class ReadSources:
    """Orders the stores for the reads of one reader, and repeats a slow read at another replica."""

    def __init__(
        self,
        router: Router,
        node: str = "",
        excluded_store: str | None = None,
    ) -> None:
        """`node` is that of a server."""
        self.excluded_store = excluded_store
        self._router = router
        self._node = node
        self._hedge_delay_seconds = CALL_TIMEOUT_SECONDS
        self._slow_times: dict[str, float] = {}  # Until when each store comes last.
        self._direct_stores: dict[BlobKey, str] = {}  # Of the blobs that are being read directly.

    def find_gateway_store(self, blob_name: str) -> str | None:
        """Return the store on the node of a member's gateway. It serves a model's blob without a relay."""
        router = self._router
        if not isinstance(router, MemberRouter):
            return None
        stores = router.topology.node_stores.get(router.gateways.current.process.node, ())
        stores = [store for store in stores if self._is_usable(store)]
        return stores[zlib.crc32(blob_name.encode()) % len(stores)] if stores else None

    def find_direct_store(self, location: BlobLocation) -> str | None:
        """Return a receipt store that a member reaches through the gateway on that store's node.

        For a blob that few members read, a fill would send the bytes twice and gain no hit. A blob keeps its
        store. A new one gets the nearest of those with the fewest blobs that were not released yet.
        """
        router, blob_counts = self._router, collections.Counter(self._direct_stores.values())
        if not isinstance(router, MemberRouter):
            return None
        last_store = self._direct_stores.get(location.key)
        stores = rank_by_distance(router, filter(self._is_usable, location.receipt_stores))
        for store in sorted(stores, key=lambda store: (store != last_store, blob_counts[store])):
            if _connect_directly(router, store):
                self._direct_stores[location.key] = store
                return store
        return None

    def release_direct_store(self, location: BlobLocation) -> None:
        self._direct_stores.pop(location.key, None)

    def iter_stores(
        self, location: BlobLocation, preferred_stores: Iterable[str | None] = ()
    ) -> Iterator[str]:
        """Yield all stores: after a topology change, a blob may be outside those that should hold it."""
        asked_stores = {self.excluded_store}
        for stores in self._iter_store_groups(location, preferred_stores):
            for store in stores:
                if store not in asked_stores:
                    asked_stores.add(store)
                    yield store

    def list_replicas(self, location: BlobLocation) -> list[str]:
        """Return the stores that should hold the blob, the nearest first."""
        receipt_stores = location.receipt_stores
        stores = [*receipt_stores, *self._router.topology.get_blob_stores(location.name, receipt_stores)]
        return self.rank_stores(rank_by_distance(self._router, dict.fromkeys(stores), self._node))

    def rank_stores(self, stores: Iterable[str]) -> list[str]:
        """Keep the order, but put the slow stores after the others, and the suspect ones last."""
        processes = self._router.topology.processes
        stores = [store for store in stores if store in processes and store != self.excluded_store]
        return self._router.health.rank_peers(sorted(stores, key=self._is_slow))

    async def race_replicas(
        self, store: str, request: ReadChunk | ReadRange, location: BlobLocation
    ) -> tuple[str, BlobChunk]:
        """Like `call_with_hedge`, for a server. It repeats a read as soon as that lags (progress.py)."""
        router, changed = self._router, ChangeSignal()
        calls: dict[str, asyncio.Future[BlobChunk]] = {}

        def start_read(source: str, read: ReadChunk | ReadRange) -> None:
            # A store that may have to fetch the chunk itself has more work than one that holds it.
            kind = type(read), getattr(read, "holders", None) is None
            calls[source] = call = router.start_call(source, cast(ReadChunk, read), CALL_TIMEOUT_SECONDS)
            call.add_done_callback(handle_outcome)
            router.progress.track_call(
                source,
                kind,
                call,
                read.max_byte_count,
                repeat_read,
                _MAX_OVERDUE_READ_SECONDS,
                lambda chunk: len(chunk.data),
            )

        def is_pending() -> bool:
            return store in calls and not calls[store].done()

        def repeat_read() -> None:
            replicas = (name for name in self.list_replicas(location) if name not in calls)
            replica = next((name for name in replicas if is_preferred(router, name)), None)
            if replica is not None and router.progress.may_repeat and is_pending():
                router.progress.record_repetition(request.max_byte_count)
                is_chunk = isinstance(request, ReadChunk)
                start_read(replica, msgspec.structs.replace(request, holders=None) if is_chunk else request)

        def handle_outcome(call: asyncio.Future[BlobChunk]) -> None:
            if is_pending() and not call.cancelled() and call.exception() is not None:
                repeat_read()
            changed.notify_waiters()

        def find_winner() -> str | None:
            return next((name for name, call in calls.items() if call.done() and not call.exception()), None)

        try:
            start_read(store, request)
            await changed.wait_until(lambda: calls[store].done() or find_winner())
            source = find_winner() or store
            return source, calls[source].result()
        finally:
            cancel_futures(calls.values())
            calls.clear()  # The functions above form a cycle, which would retain the chunks.

    async def call_with_hedge(
        self, store: str, request: ReadChunk, location: BlobLocation
    ) -> tuple[str, BlobChunk]:
        """Return the store that answered first and its chunk, or raise the error of `store`.

        A member reads too rarely to compare stores, and a read whose queue advances does not time out. So a
        slow one is repeated at another replica, unless the member's own link is the bottleneck or the stores
        are pacing. The delay follows the winner's latency, so that few reads are duplicated if all are slow.
        """
        router, loop = self._router, asyncio.get_running_loop()
        start_time = loop.time()
        calls = [read := router.start_call(store, request, CALL_TIMEOUT_SECONDS)]
        try:
            while True:
                wait_start_time = loop.time()
                await asyncio.wait(calls, timeout=self._hedge_delay_seconds)
                if read.done():
                    chunk = read.result()
                    if loop.time() - start_time < CALL_TIMEOUT_SECONDS / 2:
                        self._hedge_delay_seconds = CALL_TIMEOUT_SECONDS
                    return store, chunk
                is_paced = isinstance(router, MemberRouter) and router.gateways.current.report.is_pacing
                if not (is_paced or self._is_member_link_busy(store, wait_start_time)):
                    break
            request = msgspec.structs.replace(request, holders=None)
            for replica in self.list_replicas(location):
                if replica == store:
                    continue
                hedge_time = loop.time()
                calls.append(hedge := router.start_call(replica, request, CALL_TIMEOUT_SECONDS))
                await asyncio.wait([read, hedge], return_when=asyncio.FIRST_COMPLETED)
                if read.done():
                    break
                if hedge.exception() is None:
                    self._slow_times.pop(replica, None)
                    self._slow_times[store] = loop.time() + _SLOW_STORE_SECONDS
                    self._hedge_delay_seconds = max(CALL_TIMEOUT_SECONDS, 2 * (loop.time() - hedge_time))
                    return replica, hedge.result()
            chunk = await read
            self._hedge_delay_seconds = 2 * (loop.time() - start_time)
            return store, chunk
        finally:
            cancel_futures(calls)

    def _is_member_link_busy(self, slow_store: str, start_time: float) -> bool:
        """Tell whether a long frame has been moving on a member's link since `start_time`."""
        if not isinstance(router := self._router, MemberRouter):
            return False
        router.bulk_channels.record_slow_read(slow_store)
        # After a gateway change, the read continues on the previous gateway's channel.
        channels = [channel for link in router.gateways.links for channel in link.channels.values()]
        channels += router.bulk_channels.list_channels()
        return any(channel.transfer_due_time >= start_time for channel in channels)

    def _iter_store_groups(
        self, location: BlobLocation, preferred_stores: Iterable[str | None]
    ) -> Iterator[list[str]]:
        """The first store usually answers, so each group is computed only when it is needed."""
        router, receipt_stores = self._router, location.receipt_stores
        preferred_names = [store for store in preferred_stores if store]
        yield list(filter(self._is_usable, preferred_names))
        stores = router.runtime.random.sample(receipt_stores, len(receipt_stores))
        stores = rank_by_distance(router, stores, self._node)
        yield self.rank_stores(filter(self._is_usable, stores))
        stores += router.topology.get_blob_stores(location.name, receipt_stores)
        all_stores = router.topology.get_process_names(ProcessRole.STORE)
        yield self.rank_stores(dict.fromkeys([*preferred_names, *stores, *all_stores]))

    def _is_usable(self, store: str) -> bool:
        router = self._router
        return store in router.topology.processes and not (
            router.health.is_suspect(store) or self._is_slow(store)
        )

    def _is_slow(self, store: str) -> bool:
        return self._router.progress.is_lagging(store) or (
            store in self._slow_times and asyncio.get_running_loop().time() < self._slow_times[store]
        )
