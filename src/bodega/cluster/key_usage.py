"""The key service's quota counts outside its processes: their report, and their handover to the next run."""

from pathlib import Path

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.node import layout
from bodega.node.supervisor import LocalProcess
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.topology import ProcessRole, Topology
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.disk import Disk
from bodega.tagging.quota import (
    IMPORT_MARKER_FILE_NAME,
    QUOTA_FILE_NAME,
    MemberUsage,
    list_key_processes,
    read_usage,
    write_usage,
)

_LIMIT_SETTINGS = ("max_evaluations_per_member", "max_total_evaluations")


def read_node_usage(node_directories: list[Path]) -> dict[int, MemberUsage]:
    """Return each member's evaluations in all processes of these key nodes, by member number."""
    total: dict[int, MemberUsage] = {}
    for path in _list_quota_paths(node_directories):
        for number, (name, count) in read_usage(path).items():
            previous = total.get(number, MemberUsage("", 0))
            total[number] = MemberUsage(name or previous.name, previous.evaluation_count + count)
    return total


def import_usage(source_directories: list[Path], target_directories: list[Path]) -> None:
    """Divide the counts of stopped key nodes among others, which also get the limits that they do not set.

    No count decreases, so the import can be repeated.
    """
    for directory in [*source_directories, *target_directories]:
        for name in list_key_processes(read_key_node_config(directory)):
            if LocalProcess(directory, name).read_pid() is not None:
                raise InputError(f"{name} is running in {directory}; stop it, so that its counts are final")
    for directory in source_directories:
        if (directory / IMPORT_MARKER_FILE_NAME).exists():
            raise InputError(f"{directory} has not imported the counts of the run before it")
    usage, disk = read_node_usage(source_directories), Disk()
    paths = _list_quota_paths(target_directories)
    for path in paths:
        shares = read_usage(path)
        for number, (name, count) in usage.items():
            share = -(-count // len(paths))
            if number not in shares or shares[number].evaluation_count < share:
                shares[number] = MemberUsage(name, share)
        for directory in (path.parent.parent, path.parent):
            directory.mkdir(mode=0o700, exist_ok=True)
            disk.sync_directory(directory.parent)
        write_usage(disk, path, shares)
    source_settings = read_key_node_config(source_directories[0]).settings.get("key_service", {})
    limits = {name: value for name, value in source_settings.items() if name in _LIMIT_SETTINGS}
    for directory in target_directories:
        config = read_key_node_config(directory)
        if limits:
            settings = config.settings | {"key_service": limits | config.settings.get("key_service", {})}
            write_config_file(
                layout.get_config_path(directory), msgspec.structs.replace(config, settings=settings)
            )
        (directory / IMPORT_MARKER_FILE_NAME).unlink(missing_ok=True)


def inherit_usage(previous_run: ClusterDirectory, cluster: ClusterDirectory, topology: Topology) -> None:
    """Import the previous run's counts. If they are on other machines, the new key nodes wait for them."""
    previous_topology = previous_run.read_topology()
    sources = _list_key_node_directories(previous_run, previous_topology)
    targets = _list_key_node_directories(cluster, topology)
    names = previous_topology.get_process_names(ProcessRole.KEY_SERVICE)
    if sources and all(previous_run.is_local(previous_topology.processes[name]) for name in names):
        import_usage(sources, targets)
        return
    for directory in targets:
        Disk().replace_file(directory / IMPORT_MARKER_FILE_NAME, b"")


def read_key_node_config(node_directory: Path) -> NodeConfig:
    config = read_config_file(layout.get_config_path(node_directory), NodeConfig)
    if not list_key_processes(config):
        raise InputError(f"node {config.name} in {node_directory} is not a key service node")
    return config


def _list_key_node_directories(cluster: ClusterDirectory, topology: Topology) -> list[Path]:
    nodes = {topology.processes[name].node for name in topology.get_process_names(ProcessRole.KEY_SERVICE)}
    return [cluster.get_node_directory(node) for node in sorted(nodes)]


def _list_quota_paths(node_directories: list[Path]) -> list[Path]:
    return [
        layout.get_data_directory(directory, name) / QUOTA_FILE_NAME
        for directory in node_directories
        for name in list_key_processes(read_key_node_config(directory))
    ]
