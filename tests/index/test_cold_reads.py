"""Lookups in runs that are not in the page cache."""

import asyncio
import ctypes
import mmap
import multiprocessing
import os
import resource
import threading

import numpy as np
import pytest

from bodega.index.buffered_reader import BufferedReader
from bodega.index.direct_reader import DirectReader
from bodega.index.page_cache import GatherReader, ResidencySampler
from bodega.index.resources import CacheLimits
from bodega.index.run_format import HEADER_BYTES
from bodega.index.run_set import RunSet
from bodega.index.tag_index import IndexKind, IndexSettings
from bodega.protocol.errors import CorruptionError
from tests.index.index_harness import UnsyncedDisk, open_index, overwrite_bytes, wait_until
from tests.index.tag_samples import generate_tags

TAGS = generate_tags("uniform", 10_000, np.random.default_rng(0))


@pytest.fixture
def cold_page_cache(monkeypatch):
    """Report every second extent as uncached, because a file system may ignore a request to evict."""
    monkeypatch.setattr(ResidencySampler, "find_uncached", lambda _, extents: np.arange(0, len(extents), 2))


async def write_index(directory, kind, settings, disk=None):
    index = await open_index(directory, kind, settings=settings, disk=disk)
    index.disable_lookups()
    for value in (1, 2):
        index.add_tags(TAGS[(value - 1) * 3000 : value * 3000], value)
        manifest = await index.flush_memtable()
    await index.enable_lookups()
    return index, manifest


@pytest.mark.usefixtures("cold_page_cache")
@pytest.mark.parametrize("kind", IndexKind)
@pytest.mark.parametrize("direct_reads", [False, True])
@pytest.mark.parametrize("filter_step_bytes", [64, 2**20], ids=["mapped_filter", "resident_filter"])
def test_concurrent_cold_lookups_are_correct(tmp_path, kind, direct_reads, filter_step_bytes):
    settings = IndexSettings(
        eviction_entry_count=1,
        filter_step_bytes=filter_step_bytes,
        direct_reads=direct_reads,
        sequential_bytes_per_read=0,
    )

    async def run_scenario():
        index, _ = await write_index(tmp_path, kind, settings)
        for values in await asyncio.gather(*(index.lookup_values(TAGS) for _ in range(6))):
            assert values.tolist() == [1] * 3000 + [2] * 3000 + [0] * 4000
        assert index.get_metrics()["disk_read_count"] >= 6 * 3000
        await index.close()

    asyncio.run(run_scenario())


@pytest.mark.usefixtures("cold_page_cache")
def test_hung_read_is_pending_on_the_disk_until_it_returns(tmp_path, monkeypatch):
    disk, has_started, may_return = UnsyncedDisk(), threading.Event(), threading.Event()
    read_ranges = BufferedReader.read_ranges

    def read_after_release(*arguments):
        if threading.current_thread() is not threading.main_thread():
            has_started.set()
            may_return.wait()
        return read_ranges(*arguments)

    async def run_scenario():
        settings = IndexSettings(direct_reads=False, sequential_bytes_per_read=0)
        index, _ = await write_index(tmp_path, IndexKind.DONE, settings, disk)
        monkeypatch.setattr(BufferedReader, "read_ranges", read_after_release)
        lookup = asyncio.create_task(index.lookup_values(TAGS[:1]))
        try:
            await wait_until(has_started.is_set)
            assert (disk.pending_read_count, disk.completed_read_count) == (1, 0)
        finally:
            may_return.set()
        assert (await lookup).tolist() == [1]
        assert disk.pending_read_count == 0 < disk.completed_read_count
        await index.close()

    asyncio.run(run_scenario())


@pytest.mark.usefixtures("cold_page_cache")
@pytest.mark.parametrize("direct_reads", [False, True])
def test_reads_count_as_completed_before_their_batch_ends(tmp_path, monkeypatch, direct_reads):
    disk, completed_counts = UnsyncedDisk(), []
    read_extents = RunSet._read_extents

    def read_and_record_count(*arguments):
        addresses = read_extents(*arguments)
        if threading.current_thread() is not threading.main_thread():
            completed_counts.append(disk.completed_read_count)
        return addresses

    async def run_scenario():
        settings = IndexSettings(direct_reads=direct_reads, sequential_bytes_per_read=0)
        index, _ = await write_index(tmp_path, IndexKind.DONE, settings, disk)
        monkeypatch.setattr(RunSet, "_read_extents", read_and_record_count)
        await index.lookup_values(TAGS[:1])
        assert completed_counts == [1]
        await index.close()

    asyncio.run(run_scenario())


@pytest.mark.usefixtures("cold_page_cache")
@pytest.mark.parametrize("direct_reads", [False, True])
def test_cold_read_detects_damage(tmp_path, direct_reads):
    async def run_scenario():
        index, manifest = await write_index(
            tmp_path, IndexKind.DONE, IndexSettings(direct_reads=direct_reads)
        )
        path = tmp_path / manifest.file_names[0]
        overwrite_bytes(path, path.stat().st_size - 40_000, bytes(39_000))
        error_count = 0
        for row in range(40):  # A batch of one tag is always read from the file.
            try:
                assert await index.lookup_values(TAGS[row : row + 1]) == 1
            except CorruptionError:
                error_count += 1
        assert error_count > 0
        await index.close()

    asyncio.run(run_scenario())


def test_cold_lookup_in_a_truncated_run_raises_an_error_instead_of_sigbus(tmp_path):
    async def run_scenario():
        index, manifest = await write_index(tmp_path, IndexKind.DONE, IndexSettings())
        os.truncate(tmp_path / manifest.file_names[0], 0)
        with pytest.raises(CorruptionError, match="cannot read"):
            await index.lookup_values(TAGS[:3000])
        await index.close()

    asyncio.run(run_scenario())


def test_only_a_large_lookup_waits_for_the_filters(tmp_path):
    async def run_scenario():
        settings = IndexSettings(filter_step_bytes=64, sequential_bytes_per_read=64)
        index, _ = await write_index(tmp_path, IndexKind.DONE, settings)
        for tag_count, unloaded_filter_count in ((10, 2), (1000, 0)):
            assert (await index.lookup_values(TAGS[:tag_count]) == 1).all()
            assert index.get_metrics()["unloaded_filter_count"] == unloaded_filter_count
        await index.close()

    asyncio.run(run_scenario())


def test_buffered_read_reports_the_error_of_the_system_call(tmp_path):
    descriptor = os.open(tmp_path, os.O_RDONLY)
    try:
        with pytest.raises(IsADirectoryError):
            BufferedReader().read_ranges(np.array([descriptor]), np.array([0]), np.array([8]))
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("caches_buckets", [False, True])
def test_new_leader_prefetches_buckets_only_if_they_fit_in_memory(tmp_path, caches_buckets):
    settings = IndexSettings(eviction_entry_count=1, prefetch_step_bytes=20_000)

    async def run_scenario():
        index, _ = await write_index(tmp_path, IndexKind.DONE, settings)
        index.limit_caches(CacheLimits(2**30, caches_buckets))
        while await index._store.prefetch_buckets():
            pass
        metrics = index.get_metrics()
        bucket_bytes = metrics["disk_bytes"] - metrics["filter_bytes"] - metrics["run_count"] * HEADER_BYTES
        assert metrics["prefetched_bytes"] == (bucket_bytes if caches_buckets else 0)
        await index.close()

    asyncio.run(run_scenario())


@pytest.mark.usefixtures("cold_page_cache")
def test_disk_reads_of_lookups_enlarge_the_next_prefetch_step(tmp_path):
    async def run_scenario():
        settings = IndexSettings(
            eviction_entry_count=1, prefetch_step_bytes=100, sequential_bytes_per_read=200
        )
        index, _ = await write_index(tmp_path, IndexKind.DONE, settings)
        await index.lookup_values(TAGS[:40])
        for _ in range(2):
            await index._store.prefetch_buckets()
        metrics = index.get_metrics()
        assert metrics["prefetched_bytes"] == 200 * metrics["disk_read_count"] + 100 > 1000
        await index.close()

    asyncio.run(run_scenario())


def test_direct_read_beyond_the_end_of_a_file_is_refused(tmp_path):
    (tmp_path / "file").write_bytes(bytes(5000))
    descriptor = os.open(tmp_path / "file", os.O_RDONLY | os.O_DIRECT)
    try:
        with pytest.raises(CorruptionError, match="ends inside"):
            DirectReader().read_ranges(np.array([descriptor]), np.array([4990]), np.array([11]))
    finally:
        os.close(descriptor)


def test_sampler_tests_every_extent_after_a_sampled_miss():
    page_count = 4096
    memory = np.frombuffer(mmap.mmap(-1, page_count * mmap.PAGESIZE), np.uint8)  # Resident once written.
    memory[: memory.size // 4] = 1
    addresses = memory.ctypes.data + mmap.PAGESIZE * np.arange(page_count)
    extents = np.column_stack([addresses, np.full(page_count, 100), np.zeros(page_count, np.int64)])
    resident, absent = extents[:1000], extents[-1000:]
    sampler = ResidencySampler()
    assert sampler.find_uncached(np.vstack([resident, absent[:1]])).tolist() == [1000]
    for _ in range(20):
        assert len(sampler.find_uncached(resident)) == 0
    assert sampler.find_uncached(np.vstack([resident, absent[:64]])).tolist() == list(range(1000, 1064))
    assert sampler.find_uncached(np.vstack([resident, absent[:1]])).tolist() == [1000]
    assert len(sampler.find_uncached(absent)) == 1000


def test_single_uncached_extent_is_found_after_any_number_of_hits():
    """A read of it would block the event loop."""
    memory = np.frombuffer(mmap.mmap(-1, 4096 * mmap.PAGESIZE), np.uint8)
    memory[0] = 1
    resident = [memory.ctypes.data, 100, 0]
    absent = [memory.ctypes.data + memory.size - mmap.PAGESIZE, 100, 0]
    sampler = ResidencySampler()
    for hit_count in range(3):
        assert len(sampler.find_uncached(np.array([resident] * 10_001))) == 0
        assert sampler.find_uncached(np.array([resident] * hit_count + [absent])).tolist() == [hit_count]


@pytest.mark.parametrize("page_stride", [4, 400], ids=["dense", "sparse"])
def test_extent_is_uncached_if_any_of_its_pages_is(page_stride):
    pages = np.frombuffer(mmap.mmap(-1, 8 * page_stride * mmap.PAGESIZE), np.uint8).reshape(
        8, page_stride, -1
    )
    for row in range(8):  # The bits of `row` select the resident pages of its extent.
        pages[row, [bit for bit in range(3) if row >> bit & 1]] = 1
    extents = np.array([[pages[row].ctypes.data + 1, 2 * mmap.PAGESIZE, 0] for row in range(8)])
    assert ResidencySampler().find_uncached(extents).tolist() == list(range(7))


def test_gather_reader_copies_extents_and_leaves_them_unchanged_after_a_failure(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)  # As in conda-forge's Python.
    content = np.random.default_rng(0).bytes(2 * mmap.PAGESIZE)
    (path := tmp_path / "file").write_bytes(content)
    memory, reader = np.memmap(path, mode="r"), GatherReader()
    extents = np.array([[memory.ctypes.data + offset, 9, 0] for offset in (5, len(content) - 9)])
    assert reader.gather_extents(copies := extents.copy())
    os.truncate(path, mmap.PAGESIZE)
    assert [ctypes.string_at(*row[:2]) for row in copies.tolist()] == [content[5:14], content[-9:]]
    assert not reader.gather_extents(copies := extents.copy())
    assert (copies == extents).all()


def look_up_with_eviction_after_residency_test(directory):
    async def run_scenario():
        index, manifest = await write_index(directory, IndexKind.DONE, IndexSettings())

        def evict_after_test(extents):
            os.truncate(directory / manifest.file_names[0], HEADER_BYTES)  # Makes the page faults fail.
            return np.zeros(0, np.int64)

        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(ResidencySampler, "find_uncached", staticmethod(evict_after_test))
            with pytest.raises(CorruptionError):
                await index.lookup_values(TAGS)

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    asyncio.run(run_scenario())


def test_unreadable_page_that_is_evicted_after_its_residency_test_raises_an_error(tmp_path):
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=look_up_with_eviction_after_residency_test, args=(tmp_path,))
    process.start()
    process.join()
    assert process.exitcode == 0
