import hashlib
import math

import ml_dtypes
import numpy as np
import pytest

from bodega.codec.deltas import rotate_delta, rotate_deltas
from bodega.codec.rotation import decode_blocks, encode_blocks, round_values
from bodega.protocol.errors import InvariantError
from bodega.protocol.model.rotated_blocks import MAX_SCALE, ROTATED_DTYPES, compute_rotated_norm
from bodega.protocol.tensors import get_dtype

SEED = b"seed"
MIN_SQUARED_ERRORS = {1: 0.3634, 2: 0.1188, 3: 0.03744, 4: 0.01154}  # Max, 1960, for uniform quantizers.


def create_values(count, seed=0):
    return np.random.default_rng(seed).standard_t(3, count).astype(np.float32)


def decode_values(blocks, count, seed=SEED, **options):
    return decode_blocks(blocks, seed, np.empty(count, np.float32), **options)


def decode_by_specification(blocks, seed):
    indexes = np.arange(256)
    hadamard = (-1) ** np.bitwise_count(indexes[:, None] & indexes).astype(int)
    sign_bytes = np.frombuffer(hashlib.shake_128(seed).digest(1022 * 32), np.uint8)
    signs = 1 - 2 * np.unpackbits(sign_bytes, bitorder="little").astype(int).reshape(1022, 256)
    bits = np.unpackbits(blocks["planes"], axis=2, bitorder="little").astype(int)
    is_masked, terms = blocks["scale"][:, None] < 0, (2 * bits - 1) << np.arange(bits.shape[1])[:, None]
    levels = np.where(is_masked, terms[:, :-1].sum(1), terms.sum(1))
    integers = (levels @ hadamard * signs[0]) @ hadamard * signs[1 + np.arange(len(blocks)) % 1021]
    integers[is_masked & (bits[:, -1] == 0)] = 0
    return (integers.astype(np.float32) * abs(blocks["scale"][:, None]) + np.float32(0)).reshape(-1)


@pytest.mark.parametrize("bit_count", ROTATED_DTYPES)
def test_decoding_and_norm_match_the_specification(bit_count):
    random, dtype = np.random.default_rng(bit_count), ROTATED_DTYPES[bit_count]
    blocks = np.frombuffer(random.bytes(1030 * dtype.itemsize), dtype).copy()
    blocks["scale"] = random.random(len(blocks)) * (random.random(len(blocks)) < 0.9)
    expected = decode_by_specification(blocks, SEED)
    base = create_values(expected.size)
    assert decode_values(blocks, expected.size).tobytes() == expected.tobytes()
    assert decode_values(blocks, expected.size, base=base).tobytes() == (base + expected).tobytes()
    assert compute_rotated_norm(blocks) == pytest.approx(np.linalg.norm(expected.astype(float)))


@pytest.mark.parametrize("density", [0.1, 0.5, 0.98])
@pytest.mark.parametrize("bit_count", [2, 3, 4])
def test_unchanged_values_are_masked(bit_count, density):
    is_changed, base = np.random.default_rng(2).random(100_000) < density, create_values(100_000, 1)
    delta = create_values(base.size) * is_changed
    blocks = encode_blocks(base + delta, bit_count, SEED, is_unbiased=True, base=base)
    decoded = decode_values(blocks, base.size)
    assert decoded.tobytes() == decode_by_specification(blocks, SEED)[: base.size].tobytes()
    assert not decoded[~is_changed].any()
    unmasked_error = MIN_SQUARED_ERRORS[bit_count - 1] / (1 - MIN_SQUARED_ERRORS[bit_count - 1])
    assert np.square(decoded - delta).sum() < 1.1 * density * unmasked_error * np.square(delta).sum()
    assert 1 <= compute_rotated_norm(blocks) / np.linalg.norm(decoded) < 1.26


@pytest.mark.parametrize(("masks_only_zeros", "expected_signs"), [(False, [-1, -1, 1]), (True, [1, -1, 1])])
def test_padding_and_changed_zeros_need_no_mask(masks_only_zeros, expected_signs):
    values, base = create_values(600), create_values(600, 1)
    values[0], values[256], base[256], values[512], base[513] = base[0], -0.0, 0, 0, 0
    blocks = encode_blocks(values, 2, SEED, is_unbiased=True, base=base, masks_only_zeros=masks_only_zeros)
    assert np.sign(blocks["scale"]).tolist() == expected_signs


@pytest.mark.parametrize("magnitude", [1e-30, 1, 1e30])
@pytest.mark.parametrize("is_unbiased", [False, True])
@pytest.mark.parametrize("bit_count", ROTATED_DTYPES)
def test_error_of_heavy_tails_equals_that_of_a_normal_distribution(bit_count, is_unbiased, magnitude):
    values = create_values(100_000) * np.float32(magnitude)
    decoded = decode_values(encode_blocks(values, bit_count, SEED, is_unbiased=is_unbiased), values.size)
    error = np.square(decoded - values, dtype=float).sum() / np.square(values, dtype=float).sum()
    expected = MIN_SQUARED_ERRORS[bit_count]
    assert error == pytest.approx(expected / (1 - expected) if is_unbiased else expected, rel=0.06)


@pytest.mark.parametrize(
    ("bit_count", "large_count", "other_value", "max_error"),
    [
        (1, 256, 0, 0.03),
        (2, 256, 0, 0.015),
        (1, 2, 0, 0.07),
        (2, 2, 1e-30, 0.035),
        (2, 2, 0, 0.07),
        (3, 2, 0, 0.035),
    ],
)
def test_unbiased_errors_average_out_over_seeds(bit_count, large_count, other_value, max_error):
    """Two nearly equal values rotate to points of a coarse lattice, which leaves a small bias.

    With `other_value=0` their block is masked, so its levels have one bit less.
    """
    values = np.full(256, other_value, np.float32)
    values[:large_count] = create_values(large_count)
    seeds = [index.to_bytes(2) for index in range(1000)]
    decoded = [
        decode_values(encode_blocks(values, bit_count, seed, is_unbiased=True), 256, seed) for seed in seeds
    ]
    assert np.linalg.norm(np.mean(decoded, axis=0) - values) < max_error * np.linalg.norm(values)


@pytest.mark.parametrize(
    ("start", "stop"), [(0, 1), (3, 200), (255, 257), (256, 768), (700, 1000), (512, 512)]
)
def test_a_range_decodes_alone_and_in_place(start, stop):
    blocks, total = encode_blocks(create_values(1000), 3, SEED, is_unbiased=False), create_values(1000, 1)
    expected = total.copy()
    expected[start:stop] += 0.5 * decode_values(blocks, 1000)[start:stop]
    part = total[start:stop]
    decode_blocks(blocks[start // 256 : -(-stop // 256)], SEED, part, base=part, start=start, factor=0.5)
    assert total.tobytes() == expected.tobytes()


@pytest.mark.parametrize("dtype", [np.float32, np.float16, ml_dtypes.bfloat16])
def test_a_range_encodes_alone_and_subtracts_in_f32(dtype):
    values, base = create_values(300_001).astype(dtype), create_values(300_001, 1).astype(dtype)
    expected = encode_blocks(values.astype(np.float32) - base.astype(np.float32), 2, SEED, is_unbiased=True)
    blocks = encode_blocks(values[512:], 2, SEED, is_unbiased=True, base=base[512:], start=512)
    assert blocks.tobytes() == expected[2:].tobytes()


@pytest.mark.parametrize("is_unbiased", [False, True])
def test_scales_of_extreme_blocks(is_unbiased):
    values = np.float32([0, 1e-44, 3e38, np.inf, np.nan]).repeat(256)
    blocks = encode_blocks(values, 2, SEED, is_unbiased=is_unbiased)
    np.testing.assert_array_equal(blocks["scale"], [0, 0, MAX_SCALE, np.nan, np.nan])
    assert np.isfinite(decode_values(blocks, 768)).all()


@pytest.mark.parametrize(
    ("bit_count", "scale"), [(2, np.nan), (2, np.inf), (1, -1), (2, 2 * MAX_SCALE), (2, -2 * MAX_SCALE)]
)
def test_norm_of_an_invalid_scale_is_nan(bit_count, scale):
    blocks = np.zeros(3, ROTATED_DTYPES[bit_count])
    blocks["scale"][1] = scale
    assert math.isnan(compute_rotated_norm(blocks))


def test_sizes_are_checked_before_a_kernel_runs():
    blocks = np.zeros(1, ROTATED_DTYPES[2])
    with pytest.raises(InvariantError, match="expected 2 rotated blocks"):
        decode_values(blocks, 256, start=1)
    with pytest.raises(InvariantError, match="base has 3 values"):
        decode_values(blocks, 256, base=create_values(3))


@pytest.mark.parametrize(("dtype_name", "max_bits"), [("F16", 0x7BFF), ("BF16", 0x7F7F)])
def test_16_bit_conversions_match_numpy_for_every_value_and_tie(dtype_name, max_bits):
    narrow = np.arange(max_bits + 1, dtype=np.uint16).view(get_dtype(dtype_name))
    wide = narrow.astype(np.float32)
    ties = wide[:-1] + np.diff(wide) / 2
    values = np.concatenate(
        [wide, ties, np.nextafter(ties, 0), np.nextafter(ties, np.inf), np.float32([3.4e38])]
    )
    zero_blocks = encode_blocks(np.zeros_like(wide), 2, b"seed", is_unbiased=True)
    for apply_sign in (np.positive, np.negative):
        expected = apply_sign(values.clip(max=wide[-1])).astype(narrow.dtype)
        assert round_values(apply_sign(values), np.empty_like(expected)).tobytes() == expected.tobytes()
        decoded = decode_blocks(zero_blocks, b"seed", np.empty_like(wide), base=apply_sign(narrow))
        np.testing.assert_array_equal(decoded, apply_sign(wide))


@pytest.mark.parametrize("has_bases", [False, True])
def test_joined_tensors_get_the_blocks_of_separate_calls(has_bases):
    random, dtypes = np.random.default_rng(0), [get_dtype(name) for name in ("F32", "BF16", "F16")]
    sizes = [20_000, 256, *random.integers(1, 1000, 150)]
    tensors = {
        str(index): random.normal(size=size).astype(dtypes[index % 3]) for index, size in enumerate(sizes)
    }
    bases = {name: values[::-1] for name, values in tensors.items() if has_bases}
    bit_counts = {name: 2 + int(name) % 2 for name in tensors}
    blocks = rotate_deltas(tensors, bit_counts, b"seed", bases)
    for name, values in tensors.items():
        assert (
            blocks[name].tobytes()
            == rotate_delta(name, values, bit_counts[name], b"seed", bases.get(name)).tobytes()
        )
