"""Finds the local processes whose data disk has failed, so that the others start without them."""

import errno
import os
from pathlib import Path

from bodega.cluster.directory import ClusterDirectory
from bodega.node.layout import get_data_directory
from bodega.runtime.disk import Disk


def find_failed_processes(cluster: ClusterDirectory) -> dict[str, OSError]:
    """Return the disk errors by process name, or none if some group has no majority without those."""
    errors = {}
    for process in cluster.list_local_processes():
        directory = get_data_directory(cluster.get_node_directory(process.node), process.name)
        if error := _probe_directory(directory.parent) or _probe_directory(directory):
            errors[process.name] = error
    groups = cluster.read_topology().replicas.values()
    return errors if all(2 * len(errors.keys() & voters) < len(voters) for voters in groups) else {}


def _probe_directory(path: Path) -> OSError | None:
    """Write nothing: that would fail on a full disk, and block on a frozen one."""
    try:
        Disk().sync_directory(path)
    except FileNotFoundError:  # The process creates it.
        return None
    except OSError as error:
        return OSError(error.errno, error.strerror, str(path))
    return None if os.access(path, os.W_OK) else OSError(errno.EROFS, "Not writable", str(path))
