"""Versions without exact weights, in a simulated run with difference downloads."""

import asyncio
import contextlib

import numpy as np
import pytest
from safetensors.numpy import load_file

from bodega.aggregation import aggregator
from bodega.client.models.model_copy import fetch_model
from bodega.client.models.model_export import export_model, list_retained_versions
from bodega.cluster.audit.checks import find_version_errors
from bodega.cluster.backup.cut import fetch_cut
from bodega.cluster.operations.lost_updates import discard_updates, find_lost_updates
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ForgetModelVersion, ListModelVersions, ListUpdates
from bodega.protocol.manifest import Aggregation
from tests.client.simulated import create_texts, simulate
from tests.client.test_difference_downloads import (
    INITIAL,
    create_delta,
    download_model,
    download_option,  # noqa: F401
    fetch_newest_version,
    list_services,
    simulate_mean_run,
)


@contextlib.asynccontextmanager
async def train_and_stay(harness, update_count):
    """Yield the newest version while a member alone is in the task after `update_count` updates."""
    async with harness.create_client(create_texts(update_count + 1)) as client:
        deltas = list(map(create_delta, range(update_count)))
        async for task in client.iter_tasks(1):
            await task.load_model()
            if not deltas:
                yield await fetch_newest_version(harness)
                break
            await harness.train_task(task)
            assert (await task.submit(deltas.pop(0))).accepted


def restart_aggregators(harness):
    for name in harness.cluster.router.topology.get_process_names("aggregator"):
        harness.cluster.servers[name].kill()
        harness.cluster.servers[name].start()


async def check_export(harness, directory, seeds):
    exported = await export_model(harness.cluster.router, directory / "model.safetensors", {})
    weights = load_file(exported.path)
    assert weights["steps"] == exported.update_count == len(seeds)
    expected = INITIAL["bias"] + sum(create_delta(seed)["bias"] for seed in seeds)
    np.testing.assert_allclose(weights["bias"], expected, 1e-6)


@pytest.mark.parametrize("is_restarted", [False, True])
@simulate(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=2)
async def test_an_export_gets_a_checkpoint_with_every_update(harness, tmp_path, is_restarted):
    router = harness.cluster.router
    async with train_and_stay(harness, 3) as version:
        assert (version.version, version.checkpoint) == (3, (0, 0))
        with pytest.raises(InputError, match="version 3 is not retained"):
            await export_model(router, tmp_path / "model.safetensors", {}, 3)
        with pytest.raises(InputError, match="is not older"):
            await router.call_leader(ForgetModelVersion(0))
        await asyncio.sleep(8)  # The stores delete what they do not need.
        if is_restarted:
            restart_aggregators(harness)
        await check_export(harness, tmp_path, [0, 1, 2])
    assert [model.version for model in await list_retained_versions(router)] == [0, 4]
    assert not find_version_errors(await router.call_leader(ListModelVersions(0)), 3)


@simulate_mean_run
async def test_checkpoints_follow_the_update_count_and_the_end_of_the_run(harness, monkeypatch):
    monkeypatch.setattr(aggregator, "UPDATES_PER_CHECKPOINT", 3)
    async with train_and_stay(harness, 5) as version:
        assert version.checkpoint == (3, 3)
    await asyncio.sleep(5)
    assert (await fetch_newest_version(harness)).exact_update_number == 5
    assert not list_services(harness, "store")[0]._collector.pending_updates


@simulate_mean_run
async def test_a_backup_gets_a_checkpoint(harness):
    async with train_and_stay(harness, 2):
        cut = await fetch_cut(harness.cluster.router)
    assert (cut.model.checkpoint, cut.model.last_update_number) == (None, 2)


@simulate_mean_run
async def test_a_checkpoint_substitutes_for_a_lost_anchor(harness):
    async with train_and_stay(harness, 2) as version:
        key = min(key for key in version.blob_keys if key[0].startswith("anchor."))
        list_services(harness, "store")[0]._collector.delete_blob(key)
        data, _ = await download_model(harness, None)
        exact = await fetch_model(harness.cluster.router, None, is_exact=True)
    assert (data, exact.create_arrays()["steps"]) == (exact.data, 2)


@simulate_mean_run
async def test_an_update_that_is_lost_before_its_checkpoint_can_be_skipped(harness, tmp_path):
    router = harness.cluster.router
    async with train_and_stay(harness, 3):
        [update] = await router.call_leader(ListUpdates(1, 1))
        list_services(harness, "store")[0]._collector.delete_blob(update.blob_key)
        assert (await find_lost_updates(router)).updates == [update]
        await discard_updates(router, [update])
        await check_export(harness, tmp_path, [0, 2])
