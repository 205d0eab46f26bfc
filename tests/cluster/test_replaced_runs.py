"""Open bugs in the handover from a run to the one that replaces it."""

import shutil
from unittest import mock

import pytest
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.cluster import initialize, launcher
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts, get_exclusion_counts


@pytest.fixture
def cluster(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("member", "add", cluster.path, "press", "--output", tmp_path / "press.toml", "--may-exclude")
    back_up_cluster(cluster, tmp_path / "backup")
    return cluster


def get_exit_code(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False).exit_code


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K454: it never counts as replaced")
def test_run_that_was_replaced_before_its_first_backup_is_superseded(cluster, tmp_path):
    command = ["restore", tmp_path / "backup", *export_keys(cluster, tmp_path), "--nodes", 1]
    first, second = (ClusterDirectory(tmp_path / name) for name in ("abandoned", "current"))
    run_command(*command, first.path)
    run_command(*command, second.path, "--previous-run", first.path, "--trust-backup-members")
    try:
        run_command("up", second.path, "--detach")
        back_up_cluster(second, tmp_path / "backup")
    finally:
        run_command("down", second.path)
    point = BackupRepository(str(tmp_path / "backup")).read_newest_point()
    if first.read_config().plan.manifest.run_id not in point.superseded_run_ids:
        pytest.fail("superseded_run_ids lacks the replaced run")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K458: the revocation is lost")
def test_revocation_during_a_restore_is_inherited_or_reported(cluster, tmp_path):
    write_cluster, exit_codes = initialize.write_cluster, []

    def revoke_and_write_cluster(*arguments):
        exit_codes.append(get_exit_code("member", "revoke", cluster.path, "press"))
        write_cluster(*arguments)

    with mock.patch.object(initialize, "write_cluster", revoke_and_write_cluster):
        run_command("restore", tmp_path / "backup", tmp_path / "restored", *export_keys(cluster, tmp_path))
    if exit_codes == [0] and not ClusterDirectory(tmp_path / "restored").get_member("press").revoked:
        pytest.fail("the restored run admits a member whose revocation succeeded")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K460: `up` suspends exclusions last")
def test_replaced_cluster_refuses_exclusions_while_it_starts(cluster, tmp_path):
    run_command("down", cluster.path)
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    with mock.patch.object(launcher, "deliver_initial_quotas"):  # The last step of `up` has not run yet.
        run_command("up", cluster.path, "--detach")
    (path := tmp_path / "list.jsonl").write_text('{"text": "withdrawn"}\n')
    options = ["--credentials", tmp_path / "press.toml", "--state-directory", tmp_path / "state"]
    if get_exit_code("exclude", *options, path) == 0:
        pytest.fail("the replaced cluster reported an exclusion that the next run does not await")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K511: only the newest point is read")
def test_restore_keeps_its_points_exclusions_after_a_disk_rollback(cluster, tmp_path):
    backup_path, restored_path = tmp_path / "backup", tmp_path / "restored"
    run_command("down", cluster.path)
    image_path = shutil.copytree(cluster.nodes_path, tmp_path / "image")
    run_command("up", cluster.path, "--detach")
    exclude_texts(tmp_path / "press.toml", ["a", "b", "c"])
    back_up_cluster(cluster, backup_path)
    options = ["--restore-point", BackupRepository(backup_path).read_newest_point().number, "--nodes", 1]
    run_command("down", cluster.path)
    shutil.rmtree(cluster.nodes_path)
    image_path.rename(cluster.nodes_path)
    run_command("up", cluster.path, "--detach")
    back_up_cluster(cluster, backup_path)
    run_command("restore", backup_path, restored_path, *export_keys(cluster, tmp_path), *options)
    try:
        run_command("up", restored_path, "--detach")
        record_count = get_exclusion_counts(restored_path)[0]
    finally:
        run_command("down", restored_path)
    if record_count != 3:
        pytest.fail(f"the restored run has {record_count} of the restore point's 3 exclusions")
