"""A gateway: members' TLS, routing to leaders and notices. It stores nothing."""

import asyncio

from bodega.gateway.cache_origin import CacheOrigin
from bodega.gateway.forwarding import Forwarder
from bodega.gateway.leaders import LeaderTable
from bodega.gateway.notices import Notices
from bodega.gateway.routes import RouteReporter
from bodega.gateway.settings import GatewaySettings
from bodega.protocol.access.access_messages import ApplyRevocationIds
from bodega.protocol.access.enrollment_messages import (
    CertifyMember,
    DescribeRun,
    EnrollMember,
    RunDescription,
)
from bodega.protocol.errors import BodegaError, RequestRefusedError, UnreachableError
from bodega.protocol.gateway_messages import WatchGroups, WatchRecords
from bodega.protocol.health_messages import AvoidNode, GetRelayedByteCount, Ping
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
from bodega.protocol.timeouts import PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole, parse_shard_group
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS, compute_batch_delay
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import CALL_TIMEOUT_SECONDS
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

# A poll returns at once on an expiry or a change of leader. Its wait only delays the events of done claims,
# of claims that are watched from now on, and of a process that has gone silent.
_MAX_WAIT_SECONDS = 2 * BATCH_INTERVAL_SECONDS
_MAX_POLLS_PER_SECOND = 32
_ENROLLMENT_RETRY_SECONDS = 1.0
_BATCH_OFFSET_SECONDS = 0.1  # Polls end this long after the batch interval, when its updates are saved.


class GatewayService:
    def __init__(self, context: ServiceContext) -> None:
        self._router = context.router
        self._manifest = context.config.manifest
        self._node_name = context.config.name
        self._registry_count = 0
        self._enrolling_members: set[int] = set()  # By member number.
        self._leaders = LeaderTable(lambda group: context.router.topology.replicas[group])
        self._notices = Notices(context.router, self._leaders, context.config.manifest.shard_count)
        local_types: list[type] = [
            *self.get_handlers(),
            ApplyRevocationIds,
            AvoidNode,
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
            GetRelayedByteCount: self._get_relayed_byte_count,
        }

    async def _get_relayed_byte_count(self, _peer: Peer, _request: GetRelayedByteCount) -> int:
        return self._router.transfer_meter.count_relayed_bytes()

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
        router = self._router
        polls: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.forwarder.run())
            tasks.create_task(self._notices.run())
            tasks.create_task(RouteReporter(router, self._leaders).run())
            while True:
                topology = router.topology
                self._leaders.is_node_removed = is_removed = self._node_name in topology.removed_nodes
                names = [] if is_removed else topology.get_process_names(ProcessRole.REGISTRY)
                self._registry_count = len(names)
                await cancel_tasks([polls.pop(name) for name in list(polls) if name not in names])
                for name in names:
                    if name not in polls:
                        polls[name] = tasks.create_task(self._follow_registry(name))
                await router.topology_changed.wait_until(lambda: router.topology is not topology)  # noqa: B023

    def _find_ticket_issuer(self, ticket_id: bytes) -> ProcessInfo | None:
        topology = self._router.topology
        for store in topology.get_process_names(ProcessRole.STORE):
            if ticket_id.startswith(compute_ticket_prefix(store)):
                return topology.processes[store]
        return None

    async def _follow_registry(self, name: str) -> None:
        try:
            while True:
                await self._poll_registry(name)
        finally:
            self._leaders.record_loss(name)

    async def _poll_registry(self, name: str) -> None:
        terms = self._leaders.get_terms(name)
        shards = [parse_shard_group(group) for group in terms if group != LEDGER_GROUP]
        cursors = self._notices.create_cursors(shards)
        try:
            request = WatchGroups(
                terms, cursors, self._compute_wait_seconds(), self._notices.list_surplus_sessions()
            )
            events = await self._router.call_process(name, request, PROBE_TIMEOUT_SECONDS)
        except BodegaError:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            return
        self._leaders.record_events(name, events)
        self._notices.record_demand(events.demanded_sessions)
        for shard, shard_events in events.shards.items():
            self._notices.record_events(shard, cursors.get(shard), shard_events)

    def _compute_wait_seconds(self) -> float:
        """The polls of all gateways end together, so that they share a wake-up at both ends."""
        interval_seconds = BATCH_INTERVAL_SECONDS / (2 if self._notices.has_idle_watcher else 1)
        while interval_seconds < min(_MAX_WAIT_SECONDS, self._registry_count / _MAX_POLLS_PER_SECOND):
            interval_seconds *= 2
        unix_time = self._router.runtime.get_unix_time()
        return compute_batch_delay(unix_time - _BATCH_OFFSET_SECONDS, interval_seconds)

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
