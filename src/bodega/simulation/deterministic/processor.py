"""What the trials of a simulated server process learn of its machine, which has a core for each thread."""

import asyncio

from bodega.runtime.processor import Processor
from bodega.runtime.traffic import TrafficCounters
from bodega.simulation.deterministic.network import Endpoint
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


class SimulatedTrafficCounters(TrafficCounters):
    """Only a rate-limited link counts its bytes. Other traffic takes nothing from an unlimited one."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint

    def count_link_bytes(self, is_inbound: bool) -> dict[str, int]:
        link = self._endpoint.network.shared_links.get((self._endpoint.peer.name, not is_inbound))
        return {"link": link.byte_count if link else 0}

    def count_disk_bytes(self) -> dict[str, int]:
        return {}
