"""Rotated uploads, from `submit` through the stores and the aggregator to the exported model."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from bodega.client.models.model_copy import fetch_model
from bodega.client.training import update_encoding
from bodega.client.training.rotated_delta import RotatedDelta
from bodega.codec.deltas import rotate_delta
from bodega.codec.rotation import decode_blocks, encode_blocks
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import EnableFeature
from bodega.protocol.model.rotated_blocks import compute_tensor_start
from bodega.protocol.run.features import ROTATED_UPLOADS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import encode_tensors, view_update
from bodega.simulation.deterministic import cluster
from tests.client.simulated import LEASE_SECONDS, create_texts, simulate

SHAPES = {"embedding": (20, 256), "adapter": (4, 100), "bias": (300,), "running_var": (5000,)}
ROTATED_NAMES = ("embedding", "adapter")
INITIAL = {name: np.ones(shape, np.float32) for name, shape in SHAPES.items()}
DELTA = {name: np.random.default_rng(0).normal(0, 0.1, shape).astype("f") for name, shape in SHAPES.items()}
DELTA["embedding"][::2] = 0
TRAINED = {name: INITIAL[name] + DELTA[name] for name in SHAPES}


@pytest.fixture
def f32_model(monkeypatch):
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors(INITIAL))


def create_rotated_delta(name, seed=b"seed"):
    return {name: RotatedDelta(rotate_delta(name, DELTA[name], 2, seed), seed, SHAPES[name])}


async def enable_feature(harness):
    await harness.cluster.router.call_leader(EnableFeature(ROTATED_UPLOADS))


def quantize_delta(name, delta, seed):
    """Return `delta` after a round trip through unbiased blocks of 2 bits."""
    start = compute_tensor_start(name)
    blocks = encode_blocks(delta, 2, seed, is_unbiased=True, start=start)
    return decode_blocks(blocks, seed, np.empty_like(delta), start=start)


def compute_relative_error(name, values, expected):
    return np.linalg.norm(values - expected) / np.linalg.norm(DELTA[name])


@pytest.mark.parametrize("name", ROTATED_NAMES)
def test_reference_quantization_has_the_error_of_two_bits(name):
    """The expected error is sqrt(0.1188 / (1 - 0.1188)) = 0.37, less the part that falls on padding.

    It varies with the seed, so the bounds apply to a constant one.
    """
    assert 0.3 < compute_relative_error(name, quantize_delta(name, DELTA[name], b"seed"), DELTA[name]) < 0.43


@pytest.mark.usefixtures("f32_model")
@pytest.mark.parametrize(
    "arguments",
    [{"delta": DELTA}, {"weights": TRAINED}, {"delta": DELTA | create_rotated_delta("embedding")}],
)
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_open_session_rotates_only_weight_matrices_once_the_feature_is_enabled(harness, arguments):
    async with harness.create_client(create_texts(10)) as client:
        async for task in client.iter_tasks(10):
            await task.load_model()
            await harness.train_task(task)
            await enable_feature(harness)
            await asyncio.sleep(LEASE_SECONDS)  # Virtual time, in which a renewal reports the feature.
            with mock.patch.object(update_encoding, "view_update", wraps=view_update) as view_update_spy:
                result = await task.submit(**arguments)
    *_, rotation_seed, _ = view_update_spy.call_args.args
    model = await fetch_model(harness.cluster.router, None, result.update_number, is_exact=True)
    np.testing.assert_array_equal(model.tensors["embedding"][::2], 1)
    for name, initial in INITIAL.items():
        delta = TRAINED[name] - initial if "weights" in arguments else DELTA[name]
        expected = initial + (quantize_delta(name, delta, rotation_seed) if name in ROTATED_NAMES else delta)
        assert compute_relative_error(name, model.tensors[name], expected) < 1e-5, name


@pytest.mark.usefixtures("f32_model")
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_invalid_submissions_are_refused_and_leave_the_task_open(harness):
    adapter = DELTA["adapter"]
    cases = [
        ({"weights": INITIAL}, "leaves the initial weights unchanged"),
        ({"weights": DELTA}, "look like a delta"),
        ({"weights": TRAINED | {"adapter": adapter * np.nan}}, "'adapter' .* not finite"),
        ({"delta": DELTA | {"adapter": adapter * np.inf}}, "'adapter' .* not finite"),
        ({"delta": DELTA | {"adapter": adapter.T}}, "'adapter' .* has shape"),
        ({"delta": DELTA | {"adapter": adapter.astype(float)}}, "'adapter' .* has dtype F64"),
        ({"delta": DELTA | create_rotated_delta("running_var")}, "does not rotate it"),
        (
            {"delta": DELTA | create_rotated_delta("embedding") | create_rotated_delta("adapter", b"other")},
            "seed",
        ),
    ]
    await enable_feature(harness)
    async with harness.create_client(create_texts(10)) as client:
        async for task in client.iter_tasks(10):
            await task.load_model()
            await harness.train_task(task)
            for arguments, message in cases:
                with pytest.raises(InputError, match=message):
                    await task.submit(**arguments)
            result = await task.submit(weights=TRAINED)
    assert result.update_number == 1


@simulate(node_count=1)
async def test_sum_run_refuses_the_feature(harness):
    with pytest.raises(InputError, match="sum aggregation is exact"):
        await enable_feature(harness)


@pytest.mark.parametrize("visible_rms", [0, 0.02])
@pytest.mark.parametrize("argument_name", ["delta", "weights"])
def test_weight_decay_of_an_additive_mask_adds_no_error_to_other_weights(
    monkeypatch, argument_name, visible_rms
):
    weights, change = np.random.default_rng(1).standard_normal((2, 64, 64), np.float32)
    is_visible = np.tri(64, dtype=bool)
    initial = np.where(is_visible, visible_rms * weights, np.float32(-1e4))
    trained = 0.9999 * initial + 0.001 * change
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors({"bias": initial}))

    @simulate(aggregation=Aggregation.MEAN, node_count=1)
    async def run_task(harness):
        await enable_feature(harness)
        async with harness.create_client(create_texts(10)) as client:
            async for task in client.iter_tasks(10):
                await task.load_model()
                await harness.train_task(task)
                values = trained if argument_name == "weights" else trained - initial
                await task.submit(**{argument_name: {"bias": values}})
        model = await fetch_model(harness.cluster.router, None, 1, is_exact=True)
        np.testing.assert_allclose(model.tensors["bias"][is_visible], trained[is_visible], atol=1e-6)

    run_task()
