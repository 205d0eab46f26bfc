"""The takeover delay of benchmarks/independent_check, at boundaries that a recorded run rarely has."""

import importlib
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

CHECK_DIRECTORY = Path(__file__).parents[2] / "benchmarks" / "independent_check"


@pytest.fixture
def check(monkeypatch):
    monkeypatch.syspath_prepend(CHECK_DIRECTORY)
    yield importlib.import_module("check")
    for path in CHECK_DIRECTORY.glob("*.py"):
        sys.modules.pop(path.stem, None)


@pytest.mark.parametrize(
    ("outages", "excluded_intervals", "start_time", "expected_seconds"),
    [
        pytest.param([], [], 1, 50, id="no outage"),
        pytest.param([], [], 20, 40, id="wait begins after the expiry"),
        pytest.param([(-5, 2), (11, 14), (30, 35)], [], 1, 40, id="outages extend the lease"),
        pytest.param([], [(2, 15)], 1, 45, id="exclusion does not extend the lease"),
        pytest.param([(20, 30)], [(25, 35)], 1, 35, id="outage overlaps an exclusion"),
        pytest.param([(0, 10)], [(10, 20)], 21, 39, id="exclusion ends before the wait"),
        pytest.param([(0, 10)], [(10, 20)], 1, 40, id="exclusion within the extended lease"),
    ],
)
def test_takeover_delay(check, outages, excluded_intervals, start_time, expected_seconds):
    """A lease of 10 s is renewed at time 0, and its tag is taken over at time 60."""
    checker = object.__new__(check.Checker)
    checker._excused_outages = {("machine", "ledger"): outages}
    exclusions = [SimpleNamespace(start_time=start, lift_end_time=end) for start, end in excluded_intervals]
    waiter = SimpleNamespace(machine="machine", lease_seconds=10)
    tag = SimpleNamespace(shard=0, exclusions=exclusions)
    assert checker._compute_delay(waiter, tag, 0, start_time, 60) == expected_seconds
