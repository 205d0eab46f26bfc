"""Every retained version can be reproduced, bit for bit, from the stores alone."""

import asyncio
import errno
import functools
import shutil

import numpy as np
import pytest

from bodega.aggregation import aggregator, replay
from bodega.aggregation.slice_worker import SliceWorker
from bodega.client.models import model_copy
from bodega.client.models.model_export import export_model, list_retained_versions
from bodega.cluster.audit.checks import find_version_errors
from bodega.cluster.backup.cut import fetch_cut, fetch_ledger_state
from bodega.cluster.cached_weights import copy_cached_weights
from bodega.cluster.model_replay import replay_model, verify_log_sample
from bodega.cluster.operations.lost_updates import find_lost_updates
from bodega.node.blob_copies import count_version_copies
from bodega.protocol import ledger_messages
from bodega.protocol.errors import ConflictError, CorruptionError, InputError, NotFoundError
from bodega.protocol.ledger_messages import (
    DiscardUpdate,
    EnableFeature,
    ForgetModelVersion,
    GetModelVersion,
    ListModelVersions,
    ModelVersion,
)
from bodega.protocol.run.features import LOGGED_VERSIONS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.tensors import describe_tensors, read_metadata, view_tensors
from bodega.store.space_limits import SpaceLimits
from bodega.transport.accepted_updates import list_updates
from bodega.transport.tensors import download_model
from tests.client.simulated import create_texts, simulate
from tests.client.test_difference_downloads import (
    INITIAL,
    create_delta,
    download_option,  # noqa: F401
    list_services,
    list_stored_keys,
)
from tests.store.test_read_errors import fail_file_calls

simulate_two_aggregators = simulate(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=2)
replay_weights = functools.partial(replay_model, describe_tensors(INITIAL))


@pytest.fixture(autouse=True)
def log_three_versions_per_checkpoint(monkeypatch):
    for module in (aggregator, ledger_messages):
        monkeypatch.setattr(module, "MAX_LOGGED_VERSION_COUNT", 3)
    monkeypatch.setattr(aggregator, "estimate_version_bytes", lambda *_: 2**22)


async def train_tasks(harness, tasks, task_count):
    """Return the newest version. The session stays open, so no checkpoint is requested."""
    router = harness.cluster.router
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    for _ in range(task_count):
        task = await anext(tasks)
        await task.load_model()
        await harness.train_task(task)
        task.add_trained_tokens(128)
        result = await task.submit(create_delta(len(harness.requests)))
    return await router.call_leader(GetModelVersion(result.update_number, 30.0))


async def export_weights(harness, directory, version=None):
    """Export as the operator does, and return the file."""
    path = directory / "model.safetensors"
    await export_model(harness.cluster.router, path, {}, version, replay=replay_weights)
    return path.read_bytes()


async def count_exported_updates(harness, directory, version=None):
    return view_tensors(await export_weights(harness, directory, version))["steps"].item()


def list_aggregators(harness):
    cluster = harness.cluster
    return [cluster.servers[name] for name in cluster.router.topology.get_process_names("aggregator")]


def list_segments(version):
    return [(segment.checkpoint.version, segment.cuts) for segment in version.log]


def list_stored_updates(harness):
    [store] = list_services(harness, "store")
    return [key for key in store.index.blobs if key not in store.index.models]


def destroy_blob(harness, key):
    harness.cluster.log_checker.is_enabled = False
    [store] = list_services(harness, "store")
    assert store.index.remove_blob(key)


@simulate_two_aggregators
async def test_the_version_before_any_recent_update_can_be_exported_after_the_run(harness, tmp_path):
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 9)
        await asyncio.sleep(60)  # The stores delete all that they may.
        assert list_segments(logged) == [(4, (5, 6, 7)), (8, (9,))]
        assert not any(location.key in list_stored_keys(harness) for location in logged.weight_locations)
        assert len(list_stored_updates(harness)) == 5
        for version in range(4, 10):
            assert await count_exported_updates(harness, tmp_path, version) == version
    await asyncio.sleep(60)
    versions = await list_retained_versions(harness.cluster.router)
    assert [model.version for model in versions] == [0, *range(4, 11)]
    assert (versions[-1].is_logged, versions[-1].digest) == (False, logged.digest)
    assert await count_exported_updates(harness, tmp_path, 7) == 7
    assert find_version_errors(await harness.cluster.router.call_leader(ListModelVersions(0)), 9) == []
    assert harness.cluster.log_checker.check_count > 10


@simulate_two_aggregators
async def test_the_operator_exports_every_aggregated_update_without_an_aggregator(harness, tmp_path):
    router = harness.cluster.router
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 7)
        for server in list_aggregators(harness):
            server.kill()
        assert await count_exported_updates(harness, tmp_path) == 7
        assert all(copies.copy_count for copies in await count_version_copies(router, router.topology))
        with pytest.raises(NotFoundError, match="newest stored model version has only 4 of the 7"):
            await export_model(router, tmp_path / "of-a-member", {})


@pytest.mark.parametrize("fault", [None, "restart", "wrong bytes"])
@simulate_two_aggregators
async def test_the_operator_waits_for_a_checkpoint_only_if_the_owners_cannot_deliver(
    harness, tmp_path, monkeypatch, fault
):
    router, path, read_slice = harness.cluster.router, tmp_path / "cached", SliceWorker.read_cached_slice

    def read_zeros(worker, request):
        chunk = read_slice(worker, request)
        return BlobChunk(chunk.byte_count, bytes(len(chunk.data))) if request.slice_index == 2 else chunk

    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 2)
        if fault == "restart":
            list_aggregators(harness)[1].kill()
            list_aggregators(harness)[1].start()
        elif fault:
            monkeypatch.setattr(SliceWorker, "read_cached_slice", read_zeros)
        exported = await export_model(
            router, path, {}, replay=replay_weights, copy_cached=copy_cached_weights
        )
        assert (await router.call_leader(GetModelVersion())).is_logged == (fault is None)
        assert (exported.version, exported.update_count) == (logged.version + bool(fault), 2)
        assert path.read_bytes() == await export_weights(harness, tmp_path, logged.version)


@pytest.mark.parametrize("value", ["", "a", 'é"}' * 50])
@simulate_two_aggregators
async def test_an_export_with_metadata_is_written_once(harness, tmp_path, monkeypatch, value):
    router, path = harness.cluster.router, tmp_path / "output" / "model"
    path.parent.mkdir()
    monkeypatch.setattr("bodega.client.models.model_files.write_model_file", None)
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 2)
        expected = view_tensors(await export_weights(harness, tmp_path, logged.version))
        for options in (
            {"version": logged.version, "replay": replay_weights},
            {"copy_cached": copy_cached_weights},
            {},
        ):
            await export_model(router, path, {"key": value}, **options)
            data = path.read_bytes()
            assert read_metadata(data) == {"format": "pt", "key": value}
            assert int.from_bytes(data[:8], "little") % 8 == 0
            np.testing.assert_equal(view_tensors(data), expected)
            assert list(path.parent.iterdir()) == [path]


@pytest.mark.parametrize("limit_name", ["count", "bytes"])
@simulate_two_aggregators
async def test_the_updates_of_a_segment_are_bounded(harness, monkeypatch, limit_name):
    if limit_name == "count":
        monkeypatch.setattr(aggregator, "_MAX_LOGGED_UPDATE_COUNT", 3)
    else:
        monkeypatch.setattr(aggregator.Aggregator, "_estimate_update_bytes", lambda *_: 2**23 / 2.5)
    async with harness.create_client(create_texts(20)) as client:
        newest = await train_tasks(harness, client.iter_tasks(1), 4)
        assert list_segments(newest) == [(0, (1, 2)), (3, (4,))]


@simulate_two_aggregators
async def test_an_exact_download_stores_the_published_bits(harness, tmp_path):
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 2)
        assert logged.is_logged
        model = await model_copy.fetch_model(harness.cluster.router, None, is_exact=True)
        assert bytes(model.data) == await export_weights(harness, tmp_path, logged.version)


@pytest.mark.parametrize("victim_index", [0, 1])
@simulate_two_aggregators
async def test_the_successor_of_a_killed_owner_replays_its_slices(harness, tmp_path, victim_index):
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, tasks := client.iter_tasks(1), 2)
        servers = list_aggregators(harness)
        servers.pop(victim_index).kill()
        newest = await train_tasks(harness, tasks, 4)
        assert servers[0].server.service.get_metrics()["loaded_slices_total"] > 0
        assert await count_exported_updates(harness, tmp_path, newest.version) == 6


@simulate(aggregation=Aggregation.MEAN, node_count=3, aggregator_count=1)
async def test_the_log_survives_the_loss_of_every_disk_in_turn(harness, tmp_path):
    cluster = harness.cluster
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 6)
        for name in cluster.router.topology.get_process_names("store"):
            cluster.servers[name].kill(loses_power=True)
            shutil.rmtree(cluster.servers[name].data_directory)
            cluster.servers[name].start()
            await asyncio.sleep(15)
        for version in range(7):
            assert await count_exported_updates(harness, tmp_path, version) == version


@simulate_two_aggregators
async def test_a_lost_update_of_the_log_causes_a_checkpoint_and_cannot_be_skipped(harness, tmp_path):
    router = harness.cluster.router
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 2)
        destroy_blob(harness, (await list_updates(router, 0, 1))[0].blob_key)
        assert (await find_lost_updates(router)).updates == []
        with pytest.raises(InputError, match="not waiting for aggregation"):
            await router.call_leader(DiscardUpdate(1))
        await asyncio.sleep(10)
        versions = await list_retained_versions(router)
        assert [(model.version, model.is_logged) for model in versions] == [(0, False), (3, False)]
        assert versions[-1].digest == logged.digest
        assert await count_exported_updates(harness, tmp_path) == 2


@simulate(aggregation=Aggregation.MEAN, node_count=3, aggregator_count=1)
async def test_an_unreachable_update_of_the_log_causes_a_checkpoint_but_its_versions_stay(harness, tmp_path):
    cluster = harness.cluster
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 2)
        await asyncio.sleep(15)
        key = (await list_updates(cluster.router, 0, 1))[0].blob_key
        holder, *others = (cluster.servers[name] for name in cluster.router.topology.active_stores)
        holder.kill()
        for store in (server.server.service for server in others):
            assert store.index.remove_blob(key)
        await asyncio.sleep(15)
        assert not (await cluster.router.call_leader(GetModelVersion())).is_logged
        holder.start()
        assert await count_exported_updates(harness, tmp_path, 1) == 1


@pytest.mark.parametrize("is_transient", [True, False])
@simulate_two_aggregators
async def test_an_update_with_a_read_error_stays_in_the_log_until_its_file_is_lost(
    harness, tmp_path, monkeypatch, is_transient
):
    router = harness.cluster.router
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 2)
        harness.cluster.log_checker.is_enabled = False
        [store] = list_services(harness, "store")
        blob = store.index.blobs[(await list_updates(router, 0, 1))[0].blob_key]
        read_suspect_file = store._storage.read_suspect_file

        async def read_file_slowly(path):
            await asyncio.sleep(3)  # The repair asks for the blob again meanwhile.
            return await read_suspect_file(path)

        with fail_file_calls([blob.path], errno.EIO):
            store._storage.withdraw_blob(blob)
            await asyncio.sleep(15)
            assert not (await router.call_leader(GetModelVersion())).is_logged
            monkeypatch.setattr(store._storage, "read_suspect_file", read_file_slowly)
            if not is_transient:
                blob.path.unlink()
        await asyncio.sleep(15)
        versions = [model.version for model in await list_retained_versions(router)]
        assert (1 in versions) == is_transient
        if is_transient:
            assert await count_exported_updates(harness, tmp_path, 1) == 1


@simulate_two_aggregators
async def test_a_lost_checkpoint_of_the_older_segment_ends_only_that_segment(harness):
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 9)
        destroy_blob(harness, logged.log[0].checkpoint.weight_locations[0].key)
        await asyncio.sleep(10)
        assert list_segments(await harness.cluster.router.call_leader(GetModelVersion())) == [(8, (9,))]


@simulate_two_aggregators
async def test_a_version_whose_update_is_skipped_during_its_fold_is_stored(harness, monkeypatch):
    router, call_ledger, errors = harness.cluster.router, aggregator.call_ledger, []

    async def skip_before_publication(aggregator_router, request, *arguments):
        if (model := getattr(request, "model", None)) and model.version == 2 and model.is_logged:
            discard = harness.cluster.loop.create_task(router.call_leader(DiscardUpdate(2)))
            await harness.wait_until(discard.done)
        try:
            return await call_ledger(aggregator_router, request, *arguments)
        except ConflictError as error:
            errors.append(error)
            raise

    monkeypatch.setattr(aggregator, "call_ledger", skip_before_publication)
    async with harness.create_client(create_texts(20)) as client:
        newest = await train_tasks(harness, client.iter_tasks(1), 2)
        assert (newest.is_logged, len(errors)) == (False, 1)
        assert (await model_copy.fetch_model(router, None, is_exact=True)).tensors["steps"] == 1


@simulate_two_aggregators
async def test_a_replay_with_other_bits_fails_the_audit_and_the_export(harness, tmp_path, monkeypatch):
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 2)
        await verify_log_sample(describe_tensors(INITIAL), harness.cluster.router)
        monkeypatch.setattr(replay.UpdateAccumulator, "add_updates", lambda *_: None)
        with pytest.raises(CorruptionError, match="replaying slice"):
            await verify_log_sample(describe_tensors(INITIAL), harness.cluster.router)
        with pytest.raises(CorruptionError, match="replaying slice"):
            await export_weights(harness, tmp_path, 2)
        assert list(tmp_path.iterdir()) == []


@simulate_two_aggregators
async def test_a_cut_gets_a_checkpoint_without_a_log(harness):
    router = harness.cluster.router
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, tasks := client.iter_tasks(1), 2)
        model = (await fetch_cut(router)).model
        assert (model.digest, model.is_logged, model.log) == (logged.digest, False, ())
        assert (await train_tasks(harness, tasks, 1)).is_logged
        await fetch_ledger_state(router, 5.0)  # This cut has no reader that waits for its model.
        assert (await train_tasks(harness, tasks, 1)).last_update_number == 4


@simulate_two_aggregators
async def test_forgetting_a_version_of_the_log_needs_a_confirmation(harness):
    router = harness.cluster.router
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 6)
        with pytest.raises(InputError, match="versions 0 to 6 are computed from each other"):
            await router.call_leader(ForgetModelVersion(5))
        assert len(await list_retained_versions(router)) == 7
        await router.call_leader(ForgetModelVersion(5, includes_log=True, wait_seconds=30.0))
        assert [model.version for model in await list_retained_versions(router)] == [0, 4, 7]
        await asyncio.sleep(5)
        assert list_stored_updates(harness) == []


@simulate_two_aggregators
async def test_forgetting_a_checkpoint_after_the_log_deletes_the_log_only_on_request(harness, monkeypatch):
    router = harness.cluster.router
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, tasks := client.iter_tasks(1), 3)
        monkeypatch.setattr(aggregator, "MAX_LOGGED_VERSION_COUNT", 0)
        assert list_segments(await train_tasks(harness, tasks, 2)) == [(0, (1, 2, 3))]
        await router.call_leader(ForgetModelVersion(4))
        assert [model.version for model in await list_retained_versions(router)] == [0, 1, 2, 3, 5]
        await router.call_leader(ForgetModelVersion(4, includes_log=True, wait_seconds=30.0))
        assert [model.version for model in await list_retained_versions(router)] == [0, 5, 6]
        await asyncio.sleep(5)
        assert list_stored_updates(harness) == []


@simulate_two_aggregators
async def test_a_store_that_is_low_on_space_keeps_only_the_open_segment(harness, monkeypatch):
    async with harness.create_client(create_texts(20)) as client:
        tasks = client.iter_tasks(1)
        assert list_segments(await train_tasks(harness, tasks, 5)) == [(0, (1, 2, 3)), (4, (5,))]
        monkeypatch.setattr(SpaceLimits, "retention_bytes", 2**60)
        await asyncio.sleep(3)
        assert list_segments(await train_tasks(harness, tasks, 1)) == [(4, (5, 6))]
        assert list_segments(await train_tasks(harness, tasks, 2)) == []


@simulate_two_aggregators
async def test_a_store_that_lacks_space_ends_the_log(harness, monkeypatch):
    """`update_bytes` refuses uploads for as long as the store has an update of the log."""
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, tasks := client.iter_tasks(1), 2)
        [store] = list_services(harness, "store")
        monkeypatch.setattr(SpaceLimits, "retention_bytes", 0)
        monkeypatch.setattr(SpaceLimits, "third_copy_bytes", 0)
        limit = property(lambda _: 2**60 * bool(store._collector.model and store._collector.model.log))
        monkeypatch.setattr(SpaceLimits, "update_bytes", limit)
        await asyncio.sleep(3)
        newest = await train_tasks(harness, tasks, 1)
        assert newest.last_update_number == 3
        assert newest.log_start_number >= 2


@simulate(aggregation=Aggregation.MEAN, node_count=1, settings={"store": {"member_quota_bytes": 600_000}})
async def test_a_members_quota_neither_counts_nor_ends_the_log(harness):
    async with harness.create_client(create_texts(20)) as client:
        [store], tasks = list_services(harness, "store"), client.iter_tasks(1)
        for _ in range(6):
            newest = await train_tasks(harness, tasks, 1)
            store._collector.has_refused_update = True  # As after another member's excess.
            await asyncio.sleep(2)
        assert max(count for member, count in store.index.member_byte_counts.items() if member) > 600_000
        assert list_segments(newest) == [(0, (1, 2, 3)), (4, (5, 6))]


@simulate_two_aggregators
async def test_the_simulator_detects_an_early_deletion(harness, monkeypatch):
    monkeypatch.setattr(ModelVersion, "log_start_number", property(lambda model: model.last_update_number))
    monkeypatch.setattr(ModelVersion, "create_next_log", _create_unbounded_log(ModelVersion.create_next_log))
    failures = harness.cluster.scheduler.failures
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, client.iter_tasks(1), 2)
        await harness.wait_until(lambda: failures, 10)
    assert "no reliable store has update." in failures.pop()


def _create_unbounded_log(create_next_log):
    return lambda model, last_update_number, is_logged, _: create_next_log(
        model, last_update_number, is_logged
    )


@simulate_two_aggregators
async def test_a_client_that_reads_the_weights_of_a_logged_version_is_told_to_upgrade(harness):
    """`model download` of release 0.6.0 does that."""
    async with harness.create_client(create_texts(20)) as client:
        logged = await train_tasks(harness, client.iter_tasks(1), 1)
        await asyncio.sleep(2)
        with pytest.raises(InputError, match=r"model version 1 is logged.*upgrade the client"):
            await download_model(client._engine._router, logged)
