"""A registry process: hosts its replicas of the ledger and the shards, and routes requests to them."""

import asyncio
import contextlib
import functools
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, cast

import msgspec

from bodega.index.resources import IndexResources
from bodega.ledger import service as ledger_service
from bodega.node.claim_queues import ClaimQueues
from bodega.node.group_events import watch_groups
from bodega.node.layout import GROUPS_DIRECTORY_NAME
from bodega.node.surplus_replicas import delete_surplus_replicas
from bodega.node.topology_controller import TopologyController, TopologyControllerSettings
from bodega.node.topology_discovery import TopologyDiscovery
from bodega.node.topology_restore import reconcile_topologies
from bodega.protocol.access.access_messages import CertifyNewKey, RenewCertificate, RevokeOldKeys
from bodega.protocol.errors import (
    AccessDeniedError,
    CorruptionError,
    NotLeaderError,
    OutcomeUnknownError,
    RequestRefusedError,
)
from bodega.protocol.gateway_messages import WatchGroups
from bodega.protocol.identity import Peer
from bodega.protocol.latency import LatencyHistogram
from bodega.protocol.ledger_messages import AcceptUpdate, ReadEvents, WatchControlState
from bodega.protocol.process_messages import (
    DeliverRaftPayload,
    ForceRecovery,
    GetStateDigest,
    GroupStatus,
    StateDigest,
)
from bodega.protocol.records.attestations import SignAttestation
from bodega.protocol.relay_messages import RelayLedgerRequest
from bodega.protocol.request import GroupRequest, Request
from bodega.protocol.run.curves import ReportEvaluation
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, parse_shard_group
from bodega.raft.errors import is_damage_error
from bodega.raft.host import ReplicaHost
from bodega.raft.interface import StateMachine
from bodega.raft.settings import RaftSettings
from bodega.runtime.memory_limit import read_memory_limit
from bodega.shard import service as shard_service
from bodega.shard.feed_subscription import FeedSubscription
from bodega.shard.ledger_route import call_ledger
from bodega.shard.memory_budget import MemoryBudget
from bodega.shard.settings import ShardSettings
from bodega.store.space_limits import compute_upload_reserve_bytes
from bodega.transport.call_times import get_call_times
from bodega.transport.credits import CallQueue
from bodega.transport.server import Handlers, NotificationHandlers
from bodega.transport.service import GroupService, ServiceContext

# Of the memory budget, for the registrations that wait for a sweep. Their lookups take up to 3 times as much.
_SUSPENDED_MEMORY_FRACTION = 1 / 32
_INITIAL_BULK_BYTES = 2**20  # It grows while registrations commit quickly.
_PAUSE_RETRY_SECONDS = 3.0
_RELAY_TIMEOUT_SECONDS = 0.5  # Short, because the caller cannot ask this process again meanwhile.
# Each checks or makes signatures after a shared wait for a quorum, so all that wait run in one iteration.
_SIGNATURE_REQUEST_TYPES = (CertifyNewKey, RenewCertificate, ReportEvaluation, RevokeOldKeys, SignAttestation)
_SIGNATURE_QUEUE_BYTES = 2**17  # About a dozen of them.
_DEFAULT_MEMORY_FRACTION = 2 / 3  # Of a machine's or container's memory, for all of its registry processes.


class RegistryService:
    def __init__(self, context: ServiceContext) -> None:
        self._context = context
        context.credits.bulk_queue.capacity = _INITIAL_BULK_BYTES
        self._claim_queues = ClaimQueues(context.credits)
        self._signature_queue = context.credits.create_queue(_SIGNATURE_QUEUE_BYTES)
        self._groups_directory = context.data_directory / GROUPS_DIRECTORY_NAME
        self._groups_directory.mkdir(exist_ok=True)
        self.claim_latency = LatencyHistogram()
        settings = context.config.get_settings("shard", ShardSettings)
        upload_reserve_bytes = compute_upload_reserve_bytes(context.config)
        process_count = context.config.topology.count_host_processes(
            context.process_name, ProcessRole.REGISTRY
        )
        default_memory_bytes = int(_DEFAULT_MEMORY_FRACTION * read_memory_limit() / process_count)
        self._memory_budget = MemoryBudget(settings.memory_bytes or default_memory_bytes)
        context.credits.max_suspended_bytes = int(_SUSPENDED_MEMORY_FRACTION * self._memory_budget.byte_count)
        self._index_resources = IndexResources(
            context.scheduler, upload_reserve_bytes + settings.min_free_disk_bytes
        )
        self.host = ReplicaHost(
            name=context.process_name,
            directory=self._groups_directory,
            disk=context.runtime.disk,
            random=context.runtime.random,
            settings=context.config.get_settings("raft", RaftSettings),
            send_payload=lambda name, payload: context.router.send_notification(
                name, DeliverRaftPayload(payload)
            ),
            min_free_disk_bytes=settings.min_free_disk_bytes,
            reserved_disk_bytes=upload_reserve_bytes,
            run_id=context.config.manifest.run_id,
            memory_bytes=self._memory_budget.byte_count,
        )
        self.host.disk_process_count = process_count
        self.host.get_cluster_version = lambda: context.cluster_version
        # A trial of that node may then also move the members from its gateway.
        self.host.on_follower_lag = lambda peer: context.router.progress.on_overdue(peer)
        self.host.has_backlog = self._claim_queues.has_backlog
        self._feed = FeedSubscription(
            context, lambda: len(context.router.topology.get_process_names(ProcessRole.REGISTRY))
        )
        self.topology_controller = TopologyController(
            context.router,
            context.config.get_settings("healing", TopologyControllerSettings),
            lambda: self.host.get_leader(LEDGER_GROUP) == context.process_name,
        )
        self._discovery = TopologyDiscovery(
            context.router, context.config.name, self.host, self._configure_groups
        )

    def get_handlers(self) -> Handlers:
        return {
            **dict.fromkeys(ledger_service.REQUEST_TYPES, self._call_group),
            **dict.fromkeys(shard_service.REQUEST_TYPES, self._call_group),
            WatchGroups: functools.partial(watch_groups, self.host, self._context),
            ClaimTags: self._claim_tags,
            ReadEvents: self._read_events,
            RelayLedgerRequest: self._relay_request,
            GetStateDigest: self._compute_state_digest,
            ForceRecovery: self._force_recovery,
        }

    def get_notification_handlers(self) -> NotificationHandlers:
        return {DeliverRaftPayload: lambda _, request: self.host.receive_payload(request.payload)}

    def choose_queue(self, peer: Peer, request: Request[Any], is_urgent: bool) -> "CallQueue | None":
        """Return where a member's request waits for its turn, if it is not bulk."""
        if isinstance(request, _SIGNATURE_REQUEST_TYPES):
            return self._signature_queue
        if not isinstance(request, ClaimTags):
            return self._context.credits.small_queue if isinstance(request, AcceptUpdate) else None
        service = cast(shard_service.ShardService | None, self.host.get_state_machine(request.group))
        # A claim whose session the shard has not heard of waits for the ledger's feed. It is no work
        # meanwhile, and must not use the capacity of the claims that can run.
        if service is None or request.session_id > service.ledger_position:
            return None
        now = asyncio.get_running_loop().time()
        return self._claim_queues.choose_queue(peer.member_number, request.shard, is_urgent, now)

    def get_ledger(self) -> ledger_service.LedgerService | None:
        return cast(ledger_service.LedgerService | None, self.host.get_state_machine(LEDGER_GROUP))

    def get_metrics(self) -> dict[str, float]:
        return {
            "bulk_claims_total": self._claim_queues.bulk_claim_count,
            "is_lagging_follower": float(self.host.is_lagging),
            "memory_budget_bytes": self._memory_budget.byte_count,
            "diverged_replica_count": self.host.count_diverged_directories(),
        }

    def get_group_statuses(self) -> dict[str, GroupStatus]:
        statuses = {}
        for group, replica_status in self.host.get_status().items():
            service = cast(GroupService | None, self.host.get_state_machine(group))
            statuses[group] = GroupStatus(
                msgspec.to_builtins(replica_status), service.get_metrics() if service else {}
            )
        return statuses

    async def run(self) -> None:
        router, name = self._context.router, self._context.process_name
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_topology())
            tasks.create_task(self.host.run(self._context.runtime.get_unix_time))
            tasks.create_task(self._feed.run())
            tasks.create_task(self.topology_controller.run())
            tasks.create_task(self._discovery.run())
            tasks.create_task(reconcile_topologies(router, self.host, name))
            tasks.create_task(delete_surplus_replicas(router, self.host, name))

    async def _follow_topology(self) -> None:
        """Also follow a topology learned from a peer: the ledger may be waiting for a replica in it."""
        router = self._context.router
        while True:
            topology = router.topology
            self._configure_groups()
            await router.topology_changed.wait_until(lambda: router.topology is not topology)  # noqa: B023

    def _configure_groups(self) -> None:
        """Also run each replica that is only on the disk: if it was restored, its peers wait for it."""
        topology = self._context.router.topology
        self.host.failure_domains = {name: (p.node, p.zone) for name, p in topology.processes.items()}
        for group, voters in topology.replicas.items():
            if self._context.process_name in topology.get_group_hosts(group) or self.host.has_group(group):
                self.host.set_group(group, voters, functools.partial(self.open_state_machine, group))
        self._memory_budget.divide_memory()  # The topology names the successors.

    async def open_state_machine(self, group: str, directory: Path) -> StateMachine:
        await self._context.parameters_accepted.wait()
        if group == LEDGER_GROUP:
            return await ledger_service.LedgerService.open(self._context, directory)
        return await shard_service.ShardService.open(
            self._context,
            parse_shard_group(group),
            directory,
            self._feed,
            self._memory_budget,
            self._index_resources,
        )

    def _get_group_service(self, group: str) -> GroupService:
        state_machine = self.host.get_state_machine(group)
        if state_machine is None:
            raise NotLeaderError(f"{self._context.process_name} has no running replica of {group}")
        return cast(GroupService, state_machine)

    @contextlib.contextmanager
    def _report_damage(self, group: str, service: GroupService) -> Iterator[None]:
        """Start the replica's repair if the body finds damaged data, and raise CorruptionError."""
        try:
            yield
        except (CorruptionError, OSError, sqlite3.Error) as error:
            if self.host.get_state_machine(group) is not cast(StateMachine, service):
                raise OutcomeUnknownError(f"this replica of {group} has closed its state: {error}") from None
            # A missing file only restarts the replica, which then checks its files.
            if not is_damage_error(error) and not isinstance(error, FileNotFoundError):
                raise
            self.host.report_corruption(group, error)
            raise CorruptionError(str(error)) from error

    async def _call_group(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        group = request.group
        try:
            service = self._get_group_service(group)
            try:
                return await service.handle_request(peer, request)
            except Exception:  # A generator's context manager is too slow to enter for every request.
                with self._report_damage(group, service):
                    raise
        except NotLeaderError as error:
            raise NotLeaderError(str(error), leader=self.host.get_leader(group)) from None
        except CorruptionError:
            raise OutcomeUnknownError(
                f"this replica of {group} found damaged data and is repairing"
            ) from None

    async def _read_events(self, peer: Peer, request: ReadEvents) -> Any:
        router, leader = self._context.router, self.host.get_leader(LEDGER_GROUP)
        may_relay, request.may_relay = request.may_relay, False
        if may_relay and self._context.process_name not in router.topology.get_group_hosts(LEDGER_GROUP):
            return await call_ledger(router, request)
        if may_relay and leader is not None and leader != self._context.process_name:
            return await router.call_process(leader, request, _RELAY_TIMEOUT_SECONDS)
        return await self._call_group(peer, request)

    async def _relay_request(self, peer: Peer, request: RelayLedgerRequest) -> bytes:
        if peer.role not in request.request.roles:
            raise AccessDeniedError(f"a {peer.role} may not send {type(request.request).__name__}")
        router = self._context.router
        is_ledger_host = self._context.process_name in router.topology.get_group_hosts(LEDGER_GROUP)
        if not is_ledger_host and isinstance(request.request, WatchControlState):
            return msgspec.msgpack.encode(await router.call_leader(request.request, _RELAY_TIMEOUT_SECONDS))
        leader = self.host.get_leader(LEDGER_GROUP)
        if leader is None or leader not in request.failed_replicas:
            raise NotLeaderError("the ledger's leader is not one of failed_replicas", leader=leader)
        return msgspec.msgpack.encode(await router.call_process(leader, request.request))

    async def _claim_tags(self, peer: Peer, request: ClaimTags) -> Any:
        await self._feed.wait_for_batch(get_call_times().needed_time)
        if (control := self._context.control.state) and control.is_paused:
            raise RequestRefusedError(
                "the operator has paused the run", retry_after_seconds=_PAUSE_RETRY_SECONDS
            )
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        result = await self._call_group(peer, request)
        self.claim_latency.add_sample(loop.time() - start_time)
        self._context.scheduler.record_claim_duration(loop.time() - start_time)
        self._claim_queues.record_result(peer.member_number, result, loop.time())
        return result

    async def _compute_state_digest(self, peer: Peer, request: GetStateDigest) -> StateDigest:
        await self.host.wait_for_exact_index(request.group, request.at_index, request.wait_seconds)
        service = self._get_group_service(request.group)
        with self._report_damage(request.group, service):
            digest = StateDigest(*await service.compute_state_digest())
        await self.host.verify_log(request.group)
        return digest

    async def _force_recovery(self, peer: Peer, request: ForceRecovery) -> None:
        self.host.force_recovery(request.group, request.ignored_peers, request.accepts_data_loss)
        self._context.parameters_accepted.set()  # The ignored peers cannot confirm them either.
