"""Runs one scenario on a fresh simulated cluster, and reports what it found and which branches it reached."""

import asyncio
import contextlib
import errno
import logging
import os
import tempfile
import traceback
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TextIO

import msgspec

from bodega.cluster.initialize import initialize_cluster
from bodega.protocol.errors import CorruptionError, InvariantError
from bodega.simulation.deterministic.cluster import ClusterFactory, ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.faults import choose_shape, run_random_scenario
from bodega.simulation.deterministic.loads import choose_load
from bodega.simulation.deterministic.scheduler import ProcessLoop
from bodega.simulation.history.report import CheckReport

_SCENARIO_TIMEOUT_SECONDS = 1200.0  # Virtual time. Calls retry for ever, so a lost majority never ends.
_MEMORY_DIRECTORY = "/dev/shm"  # Several times faster than a disk, since SQLite really syncs.


class RunResult(msgspec.Struct):
    seed: int
    failures: list[str]  # Violated promises and invariants, crashes and stalls.
    report: CheckReport
    counters: dict[str, int]  # Injected faults, and log statements by their format string.
    callback_count: int  # Equal between two runs only if they took the same path.


def run_seed(seed: int, log_stream: TextIO | None = None) -> RunResult:
    return run_scenario(run_random_scenario, seed, choose_load(choose_shape(seed), seed), log_stream)


def run_scenario(
    scenario: Callable[[SimulatedCluster], Awaitable[None]],
    seed: int,
    shape: ClusterShape,
    log_stream: TextIO | None = None,
    create_cluster: ClusterFactory = initialize_cluster,
) -> RunResult:
    """`scenario` starts the servers and clients. Its faults are cleared when it returns."""
    report = CheckReport()

    async def run_and_check() -> None:
        nonlocal report
        with _record_exception(cluster):
            async with asyncio.timeout(_SCENARIO_TIMEOUT_SECONDS):
                await scenario(cluster)
        cluster.clear_faults()
        with _record_exception(cluster):
            report = await cluster.settle_and_check()
        await cluster.shut_down()

    parent_directory = _MEMORY_DIRECTORY if os.access(_MEMORY_DIRECTORY, os.W_OK) else None
    with tempfile.TemporaryDirectory(prefix="bodega-", dir=parent_directory) as directory:
        cluster = SimulatedCluster(seed, shape, Path(directory), create_cluster)
        scheduler = cluster.scheduler
        with _capture_logs(cluster, log_stream):
            try:
                scheduler.run_until_done(task := cluster.loop.create_task(run_and_check()))
                task.result()  # A BaseException, such as a failure of pytest.raises, has skipped the checks.
            except InvariantError as error:
                scheduler.failures.append(str(error))
    failures = scheduler.failures + report.describe_violations()
    return RunResult(seed, failures, report, dict(cluster.counters), scheduler.callback_count)


@contextlib.contextmanager
def _record_exception(cluster: SimulatedCluster) -> Iterator[None]:
    try:
        yield
    except Exception:
        cluster.scheduler.failures.append(traceback.format_exc() + cluster.describe_replicas())


class _LogObserver(logging.Handler):
    """Counts log statements as branches. A traceback that no disk fault explains fails the run."""

    def __init__(self, cluster: SimulatedCluster, stream: TextIO | None) -> None:
        super().__init__()
        self._cluster = cluster
        self._stream = stream

    def emit(self, record: logging.LogRecord) -> None:
        loop = asyncio._get_running_loop()
        if not isinstance(loop, ProcessLoop) or loop.is_dead:
            return
        self._cluster.counters[f"{record.name.removeprefix('bodega.')}: {record.msg}"] += 1
        line = f"{self._cluster.scheduler.now:8.3f} {loop.name}: {self.format(record)}"
        error = record.exc_info[1] if record.exc_info else None
        if error is not None and not _is_disk_fault(error):
            self._cluster.scheduler.failures.append(line)
        if self._stream is not None:
            print(line, file=self._stream)


def _is_disk_fault(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in (errno.EIO, errno.ENOSPC)
    return isinstance(error, CorruptionError)


@contextlib.contextmanager
def _capture_logs(cluster: SimulatedCluster, stream: TextIO | None) -> Iterator[None]:
    logger = logging.getLogger("bodega")
    saved = (logger.handlers, logger.propagate, logger.level)
    logger.handlers, logger.propagate = [_LogObserver(cluster, stream)], False
    logger.setLevel(logging.DEBUG)
    try:
        yield
    finally:
        logger.handlers, logger.propagate, level = saved
        logger.setLevel(level)
