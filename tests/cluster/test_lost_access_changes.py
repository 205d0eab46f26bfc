"""Revocations after the loss of the ledger's latest changes, on real processes."""

import shutil

import pytest
from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.node.supervisor import update_node_config
from tests.cluster.commands import run_command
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


def test_a_previous_run_without_its_ledger_data_is_not_trusted(start_new_cluster, add_holder, successor):
    cluster = start_new_cluster(**OPTIONS)
    path = add_holder("member", add_holder("operator", cluster.path, "admin"), "library")
    stop_cluster(cluster)
    (replica_path,) = cluster.nodes_path.glob("*/data/*/groups/ledger")
    shutil.rmtree(replica_path)
    arguments = ["init", successor.path, "--previous-run", cluster.path]
    assert "--trust-members-file" in read_refusal(*arguments)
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
