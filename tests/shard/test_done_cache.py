"""The cache of done tags answers like the index, and spares it the popular tags."""

import numpy as np
import pytest

from bodega.index.kernel import view_read_only
from bodega.shard.done_cache import DoneCache
from tests.raft.test_host import run_async


class FakeIndex:
    """The sum of a tag's words modulo 3 makes it absent, done or unread."""

    probed_count = 0

    async def probe_values(self, tags):
        self.probed_count += len(tags)
        remainders = tags.sum(axis=1) % 3
        return 7 * (remainders == 1).astype(np.uint64), np.flatnonzero(remainders == 2)


def create_done_tags(start, stop):
    words = 3 * np.arange(start, stop, dtype=np.uint64)
    return view_read_only(np.column_stack([words, words + 1]))


@pytest.mark.parametrize("max_byte_count", [0, 1000, 200_000])
@run_async
async def test_answers_equal_those_of_the_index(max_byte_count):
    index, generator = FakeIndex(), np.random.default_rng(0)
    cache = DoneCache(index, 1, max_byte_count)
    for word_bound in [3, 30, 300] * 40:  # Tags share words, repeat in a batch, and include the tag of zeros.
        tags = view_read_only(generator.integers(0, word_bound, (generator.integers(1000), 2), np.uint64))
        values, unread_indexes = await cache.probe_values(tags)
        expected_values, expected_indexes = await index.probe_values(tags)
        assert np.array_equal(values != 0, expected_values != 0)
        assert np.array_equal(unread_indexes, expected_indexes)
    assert abs(cache.memory_bytes - max_byte_count) <= 64


@pytest.mark.parametrize("max_byte_count", [2**16, 2**20])
@run_async
async def test_popular_tags_survive_growth_and_a_scan(max_byte_count):
    index, popular_tags = FakeIndex(), create_done_tags(0, 100)
    cache = DoneCache(index, 1, max_byte_count)
    await cache.probe_values(popular_tags)
    assert cache.memory_bytes == 2**16
    for start in range(1000, 100_000, 1000):
        await cache.probe_values(create_done_tags(start, start + 1000))
    index.probed_count = 0
    values, _ = await cache.probe_values(popular_tags)
    assert values.all()
    assert index.probed_count == 0
