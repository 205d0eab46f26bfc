import copy

import ml_dtypes
import numpy as np
import pytest

from bodega.aggregation.folding import UpdateAccumulator, list_weights
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.weights import OuterStep, UpdateWeight
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import FLOAT_DTYPE_NAMES, get_dtype

float_dtypes = pytest.mark.parametrize("dtype", [get_dtype(name) for name in FLOAT_DTYPE_NAMES], ids=str)
both_rules = pytest.mark.parametrize("is_mean", [False, True])


def create_rounds(shares, round_count=1, first_round=0):
    return [
        UpdateWeight(share, share, round_index, progress, 0)
        for round_index in range(first_round, first_round + round_count)
        for share, progress in zip(shares, np.cumsum(shares).tolist(), strict=True)
    ]


def fold_deltas(values, deltas, weights=None, version_length=1000, buffer_names=()):
    model, state = {"t": values}, {}
    pairs = list(zip(deltas, weights or [None] * len(deltas), strict=True))
    for start in range(0, len(pairs), version_length):
        accumulator = UpdateAccumulator(model, state)
        for delta, weight in pairs[start : start + version_length]:
            accumulator.add_update({"t": np.full(values.shape, delta, values.dtype)}, weight, buffer_names)
        model, state = accumulator.compute_version()
    assert (model["t"].dtype, model["t"].shape) == (values.dtype, values.shape)
    return model["t"]


@float_dtypes
@pytest.mark.parametrize("size", [0, 1, 70_000])
def test_float_sum_and_mean(dtype, size):
    values = np.ones(size, dtype)
    assert (fold_deltas(values, [8, -4]) == 5).all()
    assert (fold_deltas(values, [8, -4], create_rounds([0.75, 0.25])) == 6).all()


@float_dtypes
def test_arguments_are_not_modified(dtype):
    version = {"t": np.ones(3, dtype), "buffer": np.ones(3, dtype)}, {}
    for index, weight in enumerate(create_rounds([0.25] * 4, 3)):
        weight.lookahead_factor = 0.5 * (index < 3)
        original = copy.deepcopy(version)
        accumulator = UpdateAccumulator(*version)
        accumulator.add_update(dict.fromkeys(version[0], np.full(3, index, dtype)), weight, ["buffer"])
        result = accumulator.compute_version()
        np.testing.assert_equal(version, original)
        version = result


@pytest.mark.parametrize("dtype", [np.float32, ml_dtypes.bfloat16, np.int64])
@pytest.mark.parametrize("version_length", [1, 3, 8])
def test_result_does_not_depend_on_where_versions_end(dtype, version_length):
    weights = create_rounds([0.125] * 8, 4)[:-3]
    deltas = np.random.default_rng(0).integers(-3, 9, len(weights)).tolist()
    expected = fold_deltas(np.ones(2, dtype), deltas, weights).astype(float)
    actual = fold_deltas(np.ones(2, dtype), deltas, weights, version_length).astype(float)
    np.testing.assert_allclose(actual, expected, rtol=1e-5)


def test_momentum_starts_in_the_second_round_and_a_member_alone_has_none():
    weights = create_rounds([0.25] * 4, 3)
    first, second, third = (fold_deltas(np.zeros(1), [1] * count, weights[:count]) for count in (4, 8, 12))
    assert 1 == first < second - first < third - second
    weights += create_rounds([1.0], 2, first_round=3)
    assert fold_deltas(np.zeros(1), [1] * 12 + [5, 7], weights) == pytest.approx(third + 12)


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
def test_lookahead_is_published_and_taken_out_again(dtype):
    weights = create_rounds([0.25] * 4)
    weights[1].lookahead_factor = 1.0
    assert fold_deltas(np.ones(1, dtype), [2, 6], weights[:2]) == 5
    assert fold_deltas(np.ones(1, dtype), [2, 6, 0, 0], weights, version_length=2) == 3


@pytest.mark.parametrize("version_length", [1, 3])
def test_logged_outer_step_applies_to_floats_only(version_length):
    weights = create_rounds([0.5, 0.5], 2, first_round=1)
    for weight in weights:
        weight.outer_step = OuterStep(momentum=0.75, learning_rate=0.5)
    arguments = [32] * 4, weights, version_length
    assert fold_deltas(np.zeros(1), *arguments) == 16 * (2 * 1.75 + 0.75**2)
    assert fold_deltas(np.zeros(1, np.int64), *arguments) == 64
    assert fold_deltas(np.zeros(1), *arguments, buffer_names={"t"}) == 32


def test_clip_factor_scales_deltas_and_buffer_values():
    weights = create_rounds([0.5, 0.5])
    weights[1].clip_factor, weights[1].buffer_clip_factor = 0.5, 0.25
    assert fold_deltas(np.zeros(1), [2, 8], weights) == 3
    assert fold_deltas(np.zeros(1), [2, 10], weights, buffer_names={"t"}) == 3


def test_buffer_is_the_mean_of_the_first_round_and_stays_between_the_values():
    weights = create_rounds([0.25] * 4, 5)
    variances = [0.01, 0.03, 0.02, 0.02] + [1e-30] * 16
    values = np.ones(1, np.float32)
    assert fold_deltas(values, variances[:4], weights[:4], 1, {"t"}) == pytest.approx(0.02)
    for count in range(5, len(weights)):
        assert 0 < fold_deltas(values, variances[:count], weights[:count], 1, {"t"}) < 0.02


@float_dtypes
@pytest.mark.parametrize("version_length", [1, 3, 8])
@pytest.mark.parametrize("shares", [[0.5, 0.5], [0.25, 0.75], [0.75, 0.75]])
def test_buffer_is_the_weighted_mean_of_every_round(dtype, version_length, shares):
    weights, variances = create_rounds(shares, 3), [7, 7, 4, 4, 1, 9]
    during_round, after_round = (
        fold_deltas(np.ones(1, dtype), variances[:count], weights[:count], version_length, {"t"})
        for count in (5, 6)
    )
    assert (during_round, after_round) == (4 - 3 * shares[0], np.average([1, 9], weights=shares))


@float_dtypes
def test_constant_buffer_keeps_its_values(dtype):
    values, weights = np.arange(1000).astype(dtype), create_rounds([1 / 7] * 7, 5)[:-2]
    assert (fold_deltas(values, [values] * len(weights), weights, 3, {"t"}) == values).all()


def test_mean_of_narrow_integers_saturates():
    assert fold_deltas(np.array([200], np.uint8), [55, 55], create_rounds([0.75, 0.75])) == 255


def test_updates_without_a_recorded_weight_are_averaged():
    updates = [AcceptedUpdate(1, 1, "u", 1, 0, record_count, b"") for record_count in (3, 1)]
    assert fold_deltas(np.ones(1), [8, -4], list_weights(updates, Aggregation.MEAN)) == 6
    assert fold_deltas(np.ones(1), [8, -4], list_weights(updates, Aggregation.SUM)) == 5


@float_dtypes
@both_rules
@pytest.mark.filterwarnings("error")
def test_finite_updates_saturate(dtype, is_mean):
    limit = float(ml_dtypes.finfo(dtype).max)
    values = np.array([limit, -np.inf], dtype)
    weights = create_rounds([0.25] * 4, 3)[:-1] if is_mean else None
    assert fold_deltas(values, [limit] * 11, weights).astype(float).tolist() == [limit, -np.inf]
    for version_length in (1, 11):
        assert np.isfinite(fold_deltas(values, [limit] * 6 + [-limit] * 5, weights, version_length)[0])


@pytest.mark.parametrize("dtype", [get_dtype("F16"), get_dtype("BF16")], ids=str)
@both_rules
def test_steps_below_the_rounding_of_half_precision_add_up(dtype, is_mean):
    weights = create_rounds([1.0], 128) if is_mean else None
    assert fold_deltas(np.ones(1, dtype), [2**-13] * 128, weights, version_length=1) == 1 + 2**-6


def test_integer_sum_is_exact_and_wraps_around():
    assert fold_deltas(np.array([2**63 - 1]), [2**62 + 1, 2**62]) == 0


def test_integer_mean_is_rounded():
    assert fold_deltas(np.array([2**60 + 1]), [10, 20], create_rounds([2 / 3, 1 / 3])) == 2**60 + 14
    assert fold_deltas(np.array([9], np.uint8), [254, 0], create_rounds([0.5, 0.5])) == 8
    assert fold_deltas(np.array([0]), [2**63 - 1], create_rounds([1.0])) == 2**63 - 1


@both_rules
def test_booleans_are_combined_by_or(is_mean):
    values, weights = np.array([True, False]), create_rounds([0.5, 0.5]) if is_mean else None
    assert fold_deltas(values, [False, False], weights).tolist() == [True, False]
    assert fold_deltas(values, [True, True], weights).tolist() == [True, True]
