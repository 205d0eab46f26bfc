"""What the key service's operator sees of the quota, and its handover to the next run."""

import asyncio
import json
import os
import random
import shutil
from unittest import mock

import msgspec
import pytest

from bodega.cluster.access.key_usage import import_usage, read_key_node_config
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster
from bodega.cluster.operations.nodes import replace_node
from bodega.cluster.planning.ports import reserve_port_range
from bodega.node import layout
from bodega.node.server import ServerProcess
from bodega.protocol.access.key_messages import GetRemainingQuota
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role
from bodega.runtime.config_file import write_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.tagging.key_service import KeyService
from bodega.tagging.quota import (
    IMPORT_MARKER_FILE_NAME,
    QUOTA_FILE_NAME,
    MemberUsage,
    list_key_processes,
    write_usage,
)
from bodega.transport.service import ServiceContext
from tests.cluster.commands import run_command, save_ledger_limits
from tests.cluster.test_init import MACHINES


def write_node_usage(node_directory, usage):
    for name in list_key_processes(read_key_node_config(node_directory)):
        layout.get_data_directory(node_directory, name).mkdir(parents=True, exist_ok=True)
        write_usage(Disk(), layout.get_data_directory(node_directory, name) / QUOTA_FILE_NAME, usage)


def get_usage(node_directory):
    return json.loads(run_command("key", "usage", node_directory, "--json").stdout)


def create_key_service(node_directory):
    config = read_key_node_config(node_directory)
    name = list_key_processes(config)[0]
    data_directory = layout.get_data_directory(node_directory, name)
    runtime = type("Runtime", (), {"disk": Disk()})
    return KeyService(ServiceContext(name, config, runtime, None, node_directory, data_directory))


def test_next_run_on_one_host_keeps_the_counts_and_the_operators_limit(create_cluster, tmp_path):
    cluster = create_cluster()
    node = cluster.get_node_directory("key-1")
    config = read_key_node_config(node)
    settings = {"key_service": {"max_total_evaluations": 5000}}
    write_config_file(layout.get_config_path(node), msgspec.structs.replace(config, settings=settings))
    write_node_usage(node, {7: MemberUsage("archive", 10), 8: MemberUsage("library", 3000)})
    write_node_usage(cluster.get_node_directory("key-2"), {8: MemberUsage("library", 1000)})
    assert [line.split() for line in run_command("key", "usage", node).stdout.splitlines()[1:3]] == [
        ["8", "3,000", "library"],
        ["7", "10", "archive"],
    ]
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    for name in ("key-1", "key-2"):
        usage = get_usage(ClusterDirectory(tmp_path / "next").get_node_directory(name))
        assert (usage["evaluation_count"], usage["max_total_evaluations"]) == (2005, 5000)
        assert usage["members"][0] == {"number": 8, "name": "library", "evaluation_count": 2000}
    result = run_command("key", "usage", cluster.get_node_directory("server-1"), expected_exit_code=2)
    assert "not a key service node" in result.stderr


def test_key_node_on_another_machine_starts_only_with_the_previous_counts(tmp_path):
    (tmp_path / "machines.toml").write_text(MACHINES)
    run_command("init", tmp_path / "first", "--machines", tmp_path / "machines.toml", "--shards", 1)
    run_command(
        "init", tmp_path / "next", "--trust-members-file", "--previous-run", tmp_path / "first", "--shards", 1
    )
    old_node, node = (
        ClusterDirectory(tmp_path / run).get_node_directory("keys") for run in ("first", "next")
    )
    write_node_usage(old_node, {7: MemberUsage("archive", 123)})
    with pytest.raises(InputError, match="bodega key import-usage"):
        create_key_service(node)
    for _ in range(2):
        run_command("key", "import-usage", old_node, node)
        assert create_key_service(node).get_metrics()["quota_used_evaluations"] == 123


def set_total_limit(node_directory, limit):
    settings = {"key_service": {"max_total_evaluations": limit}}
    config = msgspec.structs.replace(read_key_node_config(node_directory), settings=settings)
    write_config_file(layout.get_config_path(node_directory), config)


def test_next_run_keeps_each_nodes_limit_instead_of_the_planned_one(create_cluster, tmp_path):
    cluster = create_cluster(settings={"key_service": {"max_total_evaluations": 5000}})
    limits = {"key-1": 2000, "key-2": 9000}
    for name, limit in limits.items():
        set_total_limit(cluster.get_node_directory(name), limit)
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    for name, limit in limits.items():
        assert get_usage(tmp_path / "next" / "nodes" / name)["max_total_evaluations"] == limit


def test_replaced_key_node_keeps_its_usage_or_refuses_to_start(create_cluster):
    cluster = create_cluster()
    node = cluster.get_node_directory("key-1")
    set_total_limit(node, 3000)
    write_node_usage(node, {7: MemberUsage("archive", 123)})
    asyncio.run(replace_node(cluster, "key-1"))
    assert create_key_service(node).get_metrics()["quota_used_evaluations"] == 123
    assert get_usage(node)["max_total_evaluations"] == 3000
    shutil.rmtree(node)
    asyncio.run(replace_node(cluster, "key-1"))
    with pytest.raises(InputError, match="bodega key import-usage"):
        create_key_service(node)


@pytest.mark.parametrize("remedy", ["import", "reset"])
def test_key_node_that_has_lost_its_counts_refuses_to_start(create_cluster, remedy):
    cluster = create_cluster(node_count=1)
    node, other_node = map(cluster.get_node_directory, ["key-1", "key-2"])
    write_node_usage(other_node, {7: MemberUsage("archive", 40)})
    create_key_service(node)  # A start alone leaves no counts to lose.
    asyncio.run(create_key_service(node)._charge_member(Peer(Role.MEMBER, "archive", 7), 50))
    shutil.rmtree(node / "data")
    with pytest.raises(InputError, match="has lost its quota counts"):
        create_key_service(node)
    with pytest.raises(InputError, match="has lost its quota counts"):
        create_cluster(previous_run_path=cluster.path)
    if remedy == "import":
        run_command("key", "import-usage", other_node, node)
    else:
        (node / "key-1-service-1.has-usage").unlink()
    assert create_key_service(node).get_metrics()["quota_used_evaluations"] == 40 * (remedy == "import")


def test_import_as_root_keeps_the_nodes_owner(create_cluster):
    old_node, node = map(create_cluster().get_node_directory, ["key-1", "key-2"])
    if os.geteuid() == 0:
        os.chown(node, 1234, 1234)
    with mock.patch("os.geteuid", return_value=0), mock.patch("os.chown", wraps=os.chown) as chown:
        import_usage([old_node], [node])
    (path,) = node.rglob(QUOTA_FILE_NAME)
    assert {call.args[0] for call in chown.call_args_list} == {path, *path.parents[:2]}
    assert path.stat().st_uid == node.stat().st_uid


def add_key_node(cluster, host):
    path = cluster.path.parent / "added.toml"
    fields = f'host = "{host}", base_port = {reserve_port_range(2)}, roles = ["key-service"]'
    path.write_text(f'machines = [{{ name = "key-3", process_count = 1, {fields} }}]')
    result = run_command("node", "add", cluster.path, "--machines", path, "--timeout-seconds", 120)
    return cluster.get_node_directory("key-3"), result.stderr


@pytest.mark.parametrize("host", ["127.0.0.1", "keys.test"])
def test_added_key_node_starts_from_the_usage_of_a_running_one(create_cluster, monkeypatch, host):
    cluster = create_cluster(node_count=1)
    old_node = cluster.get_node_directory("key-1")
    set_total_limit(old_node, 3000)
    write_node_usage(old_node, {7: MemberUsage("archive", 123)})
    set_total_limit(cluster.get_node_directory("key-2"), 4000)
    write_node_usage(cluster.get_node_directory("key-2"), {7: MemberUsage("archive", 100)})
    asyncio.run(launch_cluster(cluster))
    if host == "keys.test":
        monkeypatch.setattr(ClusterDirectory, "is_local", lambda self, process: False)
    node, output = add_key_node(cluster, host)
    if host == "keys.test":
        assert "bodega key import-usage" in output
        with pytest.raises(InputError, match="bodega key import-usage"):
            create_key_service(node)
        run_command("key", "import-usage", old_node, node)
    assert create_key_service(node).get_metrics()["quota_used_evaluations"] == 123
    assert get_usage(node)["max_total_evaluations"] == 3000


@pytest.mark.parametrize("is_replacement", [False, True])
@pytest.mark.parametrize(("ledger_limit", "expected_count"), [(40, 40), (9000, 70), (0, 70)])
def test_new_key_node_applies_the_ledger_limit_before_it_reaches_the_ledger(
    create_cluster, is_replacement, ledger_limit, expected_count
):
    async def get_remaining_count():
        config = read_key_node_config(node)
        runtime = Runtime(None, Disk(), random.Random(0))
        server = ServerProcess(node, config, list_key_processes(config)[0], runtime)
        handler = KeyService(server.context).get_handlers()[GetRemainingQuota]
        return await handler(Peer(Role.MEMBER, "archive", 7), GetRemainingQuota())

    cluster = create_cluster(node_count=1, settings={"key_service": {"max_evaluations_per_member": 70}})
    save_ledger_limits(cluster, max_evaluations_per_member=ledger_limit)
    if is_replacement:
        asyncio.run(replace_node(cluster, "key-1"))
    else:
        cluster = create_cluster(previous_run_path=cluster.path)
    node = cluster.get_node_directory("key-1")
    (node / IMPORT_MARKER_FILE_NAME).unlink(missing_ok=True)
    assert asyncio.run(get_remaining_count()) == expected_count
