"""The commands name the release that the servers or the members lack."""

import pytest

from bodega.client.evaluation import evaluate_model
from bodega.protocol.errors import InputError
from tests.client.test_doctor import run_doctor
from tests.cluster.commands import run_command
from tests.upgrade.mixed_cluster import MixedCluster
from tests.upgrade.test_rolling_upgrade import PREVIOUS_PYTHON

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.4.0")

OPTIONS = ["--nodes", 1, "--tag-scheme", "shared-key", "--registry-processes", 1]


def test_new_member_commands_name_the_release_of_old_servers(tmp_path):
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *OPTIONS) as mixed:
        mixed.add_member("member", ["text"])
        mixed.run_previous_command("up", mixed.path, "--detach")
        credentials = tmp_path / "member.toml"
        arguments = [tmp_path / "member.jsonl", "--credentials", credentials]
        for command in (["exclude"], ["attest", "--output", tmp_path / "statement.json"]):
            assert "0.4.0" in run_command(*command, *arguments, expected_exit_code=2).stderr
        with pytest.raises(InputError, match=r"0\.4\.0"):
            evaluate_model(credentials, lambda weights: (1.0, 1), record_count=100)
        assert run_doctor(credentials, 0)["exclusions"]["status"] == "skipped"


def test_the_next_run_says_that_members_must_upgrade(tmp_path):
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *OPTIONS) as mixed:
        result = run_command("init", tmp_path / "second", "--previous-run", mixed.path)
    assert "must first install" in result.stderr
    result = run_command("init", tmp_path / "third", "--previous-run", tmp_path / "second")
    assert "must first install" not in result.stderr
