"""Downloads as differences, on a simulated cluster whose model has several small slices."""

import asyncio
import collections
import contextlib
import errno

import numpy as np
import pytest

from bodega.aggregation.anchor_writer import AnchorWriter
from bodega.client.models import anchor_cache, anchor_file, model_copy, spool
from bodega.client.models.anchor_cache import AnchorCache
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import EnableFeature, GetModelVersion, ListModelVersions
from bodega.protocol.limits import DOWNLOAD_TIMEOUT_SECONDS
from bodega.protocol.model import slices
from bodega.protocol.model.anchors import MAX_STEP_COUNT
from bodega.protocol.run.features import DIFFERENCE_DOWNLOADS, ROTATED_UPLOADS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.store_messages import BlobChunk, ReadChunk
from bodega.protocol.tensors import encode_tensors, get_dtype, view_tensors
from bodega.simulation.deterministic import cluster
from bodega.simulation.history.mean_model import replay_mean
from bodega.transport.accepted_updates import list_updates
from tests.client.simulated import create_texts, simulate

RANDOM = np.random.default_rng(0)
INITIAL = {
    "steps": np.zeros(1, np.int64),
    "lora_a": RANDOM.normal(0, 1, 12_000).astype(np.float32),
    "lora_b": np.zeros(5000, np.float32),
    "bias": np.ones(7, np.float32),
    "running_var": np.ones(4096, np.float32),
    "bf16": RANDOM.normal(0, 1, 5000).astype(get_dtype("BF16")),
    "f16": RANDOM.normal(0, 1, 5000).astype(np.float16),
}
ENCODED_NAMES = ("lora_a", "lora_b", "bf16", "f16")
SLICE_COUNT = 4
DELTA_DEVIATION = 0.1

simulate_mean_run = simulate(aggregation=Aggregation.MEAN, node_count=1)


@pytest.fixture(autouse=True)
def download_option(monkeypatch, request):
    create_options, option = cluster.ClusterOptions, getattr(request, "param", "differences")
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 2**15)
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors(INITIAL))
    monkeypatch.setattr(
        cluster, "ClusterOptions", lambda **options: create_options(**options | {"download_encoding": option})
    )


class FullDisk(anchor_file.Disk):
    def write_at(self, descriptor, data, offset):
        super().write_at(descriptor, data[:1000], offset)
        raise OSError(errno.ENOSPC, "No space left on device")


def create_delta(seed):
    random = np.random.default_rng(seed)
    delta = {name: random.normal(0, DELTA_DEVIATION, v.size).astype(v.dtype) for name, v in INITIAL.items()}
    return delta | {"steps": np.ones(1, np.int64), "running_var": np.abs(delta["running_var"])}


async def fetch_newest_version(harness, min_update_number=0):
    return await harness.cluster.router.call_leader(GetModelVersion(min_update_number, 30.0))


async def train_rounds(harness, round_count):
    """Each update of a member alone ends a round. Return the last version."""
    async with harness.create_client(create_texts(round_count, f"{harness.get_time()}")) as client:
        async for task in client.iter_tasks(1):
            await task.load_model()
            await harness.train_task(task)
            task.add_trained_tokens(128)
            result = await task.submit(create_delta(len(harness.requests)))
            assert result.accepted
    return await fetch_newest_version(harness, result.update_number)


def count_reads(harness, client):
    reads = harness.list_requests(client, ReadChunk)
    return collections.Counter(name.split(".")[0] for name in {read.blob_name for read in reads})


async def download_model(harness, directory):
    """Return the file that a newly started client decodes, and its number of blobs of each kind."""
    async with harness.create_client([]) as client:
        router = client._engine._router
        version, anchors = await fetch_newest_version(harness), AnchorCache(router, directory)
        model = await model_copy.fetch_version(router, directory, version, anchors=anchors)
    return bytes(model.data), count_reads(harness, client)


async def check_download(harness, directory, **expected_counts):
    """The result must be near the exact weights, and identical to that of a member without an anchor."""
    data, counts = await download_model(harness, directory)
    assert counts == {"difference": SLICE_COUNT} | expected_counts
    assert data == (await download_model(harness, None))[0]
    exact = await model_copy.fetch_model(harness.cluster.router, None, is_exact=True)
    decoded = view_tensors(data)
    assert decoded["steps"] == exact.last_update_number
    for name, values in exact.create_arrays().items():
        error = np.sqrt(np.mean((decoded[name].astype(float) - values.astype(float)) ** 2))
        assert error <= 0.1 * DELTA_DEVIATION * (name in ENCODED_NAMES), name


def list_services(harness, role):
    servers = harness.cluster.servers
    return [servers[name].server.service for name in harness.cluster.router.topology.get_process_names(role)]


def list_stored_keys(harness):
    return {key for store in list_services(harness, "store") for key in store._index.models}


@pytest.mark.parametrize("argument_name", ["delta", "weights"])
@simulate_mean_run
async def test_pruned_and_frozen_weights_keep_their_values(harness, argument_name):
    """Every second weight is never trained. Those of lora_b are 0."""
    await harness.cluster.router.call_leader(EnableFeature(ROTATED_UPLOADS))
    async with harness.create_client(create_texts(3)) as client:
        async for task in client.iter_tasks(1):
            weights, delta = await task.load_model(), create_delta(len(harness.requests))
            assert not weights["lora_b"][::2].any()
            for name in ENCODED_NAMES:
                delta[name][::2] = 0
            await harness.train_task(task)
            task.add_trained_tokens(128)
            arguments = {"delta": delta, "weights": {name: weights[name] + delta[name] for name in delta}}
            result = await task.submit(**{argument_name: arguments[argument_name]})
    model = await model_copy.fetch_model(harness.cluster.router, None, result.update_number, is_exact=True)
    for name in ENCODED_NAMES:
        is_changed = model.tensors[name] != INITIAL[name]
        assert not is_changed[::2].any(), name
        assert is_changed[1::2].mean() > 0.9, name


@pytest.mark.parametrize("max_copied_bytes", [0, 2**24])
@simulate_mean_run
async def test_a_restarted_member_downloads_only_what_it_lacks(
    harness, tmp_path, monkeypatch, max_copied_bytes
):
    monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", max_copied_bytes)
    await check_download(harness, tmp_path, anchor=SLICE_COUNT)
    await check_download(harness, tmp_path)
    for round_count in (1, MAX_STEP_COUNT):
        await train_rounds(harness, round_count)
        await check_download(harness, tmp_path, step=round_count * SLICE_COUNT)
    await train_rounds(harness, MAX_STEP_COUNT + 1)
    await check_download(harness, tmp_path, anchor=SLICE_COUNT)


@pytest.mark.parametrize("download_option", ["differences", "bf16"], indirect=True)
@pytest.mark.parametrize("forges_size", [False, True])
@simulate_mean_run
async def test_http_cache_that_forges_the_last_slice_does_not_change_the_model(
    harness, monkeypatch, forges_size
):
    class ForgingCache:
        is_enabled, forged_count = True, 0
        is_available = property(lambda self: self.is_enabled)

        async def read_chunk(self, store, request):
            chunk = await router.call_process(store, request)
            if request.digest != last_slice.digest:
                return chunk
            if not self.is_enabled:
                return None
            self.forged_count += 1
            return BlobChunk(chunk.byte_count + forges_size, chunk.data if forges_size else bytes(2**20))

    version = await train_rounds(harness, 1)
    monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", 0)  # Reused memory could hold the expected bytes.
    last_slice = version.differences[-1] if version.anchor else version.slices[-1].rounded
    expected_data, _ = await download_model(harness, None)
    async with harness.create_client([]) as client:
        router, cache = client._engine._router, ForgingCache()
        router.get_cache_reader = lambda: cache
        assert (await model_copy.fetch_version(router, None, version)).data == expected_data
    assert cache.forged_count


@simulate_mean_run
async def test_stores_and_history_keep_only_the_newest_chain(harness):
    version = await train_rounds(harness, MAX_STEP_COUNT + 2)
    await asyncio.sleep(45)
    keys = {key for key in list_stored_keys(harness) if not key[0].startswith("model.")}
    assert keys == version.blob_keys - {location.key for location in version.weight_locations}
    assert len(version.anchor.steps) == MAX_STEP_COUNT
    assert not version.rounded_locations
    assert not any(model.anchor for model in await harness.cluster.router.call_leader(ListModelVersions(0)))


@simulate_mean_run
async def test_versions_within_a_round_share_an_anchor(harness):
    async def train_member(index):
        async with harness.create_client(create_texts(6, f"member {index}")) as client:
            async for task in client.iter_tasks(1):
                await task.load_model()
                await harness.train_task(task, step_seconds=3 + index / 2)
                result = await task.submit(create_delta(len(harness.requests)))
                versions.append(await fetch_newest_version(harness, result.update_number))

    versions = []
    await asyncio.gather(*map(train_member, range(4)))
    assert len({version.version for version in versions}) >= 18
    assert 5 <= len({version.anchor.version for version in versions}) <= 9


@pytest.mark.parametrize("round_count", [0, 1])
@pytest.mark.parametrize("is_restarted", [False, True])
@simulate_mean_run
async def test_only_the_corrupt_slice_of_a_cached_anchor_is_replaced(
    harness, tmp_path, round_count, is_restarted
):
    async with harness.create_client([]) as client:
        router = client._engine._router
        version, anchors = await fetch_newest_version(harness), AnchorCache(router, tmp_path)
        await model_copy.fetch_version(router, tmp_path, version, anchors=anchors)
        with (tmp_path / anchor_file.ANCHOR_FILE_NAME).open("r+b") as file:
            file.seek(100)
            file.write(b"\xff" * 8)
        version = await train_rounds(harness, round_count) if round_count else version
        harness.requests.clear()
        anchors = AnchorCache(router, tmp_path) if is_restarted else anchors
        model = await model_copy.fetch_version(router, tmp_path, version, anchors=anchors)
    assert count_reads(harness, client)["anchor"] == 1
    assert bytes(model.data) == (await download_model(harness, None))[0]
    await check_download(harness, tmp_path)


@simulate_mean_run
async def test_a_further_client_starts_from_the_anchor_of_the_first(harness, tmp_path):
    await download_model(harness, tmp_path)
    await train_rounds(harness, 1)
    (slot := tmp_path / "concurrent-1").mkdir()
    await check_download(harness, slot, step=SLICE_COUNT)
    (tmp_path / anchor_file.ANCHOR_FILE_NAME).unlink()
    await check_download(harness, slot)


@simulate_mean_run
async def test_a_slow_member_follows_the_chain_while_it_trains(harness, tmp_path):
    async with harness.create_client(create_texts(1), state_directory=tmp_path) as client:
        models = client._engine.models
        await models.fetch_newest_model()
        harness.requests.clear()
        for _ in range(MAX_STEP_COUNT + 2):
            await train_rounds(harness, 1)
            await asyncio.sleep(3)
        await models.fetch_newest_model()
        expected_counts = {"step": (MAX_STEP_COUNT + 2) * SLICE_COUNT, "difference": SLICE_COUNT}
        assert count_reads(harness, client) == expected_counts
        harness.requests.clear()
        for _ in range(12):
            await train_rounds(harness, 1)
            await asyncio.sleep(3)
        assert count_reads(harness, client) == {"step": 8 * SLICE_COUNT}  # The size of a whole anchor.


@simulate_mean_run
async def test_a_member_with_a_full_disk_downloads_whole_anchors(harness, tmp_path, monkeypatch, caplog):
    with monkeypatch.context() as patch:
        patch.setattr(anchor_file, "Disk", FullDisk)
        await check_download(harness, tmp_path, anchor=SLICE_COUNT)
    assert f"cannot keep the model's anchor in {tmp_path}" in caplog.text
    await check_download(harness, tmp_path, anchor=SLICE_COUNT)
    await check_download(harness, tmp_path)


@simulate_mean_run
async def test_the_loss_of_an_anchor_stops_neither_members_nor_aggregation(harness, tmp_path):
    await download_model(harness, tmp_path)
    version = await train_rounds(harness, 1)
    [store], [aggregator] = list_services(harness, "store"), list_services(harness, "aggregator")
    store._collector.delete_blob(version.anchor.list_location_groups()[0][1].key)
    aggregator._worker._cache.retain_states(lambda *_: False)
    exact = await model_copy.fetch_model(harness.cluster.router, None, is_exact=True)
    assert (await download_model(harness, None))[0] == exact.data
    assert not (await train_rounds(harness, 1)).anchor.steps
    await check_download(harness, tmp_path, anchor=SLICE_COUNT)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@simulate(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=2)
async def test_an_aggregator_fails_after_it_has_uploaded_an_anchor(harness, tmp_path, monkeypatch, fault):
    """The paused one resumes as a second active aggregator, with an anchor for a published version number."""
    await download_model(harness, tmp_path)
    server = harness.cluster.servers[min(harness.cluster.router.topology.get_process_names("aggregator"))]
    writers, write_blobs = [server.server.service._worker._anchors], AnchorWriter.write_blobs

    async def write_blobs_and_fail(writer, *arguments):
        blobs, anchor = await write_blobs(writer, *arguments)
        if writer in writers and blobs.step:
            writers.clear()
            harness.cluster.loop.call_soon(
                server.kill if fault == "kill" else lambda: server.set_paused(True)
            )
        return blobs, anchor

    monkeypatch.setattr(AnchorWriter, "write_blobs", write_blobs_and_fail)
    await train_rounds(harness, 2)
    assert not writers
    harness.cluster.clear_faults()
    await train_rounds(harness, 2)
    await check_download(harness, tmp_path, step=4 * SLICE_COUNT)


@pytest.mark.parametrize("download_option", ["bf16"], indirect=True)
@simulate_mean_run
async def test_the_first_version_after_enabling_the_feature_has_an_anchor(harness, tmp_path):
    await train_rounds(harness, 1)
    await harness.cluster.router.call_leader(EnableFeature(DIFFERENCE_DOWNLOADS))
    assert (await download_model(harness, tmp_path))[1] == {"rounded": SLICE_COUNT}
    await harness.wait_until(
        lambda: list_services(harness, "aggregator")[0]._requires_feature(DIFFERENCE_DOWNLOADS)
    )
    assert not (await train_rounds(harness, 1)).rounded_locations
    await check_download(harness, tmp_path, anchor=SLICE_COUNT)


@pytest.mark.parametrize("download_option", ["exact"], indirect=True)
@simulate_mean_run
async def test_a_run_with_exact_downloads_refuses_the_feature(harness):
    with pytest.raises(InputError, match="download encoding is exact"):
        await harness.cluster.router.call_leader(EnableFeature(DIFFERENCE_DOWNLOADS))


@simulate_mean_run
async def test_a_slow_download_outlasts_the_chain(harness, tmp_path, monkeypatch):
    """Each slice of the anchor takes longer than the stores keep a superseded blob that nobody reads."""
    take_blob = anchor_cache._take_blob

    async def take_blob_slowly(chunks, blob, buffer=None):
        if buffer and asyncio.current_task() is download:
            await asyncio.sleep(DOWNLOAD_TIMEOUT_SECONDS + 10)
        return await take_blob(chunks, blob, buffer)

    await train_rounds(harness, 1)
    expected_result = await download_model(harness, None)
    monkeypatch.setattr(anchor_cache, "_take_blob", take_blob_slowly)
    download = asyncio.create_task(download_model(harness, tmp_path))
    await asyncio.sleep(1)
    await train_rounds(harness, MAX_STEP_COUNT + 1)
    assert await download == expected_result


@simulate_mean_run
async def test_a_disk_without_room_for_the_model_is_named(harness, tmp_path, monkeypatch):
    monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", 0)
    monkeypatch.setattr(spool, "MAX_SPOOL_MEMORY_BYTES", 0)
    monkeypatch.setattr(spool, "Disk", FullDisk)
    with pytest.raises(InputError, match=f"cannot keep model version 0 in {tmp_path}.*No space"):
        await download_model(harness, tmp_path)


@simulate(aggregation=Aggregation.MEAN)
async def test_stores_repair_the_steps_of_earlier_versions(harness):
    version = await train_rounds(harness, 3)
    key = version.anchor.list_location_groups()[1][0].key
    store = next(store for store in list_services(harness, "store") if key in store._index.blobs)
    store._collector.delete_blob(key)
    await harness.wait_until(lambda: key in store._index.blobs)
    audited_versions = await harness.cluster.router.call_leader(ListModelVersions(0, is_retained=True))
    assert key in audited_versions[-1].blob_keys


@pytest.mark.parametrize("download_option", ["bf16", "differences"], indirect=True)
@simulate_mean_run
async def test_a_long_task_leaves_a_constant_tensor_exact(harness, monkeypatch):
    delta = create_delta(0) | {"lora_a": np.zeros_like(INITIAL["lora_a"])}
    monkeypatch.setitem(globals(), "create_delta", lambda _: delta)
    async with harness.create_client(create_texts(1, "long")) as client:
        async for task in client.iter_tasks(1):
            await task.load_model()
            await harness.train_task(task)
            await harness.cluster.router.call_leader(EnableFeature(DIFFERENCE_DOWNLOADS))
            await train_rounds(harness, 8)
            task.add_trained_tokens(8 * 128)
            result = await task.submit(delta)
    model = await model_copy.fetch_model(harness.cluster.router, None, result.update_number, is_exact=True)
    assert model.last_update_number == 9
    np.testing.assert_array_equal(model.tensors["lora_a"], INITIAL["lora_a"])


@simulate(aggregation=Aggregation.MEAN)
async def test_versions_share_a_round_state_that_stores_keep_and_repair(harness):
    """Five members train at once, and each submission after the first finds aggregators without a cache."""
    router, delta, versions = harness.cluster.router, create_delta(0), []
    async with contextlib.AsyncExitStack() as stack:
        clients = [harness.create_client(create_texts(1, str(index))) for index in range(5)]
        iterators = [(await stack.enter_async_context(client)).iter_tasks(1) for client in clients]
        tasks = [await anext(iterator) for iterator in iterators]
        for task in tasks:
            await task.load_model()
            await harness.train_task(task)
            task.add_trained_tokens(128)
        for task in tasks:
            await asyncio.sleep(10)  # The stores delete superseded versions.
            for name in router.topology.get_process_names("aggregator"):
                harness.cluster.servers[name].kill()
                harness.cluster.servers[name].start()
            versions.append(await fetch_newest_version(harness, (await task.submit(delta)).update_number))
            for state in versions[-1].round_states[:1]:
                key, stores = state.location.key, list_services(harness, "store")
                store = next(store for store in stores if key in store._index.blobs)
                store._collector.delete_blob(key)
                await harness.wait_until(lambda key=key, store=store: key in store._index.blobs)
    assert versions[0].round_states
    assert versions[2].round_states == versions[0].round_states
    updates = await list_updates(router, 0, len(tasks))
    expected_change = replay_mean(
        delta["lora_a"].shape, updates, [delta["lora_a"].astype(float)] * len(tasks), versions
    )
    exact = await model_copy.fetch_model(router, None, is_exact=True)
    np.testing.assert_allclose(exact.tensors["lora_a"] - INITIAL["lora_a"], expected_change, atol=2e-6)
