"""Answers the requests about running tasks and their updates' verdicts."""

from typing import Any

import msgspec

from bodega.ledger import commands
from bodega.ledger.leader.revocation_gate import authorize_requester
from bodega.ledger.leader.term import LeaderTerm, raise_if_error
from bodega.ledger.weights.weight_rule import choose_logged_count
from bodega.protocol import ledger_messages as messages
from bodega.protocol.identity import Peer, Role


class AcceptanceServer:
    def __init__(self, term: LeaderTerm) -> None:
        self._term = term
        self._live = term.live

    async def report_task(self, peer: Peer, request: messages.ReportTask) -> None:
        await self._term.report_batch.hold_report(len(self._live.weighting.tasks))
        record_count = choose_logged_count(
            self._live.weighting, peer.member_number, request.record_count, request.has_grown
        )
        await self._term.commit_command(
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
        return self._term.submissions.find_rebase_version(peer.member_number, request)

    async def assign_sampling(self, peer: Peer, request: messages.AssignSampling) -> Any:
        return self._term.submissions.assign_sampling(request)

    async def accept_update(self, peer: Peer, request: messages.AcceptUpdate) -> Any:
        return await self._accept_update(peer.member_number, request)

    async def accept_member_update(self, peer: Peer, request: messages.AcceptMemberUpdate) -> Any:
        session = self._live.sessions.get(request.acceptance.session_id)
        name = session.member_name if session else ""
        member = Peer(Role.MEMBER, name, request.member_number, request.key_version)
        with authorize_requester(member, self._live):
            return await self._accept_update(request.member_number, request.acceptance)

    async def _accept_update(self, member_number: int, request: messages.AcceptUpdate) -> Any:
        await self._term.report_batch.release_reports()
        await self._term.check_marks(request.marks)  # Receipts from a lost history are still validly signed.
        self._term.check_topology_version(self._term.context.router.topology.version)
        verdict = raise_if_error(await self._term.submissions.accept_update(member_number, request))
        return msgspec.structs.replace(verdict, directive=self._term.create_directive())

    async def set_norm_limits(self, peer: Peer, request: messages.SetNormLimits) -> Any:
        return await self._term.commit_command(commands.NormLimitsCommand(request.changes))
