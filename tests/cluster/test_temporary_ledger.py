"""Commands that run a stopped cluster's registries."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from bodega.cluster.launcher import stop_cluster
from bodega.cluster.temporary_ledger import has_never_started, run_ledger_if_stopped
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
