"""A leader whose majority includes a follower that responds but cannot write."""

import pytest

from tests.raft.scripted_group import start_led_group


@pytest.mark.parametrize(("stalled_names", "cut_names"), [("c", "de"), ("cd", "e")])
def test_leader_that_cannot_commit_yields_to_a_healthy_majority(stalled_names, cut_names):
    group = start_led_group("abcde")
    deliver_message, cut_links = group.deliver_message, [{"a", name} for name in cut_names]
    group.deliver_message = lambda *item: {*item[:2]} in cut_links or deliver_message(*item)
    group.stalled_disks.update(stalled_names)
    index = group.propose_command("a")
    group.run_rounds("abcde", 120)
    assert group["b"].commit_index >= index


@pytest.mark.parametrize(
    ("voters", "live_names", "stalled_names"), [("abc", "ab", "b"), ("abcde", "abcde", "cde")]
)
def test_leader_stays_if_no_other_could_commit(voters, live_names, stalled_names):
    group = start_led_group(voters)
    leader = group["a"].leader
    group.stalled_disks.update(stalled_names)
    group.propose_command("a")
    group.run_rounds(live_names, 120)
    assert group["a"].leader is leader
