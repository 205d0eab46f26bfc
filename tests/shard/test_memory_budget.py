"""How a process divides its memory among its shard replicas."""

import asyncio

import numpy as np
import pytest

from bodega.index.tag_index import IndexSettings
from bodega.protocol.topology import format_shard_group
from bodega.shard.memory_budget import MemoryBudget, ReplicaMemory, ReplicaRole
from bodega.shard.settings import ShardSettings
from bodega.shard.storage import ShardStorage
from tests.index.index_harness import UnsyncedDisk
from tests.index.tag_samples import generate_tags
from tests.shard.shard_harness import run_scenario
from tests.virtual_time import run_in_virtual_time

TAGS = generate_tags("uniform", 100_000, np.random.default_rng(0))
FILTER_BYTES = 20_160  # Of a run of 10,000 tags.
ROLES = [ReplicaRole.LEADER, ReplicaRole.SUCCESSOR, ReplicaRole.FOLLOWER]


async def open_storage(directory):
    return await ShardStorage.open(directory, UnsyncedDisk(), ShardSettings(), IndexSettings(), 1)


async def create_budget(directory, byte_count, roles):
    budget = MemoryBudget(byte_count)
    for number, role in enumerate(roles):
        storage = await open_storage(directory / str(number))
        for index in (storage.done, storage.registrants):
            await index.preload_tags([TAGS[:10_000]], 1)
        budget.replicas.append(ReplicaMemory(storage, lambda role=role: role))
    budget.divide_memory()
    return budget


def list_resident_filters(budget):
    """Return for each replica whether it has the filters of its done tags and of its registrants."""
    return [
        tuple(
            int(index.get_metrics()["filter_bytes"] > 0) for index in (r.storage.done, r.storage.registrants)
        )
        for r in budget.replicas
    ]


@pytest.mark.parametrize(
    ("filter_count", "expected"),
    [
        (0.5, [(0, 0), (0, 0), (0, 0)]),
        (1.5, [(1, 0), (0, 0), (0, 0)]),
        (2.5, [(1, 1), (0, 0), (0, 0)]),
        (3.5, [(1, 1), (1, 0), (0, 0)]),
        (4.5, [(1, 1), (1, 1), (0, 0)]),
        (100, [(1, 1), (1, 1), (0, 0)]),
    ],
)
def test_caches_are_granted_in_order(tmp_path, caplog, filter_count, expected):
    async def check_grants():
        budget = await create_budget(tmp_path, int(filter_count * FILTER_BYTES * 4 / 3), ROLES)
        assert list_resident_filters(budget) == expected
        caches_buckets = [replica.storage.done.cache_limits.caches_buckets for replica in budget.replicas]
        assert caches_buckets == [filter_count == 100, filter_count == 100, False]
        missing_bytes = [replica.count_missing_filter_bytes() for replica in budget.replicas]
        assert missing_bytes == [FILTER_BYTES * expected[0].count(0), 0, 0]
        assert ("shard.memory_bytes" in caplog.text) == (filter_count < 2)

    asyncio.run(check_grants())


def test_open_claims_displace_only_optional_caches_which_return_with_a_margin(tmp_path):
    async def check_grants():
        budget = await create_budget(tmp_path, 6 * FILTER_BYTES, ROLES)
        for open_tag_count, expected in [(100, (1, 1)), (10**6, (0, 0)), (100, (1, 0)), (0, (1, 1))]:
            budget.replicas[0].storage.state.open_tag_count = open_tag_count
            budget.divide_memory()
            assert list_resident_filters(budget)[:2] == [(1, 1), expected]

    asyncio.run(check_grants())


@pytest.mark.parametrize(("shard_count", "is_due"), [(1, False), (8, True)])
def test_replicas_share_the_write_buffers(tmp_path, shard_count, is_due):
    async def check_threshold():
        storage = (await create_budget(tmp_path, 2**28, ROLES * shard_count)).replicas[-1].storage
        storage.registrants.add_tags(TAGS, 1)
        assert storage.is_checkpoint_due(0) == is_due

    asyncio.run(check_threshold())


def test_inputs_of_a_merge_are_deleted_although_the_shard_grows_slowly(tmp_path):
    async def check_deletion():
        storage = await open_storage(tmp_path)
        for tags in np.split(TAGS[:800], 8):
            await storage.done.preload_tags([tags], 1)
        while await storage.done._store.advance_merges():
            pass
        for second in range(62):
            storage.done.add_tags(TAGS[1000 + second :][:1], 2)
            if storage.is_checkpoint_due(0):
                await storage.save_checkpoint()
            await asyncio.sleep(1)
        assert len(list(tmp_path.glob("*.run"))) == 2

    run_in_virtual_time(check_deletion())


@pytest.mark.parametrize("rank", [0, 1, 2])
def test_deposed_leader_keeps_its_filters_only_if_it_is_next_to_lead(tmp_path, rank):
    async def scenario(harness):
        harness.ledger.topology.replicas[format_shard_group(0)] = [*["other"] * rank, "registry"]
        await harness.register_tags(1, range(100))
        await harness.leader.save_checkpoint()
        await harness.change_leader()
        assert (harness.replicas[1].get_metrics()["registrants_index_filter_bytes"] > 0) == (rank < 2)

    run_scenario(tmp_path, scenario)
