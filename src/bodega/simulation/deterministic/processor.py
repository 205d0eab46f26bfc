"""What the trials of a simulated server process learn of its machine, which has a core for each thread."""

import asyncio

from bodega.runtime.processor import Processor
from bodega.runtime.traffic import TrafficCounters
from bodega.simulation.deterministic.scheduler import ProcessLoop


class SimulatedProcessor(Processor):
    def __init__(self, loop: ProcessLoop) -> None:
        self._loop = loop

    def get_cpu_seconds(self) -> float:
        return self._loop.cpu_seconds

    def get_runnable_seconds(self) -> float:
        return self.get_cpu_seconds()

    async def measure_core_count(
        self, thread_count: int, cpu_seconds: float, timeout_seconds: float
    ) -> float:
        await asyncio.sleep(min(timeout_seconds, cpu_seconds / self._loop.core_fraction))
        return thread_count * self._loop.core_fraction


class NoTrafficCounters(TrafficCounters):
    """The counters of the real machine would make a run irreproducible."""

    def count_link_bytes(self, is_inbound: bool) -> dict[str, int]:
        return {}

    def count_disk_bytes(self) -> dict[str, int]:
        return {}
