"""The temporary copy of a stopped cluster's state, on which its audit runs.

Registries that start elect leaders and append entries, which forks a backup from its run. Stores are copied
too, since they delete the blobs that the copy's ledger releases.
"""

import asyncio
import errno
import os
import secrets
import shutil
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.node import layout
from bodega.node.topology_changes import DATA_ROLES
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role
from bodega.runtime.disk import Disk
from bodega.runtime.paths import is_directory, path_exists
from bodega.transport.certificates import issue_identity

_RESERVED_BYTES = 256 * 2**20  # Per file system, for what the processes write during the audit.
_SPACE_ADVICE = "Nothing was changed. Free some space, or audit a copy of the directory on a larger disk."


class AuditCopy(ClusterDirectory):
    """Keeps cluster.toml in memory: the original ledger lacks any topology that the copy's commits."""

    def __init__(self, cluster: ClusterDirectory) -> None:
        super().__init__(cluster.path)
        self.copy_id = secrets.token_hex(8)  # A reused path would have an earlier audit's high-water marks.
        # The copy's processes answer no operator with another name.
        operator = Peer(Role.OPERATOR, layout.get_audit_directory(self.path, self.copy_id).name)
        config = cluster.read_config()
        self._config = replace(config, operator_tls=issue_identity(config.authority, operator))

    def _read_stored_config(self) -> ClusterConfig:
        return self._config

    def write_config(self, config: ClusterConfig) -> None:
        self._config = config

    def is_audit_running(self) -> bool:
        return False  # The caller is that audit.

    async def copy_state(self) -> list[str]:
        """Return a finding for each unreadable path. Raise InputError if a disk lacks the space."""
        errors: list[OSError] = []
        destinations = self._plan_copy(errors)
        findings = [f"cannot copy {error.filename}: {error.strerror}" for error in errors]
        for source, destination in destinations.items():
            await asyncio.sleep(0)  # A signal cancels the task here.
            try:
                destination.parent.mkdir(parents=True, exist_ok=True)
                if is_directory(source):
                    destination.mkdir(exist_ok=True)
                else:
                    shutil.copyfile(source, destination)
            except OSError as error:
                if error.errno in (errno.ENOSPC, errno.EDQUOT):
                    raise InputError(
                        f"cannot write the temporary copy of {source}: {error.strerror}. {_SPACE_ADVICE}"
                    ) from error
                findings.append(f"cannot copy {source}: {error.strerror}")
        return findings

    def _plan_copy(self, errors: list[OSError]) -> dict[Path, Path]:
        """Create each node's copy directory, and return the destination of each file and directory."""
        destinations = {}
        byte_counts = Counter[int]()  # By device.
        for process in self.list_local_processes():
            if process.role not in DATA_ROLES:
                continue
            node_directory = self.get_node_directory(process.node)
            copy_directory = layout.get_audit_directory(node_directory, self.copy_id)
            for directory in (copy_directory.parent, copy_directory):
                directory.mkdir(mode=0o700, exist_ok=True)
            device = copy_directory.stat().st_dev
            for path in _list_state_paths(node_directory, process.name, errors):
                try:
                    byte_counts[device] += path.stat().st_size
                    destinations[path] = copy_directory / path.relative_to(node_directory)
                except OSError as error:
                    errors.append(error)
        for directory in self.list_audit_directories():
            required_bytes = byte_counts[directory.stat().st_dev] + _RESERVED_BYTES
            if (free_bytes := Disk().get_free_bytes(directory)) < required_bytes:
                raise InputError(
                    f"the audit of a stopped cluster needs {required_bytes // 2**20:,} MiB for a temporary "
                    f"copy, but {directory.parent} has {free_bytes // 2**20:,} MiB free. {_SPACE_ADVICE}"
                )
        return destinations


def _list_state_paths(node_directory: Path, process_name: str, errors: list[OSError]) -> list[Path]:
    control_path = layout.get_control_path(node_directory, process_name)
    paths = [control_path] if path_exists(control_path) else []
    if os.path.lexists(data_directory := layout.get_data_directory(node_directory, process_name)):
        for parent, directories, files in os.walk(data_directory, onerror=errors.append, followlinks=True):
            paths += [Path(parent, name) for name in directories + files]
    return paths


def delete_audit_copies(cluster: ClusterDirectory) -> None:
    """The caller must hold the start lock."""
    for directory in cluster.list_audit_directories():
        shutil.rmtree(directory, ignore_errors=True)
