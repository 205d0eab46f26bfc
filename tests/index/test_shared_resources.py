"""Indexes that share a disk or a process."""

import asyncio

import msgspec
import numpy as np
import pytest

from bodega.index.resources import CacheLimits, IndexResources
from bodega.index.tag_index import IndexKind, TagIndex
from bodega.raft.storage import count_directory_bytes
from tests.index.index_harness import SMALL_SETTINGS, UnsyncedDisk, maintain_index, wait_until
from tests.index.test_tag_index import TAGS, write_runs
from tests.virtual_time import run_in_virtual_time

SETTINGS = msgspec.structs.replace(SMALL_SETTINGS, step_pause_ratio=1.0)
RUN_SIZE = 5000
EXPECTED_VALUES = np.repeat([1, 2], RUN_SIZE).tolist()


class SharedDisk(UnsyncedDisk):
    def __init__(self, root):
        self.root = root
        self.capacity_bytes = self.min_free_bytes = 2**40

    def get_free_bytes(self, directory):
        return self.capacity_bytes - count_directory_bytes(self.root)

    def write_at(self, descriptor, data, offset):
        super().write_at(descriptor, data, offset)
        self.min_free_bytes = min(self.min_free_bytes, self.get_free_bytes(self.root))


async def create_unmerged_indexes(disk, resources_by_index):
    indexes = []
    for number, resources in enumerate(resources_by_index):
        directory = disk.root / str(number)
        indexes.append(await TagIndex.open(directory, IndexKind.DONE, None, disk, SETTINGS, 1, resources))
        await write_runs(indexes[-1], 2, RUN_SIZE)
    return indexes


async def merge_runs(index):
    async with maintain_index(index):
        await wait_until(lambda: len(index.runs) == 1)
    index.delete_retired_files(await index.flush_memtable())
    await index.enable_lookups()
    assert (await index.lookup_values(TAGS[: 2 * RUN_SIZE])).tolist() == EXPECTED_VALUES
    await index.close()


def test_simultaneous_merges_of_several_processes_leave_the_reserve_free(tmp_path):
    async def run_scenario():
        disk = SharedDisk(tmp_path)
        resources = [IndexResources(reserved_disk_bytes=100_000) for _ in range(8)]
        indexes = await create_unmerged_indexes(disk, resources)
        disk.capacity_bytes = count_directory_bytes(tmp_path) * 5 // 4 + 100_000
        await asyncio.gather(*map(merge_runs, indexes))
        assert disk.min_free_bytes >= 100_000

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_process_runs_one_large_merge_at_a_time(tmp_path, is_interrupted):
    async def run_scenario():
        first, second = await create_unmerged_indexes(SharedDisk(tmp_path), [IndexResources()] * 2)
        assert await first._store.advance_merges()
        assert not await second._store.advance_merges()
        await (first.close() if is_interrupted else merge_runs(first))
        await merge_runs(second)

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("kind", IndexKind)
def test_lookups_are_exact_with_filters_that_exceed_the_limit(tmp_path, kind):
    async def run_scenario():
        index = await TagIndex.open(tmp_path, kind, None, UnsyncedDisk(), SMALL_SETTINGS, 1)
        index.limit_caches(CacheLimits(max_filter_bytes=1000))
        await index.enable_lookups()
        await write_runs(index, 50)
        assert 0 < index.get_metrics()["filter_bytes"] < sum(run.filter_bytes for run in index.runs) / 2
        expected = [*np.repeat(range(1, 51), 200), *[0] * 100]
        assert (await index.lookup_values(TAGS[:10_100])).tolist() == expected
        await index.close()

    asyncio.run(run_scenario())
