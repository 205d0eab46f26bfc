"""What the processes of one node use of its machine. A trial adds that to its own result."""

import contextlib
import os
from collections.abc import Callable, Iterable

import psutil


class ProcessGroup:
    def __init__(self, list_pids: Callable[[], Iterable[int]] = tuple) -> None:
        """This process always belongs to the group, whether or not `list_pids` returns it."""
        self._list_pids = list_pids

    def sum_values(self, read_value: Callable[[int], float]) -> float:
        """`read_value` gets a pid. A process that has exited, or cannot be read, adds nothing."""
        total = 0.0
        for pid in {*self._list_pids(), os.getpid()}:
            with contextlib.suppress(OSError, psutil.Error):
                total += read_value(pid)
        return total
