"""The phase of a restarted replica b, given the answers to its polls."""

import pytest
from msgspec.structs import replace

from bodega.raft.consensus.recovery import Phase
from bodega.raft.messages import Damage, MarkedPositions, Membership, PollRequest, PollResponse
from tests.raft.scripted_group import start_led_group
from tests.raft.simulator import DiskImage
from tests.raft.test_branches import MOVED_BRANCH, VOTER_CHANGE_MARKER


def reboot_replica(voters="abc", **options):
    return start_led_group(voters).start_replica("b", is_reboot=True, **options)


def answer_polls(core, peers, **changes):
    """By default `peers` are operational, with the log of `core`. Return the resulting status."""
    answer = PollResponse(2, core.incarnation, core.log.position, core.log.membership, 1, False, None, 2)
    for peer in peers:
        core.recovery.handle_poll_response(peer, replace(answer, **changes))
    return core.recovery.get_status()


@pytest.mark.parametrize(("commit_index", "expected_phase"), [(1, Phase.CAUGHT_UP), (2, Phase.POLLING)])
def test_lagging_peer_counts_toward_a_majority_but_a_diverged_one_does_not(commit_index, expected_phase):
    answer_polls(core := reboot_replica("abcde"), "ac")
    status = answer_polls(core, "d", membership=Membership(tuple("abcde")), commit_index=commit_index)
    assert status.phase is expected_phase


def test_superseding_peer_is_awaited_unless_it_is_ignored():
    core = reboot_replica()
    core.recovery.peer_branches["d"] = MOVED_BRANCH
    assert answer_polls(core, "ac") == (Phase.POLLING, ("d",))
    core.recovery.ignored_peers = ("d",)
    assert core.recovery.get_status().phase is Phase.CAUGHT_UP


def test_ignored_peer_that_responds_is_still_copied():
    core = reboot_replica()
    core.recovery.ignored_peers = ("c",)
    answer_polls(core, "c", position=(2, 9))
    core.recovery.handle_tick()
    assert answer_polls(core, "a") == (Phase.COPYING, ("c",))


def test_silent_majority_of_the_desired_voters_is_awaited():
    assert answer_polls(reboot_replica(desired_voters="bde"), "ac") == (Phase.POLLING, ("d", "e"))


def test_replica_without_a_lineage_awaits_witnesses_after_polling_them():
    core = reboot_replica()
    core.has_polled_witnesses, core.awaited_witnesses = True, ("d",)
    assert answer_polls(core, "ac") == (Phase.POLLING, ("d",))


def test_damaged_majority_is_unrepairable_only_once_every_peer_has_answered():
    core = reboot_replica(disk=DiskImage(), damage=Damage(None))
    phases = [answer_polls(core, peer, lineage=None, damage=Damage(None)).phase for peer in "ac"]
    assert phases == [Phase.POLLING, Phase.UNREPAIRABLE]


@pytest.mark.parametrize(("damage", "expected_result"), [(None, False), (Damage(None), True)])
def test_unreadable_damaged_log_may_be_ahead(damage, expected_result):
    assert reboot_replica(damage=damage).recovery.is_damaged_log_ahead(()) == expected_result


def test_lineage_among_seven_voters_needs_three_confirmations():
    core = start_led_group("abcdefg").start_replica("b")
    phases = [answer_polls(core, peer, is_lineage_confirmed=True).phase for peer in "acd"]
    assert phases == [Phase.POLLING, Phase.POLLING, Phase.PROVEN]


def test_marked_commit_proves_a_rollback_even_if_it_was_not_durable_there():
    answer_polls(core := reboot_replica(), "a", lineage=None)
    status = answer_polls(core, "c", lineage=None, marked_positions=MarkedPositions((2, 2), (2, 3)))
    assert status == (Phase.ROLLED_BACK, ("c",))


def test_commit_index_of_another_branch_does_not_end_the_polls_of_a_removed_voter():
    membership = Membership(tuple("ab"), markers=(VOTER_CHANGE_MARKER,), removed_voter="c")
    assert "c" in reboot_replica().recovery._list_polled_members(membership)


@pytest.mark.parametrize(("commit_position", "expected_position"), [((2, 2), (2, 2)), ((2, 9), (0, 0))])
def test_recovery_clears_only_a_marked_commit_that_the_log_lacks(commit_position, expected_position):
    group = start_led_group()
    group.marks["b"] = replace(group.marks["b"], lineage=None, commit_position=commit_position)
    core = group.start_replica("b")
    group.exchange_messages(is_delivered=lambda message: isinstance(message, PollRequest | PollResponse))
    assert (core.recovery, group.marks["b"].commit_position) == (None, expected_position)
