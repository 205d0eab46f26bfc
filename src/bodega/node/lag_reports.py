"""A server process's part in finding slow nodes, about which slow_node.py decides."""

import asyncio
import itertools
import math

from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.health_messages import AvoidNode, Defect, ReportLag
from bodega.protocol.identity import Peer
from bodega.protocol.topology import ProcessRole
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.transport.service import ServiceContext

_MIN_REPORT_INTERVAL_SECONDS = 0.5  # To one node.
# The first of these that a node has runs its trials. Key services have none.
_TESTER_ROLES = (ProcessRole.STORE, ProcessRole.REGISTRY, ProcessRole.GATEWAY, ProcessRole.AGGREGATOR)
_TIMER_INTERVAL_SECONDS = (0.61, 0.83, 0.72)  # They differ, so that no periodic pause avoids them all.
_MAX_TIMER_LAG_SECONDS = 0.06
_DEFECT_SOURCE = "trial"


class LagReporter:
    def __init__(self, context: ServiceContext) -> None:
        self._context = context
        self._router = context.router
        self._report_times: dict[str, float] = {}  # By node.
        self._defect_end_time = -math.inf
        self._defect_timer: asyncio.TimerHandle | None = None

    async def watch_event_loop(self) -> None:
        """For a gateway, because only members time their calls to it."""
        loop = asyncio.get_running_loop()
        for seconds in itertools.cycle(_TIMER_INTERVAL_SECONDS):
            due_time = loop.time() + seconds
            await asyncio.sleep(seconds)
            if loop.time() - due_time > _MAX_TIMER_LAG_SECONDS:
                self.report_lag()

    def report_lag(self, process_name: str | None = None) -> None:
        """Start a trial of the node of `process_name`, or of this one."""
        processes, now = self._router.topology.processes, asyncio.get_running_loop().time()
        process = processes.get(process_name or self._context.process_name)
        if (
            process is None
            or self._context.cluster_version < CLUSTER_VERSION_6
            or now < self._report_times.get(process.node, -math.inf) + _MIN_REPORT_INTERVAL_SECONDS
        ):
            return
        self._report_times[process.node] = now
        testers = [p for p in processes.values() if p.node == process.node and p.role in _TESTER_ROLES]
        if testers:
            tester = min(testers, key=lambda p: (_TESTER_ROLES.index(p.role), p.name))
            self._router.send_unawaited_call(tester.name, ReportLag())

    async def avoid_node(self, peer: Peer, request: AvoidNode) -> None:
        """The defect expires by itself, so it does not outlast a tester that crashes.

        The latest expiry counts.
        """
        if peer.name != self._context.config.name:
            raise AccessDeniedError(f"{peer.name} cannot report a defect of {self._context.config.name}")
        loop, report_defect = asyncio.get_running_loop(), self._router.health.report_defect
        if (end_time := loop.time() + request.seconds) <= self._defect_end_time:
            return
        if self._defect_timer is not None:
            self._defect_timer.cancel()
        report_defect(Defect.PACKET_LOSS, True, _DEFECT_SOURCE)
        self._defect_end_time = end_time
        self._defect_timer = loop.call_at(end_time, report_defect, Defect.PACKET_LOSS, False, _DEFECT_SOURCE)
