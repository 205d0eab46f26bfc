"""The production servers and clients under fixed and random faults, on virtual time."""

import pytest

from bodega.simulation.deterministic.runner import run_scenario, run_seed
from tests.simulation.scenarios import SCENARIOS


@pytest.mark.parametrize("name", SCENARIOS)
def test_fixed_scenario(name):
    scenario, shape = SCENARIOS[name]
    assert run_scenario(scenario, 0, shape).failures == []


@pytest.mark.parametrize("seed", range(12))
def test_random_faults(seed):
    result = run_seed(seed)
    assert result.failures == []
    assert result.report.tag_operation_count > 0


def test_seed_determines_the_run():
    assert run_seed(20) == run_seed(20)


@pytest.mark.xfail(run=False, reason="K280: the scenario runs until its timeout of 1,200 virtual seconds")
def test_scenario_ends_while_the_ledger_has_no_leader():
    assert run_seed(73).failures == []
