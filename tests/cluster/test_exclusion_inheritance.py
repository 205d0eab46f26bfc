"""What a restored or next run does about permissions that the operator's directory lacks."""

import json
import shutil
from unittest import mock

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.handover import old_runs
from bodega.protocol.errors import OutcomeUnknownError
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import get_status, run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_restored_members import copy_operator_files


@pytest.fixture
def cluster(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("operator", "add", cluster.path, "admin", "--output", tmp_path / "admin.toml")
    back_up_cluster(cluster, tmp_path / "backup")
    add_excluder(tmp_path, "press")
    return cluster


def add_excluder(directory, name):
    output_path = directory / f"{name}.toml"
    run_command("member", "add", directory / "admin.toml", name, "--output", output_path, "--may-exclude")


def test_unknown_policies_need_the_operators_confirmation(cluster, tmp_path):
    restore_command = ["restore", tmp_path / "backup", tmp_path / "restored", *export_keys(cluster, tmp_path)]
    init_command = ["init", tmp_path / "next", "--previous-run", copy_operator_files(cluster, "copy").path]
    with mock.patch.object(old_runs, "fetch_ledger_state", side_effect=OutcomeUnknownError("an outage")):
        for command, option in (
            (init_command, "--trust-members-file"),
            ([*restore_command, "--await-exclusions"], "--trust-backup-members"),
            (restore_command, "--trust-backup-members"),
        ):
            assert option in run_command(*command, expected_exit_code=2).stderr
        run_command(*init_command, "--trust-members-file")
        run_command(*restore_command, "--trust-backup-members")


@pytest.mark.usefixtures("shorten_outage_timeouts")
def test_stopped_ledger_names_the_excluders_of_a_lost_shard(cluster, tmp_path):
    run_command("down", cluster.path)
    for path in cluster.path.glob("nodes/*/data/*/groups/shard-0"):
        shutil.rmtree(path)
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    (policy,) = ClusterDirectory(tmp_path / "next").read_config().plan.exclusion_policies
    assert policy.member_number == ClusterDirectory(tmp_path / "next").get_member("press").number
    assert policy.awaited_record_count


def test_adding_an_excluder_does_not_resume_exclusions(cluster, tmp_path):
    run_command("restore", tmp_path / "backup", tmp_path / "restored", *export_keys(cluster, tmp_path))
    add_excluder(tmp_path, "museum")
    assert len(json.loads(run_command("exclusions", "list", cluster.path, "--json").stdout)) == 2
    report = exclude_texts(tmp_path / "press.toml", ["a"], expected_exit_code=1)
    assert "restored or next run" in report["error"]


def test_quota_change_does_not_resume_a_replaced_run(cluster, tmp_path):
    run_command("member", "add", cluster.path, "museum", "--output", tmp_path / "museum.toml")
    run_command("restore", tmp_path / "backup", tmp_path / "restored", *export_keys(cluster, tmp_path))
    for path in (cluster.path, tmp_path / "admin.toml"):
        for arguments in (["press", "--quota", 0], ["museum"]):
            result = run_command("exclusions", "allow", path, *arguments, expected_exit_code=2)
            assert "without NAME" in result.stderr
    assert get_status(cluster).are_exclusions_suspended
    run_command("exclusions", "allow", cluster.path, "--successor", tmp_path / "restored")
    run_command("exclusions", "allow", cluster.path, "press", "--quota", 7)
    assert fetch_quotas(cluster) == {"press": 7}


@pytest.mark.parametrize("names", [[], ["museum"], ["press"]])
def test_allow_delivers_a_saved_quota(cluster, tmp_path, names):
    options = ["--output", tmp_path / "museum.toml", "--may-exclude", "--exclusion-quota", 5]
    with mock.patch("bodega.cli.member.deliver_initial_quotas", side_effect=OutcomeUnknownError("an outage")):
        run_command("member", "add", cluster.path, "museum", *options)
    assert "museum" not in fetch_quotas(cluster)
    run_command("exclusions", "allow", cluster.path, *names)
    assert fetch_quotas(cluster).get("museum") == 5


def fetch_quotas(cluster):
    reports = json.loads(run_command("exclusions", "list", cluster.path, "--json").stdout)
    return {report["name"]: report["quota"] for report in reports}
