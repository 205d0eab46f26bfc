"""nodes/: which node directories are on this host, and which of their processes run."""

import contextlib
import fcntl
import os
import socket
from pathlib import Path

from bodega.cluster.files.cluster_file import ClusterFile
from bodega.node import layout
from bodega.node.supervisor import LocalProcess
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo, Topology, is_loopback_host
from bodega.runtime.paths import is_directory, match_paths, path_exists
from bodega.transport.tls import split_address


def _is_unused_loopback_address(address: str) -> bool:
    host, port = split_address(address)
    if is_loopback_host(host):
        try:
            socket.create_connection((host, port), CALL_TIMEOUT_SECONDS).close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
    return False


class LocalNodes(ClusterFile):
    @property
    def nodes_path(self) -> Path:
        return self.path / "nodes"

    def get_node_directory(self, node: str) -> Path:
        return self.nodes_path / node

    def is_local(self, process: ProcessInfo) -> bool:
        """Tell whether `process` runs on this host, out of this directory."""
        host, _ = split_address(process.address)
        return is_loopback_host(host) and is_directory(self.get_node_directory(process.node))

    def get_local_process(self, process: ProcessInfo) -> LocalProcess:
        return LocalProcess(self.get_node_directory(process.node), process.name)

    def is_stopped(self) -> bool:
        """Tell whether the whole cluster is on this host, and none of its processes runs."""
        processes = self.read_topology().processes.values()
        return all(self.is_local(p) and self.get_local_process(p).read_pid() is None for p in processes)

    def is_stopped_or_lost(self) -> bool:
        """Like `is_stopped`, but some node directories may be missing.

        Such a node may have been moved and run from another path, so its ports must refuse connections.
        """
        topology = self.read_topology()
        return self.is_idle(topology) and all(
            self.is_local(p) or _is_unused_loopback_address(p.address) for p in topology.processes.values()
        )

    def is_idle(self, topology: Topology) -> bool:
        """Tell whether the cluster is on this host, but nothing runs from this directory.

        Any registry that answers then belongs to another copy, which has the same ports and certificates.
        """
        processes = list(filter(self.is_local, topology.processes.values()))
        return bool(processes) and not any(self.get_local_process(p).read_pid() for p in processes)

    def list_audit_directories(self) -> list[Path]:
        """One node's failed data disk must not fail every command, and no audit runs on it."""
        paths = []
        for node_directory in match_paths(self.nodes_path, "*"):
            pattern = layout.get_audit_directory(node_directory, "*")
            with contextlib.suppress(OSError):
                paths += match_paths(pattern.parent, pattern.name)
        return paths

    def is_audit_running(self) -> bool:
        """Tell whether another command runs the processes on a temporary copy of their state."""
        if not self.list_audit_directories():
            return False
        descriptor = os.open(self.nodes_path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)  # The start lock.
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
        return False

    def check_no_audit(self) -> None:
        if self.is_audit_running():
            raise RequestRefusedError(
                f"`bodega audit` is checking the stopped cluster in {self.path}; wait until it ends"
            )

    def check_started(self) -> None:
        """Fail at once where a call to the ledger could only time out, or would reach an audit's copy."""
        self.check_no_audit()
        if self.is_stopped():
            raise RequestRefusedError(f"the cluster is not running; run `bodega up {self.path} --detach`")

    def list_local_processes(self) -> list[ProcessInfo]:
        return [process for process in self.read_topology().processes.values() if self.is_local(process)]

    def list_node_directories(self) -> list[Path]:
        """Return every node directory that is present, whether or not its node is local or a member."""
        self._check_initialized()
        directories = sorted(match_paths(self.nodes_path, "*"))
        return [directory for directory in directories if path_exists(layout.get_config_path(directory))]
