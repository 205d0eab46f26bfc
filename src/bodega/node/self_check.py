"""Finds the faults of a disk that cannot wait for a trial (slow_node.py): syncs and reads that hang.

Such a process still answers pings, and its callers cannot tell its latency from that of overload. The process
itself can, because the duration of a sync includes no time in a queue of requests. It reports a defect to all
its peers, which then move uploads, leaderships and members elsewhere.
"""

import asyncio
import collections
import errno
import logging
import math
import statistics
from collections.abc import Callable

from bodega.protocol.health_messages import Defect, GetSyncSeconds
from bodega.protocol.identity import Peer
from bodega.protocol.topology import ProcessRole
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS, compute_batch_delay
from bodega.runtime.tasks import cancel_futures
from bodega.transport.health import HealthTable
from bodega.transport.server import RpcServer
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

# Batch intervals between two probes of the disk. An update waits for several syncs of its stores, and a node
# has fewer stores than registries. The other roles sync rarely or never.
_PROBE_PERIODS = {ProcessRole.STORE: 1, ProcessRole.REGISTRY: 2}
_DEFAULT_PROBE_PERIOD = 8
_HUNG_SYNC_SECONDS = 10.0
_DISK_FAILURE_ERRNOS = frozenset({errno.EIO, errno.EROFS, errno.EBADMSG, errno.EUCLEAN})
_SLOW_SYNC_SECONDS = 0.25  # Such a sync starts a trial.
_SLOW_SYNC_FACTOR = 4  # Of the median of the other nodes, whose disks have the same load.
_STALLED_SYNC_SECONDS = 1.0  # Such a sync is a defect by itself, unless the other disks are as slow.
_HUNG_READ_PROBE_COUNT = 6  # Consecutive fast syncs during which reads are pending and none completes.
_COMPARED_STORE_COUNT = 4
_SYNC_SAMPLE_COUNT = 3
_METRIC_WINDOW_INTERVALS = 24
_HOLD_RANGE_SECONDS = (20.0, 600.0)


class DefectLatch:
    """Hysteresis: the symptom may vanish only because the load has left. Each relapse doubles the hold."""

    def __init__(self, health: HealthTable, defect: Defect) -> None:
        self._health = health
        self._defect = defect
        self.is_present = False
        self._hold_seconds = 0.0
        self._end_time = -math.inf

    def record_sample(self, now: float, evidence: str | None) -> None:
        """`evidence` describes the symptom, and is None without one."""
        was_present = self.is_present
        if evidence is not None:
            if not was_present:
                min_seconds, max_seconds = _HOLD_RANGE_SECONDS
                is_relapse = now - self._end_time < max_seconds
                # While another defect keeps the load away, the symptom comes and goes with the trials.
                relapse_seconds = (1 if self._health.own_report.defects else 2) * self._hold_seconds
                self._hold_seconds = min(relapse_seconds, max_seconds) if is_relapse else min_seconds
                logger.warning("reporting the defect %s: %s", self._defect, evidence)
            self._end_time = now + self._hold_seconds
        elif was_present and now >= self._end_time:
            logger.info("the defect %s has ended", self._defect)
        self.is_present = now < self._end_time
        self._health.report_defect(self._defect, self.is_present)


class SelfCheck:
    def __init__(self, context: ServiceContext, get_rpc_server: Callable[[], RpcServer]) -> None:
        self.metrics: dict[str, float] = {}
        self._context = context
        self._router = context.router
        self._process = context.config.topology.processes[context.process_name]
        self._get_rpc_server = get_rpc_server
        self._loop = asyncio.get_running_loop()
        self._sync_samples: collections.deque[float] = collections.deque(
            [0.0], maxlen=_METRIC_WINDOW_INTERVALS
        )
        self._sync_end_times = collections.deque([self._loop.time()], maxlen=_SYNC_SAMPLE_COUNT)
        self._probe_start_time = math.inf  # Of the running probe.
        self._lacks_descriptors = False  # In the last probe.

    async def get_sync_seconds(self, peer: Peer, request: GetSyncSeconds) -> float:
        return max(*self._sync_samples, self._loop.time() - self._probe_start_time)

    async def _wait_for_interval(self, interval_count: int = 1) -> None:
        """The process wakes at the end of each batch interval anyway."""
        delay_seconds = compute_batch_delay(self._context.runtime.get_unix_time())
        await asyncio.sleep(delay_seconds + (interval_count - 1) * BATCH_INTERVAL_SECONDS)

    async def run(self) -> None:
        latch = DefectLatch(self._router.health, Defect.SLOW_DISK)
        disk = self._context.runtime.disk
        completed_read_count = hung_probe_count = 0

        async def record_slow_disk(sync_seconds: float) -> None:
            evidence = None
            if await self._should_report_slow_disk(sync_seconds):
                evidence = f"a sync takes {sync_seconds:.2f} s or more"
            latch.record_sample(self._loop.time(), evidence)

        while True:
            await self._wait_for_interval(_PROBE_PERIODS.get(self._process.role, _DEFAULT_PROBE_PERIOD))
            self._probe_start_time = self._loop.time()
            probe = self._loop.run_in_executor(None, self._measure_sync_seconds)
            try:
                # In steps, so that a stall of the event loop counts as one short step.
                waited_seconds = 0.0
                while not (await asyncio.wait([probe], timeout=_SLOW_SYNC_SECONDS))[0]:
                    waited_seconds += _SLOW_SYNC_SECONDS
                    self._update_sync_metric(waited_seconds)
                    if waited_seconds >= _HUNG_SYNC_SECONDS:
                        self.metrics["is_disk_failing"] = 1.0
                    if waited_seconds == _SLOW_SYNC_SECONDS:
                        self._router.health.on_delay(None)
                    if waited_seconds >= _STALLED_SYNC_SECONDS:
                        await record_slow_disk(waited_seconds)
                    # If the other disks are as slow, a timeout would only cost a call its queue position.
                    self._set_stalled(
                        self._process.role in (ProcessRole.STORE, ProcessRole.KEY_SERVICE)
                        and waited_seconds >= _HUNG_SYNC_SECONDS
                        and Defect.SLOW_DISK in self._router.health.own_report.defects
                    )
            finally:
                cancel_futures([probe])
                self._set_stalled(False)
            self._probe_start_time = math.inf
            self.metrics["is_disk_failing"] = float(probe.result() is None)
            self._sync_samples.append(sync_seconds := probe.result() or 0.0)
            self._sync_end_times.append(self._loop.time())
            self._update_sync_metric()
            is_read_waiting = disk.pending_read_count and disk.completed_read_count == completed_read_count
            hung_probe_count = (
                hung_probe_count + 1 if is_read_waiting and sync_seconds < _SLOW_SYNC_SECONDS else 0
            )
            completed_read_count = disk.completed_read_count
            self.metrics["has_hung_reads"] = float(hung_probe_count >= _HUNG_READ_PROBE_COUNT)
            if sync_seconds >= _STALLED_SYNC_SECONDS:
                await record_slow_disk(sync_seconds)
            elif self._lacks_descriptors and self._process.role in _PROBE_PERIODS:
                latch.record_sample(self._loop.time(), "no file can be opened, for lack of descriptors")
            elif hung_probe_count >= _HUNG_READ_PROBE_COUNT:
                latch.record_sample(self._loop.time(), f"{disk.pending_read_count} reads from the disk hang")
            else:
                latch.record_sample(self._loop.time(), None)

    def _set_stalled(self, is_stalled: bool) -> None:
        server = self._get_rpc_server()
        server.credits.is_stalled = server.node_credits.is_stalled = is_stalled

    def _update_sync_metric(self, running_seconds: float = 0.0) -> None:
        """Report the fastest of the last probes in the metric window, but never a single probe.

        `running_seconds` is a lower bound for the duration of the running probe.
        """
        min_end_time = self._loop.time() - _METRIC_WINDOW_INTERVALS * BATCH_INTERVAL_SECONDS
        recent_count = sum(end_time >= min_end_time for end_time in self._sync_end_times)
        sync_seconds = min(list(self._sync_samples)[-max(2, recent_count) :])
        if recent_count < 2:
            sync_seconds = max(sync_seconds, min(self._sync_samples[-1], running_seconds))
        self.metrics["disk_sync_seconds"] = sync_seconds

    def _measure_sync_seconds(self) -> float | None:
        """Return None if the disk fails."""
        try:
            sync_seconds = self._context.runtime.disk.measure_sync_seconds(self._context.data_directory)
        except OSError as error:  # The count of free bytes shows neither a quota nor a lack of inodes.
            self.metrics["is_disk_full"] = float(error.errno in (errno.ENOSPC, errno.EDQUOT))
            self._lacks_descriptors = error.errno in (errno.EMFILE, errno.ENFILE)
            return None if error.errno in _DISK_FAILURE_ERRNOS else 0.0
        self.metrics["is_disk_full"], self._lacks_descriptors = 0.0, False
        return sync_seconds

    async def _should_report_slow_disk(self, sync_seconds: float) -> bool:
        if self._process.role == ProcessRole.KEY_SERVICE:  # It syncs too rarely for a slow disk to matter.
            return sync_seconds >= _HUNG_SYNC_SECONDS and any(
                process.role == ProcessRole.KEY_SERVICE and process.node != self._process.node
                for process in self._router.topology.processes.values()
            )
        return self._process.role in _PROBE_PERIODS and await self._is_disk_outlier(sync_seconds)

    async def _is_disk_outlier(self, sync_seconds: float) -> bool:
        """If the other disks are as slow, the cause is the load, and moving it would gain nothing."""
        router, topology = self._router, self._router.topology
        stores = [s for s in topology.active_stores if topology.processes[s].node != self._process.node]
        router.runtime.random.shuffle(stores)
        calls = [
            router.start_call(store, GetSyncSeconds(), _SLOW_SYNC_SECONDS)
            for store in stores[:_COMPARED_STORE_COUNT]
        ]
        try:
            if calls:
                await asyncio.wait(calls, timeout=_SLOW_SYNC_SECONDS)
            samples = [call.result() for call in calls if call.done() and call.exception() is None]
        finally:
            cancel_futures(calls)
        return bool(samples) and sync_seconds > _SLOW_SYNC_FACTOR * statistics.median_high(samples)
