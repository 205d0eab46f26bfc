"""Adds gateways to a running cluster whose stored topology has none.

Each gateway takes over the address of its node's store, and the store moves to a new port. So existing
credentials and the members' firewall rules stay valid. Every step may be repeated.
"""

import itertools
from pathlib import Path

from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import write_gateway_config
from bodega.cluster.operations.nodes import change_topology
from bodega.cluster.planning.plan import has_gateway
from bodega.cluster.planning.ports import reserve_port_range
from bodega.node import layout
from bodega.node.supervisor import terminate_pids
from bodega.protocol.topology import ProcessRole, Topology
from bodega.runtime.paths import path_exists
from bodega.transport.tls import split_address


def needs_gateways(cluster: ClusterDirectory) -> bool:
    topology = cluster.read_topology()
    return not topology.get_process_names(ProcessRole.GATEWAY) or bool(_list_unconfigured_nodes(cluster))


async def add_gateways(cluster: ClusterDirectory) -> list[Path]:
    """Return the new gateway.toml files. The local stores are stopped, to be started on their new ports."""
    if not cluster.read_topology().get_process_names(ProcessRole.GATEWAY):
        await change_topology(cluster, lambda topology: _take_over_store_addresses(cluster, topology))
    return configure_gateways(cluster)


def configure_gateways(cluster: ClusterDirectory) -> list[Path]:
    """Write the files that the stored topology lacks. A file marks its node as upgraded, so it comes last."""
    nodes = _list_unconfigured_nodes(cluster)
    stores = [p for p in cluster.list_local_processes() if p.role == ProcessRole.STORE and p.node in nodes]
    terminate_pids(cluster.get_local_process(store).read_local_pid() for store in stores)
    with cluster.lock_files():
        config = cluster.read_config()
        for node in nodes:
            cluster.get_node_directory(node).mkdir(mode=0o700, exist_ok=True)
            write_gateway_config(cluster, config, config.machines[node])
    return [layout.get_gateway_config_path(cluster.get_node_directory(node)) for node in nodes]


def _list_unconfigured_nodes(cluster: ClusterDirectory) -> list[str]:
    """An interrupted upgrade leaves gateways that the machines' descriptions lack, without their files."""
    config = cluster.read_config()
    return [
        node
        for node, machine in config.machines.items()
        if has_gateway(config.plan.topology, node)
        and ProcessRole.GATEWAY not in machine.roles
        and not path_exists(layout.get_gateway_config_path(cluster.get_node_directory(node)))
    ]


def _take_over_store_addresses(cluster: ClusterDirectory, topology: Topology) -> Topology:
    if topology.get_process_names(ProcessRole.GATEWAY):
        return topology
    processes = dict(topology.processes)
    for name in topology.get_process_names(ProcessRole.STORE):
        store = processes[name]
        host = store.address.rpartition(":")[0]
        used_ports = {
            split_address(address)[1]
            for process in processes.values()
            if process.address.startswith(f"{host}:")
            for address in (process.address, process.http_address)
        }
        if cluster.is_local(store):
            first_port = reserve_port_range(2, used_ports)
        else:
            ports = itertools.count(split_address(store.address)[1])
            first_port = next(port for port in ports if used_ports.isdisjoint((port, port + 1)))
        http_address = f"{store.http_address.rpartition(':')[0]}:{first_port + 1}"
        gateway_name = f"{store.node}-{ProcessRole.GATEWAY}"
        processes[gateway_name] = replace(
            store, name=gateway_name, role=ProcessRole.GATEWAY, http_address=http_address
        )
        processes[name] = replace(store, address=f"{host}:{first_port}")
    return replace(topology, processes=processes)
