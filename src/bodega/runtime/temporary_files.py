"""Temporary files in directories that other processes and the user also write to."""

import contextlib
import os
import secrets
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists


@contextlib.contextmanager
def open_output_file(path: Path, *, may_replace: bool = True, is_private: bool = True) -> Iterator[int]:
    """Yield the descriptor of a new file, which then replaces `path` atomically and durably.

    Unlike `Disk.open_replacement`, this creates its temporary file exclusively, under a random name.
    Without `may_replace`, an existing `path` raises FileExistsError.
    With `is_private` the mode is 0600. Otherwise it is that of the replaced file, or follows the umask.
    """
    disk = Disk()
    temporary_path = path.with_name(f"{path.name[:48]}.{secrets.token_hex(8)}.tmp")
    replaced = None if is_private or not path_exists(path) else path.stat()
    mode = 0o600 if is_private or replaced else 0o666
    descriptor = os.open(temporary_path, os.O_RDWR | os.O_CREAT | os.O_EXCL, mode)
    try:
        if replaced:
            _copy_permissions(descriptor, replaced)
        yield descriptor
        disk.sync_file(descriptor)
        (os.replace if may_replace else _link_new_file)(temporary_path, path)
    finally:
        os.close(descriptor)
        temporary_path.unlink(missing_ok=True)
    disk.sync_directory(path.parent)


def _copy_permissions(descriptor: int, status: os.stat_result) -> None:
    """Only root may change the owner, only a group's member the group, and FAT has neither, nor a mode."""
    with contextlib.suppress(OSError):
        os.fchown(descriptor, -1, status.st_gid)
        os.fchown(descriptor, status.st_uid, -1)
    with contextlib.suppress(OSError):
        os.fchmod(descriptor, stat.S_IMODE(status.st_mode) & 0o777)


def _link_new_file(source: Path, target: Path) -> None:
    try:
        os.link(source, target)
    except OSError:  # `target` exists, or the file system has no hard links.
        target.touch(0o600, exist_ok=False)  # Only one of several concurrent writers may rename its file.
        os.rename(source, target)


@contextlib.contextmanager
def explain_temporary_file_errors() -> Iterator[None]:
    """Name the temporary directory in errors, which otherwise read as if the user's directory were full."""
    try:
        yield
    except OSError as error:
        location = (
            f" in {tempfile.tempdir}" if tempfile.tempdir else ""
        )  # Otherwise `error` lists those tried.
        raise InputError(
            f"cannot write a temporary file{location}: {error.strerror}; free space there, or set TMPDIR"
        ) from error
