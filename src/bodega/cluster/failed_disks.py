"""Finds the local processes whose data disk has failed, so that the others start without them."""

import asyncio
import concurrent.futures
import errno
import os
import threading
from collections.abc import Collection
from pathlib import Path

from bodega.cluster.directory import ClusterDirectory
from bodega.node.layout import get_data_directory
from bodega.protocol.topology import ProcessInfo, ProcessRole, is_loopback_host
from bodega.runtime.disk import Disk
from bodega.transport.tls import split_address

_PROBE_TIMEOUT_SECONDS = 10.0


async def find_disk_error(cluster: ClusterDirectory, process: ProcessInfo) -> OSError | None:
    """Return None for a disk that hangs. Only the directories of a process that has exited are synced.

    A failed sync ends a process at its start, and a thread in a hung one could delay this command's exit.
    """
    directory = get_data_directory(cluster.get_node_directory(process.node), process.name)
    should_sync = cluster.get_local_process(process).read_pid() is None
    result = concurrent.futures.Future[OSError | None]()
    result.set_running_or_notify_cancel()

    def probe_directories() -> None:
        result.set_result(
            _probe_directory(directory.parent, should_sync) or _probe_directory(directory, should_sync)
        )

    threading.Thread(target=probe_directories, daemon=True).start()  # An executor's threads are joined.
    try:
        return await asyncio.wait_for(asyncio.wrap_future(result), _PROBE_TIMEOUT_SECONDS)
    except TimeoutError:
        return None


def can_serve_without(cluster: ClusterDirectory, failed_names: Collection[str]) -> bool:
    """Tell whether the other processes include a majority of each group, and one of each role."""
    topology = cluster.read_topology()
    processes = topology.processes.values()
    remaining_roles = {process.role for process in processes if process.name not in failed_names}
    return all(process.role in remaining_roles for process in processes) and all(
        2 * sum(name in failed_names for name in voters) < len(voters)
        for voters in topology.replicas.values()
    )


def find_lost_processes(cluster: ClusterDirectory, responding_names: Collection[str]) -> set[str]:
    """A process in `responding_names` is not lost, since it runs from a node directory that was moved."""
    processes = cluster.read_topology().processes.values()
    return {p.name for p in processes if p.name not in responding_names and _is_lost(cluster, p)}


def find_lost_roles(cluster: ClusterDirectory) -> set[ProcessRole]:
    processes = cluster.read_topology().processes.values()
    return {p.role for p in processes} - {p.role for p in processes if not _is_lost(cluster, p)}


def _is_lost(cluster: ClusterDirectory, process: ProcessInfo) -> bool:
    """A process with a loopback address and no node directory cannot be started."""
    return is_loopback_host(split_address(process.address)[0]) and not cluster.is_local(process)


def _probe_directory(path: Path, should_sync: bool) -> OSError | None:
    """Write nothing: that would fail on a full disk, and block on a frozen one."""
    try:
        path.stat()
        if should_sync:
            Disk().sync_directory(path)
    except FileNotFoundError:  # The process creates it.
        return None
    except OSError as error:
        return OSError(error.errno, error.strerror, str(path))
    return None if os.access(path, os.W_OK) else OSError(errno.EROFS, "Not writable", str(path))
