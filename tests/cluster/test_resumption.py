"""Going back from a restored or next run to the run that it has sealed."""

import asyncio
import shutil
from unittest import mock

import pytest

from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster
from bodega.protocol.records.exclusion_messages import SuspendExclusions
from bodega.protocol.run.backup_messages import BackupRecord, ChangeBackupRecord
from tests.cluster import test_replaced_runs
from tests.cluster.backups import back_up_cluster
from tests.cluster.commands import get_status, run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_operators import read_refusal
from tests.cluster.test_replaced_runs import count_stored_exclusions, get_run_id

cluster, restore_backup = test_replaced_runs.cluster, test_replaced_runs.restore_backup


def call_ledger(cluster, request):
    async def send_request():
        async with cluster.connect_as_operator() as router:
            await router.call_leader(request, 60)

    asyncio.run(send_request())


def test_resumption_seals_the_successor_for_every_backup(cluster, restore_backup, tmp_path):
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    back_up_cluster(abandoned, tmp_path / "other")
    assert f"--abandon {get_run_id(abandoned)}" in read_refusal("exclusions", "allow", cluster.path, "press")
    run_command("exclusions", "allow", cluster.path, "--successor", abandoned.path)
    assert get_status(abandoned).are_exclusions_suspended
    exclude_texts(tmp_path / "press.toml", ["a"])
    assert get_run_id(cluster) in restore_backup("refused", backup_name="other", expected_exit_code=2)
    assert "has replaced" in read_refusal("backup", abandoned.path, "--output", tmp_path / "backup")
    assert "further exclusions" in read_refusal(
        "exclusions", "allow", abandoned.path, "--successor", cluster.path
    )
    assert not get_status(cluster).are_exclusions_suspended
    assert count_stored_exclusions(restore_backup("restored", "--previous-run", abandoned.path)) == 1


def test_changes_of_the_successor_need_a_confirmation(cluster, restore_backup, tmp_path):
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    run_command("exclusions", "lift", abandoned.path, "press")
    run_command("member", "revoke", abandoned.path, "press")
    back_up_cluster(abandoned, tmp_path / "backup", "--keep", 1)
    run_command("down", abandoned.path)
    refusal = read_refusal(*(command := ["exclusions", "allow", cluster.path, "--successor", abandoned.path]))
    assert "revoked the members ['press']" in refusal
    assert "lifted the exclusions of ['press']" in refusal
    assert get_status(cluster).are_exclusions_suspended
    run_command(*command, "--abandon", get_run_id(abandoned))
    assert count_stored_exclusions(restore_backup("restored", "--previous-run", cluster.path)) == 2


def test_unstarted_successor_at_the_same_addresses_is_sealed(cluster, restore_backup, tmp_path):
    next_run = ClusterDirectory(tmp_path / "next")
    run_command("init", next_run.path, "--previous-run", cluster.path)
    assert "has not replaced" in read_refusal(
        "exclusions", "allow", cluster.path, "--successor", cluster.path
    )
    assert "no member" in read_refusal(
        "exclusions", "allow", cluster.path, "typo", "--successor", next_run.path
    )
    assert get_status(cluster).are_exclusions_suspended
    run_command("exclusions", "allow", cluster.path, "press", "--successor", next_run.path)
    assert "does not reach" in read_refusal("member", "revoke", next_run.path, "press")
    call_ledger(cluster, SuspendExclusions())  # As a killed restore of release 0.6.0 has left it.
    restore_backup("restored", "--previous-run", cluster.path)


def test_resumption_needs_no_backup(cluster, restore_backup, add_holder, tmp_path):
    operator_path = add_holder("operator", cluster.path, "admin")
    with mock.patch.object(BackupRepository, "record_restored_run", side_effect=OSError("read-only")):
        unrecorded = restore_backup("unrecorded")
    run_command("exclusions", "allow", operator_path, "--abandon", get_run_id(unrecorded))
    abandoned = restore_backup("abandoned")
    (tmp_path / "backup").rename(tmp_path / "unmounted")
    run_command("exclusions", "allow", cluster.path, "--successor", abandoned.path)
    exclude_texts(tmp_path / "press.toml", ["a"])
    run_command("member", "revoke", cluster.path, "press")


@pytest.mark.parametrize("is_stopped", [False, True])
def test_successor_that_release_0_5_recorded_without_a_suspension_counts(cluster, restore_backup, is_stopped):
    call_ledger(cluster, ChangeBackupRecord(BackupRecord(restored_run_ids=("drill",))))
    if is_stopped:
        run_command("down", cluster.path)
    refusal = restore_backup("refused", "--previous-run", cluster.path, expected_exit_code=2)
    assert "run drill may be in use" in refusal
    assert "exclusions allow" in refusal
    run_command("exclusions", "allow", cluster.path, "--abandon", "drill")
    restore_backup("restored", "--previous-run", cluster.path)


def test_marker_of_release_0_6_seals_the_run_until_its_release(cluster):
    def restart_with_marker(claim):
        run_command("down", cluster.path)
        (cluster.get_node_directory("server-1") / f"run-{get_run_id(cluster)}-replaced-by-{claim}").touch()
        asyncio.run(launch_cluster(cluster))
        return get_status(cluster).are_exclusions_suspended

    (cluster.path / "successor-runs").write_text("next_first\nsecond\n")
    assert restart_with_marker("next_first")
    assert "--abandon first --abandon second" in read_refusal("exclusions", "allow", cluster.path)
    run_command("exclusions", "allow", cluster.path, "--abandon", "first", "--abandon", "second")
    assert not restart_with_marker("second")  # The ledger had not seen this marker.


def test_restore_from_a_copy_of_the_backup_sees_a_resumption(cluster, restore_backup, tmp_path):
    abandoned = restore_backup("abandoned")
    shutil.copytree(tmp_path / "backup", tmp_path / "copy")
    run_command("exclusions", "allow", cluster.path, "--successor", abandoned.path)
    run_command("down", cluster.path)
    options = ["--previous-run", abandoned.path]
    assert get_run_id(cluster) in restore_backup(
        "refused", *options, backup_name="copy", expected_exit_code=2
    )


def test_abandoned_run_takes_over_the_backup_only_after_a_handover(cluster, restore_backup, tmp_path):
    restored, backup_path = restore_backup("restored"), tmp_path / "backup"
    run_command("up", restored.path, "--detach")
    run_command("exclusions", "allow", cluster.path, "--abandon", get_run_id(restored))
    back_up_cluster(cluster, backup_path)
    assert "has gone back" in read_refusal("backup", restored.path, "--output", backup_path, "--keep", 1)
    assert BackupRepository(backup_path).list_numbers() == [1, 2]
    run_command("exclusions", "allow", cluster.path, "--successor", restored.path)
    run_command("exclusions", "allow", restored.path, "--successor", cluster.path)
    back_up_cluster(restored, backup_path)


def test_run_that_release_0_6_abandoned_does_not_take_over_the_backup(cluster, restore_backup, tmp_path):
    restored, backup_path = restore_backup("restored"), tmp_path / "backup"
    run_command("up", restored.path, "--detach")
    with mock.patch.object(
        BackupRepository, "read_resumptions", return_value={(get_run_id(cluster), get_run_id(restored))}
    ):
        assert "has gone back" in read_refusal("backup", restored.path, "--output", backup_path)


@pytest.mark.parametrize("has_written", [False, True])
def test_abandoned_run_cannot_prune_the_backup_before_the_resumed_run_writes(
    cluster, restore_backup, tmp_path, has_written
):
    abandoned, backup_path = restore_backup("abandoned"), tmp_path / "backup"
    run_command("up", abandoned.path, "--detach")
    if has_written:
        # Release 0.6.0 left this file after a refused `exclusions allow` too, so it refuses no backup here.
        back_up_cluster(abandoned, backup_path)
        (backup_path / f"resumed-run-refused-after-{get_run_id(abandoned)}").touch()
        back_up_cluster(abandoned, backup_path)
    expected_numbers = BackupRepository(backup_path).list_numbers()
    run_command("exclusions", "allow", cluster.path, "--abandon", get_run_id(abandoned))
    assert "has gone back" in read_refusal("backup", abandoned.path, "--output", backup_path, "--keep", 1)
    assert BackupRepository(backup_path).list_numbers() == expected_numbers


def test_lift_of_an_abandoned_run_keeps_the_exclusions_of_an_unread_resumed_run(
    cluster, restore_backup, tmp_path
):
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    back_up_cluster(cluster, backup_path := tmp_path / "backup")
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    run_command("exclusions", "lift", abandoned.path, "press")
    back_up_cluster(abandoned, backup_path)
    # Release 0.6.0 recorded a resumption with this empty file.
    (backup_path / f"resumed-run-{get_run_id(cluster)}-after-{get_run_id(abandoned)}").touch()
    run_command("down", cluster.path)
    for number in (2, 3):  # The resumed run's restore point, and the abandoned run's.
        options = ["--restore-point", number, "--trial", "--trust-backup-members"]
        assert count_stored_exclusions(restore_backup(f"restored-{number}", *options)) == 2


K891_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K891: only the ledger has the release"
)


@pytest.mark.parametrize("is_stopped", [False, pytest.param(True, marks=K891_MARK)])
def test_run_that_a_named_operator_abandoned_cannot_write_to_the_backup(
    cluster, restore_backup, add_holder, tmp_path, is_stopped
):
    operator_path, abandoned = add_holder("operator", cluster.path, "admin"), restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    run_command("exclusions", "allow", operator_path, "--abandon", get_run_id(abandoned))
    if is_stopped:
        run_command("down", cluster.path)
    assert "has gone back" in read_refusal("backup", abandoned.path, "--output", tmp_path / "backup")
