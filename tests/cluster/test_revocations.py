"""Revocations outlast restored files and the end of their run."""

import asyncio
import json
from unittest import mock

import pytest

from bodega.cluster.access import revocation
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster, start_cluster, stop_cluster, wait_until_serving
from bodega.node.layout import get_config_path
from bodega.protocol.errors import AccessDeniedError, OutcomeUnknownError, TagKeyMismatchError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.revocations import MIN_NAME_ID
from tests.cluster.backups import back_up_cluster, export_keys
from tests.cluster.commands import get_status, run_command, train_texts, wait_until


@pytest.fixture
def cluster(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1)
    cluster.add_member("library", tmp_path / "leaked.toml")
    return cluster


@pytest.fixture
def create_next_run(cluster, tmp_path, request):
    def stop_and_create():
        stop_cluster(cluster)
        run_command("init", tmp_path / "next", "--previous-run", cluster.path)
        next_run = ClusterDirectory(tmp_path / "next")
        request.addfinalizer(lambda: stop_cluster(next_run))
        return next_run

    return stop_and_create


def fetch_revoked_numbers(cluster):
    async def call_ledger():
        async with cluster.connect_as_operator() as router:
            return await router.call_leader(WatchControlState(-1, 30.0), 60.0)

    return asyncio.run(call_ledger()).revoked_members


def test_an_old_members_file_regains_its_revocations(cluster, create_next_run):
    backup = cluster.read_roster()
    run_command("member", "revoke", cluster.path, "library")
    cluster.write_roster(backup)
    assert json.loads(run_command("member", "list", cluster.path, "--json").stdout)[0]["revoked"]
    cluster.write_roster(backup)
    run_command("status", cluster.path)
    assert cluster.get_member("library").revoked
    cluster.write_roster(backup)
    assert create_next_run().get_member("library").revoked


def test_the_next_ledger_gets_the_revocations_without_a_command(cluster, create_next_run, tmp_path):
    (leaked,) = cluster.list_members()
    run_command("member", "revoke", cluster.path, "library")
    cluster.add_member("library", tmp_path / "valid.toml")
    next_run = create_next_run()
    start_cluster(next_run)  # As `bodega serve` does.
    wait_until(lambda: fetch_revoked_numbers(next_run), 30)
    run_command("member", "revoke", next_run.path, "--resend")
    revocation_ids = fetch_revoked_numbers(next_run)
    assert sorted(revocation_ids) == sorted(cluster.read_roster().list_revocation_ids())
    assert [key for key in revocation_ids if key < MIN_NAME_ID] == [leaked.number]


def test_a_key_node_of_the_previous_run_is_refused(cluster, create_next_run):
    next_run = create_next_run()
    start_cluster(cluster, nodes={"key-1", "key-2"})
    start_cluster(next_run, nodes={"server-1", "aggregator"})
    asyncio.run(wait_until_serving(next_run))
    with pytest.raises(TagKeyMismatchError, match=r"key-service at .* does not serve run"):
        train_texts(next_run, "other", ["record"])
    assert not get_status(next_run).is_healthy


def test_reports_need_no_write_access_to_an_old_members_file(cluster, monkeypatch):
    backup = cluster.read_roster()
    run_command("member", "revoke", cluster.path, "library")
    cluster.write_roster(backup)
    monkeypatch.setattr("bodega.runtime.config_file.open_output_file", mock.Mock(side_effect=PermissionError))
    run_command("status", cluster.path)
    assert json.loads(run_command("member", "list", cluster.path, "--json").stdout)[0]["revoked"]


@pytest.mark.parametrize("is_backup_after_revocation", [False, True])
def test_revoking_a_name_covers_an_unlisted_member_that_took_it_again(
    cluster, tmp_path, is_backup_after_revocation
):
    backup = cluster.read_roster()
    run_command("member", "revoke", cluster.path, "library")
    run_command("member", "revoke", cluster.path, "library")
    if is_backup_after_revocation:
        backup = cluster.read_roster()
    cluster.add_member("library", path := tmp_path / "unlisted.toml")
    train_texts(cluster, "before", ["first"], path)
    cluster.write_roster(backup)
    run_command("member", "revoke", cluster.path, "library")
    with pytest.raises(AccessDeniedError, match="revoked"):
        train_texts(cluster, "after", ["second"], path)


def test_running_ledger_commits_a_deferred_revocation(cluster):
    assert not fetch_revoked_numbers(cluster)
    with mock.patch.object(revocation, "pull_roster", side_effect=OutcomeUnknownError("an outage")):
        assert (
            "not complete"
            in run_command("member", "revoke", cluster.path, "library", expected_exit_code=1).stderr
        )
    expected_ids = set(cluster.read_roster().list_revocation_ids())
    assert cluster.get_member("library").number in expected_ids
    wait_until(lambda: set(fetch_revoked_numbers(cluster)) == expected_ids, 60)


def test_restore_before_the_leaders_next_tick_has_a_deferred_revocation(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    with get_config_path(cluster.get_node_directory("server-1")).open("a") as file:
        file.write("\n[settings.ledger]\ntick_seconds = 3600.0\n")
    asyncio.run(launch_cluster(cluster))
    cluster.add_member("library", tmp_path / "leaked.toml")
    back_up_cluster(cluster, tmp_path / "backup")
    outcomes = [OutcomeUnknownError("an outage"), mock.DEFAULT]
    with mock.patch.object(revocation, "pull_roster", side_effect=outcomes):
        run_command("member", "revoke", cluster.path, "library")
    run_command("restore", tmp_path / "backup", tmp_path / "restored", *export_keys(cluster, tmp_path))
    assert ClusterDirectory(tmp_path / "restored").get_member("library").revoked
