"""A recovering replica copies a peer's log while the group has no leader."""

import collections

import pytest

from bodega.raft.messages import FetchRequest, FetchResponse
from tests.raft.scripted_group import start_led_group

ENTRY_COUNT = 5


def start_leaderless_recovery():
    """All replicas reboot, and only a has the last ENTRY_COUNT entries. b must fetch them."""
    group = start_led_group("ab")
    for _ in range(ENTRY_COUNT):
        group.propose_command("a")
    group.take_messages()
    for name in "ab":
        group.start_replica(name, is_reboot=True)
    return group


def test_slow_link_carries_each_entry_once():
    group, ticks_per_entry = start_leaderless_recovery(), 15
    link, sent_entry_count, arrival_tick = collections.deque(), 0, 0
    for tick in range(2 * ENTRY_COUNT * ticks_per_entry):
        group.run_ticks("b")
        while link and link[0][0] <= tick:
            group.deliver_message("a", "b", link.popleft()[1])
        for sender, receiver, message in group.take_messages():
            if sender == "b":
                group.deliver_message(sender, receiver, message)
                continue
            entry_count = len(message.entries) if isinstance(message, FetchResponse) else 0
            sent_entry_count += entry_count
            arrival_tick = max(arrival_tick, tick) + entry_count * ticks_per_entry
            link.append((arrival_tick, message))
    assert sent_entry_count == ENTRY_COUNT
    assert group["b"].recovery is None


@pytest.mark.parametrize("lost_type", [FetchRequest, FetchResponse])
def test_lost_fetch_is_repeated(lost_type):
    group = start_leaderless_recovery()
    group.run_rounds("ab", 10, lambda message: not isinstance(message, lost_type))
    assert group["b"].log.position < group["a"].log.position
    group.run_rounds("ab", 4)
    assert group["b"].log.position == group["a"].log.position


def test_recovering_replica_fetches_from_a_follower_after_its_leader_falls_silent():
    group = start_led_group()
    index = group.propose_command("a")
    group.run_rounds("ac", 3)
    group.start_replica("b", is_reboot=True)
    group.exchange_messages(is_delivered=lambda message: not getattr(message, "entries", None))
    group.run_rounds("abc", 2, lambda message: not getattr(message, "entries", None))
    assert group["b"].recovery is not None
    assert group["b"].leader_name == "a"
    group.run_rounds("bc", 6 * group.settings.election_ticks)
    assert min(group[name].commit_index for name in "bc") > index
