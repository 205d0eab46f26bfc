"""The format of sampled updates, their validation, and the kernel that adds them."""

import hashlib
import math
import zlib

import numpy as np
import pytest

from bodega.codec.deltas import decode_delta, rotate_delta
from bodega.codec.sampling import add_rotated_range, list_sampled_indexes, sample_blocks, sample_update
from bodega.protocol.errors import InputError
from bodega.protocol.model.quantization import QuantizedRange
from bodega.protocol.model.rotated_blocks import MAX_SCALE, compute_rotated_norm
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS, Sampling
from bodega.protocol.tensors import (
    UpdateRules,
    UpdateValidator,
    describe_tensors,
    parse_header,
    validate_update,
    view_file,
    view_tensors,
    view_update,
)

NAME, SEED = "weight", b"seed"


def create_delta(element_count):
    return np.random.default_rng(element_count).standard_normal(element_count, np.float32)


def decode_sample(blocks, element_count, sampling):
    total = np.zeros(element_count, np.float32)
    add_rotated_range(total, NAME, QuantizedRange(blocks, 0, element_count, SEED, sampling), 1.0)
    return total


def test_indexes_follow_the_documented_formula():
    shifts, crc = hashlib.shake_128(b"sampled-uploads").digest(1021), zlib.crc32(NAME.encode())
    expected = [group * 8 + (5 + shifts[(crc + group) % 1021]) % 8 for group in range(2000)]
    assert list_sampled_indexes(NAME, 16_000, Sampling(8, 5)).tolist() == expected


@pytest.mark.parametrize("divisor", SAMPLE_DIVISORS)
@pytest.mark.parametrize("element_count", [256, 300, 8192, 300_001])
def test_the_mean_over_all_offsets_is_exactly_the_unsampled_update(divisor, element_count):
    blocks = rotate_delta(NAME, create_delta(element_count), 2, SEED)
    samplings = [Sampling(divisor, offset) for offset in range(divisor)]
    samples = [decode_sample(sample_blocks(NAME, blocks, part), element_count, part) for part in samplings]
    assert np.count_nonzero(samples, axis=0).max() == 1
    np.testing.assert_array_equal(sum(samples) / divisor, decode_delta(NAME, blocks, element_count, SEED))


@pytest.mark.parametrize("divisor", [1, 4, 32])
def test_any_range_is_added_from_its_own_groups_and_changes_nothing_else(divisor):
    element_count, sampling, random = 200_001, Sampling(divisor, divisor // 3), np.random.default_rng(0)
    sample = sample_blocks(NAME, rotate_delta(NAME, create_delta(element_count), 2, SEED), sampling)
    expected, group_size = decode_sample(sample, element_count, sampling), 256 * divisor
    ranges = [
        (0, 1),
        (255, 257),
        (199_999, element_count),
        *np.sort(random.integers(0, element_count, (30, 2))),
    ]
    for start, stop in ranges:
        blocks, total = (
            sample[start // group_size : math.ceil(stop / group_size)],
            np.ones(element_count + 1, "f"),
        )
        add_rotated_range(
            total[start:stop], NAME, QuantizedRange(blocks, start, stop - start, SEED, sampling), 0.5
        )
        np.testing.assert_array_equal(total[start:stop], 1 + 0.5 * expected[start:stop])
        assert (np.delete(total, slice(start, stop)) == 1).all()


def test_unchanged_weights_stay_unchanged():
    delta, sampling = create_delta(2**16), Sampling(4, 1)
    delta[::7] = delta[:5000] = 0
    decoded = decode_sample(
        sample_blocks(NAME, rotate_delta(NAME, delta, 2, SEED), sampling), 2**16, sampling
    )
    assert not decoded[delta == 0].any()
    assert np.count_nonzero(decoded) == pytest.approx(np.count_nonzero(delta) / 4, rel=0.05)


def test_the_largest_scale_stays_valid():
    blocks = rotate_delta(NAME, create_delta(8192), 2, SEED)
    blocks["scale"] = MAX_SCALE
    assert math.isfinite(compute_rotated_norm(sample_blocks(NAME, blocks, Sampling(32, 0))))


DELTA = {
    NAME: create_delta(2**20),
    "bias": 40 * create_delta(500),
    "running_var": np.ones(9, np.float32),
    "count": np.array(7),
    "empty": np.zeros((0, 3), np.float32),
}
SCHEMA = describe_tensors(DELTA)


def create_update():
    return view_update(
        DELTA | {NAME: rotate_delta(NAME, DELTA[NAME], 2, SEED)}, b"salt", ["running_var"], SEED
    )


@pytest.mark.parametrize("divisor", SAMPLE_DIVISORS[1:])
def test_a_sample_keeps_exact_tensors_and_its_norm_estimates_the_unsampled_one(divisor):
    update, sampling = create_update(), Sampling(divisor, 1)
    sample = bytes(sample_update(update, sampling, b"other salt"))
    assert parse_header(sample, len(sample))[2:] == ({"running_var"}, SEED, sampling)
    tensors = view_tensors(sample)
    assert tensors.pop(NAME).nbytes == 2**20 // 256 // divisor * 68
    np.testing.assert_equal(tensors, {name: DELTA[name] for name in DELTA.keys() - {NAME}})
    (norm, buffer_norm), expected_norms = validate_update(SCHEMA, sample), validate_update(SCHEMA, update)
    assert (norm / math.sqrt(divisor), buffer_norm) == pytest.approx(expected_norms, rel=0.01)


@pytest.mark.parametrize(
    ("divisor", "offset", "expected_message"),
    [
        ("3", "0", "sample_divisor=3"),
        ("0", "0", "sample_divisor=0"),
        ("64", "0", "sample_divisor=64"),
        ("4", "4", "sample_offset=4"),
        ("4", "-1", "invalid header"),
        ("8", "0", r"shape \(1024,\)"),
    ],
)
def test_invalid_sampling_is_refused(divisor, offset, expected_message):
    tensors = view_tensors(bytes(sample_update(create_update(), Sampling(4, 0), b"salt")))
    metadata = {"rotation_seed": SEED.hex(), "sample_divisor": divisor, "sample_offset": offset}
    with pytest.raises(InputError, match=expected_message):
        validate_update(SCHEMA, view_file(tensors, metadata))


def test_the_rules_of_cluster_version_5_refuse_a_sample():
    sample = bytes(sample_update(create_update(), Sampling(4, 0), b"salt"))
    with pytest.raises(InputError, match="cluster version 6"):
        UpdateValidator(SCHEMA, len(sample), UpdateRules(True, True, allows_sampling=False)).check_bytes(
            sample
        )
