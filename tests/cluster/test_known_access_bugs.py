"""Open bugs of access, restores and the next run; see docs/known-bugs.md."""

import asyncio
import contextlib
import shutil

import pytest
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.cluster import launcher
from bodega.cluster.access import revocation
from bodega.runtime.volatile_memory import delete_orphaned_pages
from tests.cluster import test_replaced_runs
from tests.cluster.commands import run_command

cluster = test_replaced_runs.cluster


@contextlib.contextmanager
def roll_back_nodes(cluster, image_path):
    """Stop the cluster after the block, and return its nodes to their state before it."""
    launcher.stop_cluster(cluster)
    shutil.copytree(cluster.nodes_path, image_path)
    serve_nodes(cluster)
    yield
    launcher.stop_cluster(cluster)
    shutil.rmtree(cluster.nodes_path)
    delete_orphaned_pages()  # As a reboot does.
    image_path.rename(cluster.nodes_path)


def serve_nodes(cluster):
    """Start them as `bodega serve` does on several machines. `bodega up` would send members.toml."""
    launcher.start_cluster(cluster)
    asyncio.run(launcher.wait_until_serving(cluster))


def is_key_refused(path):
    return "revoked" in CliRunner().invoke(main, ["refresh", "--credentials", str(path)]).stderr


def test_name_that_the_directory_has_never_listed_is_added_only_with_the_ledger(
    cluster, add_holder, tmp_path, monkeypatch
):
    operator_path = add_holder("operator", cluster.path, "admin")
    run_command("member", "revoke", operator_path, "library", "--unlisted")
    launcher.stop_cluster(cluster)
    directory = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    with monkeypatch.context() as patch:
        patch.setattr(revocation, "OUTAGE_TIMEOUT_SECONDS", 0.1)
        run_command("member", "add", directory, "library", "--output", tmp_path / "a", expected_exit_code=2)
    serve_nodes(cluster)
    assert not is_key_refused(add_holder("member", directory, "library"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K461: only the directory has the revocation")
def test_revocation_outlasts_a_rollback_of_several_machines(cluster, tmp_path):
    with roll_back_nodes(cluster, tmp_path / "image"):
        run_command("member", "reissue", cluster.path, "press", "--output", tmp_path / "new.toml")
    serve_nodes(cluster)
    assert is_key_refused(tmp_path / "press.toml")
