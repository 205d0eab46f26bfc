"""One term of the ledger's leader: its clock, its request handlers and their long polls."""

import asyncio
import collections
from collections.abc import Callable
from typing import Any

import msgspec

from bodega.ledger import commands
from bodega.ledger.accounting import AccountingRequest, handle_accounting_request
from bodega.ledger.aggregation_backlog import AggregationBacklog
from bodega.ledger.client_reports import ClientReports
from bodega.ledger.clock import LedgerClock
from bodega.ledger.database import LedgerDatabase
from bodega.ledger.downloads import ModelDownloads
from bodega.ledger.exclusions import ExclusionServer
from bodega.ledger.feed import LOST_HISTORY_MESSAGE, FeedServer
from bodega.ledger.report_batch import ReportBatch
from bodega.ledger.required_features import RequiredFeatures
from bodega.ledger.revocation_gate import authorize_requester
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.state import LedgerState
from bodega.ledger.steering import create_directive, create_steering_report
from bodega.ledger.submissions import Submissions
from bodega.ledger.version_gate import VersionGate
from bodega.ledger.version_schedule import VersionSchedule
from bodega.ledger.weight_rule import choose_logged_count
from bodega.protocol import ledger_messages as messages
from bodega.protocol.backlog_reports import SessionBacklog
from bodega.protocol.backup_messages import ChangeBackupRecord
from bodega.protocol.curves import MAX_LOSS, Evaluation, GetCurves, ReportEvaluation, is_valid_loss
from bodega.protocol.errors import (
    BodegaError,
    ConflictError,
    HistoryLostError,
    InputError,
    NotLeaderError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
    SessionExpiredError,
    TagKeyMismatchError,
)
from bodega.protocol.history import HistoryMark
from bodega.protocol.identity import Peer, Role
from bodega.protocol.manifest import Aggregation
from bodega.protocol.member_messages import MAX_NAMES_PER_MESSAGE, ListMemberNames, RecordMemberNames
from bodega.protocol.run_settings import (
    ChangeRunSettings,
    check_member_quota,
    validate_changes,
)
from bodega.protocol.steering import Directive
from bodega.protocol.steering_messages import FinishRun, GetSteering, SetPaused, SetSchedule, WaitUntilResumed
from bodega.protocol.topology import ControlState
from bodega.raft.interface import Leadership
from bodega.raft.settings import MAX_COMMAND_BYTES
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.service import ServiceContext

_MAX_LISTED_ROWS = 16_384  # Updates, or slices of model versions, so that a reply fits a frame.
_MIN_REPLIES_PER_ITERATION = 24
_MAX_REPLY_ITERATIONS = 4
_MAX_QUEUED_REQUESTS_PER_SESSION = 4  # A client repeats its request for as long as nothing commits.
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

_LeaseRequest = tuple[commands.Opening | commands.Renewal, asyncio.Future[Any]]


class LedgerLeader:
    """Acceptance, expiry and publication are final, so an applied one is answered without a barrier."""

    def __init__(
        self,
        context: ServiceContext,
        settings: LedgerSettings,
        state: LedgerState,
        database: LedgerDatabase,
        leadership: Leadership,
        schedule: VersionSchedule,
    ) -> None:
        self._ungated_leadership = leadership  # Only for the entry that raises the cluster version.
        leadership = VersionGate(leadership, state.live)
        self._context = context
        self._config = context.config
        self._router = context.router
        self._gateway_contact = context.gateway_contact
        self._network = context.runtime.network
        self._admitted_members: set[Peer] = set()  # Their certificates have been checked.
        self._get_unix_time = context.runtime.get_unix_time
        self._features = RequiredFeatures(context.config.manifest, state.live, leadership)
        self._client_releases = ClientReports[str](state.live)
        self._client_backlogs = ClientReports[SessionBacklog](state.live)
        self._submissions = Submissions(context, state, leadership, self._features, self._client_backlogs)
        self._report_batch = ReportBatch(settings.tick_seconds)
        self._downloads = ModelDownloads()
        self._exclusions = ExclusionServer(state.live, leadership, context.config.manifest.tags.test_tag)
        self._backlog = AggregationBacklog(state.live, database)
        self._schedule = schedule
        self._settings = settings
        self._state = state
        self._live = state.live
        self._database = database
        self._leadership = leadership
        self._clock = LedgerClock(
            settings, lambda: state.settings.lease_seconds, asyncio.get_running_loop().time()
        )
        self._is_leading = True
        self._lease_requests: list[_LeaseRequest] = []  # Of the current tick, and what did not fit in it.
        # Those that have arrived since: by type, member number, and session or opening id.
        self._queued_requests: dict[tuple[type, int, int], list[_LeaseRequest]] = {}
        self._feed = FeedServer(state, leadership)
        self._update_signal = ChangeSignal()
        self._model_signal = ChangeSignal()
        self._awaited_update_numbers: collections.Counter[int] = collections.Counter()  # By GetModelVersion.
        self._control_signal = ChangeSignal()
        self._topology_lock = asyncio.Lock()  # No topology is proposed while a finalization checks it.
        # By member and opening id, the number of unanswered requests.
        self._pending_openings: dict[int, collections.Counter[object]] = collections.defaultdict(
            collections.Counter
        )
        self._configured_revocations = context.pending_revocations  # Until they are committed.
        self._configured_revocations.update(context.config.revoked_members)

    async def run(self) -> None:
        """Advance ledger time until cancelled. One tick is in the log at a time."""
        loop = asyncio.get_running_loop()
        elapsed_ms = 0  # Since the last tick in the log.

        def get_remaining_ms() -> int:
            deadlines = (session.deadline_ms for session in self._live.sessions.values())
            return min(deadlines, default=0) - self._live.time_ms - elapsed_ms

        if self._live.sessions and not get_remaining_ms():  # The previous leader was deferring an expiry.
            self._clock.defer_expiries(loop.time())
        try:
            while True:
                await asyncio.sleep(self._clock.last_tick_time + self._settings.tick_seconds - loop.time())
                await self._commit_configured_revocations()
                await self._report_batch.release_reports()
                elapsed_ms += self._clock.take_elapsed_ms(
                    loop.time(), self._gateway_contact.poll_time, get_remaining_ms
                )
                self._dequeue_lease_requests()
                if not self._live.sessions and not self._lease_requests:
                    elapsed_ms = 0  # No lease is running. No renewal will carry the feed's cursors either.
                    if self._feed.saved_positions:
                        await self._commit_tick(elapsed_ms)
                elif self._lease_requests or self._state.is_tick_due(elapsed_ms):
                    await self._commit_tick(elapsed_ms)
                    elapsed_ms = 0
        finally:
            self._is_leading = False
            self._feed.end_term()
            self._exclusions.end_term()
            self._dequeue_lease_requests()
            self._answer_lease_requests(
                [OutcomeUnknownError("the ledger's leader changed")] * len(self._lease_requests)
            )
            for signal in (
                self._update_signal,
                self._model_signal,
                self._control_signal,
            ):
                signal.notify_waiters()

    def notify_applied(self, command: commands.Command) -> None:
        if isinstance(command, commands.AcceptCommand):
            if self._live.update_count in self._awaited_update_numbers:
                self._schedule.request_version(self._live.update_count)
            self._update_signal.notify_waiters()
        elif isinstance(command, commands.PublishCommand):
            self._backlog.record_progress()
            self._model_signal.notify_waiters()
        elif isinstance(command, commands.LiftCommand):
            self._exclusions.notify_lift()
        elif isinstance(command, _CONTROL_COMMANDS):
            self._control_signal.notify_waiters()
        self._feed.notify_applied()

    # Sessions

    async def open_session(self, peer: Peer, request: messages.OpenSession) -> Any:
        if request.test_tag != self._config.manifest.tags.test_tag:
            raise TagKeyMismatchError(
                "this client tags the test record differently from the run manifest: its tag key, tag "
                "scheme or Unicode table is wrong, or it needs `bodega refresh` after an earlier run"
            )
        self._check_topology_version(self._router.topology.version)
        if peer not in self._admitted_members:
            self._check_admission(peer, request.certificate)
            self._admitted_members.add(peer)
        if error := self._features.find_error(request.features):
            await self._leadership.confirm_leadership()
            raise error
        self._exclusions.check_sessions_allowed()
        pending = self._pending_openings[peer.member_number]
        session_count = self._state.member_session_counts[peer.member_number] + len(pending)
        opening = commands.Opening(peer.member_number, peer.name, request.opening_id)
        key = request.opening_id or object()  # Without an id, every request opens a session.
        is_repeated = key in pending or self._state.find_session(opening)
        max_count = self._state.settings.max_sessions_per_member or self._settings.max_sessions_per_member
        if session_count >= max_count and not is_repeated:
            message = f"member {peer.name!r} has {session_count} open sessions, which is its quota"
            raise RequestRefusedError(message, retry_after_seconds=1.0)
        pending[key] += 1
        try:
            return await self._request_lease(opening, request.release)
        finally:
            pending[key] -= 1
            if not pending[key]:
                del pending[key]

    async def renew_session(self, peer: Peer, request: messages.RenewSession) -> Any:
        session = self._live.sessions.get(request.session_id)
        deadline_ms = session.deadline_ms if session else 0
        accepted_count = session.accepted_record_count if session else 0
        lease = await self._request_lease(
            commands.Renewal(request.session_id, peer.member_number, request.progress, request.send_time_ms),
            request.release,
        )
        if request.backlog:
            backlog = SessionBacklog(request.backlog, accepted_count)
            self._client_backlogs.record_report(request.session_id, backlog)
        if session:
            now = asyncio.get_running_loop().time()
            # A client times its renewals by the lease that it got at the opening, even after an increase.
            opening_seconds = self._state.get_opening_settings(request.session_id).lease_seconds
            extension_seconds = (session.deadline_ms - deadline_ms) / 1000
            age_seconds = extension_seconds - (lease.lease_seconds - opening_seconds)
            self._clock.record_renewal(peer.member_number, age_seconds / opening_seconds, now)
        return lease

    async def close_session(self, peer: Peer, request: messages.CloseSession) -> None:
        await self._commit_command(commands.CloseCommand(request.session_id, peer.member_number))

    async def verify_history(self, peer: Peer, request: messages.VerifyHistory) -> HistoryMark:
        await self._check_marks(request.marks)
        return self._live.get_mark()

    async def get_session_owner(self, peer: Peer, request: messages.GetSessionOwner) -> int:
        if request.session_id > self._live.position:
            await self._leadership.confirm_leadership()
        if session := self._live.sessions.get(request.session_id):
            return session.member_number
        raise SessionExpiredError(f"session {request.session_id} is not open")

    # Updates and model versions

    async def report_task(self, peer: Peer, request: messages.ReportTask) -> None:
        await self._report_batch.hold_report(len(self._live.weighting.tasks))
        record_count = choose_logged_count(
            self._live.weighting, peer.member_number, request.record_count, request.has_grown
        )
        await self._commit_command(
            commands.TaskCommand(
                request.session_id,
                peer.member_number,
                request.update_id,
                record_count,
                request.task_number,
                request.slot_id,
            )
        )

    async def get_rebase_version(self, peer: Peer, request: messages.GetRebaseVersion) -> Any:
        return self._submissions.find_rebase_version(peer.member_number, request)

    async def assign_sampling(self, peer: Peer, request: messages.AssignSampling) -> Any:
        return self._submissions.assign_sampling(request)

    async def accept_update(self, peer: Peer, request: messages.AcceptUpdate) -> Any:
        return await self._accept_update(peer.member_number, request)

    async def accept_member_update(self, peer: Peer, request: messages.AcceptMemberUpdate) -> Any:
        session = self._live.sessions.get(request.acceptance.session_id)
        name = session.member_name if session else ""
        member = Peer(Role.MEMBER, name, request.member_number, request.key_version)
        with authorize_requester(member, self._live):
            return await self._accept_update(request.member_number, request.acceptance)

    async def _accept_update(self, member_number: int, request: messages.AcceptUpdate) -> Any:
        await self._report_batch.release_reports()
        await self._check_marks(request.marks)  # Receipts from a lost history are still validly signed.
        self._check_topology_version(self._router.topology.version)
        verdict = _raise_if_error(await self._submissions.accept_update(member_number, request))
        return msgspec.structs.replace(verdict, directive=self._create_directive())

    def _create_directive(self) -> Directive | None:
        time_ms = self._exclusions.exclusion_time_ms
        return create_directive(self._live, time_ms) if self._live.steering or time_ms else None

    async def list_updates(self, peer: Peer, request: messages.ListUpdates) -> list[messages.AcceptedUpdate]:
        await self._check_marks([request.mark])
        first_number = request.after_update_number + 1
        await self._wait_until(
            self._update_signal,
            lambda: (
                self._live.update_count >= first_number
                or (request.ends_on_demand and self._schedule.is_requested)
            ),
            request.wait_seconds,
        )
        if not request.wait_seconds:
            await self._leadership.confirm_leadership()
        numbers = range(first_number, self._live.update_count + 1)
        updates = self._database.read_updates(numbers[: min(request.max_count, _MAX_LISTED_ROWS)])
        for number in self._live.lost_update_numbers:
            if 0 <= (index := number - first_number) < len(updates):
                updates[index] = msgspec.structs.replace(updates[index], is_lost=True)
        return updates

    async def count_updates(self, peer: Peer, request: messages.CountAcceptedUpdates) -> int:
        await self._leadership.confirm_leadership()
        return self._live.update_count

    async def discard_update(self, peer: Peer, request: messages.DiscardUpdate) -> None:
        await self._commit_command(commands.DiscardCommand(request.update_number))

    async def forget_model_version(self, peer: Peer, request: messages.ForgetModelVersion) -> None:
        await self._leadership.confirm_leadership()
        live, version = self._live, request.version
        newest = live.model
        segment = newest.find_segment(version) if newest and version < newest.version else None
        if newest and segment and not request.includes_log:
            raise InputError(
                f"model version {version} is in the log, whose versions {newest.log[0].versions[0]} to "
                f"{segment.versions[-1]} are computed from each other; nothing was changed. With "
                "--include-log, the logged ones among them are deleted too, and so are their updates"
            )
        await self._commit_command(commands.ForgetVersionCommand(version))

        def list_checkpoints() -> list[messages.ModelVersion]:
            """Return the checkpoints of the log's segments up to `version`, which may be in none."""
            log = live.model.log if live.model else ()
            return [part.checkpoint for part in log if part.checkpoint.version <= version]

        if request.includes_log and (checkpoints := list_checkpoints()):
            self._schedule.truncate_log(checkpoints[-1].last_update_number + 1)
            self._update_signal.notify_waiters()
            await self._wait_until(self._model_signal, lambda: not list_checkpoints(), request.wait_seconds)
            if list_checkpoints():
                raise OutcomeUnknownError(
                    f"the log up to model version {version} stays until the next checkpoint"
                )

    async def set_norm_limits(self, peer: Peer, request: messages.SetNormLimits) -> Any:
        return await self._commit_command(commands.NormLimitsCommand(request.changes))

    async def get_model_version(
        self, peer: Peer, request: messages.GetModelVersion
    ) -> messages.ModelVersion | None:
        live, min_number = self._live, request.min_update_number
        if request.starts_task and self._config.manifest.aggregation == Aggregation.MEAN:
            min_number = max(min_number, self._backlog.find_required_update_number(peer.member_number))

        def get_model() -> messages.ModelVersion | None:
            return live.model.checkpoint if live.model and request.is_checkpoint else live.model

        def is_published() -> bool:
            return (model := get_model()) is not None and model.last_update_number >= min_number

        if request.wait_seconds and not is_published():
            self._awaited_update_numbers[min_number] += 1
            if min_number <= live.update_count:  # Otherwise that update's acceptance requests the version.
                self._request_version(min_number)
            if request.is_checkpoint:
                self.request_checkpoint(min(min_number, live.update_count))
            try:
                await self._wait_until(self._model_signal, is_published, request.wait_seconds)
            finally:
                self._awaited_update_numbers[min_number] -= 1
                if not self._awaited_update_numbers[min_number]:
                    del self._awaited_update_numbers[min_number]
        await self._leadership.confirm_leadership()
        return get_model() if is_published() or not request.starts_task else None

    async def get_aggregation_state(
        self, peer: Peer, request: messages.GetAggregationState
    ) -> messages.AggregationState:
        live = self._live

        def has_work() -> bool:
            if live.model and request.waits_until_due:
                return self._schedule.is_due
            is_behind = live.model is None or live.model.last_update_number < live.update_count
            return is_behind or self._schedule.is_checkpoint_due

        await self._wait_until(self._update_signal, has_work, request.wait_seconds)
        await self._leadership.confirm_leadership()
        return messages.AggregationState(
            live.model,
            live.update_count,
            live.get_mark(),
            self._backlog.compute_idle_seconds(),
            () if peer.role == Role.NODE else live.lost_update_numbers,
            self._schedule.is_due,
            self._schedule.is_checkpoint_due,
            live.update_count if self._submissions.is_space_low else self._schedule.min_log_start_number,
            self._schedule.due_update_count,
        )

    async def report_aggregation_progress(
        self, peer: Peer, request: messages.ReportAggregationProgress
    ) -> None:
        self._backlog.record_progress()

    async def list_model_versions(
        self, peer: Peer, request: messages.ListModelVersions
    ) -> list[messages.ModelVersion]:
        await self._leadership.confirm_leadership()
        if request.is_retained and self._live.model is not None:
            newest = self._live.model  # Unlike its row in the history, it names its anchor.
            retained_versions = {newest.version, *dict(self._live.retained_models)}
            retained_versions.update(*(segment.versions for segment in newest.log))
            models = self._read_models(sorted(retained_versions), request.first_version)
            return models and [*models[:-1], newest]
        versions = range(
            request.first_version, 0 if self._live.model is None else self._live.model.version + 1
        )
        slice_count = len(self._live.model.weight_locations) if self._live.model else 1
        return self._database.read_models(versions[: min(request.max_count, _MAX_LISTED_ROWS // slice_count)])

    async def publish_model_version(self, peer: Peer, request: messages.PublishModelVersion) -> Any:
        await self._check_marks([request.mark])
        return _raise_if_error(await self._submissions.publish_model(request))

    async def get_blob_retention(
        self, peer: Peer, request: messages.GetBlobRetention
    ) -> messages.BlobRetention:
        self._check_topology_version(request.topology_version)
        await self._check_marks([request.mark])
        self._submissions.is_store_low_on_space[request.store] = request.is_low_on_space
        if request.has_refused_update and request.is_low_on_space:
            self._schedule.truncate_log(self._live.update_count)
        if request.has_refused_update:
            self._request_version(self._live.update_count)
        if request.min_checkpoint_number:
            self._schedule.truncate_log(request.min_log_start_number)
            self.request_checkpoint(request.min_checkpoint_number)
        challenge = self._submissions.incarnations.record_report(
            request.store, request.incarnation, request.challenge
        )
        await self._leadership.confirm_leadership()
        retained_versions = [version for version, _ in self._live.retained_models]
        model = self._live.model
        return messages.BlobRetention(
            model if model and model.version != request.model_version else None,
            self._live.update_count,
            self._state.filter_expired(request.session_ids),
            self._state.list_owners(request.after_session_id),
            self._downloads.exchange_versions(request.downloaded_versions),
            retained_versions,
            self._read_models(retained_versions, request.after_version + 1),
            self._live.get_mark(),
            challenge,
            self._live.optional_buffer_names,
        )

    # Curves and steering

    async def get_curves(self, peer: Peer, request: GetCurves) -> Any:
        await self._leadership.confirm_leadership()
        return self._state.curves.get_history()

    async def report_evaluation(self, peer: Peer, request: ReportEvaluation) -> Any:
        self._check_admission(peer, request.certificate)
        if not is_valid_loss(request.loss):
            raise InputError(f"loss={request.loss} must be finite, and at most {MAX_LOSS:g} in magnitude")
        evaluation = Evaluation(request.model_version, request.loss)
        return await self._commit_command(commands.EvaluationCommand(peer.member_number, evaluation))

    async def get_steering(self, peer: Peer, request: GetSteering) -> Any:
        await self._leadership.confirm_leadership()
        return create_steering_report(self._live, self._config.manifest.work_unit)

    async def set_schedule(self, peer: Peer, request: SetSchedule) -> Any:
        if request.schedule is not None:
            request.schedule.validate_points()
        await self._commit_command(commands.ScheduleCommand(request.schedule))
        return create_steering_report(self._live, self._config.manifest.work_unit)

    async def set_paused(self, peer: Peer, request: SetPaused) -> Any:
        await self._commit_command(commands.PauseCommand(request.is_paused))
        return create_steering_report(self._live, self._config.manifest.work_unit)

    async def finish_run(self, peer: Peer, request: FinishRun) -> Any:
        await self._commit_command(commands.FinishCommand(request.expires_sessions))
        return create_steering_report(self._live, self._config.manifest.work_unit)

    async def handle_accounting_request(self, peer: Peer, request: AccountingRequest) -> Any:
        return await handle_accounting_request(self._context, self._live, self._leadership, peer, request)

    async def wait_until_resumed(self, peer: Peer, request: WaitUntilResumed) -> Any:
        live, was_finished = self._live, self._live.is_finished
        await self._wait_until(
            self._control_signal,
            lambda: not live.is_paused or live.is_finished > was_finished,
            request.wait_seconds,
        )
        return create_directive(self._live, self._exclusions.exclusion_time_ms)

    # The event feed and control

    async def read_events(self, peer: Peer, request: messages.ReadEvents) -> messages.FeedReply:
        self._check_topology_version(request.topology_version)
        return await self._feed.read_events(request)

    async def watch_control_state(
        self, peer: Peer, request: messages.WatchControlState
    ) -> ControlState | None:
        def has_changed() -> bool:
            control = self._live.get_control_state()
            return control is not None and control.digest != request.known_digest

        if not request.wait_seconds:
            await self._leadership.confirm_leadership()
        await self._wait_until(self._control_signal, has_changed, request.wait_seconds)
        return self._live.get_control_state() if has_changed() else None

    async def change_settings(self, peer: Peer, request: ChangeRunSettings) -> Any:
        validate_changes(self._state.settings, request.changes)
        check_member_quota(self._config, request.changes.get("member_quota_bytes", 0))
        if request.changes:
            return await self._commit_command(commands.SettingsCommand(request.changes))
        await self._leadership.confirm_leadership()
        return self._state.settings

    async def set_topology(self, peer: Peer, request: messages.SetTopology) -> None:
        async with self._topology_lock:
            await self._commit_command(commands.TopologyCommand(request.topology))

    async def raise_cluster_version(self, peer: Peer, request: messages.RaiseClusterVersion) -> None:
        async with self._topology_lock:
            await self._leadership.confirm_leadership()  # Every proposed topology has then been applied.
            is_active = self._live.cluster_version >= request.version
            has_new_norms = request.model_norms not in (None, self._live.model_norms)
            if is_active and request.optional_buffer_names is None and not has_new_norms:
                return
            processes = self._live.get_topology(self._config.topology).processes.values()
            names = [process.name for process in processes if process not in request.pinned_processes]
            if names and not is_active:
                raise ConflictError(f"{', '.join(names)} joined during the finalization; repeat the command")
            command = commands.ClusterVersionCommand(
                request.version, request.optional_buffer_names, self._state.settings, request.model_norms
            )
            await self._ungated_leadership.propose_command(commands.encode_command(command))

    async def enable_feature(self, peer: Peer, request: messages.EnableFeature) -> None:
        await self._features.enable_feature(request.name)

    async def handle_exclusion_request(self, peer: Peer, request: object) -> Any:
        return await self._exclusions.handle_request(peer, request)

    async def change_backup_record(self, peer: Peer, request: ChangeBackupRecord) -> Any:
        return await self._commit_command(commands.BackupRecordCommand(request.change))

    async def record_member_names(self, peer: Peer, request: RecordMemberNames) -> None:
        await self._commit_command(commands.MemberNamesCommand(request.names))

    async def list_member_names(self, peer: Peer, request: ListMemberNames) -> dict[int, str]:
        await self._leadership.confirm_leadership()
        numbers = sorted(number for number in self._live.member_names if number > request.after_member_number)
        return {number: self._live.member_names[number] for number in numbers[:MAX_NAMES_PER_MESSAGE]}

    async def revoke_member(self, peer: Peer, request: messages.RevokeMember) -> None:
        await self._commit_command(commands.RevokeCommand(request.member_number))
        await self._leadership.confirm_leadership()  # See revocation_gate.py.

    async def get_summary(self, peer: Peer, request: messages.GetLedgerSummary) -> messages.LedgerSummary:
        await self._leadership.confirm_leadership()
        live = self._live
        listed_sessions = live.sessions
        if len(listed_sessions) > messages.MAX_SUMMARY_SESSION_COUNT:
            newest_ids = {session.member_number: key for key, session in live.sessions.items()}
            listed_sessions = {key: live.sessions[key] for key in newest_ids.values()}
        sessions = [
            messages.SessionSummary(
                session_id=session_id,
                member_number=session.member_number,
                member_name=session.member_name,
                accepted_record_count=session.accepted_record_count,
                remaining_lease_seconds=(session.deadline_ms - live.time_ms) / 1000,
                release=self._client_releases.get_report(session_id),
                backlog=self._client_backlogs.get_report(session_id),
            )
            for session_id, session in listed_sessions.items()
        ]
        return messages.LedgerSummary(
            ledger_position=live.position,
            accepted_update_count=live.update_count,
            accepted_record_count=live.record_count,
            timed_out_session_count=live.timed_out_session_count,
            model=live.model,
            sessions=sessions,
            members=self._state.get_member_totals(),
            lost_leases=live.lost_leases,
            enrolled_members=list(live.enrolled_keys),
            norm_ratios=self._state.updates.outliers.compute_norm_ratios(),
        )

    def _check_admission(self, peer: Peer, certificate: str) -> None:
        """A gateway states who a request is from, but its word does not make anyone a member."""
        self._network.check_certificate(certificate, peer)

    def _read_models(self, versions: list[int], first_version: int) -> list[messages.ModelVersion]:
        return [
            self._database.read_models(range(version, version + 1))[0]
            for version in versions
            if version >= first_version
        ]

    def request_checkpoint(self, update_number: int) -> None:
        self._schedule.request_checkpoint(update_number)
        self._update_signal.notify_waiters()

    def _request_version(self, update_number: int) -> None:
        self._schedule.request_version(update_number)
        self._update_signal.notify_waiters()

    async def _request_lease(
        self, request: commands.Opening | commands.Renewal, release: str
    ) -> messages.Lease:
        lease: messages.Lease = _raise_if_error(await self._enqueue_lease_request(request))
        lease.progress_timeout_seconds = self._state.get_progress_timeout_seconds(lease.session_id)
        lease.required_features = self._features.list_committed()
        lease.topology_version = self._router.topology.version
        lease.directive = self._create_directive()
        self._client_releases.record_report(lease.session_id, release)
        return lease

    def _check_topology_version(self, version: int) -> None:
        """A ledger that lacks a topology may continue an old disk, and would lose what it accepts."""
        if self._live.get_topology(self._config.topology).version < version:
            raise RequestRefusedError(f"this ledger lacks topology version {version}")

    async def _check_marks(self, marks: list[HistoryMark]) -> None:
        if all(map(self._live.contains_mark, marks)):
            return
        await self._leadership.confirm_leadership()  # A mark may be from this leader's successor.
        if not all(map(self._live.contains_mark, marks)):
            raise HistoryLostError(LOST_HISTORY_MESSAGE)

    def _enqueue_lease_request(self, request: commands.Opening | commands.Renewal) -> asyncio.Future[Any]:
        result: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
        request_id = request.opening_id if isinstance(request, commands.Opening) else request.session_id
        queue = self._queued_requests.setdefault((type(request), request.member_number, request_id), [])
        queue.append((request, result))
        if len(queue) > _MAX_QUEUED_REQUESTS_PER_SESSION and not (oldest := queue.pop(0)[1]).done():
            message = "a later request of the same session has replaced this one"
            oldest.set_result(RequestRefusedError(message, retry_after_seconds=1.0))
        return result

    def _dequeue_lease_requests(self) -> None:
        for queue in self._queued_requests.values():
            self._lease_requests += queue
        self._queued_requests = {}

    async def _commit_configured_revocations(self) -> None:
        """node.toml has the revocations of earlier runs, and those that were deferred in an outage."""
        if self._configured_revocations and self._live.control is not None:
            self._configured_revocations.difference_update(self._live.control.revoked_members)
            revocations = map(commands.RevokeCommand, sorted(self._configured_revocations))
            # The next tick repeats those that fail.
            await asyncio.gather(*map(self._commit_command, revocations), return_exceptions=True)

    async def _commit_tick(self, elapsed_ms: int) -> None:
        tick = commands.TickCommand(
            elapsed_ms,
            [request for request, _ in self._lease_requests],
            self._feed.saved_positions,
            int(self._get_unix_time()),
        )
        self._feed.saved_positions = {}
        while len(commands.encode_command(tick)) > MAX_COMMAND_BYTES:
            del tick.lease_requests[len(tick.lease_requests) // 2 :]  # They wait for the next tick.
        try:
            results = await self._commit_command(tick)
        except RetryableError as error:
            results = [error] * len(tick.lease_requests)
        # Each reply costs a system call. Slices keep an iteration of the event loop short.
        slice_count = max(_MIN_REPLIES_PER_ITERATION, len(results) // _MAX_REPLY_ITERATIONS)
        for start in range(0, len(results), slice_count):
            if start:
                await asyncio.sleep(0)
            self._answer_lease_requests(results[start : start + slice_count])

    def _answer_lease_requests(self, results: list[Any]) -> None:
        for (_, future), result in zip(self._lease_requests, results, strict=False):
            if not future.done():
                future.set_result(result)
        del self._lease_requests[: len(results)]

    async def _commit_command(self, command: commands.Command) -> Any:
        return _raise_if_error(await self._leadership.propose_command(commands.encode_command(command)))

    async def _wait_until(
        self, signal: ChangeSignal, predicate: Callable[[], bool], wait_seconds: float
    ) -> None:
        await signal.wait_until(lambda: predicate() or not self._is_leading, wait_seconds)
        if not self._is_leading:
            raise NotLeaderError("the ledger's leader changed")


def _raise_if_error(result: object) -> Any:
    if isinstance(result, BodegaError):
        raise result
    return result
