"""The dashboard's rate on runs whose true rate is known."""

import random

import pytest

from bodega.cluster.dashboard.training_rate import RateEstimator
from bodega.protocol.contributions import MemberTotals
from bodega.protocol.ledger_messages import LedgerSummary, SessionSummary


def summarize_run(members, time):
    """Each member is its records per second, its update interval and its start time."""
    totals = {
        number: MemberTotals(round(rate * interval * ((time - start) // interval)))
        for number, (rate, interval, start) in enumerate(members)
    }
    sessions = [SessionSummary(number, number, "", 0, 30.0) for number in totals]
    return LedgerSummary(0, 0, sum(t.record_count for t in totals.values()), 0, None, sessions, totals)


@pytest.mark.parametrize("interval_seconds", [0.3, 3, 31, 600])
@pytest.mark.parametrize("member_count", [1, 2, 20])
def test_rate_and_progress_are_within_a_fifth_at_any_update_interval(interval_seconds, member_count):
    generator = random.Random(member_count)
    members = [
        (generator.uniform(20, 200), interval_seconds * generator.uniform(0.8, 1.2), -generator.uniform(0, 5))
        for _ in range(member_count)
    ]
    expected_rate, estimator, time = sum(member[0] for member in members), RateEstimator(), 0.0
    while (time := time + generator.uniform(2.0, 2.4)) < 120 + 5 * interval_seconds:
        summary = summarize_run(members, time)
        rate = estimator.add_summary(time, summary)
        assert rate or time < 30 + 2.5 * interval_seconds
        if rate:
            assert rate.records_per_second == pytest.approx(expected_rate, rel=0.2)
            trained_count = summary.accepted_record_count + rate.unsubmitted_record_count
            assert trained_count == pytest.approx(sum(r * (time - start) for r, _, start in members), rel=0.2)


def test_rate_falls_when_updates_stop():
    estimator = RateEstimator()
    for time in range(0, 400, 2):
        rate = estimator.add_summary(time, summarize_run([(100, 10, 0)], min(time, 100)))
    assert rate.records_per_second < 5


@pytest.mark.parametrize("interval_seconds", [2, 16])
def test_rate_is_unknown_until_the_slow_members_have_submitted(interval_seconds):
    estimator, members = RateEstimator(), [(250, interval_seconds, 0), *3 * [(50, 82, 0)]]
    rates = [estimator.add_summary(time, summarize_run(members, time)) for time in range(0, 200, 2)]
    assert rates[-1] is not None
    assert all(rate.records_per_second == pytest.approx(400, rel=0.2) for rate in rates if rate)


def test_a_member_that_has_left_adds_nothing_to_the_rate():
    estimator = RateEstimator()
    for time in range(0, 300, 2):
        summary = summarize_run([(10, 100, 0), (2000, 1, 0)], time)
        if time > 60:
            summary.accepted_record_count -= 2000 * (time - 60)
            del summary.sessions[1]
        if (rate := estimator.add_summary(time, summary)) and time > 60:
            assert rate.records_per_second == pytest.approx(10, rel=0.2)
    assert rate is not None
