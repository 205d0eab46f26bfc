"""Disks return to an old image, while machines keep their high-water marks."""

import pytest

from bodega.raft.consensus.mark import HighWaterMark, select_mark
from bodega.raft.consensus.recovery import Phase
from tests.raft.scripted_group import start_led_group


def roll_back_disks(voters, rebooted_voters=""):
    """Only the leader a knows that the entry after the images is committed."""
    group = start_led_group(voters)
    images = dict(group.disks)
    group.propose_command("a")
    group.run_ticks("a", 5)
    group.exchange_messages()
    assert [group[name].commit_index for name in voters] == [3, *[2] * (len(voters) - 1)]
    for name in voters:
        group.start_replica(name, images[name], is_reboot=name in rebooted_voters)
    group.run_rounds(voters, 30)
    return group


@pytest.mark.parametrize(
    ("voters", "rebooted_voters"), [("a", ""), ("abc", ""), ("abc", "a"), ("abc", "bc"), ("abcde", "bcde")]
)
def test_group_waits_if_the_marks_show_a_lost_commit(voters, rebooted_voters):
    group = roll_back_disks(voters, rebooted_voters)
    for name in voters:  # A further restart must not erase the evidence.
        group.start_replica(name)
    group.run_rounds(voters, 30)
    assert {group[name].recovery.get_status().phase for name in voters} == {Phase.ROLLED_BACK}


def test_accepted_rollback_does_not_block_a_later_restart():
    group = roll_back_disks("abc")
    for name in "abc":
        group[name].recovery.is_rollback_accepted = True
    group.run_ticks("abc")
    assert not any(group[name].recovery for name in "abc")
    for name in "abc":
        group.start_replica(name, is_reboot=name != "a")
    group.run_rounds("abc", 30)
    assert any(group[name].leader for name in "abc")


def test_uncommitted_tail_of_one_old_disk_does_not_block_the_group():
    group = start_led_group()
    image = group.disks["a"]
    group.propose_command("a")
    group.take_messages()
    group.start_replica("a", image)
    for name in "bc":
        group.start_replica(name, is_reboot=True)
    group.run_rounds("abc", 30)
    assert not any(group[name].recovery for name in "abc")


@pytest.mark.parametrize(
    ("saved_run_id", "log_position", "is_kept"),
    [
        ("run", (1, 1), True),
        ("earlier run", (1, 1), False),
        ("earlier run", (3, 9), False),
        (None, (1, 1), False),
        (None, (3, 9), True),
    ],
)
def test_only_a_mark_of_this_run_can_prove_a_rollback(saved_run_id, log_position, is_kept):
    mark = select_mark(HighWaterMark(7, 3, (3, 9), run_id=saved_run_id), "run", log_position)
    assert mark == (HighWaterMark(7, 3, (3, 9), run_id="run") if is_kept else HighWaterMark(run_id="run"))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K3: no mark outlives a reboot of every machine"
)
def test_group_whose_machines_all_rebooted_does_not_serve_its_old_images():
    group = roll_back_disks("abc", rebooted_voters="abc")
    assert not any(group[name].leader for name in "abc")
