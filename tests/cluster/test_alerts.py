"""Evaluates deploy/alerts.yml with promtool, on three hours of series with one sample per minute."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from tests.programs import require_program

ALERTS_PATH = Path(__file__).parents[2] / "deploy/alerts.yml"

EXPORTER = 'up{instance="bodega-exporter"}'
EAST_1, EAST_2 = 'up{instance="e1",zone="east"}', 'up{instance="e2",zone="east"}'
WITHOUT_ZONE = 'up{instance="key-1"}'
LEADER = 'bodega_group_raft_is_leader{instance="e1",group="ledger"}'
LAG = 'bodega_group_aggregation_lag_seconds{instance="e1",group="ledger"}'
RESTORE_POINT = 'bodega_group_restore_point_timestamp_seconds{instance="e1"}'
FREE_BYTES = 'bodega_free_disk_bytes{instance="e1",node="e"}'
EXPIRY = 'bodega_certificate_expiry_unix_time{instance="e1"}'
HEALTHY_SERIES = {
    **dict.fromkeys([EXPORTER, EAST_1, EAST_2, WITHOUT_ZONE, LEADER], "1x180"),
    LEADER.replace("e1", "e2"): "0x180",
    LAG: "40x180",
    RESTORE_POINT: "0+60x180",
    FREE_BYTES: "1e12x180",
    EXPIRY: f"{15 * 86400}x180",
}
OUTAGE = "1x170 0x10"
# The series that differ from a healthy cluster's, and the only alert that must fire at the end.
SCENARIOS = {
    "healthy": ({}, None),
    "restart": (dict.fromkeys([EAST_1, EAST_2, LEADER], "1x179 0"), None),
    "process": ({EAST_1: OUTAGE}, "BodegaProcessDown"),
    "process_without_zone": ({WITHOUT_ZONE: OUTAGE}, "BodegaProcessDown"),
    "site": ({EAST_1: OUTAGE, EAST_2: OUTAGE}, "BodegaSiteLost"),
    "exporter": (dict.fromkeys([EXPORTER, EAST_1, EAST_2, WITHOUT_ZONE], OUTAGE), "BodegaExporterDown"),
    "no_targets": (dict.fromkeys(HEALTHY_SERIES, "_"), "BodegaExporterDown"),
    "leader": ({LEADER: OUTAGE}, "BodegaGroupWithoutLeader"),
    "aggregator": ({LAG: "0x170 0+60x10"}, "BodegaAggregatorLate"),
    "partitioned_follower": ({LAG.replace("e1", "e2"): "0x160 0+60x20"}, None),
    "no_backup": ({RESTORE_POINT: "-1e9x180"}, "BodegaRestorePointTooOld"),
    "disk_full_in_21_hours": ({FREE_BYTES: "1e12-7e8x180"}, "BodegaDiskFillsWithinADay"),
    "disk_full_in_30_hours": ({FREE_BYTES: "1e12-5e8x180"}, None),
    "disk_with_merges": ({FREE_BYTES: "1e11-2e9x10 " * 17}, None),
    "disk_of_new_node": ({FREE_BYTES: "_x130 1e12-1e10x50"}, None),
    "disk_of_removed_node": ({FREE_BYTES: "1e12-7e8x160 stale"}, None),
    "disk_almost_full": ({FREE_BYTES: "5e8x180"}, "BodegaDiskAlmostFull"),
    "certificate": ({EXPIRY: f"{13 * 86400}x180"}, "BodegaCertificateExpiring"),
}


def test_every_alert_has_a_scenario():
    alert_names = re.findall(r"alert: (\w+)", ALERTS_PATH.read_text())
    assert {alert_name for _, alert_name in SCENARIOS.values()} == {None, *alert_names}


@require_program("promtool")
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_only_the_expected_alert_fires(scenario, tmp_path):
    changed_series, alert_name = SCENARIOS[scenario]
    series = [
        {"series": selector.replace("{", '{job="bodega",'), "values": values.strip()}
        for selector, values in (HEALTHY_SERIES | changed_series).items()
    ]
    check = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "3h",
        "exp_samples": [{"labels": f'{{alertname="{alert_name}"}}', "value": 1}] if alert_name else [],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "tests": [test]}))
    result = subprocess.run(
        ["promtool", "test", "rules", tmp_path / "test.yml"], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
