"""The parts of `bodega bench --scenario slow-server` that need no root."""

import pytest
from click.testing import CliRunner

from bodega.bench import slow_server
from bodega.bench.model_members import ModelLog
from bodega.bench.slow_server import Case, CaseResult, Phase, parse_case
from bodega.cli.bench import run_benchmark
from bodega.protocol.errors import InputError


def test_scenario_is_refused_without_root(monkeypatch):
    monkeypatch.setattr("os.geteuid", lambda: 1000)
    with pytest.raises(InputError, match="needs root"):
        CliRunner().invoke(run_benchmark, ["--scenario", "slow-server"], catch_exceptions=False)


def test_case_has_defaults_and_refuses_unknown_parts():
    assert parse_case("disk") == Case("disk", "leader", "steady")
    assert parse_case("link:aggregator:flapping") == Case("link", "aggregator", "flapping")
    for text in ("", "disk:flapping", "disk:leader:steady:steady"):
        with pytest.raises(InputError, match="--case expects"):
            parse_case(text)


def test_transfer_that_outlasts_its_phase_counts_with_its_whole_duration():
    log = ModelLog(
        None, uploads=[(1.0, 2.0), (3.0, 4.0), (11.0, 12.0), (19.0, 120.0)], downloads=[(0.0, 20.0)]
    )
    baseline = Phase(0.0, 10.0, 0.1, [0.5])
    answers = [(11.0, set()), (13.0, {"server-1", "server-2"}), (15.0, set())]
    phase = Phase(10.0, 20.0, 0.2, [], answers)
    figures = slow_server._describe_case(CaseResult("server-1", baseline, phase), [log])
    assert (figures["throughput_ratio"], figures["upload_p99_ratio"]) == (0.5, 100.0)
    assert figures["fold_p99_seconds"] == 10.0
    assert (figures["status_delay_seconds"], figures["status_named_fraction"]) == (3.0, 0.5)
    assert figures["blamed_healthy_count"] == 1
