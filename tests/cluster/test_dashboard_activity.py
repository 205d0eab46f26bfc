"""The dashboard's rate, age and state follow from the ledger's totals alone."""

from unittest import mock

import pytest

from bodega.cluster.dashboard.activity import ActivityMeter, RunState
from bodega.cluster.dashboard.timeline import Timeline
from bodega.cluster.health.status import Observation
from bodega.protocol.ledger_messages import LedgerSummary, SessionSummary

SESSIONS = [SessionSummary(number, number, "", 0, 30.0) for number in range(9)]


def add_totals(meter, time, update_count, last_verdict_time=None):
    ledger = LedgerSummary(0, update_count, 100 * update_count, 0, None, SESSIONS)
    return meter.add_summary(time, ledger, RunState.RUNNING, last_verdict_time)


def test_rate_counts_accepted_records_and_falls_to_zero_after_a_hang():
    meter = ActivityMeter()
    activities = {time: add_totals(meter, time, min(time, 200) // 10) for time in range(0, 400, 2)}
    assert (activities[0].records_per_second, activities[0].update_age_seconds) == (None, None)
    measured = [(activities[t].records_per_second, activities[t].window_seconds) for t in (20, 200, 230, 260)]
    assert measured == [(10, 20), (10, 60), (5, 60), (0, 60)]
    assert (activities[398].update_age_seconds, activities[398].is_age_lower_bound) == (198, False)


def test_age_of_an_unobserved_update_is_a_lower_bound():
    meter = ActivityMeter()
    activity = add_totals(meter, 1000, 5, last_verdict_time=400)
    assert (activity.update_age_seconds, activity.is_age_lower_bound) == (600, True)
    assert add_totals(meter, 1002, 5, last_verdict_time=1001).update_age_seconds == 602  # A refusal.
    meter.record_outage()
    activity = add_totals(meter, 1202, 7)
    assert (activity.records_per_second, activity.window_seconds) == (1, 200)
    assert activity.is_age_lower_bound
    assert not add_totals(meter, 1204, 8).is_age_lower_bound
    assert add_totals(meter, 1206, 3).records_per_second is None


@pytest.mark.parametrize(
    ("accepted_count", "sessions", "is_paused", "expected_state"),
    [
        (6, SESSIONS, False, RunState.RUNNING),
        (6, [], False, RunState.WAITING),
        (6, [], True, RunState.PAUSED),
        (7, SESSIONS, True, RunState.FINISHED),
    ],
)
def test_state_and_exclusions(accepted_count, sessions, is_paused, expected_state):
    metrics = {"registered_tag_count": 10, "excluded_registered_tag_count": 3, "exclusion_count": 5}
    poll = mock.Mock(statuses={}, sum_current_metric=lambda _, name: metrics.get(name))
    ledger = LedgerSummary(0, 1, accepted_count, 0, None, sessions)
    status = mock.Mock(groups=[], is_paused=is_paused)
    progress = Timeline().add_observation(0, Observation(status, poll, ledger))
    assert progress.activity.state == expected_state
    assert (progress.registered_tag_count, progress.exclusion_count) == (7, 5)
