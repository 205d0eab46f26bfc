"""The `mean` rule stays within its bounds, and the checks find a rule that does not."""

import contextlib

import numpy as np
import pytest

from bodega.aggregation import outer_step
from bodega.aggregation.folding import UpdateAccumulator
from bodega.ledger.weights import weighting
from bodega.ledger.weights.weight_rule import WeightRule
from bodega.protocol.ledger_messages import GetRebaseVersion
from bodega.protocol.model.weights import OuterStep
from tests.aggregation.mean_schedules import check_schedule
from tests.ledger.mean_ledger import Ledger


def list_violations(seeds):
    return [f"{seed=}: {text}" for seed in seeds for text in check_schedule(seed)[0].describe_violations()]


def test_every_schedule_keeps_the_bounds_and_ends_near_the_fixed_point():
    assert list_violations(range(150)) == []


@pytest.mark.parametrize(
    ("field", "value", "round_index"),
    [
        ("lookahead_factor", 100.0, 0),
        ("lookahead_factor", 0.01, 1),
        ("outer_step", OuterStep(0.9, 0.8), 0),
        ("outer_step", OuterStep(0.9, 0.0), 2),
        ("outer_step", OuterStep(0.9, 1.0), 2),
        ("outer_step", OuterStep(1.0, 0.8), 2),
        ("share", 0.0, 2),
        ("nominal_share", 1.5, 2),
        ("clip_factor", 0.5, 2),
        ("round_index", 0, 1),
    ],
)
def test_checker_finds_a_wrong_factor(monkeypatch, field, value, round_index):
    record_shares = weighting.Weighting.record_shares

    def add_with_wrong_factor(*arguments):
        weight = record_shares(*arguments)
        if weight.round_index == round_index:
            setattr(weight, field, value)
        return weight

    monkeypatch.setattr(weighting.Weighting, "record_shares", add_with_wrong_factor)
    assert any("max_share" in text for text in list_violations([1]))


def test_checker_finds_a_wrong_momentum(monkeypatch):
    get_momentum = outer_step.get_momentum
    monkeypatch.setattr(outer_step, "get_momentum", lambda weight: min(0.1, get_momentum(weight)))
    assert any("weighted mean" in text for text in list_violations(range(3)))


def test_checker_finds_shares_that_are_consistent_but_too_small(monkeypatch):
    monkeypatch.setattr(WeightRule, "_estimate_work", lambda *_: 1e12)
    assert any("ends at" in text for text in list_violations([1]))


def test_schedule_that_ends_with_a_large_update_ends_near_the_fixed_point():
    assert list_violations([2892]) == []


@pytest.mark.parametrize("task_count", [8, 1])
def test_member_with_half_of_the_tokens_gets_the_loss_of_federated_averaging(tmp_path, task_count):
    """Each task reaches its member's optimum, so synchronous averaging ends midway, with a loss of 1."""
    optima, task_counts = {1: np.array([1.0, -1.0]), 2: np.array([1.0, 1.0])}, {1: 8, 2: task_count}
    models, state, base_versions = [{"weight": np.zeros(2)}], {}, {}
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(2)
        for step in range(1, 9):
            for member in sorted(optima.keys() - base_versions.keys()):
                base_versions[member] = len(models) - 1
                ledger.start_tasks([member])
            for member in [member for member in optima if step * task_counts[member] % 8 == 0]:
                version = base_versions.pop(member)
                work = 25_600 // task_counts[member]
                newest = ledger.decider.find_rebase_version(member, GetRebaseVersion(version, 100, work))
                rebased_version = newest.version if newest else 0
                ledger.submit_update(member, base_version=version, work=work, rebased_version=rebased_version)
                ledger.publish_model()
                accumulator = UpdateAccumulator(models[-1], state)
                accumulator.add_update(
                    {"weight": optima[member] - models[rebased_version or version]["weight"]},
                    ledger.list_weights()[-1],
                )
                model, state = accumulator.compute_version()
                models.append(model)
    assert np.square(models[-1]["weight"] - optima[2]).sum() < 1.1
