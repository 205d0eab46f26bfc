import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import sys

import numpy as np
import psutil
import pytest
import safetensors.numpy

from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster, wait_until_serving
from bodega.node.layout import get_pid_path
from bodega.node.supervisor import terminate_pids
from bodega.protocol.topology import ProcessRole
from bodega.transport.tls import split_address
from tests.cluster.commands import get_pids, get_status, run_command, start_command, train_texts, wait_until

TEXTS = [f"record {number}" for number in range(500)]


def read_status(directory, expected_exit_code=0):
    return json.loads(
        run_command("status", directory, "--json", expected_exit_code=expected_exit_code).stdout
    )


def test_a_run_survives_faults_and_a_move_of_its_directory(start_new_cluster, tmp_path, monkeypatch):
    cluster = start_new_cluster(tag_scheme="shared-key")
    train_texts(cluster, "library", TEXTS)
    run_command("model", "export", cluster.path, "--output", tmp_path / "model.safetensors")
    expected = compute_fake_delta(cluster.read_operator_credentials().fake_trainer_seed, TEXTS)
    exported = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    np.testing.assert_array_equal(exported[FAKE_TENSOR_NAME], expected[FAKE_TENSOR_NAME])
    wait_until(lambda: get_status(cluster).is_healthy)
    status = read_status(cluster.path)
    assert status["done_tag_count"] == len(TEXTS)
    assert status["accepted_update_count"] == status["aggregated_update_count"] >= 5

    pids = get_pids(cluster)
    os.kill(pids["server-1-registry-1"], signal.SIGSTOP)
    os.kill(pids["server-1-store"], signal.SIGKILL)
    wait_until(lambda: get_pids(cluster)["server-1-store"] is None)
    wait_until(lambda: get_status(cluster).is_serving)
    status = read_status(cluster.path)
    assert {p["name"]: p["pid"] for p in status["processes"]} == pids | {"server-1-store": None}
    assert status["done_tag_count"] == len(TEXTS)
    report = run_command("status", cluster.path).stdout
    assert "Not running: server-1-store" in report
    assert "paused or overloaded): server-1-registry-1" in report

    run_command("up", cluster.path, "--detach")
    restarted_pids = get_pids(cluster)
    assert [name for name, pid in pids.items() if restarted_pids[name] != pid] == ["server-1-store"]

    run_command("down", cluster.path)
    assert not any(map(psutil.pid_exists, restarted_pids.values()))
    status = read_status(cluster.path, expected_exit_code=1)
    assert (status["is_serving"], status["done_tag_count"]) == (False, None)

    moved = ClusterDirectory(cluster.path.rename(tmp_path / "moved here"))
    monkeypatch.chdir(tmp_path)
    try:
        run_command("up", "moved here", "--detach")
        assert read_status("moved here")["done_tag_count"] == len(TEXTS)
    finally:
        stop_cluster(moved)


@pytest.mark.parametrize("command", [["up", "--detach"], ["up"]])
def test_a_busy_port_is_named_and_nothing_keeps_running(create_cluster, command):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    address = cluster.read_topology().processes["server-1-store"].address
    with socket.create_server(split_address(address)), start_command(*command, cluster.path) as process:
        _, error_output = process.communicate(timeout=200)
    assert process.returncode == 2
    assert f"server-1-store exited with code 2: cannot listen on {address}" in error_output
    assert not any(get_pids(cluster).values())


def test_a_copied_directory_does_not_report_the_originals_health(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    run_command("member", "add", cluster.path, "library", "--output", tmp_path / "library.toml")
    copy_path = shutil.copytree(cluster.path, tmp_path / "the copy", ignore=shutil.ignore_patterns("data"))
    report = run_command("status", copy_path, expected_exit_code=1).stdout
    assert "another copy of this directory serves" in report
    assert "cannot listen on" in run_command("up", copy_path, "--detach", expected_exit_code=2).stderr
    assert not any(get_pids(ClusterDirectory(copy_path)).values())
    assert "other copy" in run_command("member", "revoke", copy_path, "library", expected_exit_code=1).stderr
    run_command("down", cluster.path)
    run_command("member", "revoke", copy_path, "library", expected_exit_code=1)  # It has no ledger.
    assert ClusterDirectory(copy_path).get_member("library").revoked
    assert (
        f"`bodega up '{copy_path}' --detach`" in run_command("status", copy_path, expected_exit_code=1).stdout
    )


def test_down_never_signals_a_reused_pid(create_cluster):
    cluster = create_cluster()
    pid_path = get_pid_path(cluster.get_node_directory("server-1"), "server-1-store")
    pid_path.parent.mkdir()
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as unrelated:
        pid_path.write_text(f"{unrelated.pid}\n")
        run_command("down", cluster.path)
        unrelated.communicate(b"\n")
    assert unrelated.returncode == 0


def test_serve_restarts_a_killed_process_and_stops_on_sigterm(create_cluster):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    supervisors = [start_command("serve", directory) for directory in cluster.list_node_directories()]
    asyncio.run(wait_until_serving(cluster))
    directory = cluster.get_node_directory("server-1")
    assert "already running" in run_command("serve", directory, expected_exit_code=2).stderr

    (name,) = cluster.read_topology().get_process_names(ProcessRole.REGISTRY)
    killed_pid = get_pids(cluster)[name]
    os.kill(killed_pid, signal.SIGKILL)
    wait_until(lambda: get_pids(cluster)[name] not in (None, killed_pid))
    asyncio.run(wait_until_serving(cluster))

    aggregator_supervisor, server_supervisor = supervisors
    server_supervisor.terminate()
    assert f"{name} exited with code -9" in server_supervisor.communicate(timeout=60)[1]
    assert [name for name, pid in get_pids(cluster).items() if pid] == ["aggregator"]
    run_command("down", cluster.path)
    aggregator_supervisor.communicate(timeout=60)
    assert not any(get_pids(cluster).values())
    assert server_supervisor.returncode == 0


def test_status_names_the_loss_of_every_replica(create_cluster):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    shutil.rmtree(cluster.get_node_directory("server-1") / "data")
    run_command("up", cluster.path, "--detach", "--timeout-seconds", 0, expected_exit_code=1)
    wait_until(
        lambda: (
            "no replica has opened any data"
            in run_command("status", cluster.path, expected_exit_code=1).stdout
        )
    )


def test_up_in_the_foreground_restarts_a_process_of_an_added_node(create_cluster):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    with start_command("up", cluster.path) as supervisor:
        try:
            asyncio.run(wait_until_serving(cluster))
            run_command("node", "add", cluster.path)
            killed_pid = get_pids(cluster)["server-2-store"]
            supervisor.send_signal(signal.SIGSTOP)
            terminate_pids([killed_pid])
            with socket.create_server(
                split_address(cluster.read_topology().processes["server-2-store"].address)
            ):
                supervisor.send_signal(signal.SIGCONT)
                assert any("restarting it" in line for line in supervisor.stderr)
            wait_until(lambda: get_pids(cluster)["server-2-store"] not in (None, killed_pid), 30)
        finally:
            supervisor.terminate()
