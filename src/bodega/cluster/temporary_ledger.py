"""Runs a stopped cluster's registries during one command, since only a serving ledger is read or changed.

No gateway starts, so no member reaches them.
"""

import asyncio
import contextlib
import logging
import os
import socket
import time
from collections.abc import Iterator

from bodega.cluster.audit.rollback import list_rolled_back_groups, read_stored_log
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.initial_snapshot import SNAPSHOT_INDEX
from bodega.cluster.operations.recovery import ignore_stopped_witnesses
from bodega.cluster.run_records import RecordFile, read_records
from bodega.cluster.start_lock import StartLockError, hold_start_lock
from bodega.ledger.suspensions import get_suspension_path
from bodega.migrations.cluster.conversion import check_local_data
from bodega.node import layout, supervisor
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.tls import split_address

logger = logging.getLogger(__name__)

ELECTION_TIMEOUT_SECONDS = 20.0  # From the moment at which every started registry answers.
_START_TIMEOUT_SECONDS = 120.0


@contextlib.contextmanager
def run_ledger_if_stopped(cluster: ClusterDirectory) -> Iterator[str]:
    """Yield why the ledger cannot serve, as a predicate of "the ledger", or "" if it may.

    Nothing is started unless the cluster is on this host, and none of its processes runs.
    """
    cluster.check_no_audit()
    with contextlib.ExitStack() as cleanup:
        try:
            problem = _start_registries(cluster, cleanup)
        except StartLockError:
            raise
        except (OSError, BodegaError) as error:
            problem = f"cannot be started ({error})"
        if problem:
            cleanup.close()
        yield problem


def has_never_started(cluster: ClusterDirectory) -> bool:
    """Tell whether the cluster is on this host, no voter of its ledger has run, and no copy of it runs."""
    topology = cluster.read_topology()

    def has_initial_log(name: str) -> bool:
        directory = cluster.get_node_directory(topology.processes[name].node)
        if path_exists(layout.get_pid_path(directory, name)):  # It saves reading a long log.
            return False
        log = read_stored_log(layout.get_group_directory(directory, name, LEDGER_GROUP))
        return log is not None and log[0].position == (1, SNAPSHOT_INDEX)

    with contextlib.suppress(OSError):
        return (
            cluster.is_idle(topology)
            and all(map(has_initial_log, topology.replicas[LEDGER_GROUP]))
            and not asyncio.run(_is_any_process_responding(cluster))
        )
    return False


async def _is_any_process_responding(cluster: ClusterDirectory) -> bool:
    """A process of another run at the same address fails the authentication, so it does not count."""
    async with cluster.connect_as_operator() as router:
        await (poll := StatusPoll()).ask_processes(router, router.topology.processes, CALL_TIMEOUT_SECONDS)
    return bool(poll.statuses)


def write_seal_markers(cluster: ClusterDirectory) -> None:
    """Give each node the claims that the directory has. The ledger commits them before it serves."""
    run_id = cluster.read_config().plan.manifest.run_id
    for claim in read_records(cluster, RecordFile.SUCCESSORS):
        for node_directory in cluster.list_node_directories():
            try:
                get_suspension_path(node_directory, run_id, claim).touch(0o600)
                Disk().sync_directory(node_directory)
            except OSError as error:
                logger.warning("cannot record in %s that the run is replaced: %s", node_directory, error)


def reserve_address(address: str) -> socket.socket:
    host, port = split_address(address)
    try:
        return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        raise InputError(
            f"cannot listen on {address}: {error.strerror}; first stop any other copy of this directory, "
            "or the earlier or later run that has this address"
        ) from error


def _list_registries(cluster: ClusterDirectory) -> list[ProcessInfo]:
    """Omit those whose directory is the mount point of an unmounted volume."""
    directories = cluster.list_node_directories()
    return [
        process
        for process in cluster.list_local_processes()
        if process.role == ProcessRole.REGISTRY and cluster.get_node_directory(process.node) in directories
    ]


def _start_registries(cluster: ClusterDirectory, cleanup: contextlib.ExitStack) -> str:
    if not (registries := _list_registries(cluster)) or not _lock_stopped_cluster(cluster, cleanup):
        return ""
    check_local_data(cluster)
    if LEDGER_GROUP in list_rolled_back_groups(cluster):
        return "was rolled back"
    for process in cluster.list_local_processes():
        reserve_address(process.address).close()
    write_seal_markers(cluster)
    # If this command is killed, the registries exit at the pipe's EOF.
    read_descriptor, write_descriptor = os.pipe()
    cleanup.callback(os.close, read_descriptor)
    cleanup.callback(os.close, write_descriptor)
    pids: dict[str, int] = {}
    cleanup.callback(lambda: supervisor.terminate_pids(pids.values()))
    errors = []
    for process in registries:
        try:
            pids[process.name] = cluster.get_local_process(process).spawn(
                inherited_descriptors=[read_descriptor], extra_arguments=["", str(read_descriptor)]
            )
        except OSError as error:  # A majority may start without it.
            errors.append(str(error))
    if asyncio.run(_wait_for_leaders(cluster, pids, errors)):
        return ""
    cause = errors[0] if errors else f"it elects no leader; see {cluster.nodes_path}/*/logs"
    return f"cannot be started ({cause})"


def _lock_stopped_cluster(cluster: ClusterDirectory, cleanup: contextlib.ExitStack) -> bool:
    """Return False if the cluster runs. Wait while its registries may run only for another command."""
    deadline = time.monotonic() + _START_TIMEOUT_SECONDS
    while not any(
        process.role != ProcessRole.REGISTRY and cluster.get_local_process(process).read_pid()
        for process in cluster.list_local_processes()
    ):
        with contextlib.ExitStack() as lock:
            try:
                lock.enter_context(hold_start_lock(cluster, is_exclusive=True))
            except StartLockError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(supervisor.POLL_SECONDS)
                continue
            if is_idle := cluster.is_idle(cluster.read_topology()):
                cleanup.enter_context(lock.pop_all())
            return is_idle
    return False


async def _wait_for_leaders(cluster: ClusterDirectory, pids: dict[str, int], errors: list[str]) -> bool:
    """Return whether the ledger has a leader. Move each process that exits from `pids` to `errors`."""
    loop, has_leader = asyncio.get_running_loop(), False
    deadline, registries = (
        loop.time() + _START_TIMEOUT_SECONDS,
        {p.name: p for p in _list_registries(cluster)},
    )
    override = asyncio.create_task(ignore_stopped_witnesses(cluster, [ProcessRole.REGISTRY]))
    try:
        async with cluster.connect_as_operator() as router:
            while pids and loop.time() < deadline:
                for name, pid in list(pids.items()):
                    if (exit_code := supervisor.poll_exit_code(pid)) is not None:
                        errors.append(
                            str(cluster.get_local_process(registries[name]).describe_exit(exit_code))
                        )
                        del pids[name]
                poll = await poll_cluster(router)
                has_leader = poll.find_leader(LEDGER_GROUP) is not None
                rolled_back_groups = {group for group, _ in poll.list_rolled_back_replicas()}
                if poll.statuses.keys() >= pids.keys() and all(
                    poll.find_leader(group)
                    or group in rolled_back_groups
                    or poll.is_group_empty(group, voters)
                    for group, voters in router.topology.replicas.items()
                ):
                    break
                if poll.statuses.keys() >= pids.keys():
                    deadline = min(deadline, loop.time() + ELECTION_TIMEOUT_SECONDS)
                await asyncio.sleep(supervisor.POLL_SECONDS)
    finally:
        await cancel_tasks([override])
    return has_leader
