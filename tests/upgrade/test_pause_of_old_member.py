"""A pause in a run that release 0.4.0 has created, with a member of each release."""

import json
import time

import pytest

from tests.cluster.commands import check_model, get_status, run_command, wait_until
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster
from tests.upgrade.test_rolling_upgrade import PREVIOUS_PYTHON

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.4.0")

IDLE_SECONDS = 10  # Longer than the lease plus the progress timeout.


def test_both_members_wait_and_then_finish_in_their_first_session(tmp_path):
    texts = list(map(str, range(3000)))
    first_times = {}  # By accepted record count.

    def has_stopped():
        first_time = first_times.setdefault(get_status(mixed.cluster).accepted_record_count, time.monotonic())
        return time.monotonic() - first_time > IDLE_SECONDS

    options = ["--nodes", 1, "--tag-scheme", "shared-key", "--registry-processes", 1, "--shards", 2]
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *options) as mixed:
        mixed.add_member("old", texts[:2000])
        mixed.add_member("new", texts[1000:])
        for node in mixed.nodes:
            mixed.start_node(node, CURRENT_PYTHON)
        mixed.wait_until_healthy()
        assert "finalize" in run_command("pause", mixed.path, expected_exit_code=2).stderr
        run_command("upgrade", mixed.path, "--finalize")
        run_command("settings", mixed.path, "--lease-seconds", 5, "--progress-timeout-seconds", 3)
        options = ["--records-per-update", 50, "--delay-seconds-per-record", 0.01]
        pythons = {"old": PREVIOUS_PYTHON, "new": CURRENT_PYTHON}
        members = [mixed.start_training(name, python, *options) for name, python in pythons.items()]
        wait_until(lambda: (get_status(mixed.cluster).accepted_record_count or 0) >= 600)

        run_command("pause", mixed.path)
        wait_until(has_stopped)
        status = mixed.wait_until_healthy()
        assert status["accepted_record_count"] < len(texts)
        assert (status["session_count"], [member.poll() for member in members]) == (2, [None, None])

        run_command("resume", mixed.path)
        assert [json.loads(member.communicate()[0])["session_count"] for member in members] == [1, 1]
        check_model(mixed.cluster, texts)
