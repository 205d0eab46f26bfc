"""Temporary files in directories that other processes and the user also write to."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk


@contextlib.contextmanager
def open_output_file(path: Path, *, may_replace: bool = True) -> Iterator[int]:
    """Yield the descriptor of a new file with mode 0600, which then replaces `path` atomically and durably.

    Unlike `Disk.open_replacement`, this creates its temporary file exclusively, under a random name.
    Without `may_replace`, an existing `path` raises FileExistsError.
    """
    disk = Disk()
    descriptor, temporary_name = tempfile.mkstemp(".tmp", f"{path.name[:48]}.", path.parent)
    try:
        yield descriptor
        disk.sync_file(descriptor)
        (os.replace if may_replace else _link_new_file)(temporary_name, path)
    finally:
        os.close(descriptor)
        Path(temporary_name).unlink(missing_ok=True)
    disk.sync_directory(path.parent)


def _link_new_file(source: str, target: Path) -> None:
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
