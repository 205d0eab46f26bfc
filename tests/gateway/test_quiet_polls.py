"""A large cluster's gateways poll most registries rarely, and still notice failures and expiries in time."""

import asyncio
import collections

import numpy as np
import pytest

from bodega.bench.workload import compute_tags
from bodega.gateway import polls
from bodega.protocol.gateway_messages import QUIET_POLL_SECONDS, WatchGroups, WatchRecords
from bodega.protocol.ledger_messages import CloseSession
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, parse_shard_group
from bodega.shard import claim_outcomes
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import ScriptedMember, start_servers
from tests.simulation.test_gateway_scenarios import use_gateway
from tests.simulation.test_gray_failures import pause_server

SHAPE = ClusterShape(node_count=9, shard_count=9, zone_count=3, lease_seconds=30.0, settings={})


class ObservedGateway:
    def __init__(self, cluster):
        self.node = cluster.nodes[0]
        self.router = cluster.servers[f"{self.node}-gateway"].server.context.router
        self.poll_counts = collections.Counter()  # By process name.
        self.checked_claim_ids = set()
        self._start_call, self.router.start_call = self.router.start_call, self._record_call

    def _record_call(self, name, request, *arguments, **options):
        if isinstance(request, WatchGroups):
            self.poll_counts[name] += 1
            self.checked_claim_ids.update(*(cursor.claim_ids for cursor in request.cursors.values()))
        return self._start_call(name, request, *arguments, **options)

    async def find_quiet_registry(self):
        """Return one on another node whose poll has just started."""
        self.poll_counts.clear()
        await asyncio.sleep(QUIET_POLL_SECONDS)
        processes = self.router.topology.processes
        name = next(
            n for n, count in self.poll_counts.items() if count == 1 and processes[n].node != self.node
        )
        while self.poll_counts[name] == 1:
            await asyncio.sleep(0.05)
        return processes[name]


def check_scenario(monkeypatch, scenario):
    async def run_in_cluster(cluster):
        await start_servers(cluster)
        replicas = cluster.router.topology.replicas
        await cluster.wait_until(
            lambda: all(cluster.find_leader(g) is cluster.servers[v[0]] for g, v in replicas.items())
        )
        await asyncio.sleep(1)
        await scenario(cluster, ObservedGateway(cluster))

    monkeypatch.setattr(polls, "_MAX_PROMPT_REGISTRY_COUNT", 0)
    failures = run_scenario(run_in_cluster, 0, SHAPE).failures
    assert not failures, failures[0]


def test_only_sentinels_are_polled_often_until_a_member_watches_a_claim(monkeypatch):
    async def scenario(cluster, gateway):
        registry = await gateway.find_quiet_registry()
        topology = cluster.router.topology
        sentinels = {name for name, count in gateway.poll_counts.items() if count >= QUIET_POLL_SECONDS}
        assert gateway.poll_counts.keys() == set(topology.get_process_names(ProcessRole.REGISTRY))
        assert sentinels >= set(topology.replicas[LEDGER_GROUP])
        assert len(sentinels) <= len(topology.replicas[LEDGER_GROUP]) + SHAPE.zone_count, gateway.poll_counts

        group = next(group for group, voters in topology.replicas.items() if voters[0] == registry.name)
        use_gateway(member := ScriptedMember(cluster), gateway.node)
        claims = [(parse_shard_group(group), np.array([7], "<u8").tobytes())]
        request = WatchRecords(1, claims, False, b"", 0.0)
        await member.router.call_gateway(request)
        await asyncio.sleep(1)
        assert gateway.checked_claim_ids == {7}
        await member.router.close()

    check_scenario(monkeypatch, scenario)


@pytest.mark.parametrize("claim_count", [1, 5], ids=["streamed", "over the stream limit"])
def test_expiry_ends_a_quiet_poll_at_once(monkeypatch, claim_count):
    async def scenario(cluster, gateway):
        registry = await gateway.find_quiet_registry()
        replicas = cluster.router.topology.replicas
        shard = parse_shard_group(next(g for g, voters in replicas.items() if voters[0] == registry.name))
        tags = compute_tags(np.arange(200, dtype=np.uint64), SHAPE.shard_count)
        tags = tags[compute_shards(tags, SHAPE.shard_count) == shard][:claim_count]
        holder, waiter = [await ScriptedMember(cluster).open_session() for _ in range(2)]
        for tag in tags:
            await holder.router.call_leader(ClaimTags(shard, holder.session_id, tag.tobytes()))
        result = await waiter.router.call_leader(ClaimTags(shard, waiter.session_id, tags.tobytes()))
        use_gateway(waiter, gateway.node)
        request = WatchRecords(1, [(shard, result.claim_ids)], False, b"", 20.0, claims_shares=True)
        poll = asyncio.create_task(waiter.router.call_gateway(request))
        await asyncio.sleep(2)  # The gateway checks the new claim ids, and its polls become quiet again.
        poll_count = gateway.poll_counts[registry.name]
        await cluster.wait_until(lambda: gateway.poll_counts[registry.name] > poll_count)

        close_time = cluster.scheduler.now
        await holder.router.call_leader(CloseSession(holder.session_id))
        assert len((await poll).ended_claim_ids[shard]) == claim_count
        assert cluster.scheduler.now - close_time < 2
        for member in (holder, waiter):
            await member.router.close()

    monkeypatch.setattr(claim_outcomes, "_MAX_STREAMED_CLAIMS", 4)
    check_scenario(monkeypatch, scenario)


@pytest.mark.parametrize(("pauses_zone", "max_seconds"), [(True, 1.5), (False, 3.0)])
def test_silent_registry_fails_long_before_its_quiet_poll_ends(monkeypatch, pauses_zone, max_seconds):
    async def scenario(cluster, gateway):
        registry = await gateway.find_quiet_registry()
        processes = cluster.router.topology.processes.values()
        nodes = {p.node for p in processes if p.zone == registry.zone} if pauses_zone else {registry.node}
        for node in sorted(nodes - {gateway.node}):
            pause_server(cluster, node)
        await asyncio.sleep(max_seconds)
        assert gateway.router.health.has_failed(registry.name)
        cluster.clear_faults()

    check_scenario(monkeypatch, scenario)
