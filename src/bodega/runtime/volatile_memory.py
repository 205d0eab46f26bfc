"""Memory that outlives a process but not a reboot, and that no backup of a disk contains.

Each page is a file in /dev/shm that belongs to one directory. The directory's path follows the page.
"""

import contextlib
import hashlib
import mmap
import os
from pathlib import Path

from bodega.runtime.paths import path_exists

PAGE_BYTES = 2048
_SHARED_MEMORY_PATH = Path("/dev/shm")


def open_page(directory: Path) -> memoryview:
    """Map the page of `directory`, which is zero at first. Raises OSError."""
    key = os.fsencode(directory.resolve())
    path = _create_user_directory() / hashlib.sha256(key).hexdigest()
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as file:
        # This write also allocates the memory. On a full file system, a store would raise SIGBUS.
        os.pwrite(file.fileno(), key, PAGE_BYTES)
        return memoryview(mmap.mmap(file.fileno(), PAGE_BYTES))


def delete_orphaned_pages() -> None:
    """Delete the pages whose directories' parents no longer exist. Raises OSError.

    The page of a deleted replica stays, because a rollback of the disk can bring its directory back.
    """
    for path in _create_user_directory().iterdir():
        with contextlib.suppress(FileNotFoundError):  # Other processes do the same.
            if (key := path.read_bytes()[PAGE_BYTES:]) and not path_exists(Path(os.fsdecode(key)).parent):
                path.unlink()


def _create_user_directory() -> Path:
    path = _SHARED_MEMORY_PATH / f"bodega-marks-{os.geteuid()}"
    path.mkdir(0o700, exist_ok=True)
    status = path.lstat()
    if status.st_uid != os.geteuid() or status.st_mode & 0o077:
        raise PermissionError(f"{path} must be a directory that only user {os.geteuid()} can access")
    return path
