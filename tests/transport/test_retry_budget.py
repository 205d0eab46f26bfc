import contextlib

import pytest

from bodega.transport.retry_budget import RetryBudget


@pytest.mark.parametrize(
    ("call_count", "age_seconds", "has_slack", "expected_seconds"),
    [
        (16, 2.9, False, 0.0),
        (1, 60.0, False, 0.0),
        (16, 60.0, False, 5.0),
        (8, 0.0, True, 5.0),
        (24, 60.0, True, 24.0),
    ],
)
def test_retries_slow_down_with_the_failing_calls_but_not_during_a_failover(
    call_count, age_seconds, has_slack, expected_seconds
):
    budget = RetryBudget()
    with contextlib.ExitStack() as calls:
        for _ in range(call_count):
            calls.enter_context(budget.count_failing_call())
        assert budget.compute_max_delay(age_seconds, has_slack) == expected_seconds
    with budget.count_failing_call():
        assert budget.compute_max_delay(60.0, has_slack=False) == 0.0
