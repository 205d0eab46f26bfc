"""Every version has exact weights, also in a simulated run with difference downloads."""

import contextlib

import numpy as np
from safetensors.numpy import load_file

from bodega.client.models.model_copy import fetch_model
from bodega.client.models.model_export import export_model
from tests.client.simulated import create_texts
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


@simulate_mean_run
async def test_every_published_version_is_exported_without_an_aggregator(harness, tmp_path):
    router = harness.cluster.router
    async with train_and_stay(harness, 3):
        for name in router.topology.get_process_names("aggregator"):
            harness.cluster.servers[name].kill()
        for version, update_count in (None, 3), (2, 2), (1, 1):
            exported = await export_model(router, tmp_path / f"{version}.safetensors", {}, version)
            weights = load_file(exported.path)
            assert weights["steps"] == exported.update_count == update_count
            expected = INITIAL["bias"] + sum(create_delta(seed)["bias"] for seed in range(update_count))
            np.testing.assert_allclose(weights["bias"], expected, 1e-6)


@simulate_mean_run
async def test_exact_weights_substitute_for_a_lost_anchor(harness):
    async with train_and_stay(harness, 2) as version:
        key = min(key for key in version.blob_keys if key[0].startswith("anchor."))
        list_services(harness, "store")[0]._collector.delete_blob(key)
        data, _ = await download_model(harness, None)
        exact = await fetch_model(harness.cluster.router, None, is_exact=True)
    assert (data, exact.create_arrays()["steps"]) == (exact.data, 2)
