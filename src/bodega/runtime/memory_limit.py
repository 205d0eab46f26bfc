"""The memory that this process may use. psutil reports the host's, even in a container."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import psutil

# By the controller list in /proc/self/cgroup, which is empty for cgroup v2: the mount and the limit's file.
_LIMIT_FILES = {
    "": ("sys/fs/cgroup", "memory.max"),
    "memory": ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
}


def read_memory_limit(root: Path = Path("/")) -> int:
    """Return the least of the host's RAM and the limits of this process's cgroups, in bytes."""
    return min([psutil.virtual_memory().total, *_iter_cgroup_limits(root)])


def _iter_cgroup_limits(root: Path) -> Iterator[int]:
    try:
        lines = (root / "proc/self/cgroup").read_text().splitlines()
    except FileNotFoundError:
        return
    for _, controllers, path in (line.split(":", 2) for line in lines):
        if controllers in _LIMIT_FILES:
            mount, file_name = _LIMIT_FILES[controllers]
            # An ancestor's limit applies too, and a container may have its own cgroup at the mount's root.
            for directory in (relative_path := Path(path.lstrip("/")), *relative_path.parents):
                with contextlib.suppress(OSError, ValueError):  # Without a limit, the value is "max".
                    yield int((root / mount / directory / file_name).read_text())
