"""The arithmetic of anchors and differences."""

from types import SimpleNamespace

import numpy as np
import pytest

from bodega.codec import differences
from bodega.protocol.model.model_metadata import BUFFER_NAMES_KEY
from bodega.protocol.run.features import SAMPLED_UPLOADS
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import get_dtype

DTYPE_NAMES = ["F32", "BF16", "F16"]


def download_tensors(anchor, tensors, encoded_names, bit_count=3):
    difference = differences.encode_version(anchor, tensors, encoded_names, b"header..", bit_count)
    data = bytes(differences.decode_version(anchor, difference))
    assert data[:8] == b"header.."
    decoded, offset = {}, 8
    for name, values in tensors.items():
        decoded[name] = np.frombuffer(data, values.dtype, values.size, offset)
        offset += values.nbytes
    assert offset == len(data)
    return decoded


def advance_anchor(anchor, tensors, encoded_names, version):
    step = differences.encode_step(anchor, tensors, encoded_names, version)
    differences.apply_step(anchor, step)
    return step


@pytest.mark.parametrize("bit_count", [1, 3])
def test_a_version_has_the_whole_progress_since_its_anchor(bit_count):
    progress = np.random.default_rng(0).standard_normal(4096, np.float32)
    anchor = differences.create_anchor(0, {"w": 0 * progress}, {"w"})
    downloaded = download_tensors(anchor, {"w": progress}, {"w"}, bit_count)["w"]
    assert downloaded @ progress == pytest.approx(progress @ progress, rel=1e-4)


@pytest.mark.parametrize("dtype_name", DTYPE_NAMES)
def test_the_error_does_not_accumulate_under_a_constant_drift(dtype_name):
    weights, drift = np.random.default_rng(0).normal(size=(2, 2**17 + 300)) * [[1], [0.1]]
    anchor = differences.create_anchor(0, {"w": weights.astype(get_dtype(dtype_name))}, {"w"})
    for version in range(1, 30):
        tensors = {"w": (weights + version * drift).astype(get_dtype(dtype_name))}
        for max_error in (0.25, 0.1):  # Before and after the round's anchor.
            error = download_tensors(anchor, tensors, {"w"})["w"].astype(float) - tensors["w"].astype(float)
            assert np.linalg.norm(error) < max_error * np.linalg.norm(drift)
            if max_error == 0.25:
                assert len(advance_anchor(anchor, tensors, {"w"}, version)) < 0.27 * drift.size


@pytest.mark.parametrize("dtype_name", DTYPE_NAMES)
def test_zero_constant_and_unencoded_tensors_get_no_noise_from_their_neighbors(dtype_name):
    random, dtype = np.random.default_rng(1), get_dtype(dtype_name)
    tensors = {
        "steps": np.array([2**60 + 1]),
        "trained": random.normal(size=4100).astype(dtype),
        "zero": np.zeros(4100, dtype),
        "bias": random.normal(size=7).astype(dtype),
        "frozen": random.normal(size=4100).astype(dtype),
        "mask": np.array([True, False, True]),
    }
    names = {"trained", "zero", "frozen"}
    anchor = differences.create_anchor(0, tensors, names)
    first = download_tensors(anchor, tensors, names)
    np.testing.assert_allclose(
        first["frozen"].astype(float), tensors["frozen"].astype(float), atol=0.003 * (dtype_name == "F32")
    )
    for version in range(1, 4):
        tensors["trained"] = tensors["trained"] + random.normal(size=4100).astype(dtype)
        advance_anchor(anchor, tensors, names, version)
        decoded = download_tensors(anchor, tensors, names)
        assert decoded["frozen"].tobytes() == first["frozen"].tobytes()
        for name in ("steps", "zero", "bias", "mask"):
            assert decoded[name].tobytes() == tensors[name].tobytes()


@pytest.mark.parametrize("dtype_name", DTYPE_NAMES)
def test_finite_values_stay_finite_and_infinite_ones_stay_exact(dtype_name):
    random, dtype = np.random.default_rng(2), get_dtype(dtype_name)
    limit = float(np.nextafter(dtype.type(np.inf), dtype.type(0)))
    tensors = {"large": np.zeros(4096, dtype), "mask": random.choice([0, -np.inf], 4096).astype(dtype)}
    anchor = differences.create_anchor(0, tensors, tensors)
    for version in range(1, 4):
        tensors["large"] = random.choice([-limit, limit], 4096).astype(dtype)
        advance_anchor(anchor, tensors, tensors, version)
        decoded = download_tensors(anchor, tensors, tensors)
        assert np.isfinite(decoded["large"].astype(float)).all()
        assert decoded["mask"].tobytes() == tensors["mask"].tobytes()


def test_an_anchor_rounds_to_the_nearest_even_bf16_value():
    bits = np.random.default_rng(3).integers(0, 0x7F7F0000, 2**16, np.uint32)
    bits[::2] &= 0xFFFF8000  # Ties.
    bits[::3] |= 0x80000000
    values = bits.view(np.float32)
    anchor = differences.create_anchor(5, {"w": values}, {"w"})
    assert bytes(anchor) == (5).to_bytes(8, "little") + values.astype(get_dtype("BF16")).tobytes()


def test_buffers_integers_and_small_tensors_are_not_encoded():
    schema = {name: TensorSpec(name, [64, 64]) for name in [*DTYPE_NAMES, "F64", "I32"]}
    schema |= {"bias": TensorSpec("F32", [4095]), "table": TensorSpec("F32", [4096])}
    assert differences.find_encoded_names(schema, {BUFFER_NAMES_KEY: '["table"]'}) == set(DTYPE_NAMES)


def test_small_tensors_share_a_segment_but_no_block():
    random = np.random.default_rng(4)
    sizes = [512] * 300 + [300, 512]
    tensors = {
        index: random.normal(size=size).astype("f") * (index % 2 == 0) for index, size in enumerate(sizes)
    }
    anchor = differences.create_anchor(0, {name: 0 * values for name, values in tensors.items()}, tensors)
    assert len(advance_anchor(anchor, tensors, tensors, 1)) == 8 + 3 * 8 + 2 * len(sizes) * 68
    for name, values in download_tensors(anchor, tensors, tensors).items():
        assert np.linalg.norm(values - tensors[name]) <= 0.15 * np.linalg.norm(tensors[name])


@pytest.mark.parametrize("decay", [0, 0.003])
@pytest.mark.parametrize("layout", ["causal", "diagonal", "single"])
@pytest.mark.parametrize(
    ("dtype_name", "large_value"),
    [("F32", -1e9), ("F32", -1e4), ("F32", 30.06), ("BF16", -1e9), ("F16", -1e4)],
)
def test_large_values_do_not_add_errors_to_their_neighbors(dtype_name, large_value, layout, decay):
    is_small = {
        "causal": np.tri(300, dtype=bool).ravel(),
        "diagonal": np.eye(300, dtype=bool).ravel(),
        "single": np.arange(300**2) != 1000,
    }[layout]
    weights, anchor = np.random.default_rng(5).normal(0, 0.02, is_small.size), None
    for version in range(1, 6):
        values = np.where(is_small, weights, large_value) * (1 - decay) ** version
        tensors = {"w": values.astype(get_dtype(dtype_name))}
        anchor = anchor or differences.create_anchor(0, tensors, {"w"})
        errors = download_tensors(anchor, tensors, {"w"})["w"].astype(float) - values
        assert abs(errors[is_small]).max() < 0.0008  # Rounding to BF16 changes them by up to 0.00025.
        advance_anchor(anchor, tensors, {"w"}, version)


def test_only_the_block_of_a_large_value_is_exact():
    tensors = {"w": np.random.default_rng(6).laplace(size=4096 * 256).astype(np.float32)}
    tensors["w"][1000] = 1e9
    difference = differences.encode_version(differences.create_anchor(0, tensors, {"w"}), tensors, {"w"})
    assert len(difference) == 8 + 3 * 8 + 4095 * 100 + 1024


@pytest.mark.parametrize("dtype_name", DTYPE_NAMES)
@pytest.mark.parametrize("zero", [0.0, -0.0])
def test_only_a_tensor_with_zeros_gets_a_second_bit_to_mask_them(dtype_name, zero):
    initial, progress = np.random.default_rng(0).uniform(1, 2, (2, 2, 2**17)).astype(get_dtype(dtype_name))
    initial[1, 5::1000] = progress[1, 5::1000] = zero
    names = ["dense", "pruned"]
    anchor = differences.create_anchor(0, dict(zip(names, initial, strict=True)), names)
    tensors = dict(zip(names, initial + progress, strict=True))
    assert not download_tensors(anchor, tensors, names, bit_count=1)["pruned"][5::1000].any()
    assert len(differences.encode_version(anchor, tensors, names, bit_count=1)) == 8 + 2 * 8 + 512 * (36 + 68)


@pytest.mark.parametrize(
    ("name", "features", "shares", "expected_count"),
    [
        ("weight", [SAMPLED_UPLOADS], [0.001] * 9 + [0.05], 1),
        ("weight", [SAMPLED_UPLOADS], [0.02] * 9, 3),
        ("weight", [SAMPLED_UPLOADS], [0.008, 0.006], 3),  # Two small members of a small run.
        ("weight", [SAMPLED_UPLOADS], [], 3),
        ("weight", [], [0.001] * 9, 3),
        ("lora_A.weight", [SAMPLED_UPLOADS], [0.001] * 9, 3),
    ],
)
def test_only_full_models_of_large_collectives_get_one_bit(name, features, shares, expected_count):
    schema, manifest = {name: TensorSpec("F32", [4096])}, SimpleNamespace(required_features=features)
    updates = [SimpleNamespace(weight=SimpleNamespace(nominal_share=share)) for share in shares]
    assert differences.choose_version_bit_count(schema, manifest, updates) == expected_count


@pytest.mark.parametrize("dtype_name", DTYPE_NAMES)
def test_selected_values_of_any_range_equal_those_of_the_whole_slice(dtype_name):
    """The masked ranges are exact segments, and the first tensor misaligns the second one's anchor."""
    random, dtype = np.random.default_rng(0), get_dtype(dtype_name)

    def create_tensors():
        values = random.standard_normal(20_000)
        values[:600:2] = values[9000:9900:2] = 1e4 * random.uniform(1, 2)
        return {"first": np.ones(300, dtype), "second": values.astype(dtype)}

    names = {"first", "second"}
    old_anchor = differences.create_anchor(0, create_tensors(), names)
    step = differences.Difference(
        advance_anchor(anchor := np.array(old_anchor).data, create_tensors(), names, 1)
    )
    data = differences.encode_version(anchor, create_tensors(), names)
    expected = np.frombuffer(differences.decode_version(anchor, data), dtype)
    assert len(step._segments) > 3 < len(differences.Difference(data)._segments)

    def read_anchor(start, stop, selection):
        step.advance_range(part := np.array(old_anchor[start:stop]).data, start, selection)
        return part

    for _ in range(50):
        start, stop = sorted(random.integers(300, expected.size, 2).tolist())
        output, selection = np.zeros(stop - start, dtype), np.sort(random.integers(-200, stop - start, 8))
        differences.Difference(data).decode_range(
            output.view("u1").data, start * dtype.itemsize, read_anchor, selection
        )
        indexes = np.add.outer(selection, np.arange(256)).ravel()
        indexes = indexes[(indexes >= 0) & (indexes < output.size)]
        np.testing.assert_array_equal(output[indexes], expected[start + indexes])
        assert output.size < 15_000 or np.count_nonzero(output) < output.size / 2
