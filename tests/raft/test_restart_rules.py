"""One scenario per rule of the restart protocol and of the high-water mark."""

import pytest

from bodega.raft.consensus.branches import have_conflicting_commits
from bodega.raft.consensus.mark import HighWaterMark
from bodega.raft.consensus.recovery import Phase
from bodega.raft.messages import (
    AppendRequest,
    AppendResponse,
    Damage,
    Entry,
    FetchRequest,
    LineageRequest,
    LogBase,
    Membership,
    PollRequest,
    PollResponse,
    Readiness,
    TimeoutNow,
    VoteResponse,
)
from tests.raft.scripted_group import (
    ScriptedGroup,
    create_append,
    is_vote_message,
    list_terms,
    request_vote,
    start_led_group,
)
from tests.raft.simulator import DiskImage


def commit_command(group, names):
    index = group.propose_command(names[0])
    group.run_rounds(names, 1)
    assert group[names[0]].commit_index == index


def get_phase(core):
    return core.recovery.get_status().phase


# With a mark


@pytest.mark.parametrize(
    ("voters", "live_names", "restarted_names"),
    [
        ("abc", "ab", "a"),
        ("abc", "ab", "b"),
        ("abc", "ab", "ab"),
        ("abcde", "abc", "b"),
        ("abcde", "abcd", "abcd"),
    ],
)
def test_group_without_some_voters_survives_restarts_that_keep_the_mark(voters, live_names, restarted_names):
    group = start_led_group(voters)
    for _ in range(3):
        for name in restarted_names:
            group.start_replica(name)
        group.exchange_messages(live_names)
        group.elect_leader("a", live_names)
        commit_command(group, live_names)


def test_restart_during_recovery_keeps_the_proof():
    group = start_led_group()
    group.start_replica("b")
    group.exchange_messages("ab", lambda message: not isinstance(message, PollResponse))
    group.start_replica("b")
    group.exchange_messages("ab")
    assert group["b"].recovery is None


def test_rebooted_peer_learns_the_lineage_of_a_replica_that_answered_while_recovering():
    group = start_led_group()
    group.start_replica("a")
    group.start_replica("b", is_reboot=True)
    group.exchange_messages("ab")
    group.start_replica("c")
    group.run_rounds("bc", 1)
    group.run_rounds("abc", 3)
    group.flush_core("b")  # The driver also flushes an idle replica.
    group.exchange_messages()
    group.start_replica("a")
    group.exchange_messages("ab")
    assert group["a"].recovery is None


def test_rebooted_peer_learns_the_lineage_again():
    group = start_led_group()
    group.start_replica("a", is_reboot=True)
    group.exchange_messages()
    group.start_replica("b")
    group.exchange_messages("ab")
    assert group["b"].recovery is None


@pytest.mark.parametrize("fault", ["reboot", "old_disk", "empty_disk", "damage"])
def test_restart_without_a_proof_waits_for_the_dead_voter(fault):
    group = start_led_group()
    old_disk = group.disks["b"]
    commit_command(group, "ab")
    options = {
        "reboot": {"is_reboot": True},
        "old_disk": {"disk": old_disk},
        "empty_disk": {"disk": DiskImage()},
        "damage": {"damage": Damage(None)},
    }[fault]
    for _ in range(2):  # The first incarnation must not lower the mark.
        group.start_replica("b", **options)
        group.run_rounds("bc", 3)
        assert group["b"].recovery.get_status() == (Phase.POLLING, ("a",))


def move_replica_unseen_by_spare():
    group = start_led_group(spares="d")
    group.start_replica("d", is_reboot=True)
    group.run_rounds("abcd", 5)
    earlier_disk, earlier_mark = group.disks["b"], group.marks["b"]
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.run_rounds("abc", 5)
    return group, earlier_disk, earlier_mark


def test_earlier_machine_is_not_confirmed_by_a_peer_that_became_a_voter_after_the_move():
    group, earlier_disk, earlier_mark = move_replica_unseen_by_spare()
    group["a"].desired_voters = tuple("abd")
    group.run_rounds("abcd", 10)
    group.marks["b"] = earlier_mark
    group.start_replica("b", earlier_disk, desired_voters="abd")
    group.exchange_messages("bd")
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("a",))


def test_earlier_machine_is_not_confirmed_by_a_peer_whose_promotion_is_uncommitted():
    group, earlier_disk, earlier_mark = move_replica_unseen_by_spare()
    group["a"].leader._append_internal_entry(Membership(tuple("abcd")))
    group.run_rounds("ad", 2)
    group.marks["b"] = earlier_mark
    core = group.start_replica("b", earlier_disk, desired_voters="abcd")
    group.exchange_messages("bd")
    assert core.recovery is not None


def return_to_machine_from_before_a_removal():
    """d replaces c, which misses that. Then b moves, and returns to an image of its disk and memory."""
    group = start_led_group(spares="d")
    earlier_disk, earlier_mark = group.disks["b"], group.marks["b"]
    group["a"].desired_voters = tuple("abd")
    group.run_rounds("abd", 20)
    group.start_replica("b", DiskImage(), is_reboot=True, desired_voters="abd")
    group.run_rounds("abd", 5)
    group.marks["b"] = earlier_mark
    group.start_replica("b", earlier_disk, desired_voters="abc")
    return group


def test_removed_voter_confirms_nothing_once_a_witness_names_its_successor():
    group = return_to_machine_from_before_a_removal()
    core = group["b"]
    core.awaited_witnesses, core.has_polled_witnesses = ("store",), False
    group.run_rounds("bc", 3)
    assert core.recovery.get_status() == (Phase.POLLING, ("store",))
    core.desired_voters, core.has_polled_witnesses = tuple("abd"), True
    group.run_rounds("bc", 3)
    assert core.recovery.get_status() == (Phase.POLLING, ("a", "d"))
    group.run_rounds("abcd", 5)
    assert core.recovery is None
    assert group.disks["b"].entries == group.disks["a"].entries


def test_fork_with_a_removed_voter_replaces_no_log_and_shows_at_first_contact():
    group = return_to_machine_from_before_a_removal()
    entries = group.disks["a"].entries
    group.exchange_messages("bc")
    group.elect_leader("b", "bc")
    for name in "ad":
        group.start_replica(name, is_reboot=True)
    group.run_rounds("abcd", 30)
    assert all(group.disks[name].entries[: len(entries)] == entries for name in "ad")
    assert have_conflicting_commits(group["a"].branch, group["b"].branch)


def test_fetch_that_needs_a_snapshot_gets_no_entries():
    group = start_led_group()
    commit_command(group, "abc")
    group["a"].log.compact(2)
    for previous_index, entry_count in [(1, 0), (2, 1)]:
        (response,) = group.deliver_message("b", "a", FetchRequest(0, previous_index))
        assert (response.is_log_start, len(response.entries)) == (True, entry_count)


def test_mark_keeps_the_vote_that_an_old_disk_lacks():
    group = start_led_group()
    old_disk = group.disks["b"]
    assert request_vote(group, "a", "b", term=3, position=(2, 2))
    group.take_messages()
    group.start_replica("b", old_disk)
    group.exchange_messages("bc")
    assert group["b"].recovery is None
    assert not request_vote(group, "c", "b", term=3, position=(2, 2))


@pytest.mark.parametrize("restarts_peer", [False, True])
def test_mark_on_an_earlier_machine_is_no_proof(restarts_peer):
    group = start_led_group()
    earlier_disk, earlier_mark = group.disks["b"], group.marks["b"]
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.run_rounds("abc", 2)
    commit_command(group, "ab")
    group.marks["b"] = earlier_mark
    for _ in range(2):  # The first incarnation's poll must not make the lineage known again.
        if restarts_peer:
            group.start_replica("c")
        group.start_replica("b", earlier_disk)
        group.run_rounds("bc", 3)
        assert get_phase(group["b"]) is Phase.POLLING


@pytest.mark.parametrize("moved_names", ["b", "bc"])
def test_earlier_machines_are_not_confirmed_by_a_voter_that_missed_the_move(moved_names):
    """e never hears of the move. With c, it would be the two confirmations that five voters need."""
    group = start_led_group("abcde")
    earlier_disks, earlier_marks = dict(group.disks), dict(group.marks)
    for name in moved_names:
        group.start_replica(name, DiskImage(), is_reboot=True)
        group.run_rounds("abcd", 2)
    commit_command(group, "abc")
    for name in moved_names:
        group.marks[name] = earlier_marks[name]
        group.start_replica(name, earlier_disks[name])
    group.run_rounds(moved_names + "de", 3)
    assert all(get_phase(group[name]) is Phase.POLLING for name in moved_names)


# Without one


def test_recovering_replica_neither_votes_nor_campaigns():
    group = start_led_group()
    core = group.start_replica("b", is_reboot=True)
    assert not request_vote(group, "c", "b", term=3, position=(2, 2))
    group.deliver_message("a", "b", TimeoutNow(3))
    group.run_ticks("b", 30)
    assert (core.term, core.campaign) == (3, None)


def test_recovering_replica_counts_toward_no_commit_read_or_quorum_check():
    group = start_led_group()
    group.start_replica("b", is_reboot=True)
    index, sequence = group.propose_command("a"), group.request_read("a")
    group.run_rounds("ab", 3)
    assert group["b"].log.durable_index == index
    assert group["a"].commit_index < index
    assert group["a"].leader.confirmed_read_sequence < sequence
    group.run_rounds("ab", group.settings.election_ticks)
    assert group["a"].leader is None


def test_recovered_replica_does_not_vote_in_the_highest_term_that_it_heard_of():
    group = ScriptedGroup()
    group.start_campaign("a")
    group.exchange_messages("ab", lambda message: not isinstance(message, VoteResponse))
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.run_rounds("abc", 2, lambda message: not is_vote_message(message))
    assert group["b"].recovery is None
    assert not request_vote(group, "c", "b", term=2)


def test_recovery_ends_only_when_the_best_log_is_durable():
    group = start_led_group()
    commit_command(group, "ab")
    group.stalled_disks.add("b")
    group.start_replica("b", DiskImage(), is_reboot=True)
    group["a"].become_follower()
    group.run_rounds("abc", 2)
    assert list_terms(group["b"]) == [1, 2, 2]
    assert group["b"].recovery.get_status() == (Phase.COPYING, ("a",))
    group.resume_disk("b")
    assert group["b"].recovery is None


def test_answers_to_an_earlier_incarnation_are_ignored():
    group = start_led_group()
    old_disk = group.disks["b"]
    group.start_replica("b", is_reboot=True)
    earlier_answers = group.exchange_messages(
        is_delivered=lambda message: not isinstance(message, PollResponse)
    )
    group.run_rounds("abc", 2)
    commit_command(group, "ab")
    group.start_replica("b", old_disk, is_reboot=True)
    for item in earlier_answers:
        group.deliver_message(*item)
    assert get_phase(group["b"]) is Phase.POLLING


def test_answer_of_a_recovering_peer_counts_only_once_every_peer_has_answered():
    group = start_led_group("abcde")
    commit_command(group, "abc")
    for name in "bc":
        group.start_replica(name, DiskImage(), is_reboot=True)
    group.run_rounds("bcde", 3)
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("a",))


def test_recovery_polls_the_voters_of_the_newest_membership():
    group = start_led_group(spares="de")
    old_disk = group.disks["b"]
    group["a"].desired_voters = tuple("abcde")
    group.run_rounds("abcde", 8)
    group.start_replica("b", old_disk, is_reboot=True)
    group.run_rounds("abc", 1, lambda message: not isinstance(message, AppendRequest))
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("d", "e"))


@pytest.mark.parametrize("disk_state", ["old", "empty"])
def test_sole_voter_of_an_old_disk_waits_for_the_desired_voters(disk_state):
    group = ScriptedGroup("a")
    group.disks["a"] = group.disks["a"] if disk_state == "old" else DiskImage()
    core = group.start_replica("a", is_reboot=True, desired_voters="abc")
    assert core.recovery.get_status() == (Phase.POLLING, ("b", "c"))


def test_empty_replica_that_knows_no_membership_does_not_recover():
    group = ScriptedGroup()
    for name in "abc":
        group.start_replica(name, DiskImage(), is_reboot=True)
    group.run_rounds("abc", 3)
    assert all(get_phase(core) is Phase.POLLING for core in group.cores.values())


def test_fetch_replaces_no_entry_of_a_more_up_to_date_log():
    group = start_led_group()
    group["a"].become_follower()
    group.deliver_message("former leader", "a", create_append(2, (2, 2), [2]))
    core = group.start_replica("b", is_reboot=True)
    (request,) = group.exchange_messages(is_delivered=lambda message: not isinstance(message, FetchRequest))[
        -1:
    ]
    (response,) = group.deliver_message(*request)
    group.stalled_disks.add("b")
    group.deliver_message("c", "b", create_append(3, (2, 2), [3]))
    group.run_ticks("b", group.settings.election_ticks)
    group.deliver_message("a", "b", response)
    assert list_terms(core) == [1, 2, 3]


# The fence


def test_acknowledgement_counted_before_a_poll_is_discarded():
    group = start_led_group("abcde")
    index = group.propose_command("a")
    dropped = group.exchange_messages("abc", lambda message: not isinstance(message, AppendResponse))
    acknowledgements = {item[0]: item for item in dropped if item[1] == "a"}
    group.deliver_message(*acknowledgements["b"])
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.exchange_messages("ab", lambda message: not isinstance(message, AppendRequest))
    group.run_rounds("ac", 1)
    assert group["a"].commit_index < index


@pytest.mark.parametrize("is_vote_in_flight", [False, True])
def test_vote_from_before_a_poll_is_discarded(is_vote_in_flight):
    group = start_led_group("abcde")
    group.start_campaign("a")
    vote = group.exchange_messages("ab", lambda message: not isinstance(message, VoteResponse))[-1]
    if not is_vote_in_flight:
        group.deliver_message(*vote)
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.exchange_messages("ab")
    if is_vote_in_flight:
        group.deliver_message(*vote)
    group.run_rounds("ac", 1)
    assert group["a"].leader is None


# Saving the mark


def test_unanswered_incarnation_on_an_old_disk_does_not_lower_the_mark():
    group = start_led_group()
    old_disk = group.disks["b"]
    commit_command(group, "ab")
    group.start_replica("b", old_disk)
    group.take_messages()
    group.start_replica("c")
    group.exchange_messages("bc", lambda message: not isinstance(message, PollRequest) or message.lineage)
    assert group.marks["b"].position == (2, 3)


def test_mark_covers_a_vote_before_its_term_is_written():
    group = start_led_group()
    group.stalled_disks.add("b")
    group.deliver_message("a", "b", create_append(3, (2, 2)))
    assert group.marks["b"].term == 3


def test_mark_covers_what_a_recovery_copied():
    group = start_led_group()
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.run_rounds("ab", 2)
    group.run_ticks("b")
    *_, last_answer = group.exchange_messages("bc", lambda message: not isinstance(message, PollResponse))
    assert group.marks["b"].lineage is None
    last_answer[2].lineage = None  # Otherwise the answer itself changes the mark.
    group.deliver_message(*last_answer)
    assert (group.marks["b"].lineage, group.marks["b"].position) == (group["b"].incarnation, (2, 2))


def test_mark_covers_an_installed_snapshot():
    group = start_led_group()
    group["b"].restore_snapshot(LogBase(9, 2, group["a"].log.membership))
    assert group["b"].take_mark().position == (2, 9)


def test_proof_does_not_lower_the_term():
    group = start_led_group()
    group.start_replica("b")
    group.elect_leader("c", "ac")
    group.run_ticks("b")
    group.exchange_messages("bc", lambda message: isinstance(message, PollRequest | PollResponse))
    assert (group["b"].recovery, group["b"].term) == (None, 3)


def test_confirmed_poll_replaces_the_nonce_of_an_unfinished_recovery():
    """b's other machine may still finish that recovery, and must not be confirmed afterwards."""
    mark = HighWaterMark(peer_lineages={"b": (7, 1)})
    assert mark.observe_poll("b", PollRequest(8, 1))
    assert not mark.observe_poll("b", PollRequest(9, 7))


# Damaged replicas


@pytest.mark.parametrize(
    ("damage", "other_disk", "expected"),
    [
        (Damage((2, 3)), "empty", Phase.UNREPAIRABLE),
        (Damage(None), "empty", Phase.UNREPAIRABLE),
        (Damage((2, 2)), "empty", Phase.COPYING),
        (Damage((2, 3)), "intact", Phase.COPYING),
    ],
)
def test_damaged_replica_waits_only_if_its_data_may_be_the_last_copy(damage, other_disk, expected):
    group = start_led_group()
    group["a"].become_follower()
    group.start_replica("b", DiskImage() if other_disk == "empty" else None, is_reboot=True)
    group.start_replica("a", DiskImage(), damage=damage)
    group.exchange_messages(is_delivered=lambda message: isinstance(message, PollRequest | PollResponse))
    assert get_phase(group["a"]) is expected


def test_peer_that_was_empty_counts_as_empty_until_it_has_recovered():
    group = start_led_group()
    group.start_replica("a", DiskImage(), damage=Damage((2, 3)))
    core, membership = group["a"], group["c"].log.membership
    group.stalled_disks.add("a")

    def answer_poll(peer, position, lineage):
        group.deliver_message(
            peer, "a", PollResponse(2, core.incarnation, position, membership, lineage, False, None)
        )
        return get_phase(core)

    answer_poll("c", (2, 2), lineage=1)
    assert answer_poll("b", (0, 0), lineage=None) is Phase.UNREPAIRABLE
    assert answer_poll("b", (2, 2), lineage=None) is Phase.UNREPAIRABLE
    assert answer_poll("b", (2, 2), lineage=1) is Phase.COPYING


def test_empty_majority_recovers_from_a_lagging_replica_only_by_the_override():
    group = start_led_group()
    commit_command(group, "ab")
    for name in "ab":
        group.start_replica(name, DiskImage(), is_reboot=True)
    group.run_rounds("abc", 20)
    for name in "ab":
        assert group[name].recovery.get_status() == (Phase.UNREPAIRABLE, ("a", "b"))
        group[name].recovery.ignored_peers = ("a", "b")
    group.run_rounds("abc", 20)
    assert not any(core.recovery for core in group.cores.values())


# Copying the log


@pytest.mark.parametrize("is_log_shared", [False, True])
def test_recovery_leaves_a_dead_donor_for_an_equal_one_or_by_the_override(is_log_shared):
    group = start_led_group()
    commit_command(group, "ac")
    if not is_log_shared:
        group.propose_command("a")
    group.take_messages()
    for name in "abc":
        group.start_replica(name, is_reboot=True)
    group.exchange_messages("ab")
    if not is_log_shared:
        group["b"].recovery.ignored_peers = ("a",)
    group.run_rounds("bc", 20)
    assert (group["b"].recovery, group["b"].log.position) == (None, (2, 3))


def start_fetch(group):
    """b recovers with no leader. Return its request for the entries after its log."""
    group.start_replica("b", is_reboot=True)
    return group.exchange_messages(is_delivered=lambda message: not isinstance(message, FetchRequest))[-1]


def test_fetch_steps_back_over_a_conflicting_suffix():
    group = start_led_group()
    group.deliver_message("former leader", "b", create_append(2, (2, 2), [2, 2, 2]))
    for name in "ac":
        group.deliver_message("former leader", name, create_append(3, (2, 2), [2, 3, 3, 3]))
    group.deliver_message(*start_fetch(group))
    group.exchange_messages()
    assert (group["b"].recovery, list_terms(group["b"])) == (None, [1, 2, 2, 3, 3, 3])


@pytest.mark.parametrize("has_leader", [False, True])
def test_fetched_entries_are_never_acknowledged_as_those_of_a_leader(has_leader):
    """The donor's entries of term 3 are not in the log of the leader of term 4."""
    group = start_led_group("abcde")
    group.deliver_message("former leader", "a", create_append(3, (2, 2), [3, 3]))
    (response,) = group.deliver_message(*start_fetch(group))
    group.stalled_disks.add("b")
    group.deliver_message("c", "b", create_append(4, (2, 2), [2]))
    if not has_leader:
        group["b"].leader_name = None
    group.deliver_message("a", "b", response)
    group.resume_disk("b")
    assert list_terms(group["b"]) == [1, 2, 2 if has_leader else 3]
    (acknowledgement,) = group.deliver_message("c", "b", create_append(4, (2, 2)))[-1:]
    assert acknowledgement.match_index == (3 if has_leader else 2)


def test_fetch_response_to_an_earlier_incarnation_is_ignored():
    group = start_led_group()
    group.deliver_message("former leader", "a", create_append(3, (2, 2), [3]))
    (response,) = group.deliver_message(*start_fetch(group))
    start_fetch(group)
    group.deliver_message("a", "b", response)
    assert list_terms(group["b"]) == [1, 2]


def test_leader_that_restarts_is_replaced_without_an_election_timeout():
    group = start_led_group()
    for core in group.cores.values():
        core.desired_voters = tuple("abc")
    group.start_replica("a", desired_voters="abc")
    group.exchange_messages()
    group.run_rounds("abc", 1)
    assert (group["a"].term, group["c"].leader_name) == (3, "a")


def test_recovery_polls_the_voters_of_its_own_log_if_no_answer_is_newer():
    group = start_led_group()
    request = create_append(2, (2, 2))
    request.entries = [Entry(2, None, Membership(tuple("abcd"), (), group["b"].log.membership.markers))]
    group.deliver_message("former leader", "b", request)
    group.take_messages()
    group.start_replica("b", is_reboot=True)
    group.exchange_messages("abc", lambda message: isinstance(message, PollRequest | PollResponse))
    assert group["b"].recovery.get_status() == (Phase.POLLING, ("d",))


def test_sole_voter_needs_the_answer_of_every_desired_voter():
    group = ScriptedGroup("a", spares="bc")
    core = group.start_replica("a", is_reboot=True, desired_voters="abc")
    group.exchange_messages("ab")
    assert core.recovery.get_status() == (Phase.POLLING, ("c",))


def test_new_epoch_takes_back_no_commit_and_no_read():
    group = start_led_group()
    leader, index = group["a"].leader, group.propose_command("a")
    sequence = group.request_read("a")
    group.exchange_messages("ab")
    group.request_read("a")
    leader.discard_acknowledgements()
    response = AppendResponse(2, group["a"].fence.epoch, group["c"].fence.token, Readiness.READY, 0, 2, 2)
    group.deliver_message("c", "a", response)
    assert (group["a"].commit_index, leader.confirmed_read_sequence) == (index, sequence)


def test_replica_catches_up_only_to_the_first_commit_index_that_it_receives():
    group = ScriptedGroup()
    group.deliver_message("a", "b", create_append(2, commit_index=2))
    assert group["b"].is_catching_up
    group.deliver_message("a", "b", create_append(2, entry_terms=[2], commit_index=9))
    assert not group["b"].is_catching_up


def test_recovering_replica_neither_answers_nor_sends_a_lineage_request():
    group = start_led_group()
    group.start_replica("b", is_reboot=True)
    assert group.deliver_message("a", "b", LineageRequest(1)) == []
    group.run_ticks("b")
    assert not any(isinstance(message, LineageRequest) for _, _, message in group.messages)
