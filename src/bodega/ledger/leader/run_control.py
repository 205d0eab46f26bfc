"""Answers the requests about the curves, the schedule, the pause, the report and the end of a run."""

from typing import Any

from bodega.ledger import commands
from bodega.ledger.accounting import AccountingRequest, handle_accounting_request
from bodega.ledger.leader.term import LeaderTerm
from bodega.ledger.steering import create_directive, create_steering_report
from bodega.protocol import ledger_messages as messages
from bodega.protocol.errors import (
    InputError,
)
from bodega.protocol.identity import Peer
from bodega.protocol.run.curves import MAX_LOSS, Evaluation, GetCurves, ReportEvaluation, is_valid_loss
from bodega.protocol.run.steering_messages import (
    FinishRun,
    GetSteering,
    SetPaused,
    SetSchedule,
    WaitUntilResumed,
)


class RunControlServer:
    def __init__(self, term: LeaderTerm) -> None:
        self._term = term
        self._live = term.live

    async def get_curves(self, peer: Peer, request: GetCurves) -> Any:
        await self._term.leadership.confirm_leadership()
        return self._term.state.curves.get_history()

    async def report_evaluation(self, peer: Peer, request: ReportEvaluation) -> Any:
        self._term.check_admission(peer, request.certificate)
        if not is_valid_loss(request.loss):
            raise InputError(f"loss={request.loss} must be finite, and at most {MAX_LOSS:g} in magnitude")
        evaluation = Evaluation(request.model_version, request.loss)
        return await self._term.commit_command(commands.EvaluationCommand(peer.member_number, evaluation))

    async def get_steering(self, peer: Peer, request: GetSteering) -> Any:
        await self._term.leadership.confirm_leadership()
        return create_steering_report(self._live, self._term.context.config.manifest.work_unit)

    async def set_schedule(self, peer: Peer, request: SetSchedule) -> Any:
        if request.schedule is not None:
            request.schedule.validate_points()
        await self._term.commit_command(commands.ScheduleCommand(request.schedule))
        return create_steering_report(self._live, self._term.context.config.manifest.work_unit)

    async def set_paused(self, peer: Peer, request: SetPaused) -> Any:
        await self._term.commit_command(commands.PauseCommand(request.is_paused))
        return create_steering_report(self._live, self._term.context.config.manifest.work_unit)

    async def finish_run(self, peer: Peer, request: FinishRun) -> Any:
        await self._term.commit_command(commands.FinishCommand(request.expires_sessions))
        return create_steering_report(self._live, self._term.context.config.manifest.work_unit)

    async def handle_accounting_request(self, peer: Peer, request: AccountingRequest) -> Any:
        return await handle_accounting_request(
            self._term.context, self._live, self._term.leadership, peer, request
        )

    async def wait_until_resumed(self, peer: Peer, request: WaitUntilResumed) -> Any:
        live, was_finished = self._live, self._live.is_finished
        await self._term.wait_until(
            self._term.control_signal,
            lambda: not live.is_paused or live.is_finished > was_finished,
            request.wait_seconds,
        )
        return create_directive(self._live, self._term.exclusions.exclusion_time_ms)

    async def get_summary(self, peer: Peer, request: messages.GetLedgerSummary) -> messages.LedgerSummary:
        await self._term.leadership.confirm_leadership()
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
                release=self._term.client_releases.get_report(session_id),
                backlog=self._term.client_backlogs.get_report(session_id),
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
            members=self._term.state.get_member_totals(),
            lost_leases=live.lost_leases,
            enrolled_members=list(live.enrolled_keys),
            norm_ratios=self._term.state.updates.outliers.compute_norm_ratios(),
        )
