"""The dashboard's rate and time left on runs whose true values are known."""

import asyncio
import math
import random

import pytest

from bodega.cluster.dashboard.forecast import Forecast, RunState, compute_forecast
from bodega.cluster.dashboard.member_progress import MemberProgress, ProgressTracker
from bodega.protocol.backlog_reports import BacklogReport, SessionBacklog
from bodega.protocol.contributions import MemberTotals
from bodega.protocol.ledger_messages import LedgerSummary, SessionSummary
from tests.client.simulated import create_texts, simulate


def summarize_run(members, time):
    """Each member is its records per second, its update interval and its start time."""
    totals = {
        number: MemberTotals(round(rate * interval * ((time - start) // interval)))
        for number, (rate, interval, start) in enumerate(members)
    }
    sessions = [SessionSummary(number, number, "", totals[number].record_count, 30.0) for number in totals]
    return LedgerSummary(0, 0, sum(t.record_count for t in totals.values()), 0, None, sessions, totals)


def forecast_run(tracker, time, summary, registered_count=10**8):
    return compute_forecast(
        tracker.add_summary(time, summary), registered_count, summary.accepted_record_count
    )


@pytest.mark.parametrize("interval_seconds", [0.3, 3, 31, 600])
@pytest.mark.parametrize("member_count", [1, 2, 20])
def test_rate_and_progress_are_within_a_fifth_at_any_update_interval(interval_seconds, member_count):
    generator = random.Random(member_count)
    members = [
        (generator.uniform(20, 200), interval_seconds * generator.uniform(0.8, 1.2), -generator.uniform(0, 5))
        for _ in range(member_count)
    ]
    expected_rate, tracker, time = sum(member[0] for member in members), ProgressTracker(), 0.0
    while (time := time + generator.uniform(2.0, 2.4)) < 120 + 5 * interval_seconds:
        forecast = forecast_run(tracker, time, summarize_run(members, time))
        if forecast.unmeasured_member_count:
            assert time < 30 + 2.5 * interval_seconds
        else:
            assert forecast.records_per_second == pytest.approx(expected_rate, rel=0.2)
            trained_count = 10**8 - forecast.remaining_seconds * forecast.records_per_second
            assert trained_count == pytest.approx(sum(r * (time - start) for r, _, start in members), rel=0.2)


def test_rate_falls_when_updates_stop():
    tracker = ProgressTracker()
    for time in range(0, 400, 2):
        forecast = forecast_run(tracker, time, summarize_run([(100, 10, 0)], min(time, 100)))
    assert forecast.records_per_second < 5


@pytest.mark.parametrize("interval_seconds", [2, 16])
def test_slow_members_count_as_unmeasured_until_they_have_submitted_twice(interval_seconds):
    tracker, members = ProgressTracker(), [(250, interval_seconds, 0), *3 * [(50, 82, 0)]]
    for time in range(0, 200, 2):
        forecast = forecast_run(tracker, time, summarize_run(members, time))
        if time >= 50:
            expected = (250, 3) if time < 2 * 82 else (400, 0)
            assert (forecast.records_per_second, forecast.unmeasured_member_count) == expected


def test_a_member_that_has_left_adds_nothing_to_the_rate():
    tracker = ProgressTracker()
    for time in range(0, 300, 2):
        summary = summarize_run([(10, 100, 0), (2000, 1, 0)], time)
        if time > 60:
            summary.accepted_record_count -= 2000 * (time - 60)
            del summary.sessions[1]
        if (rate := forecast_run(tracker, time, summary).records_per_second) and time > 60:
            assert rate == pytest.approx(10, rel=0.2)
    assert rate is not None


def test_an_outage_does_not_lower_the_rate_after_it():
    tracker = ProgressTracker()
    for time in range(0, 400, 2):
        if 100 < time < 250:
            tracker.record_outage()
            continue
        summary = summarize_run([(100, 10, 0)], time if time <= 100 else time - 150)
        assert forecast_run(tracker, time, summary).records_per_second == (100 if time >= 30 else None)


def test_short_outages_do_not_prevent_measuring_long_tasks():
    tracker = ProgressTracker()
    for time in range(0, 1300, 2):
        if time % 100 == 0:
            tracker.record_outage()
        forecast = forecast_run(tracker, time, summarize_run([(10, 600, 0)], time))
    assert forecast.records_per_second == 10


def test_a_backlog_outlasts_a_change_of_leader_and_shrinks_with_later_updates():
    tracker, summary = ProgressTracker(), summarize_run([(100, 1, 0)], 1)
    summary.sessions[0].backlog = SessionBacklog(BacklogReport(500, 1000, 0, False), 100)
    tracker.add_summary(1, summary)
    for time, expected_counts in [(3, (300, 1300)), (8, (0, 800))]:
        [member] = tracker.add_summary(time, summarize_run([(100, 1, 0)], time))
        assert (member.min_record_count, member.max_record_count) == expected_counts


@pytest.mark.parametrize(
    ("members", "remaining_count", "expected_seconds", "expected_unavailable_count"),
    [
        pytest.param([(10, 2400, 2400), (10, 800, 800), (10, 800, 800)], 4000, 240, 0, id="uneven"),
        pytest.param([(10, 0, 4000), (30, 0, 4000)], 4000, 100, 0, id="shared"),
        pytest.param([(10, 0, 4000), (10, 0, 4000), (1000, 0, 1000)], 4000, 150, 0, id="partly shared"),
        pytest.param([(10, 0, math.inf), (10, 800, 800)], 4000, 320, 0, id="unreported"),
        pytest.param([(10, 800, 800)], 4000, 80, 3200, id="departed"),
        pytest.param([(10, 8000, 8000)], 4000, 400, 0, id="local duplicates"),
        pytest.param([(10, 0, 4000), (None, 1000, 1000)], 4000, 300, 0, id="unmeasured"),
    ],
)
def test_each_member_trains_only_its_own_records(
    members, remaining_count, expected_seconds, expected_unavailable_count
):
    members = [MemberProgress(rate, 0, *bounds, has_reported=True) for rate, *bounds in members]
    forecast = compute_forecast(members, remaining_count + 7, 7)
    assert forecast.remaining_seconds == expected_seconds
    assert forecast.unavailable_record_count == expected_unavailable_count


def test_a_run_without_work_is_empty_waiting_or_finished():
    idle, tagging = (MemberProgress(None, 0, 0, max_count, True) for max_count in (0, math.inf))
    assert compute_forecast([], 0, 0) == Forecast(RunState.EMPTY)
    assert compute_forecast([idle], 10, 7) == Forecast(RunState.WAITING, unavailable_record_count=3)
    assert compute_forecast([idle], 10, 10) == Forecast(RunState.FINISHED)
    assert compute_forecast([tagging], 10, 10).state == RunState.TRAINING


@simulate(shard_count=1)
async def test_clients_reports_give_the_time_left_before_the_slowest_has_submitted(harness):
    async def train_records(name, exclusive_count, max_records):
        async with harness.create_client(create_texts(exclusive_count, name) + create_texts(400)) as client:
            await harness.train_all(client, max_records, batch_size=10, step_seconds=0.5)

    training = asyncio.gather(
        train_records("a", 1600, 2000), train_records("b", 600, 100), train_records("c", 600, 100)
    )
    tracker, end_times, start_time = ProgressTracker(), [], harness.get_time()
    while not (await asyncio.wait([training], timeout=2))[0]:
        time = harness.get_time() - start_time
        forecast = forecast_run(tracker, time, await harness.fetch_summary(), 3200)
        if time > 30 and forecast.state != RunState.FINISHED:
            end_times.append(time + forecast.remaining_seconds)
    assert len(end_times) > 20
    assert end_times == pytest.approx([harness.get_time() - start_time] * len(end_times), rel=0.1)
    assert forecast_run(tracker, time + 2, await harness.fetch_summary(), 3200).state == RunState.FINISHED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K503: fast members get the slow ones' records")
def test_time_left_follows_a_slow_pair_with_its_own_shared_records():
    fast, slow = MemberProgress(200, 0, 0, 20_000, True), MemberProgress(10, 0, 0, 4000, True)
    forecast = compute_forecast([fast, fast, slow, slow], 24_000, 0)
    assert forecast.remaining_seconds in (None, pytest.approx(4000 / 20, rel=0.2))
