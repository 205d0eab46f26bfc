"""The update of a long task is submitted relative to the newest version."""

import ml_dtypes
import msgspec
import numpy as np
import pytest

from bodega.client.fake_trainer import FAKE_TENSOR_LENGTH, FAKE_TENSOR_NAME
from bodega.client.models.model import Model
from bodega.client.models.model_copy import fetch_model
from bodega.client.training.rebase import rebase_update
from bodega.client.training.update_encoding import WeightChange, encode_change
from bodega.codec import differences
from bodega.codec.deltas import decode_delta, encode_delta
from bodega.ledger.leader.submissions import Submissions
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.encodings import MIN_ENCODED_ELEMENTS
from bodega.protocol.model.quantization import dequantize_blocks
from bodega.protocol.run.manifest import Aggregation, Encoding
from bodega.protocol.tensors import (
    encode_tensors,
    parse_header,
    read_buffer_names,
    read_schema,
    view_tensors,
    view_update,
)
from tests.client.simulated import create_texts, simulate
from tests.ledger.released_ledgers import MANIFEST


def create_model(**tensors):
    return Model(ModelVersion(0, bytes(32), 0), memoryview(encode_tensors(tensors)))


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.float16, ml_dtypes.bfloat16])
@pytest.mark.parametrize("shape", [(), (0,), (2, 3)])
def test_only_float_deltas_are_rebased(dtype, shape):
    def create_tensors(value):
        values = np.full(shape, value, dtype)
        return {"weight": values, "running_var": values, "count": np.array(value)}

    update = bytes(view_update(create_tensors(10), b"", ["running_var"]))
    base, newest = create_model(**create_tensors(1)), create_model(**create_tensors(4))
    rebased = bytes(rebase_update(update, base, newest, MANIFEST))
    assert (read_schema(rebased), read_buffer_names(rebased)) == (read_schema(update), {"running_var"})
    expected_tensors = create_tensors(10) | {"weight": np.full(shape, 7, dtype)}
    for name, values in view_tensors(rebased).items():
        assert values.tobytes() == expected_tensors[name].tobytes()


def test_random_low_bits_of_downloads_do_not_change_a_constant_tensor():
    random, count = np.random.default_rng(0), MIN_ENCODED_ELEMENTS
    manifest = msgspec.structs.replace(
        MANIFEST, upload_encoding=Encoding.INT4, download_encoding=Encoding.BF16
    )

    def download_values(value):
        return (value + 1e-3 * random.random(count)).astype(np.float32)

    base, newest = (
        create_model(constant=download_values(1), weight=download_values(value)) for value in (1, 4)
    )
    delta = {
        name: encode_delta(name, np.full(count, value, np.float32), base.schema[name], Encoding.INT4, b"")
        for name, value in {"constant": 0, "weight": 10}.items()
    }
    tensors = view_tensors(bytes(rebase_update(view_update(delta, b""), base, newest, manifest)))
    assert not dequantize_blocks(tensors["constant"], count).any()
    assert dequantize_blocks(tensors["weight"], count).mean() == pytest.approx(7, rel=1e-3)


def test_rotated_update_is_rebased_with_little_further_error():
    delta, progress = np.random.default_rng(0).standard_normal((2, 50, 100), np.float32)
    base, newest = create_model(weight=0 * progress), create_model(weight=progress)
    blocks = encode_delta("weight", delta, base.schema["weight"], Encoding.ROTATED2, b"seed")
    data = bytes(rebase_update(view_update({"weight": blocks}, b"", (), b"seed"), base, newest, MANIFEST))
    seed = parse_header(data, len(data)).rotation_seed
    rebased = decode_delta("weight", view_tensors(data)["weight"], delta.size, seed)
    expected = decode_delta("weight", blocks, delta.size, b"seed") - progress.ravel()
    assert np.linalg.norm(rebased - expected) < 0.12 * np.linalg.norm(expected)


def test_tensor_with_an_additive_mask_stays_exact_in_a_rotated_update():
    base = create_model(bias=np.where(np.tri(64), 0.5, -1e9).astype(np.float32))
    delta = -1e-4 * base.tensors["bias"]
    data = bytes(rebase_update(view_update({"bias": delta}, b"", (), b"seed"), base, base, MANIFEST))
    np.testing.assert_array_equal(view_tensors(data)["bias"], delta)


@pytest.mark.parametrize("encoding", [Encoding.INT4, Encoding.INT8])
def test_tensor_with_an_additive_mask_is_exact_in_an_integer_update_and_its_rebase(encoding):
    weight = np.full((64, 64), 0.5, np.float32)
    base = create_model(bias=np.where(np.tri(64), weight, -1e4), weight=weight)
    manifest = msgspec.structs.replace(MANIFEST, upload_encoding=encoding)
    delta = {name: -1e-4 * values for name, values in base.tensors.items()}
    update = encode_change(WeightChange(delta, None, may_change=False), base, manifest)
    for data in (update, rebase_update(update, base, base, manifest)):
        tensors = view_tensors(bytes(data))
        assert tensors["bias"].tobytes() == delta["bias"].tobytes()
        assert tensors["weight"].nbytes < weight.nbytes / 3


def test_noise_of_difference_downloads_does_not_change_a_frozen_weight():
    delta, noise = np.random.default_rng(0).standard_normal((2, 50, 100), np.float32)
    delta[:, ::2] = 0
    base, newest = create_model(weight=0 * noise), create_model(weight=noise)
    base.has_anchor = True
    blocks = encode_delta("weight", delta, base.schema["weight"], Encoding.ROTATED2, b"seed")
    data = bytes(rebase_update(view_update({"weight": blocks}, b"", (), b"seed"), base, newest, MANIFEST))
    seed = parse_header(data, len(data)).rotation_seed
    rebased = decode_delta("weight", view_tensors(data)["weight"], delta.size, seed)
    assert not rebased[::2].any()
    assert np.corrcoef(rebased[1::2], (delta - noise).ravel()[1::2])[0, 1] > 0.9


def test_downloads_with_different_bit_counts_do_not_change_a_constant_tensor():
    tensors = {"weight": np.random.default_rng(0).standard_normal(2**16, np.float32)}
    anchor = differences.create_anchor(0, tensors, tensors)
    downloads = (differences.encode_version(anchor, tensors, tensors, bit_count=count) for count in (3, 1))
    base, newest = (
        create_model(weight=np.frombuffer(differences.decode_version(anchor, download), np.float32))
        for download in downloads
    )
    base.has_anchor = True
    assert (base.tensors["weight"] != newest.tensors["weight"]).any()
    update = view_update({"weight": 0 * tensors["weight"]}, b"")
    assert not view_tensors(bytes(rebase_update(update, base, newest, MANIFEST)))["weight"].any()


@pytest.mark.parametrize(("server_has_request", "expected_values"), [(True, [1, 0]), (False, [1.5, -0.5])])
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_corpus_of_one_long_task_gets_the_federated_average(
    harness, monkeypatch, server_has_request, expected_values
):
    """Each member has half of the tokens, and each task reaches its member's optimum."""

    def refuse_request(*_):
        raise InputError("malformed request")

    async def train_to_optimum(task, optimum, token_count):
        weights = (await task.load_model())[FAKE_TENSOR_NAME]
        await harness.train_task(task)
        task.add_trained_tokens(token_count)
        return await task.submit({FAKE_TENSOR_NAME: np.resize(optimum, FAKE_TENSOR_LENGTH) - weights})

    if not server_has_request:
        monkeypatch.setattr(Submissions, "find_rebase_version", refuse_request)
    async with harness.create_client(create_texts(10, "long")) as long_client:
        long_task = await anext(tasks := long_client.iter_tasks(10))
        await long_task.load_model()
        async with harness.create_client(create_texts(80)) as client:
            async for task in client.iter_tasks(10):
                await train_to_optimum(task, [1, -1], 128)
        result = await train_to_optimum(long_task, [1, 1], 8 * 128)
        await tasks.aclose()
    model = await fetch_model(harness.cluster.router, None, result.update_number)
    assert model.create_arrays()[FAKE_TENSOR_NAME][:2] == pytest.approx(expected_values, abs=0.05)


@pytest.mark.parametrize(
    "column_count",
    [
        pytest.param(10, id="exact tensor"),
        pytest.param(256, id="whole blocks"),
        pytest.param(
            100, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K447: part of a block")
        ),
    ],
)
def test_rows_that_the_long_task_left_unchanged_are_averaged(column_count):
    delta = np.zeros((5, column_count), np.float32)
    delta[:2] = 1
    base, newest = create_model(weight=0 * delta), create_model(weight=0 * delta + 3)
    base.has_anchor = True
    rebased = view_tensors(bytes(rebase_update(view_update({"weight": delta}, b""), base, newest, MANIFEST)))
    assert (rebased["weight"] == delta - 3).all()
