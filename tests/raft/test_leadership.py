"""Proposals and reads as futures, on a scripted core."""

import asyncio

import pytest

from bodega.protocol.errors import NotLeaderError, RequestRefusedError
from bodega.raft.driver.leadership import TermLeadership
from bodega.raft.messages import Readiness, TimeoutNow
from tests.raft.scripted_group import start_led_group
from tests.raft.test_host import run_async


def start_leadership():
    group = start_led_group()
    return group, TermLeadership("group", group["a"], group["a"].leader, lambda: group.flush_core("a"))


@run_async
async def test_ended_term_refuses_every_call_and_appends_nothing():
    group, leadership = start_leadership()
    group.elect_leader("a")
    for call in (
        lambda: leadership.next_index,
        leadership.confirm_leadership,
        lambda: leadership.propose_command(b""),
    ):
        with pytest.raises(NotLeaderError):
            call()
    assert group["a"].log.position == (3, 3)


@run_async
async def test_read_waits_for_a_majority_and_for_earlier_proposals_to_be_applied():
    group, leadership = start_leadership()
    first_read = leadership.confirm_leadership()
    group.stalled_disks.add("a")
    leadership.propose_command(b"")
    second_read = leadership.confirm_leadership()
    leadership.resolve_reads()
    assert not first_read.done()
    group.exchange_messages()
    leadership.resolve_reads()
    assert (first_read.done(), second_read.done()) == (True, False)
    group.resume_disk("a")
    leadership.resolve_reads()
    await asyncio.wait_for(second_read, 0)


@run_async
async def test_proposal_gets_only_the_result_of_its_own_index():
    _, leadership = start_leadership()
    proposal = leadership.propose_command(b"")
    leadership.resolve_proposal(2, "of an earlier term")
    leadership.resolve_proposal(3, "own")
    assert await proposal == "own"


@run_async
async def test_transfer_refuses_proposals_and_waits_until_earlier_ones_are_applied():
    group, leadership = start_leadership()
    group.stalled_disks.add("a")
    leadership.propose_command(b"")
    group["a"].leader.start_transfer()
    with pytest.raises(RequestRefusedError, match="is moving"):
        leadership.propose_command(b"")
    assert group.exchange_messages(is_delivered=lambda message: not isinstance(message, TimeoutNow)) == []


@pytest.mark.parametrize("fault", ["lost_message", "target_cannot_lead"])
@run_async
async def test_failed_transfer_ends(fault):
    group, leadership = start_leadership()
    group["a"].leader.start_transfer(candidates=("b",))
    if fault == "target_cannot_lead":
        group["b"].is_state_machine_open = False
        assert group["b"].readiness is Readiness.VOTING
        group.run_rounds("abc", 2)
    else:
        group.run_rounds("abc", group.settings.election_ticks + 1, lambda m: not isinstance(m, TimeoutNow))
    leadership.propose_command(b"")


@pytest.mark.parametrize("obstacle", ["is_retiring", "closed_state_machine", "stalled_disk"])
def test_replica_that_cannot_lead_neither_campaigns_nor_gets_a_transfer(obstacle):
    group = start_led_group()
    core = group["b"]
    core.is_retiring, core.is_state_machine_open = (
        obstacle == "is_retiring",
        obstacle != "closed_state_machine",
    )
    if obstacle == "stalled_disk":
        group.stalled_disks.add("b")
        group.propose_command("a")
    group.run_rounds("abc", group.settings.disk_stall_ticks + 1)
    group["a"].leader.start_transfer(candidates=("b",))
    group.start_campaign("b")
    assert (group["a"].leader.transfer_target, core.campaign) == (None, None)


@pytest.mark.parametrize("flag", ["is_retiring", "is_degraded"])
def test_idle_preferred_leader_hands_over_and_does_not_take_over_again(flag):
    group = start_led_group()
    for core in group.cores.values():
        core.desired_voters = tuple("abc")
    setattr(group["a"], flag, True)
    group.run_rounds("abc", 2 * group.settings.preferred_leader_ticks)
    assert (group["a"].term, group["a"].leader) == (3, None)
    setattr(group["a"], flag, False)
    group.run_rounds("abc", group.settings.preferred_leader_ticks + 3)
    assert group["a"].leader is not None


@pytest.mark.parametrize(("obstacle", "is_temporary"), [("cold_successor", False), ("backlog", True)])
def test_return_to_the_preferred_leader_waits_for_its_caches_and_for_a_while_for_a_short_queue(
    obstacle, is_temporary
):
    group = start_led_group()
    for core in group.cores.values():
        core.desired_voters = tuple("bac")
    group["b"].is_prepared, group["a"].has_backlog = obstacle != "cold_successor", obstacle == "backlog"
    group.run_rounds("abc", 3 * group.settings.preferred_leader_ticks)
    assert group["a"].leader is not None
    group.run_rounds("abc", 3 * group.settings.preferred_leader_ticks)
    assert (group["b"].leader is not None) == is_temporary
