"""`bodega up` while some nodes of this host run from outside the cluster directory."""

import asyncio

from bodega.cluster.health.status import observe_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.node.supervisor import LocalProcess, stop_nodes
from tests.cluster.test_unreadable_node import break_data_directory


def test_cluster_with_moved_key_nodes_starts_without_a_failed_server_disk(start_new_cluster, tmp_path):
    cluster = start_new_cluster(shard_count=1, registry_process_count=1)
    stop_cluster(cluster)
    break_data_directory(cluster, "server-2")
    directories = {n: cluster.get_node_directory(n).rename(tmp_path / n) for n in ("key-1", "key-2")}
    try:
        for process in cluster.read_topology().processes.values():
            if process.node in directories:
                LocalProcess(directories[process.node], process.name).spawn()
        asyncio.run(launch_cluster(cluster))
        processes = asyncio.run(observe_cluster(cluster)).status.processes
        assert {"server-1-store", "server-3-store"} <= {p.name for p in processes if p.pid is not None}
    finally:
        stop_nodes(directories.values())
