"""A restore of a serving run whose servers or operator's commands have release 0.5.0."""

import subprocess
from unittest import mock

import pytest

from bodega.cluster.access import revocation
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import OutcomeUnknownError
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import get_status, run_command
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster, build_command
from tests.upgrade.test_rolling_upgrade import RELEASE_PYTHONS

RELEASED_PYTHON = RELEASE_PYTHONS["0.5.0"]
INIT_OPTIONS = ["--nodes", 1, "--tag-scheme", "shared-key", "--registry-processes", 1, "--shards", 1]

pytestmark = pytest.mark.skipif(not RELEASED_PYTHON, reason="`make test-upgrade` installs release 0.5.0")


def start_and_back_up(mixed, python):
    """Return the arguments of a restore into the directory `restored`."""
    for node in mixed.nodes:
        mixed.start_node(node, python)
    mixed.wait_until_healthy()
    member_options = ["--output", mixed.directory / "press.toml", "--may-exclude"]
    mixed.run_previous_command("member", "add", mixed.path, "press", *member_options)
    back_up_cluster(mixed.cluster, backup_path := mixed.directory / "backup")
    return [backup_path, mixed.directory / "restored", *export_keys(mixed.cluster, mixed.directory)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K692: the restore reads only the ledger")
def test_restore_has_a_revocation_that_servers_of_release_0_5_have_deferred(tmp_path):
    with MixedCluster(tmp_path, RELEASED_PYTHON, *INIT_OPTIONS) as mixed:
        restore_arguments = start_and_back_up(mixed, RELEASED_PYTHON)
        with mock.patch.object(revocation, "pull_roster", side_effect=OutcomeUnknownError("an outage")):
            run_command("member", "revoke", mixed.path, "press")
        run_command("restore", *restore_arguments)
    assert ClusterDirectory(tmp_path / "restored").get_member("press").revoked


def test_quota_change_by_release_0_5_does_not_resume_a_replaced_run(tmp_path):
    with MixedCluster(tmp_path, RELEASED_PYTHON, *INIT_OPTIONS) as mixed:
        run_command("restore", *start_and_back_up(mixed, CURRENT_PYTHON))
        if not get_status(mixed.cluster).are_exclusions_suspended:
            pytest.fail("the restore has not suspended the run")
        arguments = ["exclusions", "allow", mixed.path, "press", "--quota", 0]
        subprocess.run(build_command(RELEASED_PYTHON, *arguments), check=False)
        assert get_status(mixed.cluster).are_exclusions_suspended
