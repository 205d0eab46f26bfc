"""Logs without a run id are compared by their first entries before they are ranked by their terms."""

import contextlib

import pytest

from bodega.raft.consensus.branches import have_conflicting_entries
from bodega.raft.messages import BranchMarker, Entry, LogBase, Membership, WriteBatch
from bodega.raft.storage import ReplicaDirectory, bootstrap_replica
from bodega.runtime.disk import Disk
from tests.raft.scripted_group import SETTINGS, ScriptedGroup
from tests.raft.simulator import DiskImage

MEMBERSHIP = Membership(tuple("abc"))
OWN_ENTRIES = [Entry(2), Entry(2, b"own")]
FOREIGN_ENTRIES = [Entry(2), Entry(2, b"foreign"), Entry(3)]


def compute_digests(directory, *batches):
    """Write `batches` without a run id, and load them with one."""
    bootstrap_replica(Disk(), directory, MEMBERSHIP.voters)
    with contextlib.closing(ReplicaDirectory(Disk(), directory).open_store(SETTINGS)) as store:
        store.load_log()
        for batch in batches:
            location = store.stage_batch(batch)
            store.write_frame()
            store.record_frame(location)
    with contextlib.closing(ReplicaDirectory(Disk(), directory, "run").open_store(SETTINGS)) as store:
        store.load_log()
        return store.adopted_digests


def start_upgraded_group(directory, entries_of_c):
    group = ScriptedGroup()
    for name, entries in zip("abc", (OWN_ENTRIES, OWN_ENTRIES, entries_of_c), strict=True):
        disk = DiskImage(entries[-1].term, LogBase(), (Entry(1, None, MEMBERSHIP), *entries))
        core = group.start_replica(name, disk, is_reboot=True)
        core.adopted_digests = compute_digests(directory / name, WriteBatch(disk.term, 2, entries))
    return group


def has_own_entries(group, names):
    return all(list(group.disks[name].entries[1:3]) == OWN_ENTRIES for name in names)


def test_group_waits_until_a_foreign_log_with_a_higher_term_is_removed(tmp_path):
    group = start_upgraded_group(tmp_path, FOREIGN_ENTRIES)
    group.run_rounds("abc", 5)
    assert [core.recovery and core.recovery.foreign_peers for core in group.cores.values()] == [
        {"c"},
        {"c"},
        {"a", "b"},
    ]
    group.start_replica("c", DiskImage(0, LogBase(), ()), is_reboot=True)
    group.run_rounds("abc", 10)
    assert not any(core.recovery for core in group.cores.values())
    assert has_own_entries(group, "abc")


def test_leader_of_another_run_appends_nothing(tmp_path):
    group = start_upgraded_group(tmp_path / "own", OWN_ENTRIES)
    group.run_rounds("abc", 5)
    group.elect_leader("a", "abc")
    foreign_group = start_upgraded_group(tmp_path / "foreign", FOREIGN_ENTRIES)
    core = group.start_replica("c", foreign_group.disks["c"], is_reboot=True)
    core.adopted_digests = foreign_group["c"].adopted_digests
    group.run_rounds("abc", 10)
    assert core.recovery
    assert group.disks["c"].entries == foreign_group.disks["c"].entries


@pytest.mark.parametrize("entries", [[Entry(2)], OWN_ENTRIES, [Entry(2), Entry(3), Entry(3, b"replacement")]])
def test_lagging_and_uncommitted_entries_of_the_same_run_do_not_conflict(tmp_path, entries):
    group = start_upgraded_group(tmp_path, entries)
    group.run_rounds("abc", 10)
    assert not any(core.recovery for core in group.cores.values())


def test_replaced_entries_do_not_shift_the_digests(tmp_path):
    marker = Entry(3, None, Membership(MEMBERSHIP.voters, markers=(BranchMarker(3, 1, False),)))
    expected = compute_digests(tmp_path / "expected", WriteBatch(2, 2, OWN_ENTRIES))
    for index, replaced_entry in enumerate([marker, Entry(3)]):
        batches = WriteBatch(3, 2, [OWN_ENTRIES[0], replaced_entry]), WriteBatch(4, 3, OWN_ENTRIES[1:])
        assert not have_conflicting_entries(compute_digests(tmp_path / str(index), *batches), expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K119: no index has the same term in both logs")
def test_foreign_log_without_a_comparable_entry_replaces_nothing(tmp_path):
    group = start_upgraded_group(tmp_path, [Entry(3), Entry(3, b"foreign")])
    group.run_rounds("abc", 10)
    assert has_own_entries(group, "ab")
