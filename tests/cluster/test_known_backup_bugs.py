"""Open bugs of backups and of the records in them; see docs/known-bugs.md."""

import asyncio
import shutil
from unittest import mock

import pytest
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.cluster import launcher
from bodega.cluster.backup.handover import Handover
from bodega.cluster.backup.repository import BackupRepository
from bodega.protocol.backup_messages import BackupRecord, ChangeBackupRecord
from tests.cluster import test_replaced_runs
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import get_status, run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_replaced_runs import count_stored_exclusions

cluster, restore_backup = test_replaced_runs.cluster, test_replaced_runs.restore_backup


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K541: that backup lacks the resumption")
def test_restore_from_an_abandoned_runs_own_backup_needs_the_resumed_run(cluster, restore_backup, tmp_path):
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    back_up_cluster(abandoned, tmp_path / "other")
    run_command("exclusions", "allow", cluster.path)
    exclude_texts(tmp_path / "press.toml", ["a"])
    restore_backup("refused", backup_name="other", expected_exit_code=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K541: only the copy has the resumption")
def test_restore_from_the_original_backup_needs_a_run_that_was_resumed_in_a_copy(
    cluster, restore_backup, tmp_path
):
    (cluster.path / "backup-locations").unlink()  # As if a named operator had made the backup.
    abandoned = restore_backup("abandoned")
    copy_path = shutil.copytree(tmp_path / "backup", tmp_path / "copy")
    run_command("exclusions", "allow", cluster.path, "--backup", copy_path)
    exclude_texts(tmp_path / "press.toml", ["a"])
    run_command("down", cluster.path)
    restore_backup("refused", "--previous-run", abandoned.path, expected_exit_code=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K545: the location has never been used")
def test_first_backup_writes_nothing_below_the_mount_point_of_an_unmounted_volume(cluster, tmp_path):
    (mount_path := tmp_path / "volume").mkdir()
    CliRunner().invoke(main, ["backup", str(cluster.path), "--output", str(mount_path / "backups" / "run-1")])
    assert not any(mount_path.iterdir())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K615: no record shows that it is the source")
def test_resumption_accepts_the_backup_that_was_read_only_during_the_restore(
    cluster, restore_backup, tmp_path
):
    with mock.patch.object(BackupRepository, "record_restored_run", side_effect=OSError("read-only")):
        restore_backup("abandoned")
    run_command("exclusions", "allow", cluster.path, "--backup", tmp_path / "backup")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K616: it cannot be told from an outdated copy")
def test_restore_from_a_moved_backup_needs_no_confirmation(cluster, restore_backup, tmp_path):
    first = restore_backup("first")
    run_command("down", cluster.path)
    (tmp_path / "backup").rename(tmp_path / "moved")
    restore_backup("second", "--previous-run", first.path, backup_name="moved")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K602: its restore points were pruned")
def test_abandoned_runs_lift_keeps_the_exclusions_of_a_resumed_run_without_a_restore_point(
    cluster, restore_backup, tmp_path
):
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    back_up_cluster(cluster, tmp_path / "backup")
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    run_command("exclusions", "lift", abandoned.path, "press")
    back_up_cluster(abandoned, tmp_path / "backup", "--keep", 1)
    run_command("exclusions", "allow", cluster.path)
    run_command("down", cluster.path)
    assert count_stored_exclusions(restore_backup("restored", "--trust-backup-members")) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K614: no backup records the resumption")
def test_restore_after_a_killed_one_needs_no_next_run_that_was_abandoned_before_the_first_backup(
    start_new_cluster, tmp_path
):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    run_command("exclusions", "allow", cluster.path)
    back_up_cluster(cluster, tmp_path / "backup")
    options = [*export_keys(cluster, tmp_path), "--nodes", 1, "--previous-run", cluster.path]
    run_command("restore", tmp_path / "backup", tmp_path / "trial", *options, "--trial")
    Handover("killed").suspend_directory(cluster)
    run_command("restore", tmp_path / "backup", tmp_path / "restored", *options)


def record_successor(cluster):
    async def change_record():
        async with cluster.connect_as_operator() as router:
            await router.call_leader(ChangeBackupRecord(BackupRecord(restored_run_ids=("successor",))), 60)

    asyncio.run(change_record())


_STOPPED_LEDGER_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K652: the change log of a stopped ledger is not read"
)


@pytest.mark.parametrize("is_stopped", [False, pytest.param(True, marks=_STOPPED_LEDGER_BUG)])
def test_restore_needs_a_successor_that_release_0_5_recorded_without_a_suspension(
    cluster, restore_backup, is_stopped
):
    record_successor(cluster)
    if is_stopped:
        run_command("down", cluster.path)
    restore_backup("refused", "--previous-run", cluster.path, expected_exit_code=2)
    if not is_stopped:
        run_command("exclusions", "allow", cluster.path)
        restore_backup("restored", "--previous-run", cluster.path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K640: only `bodega up` writes its marker")
def test_returned_node_that_is_started_without_up_is_suspended(cluster, restore_backup, tmp_path):
    run_command("down", cluster.path)
    (path := cluster.get_node_directory("server-1")).rename(tmp_path / "volume")
    path.mkdir()
    restore_backup("restored", "--previous-run", cluster.path, "--trust-backup-members")
    (tmp_path / "volume").rename(path)
    launcher.start_cluster(cluster)
    asyncio.run(launcher.wait_until_serving(cluster))
    assert get_status(cluster).are_exclusions_suspended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K760: that needs one node directory")
def test_run_whose_nodes_directory_is_unmounted_counts_as_stopped(cluster, tmp_path):
    """Otherwise a restore neither suspends it nor requires the import of its quota counts."""
    run_command("down", cluster.path)
    cluster.nodes_path.rename(tmp_path / "volume")
    cluster.nodes_path.mkdir()
    assert cluster.is_stopped_or_lost()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K762: the advice is the same for every loss")
def test_refusal_for_an_unsuspended_successor_names_the_command_that_abandons_it(cluster, restore_backup):
    record_successor(cluster)
    assert "exclusions allow" in restore_backup(
        "refused", "--previous-run", cluster.path, expected_exit_code=2
    )
