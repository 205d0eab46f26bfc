"""`mean` runs in the deterministic simulator, and bugs that its checks must find."""

import pytest

from bodega.aggregation.folding import UpdateAccumulator
from bodega.ledger.weighting import Weighting
from bodega.protocol.manifest import Aggregation
from bodega.simulation.deterministic.faults import choose_shape
from bodega.simulation.deterministic.runner import run_seed

SEEDS = [32, 33]


@pytest.mark.parametrize("seed", SEEDS)
def test_random_faults(seed):
    assert choose_shape(seed).aggregation == Aggregation.MEAN
    assert run_seed(seed).failures == []


def test_checker_finds_a_lost_aggregator_state(monkeypatch):
    create = UpdateAccumulator.__init__
    monkeypatch.setattr(UpdateAccumulator, "__init__", lambda self, model, state: create(self, model, {}))
    assert any("weighted mean" in failure for failure in run_seed(SEEDS[0]).failures)


def test_checker_finds_updates_that_are_summed(monkeypatch):
    add_update = Weighting.add_update

    def add_with_full_share(self, **arguments):
        weight = add_update(self, **arguments)
        weight.share = 1.0
        return weight

    monkeypatch.setattr(Weighting, "add_update", add_with_full_share)
    assert any("max_share" in failure for failure in run_seed(SEEDS[0]).failures)
