"""One server process, independent of the operating system: its service, RPC server and control state."""

import asyncio
import os
import pkgutil
import sys
import time
from collections.abc import Collection
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

import msgspec
import psutil

from bodega.node.control import ControlFollower, load_control_state
from bodega.node.gateway_reports import follow_gateway_reports
from bodega.node.lag_reports import LagReporter
from bodega.node.layout import get_control_path, get_data_directory
from bodega.node.parameter_check import ParameterCheck
from bodega.node.process_config import read_process_config
from bodega.node.retransmissions import RetransmissionMeter
from bodega.node.run_identity import check_stored_run
from bodega.node.self_check import SelfCheck
from bodega.node.slow_node import SlowNodeCheck
from bodega.node.start_refusals import ReportedRefusals, clear_refusal
from bodega.node.status_poll import AUDIT_REFUSAL_MESSAGE
from bodega.protocol.access.access_messages import ApplyRevocationIds
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import ConflictError, InputError, RequestRefusedError
from bodega.protocol.health_messages import AvoidNode, Defect, FindLeaders, GetSyncSeconds, HealthReport
from bodega.protocol.identity import OPERATOR_ROLES, Peer, Role
from bodega.protocol.process_messages import (
    MIN_PARTITION_SECONDS,
    GetNodeSettings,
    GetProcessStatus,
    GetTopology,
    OfferTopology,
    PinClusterVersion,
    ProcessStatus,
    SetDrained,
)
from bodega.protocol.run.run_parameters import CompareClusterFile, GetRunParameters, ReportStartRefusal
from bodega.protocol.stores.bulk_messages import BulkTicket, IssueBulkTicket
from bodega.protocol.stores.store_messages import ReadChunks
from bodega.protocol.topology import ControlState, ProcessRole, Topology
from bodega.protocol.versions import CLUSTER_VERSION_6, LATEST_CLUSTER_VERSION, RELEASE
from bodega.runtime.environment import Runtime
from bodega.runtime.paths import path_exists
from bodega.transport.router import Router
from bodega.transport.server import Handler, Handlers, RpcServer
from bodega.transport.service import Service, ServiceContext

if TYPE_CHECKING:
    from bodega.gateway.service import GatewayService
    from bodega.node.registry import RegistryService

# Imported by name, so that a process loads only the code of its own role.
_SERVICE_CLASSES = {
    ProcessRole.REGISTRY: "bodega.node.registry:RegistryService",
    ProcessRole.STORE: "bodega.store.service:StoreService",
    ProcessRole.AGGREGATOR: "bodega.aggregation.aggregator:Aggregator",
    ProcessRole.KEY_SERVICE: "bodega.tagging.key_service:KeyService",
    ProcessRole.GATEWAY: "bodega.gateway.service:GatewayService",
}


class ServerProcess:
    """Construct it on the event loop."""

    def __init__(
        self,
        node_directory: Path,
        config: NodeConfig,
        process_name: str,
        runtime: Runtime,
        audit_directory: Path | None = None,
    ) -> None:
        info = config.topology.processes.get(process_name)
        if info is None or info.node != config.name:
            raise InputError(f"node {config.name} has no process named {process_name!r}")
        check_stored_run(get_data_directory(audit_directory or node_directory, process_name), config)
        self.info = info
        self.has_persistent_state = info.role not in (ProcessRole.GATEWAY, ProcessRole.AGGREGATOR)
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()
        self.certificate_metrics: dict[str, float] = {}
        self._control_path = get_control_path(audit_directory or node_directory, process_name)
        data_directory = get_data_directory(audit_directory or node_directory, process_name)
        for directory in (self._control_path.parent, data_directory.parent, data_directory):
            directory.mkdir(mode=0o700, exist_ok=True)
            runtime.disk.sync_directory(directory.parent)

        self._run_id = config.manifest.run_id if config.requires_run_id else ""
        control = load_control_state(self._control_path, config.topology, self._run_id, config.initial_limits)
        router = Router(runtime, control.topology, is_server=True)
        router.transfer_meter.own_process = info
        self.context = ServiceContext(process_name, config, runtime, router, node_directory, data_directory)
        self.context.control.state = control
        self._control_follower = ControlFollower(
            router, self._control_path, control, self._apply_control_state
        )
        self._parameter_check = check = ParameterCheck(self.context, info.role)
        self._is_drained = False
        self._drain_sequence = 0
        self._refusals = ReportedRefusals(router)
        self.service: Service = pkgutil.resolve_name(_SERVICE_CLASSES[info.role])(self.context)
        self.registry = cast("RegistryService", self.service) if info.role == ProcessRole.REGISTRY else None
        self._self_check = SelfCheck(self.context, lambda: self.rpc_server)
        self._retransmissions = RetransmissionMeter(router, info, lambda: self.rpc_server)
        self._lag_reporter = lag_reporter = LagReporter(self.context)
        router.progress.on_overdue = router.health.on_delay = lag_reporter.report_lag
        self._slow_node_check = SlowNodeCheck(self.context)
        service_handlers = self.service.get_handlers()
        if info.role == ProcessRole.STORE:
            service_handlers = {**service_handlers, IssueBulkTicket: self._issue_bulk_ticket}
        if not self.registry:
            service_handlers = {key: check.guard_handler(value) for key, value in service_handlers.items()}
        handlers: Handlers = {
            AvoidNode: lag_reporter.avoid_node,
            FindLeaders: self._find_leaders,
            GetSyncSeconds: self._self_check.get_sync_seconds,
            **self._slow_node_check.get_handlers(),
            **service_handlers,
            GetRunParameters: check.get_report,
            CompareClusterFile: check.compare_cluster_file,
            ReportStartRefusal: self._refusals.record_refusal,
            GetTopology: self._get_topology,
            OfferTopology: self._adopt_topology,
            GetProcessStatus: self._get_status,
            GetNodeSettings: self._read_settings,
            PinClusterVersion: self._pin_cluster_version,
            SetDrained: self._set_drained,
            ApplyRevocationIds: self._apply_revocation_ids,
        }
        if audit_directory:
            handlers = {key: _restrict_to_audit(value, audit_directory) for key, value in handlers.items()}
        notification_handlers = self.registry.get_notification_handlers() if self.registry else {}
        self.rpc_server = RpcServer(runtime.network, handlers, notification_handlers, self.context.credits)
        if self.registry:
            self.rpc_server.choose_queue = self.registry.choose_queue
        self.rpc_server.accepts_members = info.role not in (ProcessRole.REGISTRY, ProcessRole.STORE)
        self.rpc_server.get_cluster_version = lambda: self.context.cluster_version
        self.rpc_server.is_node_removed = lambda node: node in router.topology.removed_nodes
        if info.role == ProcessRole.GATEWAY:
            self.rpc_server.forwarder = cast("GatewayService", self.service).forwarder
        self.rpc_server.revoke_members([*control.revoked_members, *config.revoked_members])

    async def run(self) -> None:
        """Serve until cancelled."""
        router = self.context.router
        router.runtime.network.count_relayed_bytes(router.transfer_meter.record_relayed_bytes)
        try:
            await self._parameter_check.check_before_start()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._parameter_check.run_service(self.service))
                tasks.create_task(self._parameter_check.check_until_recorded())
                tasks.create_task(clear_refusal(router, self.context.node_directory, self.info.name))
                listen_address = self.context.config.get_listen_address(self.info.address)
                tasks.create_task(self.rpc_server.run(listen_address))
                tasks.create_task(self._control_follower.run())
                tasks.create_task(self._self_check.run())
                tasks.create_task(self._retransmissions.run())
                tasks.create_task(self._slow_node_check.run())
                tasks.create_task(self._publish_reports())
                if self.info.role == ProcessRole.GATEWAY:
                    tasks.create_task(self._lag_reporter.watch_event_loop())
                if self.info.role in (ProcessRole.STORE, ProcessRole.AGGREGATOR):
                    tasks.create_task(follow_gateway_reports(router, self.info))
        finally:
            await router.close()

    def get_status(self, includes_resource_usage: bool = False) -> ProcessStatus:
        directory = self.context.data_directory
        if not self.has_persistent_state:
            directory = next(filter(path_exists, [directory, *directory.parents]))
        return ProcessStatus(
            pid=os.getpid(),
            cpu_seconds=time.process_time(),
            free_disk_bytes=self.context.runtime.disk.get_free_bytes(directory),
            topology_version=self.context.router.topology.version,
            topology_digest=self.context.router.topology.digest,
            uptime_seconds=self._loop.time() - self._start_time,
            silent_peers=self.context.router.list_silent_peers(MIN_PARTITION_SECONDS),
            start_refusals=self._refusals.messages,
            metrics={
                "awaits_run_parameters": float(not self.context.parameters_accepted.is_set()),
                "defect_count": len(self.context.router.health.own_report.defects),
                "revoked_member_count": len(self.rpc_server.revoked_members),
                "connection_count": len(self.rpc_server.connections),
                **self.certificate_metrics,
                "tcp_retransmitted_fraction": self._retransmissions.fraction,
                **self._self_check.metrics,
                **self._slow_node_check.get_metrics(),
                **self.context.credits.get_metrics(),
                **self.context.router.transfer_meter.get_metrics(),
                **self.context.router.progress.get_metrics(),
                **self.service.get_metrics(),
                **(_measure_resource_usage() if includes_resource_usage else {}),
            },
            groups=self.registry.get_group_statuses() if self.registry else {},
            claim_latency=self.registry.claim_latency if self.registry else None,
            release=RELEASE,
            max_cluster_version=LATEST_CLUSTER_VERSION,
            cluster_version=self.context.cluster_version,
            is_drained=self._is_drained,
            drain_sequence=self._drain_sequence,
            replacement_delays=self.registry.topology_controller.compute_replacement_delays()
            if self.registry
            else {},
        )

    def add_revocations(self, revocation_ids: Collection[int]) -> None:
        """Apply revocations that did not come from the ledger. A registry commits them when it leads it."""
        self.rpc_server.revoke_members(revocation_ids)
        self.context.pending_revocations.update(revocation_ids)

    async def _apply_revocation_ids(self, peer: Peer, request: ApplyRevocationIds) -> None:
        self.add_revocations(request.revocation_ids)
        await self._control_follower.save_revocations(request.revocation_ids)

    async def _publish_reports(self) -> None:
        health, report = self.context.router.health, HealthReport()
        while True:
            await health.changed.wait_until(lambda: health.own_report != report)
            self.rpc_server.publish_report(report := health.own_report)
            if self.registry:
                self.registry.host.has_defect = bool(health.own_report.defects)

    async def _find_leaders(self, peer: Peer, request: FindLeaders) -> dict[str, str]:
        host = self.registry.host if self.registry else None
        return {group: name for group in request.groups if host and (name := host.get_active_leader(group))}

    def _apply_control_state(self, control: ControlState) -> None:
        self.context.router.update_topology(control.topology)
        self.rpc_server.revoke_members(control.revoked_members)
        self.context.control.state = control
        self.context.control.changed.notify_waiters()

    async def _issue_bulk_ticket(self, peer: Peer, request: IssueBulkTicket) -> BulkTicket:
        ticket = self.context.runtime.network.issue_ticket(self.info.name, peer, request.expiry_unix_time)
        allows_batches = self.context.cluster_version >= CLUSTER_VERSION_6 and peer.role in ReadChunks.roles
        return msgspec.structs.replace(ticket, allows_batches=allows_batches)

    async def _set_drained(self, peer: Peer, request: SetDrained) -> None:
        if request.sequence > self._drain_sequence:
            self._drain_sequence = request.sequence
            self._is_drained = request.is_drained
            if self.info.role != ProcessRole.GATEWAY:  # Its members stay until it stops.
                self.context.router.health.report_defect(Defect.NO_ROUTE, request.is_drained)
        elif request.is_drained != self._is_drained:
            raise ConflictError(f"{request.sequence=} is not above drain_sequence={self._drain_sequence}")

    async def _pin_cluster_version(self, peer: Peer, request: PinClusterVersion) -> None:
        await self._control_follower.pin_version(request.version)

    async def _read_settings(self, peer: Peer, request: GetNodeSettings) -> dict[str, dict[str, Any]]:
        """Read the file again, because an edit may still await the restart."""
        config = await asyncio.to_thread(read_process_config, self.context.node_directory, self.info.name)
        return config.settings

    async def _get_topology(self, peer: Peer, request: GetTopology) -> Topology:
        return self.context.router.topology

    async def _adopt_topology(self, peer: Peer, request: OfferTopology) -> None:
        self.context.router.update_topology(request.topology)

    async def _get_status(self, peer: Peer, request: GetProcessStatus) -> ProcessStatus:
        if self.registry and request.failure_seconds is not None and peer.role == Role.NODE:
            self.registry.topology_controller.set_failure_seconds(request.failure_seconds)
        return self.get_status(request.includes_resource_usage)


def _restrict_to_audit(handler: Handler, audit_directory: Path) -> Handler:
    """Refuse every operator but the audit, whose certificate has the name of `audit_directory`.

    The copy is deleted with its changes, and what it reports is on a history that the stored data never gets.
    """

    async def handle_request(peer: Peer, request: Any) -> Any:
        if peer.role in OPERATOR_ROLES and peer.name != audit_directory.name:
            raise RequestRefusedError(AUDIT_REFUSAL_MESSAGE)
        return await handler(peer, request)

    return handle_request


def _measure_resource_usage() -> dict[str, float]:
    process = psutil.Process()
    return {
        "resident_memory_bytes": process.memory_info().rss,
        "allocated_block_count": sys.getallocatedblocks(),
        "open_file_count": process.num_fds(),
    }
