import ml_dtypes
import numpy as np
import pytest

from bodega.aggregation.folding import UpdateAccumulator, UpdateWeight, compute_weights
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.manifest import Aggregation
from bodega.protocol.tensors import FLOAT_DTYPE_NAMES, encode_update, get_dtype

float_dtypes = pytest.mark.parametrize("dtype", [get_dtype(name) for name in FLOAT_DTYPE_NAMES], ids=str)


def fold_deltas(aggregation, model, deltas, record_counts=None, staleness=0):
    updates = [AcceptedUpdate(0, 1, "u", 1, 0, count, b"") for count in record_counts or [1] * len(deltas)]
    accumulator = UpdateAccumulator({"t": model}, {}, aggregation)
    contents = [encode_update({"t": np.full(model.shape, delta, model.dtype)}, b"") for delta in deltas]
    accumulator.add_updates(contents, compute_weights(updates, staleness))
    result = accumulator.compute_version()[0]["t"]
    assert (result.dtype, result.shape) == (model.dtype, model.shape)
    return result


@float_dtypes
@pytest.mark.parametrize("shape", [(), (0, 2), (3, 70_000)])
def test_float_sum_and_mean(dtype, shape):
    model = np.ones(shape, dtype)
    assert (fold_deltas(Aggregation.SUM, model, [8, -4], [3, 1], staleness=3) == 5).all()
    assert (fold_deltas(Aggregation.MEAN, model, [8, -4], [3, 1]) == 6).all()
    assert (fold_deltas(Aggregation.MEAN, model, [8, -4], [3, 1], staleness=3) == 3.5).all()


def test_staleness_never_removes_an_update_and_a_future_base_counts_as_fresh():
    model = np.zeros(1, np.float32)
    assert 0 < fold_deltas(Aggregation.MEAN, model, [1], staleness=10**9)[0] < 1
    assert fold_deltas(Aggregation.MEAN, model, [1], staleness=-5)[0] == 1


@float_dtypes
@pytest.mark.parametrize("aggregation", Aggregation)
@pytest.mark.filterwarnings("error")
def test_finite_updates_saturate(dtype, aggregation):
    limit = float(ml_dtypes.finfo(dtype).max)
    model = np.array([limit, -np.inf], dtype)
    assert fold_deltas(aggregation, model, [limit] * 3).astype(float).tolist() == [limit, -np.inf]
    assert np.isfinite(fold_deltas(aggregation, model, [limit, limit, -limit, -limit, -limit])[0])


@pytest.mark.parametrize("dtype", [get_dtype("F16"), get_dtype("BF16")], ids=str)
@pytest.mark.parametrize("aggregation", Aggregation)
def test_steps_below_the_rounding_of_half_precision_add_up(dtype, aggregation):
    model, master_weights = {"half": np.ones(2, dtype), "single": np.ones(2, np.float32)}, {}
    update = encode_update({name: np.full_like(tensor, 2**-13) for name, tensor in model.items()}, b"")
    for step_count in range(1, 129):
        accumulator = UpdateAccumulator(model, master_weights, aggregation)
        accumulator.add_updates([update], [UpdateWeight(1.0, 1.0)])
        model, master_weights = accumulator.compute_version()
        assert list(master_weights) == ["half"]
        assert (master_weights["half"] == 1 + step_count * 2**-13).all()
        assert np.array_equal(model["half"], model["single"].astype(dtype))
    assert (model["half"] == 1 + 2**-6).all()


def test_integer_sum_is_exact_and_wraps_around():
    model = np.array([2**63 - 1], np.int64)
    assert fold_deltas(Aggregation.SUM, model, [2**62 + 1, 2**62])[0] == 0


def test_integer_mean_is_rounded_and_ignores_staleness():
    assert fold_deltas(Aggregation.MEAN, np.array(2**60 + 1), [10, 20], [2, 1], staleness=99) == 2**60 + 14
    assert fold_deltas(Aggregation.MEAN, np.array([9], np.uint8), [254, 0])[0] == 8
    assert fold_deltas(Aggregation.MEAN, np.array([0]), [2**63 - 1])[0] > 2**62


@pytest.mark.parametrize("aggregation", Aggregation)
def test_booleans_are_combined_by_or(aggregation):
    model = np.array([True, False])
    assert fold_deltas(aggregation, model, [False]).tolist() == [True, False]
    assert fold_deltas(aggregation, model, [True, True]).tolist() == [True, True]
