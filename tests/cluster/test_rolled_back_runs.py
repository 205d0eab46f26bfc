"""A restore, a next run and an audit of a cluster whose disks have returned to an earlier image."""

import contextlib
import shutil
from unittest import mock

import pytest
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.cluster import launcher
from bodega.node.layout import get_group_directory
from bodega.protocol.errors import OutcomeUnknownError
from bodega.runtime.volatile_memory import delete_orphaned_pages
from bodega.transport.router import Router
from tests.cluster import test_replaced_runs
from tests.cluster.backups import back_up_cluster
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_operators import read_refusal

cluster, restore_backup = test_replaced_runs.cluster, test_replaced_runs.restore_backup


@contextlib.contextmanager
def roll_back_directory(cluster, path, image_path, keeps_marks):
    """Stop the cluster after the block, and return `path` to its state before it."""
    launcher.stop_cluster(cluster)
    shutil.copytree(path, image_path)
    run_command("up", cluster.path, "--detach")
    yield
    launcher.stop_cluster(cluster)
    # The directories stay, because any registry that starts on this host deletes the marks of missing ones.
    for item in sorted(path.rglob("*"), reverse=True):
        if not item.is_dir():
            item.unlink()
        elif not (image_path / item.relative_to(path)).is_dir():
            item.rmdir()
    if keeps_marks:
        delete_orphaned_pages()
    else:  # A reboot deletes them.
        moved_path = cluster.path.rename(image_path.with_name("moved"))
        delete_orphaned_pages()
        moved_path.rename(cluster.path)
    shutil.copytree(image_path, path, dirs_exist_ok=True)
    shutil.rmtree(image_path)


def get_shard_path(cluster):
    topology = cluster.read_topology()
    (name,) = topology.replicas["shard-0"]
    return get_group_directory(cluster.get_node_directory(topology.processes[name].node), name, "shard-0")


def test_marks_show_a_rollback_to_a_restore_a_next_run_and_an_audit(cluster, restore_backup, tmp_path):
    with roll_back_directory(cluster, cluster.nodes_path, tmp_path / "image", keeps_marks=True):
        exclude_texts(tmp_path / "press.toml", ["a"])
    refusal = restore_backup("restored", "--previous-run", cluster.path, expected_exit_code=2)
    assert "was rolled back" in refusal
    assert "--trust-members-file" in read_refusal("init", tmp_path / "next", "--previous-run", cluster.path)
    assert "ledger were rolled back" in run_command("audit", cluster.path, expected_exit_code=1).stdout
    test_replaced_runs.start_restored_cluster(cluster)
    run_command("down", cluster.path)
    run_command("audit", cluster.path)  # `force-recovery` has confirmed the loss.


def test_rollback_is_reported_while_the_processes_run_without_serving(cluster, restore_backup, tmp_path):
    with roll_back_directory(cluster, cluster.nodes_path, tmp_path / "image", keeps_marks=True):
        exclude_texts(tmp_path / "press.toml", ["a"])
    result = CliRunner().invoke(main, ["up", str(cluster.path), "--detach"], catch_exceptions=False)
    assert "were rolled back" in result.stderr
    assert not cluster.is_stopped()
    # Each call to the ledger would otherwise wait for its timeout.
    with mock.patch.object(Router, "call_leader", side_effect=OutcomeUnknownError("no leader")):
        refusal = restore_backup("restored", "--previous-run", cluster.path, expected_exit_code=2)
        assert "was rolled back" in refusal
        assert "--trust-members-file" in read_refusal(
            "init", tmp_path / "next", "--previous-run", cluster.path
        )


@pytest.mark.parametrize("keeps_marks", [False, True])
@pytest.mark.usefixtures("shorten_outage_timeouts")
def test_restore_reports_the_rollback_of_one_shard(cluster, restore_backup, tmp_path, keeps_marks):
    with roll_back_directory(cluster, get_shard_path(cluster), tmp_path / "image", keeps_marks):
        exclude_texts(tmp_path / "press.toml", ["a"])
        if not keeps_marks:
            back_up_cluster(cluster, tmp_path / "backup")
    options = ["--previous-run", cluster.path]
    assert "rolled back" in restore_backup("restored", *options, expected_exit_code=2)
    restore_backup("restored", *options, "--await-exclusions")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K511: no trace outlasts the reboot")
def test_restore_reports_a_rollback_to_an_image_after_the_last_restore_point(
    cluster, restore_backup, tmp_path
):
    with roll_back_directory(cluster, cluster.nodes_path, tmp_path / "image", keeps_marks=False):
        exclude_texts(tmp_path / "press.toml", ["a"])
    assert "rolled back" in restore_backup("restored", "--previous-run", cluster.path, expected_exit_code=2)
