"""What the scale scenarios share: thousands of connected sessions, and their load in the background."""

import asyncio
import contextlib
import gc
import itertools
import logging
import math
import resource
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple, Self

import msgspec
import numpy as np

from bodega.bench import steady
from bodega.bench.answers import AnswerLog
from bodega.bench.load import LoadConfig, LoadPhase, PhaseResult, SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed
from bodega.bench.workers import Worker, start_workers
from bodega.client.session import Session
from bodega.protocol.errors import OutcomeUnknownError, RetryableError
from bodega.protocol.health_messages import Ping
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.member_router import MemberRouter

logger = logging.getLogger(__name__)

DEFAULT_SESSION_COUNT = 4000

_CONNECT_TIMEOUT_SECONDS = 60.0
_SETTLE_TIMEOUT_SECONDS = 180.0
_MAX_CONCURRENT_HANDSHAKES = 16  # Per load process.
_MIN_STANDBY_FRACTION = 0.95  # Of the sessions. One whose first handshake was slow waits for minutes.
_PEAK_DURATION_FRACTION = 0.4
_QUIET_DURATION_FRACTION = 0.7
_RAMP_DURATION_FRACTION = 0.2


class Interval(NamedTuple):
    start_time: float  # CLOCK_MONOTONIC.
    end_time: float


async def connect_router(router: MemberRouter, process_names: list[str]) -> None:
    """Open the connection for claims, and the one for bulk transfers if there are `process_names`."""
    await asyncio.gather(
        router.call_gateway(Ping()),
        *(router.call_process(name, GetTopology(), _CONNECT_TIMEOUT_SECONDS) for name in process_names[:1]),
    )


async def open_sessions(sessions: list[tuple[Session, MemberRouter]], process_names: list[str]) -> None:
    """Open a few sessions at a time, and connect each as `connect_router` does."""
    remaining_sessions = iter(sessions)

    async def open_remaining_sessions() -> None:
        for session, router in remaining_sessions:
            await session.open()
            with contextlib.suppress(RetryableError):  # The router has moved to a gateway that is less busy.
                await connect_router(router, process_names)

    await asyncio.gather(*(open_remaining_sessions() for _ in range(_MAX_CONCURRENT_HANDSHAKES)))
    # A real client's heap holds one session. Scanning thousands would add pauses that no client has.
    gc.freeze()
    gc.set_threshold(50_000)


class BackgroundLoad(SteadyLoad):
    """A worker class: the steady load, in a phase that lasts until it is stopped."""

    _phase_task: asyncio.Task[PhaseResult] | None = None

    async def __aenter__(self) -> Self:
        self._stores = self._sessions[0].router.topology.get_process_names(ProcessRole.STORE)
        await open_sessions([(load.session, load.router) for load in self._sessions], self._stores)
        return self

    async def wait_for_standbys(self) -> None:
        """Their handshakes would lower the peak rate, from which the load is derived."""
        deadline = time.monotonic() + _CONNECT_TIMEOUT_SECONDS
        while True:
            self._initial_links = {
                gateways: [link for link in gateways.links if link.is_connected]
                for gateways in (load.router.gateways for load in self._sessions)
            }
            ready_count = sum(len(links) > 1 for links in self._initial_links.values())
            if ready_count >= _MIN_STANDBY_FRACTION * len(self._sessions) or time.monotonic() >= deadline:
                return
            await asyncio.sleep(0.25)

    async def restore_connections(self) -> None:
        """Members take minutes to return to a gateway or shard, whose next fault would affect fewer."""
        for load in self._sessions:
            load.shuffle_shards()
        for gateways, links in self._initial_links.items():
            for link in reversed(links):
                with contextlib.suppress(RetryableError):
                    if not link.is_connected:
                        await link.get_channel(is_bulk=False).start_call(Ping())
                    if link is links[0]:
                        gateways.select_link(link)

    async def __aexit__(self, *exception_info: object) -> None:
        await cancel_tasks(filter(None, [self._phase_task]))
        await super().__aexit__(*exception_info)

    async def refresh_connections(self) -> None:
        """Use every connection, so that no server closes it as idle."""
        for load in self._sessions:
            with contextlib.suppress(RetryableError):  # A store may have restarted, or be down.
                await connect_router(load.router, self._stores)

    async def reconnect_sessions(self) -> None:
        for load in self._sessions:
            load.router.gateways.close(OutcomeUnknownError("the scenario drops every connection"))
        await asyncio.gather(*(connect_router(load.router, []) for load in self._sessions))

    async def start_phase(self, claims_per_second: float) -> None:
        self._phase = LoadPhase(time.monotonic(), math.inf, claims_per_second)
        self._phase_task = asyncio.create_task(self.run_phase(self._phase))

    async def set_claim_rate(self, claims_per_second: float) -> None:
        self._phase.claims_per_second = claims_per_second

    async def stop_phase(self) -> PhaseResult:
        self._phase.duration_seconds = 0.0
        return await self._phase_task if self._phase_task else PhaseResult()


class Population:
    """The bystanders of a scenario. Their claims arrive in an open loop."""

    def __init__(self, testbed: Testbed, options: BenchOptions, workers: list[Worker]) -> None:
        self.workers = workers
        self._testbed = testbed
        self._options = options
        self._intervals: dict[str, Interval] = {}
        self._peak_rate = 0.0  # Records per second.
        self._peak_cost = 0.0  # Server CPU seconds per million records.
        self._waits = np.empty((0, 2))  # The start time and the latency of every claim and submission.

    async def start_load(self, warmup_seconds: float = 0.0) -> None:
        """Measure the peak rate as the steady scenario does, start half of it and measure its latency.

        The peak falls while the indexes grow, so a sustained one needs `warmup_seconds` at peak load first.
        """
        duration_seconds = self._options.duration_seconds
        active_count = math.ceil(steady.DEFAULT_SESSION_COUNT / len(self.workers))
        if warmup_seconds:
            phase = LoadPhase(time.monotonic(), warmup_seconds, max_session_count=active_count)
            await asyncio.gather(*(w.call_method(SteadyLoad.run_phase, phase) for w in self.workers))
        await asyncio.gather(*(w.call_method(BackgroundLoad.wait_for_standbys) for w in self.workers))
        start_cpu_seconds = self._testbed.read_cpu_seconds()
        phase = LoadPhase(
            time.monotonic(), duration_seconds * _PEAK_DURATION_FRACTION, max_session_count=active_count
        )
        results = await asyncio.gather(*(w.call_method(SteadyLoad.run_phase, phase) for w in self.workers))
        record_count = sum(result.settled_record_count for result in results)
        self._peak_rate = record_count / (time.monotonic() - phase.start_time)
        cpu_seconds = self._testbed.read_cpu_seconds()
        roles = (ProcessRole.REGISTRY, ProcessRole.STORE, ProcessRole.GATEWAY)
        self._peak_cost = sum(cpu_seconds[r] - start_cpu_seconds[r] for r in roles) / record_count * 1e6

        logger.info("background load at half of %.0f records/s", self._peak_rate)
        rate = self._compute_worker_rate(0.5)
        await asyncio.gather(*(w.call_method(BackgroundLoad.start_phase, rate) for w in self.workers))
        await asyncio.sleep(duration_seconds * _RAMP_DURATION_FRACTION)
        with self.measure_interval("quiet"):
            await asyncio.sleep(duration_seconds * _QUIET_DURATION_FRACTION)

    async def set_load(self, peak_fraction: float) -> None:
        rate = self._compute_worker_rate(peak_fraction)
        await asyncio.gather(*(w.call_method(BackgroundLoad.set_claim_rate, rate) for w in self.workers))

    @contextlib.contextmanager
    def measure_interval(self, name: str) -> Iterator[None]:
        """Report the latency of the claims that are due inside the block as `<name>_claim_p99_ms`."""
        logger.info("phase %s", name)
        start_time = time.monotonic()
        yield
        self._intervals[name] = Interval(start_time, time.monotonic())

    async def finish_load(self, other_logs: list[AnswerLog], violations: dict[str, int]) -> dict[str, object]:
        """Settle the load, check every answer and return the figures that all scenarios have."""
        logger.info("settling the load and checking the answers")
        calls = [worker.call_method(BackgroundLoad.stop_phase) for worker in self.workers]
        try:
            async with asyncio.timeout(_SETTLE_TIMEOUT_SECONDS):
                results = await asyncio.gather(*calls)
        except TimeoutError:
            message = f"records are unsettled {_SETTLE_TIMEOUT_SECONDS:g} s after the load"
            raise OutcomeUnknownError(message) from None
        logs = await asyncio.gather(*(w.call_method(SteadyLoad.get_answer_log) for w in self.workers))
        load_violations = await steady.find_violations(self._testbed, [*logs, *other_logs])
        # The maximum of each kind, because the scenario and the load may count the same expiries.
        violations = dict(Counter(violations) | Counter(load_violations))
        start_times = np.concatenate([result.claim_start_times for result in results])
        latencies_ms = 1000 * np.concatenate([result.claim_latencies for result in results])
        other_waits = np.reshape([wait for result in results for wait in result.other_waits], (-1, 2))
        self._waits = np.concatenate([np.column_stack([start_times, latencies_ms / 1000]), other_waits])
        figures: dict[str, float] = {}
        for name, (start_time, end_time) in self._intervals.items():
            samples = latencies_ms[(start_time <= start_times) & (start_times < end_time)]
            p50, p99 = np.percentile(samples if len(samples) else [0.0], [50, 99]).tolist()
            figures |= {
                f"{name}_claim_p99_ms": p99,
                f"{name}_claim_p50_ms": p50,
                f"{name}_seconds": end_time - start_time,
            }
        return {
            "records_per_second": self._peak_rate,
            "server_cpu_seconds_per_million": self._peak_cost,
            "claim_p99_ms": max(figures[f"{n}_claim_p99_ms"] for n in self._intervals if n != "quiet"),
            "violation_count": sum(violations.values()),
            "violations": violations,
            "session_count": get_session_count(self._options),
            **figures,
        }

    def compute_stall_seconds(self, interval: Interval, cutoff_time: float) -> float:
        """After `finish_load`, return the longest claim or submission that overlaps `interval`.

        A wait counts only up to `cutoff_time`.
        """
        start_times, latencies = self._waits.T
        overlaps = (start_times < interval.end_time) & (start_times + latencies >= interval.start_time)
        return float(np.minimum(latencies, cutoff_time - start_times)[overlaps].max(initial=0.0))

    def _compute_worker_rate(self, peak_fraction: float) -> float:
        return peak_fraction * self._peak_rate / self._options.claim_size / len(self.workers)


PopulationStarter = Callable[[Testbed, BenchOptions, int], contextlib.AbstractAsyncContextManager[Population]]


def get_session_count(options: BenchOptions) -> int:
    return options.session_count or DEFAULT_SESSION_COUNT


def split_client_cpus(options: BenchOptions) -> tuple[BenchOptions, BenchOptions]:
    """Return options for the bystanders and for the other clients, which must not delay them."""
    cpus = options.choose_client_cpus()
    if cpus is None or len(cpus) < 2:
        return options, options
    count = options.choose_worker_count()
    return (
        msgspec.structs.replace(options, client_cpus=cpus[: len(cpus) // 2][:count]),
        msgspec.structs.replace(options, client_cpus=cpus[len(cpus) // 2 :][:count]),
    )


def count_workers(testbed: Testbed, options: BenchOptions, session_count: int) -> int:
    """Use more processes than CPUs if their connections would exceed the limit of open files."""
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    connection_count = session_count * 2 * len(testbed.router.topology.get_process_names(ProcessRole.GATEWAY))
    min_count = math.ceil(connection_count / max_open_files) if max_open_files > 0 else 1
    return min(max(options.choose_worker_count(), min_count), session_count)


@contextlib.asynccontextmanager
async def start_population(
    testbed: Testbed, options: BenchOptions, other_session_count: int
) -> AsyncIterator[Population]:
    """Connect the sessions that the scenario's `other_session_count` leaves."""
    session_count = max(1, get_session_count(options) - other_session_count)
    worker_count = count_workers(testbed, options, session_count)
    bounds = [session_count * index // worker_count for index in range(worker_count + 1)]
    configs = [
        LoadConfig(options, testbed.create_members(stop - start), start)
        for start, stop in itertools.pairwise(bounds)
    ]
    logger.info("connecting %d bystanders", session_count)
    async with start_workers(BackgroundLoad, configs, options.choose_client_cpus()) as workers:
        yield Population(testbed, options, workers)
