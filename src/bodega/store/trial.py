"""A trial: a third store times the same work at a store that has lagged and at a reference store."""

import asyncio
import math
import tempfile
from typing import Any

from bodega.protocol.errors import OutcomeUnknownError, RequestRefusedError
from bodega.protocol.health_messages import CompareStores, EchoBytes, Ping, Resource, Slowdown, WriteBytes
from bodega.protocol.identity import Peer
from bodega.protocol.request import Request, ResponseT
from bodega.runtime.tasks import cancel_futures
from bodega.store.direct_io import DirectWriter
from bodega.transport.channel import Channel
from bodega.transport.router import Router
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

_STEP_BYTES = 2**20  # Half each way on the link, or written in _WRITE_COUNT parts and synced.
_MIN_TRIMMED_STEP_COUNT = 3
_WRITE_COUNT = 8
# A store that is at least this fast is never slow, however fast its peers are. It costs no reference either.
_SUFFICIENT_BYTES_PER_SECOND = 50 * 2**20
_MEASUREMENT_FRACTION = 0.6  # Of the timeout. No further step starts after that.
_SLOW_START_ROUND_TRIP_COUNT = 12  # Of TCP, in both directions.
_HANDSHAKE_ROUND_TRIP_COUNT = 4
_FIRST_PING_COUNT = 3  # One may wait for a handshake.
_MIN_SECONDS = 1e-3
_CONTROL_TIMEOUT_SECONDS = 10.0


class TrialServer:
    def __init__(self, context: ServiceContext) -> None:
        self._context = context
        self._router = context.router
        self._write: asyncio.Future[None] | None = None
        self._write_start_time = 0.0
        self._round_trip_seconds: dict[str, float] = {}  # The shortest so far, by store.

    def get_handlers(self) -> Handlers:
        return {
            CompareStores: self._compare_stores,
            EchoBytes: self._echo_bytes,
            WriteBytes: self._write_bytes,
        }

    async def _compare_stores(self, _peer: Peer, request: CompareStores) -> Slowdown | None:
        for resource in request.step_counts:
            rate = await self._measure_rate(request, resource, is_reference=False)
            if rate < _SUFFICIENT_BYTES_PER_SECOND:
                reference_rate = await self._measure_rate(request, resource, is_reference=True)
                if reference_rate >= request.min_ratio * rate:
                    return Slowdown(resource, rate, reference_rate)
        return None

    async def _measure_rate(self, trial: CompareStores, resource: Resource, is_reference: bool) -> float:
        """Return bytes per second, without the round trips to another zone. A timeout gives an upper bound.

        A reference gets no allowance for TCP's slow start, which is a generous guess. One stall must decide
        nothing, so the slowest step does not count for a reference, and at most halves the other's rate.
        """
        store, timeout_seconds = trial.reference if is_reference else trial.store, trial.timeout_seconds
        processes, own_name = self._router.topology.processes, self._context.process_name
        if store not in processes or own_name not in processes:
            raise RequestRefusedError(f"{store} or {own_name} is not in the cluster")
        is_near = processes[store].zone == processes[own_name].zone != ""
        round_trip_seconds = 0.0 if is_near else await self._measure_round_trip(store)
        channel = self._router.get_channel(store, is_bulk=True)
        if channel.transport is None:
            max_seconds = timeout_seconds + _HANDSHAKE_ROUND_TRIP_COUNT * round_trip_seconds
            if await _time_call(channel, Ping(), max_seconds) >= max_seconds:
                return _STEP_BYTES / timeout_seconds
        has_allowance = resource == Resource.LINK and not is_reference
        seconds = -_SLOW_START_ROUND_TRIP_COUNT * round_trip_seconds if has_allowance else 0.0
        request = EchoBytes(bytes(_STEP_BYTES // 2)) if resource == Resource.LINK else WriteBytes()
        steps: list[float] = []
        while len(steps) < trial.step_counts[resource] and seconds < _MEASUREMENT_FRACTION * timeout_seconds:
            steps.append(await _time_call(channel, request, timeout_seconds - seconds, round_trip_seconds))
            seconds += steps[-1]
        rate = len(steps) * _STEP_BYTES / max(seconds, _MIN_SECONDS)
        if len(steps) < _MIN_TRIMMED_STEP_COUNT:
            return rate
        trimmed_rate = (len(steps) - 1) * _STEP_BYTES / max(seconds - max(steps), _MIN_SECONDS)
        return trimmed_rate if is_reference else max(rate, trimmed_rate / 2)

    async def _measure_round_trip(self, store: str) -> float:
        """Return the shortest so far, since a saturated link queues the ping too."""
        loop = asyncio.get_running_loop()
        for _ in range(1 if store in self._round_trip_seconds else _FIRST_PING_COUNT):
            start_time = loop.time()
            await call_over_slow_link(self._router, store, Ping())
            seconds = min(loop.time() - start_time, self._round_trip_seconds.get(store, math.inf))
            self._round_trip_seconds[store] = seconds
        return self._round_trip_seconds[store]

    async def _echo_bytes(self, _peer: Peer, request: EchoBytes) -> bytes:
        return request.data

    async def _write_bytes(self, _peer: Peer, _request: WriteBytes) -> float:
        """Concurrent requests share one write, so that a hung disk occupies only one thread."""
        loop = asyncio.get_running_loop()
        if self._write is None or self._write.done():
            self._write_start_time = loop.time()
            self._write = loop.run_in_executor(None, self._write_file)
        start_time = self._write_start_time
        try:
            await asyncio.shield(self._write)
        except OSError as error:
            raise RequestRefusedError(f"{self._context.process_name} cannot write: {error}") from None
        return loop.time() - start_time

    def _write_file(self) -> None:
        disk, part = self._context.runtime.disk, memoryview(bytes(_STEP_BYTES // _WRITE_COUNT))
        with tempfile.TemporaryFile(dir=self._context.data_directory, buffering=0) as file:
            parts = dict.fromkeys(range(0, _STEP_BYTES, len(part)), part)
            DirectWriter(disk).write_parts(file.fileno(), parts)
            disk.sync_file(file.fileno())


async def call_over_slow_link(router: Router, store: str, request: Request[ResponseT]) -> ResponseT:
    """Unlike `Router.call_process`, go on if `store` misses a ping, as it does behind a saturated link."""
    if store not in router.topology.processes:
        raise RequestRefusedError(f"{store} is not in the cluster")
    call = router.get_channel(store).start_call(request, _CONTROL_TIMEOUT_SECONDS)
    try:
        await asyncio.wait([call], timeout=_CONTROL_TIMEOUT_SECONDS)
        if not call.done():
            raise OutcomeUnknownError(f"{store} did not answer within {_CONTROL_TIMEOUT_SECONDS:g} s")
        return call.result()
    finally:
        cancel_futures([call])


async def _time_call(
    channel: Channel, request: Request[Any], max_seconds: float, round_trip_seconds: float = 0.0
) -> float:
    """Return the duration of the call without `round_trip_seconds`, or `max_seconds` after a timeout."""
    start_time, call = channel.loop.time(), channel.start_call(request)
    try:
        await asyncio.wait([call], timeout=max_seconds + round_trip_seconds)
        if not call.done():
            if isinstance(request, EchoBytes):  # Its bytes would otherwise delay the next trial.
                channel.close(OutcomeUnknownError(f"the trial of {channel.process.name} timed out"))
            return max_seconds
        reply = call.result()
        return reply if isinstance(reply, float) else channel.loop.time() - start_time - round_trip_seconds
    finally:
        cancel_futures([call])
