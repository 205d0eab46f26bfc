"""The simulated disk loses exactly what was not synced."""

import random

import pytest

from bodega.simulation.deterministic.disk import FaultyDisk


@pytest.fixture
def root(tmp_path):
    (tmp_path / "root").mkdir()
    (tmp_path / "root" / "old").write_text("old content")
    return tmp_path / "root"


def mount_disk(root):
    disk = FaultyDisk()
    disk.mount_directory(root)
    return disk


def list_outcomes(disk, root):
    """Return the distinct trees that 40 power losses leave, each as its sorted `path=content` items."""
    outcomes = set()
    for seed in range(40):
        target = root.with_name(f"{root.name}-{len(list(root.parent.iterdir()))}")
        disk.copy_after_crash(root, target, random.Random(seed))
        items = (
            f"{path.relative_to(target)}={path.read_text() if path.is_file() else '/'}"
            for path in target.rglob("*")
        )
        outcomes.add(tuple(sorted(items)))
    return outcomes


@pytest.mark.parametrize(
    ("change_directory", "expected"),
    [
        (lambda root: (root / "new").touch(), ("new=", "old=old content")),
        (lambda root: (root / "old").rename(root / "new"), ("new=old content",)),
        (lambda root: (root / "old").unlink(), ()),
        (lambda root: (root / "new").mkdir(), ("new=/", "old=old content")),
    ],
    ids=["create", "rename", "unlink", "mkdir"],
)
def test_change_is_atomic_and_durable_only_after_the_directory_sync(root, change_directory, expected):
    disk = mount_disk(root)
    change_directory(root)
    assert list_outcomes(disk, root) == {("old=old content",), expected}
    disk.sync_directory(root)
    assert list_outcomes(disk, root) == {expected}


def test_replaced_file_can_come_back(root):
    disk = mount_disk(root)
    (root / "new").write_text("new content")
    (root / "new").replace(root / "old")
    assert list_outcomes(disk, root) == {("old=old content",), ("old=new content",)}


def test_synced_directory_is_lost_with_its_unsynced_parent_entry(root):
    disk = mount_disk(root)
    (root / "child").mkdir()
    disk.replace_file(root / "child" / "file", b"data")
    assert list_outcomes(disk, root) == {
        ("old=old content",),
        ("child/file=data", "child=/", "old=old content"),
    }


def test_kill_keeps_volatile_memory_and_leaves_changes_unsynced(root):
    disk = mount_disk(root)
    disk.open_volatile_page(root)[0] = 1
    (root / "old").rename(root / "new")
    successor = disk.copy_after_crash(root, root := root.with_name("killed"), None)
    successor.mount_directory(root)
    assert successor.open_volatile_page(root)[0] == 1
    assert list_outcomes(successor, root) == {("old=old content",), ("new=old content",)}
    successor = successor.copy_after_crash(root, root := root.with_name("rebooted"), random.Random(0))
    successor.mount_directory(root)
    assert successor.open_volatile_page(root)[0] == 0
