"""The CPU time that a process uses, and how much of it its machine can give."""

import asyncio
import concurrent.futures
import hashlib
import time
from pathlib import Path

from bodega.runtime.process_group import ProcessGroup

_BLOCK_BYTES = 2**20  # hashlib releases the GIL while it reads a block.


class Processor:
    def __init__(self, processes: ProcessGroup | None = None) -> None:
        self._processes = processes or ProcessGroup()

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def get_runnable_seconds(self) -> float:
        """Return the CPU time, plus the time for which the main thread has waited for a core."""
        try:
            wait_nanoseconds = int(Path("/proc/self/schedstat").read_text().split()[1])
        except FileNotFoundError:  # The kernel keeps no such statistics.
            wait_nanoseconds = 0
        return self.get_cpu_seconds() + wait_nanoseconds / 1e9

    async def measure_core_count(
        self, thread_count: int, cpu_seconds: float, timeout_seconds: float
    ) -> float:
        """Give each of `thread_count` threads `cpu_seconds` of work, and return the CPU seconds per second.

        The other work of the group's processes counts too, because it competes for the same cores.
        """
        loop, executor = asyncio.get_running_loop(), concurrent.futures.ThreadPoolExecutor(thread_count)
        start_time, start_seconds = time.monotonic(), self._sum_cpu_seconds()
        try:
            calls = [
                loop.run_in_executor(executor, _use_cpu, cpu_seconds, start_time + timeout_seconds)
                for _ in range(thread_count)
            ]
            used_seconds, end_times = zip(*await asyncio.gather(*calls), strict=True)
        finally:
            executor.shutdown(wait=False)
        group_core_count = (self._sum_cpu_seconds() - start_seconds) / (time.monotonic() - start_time)
        # The group's sum loses a process that exits, and its window includes the event loop's lag.
        return max(float(sum(used_seconds) / (max(end_times) - start_time)), group_core_count)

    def _sum_cpu_seconds(self) -> float:
        # This is the clock that clock_getcpuclockid(3) returns. psutil's times have a resolution of 10 ms.
        return self._processes.sum_values(lambda pid: time.clock_gettime(~pid << 3 | 2))


def _use_cpu(cpu_seconds: float, deadline: float) -> tuple[float, float]:
    """Return the CPU time that was used, and the end time."""
    block, start_seconds = bytes(_BLOCK_BYTES), time.thread_time()
    used_seconds = 0.0
    while used_seconds < cpu_seconds and (not used_seconds or time.monotonic() < deadline):
        # One call takes several milliseconds, so the thread rarely waits for the GIL.
        hashlib.sha3_512(block)
        used_seconds = time.thread_time() - start_seconds
    return used_seconds, time.monotonic()
