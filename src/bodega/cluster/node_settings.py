"""Gives a new node the `[settings.*]` of its predecessor or its peers, which the operator may have edited."""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeAlias

from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.machines import Machine
from bodega.node import layout
from bodega.protocol.config import NodeConfig, remove_retired_settings
from bodega.protocol.errors import InputError
from bodega.runtime.config_file import read_config_file, write_config_file

Settings: TypeAlias = dict[str, dict[str, Any]]


def read_node_settings(cluster: ClusterDirectory, machine: Machine) -> dict[str, list[Settings]]:
    """Return, by file name, the settings of the node `machine.name`, or else of all nodes with its roles.

    Only nodes on this host count, since the directory of any other is an outdated copy.
    """
    processes = cluster.list_local_processes()
    roles = {process.node: {p.role for p in processes if p.node == process.node} for process in processes}
    peers = [node for node in roles if roles[node] == set(machine.roles)]
    return _read_files(cluster, peers) | _read_files(cluster, roles.keys() & {machine.name})


def write_node_settings(directory: Path, sources: dict[str, list[Settings]], overrides: Settings) -> None:
    """`sources` are from `read_node_settings`. Where they disagree, `directory` keeps its own value."""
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


def _read_files(cluster: ClusterDirectory, nodes: Iterable[str]) -> dict[str, list[Settings]]:
    result: dict[str, list[Settings]] = {}
    for node in nodes:
        for path in layout.list_config_paths(cluster.get_node_directory(node)):
            with contextlib.suppress(InputError):  # A lost or damaged file is a reason to replace a node.
                settings = remove_retired_settings(read_config_file(path, NodeConfig).settings)
                result.setdefault(path.name, []).append(settings)
    return result
