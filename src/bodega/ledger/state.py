"""Every transition of the ledger: sessions, ledger time, acceptance, model versions and events.

Time comes only from log entries, so all replicas expire the same sessions at the same index. A
refused command returns its error instead of raising it, and changes nothing.
"""

import bisect
import collections
import itertools
import operator

import msgspec

from bodega.ledger.accounting import apply_statement
from bodega.ledger.change_log import append_change
from bodega.ledger.commands import (
    AcceptCommand,
    AccessRecordsCommand,
    BackupRecordCommand,
    CloseCommand,
    ClusterVersionCommand,
    Command,
    DiscardCommand,
    EnrollCommand,
    EvaluationCommand,
    ExclusionCommand,
    FeatureCommand,
    FinishCommand,
    ForgetVersionCommand,
    LoggedCommand,
    MemberNamesCommand,
    NormLimitsCommand,
    Opening,
    PauseCommand,
    PublishCommand,
    Renewal,
    RevokeCommand,
    RevokeIdsCommand,
    ScheduleCommand,
    SettingsCommand,
    StatementCommand,
    TaskCommand,
    TickCommand,
    TimelineCommand,
    TopologyCommand,
    decode_command,
)
from bodega.ledger.curve_recorder import CurveRecorder
from bodega.ledger.exclusions import apply_exclusion_command
from bodega.ledger.history import History, UpdateEntry
from bodega.ledger.live_state import LiveState, Session
from bodega.ledger.ranges import merge_ranges
from bodega.ledger.retained_models import add_retained_model
from bodega.ledger.steering import apply_steering
from bodega.ledger.weights.update_recorder import MAX_REFUSAL_COUNT, UpdateRecorder, create_update
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    ConflictError,
    InputError,
    NoProgressError,
    RunFinishedError,
    SessionExpiredError,
)
from bodega.protocol.ledger_messages import (
    MAX_CLOCK_DRIFT,
    EventBatch,
    Lease,
    LedgerEvent,
    ModelVersion,
    Rejection,
    SessionExpired,
    SessionOpened,
    UpdateAccepted,
    Verdict,
)
from bodega.protocol.limits import MAX_COMBINED_EVENT_BYTES
from bodega.protocol.model.outliers import Outlier
from bodega.protocol.records.contributions import LostLease, MemberTotals
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.run.run_settings import (
    RunSettings,
    apply_changes,
    get_initial_settings,
)
from bodega.protocol.topology import Membership, Topology

_LEASE_MARGIN_MS = 50  # Covers the granularity of the leader's clock.
_MAX_TICK_LEASE_FRACTION = 1 / 32  # An election loses the time since the last tick, which lengthens leases.
_MAX_LOST_LEASE_COUNT = 256
_MAX_CLOSED_OPENING_COUNT = 16  # Per member.
_MAX_BATCH_EVENTS = 4096
_MAX_BATCH_RANGE_BYTES = 2**19

_get_position = operator.itemgetter(0)


class LedgerState:
    def __init__(self, manifest: RunManifest, element_count: int, live: LiveState, history: History) -> None:
        """`element_count` is the size of the model."""
        self.live = live
        self.updates = UpdateRecorder(live, history, element_count, manifest)
        self.member_session_counts = collections.Counter(s.member_number for s in live.sessions.values())
        self.curves = CurveRecorder(live, self.member_session_counts)
        self._history = history
        self._opened_session_ids = {(s.member_number, s.opening_id): key for key, s in live.sessions.items()}
        self.expiry_position = live.position  # No SessionExpired event has a later position.
        self._earliest_deadline_ms = 0  # A lower bound of the sessions' deadlines.
        self._initial_settings = get_initial_settings(manifest)

    @property
    def settings(self) -> RunSettings:
        """Before cluster version 5 the log has none, and the record of the run parameters fixes them."""
        return self.live.settings or self._initial_settings

    @property
    def lease_ms(self) -> int:
        return compute_lease_ms(self.settings.lease_seconds)

    def get_opening_settings(self, session_id: int) -> RunSettings:
        """Return the settings that an open session was opened with."""
        for last_position, settings in self.live.superseded_settings:
            if session_id <= last_position:
                return settings
        return self.settings

    def apply_command(self, index: int, command: Command) -> object:
        previous_index, self.live.applied_index = self.live.applied_index, index
        match command:
            case AcceptCommand():
                return self._accept_update(command)
            case TickCommand():
                return self._apply_tick(command)
            case TaskCommand():
                return self._report_task(command)
            case CloseCommand():
                return self._close_session(command)
            case PublishCommand():
                return self._publish_model(command)
            case TopologyCommand():
                return self._set_topology(command.topology)
            case DiscardCommand():
                return self._discard_update(command.update_number)
            case ForgetVersionCommand():
                return self._forget_version(command.version)
            case TimelineCommand():
                self.live.timeline_ends = self.live.timeline_ends | {self.live.timeline_id: previous_index}
                self.live.timeline_id = command.timeline_id
                self.updates.set_rule_version(command.rule_version)
                return None
            case EvaluationCommand():
                return self.curves.record_evaluation(command)
            case PauseCommand() | ScheduleCommand():
                apply_steering(self.live, command)
                return None
            case FinishCommand():
                self._finish_run(command)
                return None
            case StatementCommand():
                apply_statement(self.live, command)
                return None
            case SettingsCommand():
                return self._change_settings(command)
            case ClusterVersionCommand():
                self.live.settings = self.live.settings or command.settings
                self.live.model_norms = command.model_norms or self.live.model_norms
                if command.optional_buffer_names is not None:
                    self.live.optional_buffer_names = command.optional_buffer_names
                self.updates.set_rule_version(max(self.live.rule_version, command.version))
                return None
            case NormLimitsCommand():
                changes = {kind.value: limit for kind, limit in command.changes.items()}
                self.live.outliers.limits = msgspec.structs.replace(self.live.outliers.limits, **changes)
                return self.live.outliers.limits
            case FeatureCommand():
                self.live.enabled_features = tuple(sorted({*self.live.enabled_features, command.name}))
                return None
            case ExclusionCommand():
                apply_exclusion_command(self.live, command, self._broadcast_event)
                return None
            case EnrollCommand():
                return self._enroll_member(command)
            case LoggedCommand():
                result = self.apply_command(index, decode_command(command.command))
                if not isinstance(result, BodegaError):
                    self.live.changes = append_change(self.live.changes, command.change)
                return result
            case AccessRecordsCommand():
                self.live.access_records = self.live.access_records.merge_records(command.records)
                return None
            case BackupRecordCommand():
                self.live.backup_record = self.live.backup_record.merge_change(command.change)
                return self.live.backup_record
            case MemberNamesCommand():
                self.live.member_names = self.live.member_names | command.names
                return None
            case RevokeIdsCommand():
                for revocation_id in command.revocation_ids:
                    self._revoke_member(revocation_id)
                return None
            case RevokeCommand():
                self._revoke_member(command.member_number)
                return None

    def is_tick_due(self, elapsed_ms: int) -> bool:
        """Whether a tick without lease requests is worth a log entry, because a lease may end."""
        if elapsed_ms >= _MAX_TICK_LEASE_FRACTION * self.lease_ms:
            return True
        return bool(self.live.sessions) and self._earliest_deadline_ms < self.live.time_ms + elapsed_ms

    def find_session(self, opening: Opening) -> int | None:
        """Return the id of the open session that an earlier attempt of `opening` created."""
        key = (opening.member_number, opening.opening_id)
        return self._opened_session_ids.get(key) if opening.opening_id else None

    def has_expired(self, session_id: int) -> bool:
        return session_id <= self.live.position and session_id not in self.live.sessions

    def filter_expired(self, session_ids: list[int]) -> list[int]:
        return list(
            filter(self.has_expired, itertools.filterfalse(self.live.sessions.__contains__, session_ids))
        )

    def list_owners(self, after_session_id: int) -> dict[int, int]:
        """Return the member number of each later session. `live.sessions` is in ascending order."""
        sessions = self.live.sessions
        session_ids = itertools.takewhile(lambda key: key > after_session_id, reversed(sessions))
        return {session_id: sessions[session_id].member_number for session_id in session_ids}

    def find_verdict(
        self, session_id: int, member_number: int, update_id: str
    ) -> Verdict | BodegaError | None:
        """Return the final answer about an update, or None if it can still be accepted."""
        session = self.live.sessions.get(session_id)
        bound = session.update_id_bound if session else None
        may_be_accepted = bound is None or (len(update_id), update_id) <= bound
        if may_be_accepted and (entry := self.updates.find_update(session_id, update_id)):
            if entry.update.member_number != member_number:
                return _create_ownership_error(session_id)
            return self._create_verdict(entry)
        if outlier := self.updates.find_refusal(session_id, member_number, update_id):
            return Verdict(False, rejection=Rejection.OUTLIER, outlier=outlier)
        if self.has_expired(session_id):
            verdict = self._history.find_rejection((session_id, member_number, update_id))
            return verdict or Verdict(False, rejection=Rejection.SESSION_EXPIRED)
        if session is not None and session.member_number != member_number:
            return _create_ownership_error(session_id)
        return None

    def get_member_totals(self) -> dict[int, MemberTotals]:
        """Return copies, in which `last_seen_time` takes the open sessions into account."""
        members = {number: msgspec.structs.replace(totals) for number, totals in self.live.members.items()}
        for session_id, session in self.live.sessions.items():
            totals = members.setdefault(session.member_number, MemberTotals())
            if totals.last_seen_time > self.live.unix_time:
                totals.last_seen_time = 0
            totals.last_seen_time = max(totals.last_seen_time, self._get_renewal_time(session_id, session))
        return members

    def has_events(self, shard: int, after_position: int) -> bool:
        events = self.live.feeds[shard].events
        return bool(events) and events[-1][0] > after_position

    def read_events(self, shard: int, after_position: int) -> EventBatch:
        """`after_position` must be between the shard's cursor and the ledger's position."""
        events = self.live.feeds[shard].events
        start = bisect.bisect_right(events, after_position, key=_get_position)
        batch = EventBatch(self.live.position, [], self.live.get_mark())
        range_byte_count = 0
        for position, event in events[start : start + _MAX_BATCH_EVENTS + 1]:
            is_full = len(batch.events) == _MAX_BATCH_EVENTS or range_byte_count >= _MAX_BATCH_RANGE_BYTES
            if isinstance(event, UpdateAccepted):
                range_byte_count += len(event.ranges)
            if is_full or (batch.events and range_byte_count > MAX_COMBINED_EVENT_BYTES):
                batch.ledger_position = position - 1
                break
            batch.events.append(event)
        return batch

    def _finish_run(self, command: FinishCommand) -> None:
        apply_steering(self.live, PauseCommand(is_paused=True))
        self.live.has_finish_command = True
        for session_id in list(self.live.sessions) if command.expires_sessions else ():
            self._expire_session(session_id)

    def _change_settings(self, command: SettingsCommand) -> RunSettings:
        live = self.live
        superseded = (*live.superseded_settings, (live.position, self.settings))
        used_indexes = {bisect.bisect_left(superseded, key, key=_get_position) for key in live.sessions}
        live.superseded_settings = tuple(superseded[index] for index in sorted(used_indexes))
        live.settings = apply_changes(self.settings, command.changes)
        return live.settings

    def _get_lease_seconds(self, session_id: int) -> float:
        """A client reads the lease's length only at the opening, so it must never get a shorter one."""
        return max(self.settings.lease_seconds, self.get_opening_settings(session_id).lease_seconds)

    def get_progress_timeout_seconds(self, session_id: int) -> float:
        opening_settings = self.get_opening_settings(session_id)
        return max(self.settings.progress_timeout_seconds, opening_settings.progress_timeout_seconds)

    def _apply_tick(self, tick: TickCommand) -> list[Lease | BodegaError]:
        live = self.live
        live.time_ms += tick.elapsed_ms
        live.unix_time = tick.unix_time
        results = [
            self._open_session(request) if isinstance(request, Opening) else self._renew_session(request)
            for request in tick.lease_requests
        ]
        if self._earliest_deadline_ms < live.time_ms:
            self._expire_overdue_sessions()
        self.updates.format_2.finalize_updates()
        for shard, cursor in tick.feed_cursors.items():
            feed = live.feeds[shard]
            feed.cursor = max(feed.cursor, cursor)
            del feed.events[: bisect.bisect_right(feed.events, cursor, key=_get_position)]
        return results

    def _expire_overdue_sessions(self) -> None:
        live = self.live
        for session_id in [
            key for key, session in live.sessions.items() if session.deadline_ms < live.time_ms
        ]:
            live.timed_out_session_count += 1
            self._expire_session(session_id, is_lost=True)
        deadlines = [session.deadline_ms for session in live.sessions.values()]
        self._earliest_deadline_ms = min(deadlines, default=live.time_ms)

    def _open_session(self, opening: Opening) -> Lease | BodegaError:
        live = self.live
        if session_id := self.find_session(opening):
            lease = self._create_lease(session_id)
            # A repeated opening keeps the deadline, so it must not report a lease that was raised since.
            lease.lease_seconds = self.get_opening_settings(session_id).lease_seconds
            return lease
        if live.is_finished:
            return RunFinishedError("the operator has finished the run")
        if opening.opening_id in live.closed_opening_ids.get(opening.member_number, ()):
            return SessionExpiredError(f"the session of opening_id={opening.opening_id} has been closed")
        session_id = live.position + 1
        live.sessions[session_id] = Session(
            opening.member_number,
            opening.member_name,
            deadline_ms=live.time_ms + self.lease_ms,
            progress_time_ms=live.time_ms,
            opening_id=opening.opening_id,
            update_id_bound=None if live.rule_version == 2 else (0, ""),
        )
        self._earliest_deadline_ms = min(self._earliest_deadline_ms, live.sessions[session_id].deadline_ms)
        self._opened_session_ids[opening.member_number, opening.opening_id] = session_id
        self.member_session_counts[opening.member_number] += 1
        if live.rule_version >= 5 and opening.member_number not in live.member_names:
            live.member_names = live.member_names | {opening.member_number: opening.member_name}
        self._broadcast_event(SessionOpened(session_id, opening.member_number))
        return self._create_lease(session_id)

    def _create_lease(self, session_id: int) -> Lease:
        return Lease(session_id, self._get_lease_seconds(session_id), self.live.get_mark(), self.live.time_ms)

    def _renew_session(self, renewal: Renewal) -> Lease | BodegaError:
        live = self.live
        session = live.sessions.get(renewal.session_id)
        if session is None:
            return SessionExpiredError(f"session {renewal.session_id} has expired")
        if session.member_number != renewal.member_number:
            return _create_ownership_error(renewal.session_id)
        if live.control is not None and session.member_number in live.control.revoked_ids:
            return AccessDeniedError(f"member {session.member_name!r} has been revoked")
        timeout_seconds = self.get_progress_timeout_seconds(renewal.session_id)
        if renewal.progress != session.progress:
            session.progress = renewal.progress
            session.progress_time_ms = live.time_ms
        elif live.time_ms - session.progress_time_ms > timeout_seconds * 1000 and not live.is_paused:
            return NoProgressError(
                f"session {renewal.session_id} holds claims but has finished no batch "
                f"for {timeout_seconds:g} s"
            )
        start_ms = live.time_ms if renewal.send_time_ms is None else min(live.time_ms, renewal.send_time_ms)
        lease = self._create_lease(renewal.session_id)
        session.deadline_ms = max(session.deadline_ms, start_ms + compute_lease_ms(lease.lease_seconds))
        return lease

    def _close_session(self, command: CloseCommand) -> BodegaError | None:
        session = self.live.sessions.get(command.session_id)
        if session is None:
            return None
        if session.member_number != command.member_number:
            return _create_ownership_error(command.session_id)
        if self.live.rule_version >= 4 and session.opening_id:
            opening_ids = (*self.live.closed_opening_ids.get(session.member_number, ()), session.opening_id)
            self.live.closed_opening_ids[session.member_number] = opening_ids[-_MAX_CLOSED_OPENING_COUNT:]
        self._expire_session(command.session_id)
        return None

    def _report_task(self, command: TaskCommand) -> BodegaError | None:
        """Reports may arrive in any order, and after their update. None may restart a task that has ended."""
        session_id, member_number, update_id = command.session_id, command.member_number, command.update_id
        if (session := self.live.sessions.get(session_id)) is None:
            return None
        if session.member_number != member_number:
            return _create_ownership_error(session_id)
        if command.slot_id and not session.slot_id:
            session.slot_id = command.slot_id
            self._end_superseded_tasks(session_id, session)
        is_outdated = 0 < command.task_number <= session.last_task_number  # Format 2 has no numbers.
        session.last_task_number = max(session.last_task_number, command.task_number)
        if not command.record_count:
            self.live.weighting.end_task(session_id, update_id)
        elif not is_outdated and not self.find_verdict(session_id, member_number, update_id):
            self.live.weighting.start_task(session_id, update_id, member_number, command.record_count)
        return None

    def _end_superseded_tasks(self, session_id: int, session: Session) -> None:
        """The claims of those sessions last until their leases end."""
        if self.member_session_counts[session.member_number] > 1:
            slot = session.member_number, session.slot_id
            for other_id, other in self.live.sessions.items():
                if other_id < session_id and (other.member_number, other.slot_id) == slot:
                    self.live.weighting.end_session(other_id)

    def _expire_session(self, session_id: int, is_lost: bool = False) -> None:
        live = self.live
        session = live.sessions.pop(session_id)
        self.member_session_counts[session.member_number] -= 1
        self._opened_session_ids.pop((session.member_number, session.opening_id), None)
        self._broadcast_event(SessionExpired(session_id))
        self.expiry_position = live.position
        live.weighting.end_session(session_id)
        self.updates.format_2.finalize_updates()
        if live.has_left_format_1:
            totals = live.get_totals(session.member_number)
            seen_time = self._get_renewal_time(session_id, session) if is_lost else live.unix_time
            if live.rule_version >= 4 and totals.last_seen_time > live.unix_time:
                totals.last_seen_time = 0  # A leader's wall clock was ahead.
            totals.last_seen_time = max(totals.last_seen_time, seen_time)
            if is_lost:
                totals.lost_lease_count += 1
                lost_lease = LostLease(session_id, session.member_number, live.unix_time, live.position)
                live.lost_leases = [*live.lost_leases[1 - _MAX_LOST_LEASE_COUNT :], lost_lease]

    def _get_renewal_time(self, session_id: int, session: Session) -> int:
        """The result is inexact between a change of the lease and the session's next renewal."""
        start_ms = session.deadline_ms - compute_lease_ms(self._get_lease_seconds(session_id))
        return self.live.unix_time - max(0, self.live.time_ms - start_ms) // 1000

    def _broadcast_event(self, event: LedgerEvent) -> None:
        self.live.position += 1
        positioned_event = (self.live.position, event)
        for feed in self.live.feeds:
            feed.events.append(positioned_event)

    def _accept_update(self, command: AcceptCommand) -> Verdict | BodegaError:
        live = self.live
        if verdict := self.find_verdict(command.session_id, command.member_number, command.update_id):
            return verdict
        session = live.sessions.get(command.session_id)
        if session is None:
            return InputError(f"session {command.session_id} was never opened")
        if live.rule_version >= 4 and live.control and session.member_number in live.control.revoked_ids:
            return AccessDeniedError(f"member {session.member_name!r} has been revoked")
        merged_ranges = {}
        for shard, ranges in command.shard_ranges.items():
            merged = merge_ranges(session.accepted_ranges.get(shard, b""), ranges, live.rule_version >= 4)
            if merged is None:
                return self._reject_update(command, Rejection.OFFSETS_ALREADY_ACCEPTED)
            merged_ranges[shard] = merged
        if self.updates.count_refusals(command.session_id, command.member_number) >= MAX_REFUSAL_COUNT:
            return InputError(
                f"session {command.session_id} had {MAX_REFUSAL_COUNT} updates refused; open another"
            )
        if outlier := self.updates.refuse_outlier(command):
            self.curves.record_verdict(command, is_accepted=False)
            return self._reject_update(command, Rejection.OUTLIER, outlier)

        if session.update_id_bound is not None:
            session.update_id_bound = max(
                session.update_id_bound, (len(command.update_id), command.update_id)
            )
        session.accepted_ranges = session.accepted_ranges | merged_ranges
        session.accepted_record_count += command.record_count
        session.progress_time_ms = live.time_ms
        live.position += 1
        live.update_count += 1
        live.record_count += command.record_count
        for shard, ranges in command.shard_ranges.items():
            event = UpdateAccepted(command.session_id, live.update_count, ranges)
            live.feeds[shard].events.append((live.position, event))
        entry = UpdateEntry(create_update(command, live.update_count), live.position, live.get_mark())
        self.updates.add_update(entry, command)
        self.curves.record_verdict(command, is_accepted=True)
        return self._create_verdict(entry)

    def _reject_update(
        self, command: AcceptCommand, reason: Rejection, outlier: Outlier | None = None
    ) -> Verdict:
        """Record the verdict, since the live state that implies it ends with the session."""
        verdict = Verdict(False, rejection=reason, outlier=outlier)
        if self.live.rule_version >= 4:
            self._history.add_rejection(
                (command.session_id, command.member_number, command.update_id), verdict
            )
        return verdict

    def _create_verdict(self, entry: UpdateEntry) -> Verdict:
        update = entry.update
        return Verdict(
            accepted=True,
            update_number=update.update_number,
            ledger_position=entry.ledger_position,
            mark=entry.mark,
            share=update.weight.nominal_share if update.weight else 0.0,
        )

    def _publish_model(self, command: PublishCommand) -> ModelVersion | BodegaError:
        model, newest = command.model, self.live.model
        if newest is not None and model.version != newest.version + 1:
            return newest
        if newest is None:
            is_valid = model.version == 0 and model.last_update_number == 0
        else:
            may_be_empty = bool(newest.log) and not model.is_logged
            min_number = newest.last_update_number + (not may_be_empty)
            is_valid = min_number <= model.last_update_number <= self.live.final_update_count
            is_valid &= model.log == newest.create_next_log(
                model.last_update_number, model.is_logged, model.log_start_number
            )
            # An owner may have added the update before it was skipped, and a replay would omit it.
            if model.is_logged and any(
                min_number <= number <= model.last_update_number for number in self.live.lost_update_numbers
            ):
                return ConflictError(
                    f"model version {model.version} has a skipped update, so it must be stored"
                )
        if not is_valid:
            return InputError(
                f"{model} cannot follow {newest} with {self.live.update_count} accepted updates"
            )
        self.live.model = model
        self._history.add_model(
            msgspec.structs.replace(model, anchor=None, differences=(), round_states=(), log=())
        )
        if self.live.rule_version >= 4 and newest is not None and not self.live.retained_models:
            # Format 1 published `newest`, and kept no list.
            self.live.retained_models = add_retained_model((), newest)
        if self.live.has_left_format_1 and not model.is_logged:
            self.live.retained_models = add_retained_model(
                self.live.retained_models, model, command.max_retained_bytes, command.min_retained_count
            )
        return model

    def _forget_version(self, version: int) -> BodegaError | None:
        live = self.live
        if live.model is None or version >= live.model.version:
            return InputError(f"{version=} is not older than the newest model version")
        live.retained_models = tuple(item for item in live.retained_models if item[0] != version)
        return None

    def _discard_update(self, update_number: int) -> BodegaError | None:
        live = self.live
        if update_number not in live.lost_update_numbers:
            if not (live.model.last_update_number if live.model else 0) < update_number <= live.update_count:
                return InputError(f"update {update_number} is not waiting for aggregation")
            live.lost_update_numbers += (update_number,)
        return None

    def _set_topology(self, topology: Topology) -> BodegaError | None:
        control = self.live.control
        if control is None:
            self.live.control = Membership(topology)
        elif topology.version == control.topology.version + 1:
            self.live.control = Membership(topology, control.revoked_members)
        elif topology != control.topology:
            return ConflictError(
                f"topology version {topology.version} does not follow version {control.topology.version}"
            )
        return None

    def _enroll_member(self, command: EnrollCommand) -> BodegaError | None:
        keys = {command.member_number: command.public_key} | self.live.enrolled_keys
        if keys[command.member_number] != command.public_key:
            return AccessDeniedError(
                "this token has already been used; if not by you, ask the operator to revoke the member"
            )
        self.live.enrolled_keys = keys
        return None

    def _revoke_member(self, member_number: int) -> None:
        control = self.live.control
        if control is not None and member_number not in control.revoked_members:
            self.live.control = Membership(control.topology, [*control.revoked_members, member_number])
            self.updates.remove_member(member_number)
            self.curves.remove_member(member_number)


def may_be_truncated(batch: EventBatch) -> bool:
    """Tell whether `read_events` may have ended `batch` before the position of its mark.

    Only for updates within MAX_FRAME_BYTES, which never bring a batch to MAX_COMBINED_EVENT_BYTES.
    """
    range_byte_count = sum(len(event.ranges) for event in batch.events if isinstance(event, UpdateAccepted))
    return len(batch.events) >= _MAX_BATCH_EVENTS or range_byte_count >= _MAX_BATCH_RANGE_BYTES


def compute_lease_ms(lease_seconds: float) -> int:
    return round(lease_seconds * 1000 * (1 + MAX_CLOCK_DRIFT)) + _LEASE_MARGIN_MS


def _create_ownership_error(session_id: int) -> AccessDeniedError:
    return AccessDeniedError(f"session {session_id} belongs to another member")
