"""The queues of unasked records, and their index by fingerprint."""

import asyncio
import contextlib
import random
from unittest import mock

import numpy as np
import pytest

from bodega.client.pipeline import indexed_queues, key_index
from bodega.client.pipeline.indexed_queues import IndexedQueues
from bodega.client.pipeline.record_queue import BlockStore
from bodega.protocol.records.tags import compute_fingerprints
from tests.client.test_units import create_random_entries


@contextlib.contextmanager
def open_queues(directory, max_memory_bytes):
    with (
        contextlib.closing(BlockStore(directory, max_memory_bytes)) as store,
        contextlib.closing(IndexedQueues(store, random.Random(0))) as queues,
    ):
        yield store, queues


@pytest.mark.parametrize("max_memory_bytes", [0, 20_000, 2**30])
def test_queues_match_sets_while_they_are_used_during_searches(tmp_path, monkeypatch, max_memory_bytes):
    monkeypatch.setattr(key_index, "_RUN_BYTES", 40_000)
    monkeypatch.setattr(indexed_queues, "_STEP_CANDIDATE_COUNT", 5000)
    generator, entries = random.Random(max_memory_bytes), create_random_entries(100_000)
    entries["tag"][1::50] = entries["tag"][::50]
    entries["tag"][2::50] = entries["tag"][::50] ^ np.uint64(2**31)  # The index lacks this bit.
    fingerprints = compute_fingerprints(entries["tag"])
    expected = {(stage, shard): set() for stage in (1, 2) for shard in (0, 1)}
    appended_count = 0

    def remove_expected(queue_id, removed):
        assert removed.tobytes() == entries[removed["record_index"]].tobytes()
        for index in removed["record_index"].tolist():
            expected[queue_id].remove(index)

    def append_and_pop(queues):
        nonlocal appended_count
        queue_id = generator.choice(list(expected))
        appended = entries[appended_count:][: generator.choice([0, 1, 100, 128, 1500])]
        queues.append_entries(queue_id, appended)
        appended_count += len(appended)
        expected[queue_id].update(appended["record_index"].tolist())
        popped = queues.pop_entries(queue_id, max_count := generator.choice([0, 1, 30, 700]))
        assert len(popped) == min(max_count, len(expected[queue_id]))
        remove_expected(queue_id, popped)

    async def run_searches(queues):
        for _ in range(40):
            append_and_pop(queues)
            stages, shard = generator.choice([[1], [1, 2]]), generator.randrange(2)
            freed = fingerprints[:: generator.choice([1, 7, 50])]
            matches = set(np.isin(fingerprints, freed).nonzero()[0].tolist())
            initial_count = appended_count
            async for queue_id, removed in queues.remove_entries(stages, {shard: freed.tobytes()}):
                assert queue_id in [(stage, shard) for stage in stages]
                assert matches.issuperset(removed["record_index"].tolist())
                remove_expected(queue_id, removed)
                if len(stages) == 1:  # Otherwise the step may have removed entries that it yields next.
                    append_and_pop(queues)
            assert all(index >= initial_count for s in stages for index in expected[s, shard] & matches)

    with open_queues(tmp_path, max_memory_bytes) as (_, queues):
        asyncio.run(run_searches(queues))
        for queue_id, indexes in expected.items():
            remove_expected(queue_id, queues.pop_entries(queue_id, len(entries)))
            assert not indexes


def test_search_reads_only_the_entries_of_the_freed_tags(tmp_path):
    async def remove_entries(queues, fingerprints):
        return np.concatenate([removed async for _, removed in queues.remove_entries([1], {0: fingerprints})])

    entries = create_random_entries(500_000)
    with open_queues(tmp_path, 0) as (store, queues):
        queues.append_entries((1, 0), entries)
        store._map_block = mock.Mock(wraps=store._map_block)
        store._file = mock.Mock(wraps=store._file)
        removed = asyncio.run(remove_entries(queues, compute_fingerprints(entries["tag"][::5000]).tobytes()))
        assert store._map_block.call_count == 100
        assert len(store._file.mock_calls) < 10  # Each system call releases the GIL.
    assert removed.tobytes() == entries[::5000].tobytes()
