"""The handover from a run to the one that replaces it."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from bodega.cli.main import main
from bodega.cluster import launcher
from bodega.cluster.backup import restore
from bodega.cluster.backup.node_data import NodeDataWriter
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.snapshot import count_tags, merge_exclusions
from bodega.cluster.handover import old_runs
from bodega.node.layout import get_group_directory
from bodega.protocol.errors import InputError, OutcomeUnknownError
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.records.exclusions import MemberExclusions
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.shard.storage import _load_checkpoint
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


def read_restored_exclusions(cluster):
    """Read the shards' checkpoints of a restored cluster that has not changed its exclusions since."""
    topology, members = cluster.read_topology(), []
    for group in topology.replicas.keys() - {LEDGER_GROUP}:
        name = topology.replicas[group][0]
        path = get_group_directory(cluster.get_node_directory(topology.processes[name].node), name, group)
        checkpoint = _load_checkpoint(ReplicaDirectory(Disk(), path).state_path, Disk())
        members += [MemberExclusions(member.policy, member.tags) for member in checkpoint.exclusions]
    return merge_exclusions(members)


def count_stored_exclusions(cluster):
    return count_tags(read_restored_exclusions(cluster))


def get_run_id(cluster):
    return cluster.read_config().plan.manifest.run_id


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
    trial = restore_backup("trial", "--trial", "--previous-run", cluster.path)
    assert trial.get_member("press").revoked
    assert cluster.is_stopped()
    run_command("up", cluster.path, "--detach")
    assert not get_status(cluster).are_exclusions_suspended
    run_command("up", trial.path, "--detach")
    result = run_command("backup", trial.path, "--output", tmp_path / "backup", expected_exit_code=2)
    assert "use another backup directory" in result.stderr


def test_change_during_a_restore_is_either_inherited_or_refused(
    cluster, restore_backup, add_holder, tmp_path
):
    async def change_access(writer, write_blobs=NodeDataWriter._write_blobs):
        def run_commands():
            exclude_texts(tmp_path / "press.toml", ["a"])
            run_command("member", "revoke", cluster.path, "early")

        with ThreadPoolExecutor() as pool:  # This thread runs an event loop.
            pool.submit(run_commands).result()
        await write_blobs(writer)

    def attempt_changes(*_):
        assert "does not reach" in read_refusal("member", "revoke", cluster.path, "late")
        exclude_texts(tmp_path / "press.toml", ["b"], expected_exit_code=1)
        assert "may be in use" in restore_backup("concurrent", expected_exit_code=2)

    for name in ("early", "late"):
        add_holder("member", cluster.path, name)
    with (
        mock.patch.object(NodeDataWriter, "_write_blobs", change_access),
        mock.patch.object(restore, "write_initial_policies", attempt_changes),
    ):
        restored = restore_backup("restored")
    assert (count_stored_exclusions(restored), restored.get_member("early").revoked) == (1, True)


def test_failed_restore_releases_its_seal(cluster, restore_backup, tmp_path):
    with mock.patch.object(restore, "write_initial_policies", side_effect=InputError("a full disk")):
        assert "a full disk" in restore_backup("failed", expected_exit_code=2)
    exclude_texts(tmp_path / "press.toml", ["a"])
    assert count_stored_exclusions(restore_backup("restored")) == 1


def test_restore_that_cannot_seal_a_readable_run_needs_a_confirmation(cluster, restore_backup):
    with mock.patch.object(old_runs, "set_seal", side_effect=OutcomeUnknownError("a full disk")):
        assert "--trust-backup-members" in restore_backup("refused", expected_exit_code=2)
    assert not get_status(cluster).are_exclusions_suspended


def test_restore_from_a_moved_backup_needs_no_confirmation(cluster, restore_backup, tmp_path):
    first = restore_backup("first")
    run_command("down", cluster.path)
    (tmp_path / "backup").rename(tmp_path / "moved")
    restore_backup("second", "--previous-run", first.path, backup_name="moved")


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
    run_command("exclusions", "allow", cluster.path, "--successor", tmp_path / "next")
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


def test_refused_restore_seals_no_run(cluster, restore_backup, tmp_path):
    BackupRepository(tmp_path / "backup").record_restored_run("unseen", [get_run_id(cluster)])
    assert "run unseen may be in use" in restore_backup("refused", expected_exit_code=2)
    assert not get_status(cluster).are_exclusions_suspended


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


def test_restore_that_refuses_an_argument_suspends_no_run(cluster, restore_backup):
    assert "cannot create" in restore_backup("press.toml/restored", expected_exit_code=2)
    assert "cannot be revoked" in restore_backup("a", "--revoke-operator", "operator", expected_exit_code=2)
    restore_backup("refused", "--revoke", "", expected_exit_code=2)
    assert not get_status(cluster).are_exclusions_suspended


def test_next_run_that_refuses_a_running_key_node_suspends_no_run(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1)
    assert "is running" in read_refusal("init", tmp_path / "next", "--previous-run", cluster.path)
    assert not get_status(cluster).are_exclusions_suspended


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K545: the location has never been used")
def test_first_backup_writes_nothing_below_the_mount_point_of_an_unmounted_volume(cluster, tmp_path):
    (mount_path := tmp_path / "volume").mkdir()
    CliRunner().invoke(main, ["backup", str(cluster.path), "--output", str(mount_path / "backups" / "run-1")])
    assert not any(mount_path.iterdir())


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


@pytest.mark.parametrize(
    ("volume_name", "uses_up"),
    [
        ("nodes", True),
        ("nodes/server-1", True),
        pytest.param(
            "nodes/server-1",
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K760: only `bodega up` writes its marker"
            ),
        ),
    ],
)
def test_run_with_an_unmounted_volume_needs_a_confirmation_and_is_sealed_once_that_returns(
    cluster, restore_backup, tmp_path, caplog, volume_name, uses_up
):
    run_command("down", cluster.path)
    (path := cluster.path / volume_name).rename(tmp_path / "volume")
    path.mkdir()
    assert "can be lost" in restore_backup("refused", "--previous-run", cluster.path, expected_exit_code=2)
    restore_backup("restored", "--previous-run", cluster.path, "--trust-backup-members")
    assert "is not sealed" in caplog.text
    (tmp_path / "volume").rename(path)
    if uses_up:
        run_command("up", cluster.path, "--detach")
    else:
        asyncio.run(launcher.launch_cluster(cluster))
    assert get_status(cluster).are_exclusions_suspended


@pytest.mark.parametrize("has_previous_run", [False, True])
@pytest.mark.usefixtures("shorten_outage_timeouts")
def test_restore_ignores_an_invalid_node_setting_of_the_backup(
    cluster, restore_backup, tmp_path, caplog, has_previous_run
):
    edit_settings(cluster.get_node_directory("server-1"), {"ledger": {"tick_seconds": 0.3, "tick": 1}})
    back_up_cluster(cluster, tmp_path / "backup")
    run_command("down", cluster.path)
    options = ["--previous-run", cluster.path] * has_previous_run  # That setting keeps its ledger down.
    configs = read_node_configs(restore_backup("restored", "--trust-backup-members", *options)).values()
    assert [c.settings for c in configs if c.name == "server-1"] == [{"ledger": {"tick_seconds": 0.3}}]
    assert "ignoring the setting tick of node.toml of server-1" in caplog.text
