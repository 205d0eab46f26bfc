"""Which runs a restore must read, and whose exclusions and controls it takes."""

from unittest import mock

import pytest

from bodega.cluster.access.roster import Member, Roster
from bodega.cluster.backup.inheritance import BackupContent, merge_old_runs
from bodega.cluster.backup.lineage import RunLineage
from bodega.cluster.backup.old_runs import OldRun, RunControls
from bodega.cluster.backup.successors import Succession
from bodega.cluster.exclusions.inheritance import CollectedExclusions
from bodega.protocol.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.steering import Steering

ROSTER = Roster(members=[Member(1, "press")])
SUSPENDED = Succession(is_suspended=True)


def create_exclusions(letters, generation=0):
    """Each letter stands for one tag."""
    tags = b"".join(16 * letter.encode() for letter in letters)
    return [MemberExclusions(ExclusionPolicy(1, 50, generation), tags)]


def create_run(run_id, letters="", generation=0, **fields):
    exclusions = CollectedExclusions(create_exclusions(letters, generation), True, True)
    controls = RunControls(Steering(), {"source": run_id})
    return OldRun(run_id, ROSTER, True, exclusions, controls)._replace(**fields)


def merge_runs(runs, records, writer_id, letters="", successor_ids=(), chosen_letters=""):
    """The run `writer_id` wrote the newest restore point, after the runs `successor_ids` were restored."""
    newest = mock.Mock(roster=ROSTER, superseded_run_ids=(), successor_run_ids=set(successor_ids))
    newest.manifest.run_id = writer_id
    controls = RunControls(Steering(), {"source": "backup"})
    backup = BackupContent(newest, controls, False, *map(create_exclusions, (letters, chosen_letters)))
    return merge_old_runs(runs, backup, RunLineage(records, newest), awaits_exclusions=False)


def get_letters(inheritance):
    (member,) = inheritance.exclusions
    return "".join(sorted(member.tags[::16].decode()))


def test_run_that_was_replaced_before_its_first_backup_is_neither_needed_nor_sufficient():
    records = {"first": ["original"], "second": ["original", "first"]}
    first, second = create_run("first", "a", succession=SUSPENDED), create_run("second", "b", generation=1)
    for runs in ([second], [first, second]):
        inheritance = merge_runs(runs, records, "second")
        assert (inheritance.possible_losses, get_letters(inheritance)) == ([], "b")
        assert inheritance.controls.options == {"source": "second"}
    assert "run second cannot be read" in merge_runs([first], records, "second").possible_losses[0]


def test_restored_run_stands_for_its_predecessor_until_that_writes_another_restore_point():
    runs, records = [create_run("restored")], {"restored": ["original"]}
    assert merge_runs(runs, records, "original").possible_losses == []
    inheritance = merge_runs(runs, records, "original", successor_ids=["restored"])
    assert "run original cannot be read" in inheritance.possible_losses[0]
    assert inheritance.controls.options == {"source": "backup"}


def test_confirmation_for_an_unread_run_names_its_unread_predecessors():
    losses = merge_runs([], {"restored": ["original"]}, "original").possible_losses
    assert any("the replaced run original cannot be read" in loss for loss in losses)


def test_only_a_recorded_successor_stands_for_the_run_of_the_backup():
    assert merge_runs([create_run("restored", predecessor_ids=("original",))], {}, "original")[-1] == []
    assert "run original" in merge_runs([create_run("trial")], {}, "original").possible_losses[0]


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_successor_from_another_backup_location_is_needed_unless_it_was_abandoned(is_abandoned):
    run_ids = frozenset({"elsewhere"})
    succession = Succession(not is_abandoned, run_ids, run_ids if is_abandoned else frozenset())
    losses = merge_runs([create_run("original", succession=succession)], {}, "original").possible_losses
    assert losses == [] if is_abandoned else "run elsewhere" in losses[0]


def test_abandoned_restore_hides_no_change_of_the_resumed_run():
    run_ids, records = frozenset({"abandoned"}), {"abandoned": ["original"]}
    resumed = create_run("original", "ab", succession=Succession(False, run_ids, run_ids))
    inheritance = merge_runs([create_run("abandoned", "a"), resumed], records, "original")
    assert (inheritance.possible_losses, get_letters(inheritance)) == ([], "ab")
    assert inheritance.controls.options == {"source": "original"}

    inheritance = merge_runs([create_run("abandoned", "c", generation=1), resumed], records, "original")
    assert get_letters(inheritance) == "abc"
    assert "run original lacks the other's lift" in inheritance.possible_losses[0]


def test_rolled_back_run_needs_a_confirmation_and_drops_no_exclusion_of_a_restore_point():
    run = create_run("original", "a", is_rolled_back=True)
    inheritance = merge_runs([run], {}, "original", "b", chosen_letters="c")
    assert get_letters(inheritance) == "abc"
    assert "rolled back" in inheritance.possible_losses[0]


def test_initial_policies_do_not_replace_those_of_the_restore_point():
    exclusions = CollectedExclusions([], False, False, (ExclusionPolicy(1, 9, awaited_record_count=1),))
    inheritance = merge_runs([create_run("next", exclusions=exclusions)], {}, "next", "a")
    assert inheritance.exclusions == create_exclusions("a")
