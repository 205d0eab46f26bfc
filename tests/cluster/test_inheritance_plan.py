"""Which old run a restore takes its policies from, and when it needs a confirmation."""

from types import SimpleNamespace

import pytest

from bodega.cluster.access.roster import Roster
from bodega.cluster.handover.inheritance import BackupContent, list_resumption_losses, plan_restore
from bodega.cluster.handover.old_runs import RunState
from bodega.cluster.handover.seal import Seal
from bodega.ledger.live_state import LiveState
from bodega.protocol.history import HistoryMark
from bodega.protocol.records.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.run.backup_messages import BackupRecord

EMPTY_SEAL = Seal()


def create_exclusions(letters, generation=0):
    tags = b"".join(letter.encode() * TAG_BYTES for letter in letters)
    return [MemberExclusions(ExclusionPolicy(1, 100, generation), tags)]


def create_seal(successor_ids="", abandoned_ids=""):
    """Each letter is a run id."""
    return Seal(
        bool(successor_ids), frozenset([*successor_ids, *Seal().create_releases(list(abandoned_ids))])
    )


def create_run(run_id, letters="", predecessor_ids="", generation=0, **seal_options):
    return RunState(
        run_id,
        frozenset(predecessor_ids),
        seal=create_seal(**seal_options),
        ledger=LiveState([]),
        exclusions=tuple(create_exclusions(letters, generation)),
        has_all_exclusions=True,
    )


def plan_runs(
    *runs, letters="", chosen_letters="", log_index=0, saved_seal=EMPTY_SEAL, successor_ids="", **records
):
    newest = SimpleNamespace(
        roster=Roster(members=[]),
        mark=HistoryMark(0, log_index),
        successor_run_ids=frozenset(successor_ids),
        format_time=lambda: "noon",
    )
    ledger = LiveState([], backup_record=BackupRecord(0, tuple(saved_seal.entries)))
    chosen_exclusions = create_exclusions(chosen_letters) if chosen_letters else []
    backup = BackupContent(newest, ledger, create_exclusions(letters), chosen_exclusions, **records)
    return plan_restore(list(runs), backup, False)


def get_letters(inheritance):
    return "".join(sorted(inheritance.exclusions[0].tags[::TAG_BYTES].decode()))


@pytest.mark.parametrize(
    ("runs", "records", "source_id"),
    [
        ([create_run("A")], {}, "A"),
        ([create_run("B", predecessor_ids="A"), RunState("A")], {"restored_runs": {"B": "A"}}, "B"),
        ([create_run("B", predecessor_ids="A"), create_run("A", successor_ids="B")], {}, "B"),
        ([create_run("A", successor_ids="B"), create_run("B", predecessor_ids="A")], {}, "B"),
        ([RunState("A"), create_run("B", predecessor_ids="A")], {}, "B"),
        ([create_run("A", abandoned_ids="B")], {"restored_runs": {"B": "A"}}, "A"),
        ([create_run("A", abandoned_ids="B"), RunState("B", frozenset("A"))], {}, "A"),
    ],
)
def test_current_run_needs_no_confirmation(runs, records, source_id):
    inheritance = plan_runs(*runs, **records)
    assert (inheritance.possible_losses, inheritance.replaced_ids) == ([], {source_id})
    assert inheritance.predecessor_ids >= {run.run_id for run in runs}


SUCCESSOR = create_run("B", predecessor_ids="A")


@pytest.mark.parametrize(
    ("runs", "records", "expected_loss"),
    [
        ([RunState("A")], {}, "ledger of run A does not answer"),
        ([create_run("A")], {"log_index": 5}, "was rolled back"),
        ([create_run("A", "a")], {"letters": "ab"}, "shards of run A"),
        ([create_run("A", successor_ids="B")], {}, "run B may be in use"),
        ([create_run("A")], {"restored_runs": {"B": "A"}}, "run B may be in use"),
        ([create_run("A")], {"saved_seal": create_seal("B")}, "run B may be in use"),
        ([create_run("T"), RunState("A")], {}, "run A may be in use"),
        ([SUCCESSOR, RunState("A")], {"restored_runs": {"C": "A"}}, "run C may be in use"),
        ([SUCCESSOR, create_run("A", successor_ids="BC")], {}, "run C may be in use"),
        ([SUCCESSOR, create_run("A")], {}, "run A may be in use"),
        ([SUCCESSOR, RunState("A")], {"successor_ids": "B"}, "run A may be in use"),
        ([SUCCESSOR, RunState("A")], {"saved_seal": create_seal(abandoned_ids="B")}, "run A may be in use"),
        ([SUCCESSOR, RunState("A")], {"resumptions": [("A", "B")]}, "run A may be in use"),
        ([create_run("A", successor_ids="B"), RunState("B", frozenset("A"))], {}, "run B may be in use"),
    ],
)
def test_refusal_names_the_run_whose_changes_can_be_lost(runs, records, expected_loss):
    assert expected_loss in plan_runs(*runs, **records).possible_losses[0]


def test_lift_counts_only_if_no_other_run_is_unsealed():
    lifted = create_run("B", "c", "A", generation=1)
    assert get_letters(plan_runs(lifted, create_run("A", "ab", successor_ids="B"), letters="a")) == "c"
    inheritance = plan_runs(lifted, create_run("A", "ab"), letters="a")
    assert (get_letters(inheritance), inheritance.replaced_ids) == ("abc", {"A", "B"})


@pytest.mark.parametrize("is_writer", [False, True])
def test_run_that_release_0_6_resumed_is_read_and_sealed(is_writer):
    resumed = create_run("A", "ab")._replace(seal=Seal(False, frozenset("B")))
    runs = [create_run("B", "c", "A"), resumed]
    inheritance = plan_runs(*(runs if is_writer else reversed(runs)))
    assert (get_letters(inheritance), inheritance.replaced_ids) == ("abc", {"A", "B"})
    assert inheritance.possible_losses


def test_rolled_back_run_drops_no_exclusion_of_the_newest_or_the_chosen_restore_point():
    inheritance = plan_runs(create_run("A", "a"), letters="b", chosen_letters="c", log_index=5)
    assert get_letters(inheritance) == "abc"


def test_cached_policy_does_not_replace_that_of_the_restore_point():
    run = RunState("A", cached_policies=(ExclusionPolicy(1, 9, awaited_record_count=1),))
    assert plan_runs(run, letters="a").exclusions == create_exclusions("a")


def test_entries_of_release_0_6_keep_their_meaning():
    seal = Seal(True, frozenset(["restored", "next_later", "pending_killed", "pending_next_killed"]))
    assert (seal.successor_ids, seal.abandoned_ids) == ({"restored", "later"}, set())
    seal = seal.add_entries(seal.create_releases(["later"]))
    assert (seal.successor_ids, seal.abandoned_ids) == ({"restored"}, {"later"})
    assert seal.add_entries([seal.create_claim("later")]).successor_ids == {"restored", "later"}


@pytest.mark.parametrize(
    ("successor", "expected_loss"),
    [
        (create_run("B", "ab"), "1 further exclusions"),
        (create_run("B", generation=1), "has lifted"),
        (create_run("B", successor_ids="C"), "run C has replaced"),
        (create_run("B")._replace(roster=Roster(members=[]).merge_members({7: "x"}, [7])), "members ['x']"),
    ],
)
def test_resumption_names_each_change_of_the_successor(successor, expected_loss):
    assert list_resumption_losses(create_run("A", "a"), create_run("B", "a")) == []
    (loss,) = list_resumption_losses(create_run("A", "a"), successor)
    assert expected_loss in loss


def test_lift_drops_no_saved_exclusion_of_an_unread_resumed_writer():
    runs = [create_run("B", "c", "A", generation=1), RunState("A")]
    assert get_letters(plan_runs(*runs, letters="a")) == "c"
    assert get_letters(plan_runs(*runs, letters="a", resumptions=[("A", "B")])) == "ac"


def test_resumption_that_a_later_handover_has_reversed_needs_no_confirmation():
    run = create_run("B", "c", "A", generation=1, abandoned_ids="A")
    inheritance = plan_runs(run, resumptions=[("A", "B")], resumed_exclusions={"A": create_exclusions("a")})
    assert (inheritance.possible_losses, get_letters(inheritance)) == ([], "c")
