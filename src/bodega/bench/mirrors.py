"""The mirrors scenario: production clients that all hold the same records, in one of four loads.

Record counts and times are those of the default `duration_seconds`, and scale with it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple

import msgspec
import numpy as np

from bodega.bench.crowd_check import find_violations
from bodega.bench.crowd_clients import CrowdConfig, CrowdLog, CrowdMember, CrowdProgress, CrowdWorker
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed, start_testbed
from bodega.bench.workers import Worker, start_workers
from bodega.simulation.history.tags import TAKEOVER_LIMIT_SECONDS

logger = logging.getLogger(__name__)

_DEFAULT_SHARD_COUNT = 12
_CLIENTS_PER_WORKER = 200
_POLL_SECONDS = 0.1
_KILL_SECONDS = 25.0
_SLOW_RATE, _FAST_RATE = 50.0, 2000.0  # Records per second.
_TASK_SECONDS = 30.0
_WAITER_WINDOW_SECONDS = 30.0


class _Group(NamedTuple):
    member_count: int
    records_per_second: float = _SLOW_RATE
    task_seconds: float = _TASK_SECONDS
    join_seconds: float = 0.0
    join_spread_seconds: float = 0.0
    kill_seconds: float | None = None
    submit_delay_seconds: float = 0.0
    round_trip_seconds: float = 0.0


class _Mirrors:
    """The running clients. `workers` has one list per group."""

    def __init__(self, testbed: Testbed, record_count: int, workers: list[list[Worker]]) -> None:
        self.testbed = testbed
        self.record_count = record_count
        self.start_time = time.monotonic()
        self._workers = workers

    async def wait_for_total(self, group_index: int, field_name: str, min_total: float) -> float:
        """Return the seconds from the start until the group's total of a CrowdProgress field is reached."""
        while True:
            parts: list[CrowdProgress] = await asyncio.gather(
                *(worker.call_method(CrowdWorker.get_progress) for worker in self._workers[group_index])
            )
            if sum(getattr(part, field_name) for part in parts) >= min_total:
                seconds = time.monotonic() - self.start_time
                logger.info("%s has reached %d after %.1f s", field_name, min_total, seconds)
                return seconds
            await asyncio.sleep(_POLL_SECONDS * (1 if len(parts) == 1 else 10))

    async def kill_group(self, group_index: int) -> float:
        """Return the seconds since the start."""
        await asyncio.gather(*(w.call_method(CrowdWorker.kill_clients) for w in self._workers[group_index]))
        return time.monotonic() - self.start_time

    async def measure_server_cores(self, seconds: float) -> float:
        start_seconds, start_time = sum(self.testbed.read_cpu_seconds().values()), time.monotonic()
        await asyncio.sleep(seconds)
        cpu_seconds = sum(self.testbed.read_cpu_seconds().values()) - start_seconds
        return cpu_seconds / (time.monotonic() - start_time)


Figures = dict[str, object]


def _get_scale(options: BenchOptions) -> float:
    return options.duration_seconds / BenchOptions().duration_seconds


@contextlib.asynccontextmanager
async def _run_groups(
    options: BenchOptions, record_count: int, groups: list[_Group], figures: Figures
) -> AsyncIterator[_Mirrors]:
    """When the block ends, stop the clients, check their answers and add the results to `figures`."""
    options = msgspec.structs.replace(options, shard_count=options.shard_count or _DEFAULT_SHARD_COUNT)
    record_count = options.record_count or round(record_count * _get_scale(options))
    async with start_testbed(options, flush_when_idle=False) as testbed:
        configs = _plan_workers(testbed, options, record_count, groups)
        all_configs = [config for group_configs in configs for config in group_configs]
        async with start_workers(CrowdWorker, all_configs, options.choose_client_cpus()) as workers:
            await asyncio.gather(*(worker.call_method(CrowdWorker.start_clients) for worker in workers))
            unassigned = iter(workers)
            yield _Mirrors(testbed, record_count, [[next(unassigned) for _ in part] for part in configs])
            logs = await asyncio.gather(*(worker.call_method(CrowdWorker.stop_clients) for worker in workers))
        violations = await find_violations(testbed, logs)
    takeover_seconds = compute_takeover_seconds(logs)
    if late_count := int(np.count_nonzero(takeover_seconds > TAKEOVER_LIMIT_SECONDS)):
        violations["late_takeover"] = late_count
    figures |= {
        "moved_claim_count": len(takeover_seconds),
        "takeover_max_seconds": float(takeover_seconds.max(initial=0.0)),
        "extra_session_count": sum(len(log.sessions) for log in logs) - sum(g.member_count for g in groups),
        "violation_count": sum(violations.values()),
        "violations": violations,
    }


def _plan_workers(
    testbed: Testbed, options: BenchOptions, record_count: int, groups: list[_Group]
) -> list[list[CrowdConfig]]:
    scale, configs = _get_scale(options), []
    corpus = CorpusSpec(record_count, record_count, 1.0, options.seed, is_mirror=True)
    unassigned = enumerate(testbed.create_members(sum(group.member_count for group in groups)))
    for group in groups:
        offsets = np.linspace(0, group.join_spread_seconds, group.member_count, endpoint=False).tolist()
        kill_seconds = group.kill_seconds and scale * group.kill_seconds
        members = [
            CrowdMember(*next(unassigned), scale * (group.join_seconds + offset), kill_seconds)
            for offset in offsets
        ]
        config = CrowdConfig(
            [],
            corpus,
            max(1, round(group.records_per_second * group.task_seconds * scale)),
            options.client,
            records_per_second=group.records_per_second,
            submit_delay_seconds=scale * group.submit_delay_seconds,
            round_trip_seconds=group.round_trip_seconds,
            logs_sessions=True,
        )
        count = -(-len(members) // _CLIENTS_PER_WORKER)
        configs.append([msgspec.structs.replace(config, members=members[i::count]) for i in range(count)])
    return configs


def compute_takeover_seconds(logs: list[CrowdLog]) -> np.typing.NDArray[np.float64]:
    """For each win of a tag that an earlier session held, return the time since that session's end."""
    wins = [
        (np.frombuffer(data, np.uint64), win_time, session_id, session.earliest_end_time)
        for log in logs
        for session_id, session in log.sessions.items()
        for win_time, data in session.wins
    ]
    words, *columns = zip(*wins, strict=True)
    win_times, session_ids, end_times = (np.repeat(column, list(map(len, words))) for column in columns)
    order = np.lexsort((win_times, tags := np.concatenate(words)))
    earlier, later = order[:-1], order[1:]
    is_takeover = (tags[earlier] == tags[later]) & (session_ids[earlier] != session_ids[later])
    seconds: np.typing.NDArray[np.float64] = (win_times[later] - end_times[earlier])[is_takeover]
    return seconds


async def _measure_slow_mirror(options: BenchOptions) -> Figures:
    """A fast member is killed, and returns after its slow mirror has taken its claims over."""
    scale, figures = _get_scale(options), Figures()
    return_seconds = _KILL_SECONDS + 15 + options.lease_seconds / scale
    groups = [
        _Group(1),
        _Group(1, _FAST_RATE, kill_seconds=_KILL_SECONDS),
        _Group(1, _FAST_RATE, join_seconds=return_seconds),
    ]
    async with _run_groups(options, 200_000, groups, figures) as mirrors:
        await mirrors.wait_for_total(0, "finished_client_count", 1)
        figures["job_seconds"] = await mirrors.wait_for_total(2, "finished_client_count", 1)
        # The killed member has submitted nothing.
        limit_seconds = (mirrors.record_count + _FAST_RATE * return_seconds * scale) / (
            _SLOW_RATE + _FAST_RATE
        )
        figures["limit_seconds"] = min(limit_seconds, mirrors.record_count / _SLOW_RATE)
    return figures


async def _measure_equal_mirrors(options: BenchOptions) -> Figures:
    """Half of the members are killed before their first update."""
    count, figures = max(1, (options.session_count or 100) // 2), Figures()
    survivors = _Group(count, join_spread_seconds=5.0)
    groups = [survivors, survivors._replace(kill_seconds=_KILL_SECONDS)]
    async with _run_groups(options, 6000 * count, groups, figures) as mirrors:
        figures["job_seconds"] = await mirrors.wait_for_total(0, "finished_client_count", count)
        mean_join_seconds = _get_scale(options) * survivors.join_spread_seconds / 2
        figures["limit_seconds"] = mean_join_seconds + mirrors.record_count / (count * _SLOW_RATE)
    return figures


async def _measure_stale_mirror(options: BenchOptions) -> Figures:
    """A member that is 80 ms away has queued records that a fast mirror trains during its first task."""
    figures = Figures()
    groups = [
        _Group(1, task_seconds=4.0, submit_delay_seconds=36.0, round_trip_seconds=0.08),
        _Group(1, 300_000.0, task_seconds=1.0, join_seconds=5.0),
    ]
    async with _run_groups(options, 3_000_000, groups, figures) as mirrors:
        start_seconds = await mirrors.wait_for_total(0, "skipped_count", 1)
        end_seconds = await mirrors.wait_for_total(0, "skipped_count", 0.99 * mirrors.record_count)
        figures["skipped_records_per_second"] = 0.99 * mirrors.record_count / (end_seconds - start_seconds)
    return figures


async def _measure_idle_waiters(options: BenchOptions) -> Figures:
    """One member holds every record in a long task, and the others have nothing else. Then it is killed."""
    count, figures, record_count = options.session_count or 2000, Figures(), 50_000
    holder = _Group(1, record_count, task_seconds=1.0, submit_delay_seconds=3000.0)
    groups = [holder, _Group(count, join_seconds=12.0, join_spread_seconds=15.0)]
    async with _run_groups(options, record_count, groups, figures) as mirrors:
        await mirrors.wait_for_total(1, "contested_count", count * mirrors.record_count)
        window_seconds = _get_scale(options) * _WAITER_WINDOW_SECONDS
        figures["waiting_server_cores"] = await mirrors.measure_server_cores(window_seconds)
        logger.info("the waiters cost %.2f server cores", figures["waiting_server_cores"])
        figures["kill_seconds"] = await mirrors.kill_group(0)
        figures["job_seconds"] = await mirrors.wait_for_total(1, "finished_client_count", count)
    return figures


MIRROR_LOADS: dict[str, Callable[[BenchOptions], Awaitable[Figures]]] = {
    "equal": _measure_equal_mirrors,
    "slow": _measure_slow_mirror,
    "stale": _measure_stale_mirror,
    "waiters": _measure_idle_waiters,
}


async def run_mirrors(options: BenchOptions) -> Figures:
    return await MIRROR_LOADS[options.mirror_load](options)
