"""The CPU time that a process uses, and how much of it its machine can give."""

import asyncio
import concurrent.futures
import hashlib
import time

_BLOCK_BYTES = 2**20  # hashlib releases the GIL while it reads a block.


class Processor:
    def get_cpu_seconds(self) -> float:
        return time.process_time()

    async def measure_core_count(
        self, thread_count: int, cpu_seconds: float, timeout_seconds: float
    ) -> float:
        """Give each of `thread_count` threads `cpu_seconds` of work. Return the CPU seconds per second."""
        loop, executor = asyncio.get_running_loop(), concurrent.futures.ThreadPoolExecutor(thread_count)
        start_time = time.monotonic()
        try:
            calls = [
                loop.run_in_executor(executor, _use_cpu, cpu_seconds, start_time + timeout_seconds)
                for _ in range(thread_count)
            ]
            used_seconds, end_times = zip(*await asyncio.gather(*calls), strict=True)
        finally:
            executor.shutdown(wait=False)
        return float(sum(used_seconds) / (max(end_times) - start_time))


def _use_cpu(cpu_seconds: float, deadline: float) -> tuple[float, float]:
    """Return the CPU time that was used, and the end time."""
    block, start_seconds = bytes(_BLOCK_BYTES), time.thread_time()
    used_seconds = 0.0
    while used_seconds < cpu_seconds and (not used_seconds or time.monotonic() < deadline):
        # One call takes several milliseconds, so the thread rarely waits for the GIL.
        hashlib.sha3_512(block)
        used_seconds = time.thread_time() - start_seconds
    return used_seconds, time.monotonic()
