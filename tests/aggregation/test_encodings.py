"""Quantized uploads and rounded downloads."""

import msgspec
import numpy as np
import pytest

from bodega.codec.deltas import decode_delta, encode_delta, rotate_delta
from bodega.protocol.errors import InputError
from bodega.protocol.model import slices
from bodega.protocol.model.encodings import (
    choose_encodings,
    decode_rounded_slice,
    encode_rounded_slice,
)
from bodega.protocol.model.quantization import BLOCK_ELEMENTS, dequantize_blocks, quantize_values
from bodega.protocol.run.manifest import Aggregation, Encoding, TensorSpec
from bodega.protocol.tensors import decode_tensors, encode_update, get_dtype, validate_update, view_update
from bodega.transport.tensors import download_model
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import run_scenario

both_dtypes = pytest.mark.parametrize(("dtype_name", "max_code"), [("Q4", 7), ("Q8", 127)])


@both_dtypes
def test_rounding_is_unbiased_and_within_one_step(dtype_name, max_code):
    random = np.random.default_rng(0)
    values = random.standard_t(3, 3 * BLOCK_ELEMENTS).astype(np.float32)
    steps = np.abs(values).reshape(3, -1).max(axis=1).repeat(BLOCK_ELEMENTS) / max_code
    samples = [
        dequantize_blocks(quantize_values(values, dtype_name, random), values.size) for _ in range(400)
    ]
    errors = (np.array(samples) - values) / steps
    assert np.abs(errors).max() <= 1.001
    assert np.abs(errors.mean(axis=0)).max() < 0.11  # Rounding to nearest would give 0.5.


@both_dtypes
@pytest.mark.parametrize("value", [0.0, 1e-45, -1e-30, np.finfo(np.float32).max, np.finfo(np.float32).min])
def test_extreme_values_and_a_partial_block(dtype_name, max_code, value):
    values = np.full(BLOCK_ELEMENTS + 5, value, np.float32)
    blocks = quantize_values(values, dtype_name, np.random.default_rng(0))
    decoded = dequantize_blocks(blocks, values.size).astype(float)
    np.testing.assert_allclose(decoded, values, rtol=1e-6, atol=1e-40)
    norm, _ = validate_update({"a": TensorSpec("F32", [values.size])}, encode_update({"a": blocks}, b""))
    assert norm == pytest.approx(np.linalg.norm(decoded), rel=1e-6, abs=0)


def test_invalid_blocks_are_refused():
    blocks = quantize_values(np.ones(300, np.float32), "Q4", np.random.default_rng(0))
    for spec, buffer_names, message in [
        (TensorSpec("F32", [400]), (), "has shape"),
        (TensorSpec("I32", [300]), (), "only the delta of a float"),
        (TensorSpec("Q4", [3]), (), "only the delta of a float"),
        (TensorSpec("F32", [300]), ["a"], "only the delta of a float"),
    ]:
        with pytest.raises(InputError, match=message):
            validate_update({"a": spec}, encode_update({"a": blocks}, b"", buffer_names))
    for scale in (np.inf, np.nan, 1e38, -1e38):  # Seven times the last two overflows.
        blocks["scale"][1] = scale
        with pytest.raises(InputError, match="not finite"):
            validate_update({"a": TensorSpec("F32", [300])}, encode_update({"a": blocks}, b""))


def test_invalid_rotated_blocks_are_refused():
    schema = {"a": TensorSpec("F32", [3, 100])}
    blocks = encode_delta("a", np.ones(300, np.float32), schema["a"], Encoding.ROTATED2, b"seed")
    assert validate_update(schema, view_update({"a": blocks}, b"", (), b"seed"))[0] == pytest.approx(
        18.4, rel=0.03
    )
    for tensor, seed, message in [
        (blocks, b"", "has no rotation_seed"),
        (blocks, bytes(33), "invalid header.*rotation_seed"),
        (blocks[:1], b"seed", "has shape"),
    ]:
        with pytest.raises(InputError, match=message):
            validate_update(schema, view_update({"a": tensor}, b"", (), seed))
    for scale in (np.inf, np.nan, 1e34, -1e34):
        blocks["scale"][1] = scale
        with pytest.raises(InputError, match=r"scale exceeds .* in magnitude"):
            validate_update(schema, view_update({"a": blocks}, b"", (), b"seed"))


@pytest.mark.parametrize("encoding", [Encoding.EXACT, Encoding.ROTATED2])
def test_adjacent_tensors_have_the_right_norms_and_error(encoding):
    schema = dict.fromkeys("abcde", TensorSpec("F32", [2, 128]))
    delta = {
        name: encode_delta(name, np.ones((2, 128), "f"), schema[name], encoding, b"s") for name in "abde"
    }
    expected_norm = np.linalg.norm([decode_delta(name, data, 256, b"s") for name, data in delta.items()])
    delta["c"] = np.ones((2, 128), "f")
    assert validate_update(schema, view_update(delta, b"", ["c"], b"s")) == pytest.approx((expected_norm, 16))
    delta["e"] = encode_delta("e", delta["c"] * np.nan, schema["e"], encoding, b"s")
    with pytest.raises(InputError, match=r"tensor 'e' .* not finite"):
        validate_update(schema, view_update(delta, b"", ["c"], b"s"))


def test_only_large_mean_runs_are_encoded_by_default():
    small, large = ({"a": TensorSpec("F32", [count])} for count in (2**18, 2**18 + 1))
    assert choose_encodings(large, Aggregation.MEAN, None, None) == ("sampled", "differences")
    adapter = {f"{name}.lora_A.weight": spec for name, spec in large.items()}
    assert choose_encodings(adapter, Aggregation.MEAN, None, None) == ("rotated2", "differences")
    assert choose_encodings(large, Aggregation.MEAN, "exact", None) == ("exact", "differences")
    assert choose_encodings(small, Aggregation.MEAN, None, None) == ("exact", "exact")
    assert choose_encodings(large, Aggregation.SUM, None, None) == ("exact", "exact")
    with pytest.raises(InputError, match="sum is exact"):
        choose_encodings(large, Aggregation.SUM, "int8", None)
    with pytest.raises(InputError, match="expected exact, bf16 or differences"):
        choose_encodings(large, Aggregation.MEAN, None, "int8")


async def restart_store(cluster, aggregation):
    replace = msgspec.structs.replace
    manifest = replace(cluster.config.manifest, aggregation=aggregation)
    cluster.config = replace(cluster.config, manifest=manifest)
    await cluster.restart_store("store-0")


def test_rotated_blocks_need_a_mean_run(tmp_path):
    async def scenario(cluster):
        await restart_store(cluster, Aggregation.SUM)
        update = view_update(
            {"weights": rotate_delta("weights", cluster.initial_weights, 2, b"s")}, b"", (), b"s"
        )
        with pytest.raises(InputError, match="need a mean run"):
            await upload_blob(cluster.member, "update.1.a", bytes(update))

    run_scenario(tmp_path, scenario, 5000, store_count=1, dtype=np.float32)


@pytest.mark.parametrize(
    ("encoding", "element_count"),
    [
        ("int4", 5001),
        ("int4", 400_001),
        ("int8", 400_001),
        ("bf16", 400_001),
        ("rotated2", 5001),
        ("rotated2", 400_001),
        ("rotated1", 400_001),
    ],
)
def test_model_is_the_sum_of_the_decoded_updates(tmp_path, monkeypatch, encoding, element_count):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 600_040)  # Slices then begin inside blocks.

    async def scenario(cluster):
        manifest = msgspec.structs.replace(cluster.config.manifest, download_encoding=Encoding.BF16)
        await restart_store(cluster, Aggregation.MEAN)
        expected = cluster.initial_weights.astype(float)
        for update_id in "abc":
            delta = 1000 * cluster.random.standard_normal(element_count, np.float32)
            seed = update_id.encode()
            delta = encode_delta("weights", delta, cluster.config.model_schema["weights"], encoding, seed)
            expected += decode_delta("weights", delta, element_count, seed).astype(float)
            data = bytes(view_update({"weights": delta}, b"", (), seed))
            assert len(data) < 2.1 * element_count
            blob = await upload_blob(cluster.member, f"update.1.{update_id}", data)
            cluster.ledger.accept_update(update_id, blob.digest)
        cluster.config = msgspec.structs.replace(cluster.config, manifest=manifest)  # The aggregator sums.
        cluster.start_aggregator()
        weights = await cluster.fetch_final_weights()
        np.testing.assert_allclose(weights, expected, rtol=1e-7)
        rounded = decode_tensors(await download_model(cluster.member, cluster.ledger.model, is_exact=False))
        assert rounded["weights"].dtype == np.float32
        bf16 = get_dtype("BF16")
        np.testing.assert_array_equal(rounded["weights"].astype(bf16), weights.astype(bf16))

    run_scenario(tmp_path, scenario, element_count, store_count=1, dtype=np.float32)


def test_bf16_trainer_sees_a_small_step_from_downloaded_weights():
    values = np.repeat(np.float32([0, 1.5, -1.5, np.finfo(np.float32).max]), 20_000)
    data = memoryview(bytes(encode_rounded_slice(b"", {"a": values}, ["a"])))
    decoded = np.frombuffer(b"".join(decode_rounded_slice(data, np.random.default_rng(0))), np.float32)
    zeros, *rows, largest = decoded.reshape(4, -1)
    assert not zeros.any()
    assert np.isfinite(largest).all()
    for row, value in zip(rows, (1.5, -1.5), strict=True):
        stepped = (row + np.float32(1e-3)).astype(get_dtype("BF16")).astype(float)
        assert stepped.mean() - value == pytest.approx(1e-3, rel=0.1)
