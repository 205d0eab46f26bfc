"""Samples the counters of this machine and the metrics of its server processes, through their restarts."""

import asyncio
import collections
import contextlib
import itertools
import os
import time
from pathlib import Path

import psutil

from benchmarks.full_size.context import CALL_TIMEOUT_SECONDS, Context
from benchmarks.full_size.results import Series
from bodega.cluster.health.status import fetch_status
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetAggregationState
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole

_SAMPLE_SECONDS = 1.0
# The servers' CPU time includes these polls. Only the folds need frequent ones.
_METRICS_SECONDS, _AGGREGATOR_METRICS_SECONDS = 6.0, 2.0
_STATUS_SECONDS = 10.0  # Each poll opens a connection to every process, which the servers' CPU time includes.


class _SeriesWriter:
    def __init__(self, series: Series) -> None:
        self._series = series
        self._values: collections.Counter[str] = collections.Counter()

    def add_sample(self, values: dict[str, float]) -> None:
        """A name that `values` lacks keeps its value."""
        series = self._series
        for name in {*series.columns, *(name for name, value in values.items() if value)}:
            change = round(1000 * values[name]) - self._values[name] if name in values else 0
            series.columns.setdefault(name, [0] * len(series.times)).append(change)
            self._values[name] += change
        series.times.append(round(time.time(), 2))


class UsageSampler:
    """Names are `host/NAME`, or `ROLE/NAME` for the sum over this machine's processes of a role."""

    def __init__(self, context: Context, nodes: list[str]) -> None:
        self._context = context
        self._processes = [part for part in context.router.topology.processes.values() if part.node in nodes]
        self._counters: dict[str, dict[int, float]] = collections.defaultdict(dict)  # By name and process id.
        self._gauges: dict[str, dict[str, float]] = collections.defaultdict(dict)  # By name and process name.

    async def run(self) -> None:
        await asyncio.gather(self._record_samples(), *map(self._poll_metrics, self._processes))

    async def _record_samples(self) -> None:
        writer = _SeriesWriter(self._context.result.usage)
        while True:
            for process in self._processes:
                with contextlib.suppress(psutil.Error):
                    self._read_process(process)
            parts = itertools.chain(self._counters.items(), self._gauges.items())
            values = {name: sum(part.values()) for name, part in parts}
            writer.add_sample(values | _read_host(self._context.run.path))
            await asyncio.sleep(_SAMPLE_SECONDS)

    def _read_process(self, process: ProcessInfo) -> None:
        if pid := self._context.cluster.get_local_process(process).read_pid():
            times, transfers = (handle := psutil.Process(pid)).cpu_times(), handle.io_counters()
            self._counters[f"{process.role}/cpu_seconds"][pid] = times.user + times.system
            if supervisor := handle.parent():
                self._counters["supervisor/cpu_seconds"][supervisor.pid] = sum(supervisor.cpu_times()[:2])
            self._counters[f"{process.role}/system_cpu_seconds"][pid] = times.system
            self._counters[f"{process.role}/written_mb"][pid] = transfers.write_bytes // 10**6
            self._gauges[f"{process.role}/resident_mb"][process.name] = handle.memory_info().rss // 10**6

    async def _poll_metrics(self, process: ProcessInfo) -> None:
        is_aggregator = process.role == ProcessRole.AGGREGATOR
        interval_seconds = _AGGREGATOR_METRICS_SECONDS if is_aggregator else _METRICS_SECONDS
        while True:
            poll = StatusPoll()
            await poll.ask_processes(self._context.router, [process.name], CALL_TIMEOUT_SECONDS)
            if status := poll.statuses.get(process.name):
                metrics = status.metrics | {
                    "is_ledger_leader": poll.find_leader(LEDGER_GROUP) is not None,
                    "led_group_count": sum(poll.find_leader(group) is not None for group in status.groups),
                }
                for name, value in metrics.items():
                    if name.endswith("_total"):
                        self._counters[f"{process.role}/{name}"][status.pid] = value
                    elif abs(value) < 2**40:  # Series has 64-bit integers.
                        self._gauges[f"{process.role}/{name}"][process.name] = value
            await asyncio.sleep(interval_seconds - time.time() % interval_seconds)


async def sample_progress(context: Context) -> None:
    writer = _SeriesWriter(context.result.progress)
    while True:
        with contextlib.suppress(BodegaError):
            state = await context.router.call_leader(GetAggregationState(), CALL_TIMEOUT_SECONDS)
            writer.add_sample(
                {
                    "pending_update_count": state.accepted_count - state.aggregated_count,
                    "version": state.model.version if state.model else 0,
                }
            )
        await asyncio.sleep(_SAMPLE_SECONDS)


async def sample_problems(context: Context) -> None:
    while True:
        with contextlib.suppress(BodegaError):
            problems = (await fetch_status(context.cluster)).problems
            context.result.problems.append((time.time(), [problem.description for problem in problems]))
        await asyncio.sleep(_STATUS_SECONDS)


def _read_host(directory: Path) -> dict[str, float]:
    cpu, device = psutil.cpu_times(), directory.stat().st_dev
    links = [part for name, part in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    values = {
        "cpu_seconds": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "stolen_cpu_seconds": cpu.steal,
        "io_wait_cpu_seconds": cpu.iowait,
        "idle_cpu_seconds": cpu.idle,
        "sent_mb": max((link.bytes_sent for link in links), default=0) // 10**6,
        "received_mb": max((link.bytes_recv for link in links), default=0) // 10**6,
        "free_disk_mb": psutil.disk_usage(str(directory)).free // 10**6,
        "available_memory_mb": psutil.virtual_memory().available // 10**6,
    }
    device_name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    if disk := psutil.disk_io_counters(perdisk=True).get(device_name):
        values["disk_busy_seconds"] = disk.busy_time / 1000
        values["disk_operation_count"] = disk.read_count + disk.write_count
        values["disk_read_mb"], values["disk_written_mb"] = (
            disk.read_bytes // 10**6,
            disk.write_bytes // 10**6,
        )
    return {f"host/{name}": value for name, value in values.items()}
