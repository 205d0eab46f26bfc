"""Where a node keeps its files."""

from pathlib import Path

from bodega.runtime.paths import path_exists

CONFIG_FILE_NAME = "node.toml"
GATEWAY_CONFIG_FILE_NAME = "gateway.toml"
CLUSTER_CONFIG_FILE_NAME = "cluster.toml"  # In the operator's directory, whose nodes/ holds local nodes.
GROUPS_DIRECTORY_NAME = "groups"  # Inside a registry's data directory.


def get_config_path(node_directory: Path) -> Path:
    return node_directory / CONFIG_FILE_NAME


def get_gateway_config_path(node_directory: Path) -> Path:
    return node_directory / GATEWAY_CONFIG_FILE_NAME


def list_config_paths(node_directory: Path) -> list[Path]:
    gateway_path = get_gateway_config_path(node_directory)
    return [get_config_path(node_directory), *([gateway_path] if path_exists(gateway_path) else [])]


def get_data_directory(node_directory: Path, process_name: str) -> Path:
    return node_directory / "data" / process_name


def get_group_directory(node_directory: Path, process_name: str, group: str) -> Path:
    return get_data_directory(node_directory, process_name) / GROUPS_DIRECTORY_NAME / group


def get_audit_directory(node_directory: Path, copy_id: str) -> Path:
    """It replaces `node_directory` in the data and control paths. `data` may be a volume of its own."""
    return node_directory / "data" / f".audit-{copy_id}"


def get_log_path(node_directory: Path, process_name: str) -> Path:
    return node_directory / "logs" / f"{process_name}.log"


def get_pid_path(node_directory: Path, process_name: str) -> Path:
    return node_directory / "run" / f"{process_name}.pid"


def get_control_path(node_directory: Path, process_name: str) -> Path:
    """The last control state that the process saw. It outlives the data, whose peers it names."""
    return node_directory / "run" / f"{process_name}.control"


def get_refusal_path(node_directory: Path, process_name: str) -> Path:
    """Why the process last refused to start. A successful start deletes the file."""
    return node_directory / "run" / f"{process_name}.refusal"
