"""A server process's part in finding slow nodes, about which store/slow_node.py decides."""

import asyncio
import math

from bodega.protocol.health_messages import AvoidNode, Defect, ReportLag
from bodega.protocol.identity import Peer
from bodega.protocol.topology import ProcessRole
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.transport.service import ServiceContext

_MIN_REPORT_INTERVAL_SECONDS = 0.5  # To one store.
_DEFECT_SOURCE = "trial"


class LagReporter:
    def __init__(self, context: ServiceContext) -> None:
        self._context = context
        self._router = context.router
        self._report_times: dict[str, float] = {}  # By store.
        self._defect_end_time = -math.inf
        self._defect_timer: asyncio.TimerHandle | None = None

    def report_lag(self, peer: str) -> None:
        """One store runs the trials for its whole node: of `peer` if that is a store, or else of itself."""
        topology, now = self._router.topology, asyncio.get_running_loop().time()
        if (
            self._context.cluster_version < CLUSTER_VERSION_6
            or (process := topology.processes.get(peer)) is None
        ):
            return
        for store in self._router.health.rank_peers(topology.node_stores.get(process.node, ()))[:1]:
            if now >= self._report_times.get(store, -math.inf) + _MIN_REPORT_INTERVAL_SECONDS:
                self._report_times[store] = now
                request = ReportLag(peer if process.role == ProcessRole.STORE else store)
                self._router.send_unawaited_call(store, request)

    async def avoid_node(self, _peer: Peer, request: AvoidNode) -> None:
        """The defect expires by itself, so it does not outlast a store that crashes.

        Several stores of the node may ask, and the latest expiry counts.
        """
        loop, report_defect = asyncio.get_running_loop(), self._router.health.report_defect
        if (end_time := loop.time() + request.seconds) <= self._defect_end_time:
            return
        if self._defect_timer is not None:
            self._defect_timer.cancel()
        report_defect(Defect.PACKET_LOSS, True, _DEFECT_SOURCE)
        self._defect_end_time = end_time
        self._defect_timer = loop.call_at(end_time, report_defect, Defect.PACKET_LOSS, False, _DEFECT_SOURCE)
