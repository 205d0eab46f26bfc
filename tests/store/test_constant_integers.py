"""The stores' check that an update of a `mean` run does not change `position_ids`."""

import contextlib

import msgspec
import numpy as np
import pytest

from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import describe_tensors, encode_update
from tests.store.store_cluster import both_sizes, run_scenario


async def restart_stores(cluster, aggregation):
    """Afterwards the model has only `position_ids`, which `submit_update` changes."""
    delta = {"position_ids": np.ones_like(cluster.initial_weights)}
    manifest = msgspec.structs.replace(cluster.config.manifest, aggregation=aggregation)
    cluster.config = msgspec.structs.replace(
        cluster.config, manifest=manifest, model_schema=describe_tensors(delta)
    )
    cluster.create_update = lambda: (delta, encode_update(delta, b""))
    for store in cluster.stores:
        await cluster.restart_store(store)


@both_sizes
@pytest.mark.parametrize("aggregation", [Aggregation.MEAN, Aggregation.SUM])
def test_only_new_updates_of_a_mean_run_are_refused(tmp_path, element_count, aggregation):
    async def scenario(cluster):
        await restart_stores(cluster, Aggregation.SUM)  # Like release 0.4.0, it checks no constant.
        _, earlier_key = await cluster.submit_update("earlier")
        await cluster.wait_for_stores(earlier_key, cluster.stores)
        await restart_stores(cluster, aggregation)
        refusal = pytest.raises(InputError, match="'position_ids', which is a constant")
        with refusal if aggregation == Aggregation.MEAN else contextlib.nullcontext():
            await cluster.submit_update("later")
        await cluster.stop_process("store-0", wipe=True)
        await cluster.start_store("store-0")
        await cluster.wait_for_stores(earlier_key, cluster.stores)

    run_scenario(tmp_path, scenario, element_count)
