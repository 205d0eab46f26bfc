"""Glob expansion that reports errors. The `glob` module treats an unreadable directory as an empty one."""

import fnmatch
import functools
import os
import re
import stat
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from bodega.protocol.errors import InputError

_WILDCARD = re.compile(r"[*?[]")


def normalize_path(path: str) -> str:
    """Return an absolute path to the same file. `os.path.abspath` removes `..` even after a symbolic link."""
    return functools.reduce(_join_component, Path(path).absolute().parts)


def _join_component(directory: str, component: str) -> str:
    if component == os.pardir and os.path.islink(directory):
        directory = os.path.realpath(directory)
    return os.path.normpath(os.path.join(directory, component))


def split_glob(pattern: str) -> tuple[str, list[str]]:
    """Return the absolute directory before the first wildcard, and the components after it."""
    root = os.path.dirname(_WILDCARD.split(pattern)[0])
    return normalize_path(root), pattern[len(root) :].lstrip(os.sep).split(os.sep)


def iter_glob_matches(
    path: str, components: Sequence[str], is_included: Callable[[str], bool]
) -> Iterator[str]:
    """Match as `glob.glob(recursive=True)` does, but visit only the paths for which `is_included` holds."""
    try:
        os.lstat(path)
    except (FileNotFoundError, NotADirectoryError):
        return
    if not is_included(path):
        return
    check_link(path)
    if not components:
        yield path
        return
    component, *rest = components
    if not stat.S_ISDIR(os.stat(path).st_mode):
        return
    if not _WILDCARD.search(component):
        yield from iter_glob_matches(_join_component(path, component), rest, is_included)
        return
    if component == "**":
        yield from iter_glob_matches(path, rest, is_included)
    for name in fnmatch.filter(os.listdir(path), component):
        child = os.path.join(path, name)
        if name.startswith(".") and not component.startswith("."):
            continue
        if component != "**":
            yield from iter_glob_matches(child, rest, is_included)
        elif not is_link_loop(child):
            is_match = not rest and not os.path.isdir(child)
            yield from iter_glob_matches(child, [] if is_match else components, is_included)


def check_link(path: str) -> None:
    if os.path.islink(path) and not os.path.exists(path):
        raise InputError(
            f"{path} is a broken symbolic link to {os.readlink(path)}; restore or mount its target, "
            "or remove the link"
        )


def is_link_loop(path: str) -> bool:
    return os.path.islink(path) and is_within(os.path.realpath(os.path.dirname(path)), os.path.realpath(path))


def is_within(path: str, directory: str) -> bool:
    return os.path.join(path, "").startswith(os.path.join(directory, ""))
