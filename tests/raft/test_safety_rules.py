"""One scenario per safety rule of the Raft paper (Ongaro and Ousterhout) and of Ongaro's thesis."""

import pytest

from bodega.protocol.errors import InvariantError
from bodega.raft.messages import (
    AppendRequest,
    AppendResponse,
    Entry,
    LogBase,
    Membership,
    Readiness,
    TimeoutNow,
    VoteRequest,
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

# Paper, section 5.1: terms


@pytest.mark.parametrize(
    "message",
    [
        create_append(5),
        VoteRequest(5, False, 0, (0, 0)),
        VoteResponse(5, False, 0, 0, False),
        AppendResponse(5, 0, 0, Readiness.READY, 0, 0, 0),
    ],
    ids=lambda message: type(message).__name__,
)
@pytest.mark.parametrize("role", ["leader", "candidate"])
def test_any_message_of_a_newer_term_makes_a_follower(role, message):
    group = start_led_group()
    if role == "candidate":
        group.start_campaign("a")
    group.deliver_message("b", "a", message)
    assert (group["a"].term, group["a"].leader, group["a"].campaign) == (5, None, None)
    assert group.disks["a"].term == 5


def test_entries_of_an_older_term_are_refused_and_their_leader_steps_down():
    group = start_led_group()
    group.elect_leader("b", "bc")
    index = group.propose_command("a")
    group.exchange_messages("ac")
    assert list_terms(group["c"]) == [1, 2, 3]
    assert group["a"].commit_index < index
    assert group["a"].leader is None


def test_vote_request_of_an_older_term_is_refused():
    group = ScriptedGroup()
    group.deliver_message("c", "b", VoteResponse(5, False, 0, 0, False))
    assert not request_vote(group, "a", "b", term=4)


def test_vote_of_an_older_term_is_not_counted():
    group = start_led_group()
    group.start_campaign("a")
    (vote,) = group.exchange_messages("ab", lambda message: not isinstance(message, VoteResponse))[-1:]
    group.start_campaign("a")
    group.deliver_message(*vote)
    assert vote[2].is_granted
    assert group["a"].leader is None


def test_acknowledgement_of_an_older_term_is_not_counted():
    """a's entries are replaced between its two terms, so the old acknowledgement is for other entries."""
    group = start_led_group("abcde")
    for _ in range(3):
        group.propose_command("a")
    dropped = group.exchange_messages("ab", lambda message: isinstance(message, AppendRequest))
    acknowledgement = [item for item in dropped if item[0] == "b"][-1]
    assert acknowledgement[2].match_index == 5
    group.elect_leader("c", "acde")
    group.elect_leader("a", "acd", is_vote_message)
    group.deliver_message(*acknowledgement)
    group.run_rounds("ac", 1)
    assert group["c"].log.position == group["a"].log.position == (4, 4)
    assert group["a"].commit_index < 4


# Paper, section 5.2: at most one leader per term


def test_voter_grants_one_vote_per_term():
    group = ScriptedGroup()
    assert request_vote(group, "a", "b", term=2)
    assert not request_vote(group, "c", "b", term=2)
    assert request_vote(group, "a", "b", term=2)  # A repeated request.
    assert request_vote(group, "c", "b", term=3)


def test_candidate_has_voted_for_itself():
    group = ScriptedGroup()
    group.start_campaign("b")
    assert not request_vote(group, "a", "b", term=2)


@pytest.mark.parametrize(("voters", "required_count"), [("abc", 2), ("abcd", 3), ("abcde", 3)])
def test_election_needs_a_majority(voters, required_count):
    group = ScriptedGroup(voters)
    group.start_campaign("a")
    group.exchange_messages(voters[: required_count - 1])
    assert group["a"].leader is None
    group.run_ticks("a")
    group.exchange_messages(voters[:required_count])
    assert group["a"].leader is not None


def test_refused_and_repeated_votes_are_not_counted():
    group = start_led_group("abcde")
    group.start_campaign("a")
    epoch = group["a"].fence.epoch
    for voter, is_granted in [("b", True), ("b", True), ("c", False), ("d", False)]:
        group.deliver_message(voter, "a", VoteResponse(3, False, epoch, group[voter].fence.token, is_granted))
    assert group["a"].leader is None


def test_candidate_follows_the_leader_of_its_term():
    group = ScriptedGroup()
    group.start_campaign("b")
    group.deliver_message("a", "b", create_append(2))
    assert (group["b"].campaign, group["b"].leader_name) == (None, "a")


def test_second_leader_of_a_term_is_an_invariant_error():
    group = start_led_group()
    with pytest.raises(InvariantError, match="both lead"):
        group.deliver_message("b", "a", create_append(2))


# Paper, section 5.3: log matching


@pytest.mark.parametrize("previous", [(2, 3), (3, 2)], ids=["missing", "other_term"])
def test_entries_are_refused_unless_the_previous_one_matches(previous):
    group = start_led_group()
    (response,) = group.deliver_message("c", "b", create_append(3, previous, [3], commit_index=9))
    assert (response.rejected_index, response.match_index) == (previous[1], 0)
    assert (list_terms(group["b"]), group["b"].commit_index) == ([1, 2], 2)


def test_conflicting_entry_is_deleted_with_all_that_follow():
    group = ScriptedGroup()
    group.deliver_message("a", "b", create_append(2, entry_terms=[2, 2, 2]))
    group.deliver_message("c", "b", create_append(3, entry_terms=[2, 3]))
    assert list_terms(group["b"]) == [entry.term for entry in group.disks["b"].entries] == [1, 2, 3]


def test_delayed_request_deletes_no_entry():
    group = ScriptedGroup()
    group.deliver_message("a", "b", create_append(2, entry_terms=[2, 2, 2], commit_index=3))
    group.deliver_message("a", "b", create_append(2, entry_terms=[2], commit_index=1))
    assert (list_terms(group["b"]), group["b"].commit_index) == ([1, 2, 2, 2], 3)


def test_follower_commits_and_acknowledges_only_what_the_request_proves_to_match():
    group = ScriptedGroup()
    group.deliver_message("a", "b", create_append(2, entry_terms=[2, 2]))
    (response,) = group.deliver_message("c", "b", create_append(3, previous=(2, 2), commit_index=3))
    assert (group["b"].commit_index, response.match_index) == (2, 2)


def test_follower_does_not_commit_ahead_of_the_leader():
    group = ScriptedGroup()
    group.deliver_message("a", "b", create_append(2, entry_terms=[2, 2], commit_index=2))
    assert group["b"].commit_index == 2


def test_replacing_a_committed_entry_is_an_invariant_error():
    group = start_led_group()
    with pytest.raises(InvariantError, match="another entry"):
        group.deliver_message("c", "b", create_append(3, entry_terms=[3]))


FIGURE_7_LOGS = {
    "a": [1, 1, 1, 4, 4, 5, 5, 6, 6, 6],
    "b": [1, 1, 1, 4, 4, 5, 5, 6, 6],
    "c": [1, 1, 1, 4],
    "d": [1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 6],
    "e": [1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 7, 7],
    "f": [1, 1, 1, 4, 4, 4, 4],
    "g": [1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3],
}


def test_leader_overwrites_the_logs_of_figure_7_and_keeps_its_own():
    group = ScriptedGroup("abcdefg")
    for name, terms in FIGURE_7_LOGS.items():
        group.deliver_message("former leader", name, create_append(7, entry_terms=terms[1:]))
    group.elect_leader("a")
    assert [list_terms(core) for core in group.cores.values()] == [[*FIGURE_7_LOGS["a"], 8]] * 7


@pytest.mark.parametrize(("voters", "required_count"), [("abc", 2), ("abcd", 3), ("abcde", 3)])
def test_commit_needs_a_majority(voters, required_count):
    group = start_led_group(voters)
    index = group.propose_command("a")
    group.exchange_messages(voters[: required_count - 1])
    assert group["a"].commit_index < index
    group.run_rounds(voters[:required_count], 1)
    assert group["a"].commit_index == index


# Paper, section 5.4: leader completeness


@pytest.mark.parametrize("is_pre_vote", [False, True])
@pytest.mark.parametrize(
    ("position", "expected"), [((1, 9), False), ((2, 2), False), ((2, 3), True), ((3, 2), True)]
)
def test_vote_needs_a_log_that_is_at_least_as_up_to_date(position, expected, is_pre_vote):
    group = ScriptedGroup()
    group.deliver_message("a", "b", create_append(2, entry_terms=[2, 2]))
    assert request_vote(group, "c", "b", 4, position, is_pre_vote) == expected


def test_entry_of_an_earlier_term_is_not_committed_by_counting_replicas():
    """Figure 8: an entry that a majority holds is then overwritten."""
    group = ScriptedGroup("abcde")
    group.elect_leader("a", "abc", is_vote_message)
    group.run_rounds("ab", 1)
    group.elect_leader("e", "cde", is_vote_message)
    group.elect_leader("a", "abc", is_vote_message)

    def is_from_earlier_term(message):
        return not isinstance(message, AppendRequest) or all(entry.term < 4 for entry in message.entries)

    group.run_rounds("abc", 2, is_from_earlier_term)
    assert [list_terms(group[name]) for name in "abc"] == [[1, 2, 4], [1, 2], [1, 2]]
    assert group["a"].commit_index < 2
    group.elect_leader("e", "bcde")
    group.run_rounds("abcde", 1)
    assert [list_terms(core) for core in group.cores.values()] == [[1, 3, 5]] * 5


# Thesis, sections 3.8 and 10.2.1: what must be durable first


@pytest.mark.parametrize(
    "message", [VoteRequest(2, False, 0, (1, 1)), create_append(2)], ids=["vote", "append"]
)
def test_response_waits_until_its_term_is_durable(message):
    group = ScriptedGroup()
    group.stalled_disks.add("b")
    assert group.deliver_message("a", "b", message) == []
    group.resume_disk("b")
    assert [response.term for _, _, response in group.messages] == [2]


def test_write_of_an_older_term_does_not_let_a_vote_out():
    group = ScriptedGroup()
    group.stalled_disks.add("b")
    group.deliver_message("a", "b", VoteRequest(2, False, 0, (1, 1)))
    group.deliver_message("c", "b", VoteRequest(3, False, 0, (1, 1)))
    group["b"].complete_write()
    assert group["b"].take_messages() == []


@pytest.mark.parametrize("voters", ["a", "abc"])
def test_candidate_neither_asks_nor_leads_before_its_term_is_durable(voters):
    group = ScriptedGroup(voters)
    group.stalled_disks.add("a")
    group.start_campaign("a")
    assert (group.messages, group["a"].leader) == ([], None)
    group.resume_disk("a")
    group.exchange_messages()
    assert group["a"].leader is not None


@pytest.mark.parametrize("stalled_name", "ab")
def test_only_durable_entries_count_toward_a_commit(stalled_name):
    group = start_led_group()
    group.stalled_disks.add(stalled_name)
    index = group.propose_command("a")
    group.run_rounds("ab", 2)
    assert group["a"].commit_index < index
    group.resume_disk(stalled_name)
    group.exchange_messages("ab")
    assert group["a"].commit_index == index


def test_write_of_a_replaced_entry_does_not_acknowledge_its_replacement():
    group = start_led_group()
    group.deliver_message("a", "b", create_append(3, (2, 2), [2]))
    group.stalled_disks.add("b")
    group.deliver_message("a", "b", create_append(3, (2, 3), [2]))
    group.deliver_message("a", "b", create_append(3, (2, 2), [3, 3], epoch=1))
    assert group["b"].log.durable_index == 2
    group["b"].complete_write()
    assert group["b"].log.durable_index == 2


# Thesis, section 3.10: leadership transfer


def test_transfer_waits_until_the_target_has_every_entry():
    group = start_led_group()
    group.propose_command("a")
    group["a"].leader.start_transfer(candidates=("b",))
    dropped = group.exchange_messages("ac")
    assert not any(isinstance(message, TimeoutNow) for _, _, message in dropped)
    group.run_rounds("abc", 1)
    assert group["b"].leader is not None


def test_timeout_now_of_an_older_term_starts_no_election():
    group = start_led_group()
    assert group.deliver_message("c", "b", TimeoutNow(1)) == []
    assert group["b"].term == 2


# Thesis, chapter 4: membership


def test_next_membership_change_waits_until_the_last_is_committed():
    group = start_led_group("abcde")
    group["a"].desired_voters = tuple("abc")
    group.run_ticks("a", 5)
    assert len(group["a"].log.membership.voters) == 4
    group.run_rounds("abcde", 3)
    assert group["a"].log.membership.voters == tuple("abc")


def test_new_leader_changes_no_membership_before_it_commits_an_entry():
    """The erratum of 2015: its change and an unseen one of its predecessor may have disjoint majorities."""
    group = start_led_group("abcd")
    group.elect_leader("b", "bcd", is_vote_message)
    group["b"].desired_voters = tuple("bcd")
    group.run_ticks("b", 5)
    assert group["b"].log.membership.voters == tuple("abcd")
    group.run_rounds("bcd", 3)
    assert group["b"].log.membership.voters == tuple("bcd")


def test_membership_applies_when_appended_and_reverts_when_overwritten():
    group = start_led_group()
    request = create_append(2, (2, 2))
    request.entries = [Entry(2, None, Membership(tuple("ab")))]
    group.deliver_message("a", "b", request)
    assert group["b"].log.membership.voters == tuple("ab")
    group.deliver_message("c", "b", create_append(3, (2, 2), [3]))
    assert group["b"].log.membership.voters == tuple("abc")


def test_learner_counts_toward_no_commit():
    group = start_led_group(spares="d")
    group["a"].desired_voters = tuple("abcd")
    group.run_rounds("ad", 3)
    assert group["d"].log.membership.learners == ("d",)
    assert group["a"].commit_index == 2


def get_members(core):
    return core.log.membership.voters, core.log.membership.learners


def test_learner_is_promoted_only_once_it_has_caught_up():
    group = start_led_group(spares="d")
    group["a"].desired_voters = tuple("abcd")
    group.run_rounds("abc", 5)
    assert get_members(group["a"]) == (tuple("abc"), ("d",))
    group.run_rounds("abcd", 3)
    assert get_members(group["a"]) == (tuple("abcd"), ())


def test_live_voter_stays_until_its_replacement_is_a_voter():
    group = start_led_group(spares="d")
    group["a"].desired_voters = tuple("abd")
    group.run_rounds("abc", 5)
    assert get_members(group["a"]) == (tuple("abc"), ("d",))


def test_replica_outside_the_membership_neither_campaigns_nor_elects():
    group = start_led_group(spares="d")
    group.start_campaign("d")
    assert group["d"].campaign is None
    group.start_campaign("a")
    for _ in range(2):  # The first response only announces the restart token.
        vote = VoteResponse(3, False, group["a"].fence.epoch, group["d"].fence.token, True)
        group.deliver_message("d", "a", vote)
    assert group["a"].leader is None


def test_leader_hands_over_before_it_is_removed():
    group = start_led_group()
    for core in group.cores.values():
        core.desired_voters = tuple("bc")
    for _ in range(8):
        group.run_rounds("abc", 1)
        assert all(core.name in core.log.membership.voters for core in group.cores.values() if core.leader)
    assert group["b"].log.membership.voters == tuple("bc")


# Thesis, sections 4.2.3, 6.2 and 9.6: disruptive and deposed replicas


def test_pre_vote_changes_no_term_and_is_refused_while_a_leader_is_heard():
    group = start_led_group()
    group.run_ticks("c", 20)
    assert group["c"].campaign is not None
    group.exchange_messages()
    assert [core.term for core in group.cores.values()] == [2, 2, 2]


def test_pre_vote_is_not_counted_as_a_vote():
    group = start_led_group()
    group.start_campaign("a")
    group.deliver_message(
        "b", "a", VoteResponse(3, True, group["a"].fence.epoch, group["b"].fence.token, True)
    )
    assert group["a"].leader is None


def test_leader_steps_down_without_a_majority():
    group = start_led_group("abcde")
    group.run_rounds("ab", group.settings.election_ticks + 1)
    assert group["a"].leader is None


# Thesis, chapter 5: snapshots


def test_snapshot_replaces_only_a_log_that_lacks_its_last_entry():
    group = start_led_group()
    group.deliver_message("a", "b", create_append(2, (2, 2), [2, 2]))
    core, membership = group["b"], Membership(tuple("bcd"), (), group["b"].log.membership.markers)
    assert not core.is_snapshot_needed(LogBase(3, 2, membership))
    assert not group["a"].is_snapshot_needed(LogBase(9, 2, membership))
    base = LogBase(3, 5, membership)
    assert core.is_snapshot_needed(base)
    core.restore_snapshot(base)
    assert (core.term, core.log.position, core.commit_index, core.log.membership) == (
        5,
        (5, 3),
        3,
        membership,
    )


def test_snapshot_of_an_earlier_term_keeps_the_term_and_ends_a_campaign():
    group = start_led_group()
    group.start_campaign("b")
    group["b"].restore_snapshot(LogBase(9, 2, group["a"].log.membership))
    assert (group["b"].term, group["b"].campaign) == (3, None)


def test_compaction_keeps_the_position_and_the_membership():
    group = start_led_group()
    group["b"].log.compact(2)
    assert group["b"].log.membership.voters == tuple("abc")
    assert not request_vote(group, "c", "b", term=3, position=(1, 5))


# Thesis, section 6.4: read-only requests


def test_read_needs_a_majority_to_answer_requests_sent_after_it():
    group = start_led_group("abcde")
    group.run_ticks("a")
    earlier_requests = group.take_messages()
    sequence = group.request_read("a")
    group.messages[:] = [item for item in group.messages if item[1] == "b"] + earlier_requests
    group.exchange_messages()
    assert group["a"].leader.confirmed_read_sequence < sequence
    group.run_rounds("abc", 1)
    assert group["a"].leader.confirmed_read_sequence == sequence


def test_deposed_leader_confirms_no_read():
    group = start_led_group()
    leader = group["a"].leader
    group.elect_leader("b", "bc")
    sequence = group.request_read("a")
    group.exchange_messages()
    assert leader.confirmed_read_sequence < sequence


def test_membership_change_waits_for_a_first_entry_that_has_no_marker():
    group = start_led_group()
    group["b"].has_seen_restart = False
    core = group.elect_leader("b", is_delivered=is_vote_message)
    assert core.log.membership_index <= core.commit_index < core.leader.first_index
    core.desired_voters = tuple("bacd")
    group.run_ticks("b")
    assert core.log.last_index == core.leader.first_index
