"""File system queries that raise unless they have an answer.

`Path.glob` suppresses every `OSError` from Python 3.12, and `Path.exists`, `is_dir` and `is_file` do from
3.14. An unreadable directory would then count as empty. tests/runtime/test_paths.py forbids those methods.
"""

import errno
import fnmatch
import os
import stat
from pathlib import Path

_ABSENT_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


def _read_mode(path: Path) -> int | None:
    try:
        return os.stat(path).st_mode
    except OSError as error:
        if error.errno not in _ABSENT_ERRNOS:
            raise
        return None


def path_exists(path: Path) -> bool:
    return _read_mode(path) is not None


def list_directory(directory: Path) -> list[Path]:
    """Return its entries, except the `lost+found` that the root of even a new volume has."""
    return sorted(path for path in directory.iterdir() if path.name != "lost+found")


def is_directory(path: Path) -> bool:
    return stat.S_ISDIR(_read_mode(path) or 0)


def is_regular_file(path: Path) -> bool:
    return stat.S_ISREG(_read_mode(path) or 0)


def _list_children(directory: Path) -> list[Path]:
    try:
        return [directory / name for name in os.listdir(directory)]
    except OSError as error:
        if error.errno not in _ABSENT_ERRNOS:
            raise
        return []


def match_paths(directory: Path, pattern: str) -> list[Path]:
    """Return the paths below `directory` that match the relative `pattern`, in which only `*` is expanded.

    No `*` matches a volume's lost+found, which only root may read.
    """
    paths = [directory]
    for part in pattern.split("/"):
        if "*" in part:
            children = (
                child for path in paths for child in _list_children(path) if child.name != "lost+found"
            )
            paths = [child for child in children if fnmatch.fnmatchcase(child.name, part)]
        else:
            paths = [path / part for path in paths if path_exists(path / part)]
    return paths


def list_descendants(directory: Path) -> list[Path]:
    """Return every path below `directory`, without following symbolic links."""
    paths = _list_children(directory)
    for path in paths:  # A breadth-first search: the list grows.
        if is_directory(path) and not os.path.islink(path):
            paths += _list_children(path)
    return paths
