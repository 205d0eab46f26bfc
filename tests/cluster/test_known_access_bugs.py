"""Open bugs of alerts; see docs/known-bugs.md."""

import pytest

from tests.cluster import test_alerts
from tests.programs import require_program


@require_program("promtool")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K508: the rule includes followers")
def test_lag_of_a_partitioned_follower_raises_no_aggregator_alert(monkeypatch, tmp_path):
    follower_lag = {test_alerts.LAG.replace("e1", "e2"): "0x160 0+60x20"}
    monkeypatch.setitem(test_alerts.SCENARIOS, "partitioned_follower", (follower_lag, None))
    test_alerts.test_only_the_expected_alert_fires("partitioned_follower", tmp_path)
