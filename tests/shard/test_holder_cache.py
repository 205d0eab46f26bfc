"""A leader with a large index knows the holders of claimed tags before their expiry."""

import asyncio
import collections
import random

import numpy as np
import pytest

from bodega.index.tag_index import TagIndex
from bodega.protocol.shard_messages import TagState
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.shard import holder_cache, holder_notices
from tests.shard.shard_harness import run_scenario, wait_until
from tests.shard.test_freed_tags import encode_fingerprints, list_freed_tags, list_notified_members

SETTINGS = {"max_takeover_read_bytes": 0, "holder_read_interval_seconds": 0.002}


@pytest.fixture
def searched_counts(monkeypatch):
    """The number of tags of each search of a registrants index."""
    counts, find_registrants = [], TagIndex.find_registrants

    def count_tags(index, tags, is_selected, max_later_count):
        counts.append(int(is_selected.sum()))
        return find_registrants(index, tags, is_selected, max_later_count)

    monkeypatch.setattr(TagIndex, "find_registrants", count_tags)
    return counts


async def wait_until_read(harness, tag_count):
    await wait_until(lambda: harness.leader.get_metrics()["holder_cache_read_tags_total"] >= tag_count)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_expiry_needs_no_search_for_holders_from_before_or_after_the_grant(
    tmp_path, searched_counts, changes_leader
):
    async def scenario(harness):
        await harness.register_tags(2, range(4))
        await harness.claim_tags(session_id := await harness.open_session(), range(10))
        if changes_leader:
            await harness.change_leader()
        await wait_until_read(harness, 10)
        await harness.accept_update(session_id, (0, 1), (5, 6))
        await harness.register_tags(3, range(3, 12))
        searched_counts.clear()
        await harness.expire_session(session_id)
        for member_number, numbers in [
            (1, [1, 2, 3, 4, 6, 7, 8, 9]),
            (2, [1, 2, 3]),
            (3, [3, 4, 6, 7, 8, 9]),
        ]:
            assert await list_freed_tags(harness, 0, member_number) == (encode_fingerprints(numbers), 8)
        assert await list_notified_members(harness, [4]) == []
        assert searched_counts == []

    run_scenario(tmp_path, scenario, **SETTINGS)


def test_small_index_is_read_only_after_an_expiry(tmp_path, searched_counts):
    async def scenario(harness):
        await harness.register_tags(2, range(1000))
        await harness.claim_tags(await harness.open_session(), range(10))
        await harness.leader.save_checkpoint()
        await asyncio.sleep(0.05)
        assert searched_counts == []
        await harness.register_tags(2, range(1000, 6000))
        await harness.leader.save_checkpoint()
        await wait_until_read(harness, 10)
        assert searched_counts == [10]

    run_scenario(tmp_path, scenario, **SETTINGS | {"max_takeover_read_bytes": 20_000})


def test_registration_that_is_uncommitted_when_the_read_begins_is_included(tmp_path):
    async def scenario(harness):
        await harness.claim_tags(session_id := await harness.open_session(), [7])
        harness.leadership.is_paused = True
        registration = asyncio.create_task(harness.register_tags(2, [7]))
        await wait_until(lambda: harness.leadership.pending)
        cache = harness.leader._leader.holder_cache
        cache._is_needed = lambda: True
        await wait_until(lambda: cache._entries)
        await asyncio.sleep(0.05)
        harness.leadership.resume_commits()
        await registration
        await wait_until_read(harness, 1)
        await harness.expire_session(session_id)
        assert await list_notified_members(harness, [2, 3]) == [2]

    run_scenario(tmp_path, scenario, holder_read_interval_seconds=0.002)


def test_third_registrant_below_cluster_version_6_is_notified(tmp_path):
    async def scenario(harness):
        await harness.register_tags(1, [7])
        await harness.claim_tags(session_id := await harness.open_session(), [7])
        await wait_until_read(harness, 1)
        for member_number in (2, 3):
            await harness.register_tags(member_number, [7])
        await harness.expire_session(session_id)
        assert await list_notified_members(harness, [2, 3]) == [2, 3]

    run_scenario(tmp_path, scenario, cluster_version=CLUSTER_VERSION_5, **SETTINGS)


def test_new_leader_reads_freed_and_claimed_tags_in_one_pass(tmp_path, searched_counts, monkeypatch):
    monkeypatch.setattr(holder_notices, "_MAX_RANDOM_READ_COUNT", 0)

    async def scenario(harness):
        await harness.register_tags(2, range(20))
        first_id, second_id = await harness.open_session(), await harness.open_session(3)
        await harness.claim_tags(first_id, range(10))
        await harness.expire_session(first_id)
        await harness.claim_tags(second_id, range(8, 20))
        await harness.change_leader()
        await harness.expire_session(second_id)
        assert await list_freed_tags(harness) == (encode_fingerprints(range(20)), 22)
        assert searched_counts == [22]

    run_scenario(tmp_path, scenario, **SETTINGS | {"holder_read_interval_seconds": 3600.0})


def test_memory_is_bounded_and_a_small_expiry_still_finds_the_exact_holders(tmp_path, monkeypatch):
    monkeypatch.setattr(holder_cache, "compute_max_later_count", lambda tag_count: 3)

    async def scenario(harness):
        await harness.claim_tags(session_id := await harness.open_session(), range(300))
        await wait_until_read(harness, 300)
        cache = harness.leader._leader.holder_cache
        for member_number in [*range(2, 30), *[2] * 30]:
            await harness.register_tags(member_number, range(300))
        await wait_until(lambda: cache.memory_bytes <= 300 * 8 * 2 * 4 + 2048)
        await harness.expire_session(session_id)
        assert await list_notified_members(harness, [2, 15, 29, 30]) == [2, 15, 29]
        assert cache.memory_bytes == 0

    run_scenario(tmp_path, scenario, **SETTINGS)


@pytest.mark.parametrize("seed", range(6))
def test_random_history_notifies_exactly_the_registrants_and_maybe_the_claimer(tmp_path, seed, monkeypatch):
    monkeypatch.setattr(holder_cache, "_MIN_COMPACTED_BYTES", 0)
    monkeypatch.setattr(holder_cache, "_MAX_READ_TAG_COUNT", 20)
    monkeypatch.setattr(holder_notices, "_MAX_BATCH_TAG_COUNT", 7)
    monkeypatch.setattr(holder_notices, "_SEARCH_INTERVAL_SECONDS", 0.0)
    generator, members = random.Random(seed), range(1, 6)

    def decode_fingerprints(data):
        return set(np.frombuffer(data, "<u4").tolist())

    async def scenario(harness):
        registered, position = collections.defaultdict(set), 0
        session_ids = {member: await harness.open_session(member) for member in members}
        open_numbers = {member: {} for member in members}  # By offset.
        for _ in range(150):
            member, numbers = generator.choice(members), generator.sample(range(600), 25)
            action = generator.choices(["register", "claim", "accept", "expire", "elect"], [8, 6, 3, 2, 1])[0]
            if action == "register":
                await harness.register_tags(member, numbers)
                registered[member].update(numbers)
            elif action == "claim":
                result = await harness.claim_tags(session_ids[member], numbers)
                won = [n for n, state in zip(numbers, result.states, strict=True) if state == TagState.WON]
                open_numbers[member].update(zip(result.offsets, won, strict=True))
            elif action == "accept" and open_numbers[member]:
                for offset in {generator.choice(list(open_numbers[member])), min(open_numbers[member])}:
                    await harness.accept_update(session_ids[member], (offset, offset + 1))
                    del open_numbers[member][offset]
            elif action == "expire":
                await harness.expire_session(session_ids[member])
                freed, open_numbers[member] = set(open_numbers[member].values()), {}
                for other in members:
                    data, next_position = await list_freed_tags(harness, position, other)
                    expected = decode_fingerprints(encode_fingerprints(freed & registered[other]))
                    allowed = decode_fingerprints(encode_fingerprints(freed)) if other == member else expected
                    assert expected <= decode_fingerprints(data) <= allowed
                session_ids[member], position = await harness.open_session(member), next_position
            elif action == "elect":
                await harness.change_leader()
            await asyncio.sleep(0.001)
        assert sum(replica.get_metrics()["holder_cache_read_tags_total"] for replica in harness.replicas)

    run_scenario(tmp_path, scenario, **SETTINGS)
