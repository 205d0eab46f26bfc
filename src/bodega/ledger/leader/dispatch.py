"""One term of the ledger's leader: passes each request and each applied command to its server."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, get_args

from bodega.ledger import commands
from bodega.ledger.accounting import AccountingRequest
from bodega.ledger.exclusions import EXCLUSION_REQUEST_TYPES
from bodega.ledger.leader.acceptance import AcceptanceServer
from bodega.ledger.leader.administration import AdministrationServer
from bodega.ledger.leader.leases import LeaseServer
from bodega.ledger.leader.models import ModelServer
from bodega.ledger.leader.run_control import RunControlServer
from bodega.ledger.leader.term import LeaderTerm
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.state import LedgerState
from bodega.ledger.storage.database import LedgerDatabase
from bodega.ledger.version_schedule import VersionSchedule
from bodega.protocol import ledger_messages as messages
from bodega.protocol.access.member_messages import ListMemberNames, RecordMemberNames
from bodega.protocol.identity import Peer
from bodega.protocol.request import GroupRequest
from bodega.protocol.run.backup_messages import ChangeBackupRecord
from bodega.protocol.run.curves import GetCurves, ReportEvaluation
from bodega.protocol.run.run_settings import (
    ChangeRunSettings,
)
from bodega.protocol.run.steering_messages import (
    FinishRun,
    GetSteering,
    SetPaused,
    SetSchedule,
    WaitUntilResumed,
)
from bodega.raft.interface import Leadership
from bodega.transport.service import ServiceContext

# The commands that change `LiveState.get_control_state`.
_CONTROL_COMMANDS = (
    commands.TopologyCommand,
    commands.PauseCommand,
    commands.FinishCommand,
    commands.RevokeCommand,
    commands.RevokeIdsCommand,
    commands.ClusterVersionCommand,
    commands.SettingsCommand,
    commands.FeatureCommand,
)
_HANDLERS: dict[type, dict[type[GroupRequest[Any]], Callable[[Any, Peer, Any], Awaitable[Any]]]] = {
    LeaseServer: {
        messages.OpenSession: LeaseServer.open_session,
        messages.RenewSession: LeaseServer.renew_session,
        messages.CloseSession: LeaseServer.close_session,
        messages.VerifyHistory: LeaseServer.verify_history,
        messages.GetSessionOwner: LeaseServer.get_session_owner,
    },
    AcceptanceServer: {
        messages.ReportTask: AcceptanceServer.report_task,
        messages.GetRebaseVersion: AcceptanceServer.get_rebase_version,
        messages.AssignSampling: AcceptanceServer.assign_sampling,
        messages.AcceptUpdate: AcceptanceServer.accept_update,
        messages.AcceptMemberUpdate: AcceptanceServer.accept_member_update,
        messages.SetNormLimits: AcceptanceServer.set_norm_limits,
    },
    ModelServer: {
        messages.DiscardUpdate: ModelServer.discard_update,
        messages.CountAcceptedUpdates: ModelServer.count_updates,
        messages.ListUpdates: ModelServer.list_updates,
        messages.GetModelVersion: ModelServer.get_model_version,
        messages.GetAggregationState: ModelServer.get_aggregation_state,
        messages.AcquireAggregatorLease: ModelServer.acquire_aggregator_lease,
        messages.ReportAggregationProgress: ModelServer.report_aggregation_progress,
        messages.ListModelVersions: ModelServer.list_model_versions,
        messages.PublishModelVersion: ModelServer.publish_model_version,
        messages.ForgetModelVersion: ModelServer.forget_model_version,
        messages.GetBlobRetention: ModelServer.get_blob_retention,
    },
    AdministrationServer: {
        messages.ReadEvents: AdministrationServer.read_events,
        messages.WatchControlState: AdministrationServer.watch_control_state,
        messages.SetTopology: AdministrationServer.set_topology,
        messages.RaiseClusterVersion: AdministrationServer.raise_cluster_version,
        messages.EnableFeature: AdministrationServer.enable_feature,
        messages.RevokeMember: AdministrationServer.revoke_member,
        ChangeRunSettings: AdministrationServer.change_settings,
        **dict.fromkeys(EXCLUSION_REQUEST_TYPES, AdministrationServer.handle_exclusion_request),
        ChangeBackupRecord: AdministrationServer.change_backup_record,
        RecordMemberNames: AdministrationServer.record_member_names,
        ListMemberNames: AdministrationServer.list_member_names,
    },
    RunControlServer: {
        GetCurves: RunControlServer.get_curves,
        ReportEvaluation: RunControlServer.report_evaluation,
        GetSteering: RunControlServer.get_steering,
        SetSchedule: RunControlServer.set_schedule,
        SetPaused: RunControlServer.set_paused,
        FinishRun: RunControlServer.finish_run,
        **dict.fromkeys(get_args(AccountingRequest), RunControlServer.handle_accounting_request),
        WaitUntilResumed: RunControlServer.wait_until_resumed,
        messages.GetLedgerSummary: RunControlServer.get_summary,
    },
}
REQUEST_TYPES = tuple(request_type for handlers in _HANDLERS.values() for request_type in handlers)


class LedgerLeader:
    def __init__(
        self,
        context: ServiceContext,
        settings: LedgerSettings,
        state: LedgerState,
        database: LedgerDatabase,
        leadership: Leadership,
        schedule: VersionSchedule,
    ) -> None:
        self._term = term = LeaderTerm(context, settings, state, database, leadership)
        self._leases = LeaseServer(term, settings)
        self.models = ModelServer(term, schedule)
        servers = (
            self._leases,
            self.models,
            AcceptanceServer(term),
            RunControlServer(term),
            AdministrationServer(term),
        )
        self._handlers = {
            request_type: partial(handler, server)
            for server in servers
            for request_type, handler in _HANDLERS[type(server)].items()
        }

    async def run(self) -> None:
        """Lead until cancelled."""
        await self._leases.run()

    def handle_request(self, peer: Peer, request: GroupRequest[Any]) -> Awaitable[Any]:
        return self._handlers[type(request)](peer, request)

    def notify_applied(self, command: commands.Command) -> None:
        if isinstance(command, commands.AcceptCommand):
            self.models.notify_accepted()
        elif isinstance(command, commands.PublishCommand):
            self.models.notify_published()
        elif isinstance(command, commands.LiftCommand):
            self._term.exclusions.notify_lift()
        elif isinstance(command, _CONTROL_COMMANDS):
            self._term.control_signal.notify_waiters()
        self._term.feed.notify_applied()
