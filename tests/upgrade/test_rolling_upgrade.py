"""Servers and members of release 0.6.0 beside this release. `make test-upgrade` runs it."""

import json
import os
import re
import shutil
import subprocess
import threading
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy

from bodega.node.layout import get_log_path
from bodega.protocol.ledger_messages import RaiseClusterVersion
from bodega.protocol.process_messages import PinClusterVersion
from bodega.transport.router import Router
from tests.cluster.commands import get_status, run_command, wait_until
from tests.cluster.released_run import export_model
from tests.upgrade.import_path.counting_trainer import SLOW_MARKER_NAME
from tests.upgrade.mixed_cluster import CURRENT_PYTHON, MixedCluster, build_command

PREVIOUS_PYTHON = os.environ.get("BODEGA_PREVIOUS_PYTHON")
VALUE_COUNT = 300_000  # Over 1 MiB, so that a blob has several chunks, and a `mean` run quantizes.
# At 100 records a second, no member finishes before the test's timeout.
RECORD_IDS = {"old-1": range(70_000), "old-2": range(50_000, 120_000), "new": range(0, 160_000, 2)}
ALL_RECORD_IDS = sorted(set().union(*RECORD_IDS.values()))
# Each release then opens checkpoints that the other has written.
CHECKPOINT_SETTINGS = "".join(
    f"\n[settings.{name}]\ncheckpoint_log_bytes = 4096\n" for name in ("ledger", "shard")
)

pytestmark = pytest.mark.skipif(not PREVIOUS_PYTHON, reason="`make test-upgrade` installs release 0.6.0")


@pytest.fixture
def mixed(tmp_path, monkeypatch, aggregation):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("import_path")))
    Path(SLOW_MARKER_NAME).touch()
    model = {"counts": np.zeros(VALUE_COUNT, np.int32 if aggregation == "sum" else np.float32)}
    safetensors.numpy.save_file(model, "model.safetensors")
    options = ["--model", "model.safetensors", "--aggregation", aggregation, "--registry-processes", 1]
    if aggregation == "mean":  # A rotated block can decode a trained value to 0.
        options += ["--upload-encoding", "int8"]
    with MixedCluster(tmp_path, PREVIOUS_PYTHON, *options) as mixed:
        for node in mixed.nodes:
            with (mixed.cluster.get_node_directory(node) / "node.toml").open("a") as file:
                file.write(CHECKPOINT_SETTINGS)
            mixed.start_node(node, PREVIOUS_PYTHON)
        for name, record_ids in RECORD_IDS.items():
            mixed.add_member(name, map(str, record_ids))
        mixed.wait_until_healthy()
        yield mixed


def start_member(mixed, name, python, records_per_update=100):
    options = ["--trainer", "counting_trainer:count_records", "--records-per-update", records_per_update]
    return mixed.start_training(name, python, *options)


def start_members(mixed):
    members = {
        name: start_member(mixed, name, CURRENT_PYTHON if name == "new" else PREVIOUS_PYTHON)
        for name in RECORD_IDS
    }
    wait_for_updates(mixed)
    return members


def wait_for_updates(mixed):
    """Wait until every member has had another update accepted."""

    def count_updates():
        members = json.loads(run_command("member", "list", mixed.path, "--json").stdout)
        return np.array([member["update_count"] or 0 for member in members])

    counts = count_updates()
    wait_until(lambda: (count_updates() > counts).all())


def restart_killed_node(mixed, node, python):
    mixed.kill_node(node)
    wait_for_updates(mixed)
    mixed.start_node(node, python)
    mixed.wait_until_healthy()


def finalize_with_fault(mixed, request_type, inject_fault, expected_exit_code):
    """Call `inject_fault` just before the command sends its first request of `request_type`."""
    faults, start_call = [inject_fault], Router.start_call

    def start_call_after_fault(router, process_name, request, *arguments, **options):
        if isinstance(request, request_type) and faults:
            faults.pop()()
        return start_call(router, process_name, request, *arguments, **options)

    with mock.patch.object(Router, "start_call", start_call_after_fault):
        result = run_command("upgrade", mixed.path, "--finalize", expected_exit_code=expected_exit_code)
    assert not faults
    return result


def check_previous_release_exits(mixed, node):
    """Each process of the stopped `node` must exit with the cause, and leave its data as it is."""
    directory = mixed.cluster.get_node_directory(node)

    def read_data():
        return {path: path.read_bytes() for path in (directory / "data").rglob("*") if path.is_file()}

    data = read_data()
    for process in mixed.cluster.list_local_processes():
        if process.node == node:
            command = [PREVIOUS_PYTHON, "-P", "-m", "bodega.node.process", directory, process.name]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            assert result.returncode == 1
            assert "has format version 6, but this release reads version 5; upgrade bodega" in result.stderr
    assert read_data() == data


def finish_training(mixed, members, python):
    """The members continue without delays, and with large updates."""
    for member in members.values():
        member.terminate()
        member.wait()
    Path(SLOW_MARKER_NAME).unlink()
    for member in [start_member(mixed, name, python, 10_000) for name in members]:
        assert member.wait() == 0
    model = export_model(mixed.directory)
    status = mixed.wait_until_healthy()
    assert status["accepted_record_count"] == status["done_tag_count"] == len(ALL_RECORD_IDS)
    assert status["timed_out_session_count"] == 0
    run_command("audit", mixed.path)
    return model["counts"]


@pytest.mark.parametrize("aggregation", ["sum"])
def test_counts_are_exact_after_kills_during_the_upgrade_and_its_finalization(mixed):
    members = start_members(mixed)
    status = mixed.replace_release("server-1", CURRENT_PYTHON)
    assert {p["node"] for p in status["processes"] if p["release"] != "0.6.0"} == {"server-1"}
    result = run_command("upgrade", mixed.path, "--finalize", expected_exit_code=1)
    assert "release 0.6.0 runs on server-2-registry-1" in result.stderr
    restart_killed_node(mixed, "server-1", PREVIOUS_PYTHON)
    restart_killed_node(mixed, "server-2", CURRENT_PYTHON)
    for command in (["pause"], ["resume"], ["settings", "--lease-seconds", 40]):
        run_command(command[0], mixed.path, *command[1:])
    for name in ("pause", "resume"):
        subprocess.run(build_command(PREVIOUS_PYTHON, name, mixed.path), check=True)
    for node in ("server-1", "key-1", "key-2", "aggregator"):
        mixed.replace_release(node, CURRENT_PYTHON)

    mixed.stop_node("server-3")
    node_directory = mixed.cluster.get_node_directory("server-3")
    shutil.copytree(node_directory, "old-disk")
    assert "no answer from server-3-registry-1" in run_command("status", mixed.path).stdout
    run_command("status", mixed.path, "--wait-until-healthy", 0, expected_exit_code=1)
    run_command("upgrade", mixed.path, "--finalize", expected_exit_code=1)
    run_command("node", "check-stop", mixed.path, "server-1", "--timeout-seconds", 0, expected_exit_code=1)
    mixed.start_node("server-3", CURRENT_PYTHON)
    mixed.wait_until_healthy()

    result = finalize_with_fault(mixed, PinClusterVersion, lambda: mixed.kill_node("server-3"), 1)
    assert "interrupted" in result.stderr
    mixed.start_node("server-3", CURRENT_PYTHON)
    assert mixed.wait_until_healthy()["upgrade"]["cluster_version"] == 5
    mixed.kill_node("server-2")
    check_previous_release_exits(mixed, "server-2")
    mixed.start_node("server-2", CURRENT_PYTHON)
    [leader_node] = [p["node"] for p in mixed.wait_until_healthy()["processes"] if "ledger" in p["leader_of"]]
    kill = threading.Thread(target=mixed.kill_node, args=[leader_node])  # It races with the log entry.
    finalize_with_fault(mixed, RaiseClusterVersion, kill.start, 0)
    kill.join()
    check_previous_release_exits(mixed, leader_node)
    mixed.start_node(leader_node, CURRENT_PYTHON)
    assert mixed.wait_until_healthy()["upgrade"]["cluster_version"] == 6

    # A machine returns with an image of its disk and of its software from before the upgrade.
    mixed.kill_node("server-3")
    shutil.rmtree(node_directory)
    os.rename("old-disk", node_directory)
    mixed.start_node("server-3", PREVIOUS_PYTHON)
    wait_until(lambda: "lacks cluster version 6" in str(get_status(mixed.cluster).problems))
    wait_for_updates(mixed)
    assert not any(p.is_ready for p in get_status(mixed.cluster).processes if p.name == "server-3-registry-1")
    mixed.replace_release("server-3", CURRENT_PYTHON)
    wait_until(
        lambda: mixed.wait_until_healthy()["upgrade"]["member_releases"].get("0.6.0") == ["old-1", "old-2"]
    )

    members["old-1"].terminate()  # A member of the previous release also opens a session in a finalized run.
    members["old-1"].wait()
    members["old-1"] = start_member(mixed, "old-1", PREVIOUS_PYTHON)
    wait_for_updates(mixed)
    result = subprocess.run(
        build_command(PREVIOUS_PYTHON, "pause", mixed.path), capture_output=True, text=True
    )
    assert "has format version 3" in result.stderr

    run_command("feature", "enable", mixed.path, "test-feature")
    for member in (members["old-1"], members["old-2"]):  # They are refused at acceptance.
        assert member.wait() == 2
        assert "lacks: test-feature" in member.stdout.read()
    member = start_member(mixed, "old-1", PREVIOUS_PYTHON)
    assert (member.wait(), "lacks: test-feature" in member.stdout.read()) == (2, True)
    counts = finish_training(mixed, members, CURRENT_PYTHON)
    np.testing.assert_array_equal(counts, np.bincount(ALL_RECORD_IDS, minlength=VALUE_COUNT))


@pytest.mark.parametrize("aggregation", ["mean"])
def test_both_releases_compute_the_same_state_and_every_node_can_go_back(mixed):
    members = start_members(mixed)
    for python in (CURRENT_PYTHON, PREVIOUS_PYTHON):
        for node in ("aggregator", "server-1", "server-2", "server-3", "key-1"):
            mixed.replace_release(node, python)
            if node == "server-2":
                wait_for_updates(mixed)
                run_command("audit", mixed.path)  # It compares the digests of the replicas.
        wait_for_updates(mixed)
    mixed.run_previous_command("status", mixed.path)
    counts = finish_training(mixed, members, PREVIOUS_PYTHON)
    np.testing.assert_array_equal(np.flatnonzero(counts), ALL_RECORD_IDS)


@pytest.mark.parametrize("aggregation", ["sum"])
def test_each_release_installs_a_snapshot_of_the_other(mixed):
    def restart_node(node, python, keeps_data=True):
        mixed.stop_node(node)
        if not keeps_data:
            shutil.rmtree(mixed.cluster.get_node_directory(node) / "data" / f"{node}-registry-1")
        mixed.start_node(node, python)
        mixed.wait_until_healthy()

    for node in ("server-1", "server-2", "server-3"):
        with (mixed.cluster.get_node_directory(node) / "node.toml").open("a") as file:
            file.write("\n[settings.raft]\nsegment_bytes = 8192\nmin_retained_log_bytes = 0\n")
        restart_node(node, PREVIOUS_PYTHON)
    start_members(mixed)
    log_path = get_log_path(mixed.cluster.get_node_directory("server-3"), "server-3-registry-1")
    for sender, receiver in (
        (PREVIOUS_PYTHON, CURRENT_PYTHON),
        (CURRENT_PYTHON, PREVIOUS_PYTHON),
    ):
        for node in ("server-1", "server-2"):
            restart_node(node, sender)
        wait_for_updates(mixed)
        log_offset = len(log_path.read_text())
        restart_node("server-3", receiver, keeps_data=False)
        assert re.search(r"group shard-\d+: installed the snapshot", log_path.read_text()[log_offset:])
        run_command("audit", mixed.path)
