"""Calls to stores, and the number of chunks that a transfer keeps in flight."""

import asyncio
import weakref
from collections.abc import Iterable
from typing import Any

from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

_MAX_WINDOW_CHUNKS = 8
_MAX_CHUNK_LATENCY_SECONDS = 0.5


class ChunkWindow:
    """How many chunks to keep in flight. It stays at one on a slow link, where more would only queue."""

    def __init__(self) -> None:
        self.chunk_count = 1

    def track_call(self, call: asyncio.Future[Any]) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _MAX_CHUNK_LATENCY_SECONDS

        def resize_window(_: object) -> None:
            step = 1 if loop.time() < deadline else -1
            self.chunk_count = max(1, min(self.chunk_count + step, _MAX_WINDOW_CHUNKS))

        call.add_done_callback(resize_window)


class StoreCaller:
    def __init__(self, router: Router) -> None:
        self.upload_window = ChunkWindow()  # Growing one from a single chunk takes three round trips.
        self._router = router

    def sort_stores(self, stores: Iterable[str]) -> list[str]:
        return self._router.health.rank_peers(s for s in stores if s in self._router.topology.processes)

    async def choose_store(self, stores: Iterable[str]) -> str:
        return self.sort_stores(stores)[0]

    def has_failed(self, store: str) -> bool:
        return self._router.health.is_suspect(store)

    def start_call(
        self, store: str, request: Request[ResponseT], timeout_seconds: float = CALL_TIMEOUT_SECONDS
    ) -> asyncio.Future[ResponseT]:
        return self._router.start_call(store, request, timeout_seconds)

    async def call_ledger(
        self, request: GroupRequest[ResponseT], timeout_seconds: float | None = None
    ) -> ResponseT:
        return await self._router.call_leader(request, timeout_seconds, CHECK_INTERVAL_SECONDS)


_callers: weakref.WeakKeyDictionary[Router, StoreCaller] = weakref.WeakKeyDictionary()


def get_store_caller(router: Router) -> StoreCaller:
    """All transfers of a process share one, so that a dead store costs it one timeout."""
    return _callers.get(router) or _callers.setdefault(router, StoreCaller(weakref.proxy(router)))
