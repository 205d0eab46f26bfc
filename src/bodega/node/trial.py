"""A trial: a node measures one of its own resources, with a result that no single peer can spoil.

Every node measures in the same way, so the results of different zones are comparable (slow_node.py).
"""

import asyncio
import bisect
import contextlib
import itertools
import math
import statistics
from collections.abc import Callable, Iterator

from bodega.protocol.errors import BodegaError, OutcomeUnknownError, RequestRefusedError
from bodega.protocol.health_messages import (
    LINK_RESOURCES,
    TRIAL_TRANSFER_BYTES,
    TRIAL_WRITE_BYTES,
    GetCpuSeconds,
    MeasureResource,
    Resource,
    TransferBytes,
    TrialLength,
    WriteBytes,
)
from bodega.protocol.identity import Peer
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_futures
from bodega.transport.channel import Channel
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext
from bodega.transport.store_choice import rank_by_distance

# A node that is at least this good is never slow, however good its peers are. DELAY is an upper bound.
SUFFICIENT_VALUES = {
    Resource.CPU: 1.25,
    Resource.LINK: 50.0 * 2**20,
    Resource.INBOUND_LINK: 50.0 * 2**20,
    Resource.DISK: 50.0 * 2**20,
    Resource.DELAY: 0.003,
}

_PEER_COUNT = 4  # In a zone of three nodes, two of them are in other zones.
# The following tuples are indexed by TrialLength.
_TRANSFER_TIMEOUT_SECONDS = (0.3, 0.4, 1.6)
_MIN_LINK_BYTES = (2 * 2**20, 8 * 2**20, 16 * 2**20)
_MIN_DISK_BYTES = (8 * 2**20, 8 * 2**20, 64 * 2**20)  # An idle disk's throttle lets a second's bytes pass.
_DELAY_WINDOW_SECONDS = (0.5, 0.5, 1.0)
_REMOTE_INTERVAL_SECONDS = (0.008, 0.002, 0.002)  # A loss of 5% needs dozens of calls to show.
_CPU_WORK = ((2, 0.01, 0.1), (4, 0.05, 0.2), (4, 0.1, 0.4))  # Threads, CPU seconds of each, and timeout.

_MAX_WINDOW_CALL_COUNT = 32  # To one peer.
_MAX_LATENCY_RATIO, _LATENCY_MARGIN_SECONDS = 1.5, 0.01
_START_ROUND_TRIP_COUNT = 24  # A handshake and TCP's slow start take half of these.
_MAX_ROUND_TRIP_SECONDS = 0.125  # If all peers are further away, their distance would limit the rate.
_ROUND_TRIP_TIMEOUT_SECONDS = 4 * _MAX_ROUND_TRIP_SECONDS
_MIN_STALL_SECONDS = 0.05  # A shorter wait is the jitter of a healthy node.
_MIN_STALLED_FRACTION = 0.35  # Of the window. One stall would dominate the few calls to a distant peer.
_FIRST_REPLY_SECONDS = 0.8  # It allows for two retransmissions.
_LOCAL_INTERVAL_SECONDS = 0.02
_PROBED_ROLES = (ProcessRole.GATEWAY, ProcessRole.REGISTRY, ProcessRole.STORE)
_LINK_RATE_LIFETIME_SECONDS = 3.0
_BUSY_WINDOW_SECONDS, _BUSY_FRACTION = 0.1, 0.6
_MIN_SECONDS = 1e-3  # The resolution of the event loop's clock.


class _RateMeter:
    """The rate is that of the second half of the bytes. The first has TCP's start and a throttle's burst."""

    def __init__(
        self,
        step_byte_count: int,
        min_byte_count: int,
        sufficient_rate: float,
        count_bytes: Callable[[], dict[str, int]],
    ) -> None:
        """`count_bytes` returns counters of all traffic, each of which may include that of the trial."""
        self._count_bytes = count_bytes
        self._start_counts = count_bytes()
        self._loop = asyncio.get_running_loop()
        self._step_byte_count = step_byte_count
        self._min_step_count = min_byte_count // step_byte_count
        self._sufficient_rate = sufficient_rate
        self._times = [self._loop.time()]  # The start, and the end of each step.

    def record_step(self) -> bool:
        """Return whether the measurement may end."""
        self._times.append(self._loop.time())
        return len(self._times) > self._min_step_count and self.compute_rate() >= self._sufficient_rate

    def compute_total_rate(self) -> float:
        """Add the node's other traffic meanwhile, so that a resource which is only busy has its full rate."""
        counts = self._count_bytes()
        byte_count = max((n - self._start_counts.get(name, n) for name, n in counts.items()), default=0)
        other_byte_count = max(0, byte_count - self._step_byte_count * len(self._times))
        return self.compute_rate() + other_byte_count / max(self._loop.time() - self._times[0], _MIN_SECONDS)

    def compute_rate(self) -> float:
        """The step that is still running gives an upper bound."""
        # Replies may arrive in a bunch, so the half also covers at least half of the time.
        middle_time = min(self._times[(len(self._times) - 1) // 2], (self._times[0] + self._times[-1]) / 2)
        step_count = len(self._times) - bisect.bisect_right(self._times, middle_time)
        middle_time = self._times[-step_count - 1]
        max_rate = (step_count + 1) / max(self._loop.time() - middle_time, _MIN_SECONDS)
        rate = step_count / max(self._times[-1] - middle_time, _MIN_SECONDS) if step_count else math.inf
        return self._step_byte_count * min(rate, max_rate)


class Trials:
    def __init__(self, context: ServiceContext) -> None:
        self._context = context
        self._router = context.router
        self._node = context.config.name
        self._loop = asyncio.get_running_loop()
        self._round_trip_seconds: dict[str, float] = {}  # The shortest so far, by store.
        self._link_rates: dict[tuple[Resource, TrialLength], tuple[float, float]] = {}  # Time and rate.
        self._link_lock = asyncio.Lock()
        self._requested_trials: dict[Resource, asyncio.Task[float]] = {}

    def get_handlers(self) -> Handlers:
        return {
            GetCpuSeconds: self._get_cpu_seconds,
            MeasureResource: self._measure_for_peer,
            TransferBytes: self._transfer_bytes,
        }

    def rank_peers(self, excluded_node: str = "") -> list[str]:
        """Return one store of each other node: the suspect ones last, and otherwise the nearest first."""
        router, processes = self._router, self._router.topology.processes
        excluded_nodes = self._node, excluded_node
        stores = [s for s in router.topology.active_stores if processes[s].node not in excluded_nodes]
        router.runtime.random.shuffle(stores)
        stores_by_node: dict[str, str] = {}
        for store in router.health.rank_peers(rank_by_distance(router, stores, self._node)):
            stores_by_node.setdefault(processes[store].node, store)
        return list(stores_by_node.values())

    async def measure_resource(
        self, resource: Resource, length: TrialLength, excluded_node: str = "", target_rate: float = 0.0
    ) -> float:
        """Return a value in the unit of `resource`, or raise a BodegaError if there is no result."""
        peers = self.rank_peers(excluded_node)[:_PEER_COUNT]
        if length == TrialLength.SCREENING and peers and self._is_near(peers[0]):
            del peers[1:]
        match resource:
            case Resource.CPU:
                return await self._context.runtime.processor.measure_core_count(*_CPU_WORK[length])
            case Resource.LINK | Resource.INBOUND_LINK:
                if len(peers) == _PEER_COUNT:
                    del peers[1]  # Three suffice beside two slow ones, and take less from other transfers.
                if excluded_node:
                    del peers[2:]  # Three references run at once, and the worst does not count.
                async with self._link_lock:
                    return await self._measure_link(resource, peers, length, target_rate)
            case Resource.DISK:
                stores = self._router.topology.node_stores.get(self._node, ())
                return min(
                    [await self._measure_disk(store, length, target_rate) for store in stores],
                    default=math.inf,
                )
            case Resource.DELAY:
                return await self._measure_delay(peers, length)

    async def is_busy(self) -> bool:
        """Tell whether the CPU time of this process's other work would limit a transfer."""
        get_cpu_seconds = self._context.runtime.processor.get_cpu_seconds
        start_time, start_seconds = self._loop.time(), get_cpu_seconds()
        await asyncio.sleep(_BUSY_WINDOW_SECONDS)
        return get_cpu_seconds() - start_seconds > _BUSY_FRACTION * (self._loop.time() - start_time)

    async def _measure_for_peer(self, peer: Peer, request: MeasureResource) -> float:
        """Concurrent requests share one trial. On saturated links, many nodes ask within seconds."""
        if request.resource in LINK_RESOURCES and await self.is_busy():
            raise RequestRefusedError(f"{self._context.process_name} is too busy to be a reference")
        sample_time, rate = self._link_rates.get((request.resource, request.length), (-math.inf, 0.0))
        if (
            self._loop.time() < sample_time + _LINK_RATE_LIFETIME_SECONDS
            and rate < SUFFICIENT_VALUES[Resource.LINK]
        ):
            return rate
        trial = self._requested_trials.get(request.resource)
        if trial is None or trial.done():
            measurement = self.measure_resource(
                request.resource, request.length, peer.name, request.target_rate
            )
            trial = self._requested_trials[request.resource] = self._router.start_background_task(measurement)
            trial.add_done_callback(lambda task: cancel_futures([task]))
        return await asyncio.shield(trial)

    async def _get_cpu_seconds(self, _peer: Peer, _request: GetCpuSeconds) -> float:
        return self._context.runtime.processor.get_runnable_seconds()

    async def _transfer_bytes(self, _peer: Peer, request: TransferBytes) -> bytes:
        return b"" if request.data else bytes(TRIAL_TRANSFER_BYTES)

    def _is_near(self, store: str) -> bool:
        zones = self._router.topology.node_zones
        process = self._router.topology.processes.get(store)
        return process is not None and process.zone == zones.get(self._node) != ""

    def _get_channel(self, process_name: str) -> Channel:
        """Its calls bypass the failure detector, which would abort them behind a saturated link."""
        if process_name not in self._router.topology.processes:
            raise RequestRefusedError(f"{process_name} is not in the cluster")
        return self._router.get_channel(process_name)

    async def _measure_disk(self, store: str, length: TrialLength, target_rate: float) -> float:
        meter = _RateMeter(
            TRIAL_WRITE_BYTES,
            _MIN_DISK_BYTES[length],
            max(target_rate, SUFFICIENT_VALUES[Resource.DISK]),
            self._context.runtime.traffic.count_disk_bytes,
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TRANSFER_TIMEOUT_SECONDS[length]):
                while True:
                    await self._get_channel(store).start_call(WriteBytes())
                    if meter.record_step():
                        break
        return meter.compute_total_rate()

    async def _measure_link(
        self, resource: Resource, peers: list[str], length: TrialLength, target_rate: float
    ) -> float:
        """Return the rate to or from all `peers` together."""
        far_peers = [peer for peer in peers if not self._is_near(peer)]
        new_peers = [peer for peer in far_peers if peer not in self._round_trip_seconds]
        await asyncio.gather(*map(self._measure_round_trip, new_peers))
        round_trips = [self._round_trip_seconds.get(p, math.inf) if p in far_peers else 0.0 for p in peers]
        if not (round_trips := [seconds for seconds in round_trips if seconds <= _MAX_ROUND_TRIP_SECONDS]):
            raise RequestRefusedError(f"no store is within {_MAX_ROUND_TRIP_SECONDS:g} s of {self._node}")
        start_seconds = _START_ROUND_TRIP_COUNT * statistics.median_high(round_trips)
        timeout_seconds = max(_TRANSFER_TIMEOUT_SECONDS[length], start_seconds)
        request = TransferBytes(bytes(TRIAL_TRANSFER_BYTES if resource == Resource.LINK else 0))
        meter = _RateMeter(
            TRIAL_TRANSFER_BYTES,
            _MIN_LINK_BYTES[length],
            max(target_rate, SUFFICIENT_VALUES[resource]),
            lambda: self._context.runtime.traffic.count_link_bytes(resource == Resource.INBOUND_LINK),
        )
        with self._open_channels(peers) as channels:
            await _fill_link(channels, request, meter.record_step, timeout_seconds)
        self._link_rates[resource, length] = self._loop.time(), (rate := meter.compute_total_rate())
        return rate

    async def _measure_round_trip(self, store: str) -> None:
        with contextlib.suppress(BodegaError, TimeoutError):
            async with asyncio.timeout(_ROUND_TRIP_TIMEOUT_SECONDS):
                for _ in range(2):  # The first may wait for a handshake.
                    start_time = self._loop.time()
                    await self._get_channel(store).start_call(GetCpuSeconds())
                    self._record_round_trip(store, self._loop.time() - start_time)

    def _record_round_trip(self, store: str, seconds: float) -> None:
        self._round_trip_seconds[store] = min(seconds, self._round_trip_seconds.get(store, math.inf))

    @contextlib.contextmanager
    def _open_channels(self, peers: list[str]) -> Iterator[list[Channel]]:
        """A trial has its own connections, so that it delays no call and can drop the bytes in flight."""
        processes, network = self._router.topology.processes, self._router.runtime.network
        channels = [Channel(network, processes[peer]) for peer in peers if peer in processes]
        try:
            yield channels
        finally:
            for channel in channels:
                channel.close(OutcomeUnknownError("the trial has ended"))

    async def _measure_delay(self, peers: list[str], length: TrialLength) -> float:
        """Return the delay to the slowest process of this node, or the highest that two of `peers` show."""
        local_names = [
            name
            for name, process in self._router.topology.processes.items()
            if process.node == self._node and process.role in _PROBED_ROLES
        ]
        local_names = [name for name in local_names if name != self._context.process_name]
        delays = await asyncio.gather(
            *(self._probe_process(name, length, name in local_names) for name in peers + local_names)
        )
        remote_delays, local_delays = (
            [delay for delay in part if delay is not None]
            for part in (delays[: len(peers)], delays[len(peers) :])
        )
        # The worst peer may itself be slow, or only the link to it.
        return max(
            [*(sorted(remote_delays)[:-1] if peers[1:] else remote_delays), *local_delays], default=0.0
        )

    async def _probe_process(self, name: str, length: TrialLength, is_local: bool = False) -> float | None:
        """Return the mean stall of consecutive calls, or None if `name` is down or silent.

        Neither the round trip nor the CPU time of the two processes is a stall, so a busy process has none.
        Nor is their wait for a core, because only the trial of the CPU can tell a busy node from a slow one.
        """
        get_own_seconds = self._context.runtime.processor.get_runnable_seconds
        interval_seconds = _LOCAL_INTERVAL_SECONDS if is_local else _REMOTE_INTERVAL_SECONDS[length]
        latencies: list[float] = []
        idle_times: list[float] = []  # At each reply: the clock, less the CPU time of both processes.
        peer_seconds, window_seconds = 0.0, _DELAY_WINDOW_SECONDS[length]
        try:
            async with asyncio.timeout(window_seconds if is_local else _FIRST_REPLY_SECONDS) as window:
                while True:
                    send_time = self._loop.time()
                    peer_seconds = await self._get_channel(name).start_call(GetCpuSeconds())
                    if not latencies:  # The first call may include a handshake, and only starts the window.
                        window.reschedule(self._loop.time() + window_seconds)
                    latencies.append(self._loop.time() - send_time)
                    idle_times.append(self._loop.time() - peer_seconds - get_own_seconds())
                    await asyncio.sleep(interval_seconds)
        except BodegaError:
            return None
        except TimeoutError:
            if not latencies:
                return None
        self._record_round_trip(name, min(latencies))
        end_time = self._loop.time() - peer_seconds - get_own_seconds()
        usual_seconds = interval_seconds + min(latencies)
        waits = [end - start - usual_seconds for start, end in itertools.pairwise([*idle_times, end_time])]
        stall_seconds = sum(seconds for seconds in waits if seconds >= _MIN_STALL_SECONDS)
        is_stalled = stall_seconds >= _MIN_STALLED_FRACTION * window_seconds
        return stall_seconds / len(waits) if is_stalled else 0.0


async def _fill_link(
    channels: list[Channel], request: TransferBytes, record_step: Callable[[], bool], timeout_seconds: float
) -> None:
    """Repeat `request` until `record_step` is true.

    Each reply widens its channel's window, unless a queue has formed: more calls would only delay others.
    """
    calls: dict[asyncio.Future[bytes], tuple[Channel, float]] = {}  # With the start time.
    call_counts = dict.fromkeys(channels, 0)
    min_latencies = dict.fromkeys(channels, math.inf)
    finished = asyncio.Event()

    def start_call(channel: Channel) -> None:
        if not channel.is_closed and call_counts[channel] < _MAX_WINDOW_CALL_COUNT:
            call_counts[channel] += 1
            calls[call := channel.start_call(request)] = channel, channel.loop.time()
            call.add_done_callback(handle_outcome)

    def handle_outcome(call: asyncio.Future[bytes]) -> None:
        channel, start_time = calls.pop(call)
        call_counts[channel] -= 1
        if call.cancelled() or call.exception() is not None or finished.is_set():
            return
        if record_step():
            finished.set()
            return
        latency_seconds = channel.loop.time() - start_time
        min_latencies[channel] = min(min_latencies[channel], latency_seconds)
        start_call(channel)
        if latency_seconds <= _MAX_LATENCY_RATIO * min_latencies[channel] + _LATENCY_MARGIN_SECONDS:
            start_call(channel)

    for channel in channels:
        start_call(channel)
    try:
        async with asyncio.timeout(timeout_seconds):
            await finished.wait()
    except TimeoutError:
        if not calls:
            raise RequestRefusedError("no peer of the trial accepts its transfers") from None
    finally:
        finished.set()
        cancel_futures(list(calls))
