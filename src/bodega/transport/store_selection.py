"""Orders stores by what a process has recently seen of them."""

import asyncio
import weakref
from collections.abc import Iterable

from bodega.protocol.errors import BodegaError, OutcomeUnknownError
from bodega.protocol.topology import Topology
from bodega.transport.router import Router

_AVOIDANCE_SECONDS = 10.0
_MAX_TIMEOUT_DOUBLINGS = 3


class StoreSelector:
    def __init__(self) -> None:
        self._failure_times: dict[str, float] = {}
        self._timeout_count = 0  # Since the last success.

    def sort_stores(self, topology: Topology, stores: Iterable[str]) -> list[str]:
        """Keep the order, but put last the stores that failed recently, and before them their zones."""
        stores = [store for store in stores if store in topology.processes]
        min_time = asyncio.get_running_loop().time() - _AVOIDANCE_SECONDS
        times = self._failure_times = {s: time for s, time in self._failure_times.items() if time > min_time}
        if times:
            zones = {topology.processes[store].zone for store in times if store in topology.processes}
            stores.sort(
                key=lambda store: (times.get(store, min_time), topology.processes[store].zone in zones)
            )
        return stores

    def has_failed(self, store: str) -> bool:
        return store in self._failure_times

    def scale_timeout(self, timeout_seconds: float) -> float:
        """Timeouts of several stores in a row point to overload, which short timeouts would make worse."""
        return timeout_seconds * (1 << min(self._timeout_count // 2, _MAX_TIMEOUT_DOUBLINGS))

    def record_success(self, store: str) -> None:
        self._failure_times.pop(store, None)
        self._timeout_count = 0

    def record_failure(self, store: str, error: BodegaError) -> None:
        self._failure_times[store] = asyncio.get_running_loop().time()
        self._timeout_count += isinstance(error, OutcomeUnknownError)


_selectors: weakref.WeakKeyDictionary[Router, StoreSelector] = weakref.WeakKeyDictionary()


def get_store_selector(router: Router) -> StoreSelector:
    """All transfers of a process share one, so that a dead store costs it one timeout."""
    return _selectors.get(router) or _selectors.setdefault(router, StoreSelector())
