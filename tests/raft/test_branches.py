"""One scenario per rule by which a replica refuses the log of another history."""

import contextlib

import pytest
from msgspec.structs import replace

from bodega.raft.consensus.branches import has_diverged, have_conflicting_commits, is_superseded
from bodega.raft.errors import SupersededLogError
from bodega.raft.messages import (
    AppendRequest,
    Branch,
    BranchMarker,
    BranchNotice,
    Entry,
    FetchRequest,
    FetchResponse,
    LogBase,
    Membership,
    VoteRequest,
    WriteBatch,
)
from bodega.raft.storage import ReplicaDirectory, bootstrap_replica
from bodega.runtime.disk import Disk
from tests.raft.scripted_group import SETTINGS, ScriptedGroup, create_append, is_vote_message, start_led_group
from tests.raft.simulator import DiskImage


@pytest.mark.parametrize("commit_index", [1, 2])
@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize(
    "create_message",
    [
        lambda branch: AppendRequest(9, 1, 1, False, [Entry(9, b"other")], 0, 2, 0, branch),
        lambda branch: VoteRequest(9, False, 0, (9, 9), branch),
        lambda branch: FetchResponse(9, 1, 1, False, [Entry(9, b"other")], 0, 1, (9, 2), branch),
    ],
    ids=["append", "vote", "fetch"],
)
def test_message_from_a_log_without_a_committed_marker_is_ignored(create_message, is_rebooted, commit_index):
    group = start_led_group()
    if is_rebooted:
        group.start_replica("b", is_reboot=True)
    disk, membership = group.disks["b"], Membership(tuple("abc"))
    assert group.deliver_message("c", "b", create_message(Branch(membership, commit_index))) == []
    assert group.disks["b"] == disk
    assert not group["b"].is_snapshot_needed(LogBase(9, 9, membership))


def serve_alone(group, image):
    """Run a on `image` until its term is above all others."""
    group.start_replica("a", image, is_reboot=True)
    for _ in range(3):
        group.elect_leader("a", "a")
        group.propose_command("a", b"forked")


@pytest.mark.parametrize("has_learner", [False, True])
def test_image_from_before_a_growth_to_two_voters_is_superseded_after_a_power_loss(has_learner):
    group = start_led_group("a", spares="b")
    group["a"].desired_voters = tuple("ab")
    group.run_rounds("a", has_learner)
    image = group.disks["a"]
    group.run_rounds("ab", 5)
    group.propose_command("a")
    group.run_rounds("ab", 1)
    entries = group.disks["b"].entries
    group.start_replica("b", is_reboot=True)
    serve_alone(group, image)
    group["a"].desired_voters = tuple("ab")
    with pytest.raises(SupersededLogError, match="b has the later history"):
        group.run_rounds("ab", 30)
    assert group.disks["b"].entries == entries


def test_second_voter_gets_its_promotion_only_once_it_is_durable_and_never_gives_it_up():
    group = start_led_group("a", spares="b")
    group["a"].leader._append_internal_entry(Membership(("a",), ("b",)))
    group.run_rounds("ab", 3)
    image = group.disks["a"]
    group.stalled_disks.add("a")
    group["a"].leader._append_internal_entry(Membership(tuple("ab")))
    group.run_rounds("ab", 2)
    assert group["b"].log.membership.voters == ("a",)
    assert group.deliver_message("b", "a", FetchRequest(1, 1)) == []
    group.resume_disk("a")
    group.exchange_messages("ab", lambda message: isinstance(message, AppendRequest))
    assert group.start_replica("b", is_reboot=True).log.membership.voters == tuple("ab")
    serve_alone(group, image)
    with pytest.raises(SupersededLogError):
        group.run_rounds("ab", 30)


@pytest.mark.parametrize("voters", ["ab", "abc"])
def test_image_from_before_a_growth_without_markers_replaces_no_log(voters):
    group = ScriptedGroup("a", spares=voters[1:])
    image = DiskImage(2, LogBase(), (*group.disks["a"].entries, Entry(2)))
    steps = [Membership(tuple(voters[:n]), tuple(voters[n:])) for n in range(1, len(voters) + 1)]
    entries = (*image.entries, *(Entry(2, None, step) for step in steps), Entry(2, b"command"))
    for name in voters[1:]:
        group.start_replica(name, DiskImage(2, LogBase(), entries), is_reboot=True)
    serve_alone(group, image)
    group["a"].desired_voters = tuple(voters)
    group.run_rounds(voters, 30)
    assert all(group.disks[name].entries[: len(entries)] == entries for name in voters[1:])
    assert have_conflicting_commits(group["a"].branch, group["b"].branch)


def start_adopted_group(live_names):
    group = ScriptedGroup()
    for core in group.cores.values():
        core.is_log_adopted, core.desired_voters = True, tuple("abc")
    group.elect_leader("a", live_names)
    group.run_rounds(live_names, 5)
    return group


def test_adopted_log_that_appears_after_the_upgrade_is_not_matched_by_its_terms():
    group = start_adopted_group("abc")
    foreign_disk = DiskImage(2, LogBase(), (group.disks["c"].entries[0], Entry(2), Entry(2, b"foreign")))
    group.start_replica("c", foreign_disk, is_reboot=True).is_log_adopted = True
    with pytest.raises(SupersededLogError, match="before the migration"):
        group.run_rounds("abc", 5)


def test_adopted_log_of_a_voter_that_is_upgraded_late_is_kept():
    group = start_adopted_group("ab")
    group.run_rounds("abc", 10)
    assert group.disks["c"].entries == group.disks["a"].entries
    assert group["c"].log.membership.is_upgraded
    assert sum(entry.membership.is_upgraded for entry in group.disks["c"].entries if entry.membership) == 1


def test_log_files_keep_the_run_id_and_the_committed_membership_index(tmp_path):
    def open_store(run_id):
        return contextlib.closing(ReplicaDirectory(Disk(), tmp_path, run_id).open_store(SETTINGS))

    bootstrap_replica(Disk(), tmp_path, ["a"], "first")
    with open_store("first") as store:
        store.load_log()
        store.write_metadata(store.plan_reset(LogBase(5, 2), 2))
        store.stage_batch(WriteBatch(2, 6, [Entry(2), Entry(2)], 6))
        store.write_frame()
    with open_store("second") as store:
        assert store.load_log()[0].committed_membership_index == 6
        assert store.metadata.run_id == "first"


def restore_without_c(later_voters):
    """a and b go back to images from before a move to `later_voters`, and serve by the override."""
    group = start_led_group(spares="de")
    images = dict(group.disks)
    for core in group.cores.values():
        core.desired_voters = tuple(later_voters)
    group.run_rounds("abcde", 200)
    for _ in range(5):
        group["c"].has_seen_restart = True
        group.elect_leader("c", later_voters)
        group.run_rounds(later_voters, 2)
    for name in "ab":
        core = group.start_replica(name, images[name], is_reboot=True)
        core.recovery.ignored_peers, core.is_recovery_forced = ("c",), True
    group.run_rounds("ab", 3)
    group.elect_leader("a", "ab")
    group.propose_command("a", b"restored")
    group.run_rounds("ab", 2)
    group.start_replica("c", is_reboot=True)
    return group


def test_history_that_the_operator_abandoned_does_not_replace_the_forced_one():
    group = restore_without_c("cde")
    group["c"].desired_voters = tuple("abc")
    group.run_rounds("abc", 50)
    index = group.propose_command("a")
    group.run_rounds("abc", 2)
    assert group["a"].commit_index == index
    assert have_conflicting_commits(group["a"].branch, group["c"].branch)


def test_empty_replica_between_two_histories_waits_until_one_is_removed():
    group = restore_without_c("cab")
    group["a"].become_follower()
    group.start_replica("b", DiskImage(), is_reboot=True)
    group.run_rounds("abc", 50)
    assert group["b"].log.last_index == 0
    group["b"].recovery.ignored_peers = ("c",)
    group.run_rounds("ab", 100)
    assert b"restored" in [entry.command for entry in group.disks["b"].entries]


def create_branch(voters, commit_index, *markers):
    return Branch(Membership(tuple(voters), markers=markers), commit_index)


RESTART_MARKER, VOTER_CHANGE_MARKER = BranchMarker(2, 1, False), BranchMarker(2, 2, True)
OLD_BRANCH, MOVED_BRANCH = create_branch("a", 2, RESTART_MARKER), create_branch("cde", 2, VOTER_CHANGE_MARKER)


@pytest.mark.parametrize(
    ("branch", "expected_result"),
    [
        (create_branch("a", 1), False),
        (create_branch("a", 2), True),
        (create_branch("a", 1, RESTART_MARKER), True),
    ],
    ids=["lagging", "committed another entry", "has another marker"],
)
def test_divergence_from_a_committed_marker(branch, expected_result):
    assert has_diverged(branch, MOVED_BRANCH) == expected_result


def test_only_a_committed_voter_change_on_one_side_supersedes_a_branch():
    assert is_superseded(OLD_BRANCH, MOVED_BRANCH)
    assert not is_superseded(create_branch("a", 2, BranchMarker(2, 3, True)), MOVED_BRANCH)
    uncommitted_move = create_branch("cde", 2, BranchMarker(2, 3, False), BranchMarker(3, 4, True))
    assert not is_superseded(OLD_BRANCH, uncommitted_move)


def test_leader_that_a_recovering_peer_supersedes_recovers_once_and_ignores_its_term():
    group = ScriptedGroup()
    core = group.elect_leader("a", is_delivered=is_vote_message)
    message = FetchResponse(9, 1, 1, False, [], 0, 1, (9, 2), replace(MOVED_BRANCH, is_recovering=True))
    group.deliver_message("c", "a", message)
    assert core.leader is None
    assert (recovery := core.recovery) is not None
    group.deliver_message("c", "a", message)
    assert (core.recovery, core.term) == (recovery, 2)


def test_sender_of_a_superseded_branch_is_notified():
    group = start_led_group("a", spares="bc")
    group["a"].desired_voters = tuple("abc")
    group.run_rounds("abc", 20)
    responses = group.deliver_message("a", "b", VoteRequest(9, False, 0, (9, 9), OLD_BRANCH))
    assert responses == [BranchNotice(group["b"].branch)]


@pytest.mark.parametrize(
    ("create_group", "is_adopted", "voters"),
    [(ScriptedGroup, False, "abc"), (ScriptedGroup, True, "ac"), (start_led_group, True, "abc")],
    ids=["not adopted", "not a voter", "has a marker"],
)
def test_upgraded_branch_supersedes_only_a_voters_unverified_log(create_group, is_adopted, voters):
    group = create_group()
    group["b"].is_log_adopted = is_adopted
    membership = replace(group["b"].log.membership, voters=tuple(voters), is_upgraded=True)
    assert group.deliver_message("a", "b", BranchNotice(Branch(membership, 1))) == []


def test_append_of_an_older_term_does_not_replace_the_checked_leader():
    group = start_led_group()
    group.deliver_message("c", "b", create_append(1))
    group.deliver_message("a", "b", replace(create_append(2, (2, 2), [2]), branch=None))
    assert group["b"].log.last_index == 3


def test_write_records_a_marker_as_committed_only_once_the_marker_is_written():
    group = ScriptedGroup(settings=replace(SETTINGS, max_in_flight_bytes=1))
    group.stalled_disks.add("b")
    request = create_append(2, entry_terms=[2], commit_index=3)
    request.entries.append(Entry(2, None, Membership(tuple("abc"), markers=(BranchMarker(3, 1, False),))))
    group.deliver_message("a", "b", request)
    assert (len(group.writes["b"].entries), group.writes["b"].committed_membership_index) == (1, 0)


def test_write_after_a_restart_keeps_the_committed_marker():
    group = start_led_group()
    group.start_replica("b", is_reboot=True)
    group.stalled_disks.add("b")
    group.deliver_message("c", "b", create_append(5, (2, 2)))
    assert group.writes["b"].committed_membership_index == 2


def test_branch_has_the_commit_index_of_entries_after_its_last_marker():
    group = start_led_group()
    index = group.propose_command("a")
    group.run_rounds("abc", 2)
    assert group["b"].branch.commit_index == index


def test_silent_follower_is_sent_the_branch_again():
    group = start_led_group()
    group.run_rounds("ab", group["a"].max_heartbeat_gap_ticks + 1)
    group.run_ticks("a")
    requests = [m for _, peer, m in group.messages if peer == "c" and isinstance(m, AppendRequest)]
    assert requests[-1].branch == group["a"].branch


def test_adding_a_learner_takes_one_entry_that_keeps_the_upgrade_and_the_markers():
    group = start_adopted_group("abc")
    membership, last_index = (log := group["a"].log).membership, log.last_index
    group["a"].desired_voters = tuple("abcd")
    group.run_rounds("abc", 5)
    assert (log.membership, log.last_index) == (replace(membership, learners=("d",)), last_index + 1)


def restart_group(group, images, command):
    """Start all replicas from `images`, and commit `command`."""
    for name, image in images.items():
        group.start_replica(name, image, is_reboot=True)
    group.run_rounds("abc", 3)
    group.elect_leader("a")
    group.propose_command("a", command)
    group.run_rounds("abc", 3)


@pytest.mark.parametrize(
    "has_copy_served",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K660"))],
)
def test_replica_that_is_restored_from_a_copy_of_the_cluster_rejoins(has_copy_served):
    group = start_led_group()
    images = copied_images = dict(group.disks)
    if has_copy_served:
        restart_group(group, images, b"copy")
        copied_images = dict(group.disks)
    restart_group(group, images, b"original")
    group.start_replica("c", copied_images["c"], is_reboot=True)
    with contextlib.suppress(SupersededLogError):  # The driver would then empty c.
        group.run_rounds("abc", 200)
        assert group.disks["c"].entries == group.disks["a"].entries
