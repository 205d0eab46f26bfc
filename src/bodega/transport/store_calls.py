"""Calls to stores: tells a dead store from a slow one, and orders stores by what was recently seen of them.

A call may wait seconds for a disk, but a lost zone must cost less than one. So while a call is slow its
store is pinged, and the call is given up once the store answers nothing at all.
"""

import asyncio
import functools
import math
import weakref
from collections.abc import Iterable
from typing import Any

from bodega.protocol.errors import OutcomeUnknownError, RetryableError
from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.protocol.store_messages import PingStore
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

_PING_DELAY_SECONDS = 0.25
_PING_TIMEOUT_SECONDS = 0.5
# Successive timeouts without any answer point to overload, which short timeouts would make worse.
_TIMEOUTS_PER_DOUBLING = 3
_MAX_PING_TIMEOUT_SECONDS = 4.0
_AVOIDANCE_SECONDS = 10.0
_MAX_PINGED_STORES = 4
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
        self._loop = asyncio.get_running_loop()
        self._failure_times: dict[str, float] = {}
        self._answer_times: dict[str, float] = {}
        self._timers: dict[asyncio.Future[Any], asyncio.TimerHandle] = {}  # By call.
        self._pings: dict[str, asyncio.Future[bool]] = {}  # Each tells whether its store is alive.
        self._timeout_count = 0  # Since the last answer. Concurrent ones count once.
        self._timeout_time = -math.inf

    def sort_stores(self, stores: Iterable[str]) -> list[str]:
        """Keep the order, but put last the stores that failed recently, and before them their zones."""
        processes = self._router.topology.processes
        min_time = self._loop.time() - _AVOIDANCE_SECONDS
        self._failure_times = {s: time for s, time in self._failure_times.items() if time > min_time}
        return self._router.health.rank_peers(store for store in stores if store in processes)

    async def choose_store(self, stores: Iterable[str]) -> str:
        """Return the first store or, as a failure may be a whole zone's, the first of a few to answer."""
        stores = self.sort_stores(stores)
        failure_time = max(self._failure_times.values(), default=-math.inf)
        if self._answer_times.get(stores[0], -math.inf) < failure_time:
            pings = {self._ping_store(store): store for store in stores[:_MAX_PINGED_STORES]}
            while pings:
                await asyncio.wait(pings, return_when=asyncio.FIRST_COMPLETED)
                for ping in [ping for ping in pings if ping.done()]:
                    store = pings.pop(ping)
                    if ping.result():
                        return store
        return stores[0]

    def has_failed(self, store: str) -> bool:
        return store in self._failure_times

    def start_call(
        self, store: str, request: Request[ResponseT], timeout_seconds: float = CALL_TIMEOUT_SECONDS
    ) -> asyncio.Future[ResponseT]:
        call = self._router.start_call(store, request, timeout_seconds)
        self._timers[call] = self._loop.call_later(
            _PING_DELAY_SECONDS, self._check_call, store, call, _PING_DELAY_SECONDS
        )
        call.add_done_callback(functools.partial(self._finish_call, store, self._loop.time()))
        return call

    async def call_ledger(
        self, request: GroupRequest[ResponseT], timeout_seconds: float | None = None
    ) -> ResponseT:
        """For servers. A silent leader may be lost with its zone, so look for dead stores meanwhile."""
        timer = self._loop.call_later(
            getattr(request, "wait_seconds", 0.0) + _PING_DELAY_SECONDS, self._ping_stores
        )
        try:
            return await self._router.call_leader(request, timeout_seconds, _PING_DELAY_SECONDS)
        finally:
            timer.cancel()

    def _ping_stores(self) -> None:
        for store in self._router.topology.active_stores:
            self._ping_store(store)

    def _ping_store(self, store: str) -> asyncio.Future[bool]:
        if store not in self._pings:
            self._pings[store] = self._loop.create_future()
            factor = 2 ** min(self._timeout_count // _TIMEOUTS_PER_DOUBLING, 16)
            timeout_seconds = min(_PING_TIMEOUT_SECONDS * factor, _MAX_PING_TIMEOUT_SECONDS)
            call = self._router.start_call(store, PingStore(), timeout_seconds)
            call.add_done_callback(functools.partial(self._finish_ping, store, self._loop.time()))
        return self._pings[store]

    def _check_call(self, store: str, call: asyncio.Future[Any], delay_seconds: float) -> None:
        """The delay doubles, so that members who wait in a long queue add little load."""

        def handle_ping(is_alive: asyncio.Future[bool]) -> None:
            if call.done():
                return
            if is_alive.result():
                self._timers[call] = self._loop.call_later(
                    delay_seconds, self._check_call, store, call, 2 * delay_seconds
                )
            else:
                call.set_exception(OutcomeUnknownError(f"{store} does not answer"))

        self._ping_store(store).add_done_callback(handle_ping)

    def _finish_call(self, store: str, start_time: float, call: asyncio.Future[Any]) -> None:
        self._timers.pop(call).cancel()
        if call.cancelled():
            return
        if isinstance(call.exception(), RetryableError):
            self._failure_times[store] = self._loop.time()
            self._router.health.record_failure(store)
        else:
            self._router.health.record_reply(store, self._loop.time() - start_time)
            self._failure_times.pop(store, None)
            self._record_answer(store)

    def _finish_ping(self, store: str, start_time: float, call: asyncio.Future[Any]) -> None:
        if call.exception() is None:
            self._record_answer(store)
        # A ping can wait behind chunks, whose answers show just as well that the store is alive.
        is_alive = self._answer_times.get(store, -math.inf) >= start_time
        if not is_alive:
            self._failure_times[store] = self._loop.time()
            self._router.health.record_failure(store)
            if start_time >= self._timeout_time and isinstance(call.exception(), OutcomeUnknownError):
                self._timeout_count += 1
                self._timeout_time = self._loop.time()
        self._pings.pop(store).set_result(is_alive)

    def _record_answer(self, store: str) -> None:
        self._answer_times[store] = self._loop.time()
        self._timeout_count = 0


_callers: weakref.WeakKeyDictionary[Router, StoreCaller] = weakref.WeakKeyDictionary()


def get_store_caller(router: Router) -> StoreCaller:
    """All transfers of a process share one, so that a dead store costs it one timeout."""
    return _callers.get(router) or _callers.setdefault(router, StoreCaller(weakref.proxy(router)))
