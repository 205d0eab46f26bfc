"""The dashboard with a member of each earlier release. That of 0.4.0 reports no backlog."""

import json

import pytest

from tests.cluster.commands import run_command
from tests.cluster.dashboard_process import get_forecast, get_member_totals, run_dashboard, wait_for_snapshot
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster
from tests.upgrade.test_rolling_upgrade import PREVIOUS_PYTHON, RELEASE_PYTHONS

pytestmark = pytest.mark.skipif(
    not all(RELEASE_PYTHONS.values()), reason="`make test-upgrade` installs the earlier releases"
)

RECORD_COUNT = 20_000  # Per member. Neither finishes before the test's timeout.
DELAY_SECONDS = 0.02  # Per record.


def test_time_left_and_totals_include_members_of_earlier_releases(tmp_path):
    options = ["--nodes", 1, "--tag-scheme", "shared-key", "--registry-processes", 1, "--shards", 1]
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *options) as mixed:
        for release in RELEASE_PYTHONS:
            mixed.add_member(release, [f"{release} {index}" for index in range(RECORD_COUNT)])
        for node in mixed.nodes:
            mixed.start_node(node, CURRENT_PYTHON)
        mixed.wait_until_healthy()
        _, url = mixed.enter_context(run_dashboard(mixed.cluster))
        assert wait_for_snapshot(url, get_forecast)["curves"] is None  # They need the finalization.
        run_command("upgrade", mixed.path, "--finalize")
        options = ["--records-per-update", 50, "--delay-seconds-per-record", DELAY_SECONDS]
        members = {
            name: mixed.start_training(name, python, *options) for name, python in RELEASE_PYTHONS.items()
        }

        def has_all_rates(snapshot):
            states = {state for state, _ in get_member_totals(snapshot).values()}
            is_registered = snapshot["progress"]["registered_tag_count"] == 2 * RECORD_COUNT
            return (
                states == {"connected"}
                and is_registered
                and get_forecast(snapshot).get("max_remaining_seconds")
            )

        snapshot = wait_for_snapshot(url, has_all_rates)
        forecast = get_forecast(snapshot)
        done_count = min(count for _, count in get_member_totals(snapshot).values())
        assert (forecast["unmeasured_member_count"], forecast["max_stranded_record_count"]) == (0, 0)
        assert forecast["max_remaining_seconds"] >= (RECORD_COUNT - done_count) * DELAY_SECONDS

        for member in members.values():
            member.terminate()
        counts = {
            name: json.loads(member.communicate()[0])["trained_record_count"]
            for name, member in members.items()
        }
        snapshot = wait_for_snapshot(
            url,
            lambda snapshot: (
                get_forecast(snapshot).get("state") == "waiting" and not snapshot["stale_curves_time"]
            ),
        )
        assert get_member_totals(snapshot) == {
            name: ("disconnected", count) for name, count in counts.items()
        }
        assert get_forecast(snapshot)["min_stranded_record_count"] == 2 * RECORD_COUNT - sum(counts.values())
        point = snapshot["curves"]["training"][-1]
        assert (point["record_count"], point["training_loss"]) == (sum(counts.values()), None)
