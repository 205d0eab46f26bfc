"""What the operator sees and does when several nodes start with old or empty disks."""

import asyncio
import shutil
from unittest import mock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from bodega.cli.main import main
from bodega.cluster.health.forks import list_removed_peers
from bodega.cluster.health.status import observe_cluster
from bodega.cluster.launcher import start_cluster, stop_cluster
from bodega.cluster.operations.recovery import plan_forced_recovery, plan_readmission
from bodega.raft.messages import Branch, BranchMarker, Membership
from bodega.runtime.volatile_memory import delete_orphaned_pages
from tests.cluster.commands import check_model, get_status, run_command, train_texts, wait_until
from tests.cluster.test_topology_changes import FAST_SETTINGS

TEXTS = [f"record {number}" for number in range(200)]
OPTIONS = {"tag_scheme": "shared-key", "shard_count": 1, "registry_process_count": 1}


def wait_for_problem(cluster, text):
    wait_until(lambda: any(text in problem.description for problem in get_status(cluster).problems))


def start_restored_cluster(cluster):
    """Follow the advice of `bodega up`, for as many groups as report the rollback."""
    arguments = ["up", str(cluster.path), "--detach", "--timeout-seconds", "60"]
    for _ in cluster.read_topology().replicas:
        if not (result := CliRunner().invoke(main, arguments, catch_exceptions=False)).exit_code:
            return
        assert "were rolled back" in result.stderr
        run_command("node", "force-recovery", cluster.path, "--accept-data-loss")
    run_command(*arguments)


@pytest.fixture
def restored_cluster(start_new_cluster, tmp_path):
    """One server runs from its image of before a growth to three, and reaches neither of the others."""
    cluster = start_new_cluster(**OPTIONS, node_count=1, settings=FAST_SETTINGS)
    train_texts(cluster, "first", TEXTS[:100])
    stop_cluster(cluster)
    shutil.copytree(cluster.nodes_path, tmp_path / "copy")
    run_command("up", cluster.path, "--detach")
    run_command("node", "add", cluster.path, "--count", 2)
    stop_cluster(cluster)
    shutil.rmtree(cluster.nodes_path)
    delete_orphaned_pages()  # As a reboot does.
    shutil.copytree(tmp_path / "copy", cluster.nodes_path)

    start_cluster(cluster)
    wait_for_problem(cluster, "was restored from a copy")
    return cluster


def test_commands_do_not_trust_a_ledger_that_may_continue_an_old_image(restored_cluster, tmp_path):
    path, output_path = restored_cluster.path, tmp_path / "model.safetensors"
    commands = [
        ("model", "export", path, "--output", output_path),
        ("model", "list", path),
        ("model", "updates", path),
        ("model", "forget", path, "--version", 0),
        ("model", "skip-lost-updates", path),
        ("member", "list", path),
        ("member", "revoke", path, "first"),
        ("member", "revoke", path, "--resend"),
    ]
    for command in commands:
        assert "may continue an old disk" in run_command(*command, expected_exit_code=1).stderr
    assert not output_path.exists()
    assert restored_cluster.get_member("first").revoked
    run_command("node", "force-recovery", path, "--accept-data-loss")
    wait_until(lambda: get_status(restored_cluster).is_healthy)  # So the ledger has the revocation.
    for command in commands:
        run_command(*command)


def test_restore_from_before_a_growth_needs_the_override_if_the_added_servers_are_gone(restored_cluster):
    cluster = restored_cluster
    assert "lacks topology" in run_command("node", "add", cluster.path, expected_exit_code=1).stderr
    run_command("node", "force-recovery", cluster.path, "--accept-data-loss")
    wait_until(lambda: get_status(cluster).is_healthy)
    assert cluster.read_topology().removed_nodes == ["server-2", "server-3"]
    train_texts(cluster, "second", TEXTS)
    check_model(cluster, TEXTS)


def test_restore_brings_back_a_server_that_was_removed_after_the_copy(start_new_cluster, tmp_path):
    cluster = start_new_cluster(**OPTIONS, node_count=4, settings=FAST_SETTINGS)
    train_texts(cluster, "first", TEXTS[:100])
    topology = cluster.read_topology()
    node = topology.processes[topology.replicas["ledger"][-1]].node
    stop_cluster(cluster)
    shutil.copytree(cluster.nodes_path, tmp_path / "copy")
    run_command("up", cluster.path, "--detach")
    run_command("node", "remove", cluster.path, node)
    stop_cluster(cluster)
    next(cluster.path.glob(f"archive/{node}.*")).rename(cluster.get_node_directory(node))
    for directory in list(cluster.nodes_path.glob("server-*")):
        shutil.rmtree(directory / "data")
        shutil.copytree(tmp_path / "copy" / directory.name / "data", directory / "data")

    start_restored_cluster(cluster)
    assert cluster.read_topology().replicas == topology.replicas
    train_texts(cluster, "second", TEXTS)
    check_model(cluster, TEXTS)


def test_restore_of_a_copy_whose_servers_were_all_removed_needs_the_override(start_new_cluster, tmp_path):
    cluster = start_new_cluster(**OPTIONS, settings=FAST_SETTINGS)
    train_texts(cluster, "first", TEXTS[:100])
    nodes = ["server-1", "server-2", "server-3"]
    stop_cluster(cluster)
    shutil.copytree(cluster.nodes_path, tmp_path / "copy")
    run_command("up", cluster.path, "--detach")
    run_command("node", "add", cluster.path, "--count", 3)
    run_command("node", "remove", cluster.path, *nodes)
    data_directories = list(cluster.nodes_path.glob("server-*/data"))
    for node in nodes:
        shutil.copytree(tmp_path / "copy" / node, cluster.get_node_directory(node))
    assert asyncio.run(plan_readmission(cluster)) == []  # The later history is intact.
    stop_cluster(cluster)
    for directory in data_directories:
        shutil.rmtree(directory)

    start_cluster(cluster)
    wait_until(lambda: asyncio.run(plan_readmission(cluster)))
    run_command("node", "force-recovery", cluster.path, "--accept-data-loss")
    start_restored_cluster(cluster)
    run_command("status", cluster.path)
    train_texts(cluster, "second", TEXTS[50:])
    check_model(cluster, TEXTS)


def test_rolled_back_disks_wait_for_the_override(start_new_cluster, tmp_path):
    cluster = start_new_cluster(**OPTIONS)
    stop_cluster(cluster)
    shutil.copytree(cluster.nodes_path, tmp_path / "copy")
    run_command("up", cluster.path, "--detach")
    stop_cluster(cluster)
    for directory in list(cluster.nodes_path.glob("*/data/*/groups/*")):  # Their parents keep the marks.
        shutil.rmtree(directory)
    shutil.copytree(tmp_path / "copy", cluster.nodes_path, dirs_exist_ok=True)

    result = run_command("up", cluster.path, "--detach", expected_exit_code=1)
    assert f"force-recovery {cluster.path} --accept-data-loss" in result.stderr
    wait_until(lambda: len(asyncio.run(observe_cluster(cluster)).poll.list_rolled_back_replicas()) == 6)
    wait_for_problem(cluster, "ledger, shard-0: the disks were rolled back")
    run_command("node", "force-recovery", cluster.path, "--group", "ledger", "--accept-data-loss")
    wait_for_problem(cluster, "for shard-0: the disks were rolled back")
    run_command("node", "force-recovery", cluster.path, "--accept-data-loss")
    run_command("up", cluster.path, "--detach")
    train_texts(cluster, "first", TEXTS)
    check_model(cluster, TEXTS)


def test_majority_that_starts_empty_needs_the_override(start_new_cluster):
    cluster = start_new_cluster(**OPTIONS)
    stop_cluster(cluster)
    for directory in list(cluster.nodes_path.glob("server-[12]/data/*/groups/shard-0")):
        shutil.rmtree(directory)
    start_cluster(cluster)

    def count_waiting_replicas():
        requests = asyncio.run(plan_forced_recovery(cluster, ["shard-0"]))
        empty_names = ["server-1-registry-1", "server-2-registry-1"]
        return sum(name in empty_names and sorted(r.ignored_peers) == empty_names for name, r in requests)

    wait_until(lambda: count_waiting_replicas() == 2)
    wait_for_problem(cluster, "started empty")
    run_command("node", "force-recovery", cluster.path, "--group", "shard-0", "--accept-data-loss")
    train_texts(cluster, "first", TEXTS)
    check_model(cluster, TEXTS)


@pytest.mark.parametrize(
    ("changes", "is_lost"),
    [
        ({}, False),
        ({"removed_nodes": ["server-4"]}, False),
        ({"inactive_processes": ["server-1-store"]}, False),
        ({}, True),
    ],
)
def test_up_on_several_machines_only_finishes_a_restore(create_cluster, monkeypatch, changes, is_lost):
    observe_cluster = mock.AsyncMock(return_value=mock.Mock(is_topology_lost=is_lost))
    monkeypatch.setattr("bodega.cli.lifecycle.observe_cluster", observe_cluster)
    cluster = create_cluster(tag_scheme="shared-key")
    shutil.rmtree(cluster.nodes_path)
    cluster.save_topology(replace(cluster.read_topology(), version=9, **changes))
    monkeypatch.setattr("bodega.cluster.launcher.wait_until_serving", wait_until_serving := mock.AsyncMock())
    run_command("up", cluster.path, expected_exit_code=0 if changes or is_lost else 2)
    assert wait_until_serving.called == bool(changes or is_lost)


@pytest.mark.parametrize(("marker_ids", "expected_peers"), [((1, 1), ["removed"]), ((1, 2), [])])
def test_removed_servers_are_not_recalled_while_the_ledger_has_two_histories(marker_ids, expected_peers):
    branches = [Branch(Membership(markers=(BranchMarker(2, number, False),)), 2) for number in marker_ids]
    poll = mock.Mock(
        find_leader=lambda _: None,
        list_absent_peers=lambda _: ["removed"],
        get_replicas=lambda _: [mock.Mock(status=mock.Mock(branch=branch)) for branch in branches],
    )
    assert list_removed_peers(mock.Mock(processes={}, removed_nodes=["server-4"]), poll) == expected_peers
