"""The heartbeats that stand in for empty requests while a follower has every entry."""

from bodega.raft.messages import AppendRequest, Readiness
from tests.raft.scripted_group import create_append, start_led_group


def start_idle_group():
    group = start_led_group()
    for core in group.cores.values():
        core.desired_voters = tuple("abc")
    return group


def test_idle_group_keeps_its_leader_without_requests_or_work_for_the_driver():
    group = start_idle_group()
    for _ in range(50):
        assert not any(core.handle_tick(1) for core in group.cores.values())
        group.run_ticks("abc")
        assert all(isinstance(message, tuple) for _, _, message in group.messages)
        group.exchange_messages()
    assert [(core.term, core.leader_name) for core in group.cores.values()] == [(2, "a")] * 3


def test_heartbeat_commits_only_entries_that_are_known_to_match():
    group = start_led_group()
    group.deliver_message("a", "b", create_append(2, (2, 2), [2, 2]))
    group.deliver_message("c", "b", create_append(3, (2, 3)))
    group.deliver_message("c", "b", (3, 4, Readiness.READY))
    assert group["b"].commit_index == 3


def test_heartbeat_of_another_term_or_replica_is_ignored():
    group = start_led_group()
    group.deliver_message("a", "b", create_append(2, (2, 2), [2]))
    for peer, term in [("a", 1), ("a", 3), ("c", 2)]:
        group.deliver_message(peer, "b", (term, 3, Readiness.READY))
    assert group["b"].commit_index == 2


def test_delayed_request_of_an_earlier_epoch_does_not_stop_commits():
    group = start_idle_group()
    index = group.propose_command("a")
    group.exchange_messages()
    group.deliver_message("a", "b", create_append(2, epoch=1))
    group.run_rounds("abc", 1)
    assert group["b"].commit_index == index


def test_lost_entry_or_read_is_sent_again():
    group = start_idle_group()
    for send_request in (group.propose_command, group.request_read):
        send_request("a")
        group.take_messages()
        group.run_rounds("abc", 1)
    assert (group["a"].commit_index, group["a"].leader.confirmed_read_sequence) == (3, 1)


def test_follower_that_forgot_its_leader_gets_a_request():
    group = start_idle_group()
    group["b"].become_follower()
    group.run_rounds("abc", 6)
    assert group["b"].leader_name == "a"


def test_leader_that_nobody_hears_steps_down():
    group = start_idle_group()
    for _ in range(2 * group.settings.election_ticks):
        group.run_ticks("abc")
        group.messages[:] = [item for item in group.messages if item[0] != "a" and isinstance(item[2], tuple)]
        group.exchange_messages(is_delivered=lambda message: not isinstance(message, AppendRequest))
    assert group["a"].leader is None
