"""The handover from a run to the one that replaces it."""

import asyncio
import errno
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.cluster import initialize, launcher
from bodega.cluster.backup import restore
from bodega.cluster.backup.handover import Handover
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.storage import BackupStorage
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.stopped_cluster import read_stored_exclusions
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.tags import TAG_BYTES
from tests.cluster.backups import Member, back_up_cluster, export_keys
from tests.cluster.commands import get_status, run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_next_run_settings import edit_settings, read_node_configs
from tests.cluster.test_operators import read_refusal
from tests.cluster.test_restores import start_restored_cluster


@pytest.fixture
def cluster(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("member", "add", cluster.path, "press", "--output", tmp_path / "press.toml", "--may-exclude")
    back_up_cluster(cluster, tmp_path / "backup")
    return cluster


@pytest.fixture
def restore_backup(cluster, tmp_path):
    """Return a function of the directory's name and the options. Each result is stopped afterwards."""
    keys, results = export_keys(cluster, tmp_path), []

    def run_restore(name, *options, expected_exit_code=0, backup_name="backup"):
        results.append(restored := ClusterDirectory(tmp_path / name))
        arguments = ["restore", tmp_path / backup_name, restored.path, *keys, "--nodes", 1, *options]
        result = run_command(*arguments, expected_exit_code=expected_exit_code)
        return result.stderr if expected_exit_code else restored

    yield run_restore
    for restored in results:
        if restored.config_path.exists():
            launcher.stop_cluster(restored)


def count_stored_exclusions(cluster):
    return sum(len(member.tags) for member in read_stored_exclusions(cluster)[0]) // TAG_BYTES


def read_files(cluster):
    paths = [path for path in cluster.path.rglob("*") if path.is_file() and path.suffix != ".pid"]
    return {path: path.read_bytes() for path in paths}


def test_run_that_was_replaced_before_its_first_backup_is_superseded(restore_backup, tmp_path):
    first = restore_backup("abandoned")
    second = restore_backup("current", "--previous-run", first.path)  # `first` has never started.
    run_command("up", second.path, "--detach")
    back_up_cluster(second, tmp_path / "backup")
    point = BackupRepository(tmp_path / "backup").read_newest_point()
    assert first.read_config().plan.manifest.run_id in point.superseded_run_ids
    restore_backup("third")


def test_trial_neither_suspends_a_stopped_run_nor_takes_over_its_backup(cluster, restore_backup, tmp_path):
    run_command("operator", "add", cluster.path, "admin", "--output", tmp_path / "admin.toml")
    run_command("member", "revoke", tmp_path / "admin.toml", "press")  # Only the ledger has it.
    run_command("down", cluster.path)
    contents = read_files(cluster)
    trial = restore_backup("trial", "--trial", "--previous-run", cluster.path)
    assert trial.get_member("press").revoked
    assert read_files(cluster) == contents
    run_command("up", trial.path, "--detach")
    result = run_command("backup", trial.path, "--output", tmp_path / "backup", expected_exit_code=2)
    assert "use another backup directory" in result.stderr


def test_revocation_during_a_restore_is_reported_and_a_failed_restore_keeps_the_suspension(
    cluster, restore_backup, caplog
):
    def revoke_and_fail(*_):
        assert get_status(cluster).are_exclusions_suspended
        result = run_command("member", "revoke", cluster.path, "press", expected_exit_code=2)
        assert "does not reach" in result.stderr
        raise InputError("a full disk")

    assert "cannot be revoked" in restore_backup("a", "--revoke-operator", "operator", expected_exit_code=2)
    assert not get_status(cluster).are_exclusions_suspended
    with mock.patch.object(initialize, "write_cluster", revoke_and_fail):
        assert "a full disk" in restore_backup("restored", expected_exit_code=2)
    assert cluster.get_member("press").revoked
    assert get_status(cluster).are_exclusions_suspended
    assert "leaves the old run suspended" in caplog.text
    run_command("exclusions", "allow", cluster.path)
    run_command("member", "revoke", cluster.path, "press")


def test_stopped_run_is_suspended_before_it_serves_until_the_operator_resumes_it(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")  # Nobody may exclude yet.
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    refusal = run_command("init", tmp_path / "other", "--previous-run", cluster.path, expected_exit_code=2)
    assert "--this-run-only" in refusal.stderr
    launcher.start_cluster(cluster)  # Unlike `bodega up`, it sends the ledger nothing.
    asyncio.run(launcher.wait_until_serving(cluster))
    run_command("member", "add", cluster.path, "press", "--output", tmp_path / "press.toml", "--may-exclude")
    report = exclude_texts(tmp_path / "press.toml", ["a"], expected_exit_code=1)
    assert "restored or next run" in report["error"]
    assert "bodega exclusions allow" in run_command("status", cluster.path).stdout
    run_command("exclusions", "allow", cluster.path)
    run_command("down", cluster.path)
    run_command("up", cluster.path, "--detach")
    exclude_texts(tmp_path / "press.toml", ["a"])


def test_rolled_back_cluster_is_not_trusted_and_its_backups_keep_the_exclusions(
    cluster, restore_backup, tmp_path
):
    run_command("down", cluster.path)
    image_path = shutil.copytree(cluster.nodes_path, tmp_path / "image")
    run_command("up", cluster.path, "--detach")
    exclude_texts(tmp_path / "press.toml", ["a", "b", "c"])
    back_up_cluster(cluster, tmp_path / "backup")
    run_command("down", cluster.path)
    shutil.rmtree(cluster.nodes_path)
    image_path.rename(cluster.nodes_path)
    assert "rolled back" in restore_backup("refused", "--previous-run", cluster.path, expected_exit_code=2)
    start_restored_cluster(cluster)
    assert "rolled back" in restore_backup("refused", expected_exit_code=2)
    back_up_cluster(cluster, tmp_path / "backup", "--keep", 1)
    assert "rolled back" in restore_backup("refused", expected_exit_code=2)  # It still lacks the exclusions.
    assert count_stored_exclusions(restore_backup("restored", "--await-exclusions")) == 3


@pytest.mark.parametrize("is_stopped", [False, True])
def test_restore_from_a_second_backup_needs_the_successor(cluster, restore_backup, tmp_path, is_stopped):
    back_up_cluster(cluster, tmp_path / "other-backup")
    options = ["--previous-run", cluster.path] * is_stopped
    if is_stopped:
        run_command("down", cluster.path)
    first = restore_backup("first", *options)
    run_command("member", "revoke", first.path, "press")
    shutil.rmtree(tmp_path / "backup")
    (tmp_path / "other-backup").rename(tmp_path / "backup")
    assert first.read_config().plan.manifest.run_id in restore_backup(
        "second", *options, expected_exit_code=2
    )
    assert restore_backup("second", "--previous-run", first.path).get_member("press").revoked


def test_restore_keeps_an_update_that_was_skipped_after_the_cut(cluster, restore_backup, tmp_path):
    def write_value(repository, value):
        """The backup lists the updates after the cut, so only that list shows the skip."""
        if isinstance(value, list) and isinstance(value[0], AcceptedUpdate):
            value = [replace(update, is_lost=True) for update in value]
        return write_unchanged_value(repository, value)

    Member(cluster, tmp_path, "library", ["a"]).train_records()
    write_unchanged_value = BackupRepository.write_value
    with mock.patch.object(BackupRepository, "write_value", write_value):
        back_up_cluster(cluster, tmp_path / "backup")
    run_command("up", (restored := restore_backup("restored")).path, "--detach")
    assert get_status(restored).skipped_update_count == 1


def test_key_replacement_in_a_suspended_run_is_reported(cluster, restore_backup, tmp_path):
    path, old_path = tmp_path / "press.toml", tmp_path / "old.toml"
    run_command("replace-key", "--credentials", path)
    restore_backup("restored")
    shutil.copy(path, old_path)
    run_command("refresh", "--credentials", path)  # The restored run has the first replacement.
    result = run_command("replace-key", "--credentials", path, expected_exit_code=1)
    assert "accepts the old key until" in result.stderr
    assert "replaced or revoked" in read_refusal("refresh", "--credentials", old_path)
    run_command("refresh", "--credentials", path)


def test_restore_keeps_the_settings_that_were_edited_in_node_toml(
    cluster, restore_backup, add_holder, tmp_path
):
    def list_settings(restored):
        return [
            config.settings for config in read_node_configs(restored).values() if config.name == "server-1"
        ]

    edit_settings(cluster.get_node_directory("server-1"), saved := {"store": {"max_pending_bytes": 10**9}})
    back_up_cluster(cluster, tmp_path / "backup")
    run_command("backup", add_holder("operator", cluster.path, "admin"), "--output", tmp_path / "backup")
    edit_settings(cluster.get_node_directory("server-1"), newer := {"ledger": {"tick_seconds": 0.3}})
    assert list_settings(restore_backup("first", "--trial")) == [newer]
    assert list_settings(restore_backup("second", "--previous-run", cluster.path)) == [newer]
    run_command("down", cluster.path)
    assert list_settings(restore_backup("third", "--trial", "--trust-backup-members")) == [saved]


def test_resumed_run_must_be_read_and_outranks_its_abandoned_successor(cluster, restore_backup, tmp_path):
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    run_command("exclusions", "lift", abandoned.path, "press")
    run_command("down", abandoned.path)
    run_command("exclusions", "allow", cluster.path, "press")
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    options = ["--previous-run", abandoned.path]
    Handover("killed").suspend_directory(cluster)  # Neither its cleanup nor its completion runs.
    assert "lacks the other's lift" in restore_backup("refused", *options, expected_exit_code=2)
    assert (
        count_stored_exclusions(restore_backup("trial", *options, "--trial", "--trust-backup-members")) == 2
    )
    run_command("down", cluster.path)
    refusal = restore_backup("refused", *options, expected_exit_code=2)
    assert f"run {cluster.read_config().plan.manifest.run_id} cannot be read" in refusal
    confirmed = restore_backup("confirmed", *options, "--trust-backup-members")
    restore_backup("later", "--previous-run", confirmed.path)  # That run stands for the resumed one.


def test_restore_fails_if_its_suspension_ends_and_keeps_that_of_a_concurrent_restore(cluster, restore_backup):
    def resume_run(*_):
        run_command("exclusions", "allow", cluster.path)

    def restore_and_fail(*_):
        with mock.patch.object(restore, "write_initial_policies"):
            restore_backup("concurrent")
        raise InputError("a full disk")

    with mock.patch.object(restore, "write_initial_policies", resume_run):
        assert "has ended the suspension" in restore_backup("overtaken", expected_exit_code=2)
    with mock.patch.object(restore, "write_initial_policies", restore_and_fail):
        assert "a full disk" in restore_backup("failed", expected_exit_code=2)
    assert get_status(cluster).are_exclusions_suspended


def test_resumed_run_must_be_read_although_its_successor_wrote_the_newest_point(
    cluster, restore_backup, tmp_path
):
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    back_up_cluster(abandoned, tmp_path / "backup")
    run_command("down", abandoned.path)
    run_command("exclusions", "allow", cluster.path)
    refusal = restore_backup("refused", "--previous-run", abandoned.path, expected_exit_code=2)
    assert f"the resumed run {cluster.read_config().plan.manifest.run_id} cannot be read" in refusal


@pytest.mark.parametrize("is_named_operator", [False, True])
def test_resumption_needs_a_backup_that_records_it(
    cluster, restore_backup, add_holder, tmp_path, is_named_operator
):
    path = add_holder("operator", cluster.path, "admin") if is_named_operator else cluster.path
    (cluster.path / "backup-locations").unlink()  # As if a named operator had made the backup.
    Handover("killed").suspend_directory(cluster)
    run_command("exclusions", "allow", path)  # The run has no successor.
    abandoned = restore_backup("abandoned")
    (tmp_path / "empty").mkdir()
    assert "--backup" in read_refusal("exclusions", "allow", path, "press")
    assert "no restore point" in read_refusal("exclusions", "allow", path, "--backup", tmp_path / "empty")
    assert "no member" in read_refusal("exclusions", "allow", path, "typo", "--backup", tmp_path / "backup")
    assert get_status(cluster).are_exclusions_suspended
    assert not BackupRepository(tmp_path / "backup").read_resumptions()
    run_command("exclusions", "allow", path, "--backup", tmp_path / "backup")
    run_command("exclusions", "allow", path, "press", "--quota", 5)  # It ends no suspension.
    run_command("down", cluster.path)
    refusal = restore_backup("refused", "--previous-run", abandoned.path, expected_exit_code=2)
    assert f"run {cluster.read_config().plan.manifest.run_id} cannot be read" in refusal


def test_resumption_needs_a_confirmation_if_a_backup_is_unavailable(cluster, restore_backup, tmp_path):
    restore_backup("abandoned")
    (tmp_path / "backup").rename(tmp_path / "unmounted")
    assert "--ignore-unavailable-backups" in read_refusal("exclusions", "allow", cluster.path)
    assert get_status(cluster).are_exclusions_suspended
    run_command("exclusions", "allow", cluster.path, "--ignore-unavailable-backups")
    assert not get_status(cluster).are_exclusions_suspended


@pytest.mark.parametrize("is_stopped", [False, True])
def test_abandoned_next_run_needs_no_option(cluster, add_holder, tmp_path, is_stopped):
    operator_path = add_holder("operator", cluster.path, "admin")
    if is_stopped:
        run_command("down", cluster.path)
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    run_command("up", cluster.path, "--detach")
    assert get_status(cluster).are_exclusions_suspended
    run_command("exclusions", "allow", cluster.path if is_stopped else operator_path)
    assert not get_status(cluster).are_exclusions_suspended


def test_resumption_needs_the_backup_from_which_the_successor_was_restored(cluster, restore_backup, tmp_path):
    (cluster.path / "backup-locations").unlink()  # As if a named operator had made the first backup.
    back_up_cluster(cluster, tmp_path / "other-backup")
    abandoned = restore_backup("abandoned")
    assert abandoned.read_config().plan.manifest.run_id in read_refusal("exclusions", "allow", cluster.path)
    assert get_status(cluster).are_exclusions_suspended
    run_command("exclusions", "allow", cluster.path, "--backup", tmp_path / "backup")
    run_command("down", cluster.path)
    refusal = restore_backup("refused", "--previous-run", abandoned.path, expected_exit_code=2)
    assert f"run {cluster.read_config().plan.manifest.run_id} cannot be read" in refusal


def test_restore_from_a_copy_looks_for_a_resumption_in_the_original_backup(cluster, restore_backup, tmp_path):
    def restore_copy(*options, **keywords):
        return restore_backup("trial", "--trial", *options, backup_name="copy", **keywords)

    options = ["--previous-run", restore_backup("abandoned").path]
    shutil.copytree(tmp_path / "backup", tmp_path / "copy")
    run_command("down", cluster.path)
    shutil.rmtree(restore_copy(*options).path)
    run_command("up", cluster.path, "--detach")
    run_command("exclusions", "allow", cluster.path)
    run_command("down", cluster.path)
    run_id = cluster.read_config().plan.manifest.run_id
    assert f"the ledger of run {run_id} cannot be read" in restore_copy(*options, expected_exit_code=2)
    (tmp_path / "backup").rename(tmp_path / "unmounted")
    (tmp_path / "backup").mkdir()
    assert f"the replaced run {run_id} cannot be read" in restore_copy(*options, expected_exit_code=2)


@pytest.mark.parametrize("is_named_operator", [False, True])
def test_new_command_starts_no_second_backup_where_one_has_disappeared(
    cluster, add_holder, tmp_path, is_named_operator
):
    path = add_holder("operator", cluster.path, "admin") if is_named_operator else cluster.path
    run_command(*(command := ["backup", path, "--output", tmp_path / "backup"]))
    (tmp_path / "backup").rename(tmp_path / "unmounted")
    assert "Mount its volume" in read_refusal(*command)
    (tmp_path / "backup").mkdir()  # The mount point itself.
    assert "Mount its volume" in read_refusal(*command)
    assert not any((tmp_path / "backup").iterdir())
    run_command(*command, "--new-backup")
    run_command(*command)


def test_refused_restore_suspends_no_run(cluster, restore_backup):
    restore_backup("abandoned")
    run_command("exclusions", "allow", cluster.path)
    assert "never backed up" in restore_backup("refused", expected_exit_code=2)
    assert not get_status(cluster).are_exclusions_suspended


def test_restore_fails_if_its_suspension_ends_and_another_command_sets_it_again(
    cluster, restore_backup, tmp_path
):
    def exclude_between_suspensions(*_):
        run_command("exclusions", "allow", cluster.path, "press")
        exclude_texts(tmp_path / "press.toml", ["a"])
        Handover("concurrent").suspend_directory(cluster)

    with mock.patch.object(restore, "write_initial_policies", exclude_between_suspensions):
        assert "has ended the suspension" in restore_backup("overtaken", expected_exit_code=2)
    assert count_stored_exclusions(restore_backup("restored")) == 1


def test_killed_restore_of_a_stopped_run_suspends_it_and_leaves_no_successor(cluster, restore_backup):
    run_command("down", cluster.path)
    Handover("killed").suspend_directory(cluster)  # Neither its cleanup nor its completion runs.
    run_command("up", cluster.path, "--detach")
    assert get_status(cluster).are_exclusions_suspended
    restore_backup("restored")


def test_restore_ignores_only_the_invalid_settings_of_cluster_toml(cluster, restore_backup, tmp_path, caplog):
    settings = {
        "healing": {"failure_timeout_second": 600},
        "stor": {"max_pending_bytes": 10**9},
        "ledger": {"tick_seconds": 0.3, "tick_second": 1},
        "store": {"max_pending_bytes": "much"},
    }
    config = cluster.read_config()
    cluster.write_config(replace(config, plan=replace(config.plan, settings=settings)))
    back_up_cluster(cluster, tmp_path / "backup")
    assert restore_backup("restored").read_config().plan.settings == {"ledger": {"tick_seconds": 0.3}}
    assert "ignoring the setting failure_timeout_second" in caplog.text


def test_abandoned_runs_lift_keeps_the_exclusions_of_an_unread_resumed_run(cluster, restore_backup, tmp_path):
    exclude_texts(tmp_path / "press.toml", ["a", "b"])
    back_up_cluster(cluster, tmp_path / "backup")
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    run_command("exclusions", "lift", abandoned.path, "press")
    back_up_cluster(abandoned, tmp_path / "backup")
    run_command("exclusions", "allow", cluster.path)
    run_command("down", cluster.path)
    for number in (2, 3):  # The resumed run's restore point, and the abandoned run's.
        restored = restore_backup(
            f"r{number}", "--restore-point", number, "--trial", "--trust-backup-members"
        )
        assert count_stored_exclusions(restored) == 2
    assert "lacks the other's lift" in restore_backup("refused", expected_exit_code=2)


def test_stopped_run_is_suspended_without_the_markers(cluster, restore_backup):
    run_command("down", cluster.path)
    restore_backup("restored", "--previous-run", cluster.path)
    for path in cluster.nodes_path.glob("*/run-*-replaced-by-*"):
        path.unlink()
    run_command("up", cluster.path, "--detach")
    assert get_status(cluster).are_exclusions_suspended


def test_resumption_cancels_a_suspension_that_was_not_delivered(cluster, restore_backup):
    run_command("down", cluster.path)
    restore_backup("abandoned", "--previous-run", cluster.path)
    launcher.start_cluster(cluster)  # Unlike `bodega up`, it sends the ledger nothing.
    asyncio.run(launcher.wait_until_serving(cluster))
    run_command("exclusions", "allow", cluster.path)
    run_command("up", cluster.path, "--detach")
    assert not get_status(cluster).are_exclusions_suspended


@pytest.mark.parametrize("is_stopped_again", [False, True])
def test_restore_fails_if_the_stopped_run_is_started_and_resumed(cluster, restore_backup, is_stopped_again):
    def resume_run(*_):
        run_command("up", cluster.path, "--detach")
        run_command("exclusions", "allow", cluster.path)
        if is_stopped_again:
            run_command("down", cluster.path)

    run_command("down", cluster.path)
    with mock.patch.object(restore, "write_initial_policies", resume_run):
        refusal = restore_backup("overtaken", "--previous-run", cluster.path, expected_exit_code=2)
    assert "has ended the suspension" in refusal


def test_restore_fails_if_the_stopped_run_is_resumed_and_suspended_again(cluster, restore_backup, tmp_path):
    def exclude_between_suspensions(*_):
        run_command("up", cluster.path, "--detach")
        run_command("exclusions", "allow", cluster.path)
        exclude_texts(tmp_path / "press.toml", ["a"])
        Handover("concurrent").suspend_directory(cluster)

    run_command("down", cluster.path)
    with mock.patch.object(restore, "write_initial_policies", exclude_between_suspensions):
        refusal = restore_backup("overtaken", "--previous-run", cluster.path, expected_exit_code=2)
    assert "has ended the suspension" in refusal
    assert count_stored_exclusions(restore_backup("restored", "--previous-run", cluster.path)) == 1


def test_restore_that_refuses_an_argument_suspends_no_run(cluster, restore_backup):
    assert "cannot create" in restore_backup("press.toml/restored", expected_exit_code=2)
    restore_backup("refused", "--revoke", "", expected_exit_code=2)
    assert not get_status(cluster).are_exclusions_suspended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K614: the new suspension hides the resumption")
def test_restore_after_a_killed_one_needs_no_abandoned_next_run(cluster, restore_backup, tmp_path):
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    run_command("exclusions", "allow", cluster.path)
    Handover("killed").suspend_directory(cluster)
    restore_backup("restored", "--previous-run", cluster.path)


def test_next_run_that_refuses_a_running_key_node_suspends_no_run(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1)
    assert "is running" in read_refusal("init", tmp_path / "next", "--previous-run", cluster.path)
    assert not get_status(cluster).are_exclusions_suspended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K615: no record shows the confirmation")
def test_unrecorded_restore_needs_only_one_confirmation(cluster, restore_backup):
    with mock.patch.object(BackupRepository, "record_restored_run", side_effect=OSError("read-only")):
        restore_backup("unrecorded")
    assert "was read-only" in read_refusal("exclusions", "allow", cluster.path)
    run_command("exclusions", "allow", cluster.path, "--ignore-unavailable-backups")
    restore_backup("abandoned")
    run_command("exclusions", "allow", cluster.path)


def test_backup_through_a_link_on_an_unmounted_volume_is_refused(cluster, tmp_path):
    (volume_path := tmp_path / "volume").mkdir()
    (tmp_path / "alias").symlink_to("volume")
    for name in ("first", "second"):  # The operator may point the link to a new backup.
        (volume_path / name).mkdir()
        (volume_path / "current").unlink(missing_ok=True)
        (volume_path / "current").symlink_to(name)
        run_command(*(command := ["backup", cluster.path, "--output", tmp_path / "alias" / "current"]))
    volume_path.rename(tmp_path / "unmounted")
    volume_path.mkdir()
    assert "Mount its volume" in read_refusal(*command)
    assert not any(volume_path.iterdir())


def refuse_resumption(cluster, read_only_path, *options):
    """Run `exclusions allow`, which records the resumption in the backups before `read_only_path`."""
    record_resumption = BackupRepository.record_resumption

    def record_unless_read_only(repository, *arguments):
        if repository.location == BackupRepository(read_only_path).location:
            raise OSError("read-only")
        record_resumption(repository, *arguments)

    with mock.patch.object(BackupRepository, "record_resumption", record_unless_read_only):
        assert "stays suspended" in read_refusal("exclusions", "allow", cluster.path, *options)


def test_restore_needs_the_next_run_after_a_refused_resumption(cluster, restore_backup, tmp_path):
    back_up_cluster(cluster, tmp_path / "offsite")
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    refuse_resumption(cluster, tmp_path / "offsite")
    next_run_id = ClusterDirectory(tmp_path / "next").read_config().plan.manifest.run_id
    assert next_run_id in restore_backup("refused", "--previous-run", cluster.path, expected_exit_code=2)


def test_resumption_needs_the_source_backup_after_a_refused_resumption(cluster, restore_backup, tmp_path):
    offsite_path = shutil.copytree(tmp_path / "backup", tmp_path / "offsite")
    restore_backup("abandoned", backup_name="offsite")
    refuse_resumption(cluster, offsite_path, "--backup", offsite_path)
    assert "does not know the backup" in read_refusal("exclusions", "allow", cluster.path)


def test_restore_accepts_a_previous_run_with_empty_node_directories(cluster, restore_backup):
    run_command("down", cluster.path)
    for path in cluster.list_node_directories():
        shutil.rmtree(path)
        path.mkdir()
    restore_backup("restored", "--previous-run", cluster.path, "--trust-backup-members")


def test_restore_keeps_the_saved_settings_of_a_serving_node_with_invalid_ones(
    cluster, restore_backup, tmp_path, caplog
):
    edit_settings(cluster.get_node_directory("server-1"), saved := {"ledger": {"tick_seconds": 0.3}})
    back_up_cluster(cluster, tmp_path / "backup")
    edit_settings(cluster.get_node_directory("server-1"), {"ledger": {"tick_second": 0.2}})
    configs = read_node_configs(restore_backup("restored")).values()
    assert [config.settings for config in configs if config.name == "server-1"] == [saved]
    assert "ignoring the current settings" in caplog.text


def test_run_with_unmounted_node_volumes_is_suspended_once_they_return(
    cluster, restore_backup, tmp_path, caplog
):
    run_command("down", cluster.path)
    for path in (paths := cluster.list_node_directories()):
        path.rename(tmp_path / f"volume-{path.name}")
        path.mkdir()
    restore_backup("restored", "--previous-run", cluster.path, "--trust-backup-members")
    for path in paths:
        (tmp_path / f"volume-{path.name}").rename(path)
    run_command("up", cluster.path, "--detach")
    assert get_status(cluster).are_exclusions_suspended
    assert "cannot suspend the nodes aggregator, server-1" in caplog.text


def test_returned_nodes_are_suspended_from_their_start_until_a_resumption(cluster, restore_backup, tmp_path):
    run_command("down", cluster.path)
    (path := cluster.get_node_directory("server-1")).rename(tmp_path / "volume")
    path.mkdir()
    restore_backup("restored", "--previous-run", cluster.path, "--trust-backup-members")
    (tmp_path / "volume").rename(path)
    with mock.patch.object(launcher, "deliver_initial_quotas"):  # As before the last step of `up`.
        run_command("up", cluster.path, "--detach")
    assert get_status(cluster).are_exclusions_suspended
    run_command("exclusions", "allow", cluster.path)
    run_command("down", cluster.path)
    run_command("up", cluster.path, "--detach")
    assert not get_status(cluster).are_exclusions_suspended


@pytest.mark.parametrize("has_previous_run", [False, True])
def test_restore_ignores_an_invalid_node_setting_of_the_backup(
    cluster, restore_backup, tmp_path, caplog, has_previous_run
):
    edit_settings(cluster.get_node_directory("server-1"), {"ledger": {"tick_seconds": 0.3, "tick": 1}})
    back_up_cluster(cluster, tmp_path / "backup")
    run_command("down", cluster.path)
    options = ["--previous-run", cluster.path] if has_previous_run else ["--trust-backup-members"]
    configs = read_node_configs(restore_backup("restored", *options)).values()
    assert [c.settings for c in configs if c.name == "server-1"] == [{"ledger": {"tick_seconds": 0.3}}]
    assert "ignoring the setting tick of node.toml of server-1" in caplog.text


def test_restore_after_a_resumption_needs_no_outdated_restore_point(cluster, restore_backup, tmp_path):
    def read_unless_first(storage, name, read_file=BackupStorage.read_file):
        if name == "restore-points/00000001":
            raise OSError(errno.EIO, "Input/output error")
        return read_file(storage, name)

    back_up_cluster(cluster, tmp_path / "backup")
    abandoned = restore_backup("abandoned")
    run_command("up", abandoned.path, "--detach")
    back_up_cluster(abandoned, tmp_path / "backup")
    run_command("exclusions", "allow", cluster.path)
    with mock.patch.object(BackupStorage, "read_file", read_unless_first):
        restore_backup("restored", "--previous-run", cluster.path)
