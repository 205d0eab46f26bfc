"""The next run does not wait for a server that the previous one has replaced."""

import asyncio

import msgspec
import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import start_cluster, stop_cluster, wait_until_serving
from bodega.node.topology_changes import retire_nodes, update_activity
from tests.cluster.commands import check_model, run_command, train_texts, wait_until
from tests.cluster.test_topology_changes import FAST_SETTINGS, count_replicas_by_node


@pytest.mark.parametrize("is_retiring", [False, True])
def test_the_next_run_serves_without_a_replaced_server(create_cluster, tmp_path, request, is_retiring):
    cluster = create_cluster(node_count=4, tag_scheme="shared-key", settings=FAST_SETTINGS)
    topology = cluster.read_topology()
    dead_names = [name for name, process in topology.processes.items() if process.node == "server-2"]
    healed = (
        retire_nodes(topology, ["server-2"]) if is_retiring else update_activity(topology, [], dead_names)
    )
    cluster.save_topology(msgspec.structs.replace(healed, version=2))
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    next_run = ClusterDirectory(tmp_path / "next")
    request.addfinalizer(lambda: stop_cluster(next_run))
    start_cluster(next_run, nodes={"server-1", "server-3", "server-4", "aggregator"})
    asyncio.run(wait_until_serving(next_run, 60))
    train_texts(next_run, "library", ["record"])
    check_model(next_run, ["record"])
    if not is_retiring:
        start_cluster(next_run)
        wait_until(lambda: count_replicas_by_node(next_run)["server-2"])
