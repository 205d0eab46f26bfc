"""Exclusions on one shard: races with claims and lifts, quotas, and clients without the feature."""

import asyncio

import pytest

from bodega.protocol.errors import (
    AccessDeniedError,
    ConflictError,
    NotLeaderError,
    QuotaExceededError,
    RequestRefusedError,
)
from bodega.protocol.ledger_messages import ExclusionPolicyChanged
from bodega.protocol.records.exclusion_messages import (
    CountExclusions,
    ExcludeTags,
    GetExclusionUsage,
    HasExcludedClaims,
    ReadExcludedTags,
)
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.shard_messages import TagState
from bodega.shard import exclusion_requests
from tests.shard.shard_harness import create_tags, run_scenario, wait_until

WON, CONTESTED, DONE, EXCLUDED = TagState.WON, TagState.CONTESTED, TagState.DONE, TagState.EXCLUDED


async def set_policy(harness, member_number, quota=100, generation=0):
    policy = ExclusionPolicy(member_number, quota, generation, ledger_position=len(harness.ledger.events) + 1)
    harness.ledger.append_event(ExclusionPolicyChanged(policy))
    await harness.wait_until_saved()
    return policy


async def exclude_tags(harness, policy, numbers):
    request = ExcludeTags(0, policy, create_tags(numbers))
    return list((await harness.send_request(request, policy.member_number)).states)


async def commit_together(harness, *coroutines):
    """Each coroutine proposes one command, and all of them commit after the last proposal."""
    leadership, tasks = harness.leadership, []
    leadership.is_paused = True
    for coroutine in coroutines:
        tasks.append(asyncio.create_task(coroutine))
        await wait_until(lambda: len(leadership.pending) == len(tasks))
    leadership.resume_commits()
    return await asyncio.gather(*tasks, return_exceptions=True)


def test_grant_that_follows_an_uncommitted_exclusion_delays_the_report(tmp_path):
    async def run_race(harness):
        policy, session_id = await set_policy(harness, 2), await harness.open_session()
        states, claim = await commit_together(
            harness, exclude_tags(harness, policy, [1, 2, 3]), harness.claim_tags(session_id, [1, 2])
        )
        assert (states, claim.states) == ([CONTESTED, CONTESTED, EXCLUDED], [WON, WON])
        assert (await harness.claim_tags(session_id, [1, 2, 3])).states == [WON, WON, DONE]
        await harness.accept_update(session_id, (0, 1))
        await harness.expire_session(session_id)
        assert await exclude_tags(harness, policy, [1, 2, 3]) == [DONE, EXCLUDED, EXCLUDED]

    run_scenario(tmp_path, run_race)


def test_tag_stays_excluded_until_each_members_exclusion_is_lifted(tmp_path):
    async def lift_in_turn(harness):
        await harness.register_tags(1, [1, 2])
        await exclude_tags(harness, await set_policy(harness, 2), [1, 2, 2])
        await exclude_tags(harness, policy := await set_policy(harness, 3), [2, 3])
        await harness.replicas[1].save_checkpoint()
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica("second")
        await harness.change_leader()
        assert await harness.register_tags(1, [1, 2, 3]) == await harness.lookup_tags([1, 2, 3]) == [DONE] * 3
        session_id = await harness.open_session()
        for member_number, expected_count, expected_states in [(2, 2, [WON, DONE, DONE]), (3, 1, [WON] * 3)]:
            assert harness.leader.get_metrics()["excluded_registered_tag_count"] == expected_count
            await set_policy(harness, member_number, generation=1)
            assert (await harness.claim_tags(session_id, [1, 2, 3])).states == expected_states
        await exclude_tags(harness, await set_policy(harness, 3, generation=1), [4])
        assert await harness.send_request(ReadExcludedTags(0, policy, 0)) == b""

    run_scenario(tmp_path, lift_in_turn)


@pytest.mark.parametrize("is_lift_first", [False, True])
def test_exclusion_that_races_with_its_lift_is_refused(tmp_path, is_lift_first):
    async def run_race(harness):
        calls = [
            exclude_tags(harness, await set_policy(harness, 2), [1]),
            set_policy(harness, 2, generation=1),
        ]
        results = await commit_together(harness, *(reversed(calls) if is_lift_first else calls))
        assert isinstance(results[is_lift_first], ConflictError)
        assert await harness.lookup_tags([1]) == [TagState.UNCLAIMED]

    run_scenario(tmp_path, run_race)


def test_shard_enforces_the_ledgers_policy_and_not_the_requests(tmp_path, monkeypatch):
    async def exceed_limits(harness):
        policy = await set_policy(harness, 2, quota=3)
        with pytest.raises(AccessDeniedError):
            await harness.send_request(ExcludeTags(0, policy, create_tags([1])), member_number=1)
        with pytest.raises(RequestRefusedError):
            await exclude_tags(harness, ExclusionPolicy(2, 3, ledger_position=99), [1])
        _, error = await commit_together(
            harness, exclude_tags(harness, policy, [1, 2]), exclude_tags(harness, policy, [3, 4])
        )
        assert isinstance(error, QuotaExceededError)
        entry_count = len(harness.log)
        with pytest.raises(QuotaExceededError):
            await exclude_tags(harness, ExclusionPolicy(2, 1000), [3, 4])
        await exclude_tags(harness, policy, [1, 2])
        assert len(harness.log) == entry_count
        assert await exclude_tags(harness, await set_policy(harness, 2, quota=0), [1, 2]) == [EXCLUDED] * 2

    monkeypatch.setattr(exclusion_requests, "POSITION_WAIT_SECONDS", 0.0)
    run_scenario(tmp_path, exceed_limits)


def test_full_disk_and_deposed_leader_refuse_requests(tmp_path):
    async def send_requests(harness):
        policy = await set_policy(harness, 1)
        harness.disk.free_bytes = 0
        with pytest.raises(RequestRefusedError, match="disk space"):
            await exclude_tags(harness, policy, [1])
        harness.leadership.end_term()
        for request in (
            GetExclusionUsage(0, policy, b""),
            CountExclusions(0, 0),
            ReadExcludedTags(0, policy, 0),
            HasExcludedClaims(0, 1),
        ):
            with pytest.raises(NotLeaderError):
                await harness.send_request(request)

    run_scenario(tmp_path, send_requests)


def test_only_its_member_learns_whether_a_session_holds_an_excluded_tag(tmp_path):
    async def send_requests(harness):
        request = HasExcludedClaims(0, session_id := await harness.open_session())
        await harness.claim_tags(session_id, [1])
        assert not await harness.send_request(request)
        await exclude_tags(harness, await set_policy(harness, 2), [1])
        assert await harness.send_request(request)
        with pytest.raises(AccessDeniedError, match="another member"):
            await harness.send_request(request, member_number=2)

    run_scenario(tmp_path, send_requests)
