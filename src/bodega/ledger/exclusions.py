"""The ledger's part of exclusions: who may exclude, lifts, and the members that a new run waits for."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from bodega.ledger.commands import (
    Command,
    ExclusionCommand,
    ExclusionPoliciesCommand,
    FinishExclusionCommand,
    LiftCommand,
    SuspendExclusionsCommand,
    encode_command,
)
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import (
    AccessDeniedError,
    ConflictError,
    InputError,
    RequestRefusedError,
    TagKeyMismatchError,
)
from bodega.protocol.identity import Peer
from bodega.protocol.ledger_messages import ExclusionPolicyChanged, LedgerEvent
from bodega.protocol.records import exclusion_messages as messages
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.timeouts import REFUSAL_RETRY_SECONDS
from bodega.raft.interface import Leadership
from bodega.runtime.waiting import ChangeSignal

EXCLUSION_REQUEST_TYPES = (
    messages.StartExclusion,
    messages.FinishExclusion,
    messages.WaitForLift,
    messages.CountAwaitedMembers,
    messages.GetExclusionPolicies,
    messages.SetExclusionQuota,
    messages.LiftExclusions,
    messages.EndExclusionWait,
    messages.SuspendExclusions,
)


def apply_exclusion_command(
    live: LiveState, command: ExclusionCommand, broadcast_event: Callable[[LedgerEvent], None]
) -> None:
    def set_policy(policy: ExclusionPolicy) -> None:
        policy = replace(policy, ledger_position=live.position + 1)
        broadcast_event(ExclusionPolicyChanged(policy))
        by_member = live.exclusions.by_member | {policy.member_number: policy}
        live.exclusions = replace(live.exclusions, by_member=by_member)

    match command:
        case SuspendExclusionsCommand():
            live.exclusions = replace(live.exclusions, is_suspended=command.is_suspended)
        case ExclusionPoliciesCommand():
            for new_policy in command.policies:
                if (policy := live.exclusions.by_member.get(new_policy.member_number)) is None:
                    set_policy(new_policy)
                elif not command.is_initial:
                    set_policy(replace(policy, quota=new_policy.quota))
            if not command.is_initial:
                live.exclusions = replace(live.exclusions, is_suspended=False)
        case LiftCommand() | FinishExclusionCommand():
            policy = live.exclusions.by_member.get(command.member_number)
            if policy is None or policy.generation != command.generation:
                return
            if isinstance(command, LiftCommand):
                policy = replace(policy, generation=policy.generation + 1)
                live.exclusions = replace(live.exclusions, lift_position=live.position + 1)
            set_policy(replace(policy, awaited_record_count=0))


class ExclusionServer:
    """Lives for one term of leadership."""

    def __init__(self, live: LiveState, leadership: Leadership, test_tag: bytes) -> None:
        self._live = live
        self._leadership = leadership
        self._test_tag = test_tag
        self._is_leading = True
        self.exclusion_time_ms = 0  # See Directive. It is not replicated: a waiting member repeats it.
        self._lift_signal = ChangeSignal()

    def notify_lift(self) -> None:
        self._lift_signal.notify_waiters()

    def end_term(self) -> None:
        self._is_leading = False
        self._lift_signal.notify_waiters()

    def check_sessions_allowed(self) -> None:
        if count := self._live.exclusions.awaited_member_count:
            raise RequestRefusedError(
                f"the run waits for {count} of its members to repeat `bodega exclude`, the last time with "
                "--complete; the operator's `bodega exclusions list` names them",
                retry_after_seconds=REFUSAL_RETRY_SECONDS,
            )

    async def handle_request(self, peer: Peer, request: object) -> Any:
        live = self._live
        match request:
            case messages.StartExclusion():
                if request.test_tag != self._test_tag:
                    raise TagKeyMismatchError("this client's tags are not this run's; run `bodega refresh`")
                policy = await self._fetch_policy(peer)
                if request.waits_for_claims:
                    self.exclusion_time_ms = max(live.time_ms, self.exclusion_time_ms + 1)
                return policy
            case messages.FinishExclusion():
                return await self._finish_exclusion(peer, request)
            case messages.WaitForLift(after_position, wait_seconds):
                await self._lift_signal.wait_until(
                    lambda: live.exclusions.lift_position > after_position or not self._is_leading,
                    wait_seconds,
                )
                await self._leadership.confirm_leadership()
                return live.exclusions.lift_position
            case messages.CountAwaitedMembers():
                await self._leadership.confirm_leadership()
                return live.exclusions.awaited_member_count
            case messages.GetExclusionPolicies():
                await self._leadership.confirm_leadership()
                return live.exclusions
            case messages.SetExclusionQuota():
                if not request.is_initial:  # Its command would end a suspension.
                    self._check_not_sealed()
                policy = ExclusionPolicy(request.member_number, request.quota)
                await self._commit_command(ExclusionPoliciesCommand((policy,), request.is_initial))
            case messages.LiftExclusions():
                self._check_not_sealed()
                await self._commit_command(LiftCommand(request.member_number, request.generation))
            case messages.EndExclusionWait():
                await self._commit_command(FinishExclusionCommand(request.member_number, request.generation))
            case messages.SuspendExclusions():
                await self._commit_command(SuspendExclusionsCommand(request.is_suspended))
        return None

    def _check_not_sealed(self) -> None:
        if self._live.exclusions.is_suspended:
            raise InputError(
                "`bodega restore` or `init --previous-run` has sealed this run; make the change in the new "
                "run. To go back to this one, first run `bodega exclusions allow` without NAME"
            )

    async def _fetch_policy(self, peer: Peer) -> ExclusionPolicy:
        await self._leadership.confirm_leadership()
        if (policy := self._live.exclusions.by_member.get(peer.member_number)) is None:
            raise AccessDeniedError(
                f"member {peer.name!r} may not exclude records; the operator permits that with "
                "`bodega member add --may-exclude` or `bodega exclusions allow`"
            )
        if self._live.exclusions.is_suspended:
            raise ConflictError(
                "a restored or next run has copied this run's exclusions, and would lack new ones. Run "
                "`bodega refresh` once it serves, and exclude the records there. If this run continues, its "
                "operator resumes exclusions with `bodega exclusions allow`"
            )
        return policy

    async def _finish_exclusion(self, peer: Peer, request: messages.FinishExclusion) -> ExclusionPolicy:
        policy = await self._fetch_policy(peer)
        if policy.generation != request.generation:
            raise ConflictError("the operator has lifted this member's exclusions during the request")
        if policy.awaited_record_count and request.is_complete:  # No count shows that the lists are equal.
            await self._commit_command(FinishExclusionCommand(peer.member_number, request.generation))
        return self._live.exclusions.by_member[peer.member_number]

    async def _commit_command(self, command: Command) -> None:
        await self._leadership.propose_command(encode_command(command))
