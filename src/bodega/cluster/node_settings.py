"""Gives a new node the `[settings.*]` of its predecessor or its peers, which the operator may have edited."""

import asyncio
import contextlib
import logging
from collections.abc import Container, Iterable
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.machines import Machine
from bodega.node import layout
from bodega.protocol.config import NodeConfig, remove_retired_settings
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.process_messages import GetNodeSettings
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

Settings: TypeAlias = dict[str, dict[str, Any]]

# A timeout loses the node's edits. A process that is down or unreachable fails sooner, at the connection.
_READ_TIMEOUT_SECONDS = 20.0


class NodeSettings(msgspec.Struct, frozen=True):
    roles: frozenset[ProcessRole]
    files: dict[str, Settings]  # By file name.


async def collect_node_settings(
    cluster: ClusterDirectory, earlier: dict[str, NodeSettings] | None = None
) -> dict[str, NodeSettings]:
    """Return them by node. `earlier` stands in for the files that cannot be read now."""
    processes, current = cluster.read_topology().processes.values(), _read_local_settings(cluster)
    if not all(map(cluster.is_local, processes)):
        async with cluster.connect_as_operator() as router:
            current = await fetch_node_settings(cluster, router, router.topology.processes)
    result = merge_node_settings(earlier or {}, current)
    if unknown := sorted({p.node for p in processes if not cluster.is_local(p)} - result.keys()):
        logger.warning(
            "cannot read the settings of %s; an edit that only such a node has is not inherited",
            ", ".join(unknown),
        )
    return result


async def fetch_node_settings(
    cluster: ClusterDirectory, router: Router, process_names: Container[str]
) -> dict[str, NodeSettings]:
    """Read the nodes on this host, and ask those of `process_names` that run on other machines."""
    processes = router.topology.processes.values()
    remote_processes = [p for p in processes if p.name in process_names and not cluster.is_local(p)]
    return merge_node_settings(
        _read_local_settings(cluster), await ask_node_settings(router, remote_processes)
    )


async def ask_node_settings(
    router: Router, asked_processes: Iterable[ProcessInfo]
) -> dict[str, NodeSettings]:
    processes, result = router.topology.processes.values(), dict[str, NodeSettings]()

    async def ask_process(process: ProcessInfo) -> None:
        with contextlib.suppress(BodegaError):
            settings = await router.call_process(process.name, GetNodeSettings(), _READ_TIMEOUT_SECONDS)
            roles = frozenset(p.role for p in processes if p.node == process.node)
            is_gateway = process.role == ProcessRole.GATEWAY
            file_name = layout.GATEWAY_CONFIG_FILE_NAME if is_gateway else layout.CONFIG_FILE_NAME
            result.setdefault(process.node, NodeSettings(roles, {})).files[file_name] = settings

    await asyncio.gather(*map(ask_process, asked_processes))
    return result


def merge_node_settings(
    earlier: dict[str, NodeSettings], later: dict[str, NodeSettings]
) -> dict[str, NodeSettings]:
    """Take each file from `later` if it has that file."""
    return earlier | {
        name: replace(node, files=earlier.get(name, node).files | node.files) for name, node in later.items()
    }


def _read_local_settings(cluster: ClusterDirectory) -> dict[str, NodeSettings]:
    """The directory of a node on another host is an outdated copy, and is omitted."""
    processes, result = cluster.list_local_processes(), {}
    for node in sorted({process.node for process in processes}):
        files = {}
        with contextlib.suppress(OSError):  # A lost or damaged file is a reason to replace or restore a node.
            for path in layout.list_config_paths(cluster.get_node_directory(node)):
                with contextlib.suppress(InputError):
                    files[path.name] = read_config_file(path, NodeConfig).settings
        if files:
            result[node] = NodeSettings(frozenset(p.role for p in processes if p.node == node), files)
    return result


def inherit_node_settings(
    cluster: ClusterDirectory,
    machines: Iterable[Machine],
    nodes: dict[str, NodeSettings],
    overrides: Settings,
) -> None:
    """Give each machine the settings of the node with its name, or else of all `nodes` with its roles."""
    for machine in machines:
        peers = [node for node in nodes.values() if node.roles == set(machine.roles)]
        namesakes = [nodes[machine.name]] if machine.name in nodes else []
        sources = _group_by_file(peers) | _group_by_file(namesakes)
        _write_settings(cluster.get_node_directory(machine.name), sources, overrides)


def _write_settings(directory: Path, sources: dict[str, list[Settings]], overrides: Settings) -> None:
    """Where the `sources` of a file disagree, `directory` keeps its own value."""
    for path in layout.list_config_paths(directory):
        if path.name not in sources:
            continue
        config, settings = read_config_file(path, NodeConfig), Settings()
        for section, name in sorted({key for source in sources[path.name] for key in _list_keys(source)}):
            first, *others = (source.get(section, {}).get(name) for source in sources[path.name])
            value = first if all(x == first for x in others) else config.settings.get(section, {}).get(name)
            if value is not None:
                settings.setdefault(section, {})[name] = value
        for section in overrides.keys() & config.settings.keys():
            settings.setdefault(section, {}).update(overrides[section])
        if settings != config.settings:
            write_config_file(path, replace(config, settings=settings))


def _list_keys(settings: Settings) -> list[tuple[str, str]]:
    return [(section, name) for section, values in settings.items() for name in values]


def _group_by_file(nodes: list[NodeSettings]) -> dict[str, list[Settings]]:
    result: dict[str, list[Settings]] = {}
    for node in nodes:
        for name, settings in node.files.items():
            result.setdefault(name, []).append(remove_retired_settings(settings))
    return result
