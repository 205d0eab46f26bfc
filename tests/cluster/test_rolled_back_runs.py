"""A restore, a next run and an audit of a cluster whose disks have returned to an earlier image."""

import contextlib
import shutil

import pytest

from bodega.cluster import launcher
from bodega.runtime.volatile_memory import delete_orphaned_pages
from tests.cluster import test_replaced_runs
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts

cluster, restore_backup = test_replaced_runs.cluster, test_replaced_runs.restore_backup


@contextlib.contextmanager
def roll_back_directory(cluster, path, image_path, keeps_marks):
    """Stop the cluster after the block, and return `path` to its state before it."""
    launcher.stop_cluster(cluster)
    shutil.copytree(path, image_path)
    run_command("up", cluster.path, "--detach")
    yield
    launcher.stop_cluster(cluster)
    shutil.rmtree(path)
    if not keeps_marks:  # A reboot deletes them.
        moved_path = cluster.path.rename(image_path.with_name("moved"))
        delete_orphaned_pages()
        moved_path.rename(cluster.path)
    image_path.rename(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K511: the image contains the restore point")
def test_restore_reports_a_rollback_to_an_image_after_the_last_restore_point(
    cluster, restore_backup, tmp_path
):
    with roll_back_directory(cluster, cluster.nodes_path, tmp_path / "image", keeps_marks=False):
        exclude_texts(tmp_path / "press.toml", ["a"])
    assert "rolled back" in restore_backup("restored", "--previous-run", cluster.path, expected_exit_code=2)
