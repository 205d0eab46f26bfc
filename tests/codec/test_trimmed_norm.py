"""Masks and huge values do not count in a trimmed norm, and ordinary weights do."""

import ml_dtypes
import numpy as np
import pytest

from bodega.codec.trimmed_norm import estimate_trimmed_norm

WEIGHTS = np.random.default_rng(0).normal(0, 0.05, (1024, 512)).astype(np.float32)


def create_mask(size, value):
    return np.triu(np.full((size, size), value, np.float32), 1)


@pytest.mark.parametrize(
    "tensor",
    [
        pytest.param(create_mask(128, -1e4), id="additive mask"),
        pytest.param(create_mask(128, np.finfo(np.float32).min), id="minimum of F32"),
        pytest.param(create_mask(1200, -10), id="mask with most of the values"),
        pytest.param(create_mask(256, 1), id="multiplicative mask"),
        pytest.param(create_mask(128, -1e3) + WEIGHTS[:128, :128], id="trained mask"),
        pytest.param(np.arange(4096.0), id="positions"),
        pytest.param(np.full(10**6, -1e9, ml_dtypes.bfloat16), id="constant vector"),
        pytest.param(np.array(1e300), id="scalar"),
        pytest.param(np.zeros(0), id="empty"),
    ],
)
def test_masks_and_huge_values_hardly_change_the_norm(tensor):
    assert estimate_trimmed_norm([WEIGHTS, tensor]) == pytest.approx(np.linalg.norm(WEIGHTS), rel=0.12)


@pytest.mark.parametrize(
    "tensors",
    [
        pytest.param([1e6 * WEIGHTS], id="large weights"),
        pytest.param([np.sign(WEIGHTS.round(1))], id="ternary weights"),
        pytest.param([WEIGHTS * (abs(WEIGHTS) > 0.08)], id="pruned weights"),
        pytest.param([0.01 * WEIGHTS, np.ones(512)], id="normalization gains"),
        pytest.param([np.eye(100)], id="identity"),
        pytest.param([np.zeros(9)], id="zeros"),
        pytest.param([], id="no float"),
    ],
)
def test_ordinary_weights_count_in_full(tensors):
    expected_norm = np.linalg.norm(list(map(np.linalg.norm, tensors)))
    assert estimate_trimmed_norm(tensors) == pytest.approx(expected_norm, rel=0.05)


def test_only_the_smallest_levels_of_a_large_alibi_bias_count():
    bias = np.tril(np.arange(1200.0) - np.arange(1200.0)[:, None])
    expected_norm = np.hypot(np.linalg.norm(WEIGHTS), np.linalg.norm(bias[bias >= -2]))
    assert estimate_trimmed_norm([WEIGHTS, bias]) == pytest.approx(expected_norm, rel=0.12)


def test_mask_beside_zero_weights_is_omitted():
    assert estimate_trimmed_norm([np.zeros(100), create_mask(128, -1e4)]) == 0
