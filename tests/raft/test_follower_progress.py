"""What a leader sends to a follower, and concludes about it, while entries are in flight or missing."""

import pytest
from msgspec.structs import replace

from bodega.raft.messages import AppendRequest, TimeoutNow
from tests.raft.scripted_group import SETTINGS, ScriptedGroup, start_led_group


def start_degraded_transfer(group):
    """Return whether a sends TimeoutNow to c without a further response."""
    group["a"].is_degraded = True
    group["a"].leader.start_transfer(candidates=("c",))
    assert group["a"].leader.transfer_target == "c"
    group.flush_core("a")
    return any(isinstance(message, TimeoutNow) for _, _, message in group.messages)


def test_acknowledgement_of_an_earlier_entry_does_not_resend_the_entries_in_flight():
    group = start_led_group()
    for _ in range(3):
        group.propose_command("a")
    first_request = next(message for _, receiver, message in group.take_messages() if receiver == "b")
    [response] = group.deliver_message("a", "b", first_request)
    messages = group.deliver_message("b", "a", response)
    assert group["a"].commit_index == 3
    assert not any(message.entries for message in messages if isinstance(message, AppendRequest))


@pytest.mark.parametrize(("max_in_flight_bytes", "is_timeout_sent"), [(1, False), (2**20, True)])
def test_degraded_leader_sends_timeout_now_only_after_its_last_entry(max_in_flight_bytes, is_timeout_sent):
    group = ScriptedGroup(settings=replace(SETTINGS, max_in_flight_bytes=max_in_flight_bytes))
    group.elect_leader("a")
    for _ in range(2):
        group.propose_command("a")
    assert start_degraded_transfer(group) == is_timeout_sent


def test_degraded_leader_sends_no_timeout_now_to_a_follower_that_needs_a_snapshot():
    group = start_led_group()
    last_index = group.propose_command("a")
    group.exchange_messages("ab")
    group["a"].log.compact(last_index)
    group.request_read("a")
    group.exchange_messages()
    assert group["c"].log.last_index < last_index
    assert not start_degraded_transfer(group)


def test_follower_is_not_answering_after_the_maximum_heartbeat_gap():
    """A snapshot's receiver may delete its own state only while all other voters are answering."""
    group = start_led_group()
    leader = group["a"].leader
    assert leader.is_answering("c")
    group.run_rounds("ab", group["a"].max_heartbeat_gap_ticks + 1)
    assert (leader.is_answering("b"), leader.is_answering("c")) == (True, False)
