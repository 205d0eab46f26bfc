"""Adding gateways to a cluster directory that has none, as those of release 0.1.0."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.migrations.cluster import gateways as upgrade
from bodega.node import layout
from bodega.node.supervisor import update_node_config
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import write_config_file
from tests.cluster.commands import check_model, run_command, train_texts


def remove_gateways(cluster):
    config = cluster.read_config()
    topology = config.plan.topology
    processes = {name: p for name, p in topology.processes.items() if p.role != ProcessRole.GATEWAY}
    topology = replace(topology, processes=processes)
    machines = {
        name: replace(machine, roles=[role for role in machine.roles if role != ProcessRole.GATEWAY])
        for name, machine in config.machines.items()
    }
    plan = replace(config.plan, topology=topology)
    write_config_file(cluster.config_path, replace(config, plan=plan, machines=machines))
    for directory in cluster.list_node_directories():
        layout.get_gateway_config_path(directory).unlink(missing_ok=True)
        update_node_config(directory, lambda node_config: replace(node_config, topology=topology))


@pytest.mark.parametrize(
    ("failed_step", "is_stopped"), [("terminate_pids", False), ("write_gateway_config", True)]
)
def test_interrupted_upgrade_is_finished_by_the_next_start(create_cluster, failed_step, is_stopped):
    cluster = create_cluster(tag_scheme="shared-key", node_count=1, shard_count=1)
    remove_gateways(cluster)
    with (
        mock.patch.object(upgrade, failed_step, side_effect=InterruptedError),
        pytest.raises(InterruptedError),
    ):
        asyncio.run(launch_cluster(cluster))
    if is_stopped:
        stop_cluster(cluster)
    asyncio.run(launch_cluster(cluster))
    train_texts(cluster, "library", ["a record"])
    check_model(cluster, ["a record"])


def test_members_from_before_and_after_an_upgrade_reach_the_next_run(create_cluster, tmp_path):
    cluster = create_cluster(tag_scheme="shared-key", node_count=1, shard_count=1, registry_process_count=1)
    remove_gateways(cluster)
    cluster.add_member("before", tmp_path / "before.toml")
    asyncio.run(launch_cluster(cluster))
    cluster.add_member("after", tmp_path / "after.toml")
    stop_cluster(cluster)
    next_run = create_cluster(previous_run_path=cluster.path)
    asyncio.run(launch_cluster(next_run))
    for name in ("before", "after"):
        run_command("refresh", "--credentials", tmp_path / f"{name}.toml")
        train_texts(next_run, name, [name], tmp_path / f"{name}.toml")
    check_model(next_run, ["before", "after"])
