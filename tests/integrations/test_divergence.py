"""The rule that finds a diverged task in its losses."""

import math

import numpy as np
import pytest

from bodega.integrations.steps.divergence import find_divergence


def is_refused(losses, sizes, is_token_loss=True):
    sizes = np.broadcast_to(sizes, len(losses))
    return find_divergence(np.array(losses, float), sizes, sizes, is_token_loss=is_token_loss) is not None


@pytest.mark.parametrize(
    ("losses", "sizes"),
    [
        pytest.param([1.0, 9.3, 14.9, 43.8, 15.7, 44.4], 64, id="distilgpt2 with AdamW at 0.03"),
        pytest.param([4.59, 323, 1030, 235], 32, id="distilgpt2 with SGD at 0.3"),
        pytest.param([5.5, 21.3, 9.7, 8.4, 7.7, 7.1, 7.5, 7.1, 6.8, 7.0], 92, id="distilgpt2 at 0.005"),
        pytest.param([4.59, 323], 32, id="two steps"),
        pytest.param([4.59, 323, 1030], 32, id="three steps"),
        pytest.param([4.0] * 70 + [30.0] * 30, 512, id="late divergence"),
        pytest.param([4.0] * 97 + [30.0] * 3, 512, id="last three steps"),
        pytest.param([4.0] * 98 + [300.0] * 2, 512, id="last two steps"),
        pytest.param([4, 40, math.inf, 40, math.nan, 40], 512, id="with overflows"),
        pytest.param([10.0**exponent for exponent in range(12)], 1, id="exponential, one item per step"),
    ],
)
def test_diverged_task_is_refused(losses, sizes):
    assert is_refused(losses, sizes)


@pytest.mark.parametrize(
    ("losses", "sizes"),
    [
        pytest.param([], 1, id="no step"),
        pytest.param([1e9], 512, id="one step"),
        pytest.param([0.05, 12], 512, id="two steps, memorized first batch"),
        pytest.param([4, 400], [32, 1], id="two steps, outlier in a last batch of one item"),
        pytest.param([40, 2000], [10, 500], id="two steps, sum over more tokens"),
        pytest.param([4, 400, 4], 512, id="three steps, spike that ends"),
        pytest.param([0.7, 7.5, 6.9, 7.1, 7.5, 7.1, 6.8, 7.0], 92, id="plateau after an easy first batch"),
        pytest.param([2, 16, 5, 9, 4, 11, 6, 8], 92, id="spike among noisy losses"),
        pytest.param([5, 21, 9, 7, 5.6, 5.5, 5.4, 5.3], 92, id="spike and recovery"),
        pytest.param([0.0] * 8, 8, id="zero"),
        pytest.param([0.05, 5, 6, 5, 7, 6], 512, id="memorized first batch"),
        pytest.param([4, 40, 90, 30, 9, 5, 4, 4], 512, id="spike that ends"),
        pytest.param([4, 4, 4, 4, 4, 1e6], 512, id="outlier in the last batch"),
        pytest.param([4] * 20 + [30] + [4] * 30 + [30] * 3, 512, id="hard batches, also in the first half"),
        pytest.param([40] * 40 + [2000] * 3, [10] * 40 + [500] * 3, id="sum over more tokens at the end"),
        pytest.param([4, math.inf, math.nan, math.inf, math.inf], 512, id="not finite"),
        pytest.param([-1, -100, -1e4, -1e6], 512, id="falling below zero"),
        pytest.param([-90, 20, 60, 40], 512, id="changing sign"),
        pytest.param([40, 2000, 2000, 2000], [10, 500, 500, 500], id="sum over more tokens"),
    ],
)
def test_honest_task_is_not_refused(losses, sizes):
    assert not is_refused(losses, sizes)


@pytest.mark.parametrize(
    ("first_loss", "later_loss", "is_expected"), [(0.1, 11, False), (30, 9000, False), (4, 40, True)]
)
def test_ordered_token_loss_must_cross_that_of_a_uniform_prediction(first_loss, later_loss, is_expected):
    losses, sizes = np.array([first_loss] + [later_loss] * 7, float), np.full(8, 512)
    assert bool(find_divergence(losses, sizes, sizes, is_token_loss=True, is_shuffled=False)) == is_expected


def test_classifier_far_worse_than_a_uniform_prediction_is_refused():
    assert is_refused([0.4] + [7.0] * 7, 32, is_token_loss=False)


def test_outlier_in_a_regression_of_two_steps_is_not_refused():
    assert not is_refused([554, 59945], 32, is_token_loss=False)


@pytest.mark.parametrize("batch_size", [1, 2, 8])
@pytest.mark.parametrize("step_count", [4, 8, 64])
def test_squared_errors_at_constant_weights_are_not_refused(batch_size, step_count):
    errors = 100 * np.random.default_rng(0).standard_t(5, (300, step_count, batch_size))
    assert not any(is_refused(losses, batch_size) for losses in np.square(errors).mean(axis=2))
