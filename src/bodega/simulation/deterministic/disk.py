"""A Disk over real files that remembers what is not synced, so that a power loss can lose or tear it.

A power loss undoes all, or a random part, of:
- the 512-byte sectors of each write since the file's last sync, and the file's growth.
  A torn sector can also lose its earlier content, so a write must not repeat the only copy of synced data;
- the creates, links, renames and deletions since the directory's last sync, in any order. A rename is atomic.
It also clears the volatile memory. A kill loses nothing, but what was unsynced stays unsynced.
Other faults: a full disk, one failed sync, and `damage_file`.

Not modelled:
- Content that bypasses `Disk`, and truncation, are durable at once. So are SQLite's files and their names.
- A failed sync does not drop the dirty pages, as Linux does.
- The duration of reads.
- Read errors, misdirected or lost synced writes, and a write that damages the rest of its sector.
- A full disk refuses only the growth of a file, not a new directory entry.
"""

import asyncio
import dataclasses
import errno
import math
import os
import random
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, cast

from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk
from bodega.runtime.paths import list_descendants
from bodega.runtime.volatile_memory import PAGE_BYTES
from bodega.simulation.deterministic.directories import DirectoryTracker
from bodega.simulation.deterministic.scheduler import ProcessLoop

_SECTOR_BYTES = 512
_FREE_BYTES = 2**40


class _UnsyncedWrite(NamedTuple):
    offset: int
    old_content: bytes  # As long as the write; zeros past the old end of the file.
    old_file_size: int


@dataclasses.dataclass
class DiskThrottle:
    """The limits of a disk that several processes share. Writes and syncs are served in arrival order."""

    bytes_per_second: float = math.inf
    operations_per_second: float = math.inf
    busy_end: float = 0.0  # In scheduler time.

    def charge_operation(self, byte_count: int) -> None:
        seconds = max(byte_count / self.bytes_per_second, 1 / self.operations_per_second)
        loop = cast(ProcessLoop, asyncio.get_running_loop())
        self.busy_end = loop.occupy_shared_disk(seconds, self.busy_end)


class FaultyDisk(Disk):
    def __init__(self, destroys_torn_sectors: bool = True) -> None:
        """The packed Raft log of a cluster below version 6 does not survive `destroys_torn_sectors`."""
        self._destroys_torn_sectors = destroys_torn_sectors
        self.is_full = False
        self.sync_seconds = 0.0  # Each sync occupies the disk this long, and delays its worker thread.
        self.throttle: DiskThrottle | None = None
        self.fails_next_sync = False
        # Called with the file's path before each write and sync. It may crash the process there.
        self.observe_operation: Callable[[str], None] | None = None
        self._unsynced_writes: dict[int, list[_UnsyncedWrite]] = {}  # By inode.
        self._directories = DirectoryTracker()
        self._root = Path("/")
        self._inodes_after_kill: set[tuple[Path, int]] | None = None
        self._volatile_pages: dict[Path, bytearray] = {}  # By directory, relative to the root.

    def mount_directory(self, root: Path) -> None:
        """Call before a process starts. What `root` holds is durable, unless a kill left it like this."""
        self._root = root
        if self._inodes_after_kill != _list_inodes(root):
            self._directories.sync_tree(root)

    def write_at(self, descriptor: int, data: bytes | bytearray | memoryview, offset: int) -> None:
        self._notify_observer(descriptor)
        status, byte_count = os.fstat(descriptor), memoryview(data).nbytes
        if self.is_full and offset + byte_count > status.st_size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if self.throttle is not None:
            self.throttle.charge_operation(byte_count)
        with open(_get_descriptor_path(descriptor), "rb") as file:
            old_content = os.pread(file.fileno(), byte_count, offset).ljust(byte_count, b"\0")
        self._unsynced_writes.setdefault(status.st_ino, []).append(
            _UnsyncedWrite(offset, old_content, status.st_size)
        )
        super().write_at(descriptor, data, offset)

    def sync_file(self, descriptor: int) -> None:
        self._notify_observer(descriptor)
        self._wait_for_sync()
        if self.fails_next_sync:
            self.fails_next_sync = False
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        self._unsynced_writes.pop(os.fstat(descriptor).st_ino, None)

    def sync_directory(self, directory: Path) -> None:
        if self.observe_operation is not None:
            self.observe_operation(str(directory))
        self._directories.sync_directory(directory)

    def measure_sync_seconds(self, directory: Path) -> float:
        return self._wait_for_sync()

    def _wait_for_sync(self) -> float:
        if self.throttle is not None:
            self.throttle.charge_operation(0)
        elif not self.sync_seconds:
            return 0.0
        return cast(ProcessLoop, asyncio.get_running_loop()).occupy_disk(self.sync_seconds)

    def open_volatile_page(self, directory: Path) -> memoryview:
        key = directory.relative_to(self._root)
        return memoryview(self._volatile_pages.setdefault(key, bytearray(PAGE_BYTES)))

    def delete_orphaned_pages(self) -> None:
        """The pages are freed with the disk."""

    def get_free_bytes(self, directory: Path) -> int:
        return 0 if self.is_full else _FREE_BYTES

    def copy_after_crash(self, source: Path, target: Path, generator: random.Random | None) -> "FaultyDisk":
        """Copy `source` as a restart would find it: after a kill, or with `generator` a power loss."""
        successor = FaultyDisk(self._destroys_torn_sectors)

        def copy_unsynced_writes(inode_number: int, path: Path) -> None:
            if writes := self._unsynced_writes.get(inode_number):
                if generator is None:
                    successor._unsynced_writes[path.stat().st_ino] = list(writes)
                else:
                    path.write_bytes(
                        _lose_writes(path.read_bytes(), writes, generator, self._destroys_torn_sectors)
                    )

        if generator is None:
            successor._directories = self._directories.copy_after_kill(source, target, copy_unsynced_writes)
            successor._inodes_after_kill = _list_inodes(target)
            successor._volatile_pages = {key: page.copy() for key, page in self._volatile_pages.items()}
        else:
            self._directories.copy_after_power_loss(source, target, generator, copy_unsynced_writes)
        return successor

    def _notify_observer(self, descriptor: int) -> None:
        if self.observe_operation is not None:
            self.observe_operation(os.readlink(_get_descriptor_path(descriptor)))


def damage_file(path: Path, generator: random.Random, truncation_probability: float = 0.3) -> None:
    """Flip a bit of the file's content, or truncate it. In a Raft log, flip it in each copy of a frame."""
    content = bytearray(path.read_bytes())
    if path.match("log/*.segment") and (frame_bytes := _list_frame_bytes(bytes(content))):
        offsets = generator.choice(frame_bytes)
    else:
        offsets = [generator.randrange(len(content.rstrip(b"\0")) or len(content))]
    if generator.random() < truncation_probability:
        del content[offsets[0] :]
    else:
        mask = 1 << generator.randrange(8)
        for offset in offsets:
            content[offset] ^= mask
    path.write_bytes(content)


def _list_frame_bytes(segment: bytes) -> list[list[int]]:
    """Return the offsets of all copies of each byte of a Raft segment, apart from the blocks' padding."""
    frame_bytes: list[list[int]] = []
    previous_block = b""
    for start in range(0, len(segment), DIRECT_BLOCK_BYTES):
        block = segment[start : start + DIRECT_BLOCK_BYTES].rstrip(b"\0")
        # One of a shared block's two copies lacks the last frame.
        is_copy = block.startswith(previous_block) or previous_block.startswith(block)
        copied_count = min(len(block), len(previous_block)) if is_copy else 0
        for index in range(copied_count):
            frame_bytes[index - len(previous_block)].append(start + index)
        frame_bytes += ([start + index] for index in range(copied_count, len(block)))
        previous_block = b"" if copied_count else block
    return frame_bytes


def _lose_writes(
    data: bytes, writes: list[_UnsyncedWrite], generator: random.Random, may_destroy: bool
) -> bytes:
    """Undo all of the writes, or undo or destroy random sectors of them, and perhaps the file's growth."""
    content = bytearray(data)
    loss_probability = generator.choice((1.0, 0.5, 0.1))
    for write in reversed(writes):
        stop = min(len(content), write.offset + len(write.old_content))
        for sector_start in range(write.offset - write.offset % _SECTOR_BYTES, stop, _SECTOR_BYTES):
            start, end = max(sector_start, write.offset), min(sector_start + _SECTOR_BYTES, stop)
            if start < end and (draw := generator.random()) < loss_probability:
                is_destroyed = may_destroy and draw < loss_probability / 2 < 0.5
                old_content = write.old_content[start - write.offset : end - write.offset]
                content[start:end] = bytes(end - start) if is_destroyed else old_content
    if generator.random() < 0.5:
        del content[generator.randint(min(writes[0].old_file_size, len(content)), len(content)) :]
    return bytes(content)


def _list_inodes(root: Path) -> set[tuple[Path, int]]:
    return {(path, path.stat().st_ino) for path in list_descendants(root)}


def _get_descriptor_path(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"
