"""The dashboard's rate and time left on runs whose true values are known."""

import asyncio
import math
import random
from unittest import mock

import pytest

from bodega.cluster.dashboard.forecast import Forecast, RunState, compute_forecast
from bodega.cluster.dashboard.member_progress import MemberProgress, ProgressTracker
from bodega.cluster.dashboard.timeline import Timeline
from bodega.cluster.health.status import Observation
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
    members = tracker.add_summary(time, summary, registered_count)
    return compute_forecast(
        members, registered_count, summary.accepted_record_count, 0, tracker.abandoned_record_count
    )


def get_max_seconds(forecast):
    """Without the tolerance for the rates."""
    max_seconds = forecast.max_remaining_seconds
    return max_seconds and round(max_seconds / 1.1)


def get_stranded_range(forecast):
    return forecast.min_stranded_record_count, forecast.max_stranded_record_count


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
        summary = summarize_run(members, time)
        progress = tracker.add_summary(time, summary)
        forecast = compute_forecast(progress, 10**8, summary.accepted_record_count)
        if forecast.unmeasured_member_count:
            assert time < 30 + 2.5 * interval_seconds
        else:
            assert forecast.records_per_second == pytest.approx(expected_rate, rel=0.2)
            trained_count = summary.accepted_record_count + sum(m.unsubmitted_record_count for m in progress)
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
    ("members", "remaining_count", "expected_seconds", "expected_stranded_count"),
    [
        pytest.param([(10, 2400, 2400), (10, 800, 800), (10, 800, 800)], 4000, 240, 0, id="uneven"),
        pytest.param([(10, 0, 4000), (30, 0, 4000)], 4000, 400, 0, id="shared"),
        pytest.param([(10, 0, 4000), (10, 0, 4000), (1000, 0, 1000)], 4000, 400, 0, id="partly shared"),
        pytest.param(2 * [(200, 0, 20_000), (10, 0, 4000)], 24_000, 400, 0, id="two pairs, 200 s"),
        pytest.param([(10, 0, math.inf), (10, 800, 800)], 4000, None, 0, id="tagging"),
        pytest.param([(10, 800, 800)], 4000, 80, 3200, id="departed"),
        pytest.param([(10, 8000, 8000)], 4000, 400, 0, id="local duplicates"),
        pytest.param([(10, 8000, 8000), *2 * [(100, 0, 9000)]], 13_000, 800, 0, id="duplicates and shared"),
        pytest.param([(10, 0, 6000), (None, 1000, 1000)], 4000, None, 0, id="unmeasured"),
    ],
)
def test_each_member_trains_only_its_own_records(
    members, remaining_count, expected_seconds, expected_stranded_count
):
    members = [MemberProgress(rate, 0, *bounds, has_reported=True) for rate, *bounds in members]
    forecast = compute_forecast(members, remaining_count + 7, 7)
    assert get_max_seconds(forecast) == expected_seconds
    assert forecast.min_stranded_record_count == expected_stranded_count


def test_member_without_a_report_may_hold_every_record():
    members = [MemberProgress(rate, 0, 0, math.inf, has_reported=False) for rate in (10, 30)]
    assert get_max_seconds(compute_forecast(members, 4000, 0)) == 400


def test_one_members_exclusions_do_not_shorten_anothers_time():
    members = [MemberProgress(100, 0, 50_000, 50_000, True), MemberProgress(10, 0, 3000, 3000, True)]
    forecast = compute_forecast(members, 4000, 0, excluded_count=49_000)
    assert forecast.max_remaining_seconds >= 3000 / 10


def summarize_sessions(sessions, time):
    """Each session is its member number, rate, and initial exclusive and shared counts, by session id."""
    summaries, totals = [], {number: MemberTotals() for number, *_ in sessions.values()}
    for session_id, (number, rate, exclusive_count, shared_count) in sessions.items():
        totals[number].record_count += (count := rate * time)
        report = BacklogReport(max(0, exclusive_count - count), max(0, shared_count - count), 0, False)
        summaries.append(
            SessionSummary(session_id, number, "", count, 30.0, None, SessionBacklog(report, count))
        )
    return LedgerSummary(0, 0, sum(t.record_count for t in totals.values()), 0, None, summaries, totals)


@pytest.mark.parametrize(
    ("sessions", "registered_count", "end_time"),
    [
        pytest.param({1: (7, 10, 4000, 0), 2: (7, 10, 4000, 0)}, 4000, 200, id="one file"),
        pytest.param({1: (7, 100, 5000, 0), 2: (7, 10, 4000, 0)}, 9000, 400, id="two files"),
    ],
)
def test_bound_covers_the_time_left_of_a_member_with_two_processes(sessions, registered_count, end_time):
    tracker = ProgressTracker()
    for time in range(0, 42, 2):
        forecast = forecast_run(tracker, time, summarize_sessions(sessions, time), registered_count)
    assert end_time - time <= forecast.max_remaining_seconds
    assert get_stranded_range(forecast) == (0, 0)


def test_replaced_session_strands_no_record():
    tracker = ProgressTracker()
    for time in range(0, 42, 2):
        sessions = {1: (1, 10, 0, 2000), 2 + (time > 10): (2, 10, 0, 2000)}
        forecast = forecast_run(tracker, time, summarize_sessions(sessions, time), 2000)
    assert get_stranded_range(forecast) == (0, 0)


def test_member_that_resumes_strands_no_record():
    tracker = ProgressTracker()
    for time in range(0, 62, 2):
        sessions = {1: (1, 10, 0, 2000)} | ({} if 10 < time < 20 else {2 + (time > 10): (2, 10, 0, 2000)})
        summary = summarize_sessions(sessions, time)
        summary.members.setdefault(2, MemberTotals())
        forecast = forecast_run(tracker, time, summary, 2000)
    assert get_stranded_range(forecast) == (0, 0)
    assert tracker.abandoned_record_count == 0


@pytest.mark.parametrize("first_time", [0, 14])
def test_ranges_contain_the_truth_after_a_member_has_left(first_time):
    tracker, pair = ProgressTracker(), {1: (1, 10, 0, 2000), 2: (2, 10, 0, 2000)}
    for time in range(first_time, 52, 2):
        summary = summarize_sessions(pair | ({3: (3, 0, 9000, 0)} if time < 12 else {}), time)
        summary.members[3] = MemberTotals()
        forecast = forecast_run(tracker, time, summary, 11_000)
    assert get_max_seconds(forecast) == 150  # 50 s remain.
    assert forecast.min_stranded_record_count <= 9000 <= forecast.max_stranded_record_count


def test_a_run_without_work_is_empty_waiting_or_finished():
    idle, tagging = (MemberProgress(None, 0, 0, max_count, True) for max_count in (0, math.inf))
    assert compute_forecast([], 0, 0) == Forecast(RunState.EMPTY)
    assert compute_forecast([idle], 10, 7) == Forecast(
        RunState.WAITING, min_stranded_record_count=3, max_stranded_record_count=3
    )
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
            end_times.append(time + get_max_seconds(forecast))
    assert len(end_times) > 20
    end_time = harness.get_time() - start_time
    for latest_time in end_times:  # The 400 shared records take one member 20 s.
        assert end_time - 2 <= latest_time <= 1.1 * end_time + 20
    assert forecast_run(tracker, time + 2, await harness.fetch_summary(), 3200).state == RunState.FINISHED


@pytest.mark.parametrize(("accepted_count", "expected_state"), [(6, RunState.PAUSED), (7, RunState.FINISHED)])
def test_run_can_finish_during_a_pause(accepted_count, expected_state):
    metrics = {"registered_tag_count": 10, "excluded_registered_tag_count": 3}
    poll = mock.Mock(statuses={}, sum_current_metric=lambda _, name: metrics.get(name))
    ledger = LedgerSummary(0, 0, accepted_count, 0, None, [])
    progress = Timeline().add_observation(0, Observation(mock.Mock(groups=[], is_paused=True), poll, ledger))
    assert (progress.forecast.state, progress.excluded_tag_count) == (expected_state, 3)


def test_stranded_range_contains_the_truth_with_duplicates_and_an_unseen_departure():
    member = MemberProgress(10, 0, 8000, 8000, True)  # It has 4,000 distinct records.
    forecast = compute_forecast([member], 4000 + 5000, 0, abandoned_count=math.inf)
    assert forecast.min_stranded_record_count <= 5000 <= forecast.max_stranded_record_count


@pytest.mark.parametrize(("member_count", "max_records"), [(1, 100), (1, 10_000), (2, 100), (2, 10_000)])
@simulate(shard_count=1)
async def test_bound_covers_the_time_left_if_trainers_decline_most_records(
    harness, member_count, max_records
):
    async def train_records():
        async with harness.create_client(create_texts(1600)) as client:
            async for task in client.iter_tasks(max_records):
                texts = []
                async for batch in task.iter_batches(10):
                    await asyncio.sleep(0.5)
                    texts += batch.texts[:2]
                    task.mark_declined(batch.task_indexes[2:])
                await task.submit(harness.compute_delta(texts))

    training = asyncio.gather(*(train_records() for _ in range(member_count)))
    tracker, end_times = ProgressTracker(), []
    while not (await asyncio.wait([training], timeout=2))[0]:
        forecast = forecast_run(tracker, harness.get_time(), await harness.fetch_summary(), 1600)
        if forecast.max_remaining_seconds:
            end_times.append(harness.get_time() + forecast.max_remaining_seconds)
    await training
    assert len(end_times) > 10
    assert min(end_times) >= harness.get_time() - 2  # One interval between samples.


@pytest.mark.parametrize(
    "new_count",
    [
        3000,
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K503: it may have resumed")
        ),
    ],
)
def test_member_that_returns_with_other_files_does_not_hide_the_records_that_it_has_left(new_count):
    """Member 3 leaves 2,000 records, and returns with 3,000 others, of which `new_count` are new."""
    tracker, sessions = ProgressTracker(), {number: (number, 0, 0, 4000) for number in (1, 2, 5)}
    for time, (other_sessions, registered_count) in enumerate(
        [
            ({3: (3, 0, 2000, 0)}, 6000),
            ({}, 6000),
            ({6: (3, 0, 0, 3000), 7: (4, 0, 0, 3000)}, 6000 + new_count),
        ]
    ):
        summary = summarize_sessions(sessions | other_sessions, time)
        summary.members.setdefault(3, MemberTotals())
        forecast = forecast_run(tracker, time, summary, registered_count)
    assert forecast.min_stranded_record_count <= 2000 <= forecast.max_stranded_record_count
