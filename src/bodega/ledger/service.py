"""One replica of the ledger: joins its state, its database and, while it leads, its leader."""

import asyncio
import contextlib
import math
from functools import partial
from pathlib import Path
from typing import Any, Self, get_args

from bodega.ledger.change_log import LoggingLeadership, attribute_request
from bodega.ledger.commands import (
    ClusterVersionCommand,
    ExclusionPoliciesCommand,
    LoggedCommand,
    PublishCommand,
    TimelineCommand,
    TopologyCommand,
    decode_command,
    encode_command,
)
from bodega.ledger.leader import access, dispatch
from bodega.ledger.leader.attestations import AttestationHandler, AttestationRequest
from bodega.ledger.leader.change_order import ChangeOrder
from bodega.ledger.leader.cuts import LedgerCuts
from bodega.ledger.leader.dispatch import LedgerLeader
from bodega.ledger.leader.revocation_gate import RevocationGate, authorize_requester
from bodega.ledger.live_state import Feed, LiveState
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.state import LedgerState
from bodega.ledger.steering import get_steering_metrics
from bodega.ledger.storage.database import LedgerDatabase
from bodega.ledger.suspensions import commit_suspension, list_suspending_run_ids
from bodega.ledger.version_schedule import VersionSchedule
from bodega.migrations.ledger.finalization import load_finalization
from bodega.protocol import ledger_messages as messages
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError, NotLeaderError, RetryableError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.request import GroupRequest
from bodega.protocol.run.backup_messages import ReadLedgerCut
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.raft.interface import Leadership
from bodega.runtime.tasks import unwrap_exception_group
from bodega.transport.service import ServiceContext

REQUEST_TYPES: tuple[type[GroupRequest[Any]], ...] = (
    *dispatch.REQUEST_TYPES,
    *access.HANDLERS,
    ReadLedgerCut,
    *get_args(AttestationRequest),
)
_SCRUB_BYTES_PER_SECOND = 128 * 2**20


def create_ledger_state(config: NodeConfig, database: LedgerDatabase, live: LiveState | None) -> LedgerState:
    """`live` is None before the first checkpoint."""
    element_count = sum(math.prod(spec.shape) for spec in config.model_schema.values())
    live = live or LiveState([Feed() for _ in range(config.manifest.shard_count)])
    return LedgerState(config.manifest, element_count, live, database)


async def _verify_database(database: LedgerDatabase, live: LiveState) -> None:
    await database.check_structure()
    await database.compute_digest(live)


class LedgerService:
    """A raft StateMachine and a GroupService."""

    def __init__(self, context: ServiceContext, database: LedgerDatabase, live: LiveState | None) -> None:
        self._context = context
        self._settings = context.config.get_settings("ledger", LedgerSettings)
        self._database = database
        self._state = create_ledger_state(context.config, database, live)
        self._leader: LedgerLeader | None = None
        self._change_order: ChangeOrder | None = None  # While it leads.
        self._cuts: LedgerCuts | None = None  # While it leads.
        self._attestations: AttestationHandler | None = None  # While it leads.
        self._access: access.AccessControl | None = None  # Of the last term that it has led.
        self._schedule = VersionSchedule(self._state.live, context.config.manifest.aggregation)
        self._successor_ids = list_suspending_run_ids(context.node_directory, context.config.manifest.run_id)
        self._has_new_checkpoint = asyncio.Event()
        self._is_scrub_due = asyncio.Event()

    @classmethod
    async def open(cls, context: ServiceContext, directory: Path) -> Self:
        async with contextlib.AsyncExitStack() as on_failure:
            settings = context.config.get_settings("ledger", LedgerSettings)
            database = LedgerDatabase(directory, context.runtime.disk, settings)
            on_failure.callback(database.close)
            live = await database.load_live_state()
            on_failure.pop_all()
        return cls(context, database, live)

    @property
    def is_leading(self) -> bool:
        return self._leader is not None

    @property
    def applied_index(self) -> int:
        return self._state.live.applied_index

    @property
    def is_paused(self) -> bool:
        return self._state.live.is_paused

    def apply_command(self, index: int, command: bytes) -> object:
        decoded_command = decode_command(command)
        result = self._state.apply_command(index, decoded_command)
        if isinstance(decoded_command, LoggedCommand):
            decoded_command = decode_command(decoded_command.command)
        self._schedule.record_state()
        if self._leader is not None:
            self._leader.notify_applied(decoded_command)
        if self._cuts is not None and isinstance(decoded_command, PublishCommand):
            self._cuts.record_model()
        return result

    def is_checkpoint_due(self, log_byte_count: int) -> bool:
        return log_byte_count >= self._settings.checkpoint_log_bytes

    async def save_checkpoint(self) -> int:
        applied_index = self.applied_index
        await self._database.save_state(self._state.live)
        self._has_new_checkpoint.set()
        return applied_index

    async def export_snapshot(self, directory: Path) -> int:
        applied_index = await self.save_checkpoint()
        await _verify_database(self._database, self._state.live)  # Otherwise only the receiver finds damage.
        await self._database.copy_to(directory)
        self._is_scrub_due.set()  # If the receiver finds a damaged segment, this replica must find it too.
        return applied_index

    async def verify_snapshot(self, directory: Path) -> None:
        database = LedgerDatabase(directory, self._context.runtime.disk, self._settings)
        with contextlib.closing(database):
            live = await database.load_live_state()  # Also reads every segment of a snapshot.
            if live is None:
                raise CorruptionError(f"the snapshot in {directory} has no live state")
            await _verify_database(database, live)

    async def run_maintenance(self) -> None:
        await self._database.seal_rows()  # The file of an earlier release is too large to scrub.
        with unwrap_exception_group():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._scrub_files())
                while await self._has_new_checkpoint.wait():
                    self._has_new_checkpoint.clear()
                    await self._database.seal_rows()

    async def _scrub_files(self) -> None:
        while True:
            self._is_scrub_due.clear()
            await _verify_database(self._database, self._state.live)
            await self._database.segments.verify_files(_SCRUB_BYTES_PER_SECOND)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._settings.scrub_interval_seconds):
                    await self._is_scrub_due.wait()

    def prepare_leader(self) -> contextlib.AbstractAsyncContextManager[None]:
        return contextlib.nullcontext()

    async def run_leader(self, leadership: Leadership) -> None:
        timeline_id = self._context.runtime.random.randrange(1, 2**53)
        initial_version = self._context.config.manifest.initial_cluster_version
        finalization = None
        if max(self._state.live.cluster_version, initial_version) < CLUSTER_VERSION_5:
            finalization = load_finalization(self._context.node_directory, self._state.settings)
        while True:
            try:
                if self._state.live.cluster_version < initial_version:  # The topology below is awaited.
                    command = ClusterVersionCommand(initial_version, settings=self._state.settings)
                    leadership.propose_command(encode_command(command))
                timeline = TimelineCommand(
                    timeline_id, max(self._state.live.cluster_version, initial_version)
                )
                timeline_index = leadership.next_index
                # Not awaited, which would lengthen a failover: it precedes this term's other commands anyway.
                leadership.propose_command(encode_command(timeline))
                if finalization:
                    await leadership.propose_command(encode_command(finalization))
                if self._state.live.control is None:
                    for encoded_command in self._context.config.initial_commands:
                        await leadership.propose_command(encoded_command)
                    if policies := self._context.config.exclusion_policies:
                        leadership.propose_command(encode_command(ExclusionPoliciesCommand(policies, True)))
                    await leadership.propose_command(
                        encode_command(TopologyCommand(self._context.config.topology))
                    )
                await commit_suspension(self._state.live, leadership, self._successor_ids)
                break
            except RetryableError:
                await asyncio.sleep(self._settings.tick_seconds)
        leadership = RevocationGate(leadership, self._state.live)
        leadership = LoggingLeadership(leadership, self._state.live, self._context.runtime.get_unix_time)
        self._access = access.AccessControl(self._context, self._state, leadership)
        self._leader = LedgerLeader(
            self._context, self._settings, self._state, self._database, leadership, self._schedule
        )
        self._attestations = AttestationHandler(self._context, self._state.live, self._database, leadership)
        self._change_order = ChangeOrder(leadership, self._state.live, timeline_index)
        self._cuts = LedgerCuts(self._state, leadership)
        self._context.groups_changed.notify_waiters()
        try:
            await self._leader.run()
        finally:
            self._leader = self._cuts = self._attestations = self._change_order = None
            self._context.groups_changed.notify_waiters()

    async def close(self) -> None:
        self._database.close()

    async def handle_request(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        with authorize_requester(peer, self._state.live), attribute_request(peer, request, self._state.live):
            if self._change_order and isinstance(request, messages.OrderedChange):
                return await self._change_order.apply_change(
                    request, partial(self._call_handler, peer, request)
                )
            return await self._call_handler(peer, request)

    async def _call_handler(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        if self._leader and self._access and type(request) in access.HANDLERS:
            return await self._access.handle_request(peer, request)
        leader, cuts = self._leader, self._cuts
        if leader is None or cuts is None:
            raise NotLeaderError("this replica does not lead the ledger")
        if self._attestations and isinstance(request, AttestationRequest):
            return await self._attestations.handle_request(peer, request)
        if isinstance(request, ReadLedgerCut):
            page = await cuts.read_page(request)
            leader.models.request_checkpoint(page.update_number)  # No version passes the cut until then.
            return page
        response = await leader.handle_request(peer, request)
        if isinstance(response, messages.AggregationState) and peer.role == Role.NODE:
            response.accepted_count = cuts.limit_aggregation(response.accepted_count)
        return response

    def get_metrics(self) -> dict[str, float]:
        live = self._state.live
        last_number = live.model.last_update_number if live.model else 0
        return {
            "cluster_version": live.cluster_version,
            "ledger_position": live.position,
            "session_count": len(live.sessions),
            "accepted_updates_total": live.update_count,
            "accepted_records_total": live.record_count,
            "aggregated_updates_total": last_number - sum(n <= last_number for n in live.lost_update_numbers),
            "skipped_updates_total": len(live.lost_update_numbers),
            "restore_point_timestamp_seconds": live.backup_record.point_unix_time,
            "awaited_excluder_count": live.exclusions.awaited_member_count,
            "are_exclusions_suspended": float(live.exclusions.is_suspended),
            "aggregation_lag_seconds": self._schedule.compute_lag_seconds(),
            "timed_out_sessions_total": live.timed_out_session_count,
            "retained_event_count": sum(len(feed.events) for feed in live.feeds),
            **self._state.curves.get_metrics(),
            **get_steering_metrics(live),
        }

    async def compute_state_digest(self) -> tuple[int, bytes]:
        result = self.applied_index, await self._database.compute_digest(self._state.live)
        await self._database.verify_unhashed_rows()
        await self._database.segments.verify_files()  # The digest of their rows is a stored one.
        return result
