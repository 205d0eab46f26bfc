"""A lift in a run that release 0.4.0 has created, with a member of that release."""

import json

import pytest

from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster
from tests.upgrade.test_rolling_upgrade import PREVIOUS_PYTHON

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.4.0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K651: it has saved the records as done")
def test_member_of_release_0_4_trains_the_lifted_records_at_its_next_start(tmp_path):
    def count_trained_records():
        member = mixed.start_training("old", PREVIOUS_PYTHON)
        return json.loads(member.communicate()[0])["trained_record_count"]

    texts, press_path = list(map(str, range(30))), tmp_path / "press.toml"
    options = ["--nodes", 1, "--tag-scheme", "shared-key", "--registry-processes", 1, "--shards", 1]
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *options) as mixed:
        mixed.add_member("old", texts)
        for node in mixed.nodes:
            mixed.start_node(node, CURRENT_PYTHON)
        mixed.wait_until_healthy()
        run_command("upgrade", mixed.path, "--finalize")
        run_command("member", "add", mixed.path, "press", "--output", press_path, "--may-exclude")
        exclude_texts(press_path, texts[:10])
        first_count = count_trained_records()
        run_command("exclusions", "lift", mixed.path, "press")
        assert (first_count, count_trained_records()) == (20, 10)
