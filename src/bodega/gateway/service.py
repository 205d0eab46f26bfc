"""A gateway: members' TLS, routing to leaders and notices. It stores nothing."""

import asyncio

from bodega.gateway.cache_origin import CacheOrigin
from bodega.gateway.forwarding import Forwarder
from bodega.gateway.leaders import LeaderTable
from bodega.gateway.notices import Notices
from bodega.gateway.polls import RegistryPolls
from bodega.gateway.routes import RouteReporter
from bodega.gateway.settings import GatewaySettings
from bodega.protocol.access.access_messages import ApplyRevocationIds
from bodega.protocol.access.enrollment_messages import (
    CertifyMember,
    DescribeRun,
    EnrollMember,
    RunDescription,
)
from bodega.protocol.errors import RequestRefusedError, UnreachableError
from bodega.protocol.gateway_messages import WatchRecords
from bodega.protocol.health_messages import AvoidNode, GetCpuSeconds, Ping, ReportLag
from bodega.protocol.identity import Peer
from bodega.protocol.process_messages import (
    GetNodeSettings,
    GetProcessStatus,
    GetTopology,
    OfferTopology,
    PinClusterVersion,
    SetDrained,
)
from bodega.protocol.stores.bulk_messages import compute_ticket_prefix
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole
from bodega.transport.router import CALL_TIMEOUT_SECONDS
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

_ENROLLMENT_RETRY_SECONDS = 1.0


class GatewayService:
    def __init__(self, context: ServiceContext) -> None:
        self._router = context.router
        self._manifest = context.config.manifest
        self._node_name = context.config.name
        self._enrolling_members: set[int] = set()  # By member number.
        self._leaders = LeaderTable(lambda group: context.router.topology.replicas[group])
        self._notices = Notices(context.router, self._leaders, context.config.manifest.shard_count)
        local_types: list[type] = [
            *self.get_handlers(),
            ApplyRevocationIds,
            AvoidNode,
            GetCpuSeconds,
            ReportLag,
            GetTopology,
            OfferTopology,
            GetProcessStatus,
            GetNodeSettings,
            PinClusterVersion,
            SetDrained,
            Ping,
        ]
        self.forwarder = Forwarder(
            context.router, self._leaders, context.scheduler, frozenset(t.__name__ for t in local_types)
        )
        self._leaders.on_change = self.forwarder.handle_leader_change
        context.runtime.network.enable_relay(self._find_ticket_issuer, context.config.name)
        self._cache_origin = CacheOrigin(context.router)
        if context.config.get_settings("gateway", GatewaySettings).serves_http_caches:
            context.runtime.network.enable_http(self._cache_origin.create_protocol)

    def get_handlers(self) -> Handlers:
        return {
            WatchRecords: self._notices.watch_records,
            DescribeRun: self._describe_run,
            EnrollMember: self._enroll_member,
        }

    def get_metrics(self) -> dict[str, float]:
        return {
            "reachable_group_count": self._leaders.reachable_group_count,
            "lacks_ledger_leader": float(not self._leaders.has_recent_leader(LEDGER_GROUP)),
            "watcher_count": self._notices.watcher_count,
            "cache_objects_total": self._cache_origin.object_count,
            **self.forwarder.get_metrics(),
            **self._router.runtime.network.get_relay_metrics(),
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.forwarder.run())
            tasks.create_task(self._notices.run())
            tasks.create_task(RouteReporter(self._router, self._leaders).run())
            await RegistryPolls(self._router, self._leaders, self._notices, self._node_name).run()

    def _find_ticket_issuer(self, ticket_id: bytes) -> ProcessInfo | None:
        topology = self._router.topology
        for store in topology.get_process_names(ProcessRole.STORE):
            if ticket_id.startswith(compute_ticket_prefix(store)):
                return topology.processes[store]
        return None

    async def _describe_run(self, peer: Peer, request: DescribeRun) -> RunDescription:
        if self._leaders.get_leader(LEDGER_GROUP) is None:  # The next run may have replaced this one.
            raise UnreachableError(f"this gateway reaches no ledger leader of run {self._manifest.run_id}")
        return RunDescription(self._manifest, self._router.topology, self._router.runtime.get_unix_time())

    async def _enroll_member(self, peer: Peer, request: EnrollMember) -> str:
        """The ledger does not queue a gateway's requests, and signs and commits for each."""
        if peer.member_number in self._enrolling_members:
            raise RequestRefusedError(
                f"another enrolment of {peer.name!r} is running",
                retry_after_seconds=_ENROLLMENT_RETRY_SECONDS,
            )
        self._enrolling_members.add(peer.member_number)
        try:
            return await self._router.call_leader(CertifyMember(peer, request), CALL_TIMEOUT_SECONDS)
        finally:
            self._enrolling_members.remove(peer.member_number)
