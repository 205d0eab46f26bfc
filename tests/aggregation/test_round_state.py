import itertools

import numpy as np
import pytest

from bodega.aggregation.folding import UpdateAccumulator
from bodega.aggregation.round_state import StoredState, join_state, split_state
from bodega.protocol.model.weights import OuterStep
from bodega.protocol.tensors import encode_tensors, get_dtype
from tests.aggregation.test_folding import create_rounds

ELEMENT_COUNT = 5000
INITIAL = np.random.default_rng(0).normal(0, 0.02, ELEMENT_COUNT).astype(np.float32)
FROZEN = slice(0, 100)


def fold_versions(initial, weights, version_length, is_split, deviation=1e-3, buffer_indexes=()):
    """Return the last master weights, and the stored state of each version."""
    model, states, random = {"t": initial}, [StoredState({}, {})], np.random.default_rng(1)
    for start in range(0, len(weights), version_length):
        accumulator = UpdateAccumulator(model, join_state(states[-1]))
        for index, weight in enumerate(version_weights := weights[start : start + version_length], start):
            delta = random.normal(deviation, deviation, ELEMENT_COUNT).astype(initial.dtype)
            delta[FROZEN] = 0
            accumulator.add_update({"t": delta}, weight, ["t"] if index in buffer_indexes else ())
        model, state = accumulator.compute_version()
        base = None if any(weight.ends_round for weight in version_weights) else states[-1]
        factors = accumulator.get_step_factors()
        states.append(split_state(model, state, factors, base) if is_split else StoredState(state, {}))
    return state.get("t", model["t"]), states[1:]


def check_split_matches_whole(initial, weights, version_length, tolerance=2e-7, **options):
    expected, _ = fold_versions(initial, weights, version_length, False, **options)
    actual, states = fold_versions(initial, weights, version_length, True, **options)
    np.testing.assert_allclose(actual, expected, rtol=1e-6, atol=tolerance)
    np.testing.assert_array_equal(actual[FROZEN], expected[FROZEN])
    return states


@pytest.mark.parametrize("dtype_name", ["F32", "BF16", "F16", "F64"])
@pytest.mark.parametrize("version_length", [1, 3, 8, 11])
def test_a_derived_round_sum_changes_the_weights_only_by_rounding(dtype_name, version_length):
    weights = create_rounds([0.125] * 8, 6)[:-3]
    for weight in weights[:7]:
        weight.lookahead_factor = 1 / weight.round_progress - 1
    check_split_matches_whole(INITIAL.astype(get_dtype(dtype_name)), weights, version_length)


def test_versions_with_outer_steps_and_lookaheads_share_their_round_state():
    weights = create_rounds([1 / 16] * 16, 3)[:-1]
    for weight in weights[16:]:
        weight.outer_step = OuterStep(0.9, 0.7 + weight.round_progress / 10)
        weight.lookahead_factor = 1 - weight.round_progress
    states = check_split_matches_whole(INITIAL, weights, 3)
    assert sum(old.round_state is not new.round_state for old, new in itertools.pairwise(states)) == 2


def test_versions_within_a_round_store_no_array_besides_the_weights():
    states = check_split_matches_whole(INITIAL, create_rounds([1 / 16] * 16, 3)[:-1], 3)
    assert max(len(encode_tensors(state.version_state)) for state in states) < 200
    assert sum(old.round_state is not new.round_state for old, new in itertools.pairwise(states)) == 2


@pytest.mark.parametrize("version_length", [1, 3])
def test_a_change_of_beta_is_noticed_beside_a_large_weight(version_length):
    initial, weights = INITIAL.copy(), create_rounds([1 / 16] * 16, 4)
    initial[0] = 1e4
    weights[25].nominal_share = 0.25
    check_split_matches_whole(initial, weights, version_length)


@pytest.mark.parametrize("value", [np.inf, np.nan, 3e38])
def test_a_tensor_with_an_extreme_weight_stores_its_round_sum(value):
    initial = INITIAL.copy()
    initial[-1] = value
    check_split_matches_whole(initial, create_rounds([0.125] * 8, 3), 3, tolerance=0)


def test_saturated_weights_do_not_change_the_round_sum():
    initial = np.full(ELEMENT_COUNT, 20_000, np.float16)
    check_split_matches_whole(initial, create_rounds([0.125] * 8, 4), 1, tolerance=0.2, deviation=5000)


def test_a_tensor_that_one_update_lists_as_a_buffer_keeps_its_round_sum():
    check_split_matches_whole(INITIAL, create_rounds([0.125] * 8, 4), 1, buffer_indexes=[11])
