"""When the ledger's leader logs an outer step, and with which coefficients."""

import pytest

from bodega.protocol.model.weights import OuterStep


def run_rounds(ledger, record_counts, round_count):
    """Member N trains `record_counts[N - 1]` records per round. Return the weights of these rounds."""
    for _ in range(round_count):
        for member, record_count in enumerate(record_counts, 1):
            ledger.start_tasks([member], record_count)
        for member, record_count in enumerate(record_counts, 1):
            ledger.submit_update(member, record_count, base_version=ledger.live.model.version)
        ledger.publish_model()
    return ledger.list_weights()[-round_count * len(record_counts) :]


@pytest.mark.parametrize(("member_count", "rates"), [(4, [0.7, 0.6]), (16, [0.95, 0.85]), (40, [1.0, 0.9])])
def test_learning_rate_rises_with_the_members_and_falls_with_the_rounds(ledger, member_count, rates):
    steps = [weight.outer_step for weight in run_rounds(ledger, [100] * member_count, 3)]
    expected_steps = [None, *(OuterStep(0.9, pytest.approx(rate)) for rate in rates)]
    assert steps == [step for step in expected_steps for _ in range(member_count)]


def test_updates_of_one_round_have_one_learning_rate(ledger):
    [step] = {weight.outer_step for weight in run_rounds(ledger, [50, 100, 100, 150], 2)[4:]}
    assert step.learning_rate == pytest.approx(0.7)


@pytest.mark.parametrize("record_counts", [[100], [100] * 2, [100] * 3, [100] * 7 + [400]])
def test_few_or_unequal_tasks_get_no_outer_step(ledger, record_counts):
    weights = run_rounds(ledger, record_counts, 4)
    assert weights[-1].round_index >= 2
    assert not any(
        weight.outer_step or (weight.round_index and weight.lookahead_factor) for weight in weights
    )


def test_lookahead_is_small_at_the_start_of_a_round_and_zero_at_its_end(ledger):
    factors = [weight.lookahead_factor for weight in run_rounds(ledger, [100] * 40, 2)[40:]]
    assert 0 < factors[0] < 0.02
    assert (factors[19], factors[39]) == pytest.approx((0.8, 0))


def test_outer_step_waits_for_a_long_task_and_for_eight_rounds_after_it(ledger):
    ledger.start_tasks([5])
    weights = run_rounds(ledger, [100] * 4, 4)
    ledger.submit_update(5, rebased_version=ledger.live.model.version)
    rebased_round_index = ledger.list_weights()[-1].round_index
    weights += run_rounds(ledger, [100] * 4, 16)
    assert next(weight.round_index for weight in weights if weight.outer_step) == rebased_round_index + 8
