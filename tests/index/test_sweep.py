"""Lookups that share one pass over the runs."""

import asyncio
import contextlib
import errno
import threading
from unittest import mock

import numpy as np
import pytest

from bodega.index import run_set, sweep
from bodega.index.page_cache import ResidencySampler
from bodega.index.resources import CacheLimits, IndexResources
from bodega.index.tag_index import IndexKind, IndexSettings, TagIndex
from bodega.protocol.errors import CorruptionError, NotLeaderError, RequestRefusedError
from tests.index.index_harness import UnsyncedDisk, add_to_model, lookup_in_model, overwrite_bytes
from tests.index.tag_samples import generate_tags

TAGS = generate_tags("uniform", 300_000, np.random.default_rng(0))
RUN_TAG_COUNT = 100_000
CROWD_MEMBER_COUNT = 4000


@pytest.fixture(autouse=True)
def cold_page_cache(monkeypatch):
    monkeypatch.setattr(ResidencySampler, "find_uncached", lambda _, extents: np.arange(len(extents)))


@contextlib.asynccontextmanager
async def open_two_runs(directory, kind=IndexKind.REGISTRANTS, resources=None, **settings):
    index = await TagIndex.open(
        directory, kind, None, UnsyncedDisk(), IndexSettings(**settings), 1, resources
    )
    await index.enable_lookups()
    for value in (1, 2):
        index.add_tags(TAGS[(value - 1) * RUN_TAG_COUNT : value * RUN_TAG_COUNT], value)
        await index.flush_memtable()
    yield index
    await index.close()


async def sweep_tags(index, tags, member_count=1):
    lookup = index.probe_runs(tags)
    await index.sweep_unread_tags(tags, lookup, member_count)
    return (await index.lookup_values(tags, lookup=lookup)).tolist()


@pytest.mark.parametrize("kind", IndexKind)
@pytest.mark.parametrize("direct_reads", [False, True])
def test_concurrent_lookups_share_a_few_large_reads(tmp_path, kind, direct_reads):
    async def run_scenario():
        rows = np.random.default_rng(1).integers(len(TAGS), size=(5, 3000))
        async with open_two_runs(tmp_path, kind, direct_reads=direct_reads) as index:
            values = await asyncio.gather(*(sweep_tags(index, tags) for tags in TAGS[rows]))
            assert values == ((rows // RUN_TAG_COUNT + 1) % 3).tolist()
            assert index.get_metrics()["sweep_count"] == 1
            assert index.get_metrics()["disk_read_count"] < 40

    asyncio.run(run_scenario())


def test_sparse_sweep_reads_only_the_candidate_buckets(tmp_path):
    async def run_scenario():
        async with open_two_runs(tmp_path, IndexKind.DONE) as index:
            assert await sweep_tags(index, TAGS[:3]) == [1] * 3
            assert index.get_metrics()["disk_read_count"] == 3
            assert index.get_metrics()["swept_bytes"] < 4096

    asyncio.run(run_scenario())


@pytest.mark.parametrize("stride_bytes", [100, 10_000, 100_000])
def test_reads_in_flight_are_bounded_and_cover_their_candidates(stride_bytes):
    candidates, ranges = np.zeros((20_000, 5), np.int64), np.zeros((512, 3), np.int64)
    candidates[:, 0], candidates[:, 1] = stride_bytes * np.arange(len(candidates)), 100
    count = run_set.coalesce_candidates(candidates, ranges, indexes := np.zeros(len(candidates), np.int64))
    offsets = candidates[:count, 0] - ranges[indexes[:count], 0]
    assert 0 < count < len(candidates)
    assert ((offsets >= 0) & (offsets + 100 <= ranges[indexes[:count], 1])).all()
    assert ranges[:, 1].sum() < 1.1 * 2**20


def test_lookup_reflects_flushes_and_merges_after_its_sweep(tmp_path):
    async def run_scenario():
        tags, model = TAGS[::100], {}
        add_to_model(model, tags[:1000], 1)
        add_to_model(model, tags[1000:2000], 2)
        async with open_two_runs(tmp_path, merge_fan_in=3) as index:
            await index.sweep_unread_tags(tags, lookup := index.probe_runs(tags), 1)
            for value in (3, 4, 5):
                await index.flush_memtable()
                while await index._store.advance_merges():
                    pass
                index.add_tags(tags[::value], value)
                add_to_model(model, tags[::value], value)
            assert index.get_metrics()["merge_count"] == 1
            assert (await index.lookup_values(tags, lookup=lookup)).tolist() == lookup_in_model(model, tags)

    asyncio.run(run_scenario())


def test_merge_of_swept_runs_causes_no_further_reads(tmp_path):
    async def run_scenario():
        async with open_two_runs(tmp_path, merge_fan_in=2) as index:
            await index.sweep_unread_tags(TAGS[:500], lookup := index.probe_runs(TAGS[:500]), 1)
            read_count = index.get_metrics()["disk_read_count"]
            while await index._store.advance_merges():
                pass
            assert (await index.lookup_values(TAGS[:500], lookup=lookup) == 1).all()
            assert (len(index.runs), index.get_metrics()["disk_read_count"]) == (1, read_count)

    asyncio.run(run_scenario())


def test_sweep_survives_a_cancelled_lookup_and_dropped_filters(tmp_path):
    async def run_scenario():
        async with open_two_runs(tmp_path) as index:
            for max_filter_bytes in (2**30, 0):
                first, second = (asyncio.create_task(sweep_tags(index, TAGS[:50])) for _ in range(2))
                await asyncio.sleep(0)
                first.cancel()
                index.limit_caches(CacheLimits(max_filter_bytes))
                assert await second == [1] * 50

    asyncio.run(run_scenario())


def test_end_of_leadership_fails_the_waiting_lookups(tmp_path):
    async def run_scenario():
        async with open_two_runs(tmp_path) as index:
            lookup = asyncio.create_task(sweep_tags(index, TAGS[:50], CROWD_MEMBER_COUNT))
            await asyncio.sleep(0)
            index.disable_lookups()
            with pytest.raises(NotLeaderError):
                await lookup
            await index.enable_lookups()
            assert await sweep_tags(index, TAGS[:50]) == [1] * 50

    asyncio.run(run_scenario())


def test_read_error_and_damage_reach_every_lookup_of_the_sweep(tmp_path):
    async def list_error_types(index):
        lookups = (sweep_tags(index, TAGS[:5000]) for _ in range(2))
        return list(map(type, await asyncio.gather(*lookups, return_exceptions=True)))

    async def run_scenario():
        async with open_two_runs(tmp_path) as index:
            with mock.patch.object(
                run_set.RunSet, "_read_extents", side_effect=OSError(errno.EIO, "injected")
            ):
                assert await list_error_types(index) == [OSError] * 2
            overwrite_bytes(index.runs[0].path, index.runs[0].size_bytes - 50_000, bytes(40_000))
            assert await list_error_types(index) == [CorruptionError] * 2

    asyncio.run(run_scenario())


def test_hung_read_does_not_block_the_sweeps_of_another_index(tmp_path):
    async def run_scenario():
        resources, may_return = IndexResources(), threading.Event()
        async with (
            open_two_runs(tmp_path / "first", resources=resources) as first,
            open_two_runs(tmp_path / "second", resources=resources) as second,
        ):
            first._store.run_set.read_sorted_values = lambda *_: may_return.wait() and (0, 0)
            try:
                with (
                    mock.patch.object(sweep, "_STEP_TIMEOUT_SECONDS", 0.01),
                    pytest.raises(RequestRefusedError),
                ):
                    await sweep_tags(first, TAGS[:50])
                assert await sweep_tags(second, TAGS[:50]) == [1] * 50
            finally:
                may_return.set()

    asyncio.run(run_scenario())
