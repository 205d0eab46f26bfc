"""Measures claims on nine servers in three zones, one of which is slow."""

import asyncio
import dataclasses
import itertools

import numpy as np

from bodega.client.session import Session
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import run_scenario
from bodega.simulation.deterministic.slowdowns import SLOWDOWNS, sum_terms
from tests.simulation.scripting import ScriptedMember, count_lost_leases, start_servers
from tests.simulation.test_gateway_scenarios import use_gateway

SHAPE = ClusterShape(node_count=9, shard_count=9, zone_count=3, lease_seconds=30.0, settings={})
CALLBACK_SECONDS = 0.0005  # It keeps a registry about 15% busy.
CLAIM_INTERVAL_SECONDS = 0.1  # Of each member.
VICTIMS = ["ledger", "shard"]  # The leader of that group. Each also follows other groups.


async def kill_node(cluster, node):
    try:
        for server in cluster.get_node_servers(node):
            server.kill(loses_power=True)
        await asyncio.Event().wait()
    finally:
        for server in cluster.get_node_servers(node):
            server.start()


FAULTS = {"none": lambda cluster, node: asyncio.Event().wait(), "dead": kill_node, **SLOWDOWNS}


@dataclasses.dataclass
class ClaimMeasurement:
    samples: list[tuple[float, float]]  # The start of each claim after that of the fault, and its duration.
    election_count: int = 0
    lost_lease_count: int = 0
    led_group_count: int = 0  # Of the victim, at the end.

    def list_latencies(self, start_seconds, end_seconds=np.inf):
        return np.array([seconds for time, seconds in self.samples if start_seconds <= time < end_seconds])


async def claim_repeatedly(cluster, node, samples, is_running):
    """Claims start at a fixed rate, so that a stall counts once for each claim that it delays."""
    member = ScriptedMember(cluster)
    use_gateway(member, node)

    async def time_claim(number):
        tags, start_time = compute_simulated_tags([f"{member.name}-{number}"]), cluster.scheduler.now
        await session.claim(int(compute_shards(tags, cluster.shape.shard_count)[0]), tags)
        samples.append((start_time, cluster.scheduler.now - start_time))

    test_tag = cluster.credentials.manifest.tags.test_tag
    async with (
        Session(member.router, test_tag, is_waiting=lambda: True) as session,
        asyncio.TaskGroup() as tasks,
    ):
        for number in itertools.takewhile(lambda _: is_running(), itertools.count()):
            tasks.create_task(time_claim(number))
            await asyncio.sleep(cluster.random.uniform(0, 2 * CLAIM_INTERVAL_SECONDS))
    await member.router.close()


def measure_claims(inject_fault, victim, seconds, period_seconds=None, loses_site=False, seed=0, shape=SHAPE):
    result = ClaimMeasurement([])

    async def run_in_cluster(cluster):
        cluster.scheduler.callback_seconds = CALLBACK_SECONDS
        await start_servers(cluster)
        replicas, samples, is_running = cluster.router.topology.replicas, [], True
        await cluster.wait_until(
            lambda: all(
                cluster.find_leader(g) is cluster.servers[voters[0]] for g, voters in replicas.items()
            )
        )
        ledger_node = cluster.find_leader(LEDGER_GROUP).peer.name
        leader_nodes = (cluster.find_leader(group).peer.name for group in replicas)
        node = ledger_node if victim == "ledger" else next(n for n in leader_nodes if n != ledger_node)
        load = asyncio.gather(
            *(claim_repeatedly(cluster, n, samples, lambda: is_running) for n in cluster.nodes)
        )
        if loses_site:
            for lost_node in cluster.nodes[(cluster.nodes.index(node) + 1) % 3 :: 3]:
                for server in cluster.get_node_servers(lost_node):
                    server.kill(loses_power=True)
        await asyncio.sleep(8 if loses_site else 3)
        start_time, term_sum = cluster.scheduler.now, sum_terms(cluster)
        while (remaining_seconds := start_time + seconds - cluster.scheduler.now) > 0:
            fault = asyncio.ensure_future(inject_fault(cluster, node))
            await asyncio.sleep(min(period_seconds or seconds, remaining_seconds))
            leaders = filter(None, map(cluster.find_leader, replicas))
            result.led_group_count = sum(leader.peer.name == node for leader in leaders)
            fault.cancel()
            await asyncio.sleep(min(period_seconds or 0, start_time + seconds - cluster.scheduler.now))
        result.election_count, is_running = sum_terms(cluster) - term_sum, False
        await load
        result.lost_lease_count = await count_lost_leases(cluster)
        result.samples = [(time - start_time, duration) for time, duration in samples]

    failures = run_scenario(run_in_cluster, seed, shape).failures
    assert not failures, failures[0]
    return result
