"""A Disk over real files that remembers what is not synced, so that a power loss can lose or tear it."""

import errno
import os
import random
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from bodega.runtime.disk import Disk

_SECTOR_BYTES = 512
_FREE_BYTES = 2**40


class _UnsyncedWrite(NamedTuple):
    offset: int
    old_content: bytes  # As long as the write; zeros past the old end of the file.
    old_file_size: int


class FaultyDisk(Disk):
    """SQLite does its own writes, which count as durable."""

    def __init__(self) -> None:
        self.is_full = False
        self.fails_next_sync = False
        # Called with the file's path before each write and sync. It may crash the process there.
        self.observe_operation: Callable[[str], None] | None = None
        self._unsynced_writes: dict[int, list[_UnsyncedWrite]] = {}  # By inode.

    def write_at(self, descriptor: int, data: bytes | bytearray | memoryview, offset: int) -> None:
        self._notify_observer(descriptor)
        status, byte_count = os.fstat(descriptor), memoryview(data).nbytes
        if self.is_full and offset + byte_count > status.st_size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        with open(_get_descriptor_path(descriptor), "rb") as file:
            old_content = os.pread(file.fileno(), byte_count, offset).ljust(byte_count, b"\0")
        self._unsynced_writes.setdefault(status.st_ino, []).append(
            _UnsyncedWrite(offset, old_content, status.st_size)
        )
        super().write_at(descriptor, data, offset)

    def sync_file(self, descriptor: int) -> None:
        self._notify_observer(descriptor)
        if self.fails_next_sync:
            self.fails_next_sync = False
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        self._unsynced_writes.pop(os.fstat(descriptor).st_ino, None)

    def sync_directory(self, directory: Path) -> None:
        if self.observe_operation is not None:
            self.observe_operation(str(directory))

    def get_free_bytes(self, directory: Path) -> int:
        return 0 if self.is_full else _FREE_BYTES

    def copy_after_crash(self, source: Path, target: Path, generator: random.Random | None) -> "FaultyDisk":
        """Copy `source` as a restart would find it: after a kill, or with `generator` a power loss."""
        successor = FaultyDisk()
        shutil.copytree(source, target)
        for path in sorted(source.rglob("*")):
            if writes := self._unsynced_writes.get(path.stat().st_ino):
                copy_path = target / path.relative_to(source)
                if generator is None:
                    successor._unsynced_writes[copy_path.stat().st_ino] = list(writes)
                else:
                    copy_path.write_bytes(_lose_writes(copy_path.read_bytes(), writes, generator))
        return successor

    def _notify_observer(self, descriptor: int) -> None:
        if self.observe_operation is not None:
            self.observe_operation(os.readlink(_get_descriptor_path(descriptor)))


def damage_file(path: Path, generator: random.Random, truncation_probability: float = 0.3) -> None:
    """Flip a bit of the file's content, or truncate it."""
    content = bytearray(path.read_bytes())
    position = generator.randrange(len(content.rstrip(b"\0")) or len(content))
    if generator.random() < truncation_probability:
        del content[position:]
    else:
        content[position] ^= 1 << generator.randrange(8)
    path.write_bytes(content)


def _lose_writes(data: bytes, writes: list[_UnsyncedWrite], generator: random.Random) -> bytes:
    """Undo all of the writes, or random sectors of them, and perhaps their growth of the file."""
    content = bytearray(data)
    loss_probability = generator.choice((1.0, 0.5, 0.1))
    for write in reversed(writes):
        stop = min(len(content), write.offset + len(write.old_content))
        for sector_start in range(write.offset - write.offset % _SECTOR_BYTES, stop, _SECTOR_BYTES):
            start, end = max(sector_start, write.offset), min(sector_start + _SECTOR_BYTES, stop)
            if start < end and generator.random() < loss_probability:
                content[start:end] = write.old_content[start - write.offset : end - write.offset]
    if generator.random() < 0.5:
        del content[generator.randint(min(writes[0].old_file_size, len(content)), len(content)) :]
    return bytes(content)


def _get_descriptor_path(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"
