"""The key service's quota counts outside its processes: their report, and their handover to the next run."""

import contextlib
from collections.abc import Collection
from pathlib import Path

from bodega.cluster.access.key_approvals import (
    import_approvals,
    inherit_owner,
    replace_key_settings,
    requires_approval,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.plan import ClusterPlan
from bodega.node import layout
from bodega.node.supervisor import LocalProcess
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.topology import ProcessRole, Topology
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.tagging.key_service import KeyServiceSettings
from bodega.tagging.quota import (
    IMPORT_MARKER_FILE_NAME,
    QUOTA_FILE_NAME,
    MemberUsage,
    check_usage_file,
    list_key_processes,
    read_usage,
    write_usage,
)

_LIMIT_SETTINGS = ("max_evaluations_per_member", "max_total_evaluations", "ledger_may_raise_quota")


def read_node_usage(node_directories: list[Path]) -> dict[int, MemberUsage]:
    """Return each member's evaluations in all processes of these key nodes, by member number."""
    total: dict[int, MemberUsage] = {}
    for directory in node_directories:
        for path in _list_quota_paths([directory]):
            check_usage_file(directory, path.parent.name, path)
    for path in _list_quota_paths(node_directories):
        for number, (name, count) in read_usage(path).items():
            previous = total.get(number, MemberUsage("", 0))
            total[number] = MemberUsage(name or previous.name, previous.evaluation_count + count)
    return total


def import_usage(
    source_directories: list[Path],
    target_directories: list[Path],
    limit_names: Collection[str] = _LIMIT_SETTINGS,
) -> None:
    """Divide the counts of stopped key nodes among others, which also get their limits in `limit_names`.

    No count decreases, so the import can be repeated. A source of the targets' own run may be running, since
    each node of a run has its own quota. A target with a new tag key gets no counts, because the quota limits
    the evaluations of one key, and the members must tag their records again.
    """
    run_ids = {read_key_node_config(path).manifest.run_id for path in target_directories}
    ended_directories = [
        path for path in source_directories if read_key_node_config(path).manifest.run_id not in run_ids
    ]
    for directory in [*ended_directories, *target_directories]:
        check_node_stopped(directory)
    for directory in source_directories:
        if path_exists(directory / IMPORT_MARKER_FILE_NAME):
            raise InputError(f"{directory} has not imported the counts of the run before it")
    new_key_directories = [path for path in target_directories if has_other_tag_key(path, source_directories)]
    for directory in new_key_directories:
        if not read_key_node_config(directory).tag_key:  # The approvals are authenticated with it.
            raise InputError(f"the run of {directory} has a new tag key; run `bodega key install` first")
    _import_counts(
        read_node_usage(source_directories),
        [path for path in target_directories if path not in new_key_directories],
    )
    _finish_import(source_directories, target_directories, limit_names)


def has_other_tag_key(node_directory: Path, source_directories: list[Path]) -> bool:
    source_keys = {read_key_node_config(path).manifest.tags.public_key for path in source_directories}
    return read_key_node_config(node_directory).manifest.tags.public_key not in source_keys


def check_node_stopped(node_directory: Path) -> None:
    for name in list_key_processes(read_key_node_config(node_directory)):
        if LocalProcess(node_directory, name).read_pid() is not None:
            raise InputError(f"{name} is running in {node_directory}; stop it, so that its counts are final")


def _import_counts(usage: dict[int, MemberUsage], target_directories: list[Path]) -> None:
    paths, disk = _list_quota_paths(target_directories), Disk()
    for path in paths:
        shares = read_usage(path)
        for number, (name, count) in usage.items():
            share = -(-count // len(paths))
            if number not in shares or shares[number].evaluation_count < share:
                shares[number] = MemberUsage(name, share)
        for directory in (path.parent.parent, path.parent):
            directory.mkdir(mode=0o700, exist_ok=True)
            inherit_owner(directory)
            disk.sync_directory(directory.parent)
        write_usage(disk, path, shares)
        inherit_owner(path)


def _finish_import(
    source_directories: list[Path], target_directories: list[Path], limit_names: Collection[str]
) -> None:
    """Copy the approvals and the limits, and let the targets start."""
    sources = {path: read_key_node_config(path) for path in source_directories}
    import_approvals(sources, target_directories, read_node_usage(source_directories).keys())
    if any(map(requires_approval, sources.values())):  # The registry's operator may then change no limit.
        limit_names = _LIMIT_SETTINGS
    source_limits = {read_key_node_config(path).name: read_limits(path) for path in source_directories}
    for directory in target_directories:
        config = read_key_node_config(directory)
        own_limits, limits = read_limits(directory), {}
        for name in limit_names:  # That of the source with the same name, or else the lowest.
            values = [source[name] for source in source_limits.values() if name in source]
            value = source_limits.get(config.name, {}).get(name, min(values, default=None))
            if value not in (None, own_limits.get(name)):
                limits[name] = value
        if limits:
            write_config_file(layout.get_config_path(directory), replace_key_settings(config, **limits))
        (directory / IMPORT_MARKER_FILE_NAME).unlink(missing_ok=True)


def read_limits(node_directory: Path) -> dict[str, int]:
    """Include the defaults. Omit `max_total_evaluations` if there is no such limit."""
    settings = read_key_node_config(node_directory).get_settings("key_service", KeyServiceSettings)
    return {name: value for name in _LIMIT_SETTINGS if (value := getattr(settings, name)) is not None}


def inherit_replaced_usage(old_directory: Path | None, node_directory: Path) -> None:
    """Import a replaced key node's counts. Unless `old_directory` has them, the new node waits for them."""
    Disk().replace_file(node_directory / IMPORT_MARKER_FILE_NAME, b"")
    with contextlib.suppress(InputError, CorruptionError):
        if old_directory and all(path_exists(path.parent) for path in _list_quota_paths([old_directory])):
            import_usage([old_directory], [node_directory])


def inherit_peer_usage(cluster: ClusterDirectory, node_directory: Path, added_nodes: Collection[str]) -> None:
    """Give an added key node the highest counts and lowest limits of the others, which it may replace.

    Unless all of those are on this host, the new node waits for an import.
    """
    Disk().replace_file(node_directory / IMPORT_MARKER_FILE_NAME, b"")
    local_nodes = {process.node for process in cluster.list_local_processes()}
    directories = _list_key_node_directories(cluster, cluster.read_topology())
    sources = [path for path in directories if path.name not in added_nodes]
    if all(path.name in local_nodes and not path_exists(path / IMPORT_MARKER_FILE_NAME) for path in sources):
        with contextlib.suppress(InputError, CorruptionError):
            for source in sources:
                _import_counts(read_node_usage([source]), [node_directory])
            _finish_import(sources, [node_directory], _LIMIT_SETTINGS)


def inherit_usage(previous_run: ClusterDirectory, cluster: ClusterDirectory, plan: ClusterPlan) -> None:
    """Import the previous run's counts. The new key nodes wait if those are elsewhere, or lack a new key."""
    previous_topology = previous_run.read_topology()
    sources = _list_key_node_directories(previous_run, previous_topology)
    targets = _list_key_node_directories(cluster, plan.topology)
    names = previous_topology.get_process_names(ProcessRole.KEY_SERVICE)
    is_local = sources and all(previous_run.is_local(previous_topology.processes[name]) for name in names)
    if is_local and all(
        read_key_node_config(path).tag_key or not has_other_tag_key(path, sources) for path in targets
    ):
        previous = previous_run.read_config().plan.settings.get("key_service", {})
        current = plan.settings.get("key_service", {})
        # A limit that was changed for this run stays.
        limit_names = [name for name in _LIMIT_SETTINGS if current.get(name) in (None, previous.get(name))]
        import_usage(sources, targets, limit_names)
    else:
        require_usage_import(cluster, plan.topology)


def require_usage_import(cluster: ClusterDirectory, topology: Topology) -> None:
    """Keep the key nodes from starting until `import_usage` has run."""
    for directory in _list_key_node_directories(cluster, topology):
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
