"""A member without an anchor reads it from several servers at once. The links and the time are simulated."""

import asyncio

import numpy as np
import pytest

from bodega.client.models import anchor_cache, model_copy
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.model import slices
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import encode_tensors
from bodega.simulation.deterministic import cluster
from bodega.transport.bulk import channels
from tests.client.simulated import simulate
from tests.simulation.test_store_scenarios import import_servers, use_small_chunks  # noqa: F401

CHUNK_BYTES = 2**12
SLICE_BYTES = 16 * CHUNK_BYTES


@pytest.fixture
def weights(monkeypatch, slice_count):
    """Scale the model and the chunks down, and return the initial weights."""
    values = np.random.default_rng(0).standard_normal(slice_count * SLICE_BYTES // 2, np.float32)
    weights = values.astype(np.float16)
    create_options = cluster.ClusterOptions
    use_small_chunks(monkeypatch, CHUNK_BYTES)
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", SLICE_BYTES)
    monkeypatch.setattr(channels, "MIN_PAYLOAD_BYTES", 1)
    monkeypatch.setattr(anchor_cache, "_MIN_DIRECT_BYTES", 0)
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors({"weight": weights}))
    monkeypatch.setattr(
        cluster,
        "ClusterOptions",
        lambda **options: create_options(**options | {"download_encoding": "differences"}),
    )
    return weights


async def measure_join(harness, weights, server_chunk_rate, member_chunk_rate):
    """Return the chunks per second."""
    await asyncio.sleep(30)  # The third copies of the version would use the same links.
    version = await harness.cluster.router.call_leader(GetModelVersion())
    async with harness.create_client([]) as client:
        rates = dict.fromkeys(harness.cluster.nodes, server_chunk_rate) | {
            client.member.name: member_chunk_rate
        }
        harness.cluster.network.bytes_per_second |= {name: rate * CHUNK_BYTES for name, rate in rates.items()}
        start_time = harness.get_time()
        model = await model_copy.fetch_version(client._engine._router, None, version)
        seconds = harness.get_time() - start_time
    np.testing.assert_allclose(model.tensors["weight"], weights, atol=0.01)
    return (
        sum(part.byte_count for part in (*version.anchor.slices, *version.differences))
        / CHUNK_BYTES
        / seconds
    )


@pytest.mark.parametrize("slice_count", [64])
@simulate(aggregation=Aggregation.MEAN, shard_count=1, lease_seconds=30.0)
async def test_a_join_is_not_limited_by_the_link_of_one_server(harness, weights):
    """With fewer slices, the rate depends on which stores the seed gives the receipts of each slice."""
    assert await measure_join(harness, weights, server_chunk_rate=50, member_chunk_rate=1000) > 75


@pytest.mark.parametrize("slice_count", [16])
@simulate(aggregation=Aggregation.MEAN, shard_count=1, lease_seconds=30.0)
async def test_a_join_fills_a_slow_link_of_the_member(harness, weights):
    assert await measure_join(harness, weights, server_chunk_rate=1000, member_chunk_rate=12) > 11
