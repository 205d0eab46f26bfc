"""The commands show why an edited configuration file is refused."""

import asyncio
import contextlib
import json
import shutil

import pytest

from bodega.cluster.health.status import observe_cluster
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import start_cluster, stop_cluster
from bodega.node.parameter_record import (
    RECORD_FILE_NAME,
    read_record,
)
from bodega.node.supervisor import stop_nodes
from bodega.protocol.run.run_settings import LIMIT_SECTIONS
from tests.cluster.commands import (
    check_model,
    get_status,
    run_command,
    start_command,
    train_texts,
    wait_until,
)

OPTIONS = ClusterOptions(node_count=1, shard_count=1, registry_process_count=1, tag_scheme="shared-key")
DIFFERENCE = "manifest.lease_seconds=5.0, but"


@pytest.fixture
def cluster(tmp_path):
    cluster = initialize_cluster(tmp_path / "cluster", OPTIONS)
    yield cluster
    stop_cluster(cluster)


@contextlib.contextmanager
def edit_lease(*paths, lease_seconds=5.0):
    texts = {path: path.read_text() for path in paths}
    for path, text in texts.items():
        path.write_text(text.replace("lease_seconds = 30.0", f"lease_seconds = {lease_seconds}"))
    try:
        yield
    finally:
        for path, text in texts.items():
            path.write_text(text)


def run_refused_serve(node_directory):
    process = start_command("serve", node_directory)
    try:
        _, output = process.communicate(timeout=60)
    finally:
        process.terminate()
    assert process.returncode == 2
    return output


def test_commands_show_the_refusal_until_the_edit_is_reverted(cluster, monkeypatch):
    node = cluster.get_node_directory("server-1")
    run_command("up", cluster.path, "--detach")
    train_texts(cluster, "member", texts := ["first", "second"])

    aggregator = cluster.get_node_directory(cluster.read_topology().processes["aggregator"].node)
    stop_nodes([aggregator])
    shutil.rmtree(aggregator / "data")
    with edit_lease(aggregator / "node.toml"), monkeypatch.context() as patch:
        assert DIFFERENCE in run_refused_serve(aggregator)
        patch.setattr(type(cluster), "is_local", lambda self, process: False)  # As on another machine.
        assert any(DIFFERENCE in problem.action for problem in get_status(cluster).problems)

    stop_cluster(cluster)
    with edit_lease(node / "gateway.toml"):
        for arguments, exit_code in ((["up", "--detach"], 2), (["status"], 1)):
            output = run_command(*arguments, cluster.path, expected_exit_code=exit_code).output
            assert f"gateway.toml has {DIFFERENCE}" in output
            assert f"{RECORD_FILE_NAME} has 30.0" in output

    for path in list(cluster.path.rglob(RECORD_FILE_NAME)):  # As release 0.4.0 left the directory.
        path.unlink()
    with edit_lease(node / "node.toml"):
        assert "gateway.toml has 30.0" in run_refused_serve(node)
    with edit_lease(node / "node.toml", node / "gateway.toml"):
        assert "cluster.toml has 30.0" in run_refused_serve(node)

    run_command("up", cluster.path, "--detach")
    check_model(cluster, texts)
    (cluster.path / RECORD_FILE_NAME).unlink()
    with edit_lease(cluster.config_path):
        wait_until(lambda: any(DIFFERENCE in problem.description for problem in get_status(cluster).problems))
    wait_until(lambda: get_status(cluster).is_healthy)


def test_an_edited_cluster_file_issues_no_credentials(cluster, tmp_path):
    arguments = ["member", "add", cluster.path, "alice", "--output", tmp_path / "alice.toml"]
    with edit_lease(cluster.config_path):
        assert DIFFERENCE in run_command(*arguments, expected_exit_code=2).output
    run_command(*arguments)


def test_the_next_run_inherits_the_change_of_the_settings_command(tmp_path):
    cluster = initialize_cluster(tmp_path / "cluster", OPTIONS)
    change = ["settings", cluster.path, "--lease-seconds", 90, "--max-pending-bytes", 10**9, "--json"]
    try:
        run_command("up", cluster.path, "--detach")
        assert "--lease-seconds 30\n" in run_command("settings", cluster.path).stdout
        assert json.loads(run_command(*change).stdout) == {
            "lease_seconds": 90,
            "progress_timeout_seconds": 3600,
            **dict.fromkeys(LIMIT_SECTIONS, 0),
            "max_pending_bytes": 10**9,
        }
    finally:
        stop_cluster(cluster)
    following = initialize_cluster(tmp_path / "next", ClusterOptions(previous_run_path=cluster.path))
    assert following.read_config().plan.manifest.lease_seconds == 90
    plan = following.read_config().plan
    assert (plan.run_settings.get_limits(), plan.settings.get("store")) == (
        {"max_pending_bytes": 10**9},
        None,
    )


def test_the_settings_command_refuses_a_value_of_more_than_64_bits(cluster):
    result = run_command("settings", cluster.path, "--max-pending-bytes", 10**30, expected_exit_code=2)
    assert "must be from 0 to" in result.stderr


def test_confirm_config_adds_a_record_but_replaces_none(cluster):
    node = cluster.get_node_directory("server-1")
    with edit_lease(node / "node.toml", node / "gateway.toml", cluster.config_path):
        assert DIFFERENCE in run_command("node", "confirm-config", node, expected_exit_code=2).output
        for path in list(node.rglob(RECORD_FILE_NAME)):
            path.unlink()
        run_command("node", "confirm-config", node)
    assert read_record(node / "data/server-1-registry-1").manifest.lease_seconds == 5


def test_force_recovery_ends_the_wait_for_the_parameters_of_a_lost_host(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1, registry_process_count=1)
    stop_cluster(cluster)
    for path in list(cluster.nodes_path.rglob(RECORD_FILE_NAME)):
        path.unlink()
    start_cluster(cluster, nodes=["server-2", "server-3", "aggregator"])

    def list_roles():
        replicas = asyncio.run(observe_cluster(cluster)).poll.get_replicas("ledger")
        return [replica.status.role for replica in replicas]

    wait_until(lambda: list_roles() == ["follower"] * 2)  # Their marks have ended the restart protocol.
    run_command("node", "force-recovery", cluster.path, "--accept-data-loss")
    wait_until(lambda: get_status(cluster).is_serving)
    result = run_command("node", "drain", cluster.path, "server-1", "--cancel", expected_exit_code=1)
    assert "may still be drained" in result.stderr
