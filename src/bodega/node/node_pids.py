"""The pids of a node's running processes, for a caller that must not wait for the node's disk."""

import asyncio
import contextlib
from pathlib import Path

from bodega.node.layout import get_pid_path
from bodega.node.pid_file import read_local_pid
from bodega.protocol.errors import InputError
from bodega.runtime.paths import match_paths

_REFRESH_SECONDS = 30.0


class NodePids:
    def __init__(self, node_directory: Path) -> None:
        self._pattern = get_pid_path(node_directory, "*")
        self._pids: list[int] = []

    def list_pids(self) -> list[int]:
        return self._pids

    async def run(self) -> None:
        """The intervals start short, because the node's processes start at about the same time."""
        interval_seconds = 1.0
        while True:
            with contextlib.suppress(OSError):  # The self-check reports a failing disk.
                self._pids = await asyncio.to_thread(self._read_pids)
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(2 * interval_seconds, _REFRESH_SECONDS)

    def _read_pids(self) -> list[int]:
        pids = []
        for path in match_paths(self._pattern.parent, self._pattern.name):
            with contextlib.suppress(InputError, ValueError):  # Another pid namespace, or a damaged file.
                pids.append(read_local_pid(path))
        return [pid for pid in pids if pid is not None]
