"""The registrants of a tag, in a reference model and in an index that flushes and merges at random."""

import asyncio
import collections

import msgspec
import numpy as np
import pytest

from bodega.index.registrant_values import LATER_FLAG, MAX_LATER_COUNT, SEVERAL_VALUE, SHARED_VALUE
from bodega.index.resources import CacheLimits
from bodega.index.tag_index import IndexKind
from bodega.protocol.errors import CorruptionError
from tests.index.index_harness import SMALL_SETTINGS, open_index, overwrite_bytes

TAG_COUNT = 3000
TAGS = np.random.default_rng(0).integers(2**64, size=(TAG_COUNT, 2), dtype=np.uint64)


async def find_registrants(index, max_later_count=1024):
    pairs = await index.find_registrants(TAGS, np.ones(TAG_COUNT, np.bool_), max_later_count)
    assert (pairs[1:] > pairs[:-1]).all()
    registrants = collections.defaultdict(set)
    for pair in pairs.tolist():
        registrants[pair % 2**32].add(pair >> 32)
    return registrants


@pytest.mark.parametrize(("seed", "has_filters"), [(1, True), (2, False)])
def test_search_and_digest_match_a_model_whenever_runs_are_written(tmp_path, seed, has_filters):
    async def run_scenario():
        generator, model = np.random.default_rng(seed), collections.defaultdict(set)
        index = await open_index(tmp_path / "flushed", IndexKind.REGISTRANTS)
        unflushed = await open_index(tmp_path / "unflushed", IndexKind.REGISTRANTS)
        if not has_filters:
            index.limit_caches(CacheLimits())
        for step in range(1200):
            value = int(generator.integers(1, 600)) | (LATER_FLAG if step % 8 else 0)
            is_later = value >= LATER_FLAG
            numbers = TAG_COUNT ** generator.random(20) if is_later else generator.integers(9, TAG_COUNT, 20)
            for number in (numbers := numbers.astype(int)).tolist():
                model[number].add(value)
            for target in (index, unflushed):
                target.add_tags(TAGS[numbers], value)
            if generator.random() < 0.03:
                await index.flush_memtable()
                while generator.random() < 0.9 and await index._store.advance_merges():
                    pass
        assert await index.compute_digest() == await unflushed.compute_digest()
        found, lookups = await find_registrants(index), (await index.lookup_values(TAGS)).tolist()
        assert set(found) == set(model)
        kinds = set()
        for number, values in model.items():
            later_count = sum(value >= LATER_FLAG for value in values)
            expected = {value % LATER_FLAG for value in values}
            if len(values) - later_count > 1:
                kinds.add("two first registrants")
                assert found[number] == {SHARED_VALUE}
                assert lookups[number] in (SHARED_VALUE, SEVERAL_VALUE)
            elif later_count > MAX_LATER_COUNT:  # It becomes unknown once one run has all of its entries.
                kinds.add("too many")
                assert found[number] in ({SHARED_VALUE}, expected)
            else:
                assert found[number] == expected
                assert lookups[number] == (SEVERAL_VALUE if later_count else min(values))
        assert len(kinds) == 2
        await asyncio.gather(index.close(), unflushed.close())

    asyncio.run(run_scenario())


@pytest.mark.parametrize("later_count", [MAX_LATER_COUNT, MAX_LATER_COUNT + 1])
def test_run_keeps_a_bounded_number_of_registrants_and_each_once(tmp_path, later_count):
    async def run_scenario():
        index = await open_index(tmp_path, IndexKind.REGISTRANTS)
        index.add_tags(TAGS[:2], 999)
        for value in [*range(1, later_count + 1)] * 2:
            index.add_tags(TAGS[:1], LATER_FLAG | value)
        await index.flush_memtable()
        expected = {999, *range(1, later_count + 1)} if later_count == MAX_LATER_COUNT else {SHARED_VALUE}
        assert index.tag_count == len(expected) + 1
        assert await find_registrants(index) == {0: expected, 1: {999}}
        assert await find_registrants(index, max_later_count=16) == {0: {SHARED_VALUE}, 1: {999}}
        await index.close()

    asyncio.run(run_scenario())


def test_search_detects_a_damaged_bucket(tmp_path):
    async def run_scenario():
        settings = msgspec.structs.replace(SMALL_SETTINGS, scrub_interval_seconds=1000)
        index = await open_index(tmp_path, IndexKind.REGISTRANTS, settings=settings)
        index.add_tags(TAGS, 1)
        await index.flush_memtable()
        overwrite_bytes(index.runs[0].path, index.runs[0].size_bytes - 5000, b"damage")
        with pytest.raises(CorruptionError):
            await find_registrants(index)
        await index.close()

    asyncio.run(run_scenario())
