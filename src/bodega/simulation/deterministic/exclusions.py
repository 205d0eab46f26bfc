"""Members that exclude overlapping lists during a random scenario, and an operator who lifts some."""

import asyncio
import contextlib
import random

from bodega.client.exclusion import ExclusionReport, exclude_tags
from bodega.cluster.planning.plan import OPERATOR
from bodega.protocol.errors import ConflictError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.records.exclusion_messages import LiftExclusions, SetExclusionQuota
from bodega.protocol.records.exclusions import DEFAULT_EXCLUSION_QUOTA
from bodega.simulation.deterministic.cluster import SimulatedCluster
from bodega.simulation.deterministic.network import Endpoint
from bodega.simulation.deterministic.processes import ClientProfile, MemoryCorpus, SimulatedClient
from bodega.simulation.history.calls import Call
from bodega.transport.member_router import MemberRouter


class SimulatedExcluder(SimulatedClient):
    report: ExclusionReport | None = None  # It stays None if a lift interrupts the exclusion.

    async def run_main(self, endpoint: Endpoint, generator: random.Random) -> None:
        router = MemberRouter(self.create_runtime(endpoint, generator), self._credentials.topology)
        try:
            with contextlib.suppress(ConflictError):
                windows = MemoryCorpus(self.profile.texts).iter_tags()
                self.report = await exclude_tags(router, self._credentials.manifest, windows)
        finally:
            await router.close()


async def start_excluder(cluster: SimulatedCluster, texts: list[str]) -> SimulatedExcluder:
    number = cluster.random.randrange(2**20, 2**39)  # A restored run's excluders get other numbers.
    peer = Peer(Role.MEMBER, f"excluder-{number}", number)
    await cluster.router.call_leader(SetExclusionQuota(number, DEFAULT_EXCLUSION_QUOTA))
    excluder = SimulatedExcluder(
        cluster.network, peer, cluster.credentials, ClientProfile(texts), cluster.recording
    )
    cluster.excluders.append(excluder)
    excluder.start()
    return excluder


async def lift_exclusions(cluster: SimulatedCluster, excluder: SimulatedClient, generation: int = 0) -> None:
    request = LiftExclusions(excluder.peer.member_number, generation)
    cluster.recording.history.append(call := Call(OPERATOR.name, request, cluster.scheduler.now))
    await cluster.router.call_leader(request)
    call.set_outcome(cluster.scheduler.now, None)
    cluster.counters["exclusions lifted"] += 1


async def run_random_exclusions(cluster: SimulatedCluster, phase_seconds: float) -> None:
    generator = cluster.random
    texts = sorted({text for client in cluster.clients for text in client.profile.texts})
    candidates = generator.sample(texts, len(texts) // 2)

    async def run_member() -> None:
        await asyncio.sleep(generator.uniform(0, phase_seconds / 2))
        excluder = await start_excluder(cluster, generator.choices(candidates, k=len(candidates) // 2))
        if generator.random() < 0.3:
            await asyncio.sleep(generator.expovariate(5.0))
            excluder.kill()
            excluder.start()
        if generator.random() < 0.5:
            await asyncio.sleep(generator.uniform(0, phase_seconds / 3))
            await lift_exclusions(cluster, excluder)
            if generator.random() < 0.3:  # It excludes the same list in the next generation.
                excluder.kill()
                excluder.start()

    async with asyncio.TaskGroup() as tasks:
        for _ in range(generator.randint(1, 3)):
            tasks.create_task(run_member())
