"""Which configuration each process of a node runs with."""

from pathlib import Path

import msgspec

from bodega.node import layout
from bodega.protocol.config import NodeConfig
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import read_config_file
from bodega.runtime.paths import path_exists


def read_process_config(node_directory: Path, process_name: str | None = None) -> NodeConfig:
    """Return gateway.toml for a gateway, which never reads the node's secrets, and else node.toml.

    A gateway that was added to an existing node brings a newer topology, which then applies to both.
    """
    gateway_path = layout.get_gateway_config_path(node_directory)
    if not path_exists(gateway_path):
        return read_config_file(layout.get_config_path(node_directory), NodeConfig)
    gateway_config = read_config_file(gateway_path, NodeConfig)
    if process_name in gateway_config.topology.get_process_names(ProcessRole.GATEWAY):
        return gateway_config
    config = read_config_file(layout.get_config_path(node_directory), NodeConfig)
    if gateway_config.topology.version > config.topology.version:
        return msgspec.structs.replace(config, topology=gateway_config.topology)
    return config
