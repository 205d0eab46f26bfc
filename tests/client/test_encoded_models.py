"""A member decodes a large model on demand, from its anchor file and from pending steps."""

import asyncio
import collections
import errno
import functools
import gc
import os
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from bodega.aggregation.slice_worker import SliceWorker
from bodega.client import model_cache
from bodega.client.models import (
    anchor_cache,
    anchor_file,
    anchor_slices,
    disk_space,
    model,
    model_copy,
    spool,
)
from bodega.client.models.anchor_cache import AnchorCache
from bodega.codec.deltas import has_large_outliers
from bodega.codec.differences import Difference
from bodega.codec.rotation import sum_squares
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import EnableFeature
from bodega.protocol.model.anchors import MAX_STEP_COUNT
from bodega.protocol.run.features import ROTATED_UPLOADS
from bodega.protocol.tensors import view_tensors
from tests.client.simulated import create_texts
from tests.client.test_difference_downloads import (  # noqa: F401
    INITIAL,
    SLICE_COUNT,
    FullDisk,
    count_reads,
    create_delta,
    download_model,
    download_option,
    fetch_newest_version,
    simulate_mean_run,
    train_rounds,
)


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    """Every model is then large, and its reads are aligned with neither slices nor blocks."""
    monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", 0)
    monkeypatch.setattr(disk_space, "MAX_COPIED_BYTES", 0)
    monkeypatch.setattr(spool, "MAX_SPOOL_MEMORY_BYTES", 0)
    monkeypatch.setattr(anchor_slices, "_CHECKSUM_BYTES", 1000)
    monkeypatch.setattr(model, "_WINDOW_BYTES", 5000)
    monkeypatch.setattr(model, "_MAX_WINDOWED_BYTES", 1000)


async def fetch_model(harness, client, anchors, directory):
    gc.collect()  # The simulator's threads retain their results in reference cycles.
    version = await fetch_newest_version(harness)
    return await model_copy.fetch_version(client._engine._router, directory, version, anchors=anchors)


def assert_values(actual, expected_data):
    for name, expected in view_tensors(expected_data).items():
        np.testing.assert_array_equal(actual.create_arrays()[name], expected, name)
        np.testing.assert_array_equal(
            actual.read_values(name, expected.size // 3, 4001), expected[:4001][expected.size // 3 :]
        )


def assert_samples(actual, expected_data):
    for name, expected in view_tensors(expected_data).items():
        for selection in (np.arange(first, expected.size, 1024) for first in range(0, 1024, 256)):
            is_selected = np.isin(np.arange(expected.size) // 256 * 256, selection)
            np.testing.assert_array_equal(
                actual.read_piece(name, 0, selection)[is_selected], expected[is_selected]
            )


def damage_anchor(directory):
    with (directory / anchor_file.ANCHOR_FILE_NAME).open("r+b") as file:
        file.seek(100)
        file.write(b"\x3f" * 8)


@pytest.mark.parametrize("round_counts", [[1] * 11, [2, MAX_STEP_COUNT + 1, 1]])
@pytest.mark.parametrize("kept_count", [1, 2, 100])
@simulate_mean_run
async def test_versions_in_use_keep_their_values_while_the_anchor_advances(
    harness, tmp_path, round_counts, kept_count
):
    kept = []
    async with harness.create_client([]) as client:
        anchors = AnchorCache(client._engine._router, tmp_path)
        for round_count in round_counts:
            await train_rounds(harness, round_count)
            kept.append(
                (
                    await fetch_model(harness, client, anchors, tmp_path),
                    (await download_model(harness, None))[0],
                )
            )
            for index in range(len(kept)):
                assert_values(*kept[index])
                assert_samples(*kept[index])
            del kept[:-kept_count]


@simulate_mean_run
async def test_each_task_writes_one_anchor_one_step_and_one_difference(harness, tmp_path, monkeypatch):
    await harness.cluster.router.call_leader(EnableFeature(ROTATED_UPLOADS))
    write_bytes, byte_counts = os.pwrite, []

    def count_bytes(descriptor, data, offset):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(tmp_path / "state")):
            byte_counts[-1] += len(data)
        return write_bytes(descriptor, data, offset)

    (directory := tmp_path / "state").mkdir()
    async with harness.create_client(create_texts(4), state_directory=directory) as client:
        async for task in client.iter_tasks(1):
            byte_counts.append(0)
            gc.collect()
            with monkeypatch.context() as patch:
                patch.setattr(os, "pwrite", count_bytes)
                await task.load_model()
            await harness.train_task(task)
            task.add_trained_tokens(128)
            await task.submit(create_delta(len(byte_counts)))
        assert {len(part._steps) for part in client._engine.models._anchors._slices.values()} == {1}
    version = await fetch_newest_version(harness)
    parts = [*version.anchor.slices, *version.anchor.steps[-1].slices, *version.differences]
    assert max(byte_counts) == pytest.approx(sum(part.byte_count for part in parts), rel=0.05)


@simulate_mean_run
async def test_a_failed_write_of_the_anchor_does_not_change_a_version_in_use(harness, tmp_path, monkeypatch):
    async with harness.create_client([]) as client:
        anchors = AnchorCache(client._engine._router, tmp_path)
        for _ in range(2):
            await train_rounds(harness, 1)
            running = await fetch_model(harness, client, anchors, tmp_path)
        expected_data = bytes(running.data)
        await train_rounds(harness, 1)
        with monkeypatch.context() as patch:
            patch.setattr(anchor_file, "Disk", FullDisk)
            newest = await fetch_model(harness, client, anchors, tmp_path)
    assert anchors._file.has_write_failed
    assert_values(running, expected_data)
    assert_values(newest, (await download_model(harness, None))[0])


@simulate_mean_run
async def test_an_anchor_that_is_damaged_before_a_load_is_downloaded_again(harness, tmp_path):
    async with harness.create_client(create_texts(1), state_directory=tmp_path) as client:
        await client._engine.models.fetch_newest_model()
        damage_anchor(tmp_path)
        harness.requests.clear()
        async for task in client.iter_tasks(1):
            weights = await task.load_model()
            break
        assert count_reads(harness, client)["anchor"] == 1
    np.testing.assert_equal(weights, view_tensors((await download_model(harness, None))[0]))


@pytest.mark.parametrize("is_loaded_again", [False, True])
@simulate_mean_run
async def test_weights_are_never_subtracted_from_a_damaged_anchor(harness, tmp_path, caplog, is_loaded_again):
    rejections = []
    await harness.cluster.router.call_leader(EnableFeature(ROTATED_UPLOADS))
    async with harness.create_client(create_texts(1), state_directory=tmp_path) as client:
        async for task in client.iter_tasks(1):
            weights, delta = await task.load_model(), create_delta(0)
            weights = {name: weights[name] + delta[name] for name in delta}
            await harness.train_task(task)
            if rejections:
                assert (await task.submit(weights=weights)).accepted
                continue
            damage_anchor(tmp_path)
            if is_loaded_again:
                await task.load_model(as_reference=True)
            rejections.append((await task.submit(weights=weights)).rejection)
    assert rejections == ["damaged_model"]
    assert f"cannot read model version 0 from {tmp_path}" in caplog.text
    assert (await fetch_newest_version(harness, 1)).last_update_number == 1


@simulate_mean_run
async def test_a_member_trains_all_records_although_its_anchor_is_damaged_during_a_task(harness, tmp_path):
    await harness.cluster.router.call_leader(EnableFeature(ROTATED_UPLOADS))
    results = []
    async with harness.create_client(create_texts(1), state_directory=tmp_path) as client:
        async for task in client.iter_tasks(1):
            weights, delta = await task.load_model(), create_delta(0)
            await harness.train_task(task)
            if not results:
                damage_anchor(tmp_path)
            results.append(await task.submit(weights={name: weights[name] + delta[name] for name in delta}))
    assert [(result.accepted, result.rejection) for result in results] == [
        (False, "damaged_model"),
        (True, None),
    ]


@simulate_mean_run
async def test_a_task_is_submitted_after_the_state_directory_is_deleted(harness, tmp_path):
    await harness.cluster.router.call_leader(EnableFeature(ROTATED_UPLOADS))
    (directory := tmp_path / "state").mkdir()
    async with harness.create_client(create_texts(3), state_directory=directory) as client:
        async for task in client.iter_tasks(1):
            weights, delta = await task.load_model(), create_delta(0)
            await harness.train_task(task)
            shutil.rmtree(directory)
            assert (await task.submit(weights={name: weights[name] + delta[name] for name in delta})).accepted


@simulate_mean_run
async def test_a_disk_that_later_downloads_would_fill_is_refused_before_the_first(
    harness, tmp_path, monkeypatch
):
    required_bytes = disk_space.count_required_bytes(await fetch_newest_version(harness), tmp_path)
    usage = mock.Mock(free=required_bytes - 1)
    monkeypatch.setattr(disk_space, "shutil", mock.Mock(disk_usage=lambda _: usage))
    async with harness.create_client(create_texts(1), state_directory=tmp_path) as client:
        with pytest.raises(InputError, match=f"needs {required_bytes:,} free bytes .* has {usage.free:,}"):
            await client._engine.models.fetch_newest_model()
        assert not count_reads(harness, client)
        usage.free += 1
        await client._engine.models.fetch_newest_model()
    usage.free -= (tmp_path / anchor_file.ANCHOR_FILE_NAME).stat().st_size
    async with harness.create_client(create_texts(1), state_directory=tmp_path) as client:
        await client._engine.models.fetch_newest_model()


@simulate_mean_run
async def test_a_model_beyond_the_memory_is_mapped_from_a_file_or_refused(harness, tmp_path, monkeypatch):
    async with harness.create_client([]) as client:
        loaded = await fetch_model(harness, client, None, tmp_path)
    monkeypatch.setattr(model, "read_memory_limit", lambda: 1000)
    assert_values(loaded, bytes(loaded.data))
    loaded.create_arrays()["bias"][:] = 2
    monkeypatch.setattr(os, "posix_fallocate", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space")))
    with pytest.raises(
        InputError, match=f"needs {loaded.byte_count:,} bytes.* 1,000 bytes of memory.*No space"
    ):
        loaded.create_arrays()
    monkeypatch.setattr(model, "read_memory_limit", lambda: loaded.byte_count)
    assert_values(loaded, bytes(loaded.data))


@simulate_mean_run
async def test_a_load_reuses_only_the_memory_of_deleted_arrays(harness, tmp_path):
    async with harness.create_client([]) as client:
        loaded = await fetch_model(harness, client, None, tmp_path)
    expected_data, kept = bytes(loaded.data), loaded.create_arrays()["bias"][1:]
    kept[:] = 2
    deleted = loaded.create_arrays()
    for values in deleted.values():
        values.fill(3)
    del deleted, values
    assert len(loaded._buffers._idle_buffers) == 1
    assert_values(loaded, expected_data)
    assert (kept == 2).all()


@pytest.mark.parametrize(("value", "is_expected"), [(0.0, False), (63.0, False), (64.0, True), (-1e30, True)])
def test_the_square_sum_does_not_hide_a_large_outlier(value, is_expected):
    weights = np.full(2**15, 1e-4, np.float32)
    weights[300] = value
    assert has_large_outliers(weights, sum_squares(weights)) == has_large_outliers(weights) == is_expected


@simulate_mean_run
async def test_a_task_applies_each_step_twice_and_its_download_does_not(harness, tmp_path, monkeypatch):
    """Once for the load, and once, during the training, for the anchor file."""
    advance_range, byte_counts = Difference.advance_range, collections.Counter()

    def count_bytes(step, anchor_part, *arguments):
        if step._read_range.__class__ is functools.partial:  # Only a member's steps are in a spool.
            byte_counts[phase] += len(anchor_part)
        advance_range(step, anchor_part, *arguments)

    monkeypatch.setattr(Difference, "advance_range", count_bytes)
    monkeypatch.setattr(model, "_MAX_WINDOWED_BYTES", 0)
    monkeypatch.setattr(anchor_cache, "_POLL_GROWTH_FACTOR", 1)
    async with harness.create_client(create_texts(4), state_directory=tmp_path) as client:
        async for task in client.iter_tasks(1):
            phase = "download"
            await task._state.fetch_model()
            phase = "load"
            await task.load_model()
            phase = "training"
            gc.collect()
            await harness.train_task(task, step_seconds=3)
            phase = "submission"
            task.add_trained_tokens(128)
            await task.submit(create_delta(0))
    anchor_bytes = sum(part.byte_count for part in (await fetch_newest_version(harness)).anchor.slices)
    assert byte_counts["download"] == 0
    assert byte_counts["training"] == 3 * anchor_bytes
    assert byte_counts["load"] == pytest.approx(3 * anchor_bytes, rel=0.01)


@simulate_mean_run
async def test_after_a_short_task_the_anchor_is_written_while_the_version_is_computed(
    harness, tmp_path, monkeypatch
):
    fold_slice, write_slice = SliceWorker.fold_slice, anchor_file.AnchorFile.write_slice
    fetch_version, phases, write_phases = model_cache.fetch_version, ["wait"], []

    async def fold_slowly(worker, request):
        await asyncio.sleep(0.5)
        return await fold_slice(worker, request)

    async def fetch_recorded_version(*arguments):
        phases.append("download")
        try:
            return await fetch_version(*arguments)
        finally:
            phases.append("task")

    def record_write(*arguments):
        write_phases.append(phases[-1])
        return write_slice(*arguments)

    monkeypatch.setattr(SliceWorker, "fold_slice", fold_slowly)
    monkeypatch.setattr(model_cache, "fetch_version", fetch_recorded_version)
    monkeypatch.setattr(anchor_file.AnchorFile, "write_slice", record_write)
    async with harness.create_client(create_texts(4), state_directory=tmp_path) as client:
        async for task in client.iter_tasks(1):
            await task.load_model()
            data = bytes((await task._state.fetch_model()).data)
            gc.collect()
            await harness.train_task(task)
            task.add_trained_tokens(128)
            if len(write_phases) == 3 * SLICE_COUNT:
                break
            await task.submit(create_delta(0))
            phases.append("wait")
    assert write_phases == SLICE_COUNT * ["download"] + 2 * SLICE_COUNT * ["wait"]
    assert data == (await download_model(harness, None))[0]


@simulate_mean_run
async def test_a_pending_step_with_a_wrong_result_is_not_stored(harness, tmp_path):
    async with harness.create_client([]) as client:
        anchors = AnchorCache(client._engine._router, tmp_path)
        for _ in range(2):
            await train_rounds(harness, 1)
            running = await fetch_model(harness, client, anchors, tmp_path)
        anchors._slices[0]._steps[0]._seed = bytes(8)
        running_data = bytes(running.data)
        await train_rounds(harness, 1)
        harness.requests.clear()
        newest = await fetch_model(harness, client, anchors, tmp_path)
        assert count_reads(harness, client)["anchor"] == 1
    assert_values(running, running_data)
    assert_values(newest, (await download_model(harness, None))[0])


@pytest.mark.parametrize("is_overlapped", [False, True])
@simulate_mean_run
async def test_a_disk_with_room_for_one_version_never_holds_two(
    harness, tmp_path, monkeypatch, is_overlapped
):
    def count_used_bytes():
        gc.collect()
        paths = [path for path in Path("/proc/self/fd").iterdir() if path.exists()]
        return sum(path.stat().st_size for path in paths if os.readlink(path).startswith(f"{directory}/#"))

    def add_bytes(self, data):
        read_stored = original_add_bytes(self, data)
        used_byte_counts.append(count_used_bytes())
        return read_stored

    def measure_usage(location):
        if location != directory:
            return shutil.disk_usage(location)
        has_anchor = (directory / anchor_file.ANCHOR_FILE_NAME).exists()
        return mock.Mock(free=total_bytes - has_anchor * anchor_bytes - count_used_bytes())

    async def submit_task(task):
        assert (await task.submit(create_delta(0))).accepted

    (directory := tmp_path / "state").mkdir()
    version, original_add_bytes, used_byte_counts = (
        await fetch_newest_version(harness),
        spool.Spool.add_bytes,
        [],
    )
    total_bytes = disk_space.count_required_bytes(version, directory)
    anchor_bytes = sum(part.byte_count for part in version.anchor.slices)
    monkeypatch.setattr(disk_space, "shutil", mock.Mock(disk_usage=measure_usage))
    monkeypatch.setattr(spool.Spool, "add_bytes", add_bytes)
    monkeypatch.setattr(model_cache, "MAX_CONCURRENT_SHARE", 1.0)
    async with (
        harness.create_client(create_texts(3), state_directory=directory) as client,
        asyncio.TaskGroup() as submissions,
    ):
        client._engine.models.is_sequential = False
        async for task in client.iter_tasks(1):
            await task.load_model()
            await train_rounds(harness, 1)
            await harness.train_task(task, step_seconds=12)
            task.add_trained_tokens(128)
            submissions.create_task(submit_task(task)) if is_overlapped else await submit_task(task)
        assert task.model_version >= 2
    assert 0 < max(used_byte_counts) <= total_bytes - anchor_bytes
