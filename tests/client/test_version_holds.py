"""A download keeps its version in the stores while it can progress, and otherwise takes a newer one."""

import asyncio

import pytest

from bodega.client.models import anchor_cache, model_copy
from bodega.cluster.backup import download
from bodega.cluster.backup.repository import BackupRepository
from bodega.gateway.chunk_cache import ChunkCache
from bodega.protocol.blobs import BlobKind
from bodega.protocol.limits import DOWNLOAD_TIMEOUT_SECONDS
from bodega.protocol.run.manifest import Aggregation
from bodega.runtime.tasks import run_blocking
from bodega.transport import tensors, version_reader
from bodega.transport.chunk_window import ChunkWindow
from tests.client.simulated import simulate
from tests.client.test_difference_downloads import (
    download_option,  # noqa: F401
    list_services,
    list_stored_keys,
    simulate_mean_run,
    train_rounds,
)

SLOW_STEP_SECONDS = DOWNLOAD_TIMEOUT_SECONDS + 15


def delay_first_step(monkeypatch, module, seconds=SLOW_STEP_SECONDS):
    """Delay `run_blocking` in `module` until `seconds` have passed: for a backup, or the returned tasks."""
    loop, tasks = asyncio.get_running_loop(), []
    end_time = loop.time() + seconds

    async def run_slowly(function, *arguments):
        if module is download or asyncio.current_task() in tasks:
            await asyncio.sleep(end_time - loop.time())
        return await run_blocking(function, *arguments)

    monkeypatch.setattr(module, "run_blocking", run_slowly)
    return tasks


def hold_small_blobs(monkeypatch):
    """The stores otherwise ignore the reads of weights and states that fit into one chunk."""
    monkeypatch.setattr("bodega.store.reads.DIFFERENCE_KINDS", set(BlobKind))


def kill_stores(harness, count):
    names = harness.cluster.router.topology.get_process_names("store")[:count]
    for name in names:
        harness.cluster.servers[name].kill()
    return names


@simulate_mean_run
async def test_version_is_held_past_the_http_cache_while_a_stale_anchor_is_read(harness, monkeypatch):
    class RecordingCache:
        is_enabled = is_available = True

        async def read_chunk(self, store, request):
            cached_byte_counts.append(request.max_byte_count)

    version, cached_byte_counts = await train_rounds(harness, 1), []
    async with harness.create_client([]) as client:
        router = client._engine._router
        router.get_cache_reader = RecordingCache
        tasks = delay_first_step(monkeypatch, anchor_cache)
        tasks.append(asyncio.create_task(model_copy.fetch_version(router, None, version)))
        await train_rounds(harness, 2)
        assert (await tasks[0]).version == version.version
    assert min(cached_byte_counts) > 1


@pytest.mark.parametrize("download_option", ["bf16"], indirect=True)
@simulate_mean_run
async def test_version_without_an_anchor_is_held_between_two_reads(harness, monkeypatch):
    async def copy_slowly(*arguments):
        if asyncio.current_task() is task:
            await asyncio.sleep(SLOW_STEP_SECONDS)
        await copy_blob(*arguments)

    hold_small_blobs(monkeypatch)
    monkeypatch.setattr(ChunkWindow, "track_call", lambda *_, **__: None)  # No read runs ahead.
    version, copy_blob = await train_rounds(harness, 1), tensors.copy_verified_blob
    monkeypatch.setattr(tensors, "copy_verified_blob", copy_slowly)
    task = asyncio.create_task(tensors.download_model(harness.cluster.router, version, is_exact=False))
    await train_rounds(harness, 1)
    assert len(await task) == sum(part.byte_count for part in version.slices)


@simulate_mean_run
async def test_backup_holds_its_version_while_the_destination_is_slow(harness, monkeypatch, tmp_path):
    hold_small_blobs(monkeypatch)
    version, repository = await train_rounds(harness, 1), BackupRepository(tmp_path)
    repository.start_point()
    monkeypatch.setattr(repository, "find_damage", lambda _: {})  # It would start real threads.
    delay_first_step(monkeypatch, download)
    task = asyncio.create_task(download.download_model_blobs(harness.cluster.router, repository, version, []))
    await train_rounds(harness, 2)
    assert [item.digest for item in await task] == [location.digest for location in version.blob_locations]


@simulate_mean_run
async def test_idle_download_stops_holding_its_version(harness, monkeypatch, caplog):
    monkeypatch.setattr(version_reader, "MAX_IDLE_SECONDS", 20.0)
    version = await train_rounds(harness, 1)
    locations = version.location_groups[3]
    async with version_reader.VersionReader(harness.cluster.router, locations, can_restart=True):
        await train_rounds(harness, 1)
        await asyncio.sleep(DOWNLOAD_TIMEOUT_SECONDS)
        assert locations[0].key in list_stored_keys(harness)
        await harness.wait_until(lambda: locations[0].key not in list_stored_keys(harness))
    assert "has waited 20 s" in caplog.text


@pytest.mark.parametrize("download_option", ["differences", "bf16"], indirect=True)
@simulate(aggregation=Aggregation.MEAN)
async def test_deleted_version_is_replaced_while_two_of_its_stores_are_down(harness):
    version, newest = await train_rounds(harness, 1), await train_rounds(harness, 1)
    deleted_keys = version.blob_keys - newest.blob_keys - {item.key for item in version.weight_locations}
    await harness.wait_until(lambda: not deleted_keys & list_stored_keys(harness))
    await harness.wait_until(
        lambda: newest.blob_keys <= list_services(harness, "store")[2]._index.blobs.keys()
    )
    for gateway in list_services(harness, "gateway"):  # Its cache would still serve the deleted version.
        gateway.forwarder.chunks = ChunkCache()
    async with harness.create_client([]) as client:
        kill_stores(harness, 2)
        model = await asyncio.wait_for(model_copy.fetch_version(client._engine._router, None, version), 25)
    assert model.version == newest.version


@simulate_mean_run
async def test_stalled_download_logs_the_cause_and_resumes(harness, caplog):
    version = await train_rounds(harness, 1)
    async with harness.create_client([]) as client:
        [name] = kill_stores(harness, 1)
        task = asyncio.create_task(model_copy.fetch_version(client._engine._router, None, version))
        await asyncio.sleep(SLOW_STEP_SECONDS)
        harness.cluster.servers[name].start()
        assert (await task).version == version.version
    [message] = [message for message in caplog.messages if "download has stalled" in message]
    assert name in message
