"""Fixed scenarios for the contracts that a shard relies on."""

import asyncio
import errno

import msgspec
import numpy as np
import pytest

from bodega.index.merge_policy import plan_merges
from bodega.index.tag_index import SHARED_VALUE, IndexKind, IndexSettings
from bodega.protocol.errors import InvariantError, NotLeaderError
from tests.index.index_harness import SMALL_SETTINGS, UnsyncedDisk, maintain_index, open_index, wait_until
from tests.index.tag_samples import generate_tags

TAGS = generate_tags("uniform", 200_000, np.random.default_rng(0))
DONE, REGISTRANTS = IndexKind.DONE, IndexKind.REGISTRANTS


class LimitedDisk(UnsyncedDisk):
    free_bytes = 2**40

    def get_free_bytes(self, directory):
        return self.free_bytes

    def write_at(self, descriptor, data, offset):
        if self.free_bytes == 0:
            raise OSError(errno.ENOSPC, "No space left on device")
        super().write_at(descriptor, data, offset)


def list_files(directory):
    return sorted(path.name for path in directory.iterdir())


async def write_runs(index, run_count, run_size=200):
    for number in range(run_count):
        index.add_tags(TAGS[number * run_size : (number + 1) * run_size], number + 1)
        manifest = await index.flush_memtable()
    return manifest


def pause_disk_read(index):
    """Make the next lookup wait in its disk read. Return events for "is waiting" and "may continue"."""
    is_waiting, may_continue = asyncio.Event(), asyncio.Event()

    cold_reader = index._cold_reader
    run_with_reader = cold_reader.run_with_reader

    async def wait_for_disk(*arguments, **options):
        is_waiting.set()
        await may_continue.wait()
        await run_with_reader(*arguments, **options)

    cold_reader.sampler.find_uncached = lambda extents: np.arange(len(extents))
    cold_reader.run_with_reader = wait_for_disk
    return is_waiting, may_continue


@pytest.mark.parametrize("kind", IndexKind)
def test_lookup_reflects_additions_flushes_and_merges_during_its_disk_read(tmp_path, kind):
    async def run_scenario():
        index = await open_index(tmp_path, kind)
        await write_runs(index, 2)
        index.add_tags(TAGS[400:500], 3)
        is_waiting, may_continue = pause_disk_read(index)
        lookup = asyncio.create_task(index.lookup_values(TAGS[:800]))
        await is_waiting.wait()
        index.add_tags(TAGS[500:600], 4)
        await index.flush_memtable()
        async with maintain_index(index):
            await wait_until(lambda: index.needs_checkpoint)
        index.delete_retired_files(await index.flush_memtable())
        await index.flush_memtable()  # Drops the index's references to the deleted runs.
        index.add_tags(TAGS[600:700], 5)
        may_continue.set()
        assert (await lookup).tolist() == np.repeat([1, 1, 2, 2, 3, 4, 5, 0], 100).tolist()
        await index.close()

    asyncio.run(run_scenario())


def test_pending_and_later_lookups_fail_once_lookups_are_disabled(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, DONE)
        await write_runs(index, 1)
        is_waiting, may_continue = pause_disk_read(index)
        lookup = asyncio.create_task(index.lookup_values(TAGS[:10]))
        await is_waiting.wait()
        await index.close()
        may_continue.set()
        with pytest.raises(NotLeaderError):
            await lookup
        with pytest.raises(NotLeaderError):
            index.lookup_recent(TAGS[:10])

    asyncio.run(run_scenario())


def test_cached_lookup_does_not_suspend(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, DONE)
        await write_runs(index, 2)
        with pytest.raises(StopIteration) as stop:
            index.lookup_values(TAGS[:600]).send(None)
        assert stop.value.value.tolist() == np.repeat([1, 2, 0], 200).tolist()
        await index.close()

    asyncio.run(run_scenario())


def test_manifest_covers_exactly_the_tags_added_before_the_call(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path / "index", DONE)
        flushes = []
        for number in range(3):
            index.add_tags(TAGS[number : number + 1], number + 1)
            flushes.append(index.flush_memtable())
            assert index.memtable_tag_count == 0
        assert index.lookup_recent(TAGS[:4]).tolist() == [1, 2, 3, 0]
        manifest = await flushes[1]
        assert index.lookup_recent(TAGS[:4]).tolist() == [0, 0, 3, 0]
        with pytest.raises(InvariantError, match="awaited before"):
            await flushes[0]
        await flushes[2]
        index.link_files(manifest, tmp_path / "snapshot")
        await index.close()
        snapshot = await open_index(tmp_path / "snapshot", DONE, manifest)
        assert (await snapshot.lookup_values(TAGS[:4])).tolist() == [1, 2, 0, 0]
        await snapshot.close()

    asyncio.run(run_scenario())


def test_large_runs_merge_in_pairs_and_small_ones_in_eights():
    large_count = IndexSettings().large_run_entry_count
    small_counts = [large_count // 2] * 7
    assert plan_merges([large_count, 2 * large_count, 4 * large_count, *small_counts], IndexSettings()) == []
    assert plan_merges([2 * large_count, large_count, 3 * large_count], IndexSettings()) == [(4, [0, 2])]
    assert plan_merges([*small_counts, large_count - 1], IndexSettings()) == [(2, list(range(8)))]


def test_merged_files_stay_until_a_later_manifest_is_saved(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, DONE)
        old_manifest = await write_runs(index, 3)
        async with maintain_index(index):
            await wait_until(lambda: index.needs_checkpoint)
        index.delete_retired_files(old_manifest)
        new_manifest = await index.flush_memtable()
        assert list_files(tmp_path) == old_manifest.file_names + new_manifest.file_names
        index.delete_retired_files(new_manifest)
        assert list_files(tmp_path) == new_manifest.file_names
        assert not index.needs_checkpoint
        await index.close()

    asyncio.run(run_scenario())


def test_open_deletes_only_unnamed_runs_of_its_kind(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, DONE)
        manifest = await write_runs(index, 1)
        await index.preload_tags([TAGS[500:550], TAGS[550:600]], 9)
        await index.close()
        other_names = ["checkpoint", "holders-00000001.run"]
        for name in other_names:
            (tmp_path / name).touch()
        await (await open_index(tmp_path, DONE, manifest)).close()
        assert list_files(tmp_path) == sorted(manifest.file_names + other_names)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("failure", ["full_disk", "cancellation"])
def test_next_flush_writes_the_tags_of_a_failed_flush(tmp_path, failure):
    async def run_scenario():
        disk = LimitedDisk()
        index = await open_index(tmp_path, DONE, disk=disk)
        index.add_tags(TAGS[:5000], 1)
        if failure == "full_disk":
            disk.free_bytes = 0
            with pytest.raises(OSError, match="No space"):
                await index.flush_memtable()
            assert list_files(tmp_path) == []
            disk.free_bytes = 2**40
        else:
            flush = asyncio.create_task(index.flush_memtable())
            await asyncio.sleep(0)
            flush.cancel()
        index.add_tags(TAGS[5000:6000], 2)
        manifest = await index.flush_memtable()
        await index.close()
        index = await open_index(tmp_path, DONE, manifest)
        assert (await index.lookup_values(TAGS[:6000])).tolist() == [1] * 5000 + [2] * 1000
        assert index.tag_count == 6000
        await index.close()

    asyncio.run(run_scenario())


def test_merge_waits_for_free_disk_space(tmp_path):
    async def run_scenario():
        disk = LimitedDisk()
        disk.free_bytes = 1000
        index = await open_index(tmp_path, DONE, disk=disk)
        await write_runs(index, 3)
        async with maintain_index(index):
            await wait_until(lambda: index.get_metrics()["postponed_merge_count"] > 1)
            assert len(list_files(tmp_path)) == 3
            disk.free_bytes = 2**40
            await wait_until(lambda: index.get_metrics()["run_count"] == 1)
        await index.close()

    asyncio.run(run_scenario())


def test_flushes_bound_the_run_count_without_maintenance(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, DONE)
        manifest = await write_runs(index, 60, run_size=20)
        assert len(manifest.runs) <= SMALL_SETTINGS.max_run_count
        assert (await index.lookup_values(TAGS[:1200])).tolist() == np.repeat(range(1, 61), 20).tolist()
        await index.close()

    asyncio.run(run_scenario())


def test_tags_added_while_the_table_grows_are_found(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, DONE, settings=IndexSettings())
        async with maintain_index(index):
            for number in range(200):
                index.add_tags(TAGS[number * 1000 : (number + 1) * 1000], number + 1)
                await asyncio.sleep(0.001)
                assert (await index.lookup_values(TAGS[: (number + 1) * 1000 : 97])).all()
        expected = np.repeat(range(1, 201), 1000)
        assert np.array_equal(index.lookup_recent(TAGS), expected)
        index.disable_lookups()
        await index.enable_lookups()
        assert np.array_equal(index.lookup_recent(TAGS), expected)
        await index.close()

    asyncio.run(run_scenario())


def test_one_tag_repeated_by_many_members_becomes_one_shared_entry(tmp_path):
    async def run_scenario():
        index = await open_index(tmp_path, REGISTRANTS)
        for member_number in range(1, 101):
            index.add_tags(np.zeros((1000, 2), np.uint64), member_number)
        await index.flush_memtable()
        assert index.tag_count == 1
        assert (await index.lookup_values(np.array([[0, 0], [0, 1]], np.uint64))).tolist() == [
            SHARED_VALUE,
            0,
        ]
        await index.close()

    asyncio.run(run_scenario())


def test_filter_rejects_most_absent_tags(tmp_path):
    async def count_reads(name, settings):
        index = await open_index(tmp_path / name, DONE, settings=settings)
        await index.preload_tags([TAGS[:100_000]], 1)
        await index.lookup_values(TAGS[100_000:])
        await index.close()
        return index.get_metrics()["bucket_read_count"]

    assert asyncio.run(count_reads("small", IndexSettings())) < 400
    assert asyncio.run(count_reads("large", IndexSettings(large_run_entry_count=1))) < 2000


@pytest.mark.parametrize("kind", IndexKind)
def test_digest_depends_on_content_alone(tmp_path, kind):
    async def compute_digest(name, chunks, flush_interval, seed=1):
        settings = msgspec.structs.replace(SMALL_SETTINGS, max_run_count=3)
        index = await open_index(tmp_path / name, kind, settings=settings, seed=seed)
        for number, (tags, value) in enumerate(chunks, 1):
            index.add_tags(tags, value)
            if number % flush_interval == 0:
                await index.flush_memtable()
        digest = index.compute_digest()
        index.add_tags(TAGS[-1:], len(name))  # After the call, so it does not count.
        result = await digest
        await index.close()
        return result

    async def run_scenario():
        chunk_size = 300 if kind is DONE else 400  # Members overlap.
        chunks = [(TAGS[number * 300 :][:chunk_size], number + 1) for number in range(9)]
        expected = await compute_digest("memtable", chunks, 100)
        assert await compute_digest("reversed", chunks[::-1], 1) == expected
        assert await compute_digest("mixed", chunks, 2, seed=2 if kind is DONE else 1) == expected
        assert await compute_digest("missing_tag", [(chunks[0][0][1:], 1), *chunks[1:]], 2) != expected
        assert await compute_digest("other_value", [(chunks[0][0], 77), *chunks[1:]], 2) != expected

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    ("kind", "tags", "value", "message"),
    [
        (DONE, TAGS[:1], 0, "value=0"),
        (REGISTRANTS, TAGS[:1], 2**17, "value=131072"),
        (DONE, TAGS[0], 1, "shape"),
        (DONE, np.zeros((1, 2), np.uint32), 1, "uint32"),
    ],
)
def test_invalid_addition_is_refused(tmp_path, kind, tags, value, message):
    index = asyncio.run(open_index(tmp_path, kind))
    with pytest.raises(InvariantError, match=message):
        index.add_tags(tags, value)
    assert index.tag_count == 0
