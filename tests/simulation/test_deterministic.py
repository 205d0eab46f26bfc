"""The production servers and clients under fixed and random faults, on virtual time."""

import asyncio

import pytest

from bodega.protocol.shard_messages import ClaimTags
from bodega.shard.leader import ShardLeader
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.faults import run_random_scenario
from bodega.simulation.deterministic.runner import run_scenario, run_seed
from tests.client.simulated import create_texts, simulate
from tests.simulation.scenarios import SCENARIOS


@pytest.mark.parametrize("name", SCENARIOS)
def test_fixed_scenario(name):
    scenario, shape = SCENARIOS[name]
    assert run_scenario(scenario, 0, shape).failures == []


@pytest.mark.parametrize("seed", range(14))  # The last two have passages.
def test_random_faults(seed):
    result = run_seed(seed)
    assert result.failures == []
    assert result.report.tag_operation_count > 0


def test_seed_determines_the_run():
    assert run_seed(20) == run_seed(20)


def test_random_scenario_clears_faults_that_block_its_exclusions():
    async def drop_all_frames(cluster):
        cluster.loop.call_soon(setattr, cluster.network, "filter_frame", lambda *_: False)
        await run_random_scenario(cluster)
        assert cluster.excluders

    assert run_scenario(drop_all_frames, 1, ClusterShape(has_exclusions=True)).failures == []


def test_the_history_explains_a_duplicated_claim_that_wins_after_a_lift():
    assert run_seed(5_163_473).failures == []


@simulate(node_count=1, shard_count=1)
async def test_the_history_has_every_claim_that_a_shard_executes(harness, monkeypatch):
    executed_requests, claim_tags = [], ShardLeader.claim_tags

    async def record_claim(leader, peer, request):
        executed_requests.append(request)
        return await claim_tags(leader, peer, request)

    monkeypatch.setattr(ShardLeader, "claim_tags", record_claim)
    harness.cluster.network.conditions.duplicate_probability = 1.0
    async with harness.create_client(create_texts(10)) as client:
        await anext(client.iter_tasks(10))
        await asyncio.sleep(2 * harness.cluster.network.conditions.max_reorder_seconds)
    sent_count, copy_count = (
        len(harness.list_requests(client, ClaimTags)),
        len(harness.cluster.recording.history),
    )
    assert sent_count < len(executed_requests) <= sent_count + copy_count
