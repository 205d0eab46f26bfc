"""Commands that run a stopped cluster's registries."""

import asyncio
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from bodega.cluster.access import revocation
from bodega.cluster.launcher import stop_cluster
from bodega.cluster.temporary_ledger import has_never_started, run_ledger_if_stopped
from bodega.node.layout import get_config_path, list_config_paths
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.runtime.config_file import read_config_file
from bodega.transport.tls import split_address
from tests.cluster.commands import get_pids, run_command, start_command, wait_until
from tests.cluster.test_operators import read_refusal


@pytest.fixture
def cluster(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, shard_count=1, registry_process_count=1, tag_scheme="shared-key")
    run_command("member", "add", cluster.path, "library", "--output", tmp_path / "library.toml")
    assert has_never_started(cluster)
    yield cluster
    stop_cluster(cluster)


def test_only_the_registries_run_and_another_command_waits_for_them(cluster):
    with ThreadPoolExecutor() as pool:
        with run_ledger_if_stopped(cluster) as problem:
            assert (problem, [name for name, pid in get_pids(cluster).items() if pid]) == (
                "",
                ["server-1-registry-1"],
            )
            assert "wait until it ends" in read_refusal("up", cluster.path, "--detach")
            revocation = pool.submit(run_command, "member", "revoke", cluster.path, "library")
            wait_until(lambda: cluster.get_member("library").revoked)
        revocation.result()
    assert cluster.is_stopped()
    assert not has_never_started(cluster)


def test_killed_command_leaves_no_registry(cluster, tmp_path):
    with start_command("init", tmp_path / "next", "--previous-run", cluster.path) as process:
        wait_until(lambda: not cluster.is_stopped())
        process.kill()
    wait_until(cluster.is_stopped, 30)


def test_stopped_cluster_whose_address_is_taken_is_not_read(cluster, tmp_path):
    with socket.create_server(split_address(cluster.read_topology().list_member_gateways()[0].address)):
        assert "cannot listen on" in read_refusal("init", tmp_path / "next", "--previous-run", cluster.path)
    assert has_never_started(cluster)


def test_unstarted_copy_confirms_no_revocation_while_the_original_serves(cluster, tmp_path):
    copy_path = shutil.copytree(cluster.path, tmp_path / "copy")
    run_command("up", cluster.path, "--detach")
    result = run_command("member", "revoke", copy_path, "library", expected_exit_code=1)
    assert "other copy" in result.stderr
    run_command("member", "add", copy_path, "archive", "--output", tmp_path / "archive.toml")


def list_revoked_numbers(cluster, node):
    paths = list_config_paths(cluster.get_node_directory(node))
    return set.intersection(*({*read_config_file(path, NodeConfig).revoked_members} for path in paths))


def test_revocation_in_a_stopped_cluster_reaches_the_processes_that_were_not_started(cluster):
    with run_ledger_if_stopped(cluster):
        assert not has_never_started(cluster)
    run_command("member", "revoke", cluster.path, "library")
    for node in ("aggregator", "server-1"):
        assert cluster.get_member("library").number in list_revoked_numbers(cluster, node)


@pytest.mark.parametrize("state", ["never started", "ledger down"])
def test_damaged_node_does_not_keep_a_revocation_from_the_others(cluster, state, monkeypatch, caplog):
    if state == "ledger down":
        run_command("up", cluster.path, "--detach")
        monkeypatch.setattr(
            revocation, "pull_roster", mock.AsyncMock(side_effect=OutcomeUnknownError("down"))
        )
    get_config_path(cluster.get_node_directory("aggregator")).write_text("damaged [")
    result = run_command("member", "revoke", cluster.path, "library", expected_exit_code=1)
    assert "not complete" in result.stderr
    assert "node aggregator lacks the revocation" in caplog.text
    assert cluster.get_member("library").number in list_revoked_numbers(cluster, "server-1")


def test_stores_that_were_not_started_do_not_count_as_failed(create_cluster):
    async def has_inactive_store():
        async with cluster.connect_as_operator() as router:
            control = await router.call_leader(WatchControlState(-1), 60.0)
            # The request returns at the next change, or after 2 s, which is 40 polls of the controller.
            control = await router.call_leader(WatchControlState(control.digest, 2.0), 60.0) or control
        return bool(control.topology.inactive_processes)

    healing = {"failure_timeout_seconds": 0.2, "poll_seconds": 0.05, "idle_poll_seconds": 0.05}
    options = {"shard_count": 1, "registry_process_count": 1, "tag_scheme": "shared-key"}
    cluster = create_cluster(node_count=4, settings={"healing": healing}, **options)
    with run_ledger_if_stopped(cluster) as problem:
        assert not problem
        assert not asyncio.run(has_inactive_store())
