"""The directory entries that a simulated disk has synced, and the trees that a crash can leave."""

import collections
import os
import random
import resource
import shutil
import stat
import weakref
from collections.abc import Callable
from pathlib import Path


class Inode:
    """A file or directory. Its descriptor keeps it readable, and its number unique, after it is deleted."""

    def __init__(self, path: Path) -> None:
        descriptor = os.open(path, os.O_PATH)
        weakref.finalize(self, os.close, descriptor)
        status = os.fstat(descriptor)
        self.number, self.is_directory = status.st_ino, stat.S_ISDIR(status.st_mode)
        self.path = Path(f"/proc/self/fd/{descriptor}")


class DirectoryTracker:
    """An entry is durable as of the last sync of its directory. A new directory has no durable entry."""

    def __init__(self) -> None:
        self._inodes: weakref.WeakValueDictionary[int, Inode] = weakref.WeakValueDictionary()
        self._synced_entries: dict[Inode, dict[str, Inode]] = {}
        _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))

    def sync_directory(self, path: Path) -> None:
        directory = self._get_inode(path)
        entries = self._list_entries(directory)
        # A directory has one name, so syncing its new parent also completes its removal from the old one.
        if moved := {inode for inode in entries.values() if inode.is_directory}:
            for parent, old_entries in self._synced_entries.items():
                if not moved.isdisjoint(old_entries.values()):
                    self._synced_entries[parent] = {
                        name: inode for name, inode in old_entries.items() if inode not in moved
                    }
        self._synced_entries[directory] = entries

    def sync_tree(self, root: Path) -> None:
        self._synced_entries.clear()
        for path, _, _ in os.walk(root):
            directory = self._get_inode(Path(path))
            self._synced_entries[directory] = self._list_entries(directory)

    def copy_after_kill(
        self, source: Path, target: Path, observe_file: Callable[[int, Path], None]
    ) -> "DirectoryTracker":
        """Copy the tree as it is, and return a tracker to which the same entries are still unsynced.

        `observe_file` gets each file's inode number in `source`, and the path of its copy.
        """
        successor = DirectoryTracker()
        copies: dict[Inode, Inode] = {}

        def observe_copy(inode: Inode, path: Path) -> None:
            copies[inode] = successor._get_inode(path)
            if not inode.is_directory:
                observe_file(inode.number, path)

        _copy_tree(self._get_inode(source), target, self._list_entries, observe_copy)
        for directory, entries in self._synced_entries.items():
            successor._synced_entries[copies.get(directory, directory)] = {
                name: copies.get(inode, inode) for name, inode in entries.items()
            }
        return successor

    def copy_after_power_loss(
        self, source: Path, target: Path, generator: random.Random, observe_file: Callable[[int, Path], None]
    ) -> None:
        """Copy the tree without all, or a random part, of the unsynced changes to its entries."""
        loss_probability = generator.choice((1.0, 0.5, 0.1))
        # By inode, so that both names of a rename have the same outcome.
        is_lost: dict[Inode, bool] = collections.defaultdict(lambda: generator.random() < loss_probability)

        def list_surviving_entries(directory: Inode) -> dict[str, Inode]:
            synced, current = self._synced_entries.get(directory, {}), self._list_entries(directory)
            entries = {}
            for name, inode in sorted((synced | current).items()):
                is_changed = synced.get(name) is not current.get(name)
                is_reverted = is_changed and ".sqlite" not in name and is_lost[inode]
                if (survivor := (synced if is_reverted else current).get(name)) is not None:
                    entries[name] = survivor
            return entries

        def observe_copy(inode: Inode, path: Path) -> None:
            if not inode.is_directory:
                observe_file(inode.number, path)

        _copy_tree(self._get_inode(source), target, list_surviving_entries, observe_copy)

    def _get_inode(self, path: Path) -> Inode:
        if (inode := self._inodes.get(path.stat().st_ino)) is None:
            inode = Inode(path)
            self._inodes[inode.number] = inode
        return inode

    def _list_entries(self, directory: Inode) -> dict[str, Inode]:
        return {path.name: self._get_inode(path) for path in sorted(directory.path.iterdir())}


def _copy_tree(
    inode: Inode,
    target: Path,
    list_entries: Callable[[Inode], dict[str, Inode]],
    observe_copy: Callable[[Inode, Path], None],
) -> None:
    if inode.is_directory:
        target.mkdir()
        for name, child in list_entries(inode).items():
            _copy_tree(child, target / name, list_entries, observe_copy)
    else:
        shutil.copyfile(inode.path, target)
    observe_copy(inode, target)
