"""Durable file writes.

Servers write and sync through `Disk` so that the simulator can lose, tear or refuse unsynced writes, and
undo unsynced changes to directories. Opening, reading, mapping, linking, renaming and deleting use `os`
directly. The methods block; call the ones that sync in a worker thread.
"""

import contextlib
import errno
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bodega.runtime import volatile_memory

DIRECT_BLOCK_BYTES = 4096  # The alignment of the address, offset and size of a direct write.


def enable_direct_io(descriptor: int) -> None:
    """It only saves CPU time and page cache, so a file system may refuse it, as older tmpfs does."""
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)


def link_or_copy_file(source: Path, target: Path) -> None:
    """Hard-link a file that no longer changes, or copy it on a file system without links. Not synced."""
    try:
        os.link(source, target)
    except OSError as error:
        if error.errno not in (errno.ENOTSUP, errno.EPERM, errno.ENOSYS, errno.EMLINK, errno.EXDEV):
            raise
        shutil.copy(source, target)


class Disk:
    pending_read_count = 0  # node/self_check.py detects hung reads from these two counts.
    completed_read_count = 0

    @contextlib.contextmanager
    def track_read(self) -> Iterator[None]:
        """Enter this on the event loop, around the wait for a worker thread's read."""
        self.pending_read_count += 1
        try:
            yield
        finally:
            self.pending_read_count -= 1
        self.count_completed_read()

    def count_completed_read(self) -> None:
        """Worker threads may call this: a lost increment is harmless, since only a change is tested."""
        self.completed_read_count += 1

    def write_at(self, descriptor: int, data: bytes | bytearray | memoryview, offset: int) -> None:
        remaining = memoryview(data).cast("B")
        while remaining:
            written_count = os.pwrite(descriptor, remaining, offset)
            remaining = remaining[written_count:]
            offset += written_count

    def allocate_range(self, descriptor: int, offset: int, byte_count: int) -> None:
        os.posix_fallocate(descriptor, offset, byte_count)

    def sync_file(self, descriptor: int) -> None:
        os.fdatasync(descriptor)

    def sync_directory(self, directory: Path) -> None:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def measure_sync_seconds(self, directory: Path) -> float:
        with tempfile.TemporaryFile(dir=directory, buffering=0) as probe_file:
            start_time = time.monotonic()
            probe_file.write(bytes(512))
            os.fsync(probe_file.fileno())
            return time.monotonic() - start_time

    def get_free_bytes(self, directory: Path) -> int:
        return shutil.disk_usage(directory).free

    def open_volatile_page(self, directory: Path) -> memoryview:
        """Return the memory for `directory` that outlives the process, but not a reboot."""
        return volatile_memory.open_page(directory)

    def delete_orphaned_pages(self) -> None:
        volatile_memory.delete_orphaned_pages()

    def replace_file(self, path: Path, data: bytes | bytearray | memoryview) -> None:
        """Atomically and durably set the content of `path`, with mode 0600."""
        with self.open_replacement(path) as descriptor:
            self.write_at(descriptor, data, 0)

    @contextlib.contextmanager
    def open_replacement(self, path: Path) -> Iterator[int]:
        """Like `replace_file`, for content that the caller writes to the yielded descriptor."""
        temporary_path = path.with_name(path.name + ".tmp")
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            yield descriptor
            self.sync_file(descriptor)
        finally:
            os.close(descriptor)
        temporary_path.replace(path)
        self.sync_directory(path.parent)
