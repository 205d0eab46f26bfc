"""The ledger's history of losses, staleness and refusals."""

import asyncio
import contextlib
import math

import msgspec
import numpy as np
import pytest

from bodega.cluster.curves import list_training_points
from bodega.ledger import commands, curves
from bodega.ledger.held_out_curve import compute_held_out_curve
from bodega.protocol.run.curves import CurvePoint, Evaluation, read_loss
from tests.ledger.mean_ledger import Ledger


@pytest.fixture
def ledger(tmp_path):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(3)
        yield ledger


def advance_time(ledger, seconds):
    renewals = [commands.Renewal(key, key, ledger.live.applied_index) for key in ledger.live.sessions]
    ledger.advance_time(seconds, renewals)


def list_points(ledger):
    return list_training_points(ledger.state.curves.get_history())


@pytest.mark.parametrize("wrong_loss", [1e12, -1e12, 0.0, math.nan])
def test_fast_member_with_a_wrong_loss_stays_out_of_the_curve(ledger, wrong_loss):
    for round_index in range(10):
        ledger.submit_update(1, loss=3.0 - round_index / 10)
        ledger.submit_update(2, loss=3.05 - round_index / 10)
        for _ in range(20):
            advance_time(ledger, 2)
            assert ledger.submit_update(3, loss=wrong_loss).accepted
    losses = [point.training_loss for point in list_points(ledger)]
    assert losses == sorted(losses, reverse=True)
    assert (losses[0], losses[-1]) == pytest.approx((3.0, 2.1), abs=0.051)
    assert ledger.live.curves.invalid_metric_count == 200 * math.isnan(wrong_loss)


def test_curve_of_two_members_stays_with_the_one_that_does_not_jump():
    assert curves.choose_median([2.9, 0.0], 3.0) == curves.choose_median([2.9, 1e9], 3.0) == 2.9


def test_member_that_has_left_stops_counting(ledger):
    for member in (2, 3):
        ledger.submit_update(member, loss=9.0)
        ledger.apply_command(commands.CloseCommand(member, member))
    for _ in range(2):
        advance_time(ledger, 5)
        ledger.submit_update(1, loss=1.0)
    assert [(p.training_loss, p.loss_member_count) for p in list_points(ledger)] == [(9.0, 3), (1.0, 1)]


def test_rate_staleness_and_refusals_survive_a_restart(ledger, tmp_path):
    for _ in range(4):
        advance_time(ledger, 10)
        for member in (1, 2, 3):
            ledger.submit_update(member, work=1000, base_version=max(0, ledger.live.model.version - 2))
        ledger.publish_model()
    assert ledger.submit_update(1, norm=1e30).outlier
    points = list_points(ledger)
    assert [(p.work_per_second, p.staleness_versions, p.refused_update_count) for p in points] == [
        *((300, staleness, 0) for staleness in (0, 1, 2, 2)),
        (300, 2, 1),
    ]
    asyncio.run(ledger.database.save_state(ledger.live))
    ledger.close()
    with contextlib.closing(Ledger(tmp_path)) as restarted:
        assert list_points(restarted) == points


def test_nothing_is_recorded_before_cluster_version_5(tmp_path):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(1, rule_version=4)
        assert ledger.submit_update(1).accepted
        assert ledger.live.curves == curves.Curves()


def test_month_of_4000_members_is_bounded_and_evenly_covered():
    history, update_count, month_ms = curves.Curves(), 100_000, 30 * 86_400_000
    for number in range(1, update_count + 1):
        history.add_update(number % 4000, 100, 1 / number, 16)
        totals = CurvePoint(month_ms * number // update_count, update_count=number)
        history.record_totals(totals, 20, lambda _: True)
        if number % 10 == 0:
            history.add_evaluation(number // 10 % 40, Evaluation(number, 1 / number))
    assert len(msgspec.msgpack.encode(history)) < 100_000
    assert len(history.points) == curves.MAX_POINT_COUNT
    assert np.diff([0, *(point.time_ms for point in history.points)]).max() < month_ms / 150
    versions = [point.model_version for point in compute_held_out_curve(history.evaluations.values())]
    assert np.diff([0, *versions, update_count]).max() < update_count / 30


@pytest.mark.parametrize("wrong_loss", [1e12, -1e12])
def test_held_out_curve_ignores_a_wrong_member_that_evaluates_other_versions(wrong_loss):
    history = curves.Curves()
    for version in range(1000):
        history.add_evaluation(3, Evaluation(version + 5, wrong_loss))
        if version % 100 in (1, 2):
            history.add_evaluation(version % 100, Evaluation(version, 3 - version / 1000))
    for point in compute_held_out_curve(history.evaluations.values()):
        assert point.held_out_loss == pytest.approx(3 - min(point.model_version, 902) / 1000, abs=0.002)


def test_evaluation_needs_a_published_version_and_ends_with_the_member(ledger):
    recorder = ledger.state.curves
    refusal = ledger.apply_command(commands.EvaluationCommand(1, Evaluation(1, 2.0)))
    assert "model_version=1 has not been published" in str(refusal)
    for loss in (2.0, 2.5):
        assert ledger.apply_command(commands.EvaluationCommand(1, Evaluation(0, loss))) is True
        assert recorder.get_metrics()["held_out_loss"] == loss
    recorder.remove_member(1)
    assert "held_out_loss" not in recorder.get_metrics()


def test_only_a_bounded_number_is_a_loss():
    assert [read_loss(metrics) for metrics in (None, {}, {"loss": 2}, {"loss": -0.5})] == [
        None,
        None,
        2,
        -0.5,
    ]
    invalid_metrics = ["text", [1], *({"loss": loss} for loss in ("1", True, [1], math.inf, math.nan, 1e13))]
    assert all(math.isnan(read_loss(metrics)) for metrics in invalid_metrics)
