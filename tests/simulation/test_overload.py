"""A mass join on servers that pay CPU time for each frame and byte that they receive."""

import asyncio
import contextlib
from unittest import mock

import numpy as np

from bodega.protocol import limits
from bodega.protocol.shard_messages import RegisterTags, Sharing
from bodega.runtime import scheduler
from bodega.runtime.environment import Runtime
from bodega.runtime.tasks import cancel_tasks
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.network import Endpoint
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario
from bodega.transport import channel, credits
from bodega.transport.member_router import MemberRouter
from bodega.transport.retry_budget import RetryBudget
from tests.simulation.scripting import ScriptedMember, count_lost_leases, create_texts, start_servers

JOINER_COUNT = 64
CALLS_PER_JOINER = 8
TAG_COUNT = 2048
# One byte stands for this many, in its cost and in the servers' limits. A process then receives 2.6 MB per
# second, so the 17 MB in flight would occupy it for longer than a lease.
BYTE_SCALE = 64
FRAME_SECONDS, BYTE_SECONDS = 1e-4, 6e-9 * BYTE_SCALE
SCALED_LIMITS = {
    credits: ["_BUFFER_BYTES", "_RUNNING_BYTES", "REQUEST_COST_BYTES"],
    scheduler: ["_BYTES_PER_ITERATION", "_MIN_BYTES_PER_SECOND", "_INITIAL_BYTES_PER_SECOND"],
}
JOIN_SECONDS = 40
FREED_TEXTS = create_texts("freed", 20)


async def register_forever(router, generator, counts):
    while True:
        request = RegisterTags(0, generator.bytes(16 * TAG_COUNT))
        result = await router.call_leader(request, slack_seconds=5.0)
        assert result.sharing == bytes([Sharing.UNIQUE]) * TAG_COUNT
        counts[router] += 1


def sum_terms(cluster):
    registries = [server.server.registry for server in cluster.servers.values() if server.server.registry]
    return sum(status.term for registry in registries for status in registry.host.get_status().values())


async def join_during_takeover(cluster):
    """The history's checker verifies P4 for the survivor, which has not asked for the freed records."""
    await start_servers(cluster)
    await asyncio.sleep(5)
    holder = await ScriptedMember(cluster).open_session()
    async with holder.keep_renewing():
        await holder.register_texts(FREED_TEXTS)
        await holder.claim_texts(FREED_TEXTS)
        survivor = cluster.add_client(
            ClientProfile(create_texts("own", 200) + FREED_TEXTS, delay_seconds_per_record=0.25)
        )
        cluster.network.bytes_per_second[survivor.name] = 1e6 / 8
        survivor.start()
        await asyncio.sleep(3)
    for server in cluster.servers.values():
        server.endpoint.loop.frame_seconds, server.endpoint.loop.byte_seconds = FRAME_SECONDS, BYTE_SECONDS
    term_sum, generator = sum_terms(cluster), np.random.default_rng(cluster.random.getrandbits(64))
    endpoints = [
        Endpoint(cluster.network, cluster.loop, cluster.create_member()) for _ in range(JOINER_COUNT)
    ]
    counts = {
        MemberRouter(Runtime(e, None, cluster.random), cluster.credentials.topology): 0 for e in endpoints
    }
    async with asyncio.TaskGroup() as tasks:
        calls = [
            tasks.create_task(register_forever(r, generator, counts)) for r in CALLS_PER_JOINER * [*counts]
        ]
        await asyncio.sleep(JOIN_SECONDS)
        await cancel_tasks(calls)
    await asyncio.gather(*(router.close() for router in counts))

    assert await count_lost_leases(cluster) == 1, "a healthy member has lost its lease"
    assert sum_terms(cluster) == term_sum, "the load has caused an election"
    assert not any(s.server.get_status().metrics["overload_refusals_total"] for s in cluster.servers.values())
    assert sum(counts.values()) > 0.3 * JOIN_SECONDS / (16 * TAG_COUNT * BYTE_SECONDS)
    assert min(counts.values()) > 0.5 * sum(counts.values()) / JOINER_COUNT


def list_failures(seed):
    with contextlib.ExitStack() as patches:
        for module, names in SCALED_LIMITS.items():
            patches.enter_context(
                mock.patch.multiple(module, **{n: getattr(module, n) // BYTE_SCALE for n in names})
            )
        return run_scenario(join_during_takeover, seed, ClusterShape(shard_count=1, settings={})).failures


def test_mass_join_costs_only_time():
    assert list_failures(seed=0) == []


def disable_credits(monkeypatch):
    monkeypatch.setattr(limits, "MAX_UNCREDITED_BYTES", 2**30)
    monkeypatch.setattr(channel, "_MAX_UNCREDITED_BYTES_WITH_SLACK", 2**30)


def test_mass_join_causes_elections_without_credits(monkeypatch):
    disable_credits(monkeypatch)
    assert any("has caused an election" in failure for failure in list_failures(seed=0))


def test_mass_join_collapses_without_credits_and_retry_budget(monkeypatch):
    disable_credits(monkeypatch)
    monkeypatch.setattr(RetryBudget, "compute_max_delay", lambda *_: 0.0)
    assert any("has lost its lease" in failure for failure in list_failures(seed=0))
