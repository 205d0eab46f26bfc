"""Open bugs of the next run and alerts; see docs/known-bugs.md."""

import pytest

from bodega.cluster.directory import ClusterDirectory
from tests.cluster import test_alerts
from tests.cluster.test_next_run_settings import edit_settings, read_node_configs
from tests.programs import require_program


@require_program("promtool")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K508: the rule includes followers")
def test_lag_of_a_partitioned_follower_raises_no_aggregator_alert(monkeypatch, tmp_path):
    follower_lag = {test_alerts.LAG.replace("e1", "e2"): "0x160 0+60x20"}
    monkeypatch.setitem(test_alerts.SCENARIOS, "partitioned_follower", (follower_lag, None))
    test_alerts.test_only_the_expected_alert_fires("partitioned_follower", tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K474: only nodes on this host are read")
def test_next_run_keeps_a_setting_that_was_edited_on_another_machine(create_cluster, monkeypatch):
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    edit_settings(previous_run.get_node_directory("server-1"), settings := {"ledger": {"tick_seconds": 0.3}})
    monkeypatch.setattr(ClusterDirectory, "list_local_processes", lambda _: [])
    next_run = create_cluster(previous_run_path=previous_run.path)
    assert settings in [config.settings for config in read_node_configs(next_run).values()]
