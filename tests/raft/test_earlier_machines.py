"""b stops during a change of voters, recovers on a second machine, and returns to the first."""

import pytest

from bodega.raft.consensus.recovery import Phase
from tests.raft.scripted_group import start_led_group
from tests.raft.simulator import DiskImage


def run_until_voters(group, names, voters):
    """Return as soon as the leader a has appended `voters`. No follower has received that entry."""
    for _ in range(100):
        group.run_ticks(names)
        if set(group["a"].log.membership.voters) == set(voters):
            return
        group.exchange_messages(names)
    raise AssertionError(group["a"].log.membership)


def move_to_second_machine(group):
    """Return a function that restarts b with the disk and the mark that it left on the first machine."""

    def return_to_first_machine():
        group.take_messages()
        group.marks["b"] = mark
        group.start_replica("b", disk)

    disk, mark = group.disks["b"], group.marks["b"]
    group.take_messages()
    group.start_replica("b", DiskImage(), is_reboot=True, desired_voters="abd")
    return return_to_first_machine


def test_voter_that_missed_its_removal_from_four_voters_does_not_confirm_alone():
    group = start_led_group(spares="d")
    group["a"].desired_voters = tuple("abcd")
    group.run_rounds("abcd", 20)
    group["a"].desired_voters = tuple("abd")
    group.run_rounds("ad", 3)
    return_to_first_machine = move_to_second_machine(group)
    group.run_rounds("abd", 5)
    assert group["b"].recovery is None
    return_to_first_machine()
    group.run_rounds("bc", 3)
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("a", "d"))


@pytest.mark.parametrize("voters", ["abcd", "abcdef"])
def test_even_number_of_voters_resumes_from_marks_without_one_of_them(voters):
    group = start_led_group(voters)
    for name in voters[:-1]:
        group.start_replica(name)
    group.run_rounds(voters[:-1], 3)
    assert not any(group[name].recovery for name in voters[:-1])


def test_voter_that_missed_its_removal_from_three_voters_learns_of_the_move():
    group = start_led_group(spares="d")
    group["a"].desired_voters = tuple("abc")
    group.run_rounds("ab", 15)
    group["a"].desired_voters = tuple("abd")
    run_until_voters(group, "abd", "ab")
    return_to_first_machine = move_to_second_machine(group)
    group.run_rounds("abd", 5)
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("c",))
    group.run_rounds("bc", 1)
    assert group["b"].recovery is None
    return_to_first_machine()
    group.run_rounds("bc", 3)
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("a",))


def test_uncommitted_removal_does_not_hide_what_the_removed_voter_committed_later():
    group = start_led_group(spares="d")
    group.run_rounds("ab", 15)
    group["a"].desired_voters = tuple("abd")
    run_until_voters(group, "abd", "ab")
    old_disk = group.disks["b"]
    group.take_messages()
    group.elect_leader("b", "bc")
    index = group.propose_command("b")
    group.run_rounds("bc", 10)
    assert group["b"].commit_index == index
    group.start_replica("b", old_disk, is_reboot=True)
    group.run_rounds("abd", 30)
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("c",))
    group.run_rounds("abcd", 60)
    assert all(group.disks[name].entries[index - 1].command == b"command" for name in "ab")


def test_peer_that_missed_the_promotion_of_a_third_voter_is_not_enough_to_recover():
    group = start_led_group("ab", spares="d")
    group["a"].desired_voters = tuple("abd")
    while not group["a"].log.membership.learners or group["a"].commit_index < group["a"].log.last_index:
        group.run_rounds("ab", 1)
    group.stalled_disks.add("a")
    run_until_voters(group, "abd", "abd")
    index = group.propose_command("a")
    group.exchange_messages("abd")
    assert group["a"].commit_index == index
    group.stalled_disks.clear()
    group.start_replica("a")
    move_to_second_machine(group)
    group.run_rounds("ab", 5)
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("d",))
    group.run_rounds("abd", 30)
    assert all(group.disks[name].entries[index - 1].command == b"command" for name in "abd")
