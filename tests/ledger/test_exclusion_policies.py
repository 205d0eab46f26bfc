"""The ledger's part of exclusions."""

import asyncio

import pytest

from bodega.ledger.commands import ClusterVersionCommand, ExclusionPoliciesCommand, encode_command
from bodega.protocol import errors
from bodega.protocol.records import exclusion_messages as messages
from bodega.protocol.records.exclusions import ExclusionPolicy
from tests.ledger.test_ledger import OWNER, run_ledger
from tests.ledger.test_ledger_guards import refuse_confirmation

START = messages.StartExclusion(b"test tag")


def test_repeated_and_outdated_requests_change_no_policy(tmp_path):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            with pytest.raises(errors.AccessDeniedError):
                await ledger.call(START)
            await ledger.call(messages.SetExclusionQuota(OWNER.member_number, 5))
            await ledger.call(messages.SetExclusionQuota(OWNER.member_number, 9, is_initial=True))
            for _ in range(2):
                await ledger.call(messages.LiftExclusions(OWNER.member_number, 0))
            assert await ledger.call(START) == ExclusionPolicy(OWNER.member_number, 5, 1, ledger_position=2)
            assert await ledger.call(messages.WaitForLift()) == 2
            with pytest.raises(errors.TagKeyMismatchError):
                await ledger.call(messages.StartExclusion(b"tag of another run"))
            with pytest.raises(errors.ConflictError, match="lifted"):
                await ledger.call(messages.FinishExclusion(0, 1))
            await ledger.call(messages.SuspendExclusions())
            with pytest.raises(errors.ConflictError, match="restored or next run"):
                await ledger.call(messages.FinishExclusion(1, 1))

    asyncio.run(run_scenario())


@pytest.mark.parametrize(("old_quota", "new_quota"), [(5, 5), (5, 7), (5, 0), (0, 0)])
def test_sealed_run_refuses_quotas_and_lifts(tmp_path, old_quota, new_quota):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            await ledger.propose_command(encode_command(ClusterVersionCommand(5)))
            await ledger.call(messages.SetExclusionQuota(OWNER.member_number, old_quota))
            await ledger.call(messages.SuspendExclusions())
            await ledger.call(messages.SetExclusionQuota(OWNER.member_number + 1, 3, is_initial=True))
            for request in (
                messages.SetExclusionQuota(OWNER.member_number, new_quota),
                messages.LiftExclusions(OWNER.member_number, 0),
            ):
                with pytest.raises(errors.InputError, match="sealed"):
                    await ledger.call(request)
            assert (await ledger.call(messages.GetExclusionPolicies())).is_suspended

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    "last_request",
    [
        messages.LiftExclusions(OWNER.member_number, 0),
        messages.EndExclusionWait(OWNER.member_number, 0),
        messages.FinishExclusion(0, 4, is_complete=True),
    ],
)
def test_no_session_opens_until_the_awaited_exclusions_are_complete(tmp_path, last_request):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            await ledger.propose_command(encode_command(ClusterVersionCommand(5)))
            policy = ExclusionPolicy(OWNER.member_number, 9, awaited_record_count=5)
            await ledger.propose_command(encode_command(ExclusionPoliciesCommand((policy,), True)))
            for record_count in (4, 5, 9):  # No count shows that the member has repeated every list.
                await ledger.call(messages.FinishExclusion(0, record_count))
                with pytest.raises(errors.RequestRefusedError, match="bodega exclude"):
                    await ledger.open_session()
            await ledger.call(last_request)
            assert await ledger.open_session()

    asyncio.run(run_scenario())


@pytest.mark.parametrize("request_message", [START, messages.WaitForLift(), messages.GetExclusionPolicies()])
def test_deposed_leader_reports_no_policy_or_lift(tmp_path, request_message):
    async def run_scenario():
        async with run_ledger(tmp_path) as ledger:
            ledger.confirm_leadership = refuse_confirmation
            with pytest.raises(errors.NotLeaderError, match="deposed"):
                await ledger.call(request_message)

    asyncio.run(run_scenario())
