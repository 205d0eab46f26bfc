"""Revocations after the loss of the ledger's latest changes, on real processes."""

import shutil
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.node.supervisor import update_node_config
from bodega.protocol.access.access_messages import AccessRecords, OperatorRecord
from bodega.protocol.identity import Role
from tests.cluster.commands import get_status, run_command
from tests.cluster.test_operators import read_json, read_refusal

OPTIONS = {"node_count": 1, "shard_count": 1, "tag_scheme": "shared-key"}


@pytest.fixture
def successor(tmp_path):
    yield (cluster := ClusterDirectory(tmp_path / "successor"))
    if cluster.config_path.exists():
        stop_cluster(cluster)


def create_backup(cluster, successor):
    """Return the arguments that restore it."""
    backup_path, key_path, authority_path = map(successor.path.with_name, ["backup", "key", "authority"])
    run_command("key", "export", cluster.path, "--output", key_path)
    run_command("key", "export-authority", cluster.path, "--output", authority_path)
    run_command("backup", cluster.path, "--output", backup_path)
    return ["restore", backup_path, successor.path, "--tag-key", key_path, "--authority", authority_path]


@pytest.mark.parametrize("source", ["backup", "copy"])
def test_revocations_cover_the_keys_that_a_restore_has_lost(
    start_new_cluster, add_holder, successor, tmp_path, source
):
    cluster = start_new_cluster(**OPTIONS)
    holders = [("operator", "admin"), ("member", "readmitted")]
    for kind, name in [*holders, ("member", "reissued")]:
        add_holder(kind, cluster.path, name)
    if source == "backup":
        restore_arguments = create_backup(cluster, successor)
    else:
        stop_cluster(cluster)
        shutil.copytree(cluster.path, successor.path)
        run_command("up", cluster.path, "--detach")
    lost_files = []
    for index in range(2):
        for kind, name in holders:
            run_command(kind, "revoke", cluster.path, name)
            lost_files.append((kind, add_holder(kind, cluster.path, name)))
        run_command(
            "member", "reissue", cluster.path, "reissued", "--output", path := tmp_path / f"{index}.toml"
        )
        lost_files.append(("member", path))
    lost_files += [(kind, add_holder(kind, cluster.path, "unlisted")) for kind, _ in holders]
    kept_path = add_holder("member", cluster.path, "kept")
    stop_cluster(cluster)
    if source == "backup":
        run_command(*restore_arguments, "--trust-backup-members")
    run_command("up", successor.path, "--detach")

    run_command("member", "reissue", successor.path, "reissued", "--output", tmp_path / "new.toml")
    valid_files = [("member", kept_path), ("member", tmp_path / "new.toml")]
    for kind, name in holders:
        assert "--unlisted" in read_refusal(kind, "revoke", successor.path, "unlisted")
        run_command(kind, "revoke", successor.path, "unlisted", "--unlisted")
        run_command(kind, "revoke", successor.path, name)
        valid_files.append((kind, add_holder(kind, successor.path, name)))
    refresh_commands = {"operator": ["operator", "refresh"], "member": ["refresh", "--credentials"]}
    for kind, path in valid_files:
        run_command(*refresh_commands[kind], path)
    run_command("status", successor.path, "--wait-until-healthy", 30)  # Every process has the revocations.
    for kind, path in lost_files:
        assert "revoked" in read_refusal(*refresh_commands[kind], path)


def run_with_clock_offset(offset_seconds, *arguments):
    """The servers are other processes, so their clock stays correct."""
    get_time = time.time
    with mock.patch("time.time", side_effect=lambda: get_time() + offset_seconds):
        run_command(*arguments)


@pytest.mark.parametrize(("first_offset_seconds", "last_offset_seconds"), [(86_400, 0), (0, -1800)])
def test_lost_keys_are_revoked_whatever_the_operators_clock_shows(
    start_new_cluster, add_holder, successor, tmp_path, first_offset_seconds, last_offset_seconds
):
    def replace_keys(directory, offset_seconds, file_name):
        path = tmp_path / file_name
        run_with_clock_offset(offset_seconds, "member", "reissue", directory, "reissued", "--output", path)
        run_with_clock_offset(offset_seconds, "member", "revoke", directory, "readmitted")
        return [path, add_holder("member", directory, "readmitted")]

    cluster = start_new_cluster(**OPTIONS)
    for name in ("reissued", "readmitted"):
        add_holder("member", cluster.path, name)
    replace_keys(cluster.path, first_offset_seconds, "first.toml")
    restore_arguments = create_backup(cluster, successor)
    lost_paths = replace_keys(cluster.path, 0, "lost.toml")
    stop_cluster(cluster)
    run_command(*restore_arguments, "--trust-backup-members")
    run_command("up", successor.path, "--detach")
    valid_paths = replace_keys(successor.path, last_offset_seconds, "last.toml")
    run_command("status", successor.path, "--wait-until-healthy", 30)
    for path in lost_paths:
        assert "revoked" in read_refusal("refresh", "--credentials", path)
    for path in valid_paths:
        run_command("refresh", "--credentials", path)


@pytest.mark.xfail(reason="K274", raises=AssertionError, strict=True)
def test_an_offline_revocation_covers_a_lost_key_although_the_clock_is_behind(
    start_new_cluster, add_holder, successor
):
    cluster = start_new_cluster(**OPTIONS)
    add_holder("member", cluster.path, "library")
    restore_arguments = create_backup(cluster, successor)
    run_command("member", "revoke", cluster.path, "library")
    lost_path = add_holder("member", cluster.path, "library")
    stop_cluster(cluster)
    run_with_clock_offset(-1800, *restore_arguments, "--trust-backup-members", "--revoke", "library")
    run_command("up", successor.path, "--detach")
    assert "revoked" in read_refusal("refresh", "--credentials", lost_path)


@pytest.mark.parametrize("is_local", [True, False])
@pytest.mark.usefixtures("shorten_outage_timeouts")
def test_a_member_that_is_added_offline_after_a_named_operators_reissue_is_admitted(
    start_new_cluster, add_holder, tmp_path, is_local
):
    cluster = start_new_cluster(**OPTIONS)
    operator_path = add_holder("operator", cluster.path, "admin")
    add_holder("member", cluster.path, "library")
    run_command("member", "reissue", operator_path, "library", "--output", old_path := tmp_path / "old.toml")
    stop_cluster(cluster)
    run_command("member", "revoke", cluster.path, "--credentials", old_path)
    directory = cluster.path
    if not is_local:
        directory = shutil.copytree(directory, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
        refused_path = tmp_path / "refused.toml"
        assert "named operator" in read_refusal(
            "member", "add", directory, "library", "--output", refused_path
        )
        assert not refused_path.exists()
        run_command("up", cluster.path, "--detach")
    new_path = add_holder("member", directory, "library")
    run_command("up", cluster.path, "--detach")
    run_command("refresh", "--credentials", new_path)
    assert "revoked" in read_refusal("refresh", "--credentials", old_path)


def test_a_name_that_a_named_operator_has_readmitted_is_revoked_and_added_offline(
    start_new_cluster, add_holder
):
    cluster = start_new_cluster(**OPTIONS)
    operator_path = add_holder("operator", cluster.path, "admin")
    add_holder("member", cluster.path, "library")
    run_command("member", "revoke", operator_path, "library")
    old_path = add_holder("member", operator_path, "library")
    stop_cluster(cluster)
    run_command("member", "revoke", cluster.path, "library")
    new_path = add_holder("member", cluster.path, "library")
    run_command("up", cluster.path, "--detach")
    run_command("refresh", "--credentials", new_path)
    assert "revoked" in read_refusal("refresh", "--credentials", old_path)


def test_the_refresh_of_a_lost_member_does_not_revoke_a_newer_one_with_its_name(
    start_new_cluster, add_holder, successor, tmp_path
):
    cluster = start_new_cluster(**OPTIONS)
    restore_arguments = create_backup(cluster, successor)
    replaced_path = add_holder("member", cluster.path, "library")
    run_command("member", "reissue", cluster.path, "library", "--output", lost_path := tmp_path / "lost.toml")
    stop_cluster(cluster)
    run_command(*restore_arguments, "--trust-backup-members")
    run_command("up", successor.path, "--detach")
    new_path = add_holder("member", successor.path, "library")
    run_command("refresh", "--credentials", lost_path)
    run_command("status", successor.path, "--wait-until-healthy", 30)
    assert "revoked" in read_refusal("refresh", "--credentials", replaced_path)
    run_command("refresh", "--credentials", new_path)


def test_status_reports_a_revoked_operator_that_the_ledger_lacks(start_new_cluster, add_holder):
    cluster = start_new_cluster(**OPTIONS)
    path = add_holder("operator", cluster.path, "admin")
    # After a rollback of the servers' disks, only members.toml has the revocation.
    cluster.update_roster(lambda roster: roster.revoke_past_keys(Role.OPERATOR, "admin", time.time()))
    assert any("--resend" in problem.action for problem in get_status(cluster).problems)
    run_command("member", "revoke", cluster.path, "--resend")
    assert not any("--resend" in problem.action for problem in get_status(cluster).problems)
    assert "revoked" in read_refusal("settings", path)


@pytest.mark.usefixtures("shorten_outage_timeouts")
def test_a_previous_run_without_its_ledger_data_is_not_trusted(start_new_cluster, add_holder, successor):
    cluster = start_new_cluster(**OPTIONS)
    path = add_holder("member", add_holder("operator", cluster.path, "admin"), "library")
    stop_cluster(cluster)
    (replica_path,) = cluster.nodes_path.glob("*/data/*/groups/ledger")
    shutil.rmtree(replica_path)
    arguments = ["init", successor.path, "--previous-run", cluster.path]
    refusal = read_refusal(*arguments)
    assert "--trust-members-file" in refusal
    assert "named operator" in refusal
    run_command(*arguments, "--trust-members-file")
    run_command("member", "revoke", successor.path, "library", "--unlisted")
    run_command("up", successor.path, "--detach")
    assert "revoked" in read_refusal("refresh", "--credentials", path)


def test_a_restore_takes_the_schedule_and_pause_of_a_stopped_run(start_new_cluster, successor):
    cluster = start_new_cluster(**OPTIONS)
    arguments = create_backup(cluster, successor)
    run_command("schedule", cluster.path, "0:1e-4")
    run_command("pause", cluster.path)
    expected = read_json("schedule", cluster.path)
    stop_cluster(cluster)
    assert "It is paused" in run_command(*arguments, "--previous-run", cluster.path).stderr
    run_command("up", successor.path, "--detach")
    assert read_json("schedule", successor.path) == expected


def test_a_reissue_that_the_ledger_cannot_sign_revokes_nothing(create_cluster, add_holder, tmp_path):
    cluster = create_cluster(**OPTIONS)
    for directory in cluster.list_node_directories():  # As release 0.4.0 wrote them.
        update_node_config(
            directory, lambda config: replace(config, tls=replace(config.tls, ledger_keys=None))
        )
    run_command("up", cluster.path, "--detach")
    add_holder("member", cluster.path, "library")
    operator_path = add_holder("operator", cluster.path, "admin")
    assert "node renew" in read_refusal(
        "member", "reissue", operator_path, "library", "--output", tmp_path / "a"
    )
    run_command("member", "list", cluster.path)  # It merges the ledger's revocation ids.
    assert cluster.read_roster().list_revocation_ids() == []
    run_command("member", "reissue", cluster.path, "library", "--output", tmp_path / "a")


@pytest.mark.parametrize("is_read_only", [False, True])
def test_offline_renewal_needs_a_confirmation_only_if_a_named_operator_can_revoke(
    create_cluster, add_holder, monkeypatch, tmp_path, is_read_only
):
    cluster = create_cluster(**OPTIONS)
    records = AccessRecords((OperatorRecord("admin", is_read_only, 0),))
    cluster.update_roster(lambda roster: roster.merge_access(records))
    monkeypatch.setattr(ClusterDirectory, "is_local", lambda *_: False)
    monkeypatch.setattr("bodega.cli.member._ADMISSION_TIMEOUT_SECONDS", 0.01)
    add_holder("member", cluster.path, "library")  # A new name needs none.
    arguments = ["member", "renew", cluster.path, "library", "--output", tmp_path / "renewed.toml"]
    if not is_read_only:
        assert "--trust-members-file" in read_refusal(*arguments)
        arguments.append("--trust-members-file")
    run_command(*arguments)
