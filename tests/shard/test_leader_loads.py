"""A process that starts to lead many shards bounds the tags that it loads at once."""

import asyncio
import threading
from unittest import mock

import pytest

from bodega.index.run_file import ResidentFilter
from bodega.runtime.tasks import cancel_tasks
from bodega.shard.claim_table import ClaimTable
from tests.shard.shard_harness import ScriptedLeadership, run_ready_tasks, run_scenario, wait_until

SHARD_TAG_COUNT, LEADER_COUNT = 100, 5


@pytest.mark.parametrize(("max_tag_count", "expected_count"), [(50, 1), (250, 2), (1000, LEADER_COUNT)])
def test_only_small_shards_load_together_and_a_lost_term_admits_the_next(
    tmp_path, monkeypatch, max_tag_count, expected_count
):
    async def scenario(harness):
        async def restore_when_allowed(table):
            started_tables.append(table)
            await may_restore.wait()
            await restore_claims(table)

        await harness.claim_tags(await harness.open_session(), range(SHARD_TAG_COUNT))
        harness.subscription = mock.MagicMock()  # A real one takes only one feed of shard 0.
        replicas = [await harness.open_replica(f"replica-{index}") for index in range(LEADER_COUNT)]
        started_tables, may_restore, restore_claims = [], asyncio.Event(), ClaimTable.restore_claims
        monkeypatch.setattr(ClaimTable, "restore_claims", restore_when_allowed)
        harness.context.leader_loads.capacity = max_tag_count
        terms = [asyncio.create_task(replica.run_leader(ScriptedLeadership(harness))) for replica in replicas]
        try:
            await run_ready_tasks()
            assert len(started_tables) == expected_count
            await cancel_tasks([terms[0], terms[-1]])
            may_restore.set()
            await wait_until(lambda: all(replica._leader.is_ready for replica in replicas[1:-1]))
            assert harness.context.leader_loads.running_cost == 0
        finally:
            await cancel_tasks(terms)
            for replica in replicas:
                await replica.close()

    run_scenario(tmp_path, scenario)


def test_hung_filter_read_of_one_shard_delays_no_other_load(tmp_path, monkeypatch):
    async def scenario(harness):
        def load_when_allowed(resident, byte_count):
            may_read.wait()
            return load_lines(resident, byte_count)

        await harness.register_tags(1, range(SHARD_TAG_COUNT))
        await harness.claim_tags(await harness.open_session(), range(SHARD_TAG_COUNT))
        harness.subscription = mock.MagicMock()
        replicas = [await harness.open_replica(name) for name in ("hung", "healthy")]
        await replicas[0]._storage.save_checkpoint()  # Only this replica has a filter to read.
        may_read, load_lines = threading.Event(), ResidentFilter.load_lines
        monkeypatch.setattr(ResidentFilter, "load_lines", load_when_allowed)
        harness.context.leader_loads.capacity = SHARD_TAG_COUNT
        terms = [asyncio.create_task(replica.run_leader(ScriptedLeadership(harness))) for replica in replicas]
        try:
            await run_ready_tasks()
            hung_leader, healthy_leader = (replica._leader for replica in replicas)
            assert await healthy_leader._progress_signal.wait_until(lambda: healthy_leader.is_ready, 20)
            assert not hung_leader.is_ready
            may_read.set()
            await hung_leader.wait_until_ready()
        finally:
            may_read.set()
            await cancel_tasks(terms)
            for replica in replicas:
                await replica.close()

    run_scenario(tmp_path, scenario)
