"""The samples of all machines within one interval of a run."""

import collections
from typing import NamedTuple

import numpy as np

from benchmarks.full_size.results import MachineResult, Series, Wait, WaitKind

_FOLD_SECONDS_NAME = "aggregator/due_fold_seconds_total"
_METRICS_DELAY_SECONDS = 3.0  # From an event to the first sample that certainly has it.


class Window(NamedTuple):
    name: str
    start_time: float
    end_time: float


def decode_column(series: Series, name: str) -> np.ndarray:
    return np.cumsum(series.columns.get(name) or np.zeros(len(series.times)), dtype=float) / 1000


class WindowSamples:
    """A task counts in the window in which it ends, and a wait in each window that it overlaps."""

    def __init__(self, results: list[MachineResult], window: Window) -> None:
        _, self.start_time, self.end_time = window
        self.seconds = self.end_time - self.start_time
        self.plan = plan = results[0].plan
        self.results = results
        by_host = {result.name: result for result in results}
        self.servers = [by_host[host] for host in dict.fromkeys(plan.server_hosts) if host in by_host]
        self.load_machines = [by_host[host] for host in plan.load_hosts if host in by_host]
        self.operator = by_host.get(plan.load_hosts[-1]) or MachineResult(plan, "")
        self.tasks = [
            task for result in results for task in result.load.tasks if self.contains(task.end_time)
        ]
        self.waits: dict[WaitKind, list[Wait]] = collections.defaultdict(list)
        for wait in (wait for result in results for wait in result.load.waits):
            if 1000 * self.start_time - wait.milliseconds <= wait.start_time_ms < 1000 * self.end_time:
                self.waits[wait.kind].append(wait)

    def contains(self, time: float) -> bool:
        return self.start_time <= time < self.end_time

    def compute_rate(self, result: MachineResult, name: str) -> float:
        """Return the increase per second of a counter of one machine."""
        if not result.usage.times:
            return np.nan
        values = decode_column(result.usage, name)
        first, last = np.interp([self.start_time, self.end_time], result.usage.times, values)
        return float(last - first) / self.seconds

    def sum_rates(self, name: str) -> float:
        return sum(self.compute_rate(result, name) for result in self.results)

    def select_values(self, series: Series, name: str) -> np.ndarray:
        """Return a gauge's samples, or one NaN if there is none."""
        bounds = self.start_time, self.end_time
        values = decode_column(series, name)[slice(*np.searchsorted(series.times, bounds))]
        return values if len(values) else np.array([np.nan])

    def list_fold_seconds(self) -> np.ndarray:
        """Return how long each version waited for each server, by version and server.

        A server's counter rises when it finishes its slices. If that happens within _METRICS_DELAY_SECONDS of
        the previous publication, the time may be attributed to the previous version.
        """
        progress = self.operator.progress
        times = np.array(progress.times)[np.flatnonzero(progress.columns.get("version", []))]
        if len(times) < 2:
            return np.empty((0, len(self.servers)))
        bounds = times + _METRICS_DELAY_SECONDS
        totals = [
            np.interp(bounds, server.usage.times, decode_column(server.usage, _FOLD_SECONDS_NAME))
            for server in self.servers
        ]
        return np.diff(totals).T[[self.contains(time) for time in times[1:]]]
