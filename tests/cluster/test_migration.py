"""`bodega migrate`, on directories that the earlier releases wrote."""

import contextlib
import errno
import shutil
import socket
from unittest import mock

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.migrations.ledger.finalization import read_finalization
from bodega.migrations.node.conversion import NodeMigration, get_migration_endpoints
from bodega.node.layout import get_control_path
from bodega.protocol.errors import FormatVersionError
from bodega.runtime.checked_file import read_checked_file
from bodega.runtime.disk import Disk
from bodega.transport.tls import split_address
from tests.cluster.commands import run_command, start_command, wait_until
from tests.cluster.test_released_run import extract_run

SERVERS = ["machine-1", "machine-2", "machine-3"]


@pytest.fixture
def cluster(tmp_path, request):
    with extract_run(getattr(request, "param", "0.3.0-sum"), tmp_path):
        yield ClusterDirectory(tmp_path / "cluster")


def read_data_files(cluster):
    return {path: path.read_bytes() for path in cluster.nodes_path.glob("*/data/**/*") if path.is_file()}


def get_refusal(cluster, *options):
    files = read_data_files(cluster)
    message = run_command("migrate", cluster.path, *options, expected_exit_code=2).stderr
    assert read_data_files(cluster) == files
    return message


def delete_shard_checkpoints(cluster, node):
    for path in list(cluster.get_node_directory(node).glob("data/*/groups/shard-*/state")):
        shutil.rmtree(path)


def test_migration_changes_only_the_files_that_name_the_run_and_earlier_releases_refuse_them(cluster):
    files = read_data_files(cluster)
    run_command("migrate", cluster.path)
    changed_paths = {path for path, _ in read_data_files(cluster).items() ^ files.items()}
    assert changed_paths == {path for path in files if path.name in ("metadata", "format")}
    for path in changed_paths:
        with pytest.raises(FormatVersionError):
            read_checked_file(path, object, 1)
    assert "nothing was changed" in run_command("migrate", cluster.path).stderr


@pytest.mark.parametrize("write_count", [0, 1, 4, 11])
def test_interrupted_migration_is_completed_by_repeating_it(cluster, write_count):
    def replace_file(path, data):
        if replacement.call_count > write_count:
            raise OSError(errno.ENOSPC, "No space left on device")
        original_replace_file(path, data)

    original_replace_file = Disk().replace_file
    with mock.patch.object(Disk, "replace_file", side_effect=replace_file) as replacement:
        assert "No space left" in run_command("migrate", cluster.path, expected_exit_code=1).stderr
    assert "bodega migrate" in run_command("audit", cluster.path, expected_exit_code=2).stderr
    assert "Migrated" in run_command("migrate", cluster.path).stderr
    assert "nothing was changed" in run_command("migrate", cluster.path).stderr


@pytest.mark.parametrize("nodes", [SERVERS[2:], SERVERS])
@pytest.mark.parametrize("has_checkpoints", [True, False])
def test_data_of_another_run_is_refused(cluster, tmp_path, nodes, has_checkpoints):
    with extract_run("0.2.0-sum", tmp_path / "foreign"):
        for node in nodes:
            shutil.rmtree(path := cluster.get_node_directory(node) / "data")
            (tmp_path / "foreign" / path.relative_to(tmp_path)).rename(path)
            if not has_checkpoints:
                delete_shard_checkpoints(cluster, node)
    expected_text = "{} is from another run" if has_checkpoints else "No shard on {} has saved a checkpoint"
    assert expected_text.format(", ".join(nodes)) in get_refusal(cluster)
    if nodes != SERVERS:
        assert "machine-3" in get_refusal(cluster, "--confirm", "machine-3")
        shutil.rmtree(path)
        assert "Migrated machine-1, machine-2, machine-3." in run_command("migrate", cluster.path).stderr


def test_own_data_without_a_checkpoint_needs_the_operators_statement(cluster):
    delete_shard_checkpoints(cluster, "machine-2")
    assert "`--confirm machine-2`" in get_refusal(cluster)
    assert "not one of the servers" in get_refusal(cluster, "--confirm", "machine2")
    run_command("migrate", cluster.path, "--confirm", "machine-2")


def test_damaged_logs_are_left_to_the_repair_and_a_lost_majority_is_reported(cluster):
    for node, name in [("machine-1", "metadata"), ("machine-2", "0000000000000001.segment")]:
        (path,) = cluster.get_node_directory(node).glob(f"data/*/groups/ledger/log/{name}")
        path.write_bytes(b"damaged")
    assert "no server has an intact log" in get_refusal(cluster, "--without", "machine-3")
    assert "No majority of the logs of ledger remains" in run_command("migrate", cluster.path).stderr


def test_migration_is_refused_while_the_data_is_in_use(cluster):
    with NodeMigration(cluster.get_node_directory("machine-3")).lock_data():
        assert "stop it first" in get_refusal(cluster)


@pytest.mark.parametrize("cluster", ["0.1.0-mean", "0.2.0-clipped", "0.3.0-sum"], indirect=True)
@pytest.mark.parametrize("unavailable_source", ["decode_command", "_read_saved_initial_version"])
def test_version_0_that_differs_from_the_initial_model_is_refused(cluster, unavailable_source):
    """A compacted log lacks the publication, and a database without a checkpoint lacks its row."""
    path = cluster.path / "initial-model.safetensors"
    data = path.read_bytes()
    path.write_bytes(data[:-1] + b"\x01")
    with mock.patch(f"bodega.migrations.node.conversion.{unavailable_source}", return_value=None):
        assert "version 0 differs" in get_refusal(cluster)
        path.write_bytes(data)
        is_mean = cluster.read_config().plan.manifest.aggregation == "mean"
        run_command("migrate", cluster.path, *(["--buffers", ""] if is_mean else []))


def test_missing_initial_model_needs_a_confirmation(cluster):
    (cluster.path / "initial-model.safetensors").unlink()
    assert "version 0 cannot be checked" in get_refusal(cluster)
    run_command("migrate", cluster.path, "--without-initial-model")


@pytest.mark.parametrize("cluster", ["0.2.0-clipped"], indirect=True)
def test_mean_run_without_declared_buffers_needs_their_names(cluster):
    assert "--buffers" in get_refusal(cluster)
    assert "no tensor that matches" in get_refusal(cluster, "--buffers", "typo")
    for patterns, expected_names in ("", ()), ("ha*", ("half",)):
        run_command("migrate", cluster.path, "--buffers", patterns)
        for node in SERVERS:
            assert read_finalization(cluster.get_node_directory(node)).optional_buffer_names == expected_names


@pytest.mark.parametrize("cluster", ["0.4.0-sum"], indirect=True)
def test_run_at_cluster_version_4_is_refused_until_the_migration_which_changes_no_data(cluster):
    files = read_data_files(cluster)
    for command in ("up", "audit"):
        assert "bodega migrate" in run_command(command, cluster.path, expected_exit_code=1).stderr
    assert "Migrated" in run_command("migrate", cluster.path).stderr
    assert read_data_files(cluster) == files
    for node in SERVERS:  # Release 0.6.0 reads these files up to format version 5.
        for name in (f"{node}-registry-1", f"{node}-store"):
            with pytest.raises(FormatVersionError):
                read_checked_file(get_control_path(cluster.get_node_directory(node), name), dict, 5, 1)
    assert "nothing was changed" in run_command("migrate", cluster.path).stderr


@pytest.mark.parametrize("cluster", ["0.5.0-pending"], indirect=True)
def test_finalized_run_is_left_unchanged(cluster):
    config = cluster.read_config()
    assert "nothing was changed" in run_command("migrate", cluster.path).stderr
    assert cluster.read_config() == config
    assert read_finalization(cluster.get_node_directory("machine-1")) is None


def test_servers_on_other_machines_must_all_answer_unless_they_are_declared_lost(cluster, tmp_path):
    def is_listening(node):
        with socket.socket() as connection:
            return not connection.connect_ex(split_address(endpoints[node].address))

    endpoints = get_migration_endpoints(cluster.read_topology())
    for node in SERVERS[1:]:
        cluster.get_node_directory(node).rename(tmp_path / node)
    with contextlib.ExitStack() as cleanup:
        process = cleanup.enter_context(start_command("migrate", tmp_path / "machine-2"))
        cleanup.callback(process.kill)
        wait_until(lambda: is_listening("machine-2"))
        message = get_refusal(cluster)
        assert "`--without machine-3`" in message
        assert "machine-2" not in message
        result = run_command("migrate", cluster.path, "--without", "machine-3")
        assert "Migrated machine-1, machine-2." in result.stderr
        assert process.wait() == 0
    for node in SERVERS[1:]:
        (tmp_path / node).rename(cluster.get_node_directory(node))
    assert "machine-3." in run_command("migrate", cluster.path).stderr
