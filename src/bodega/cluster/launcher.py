"""Runs the local nodes of a cluster directory as detached processes."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping

from bodega.cluster.access.roster_exchange import exchange_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import deliver_initial_quotas
from bodega.cluster.failed_disks import (
    can_serve_without,
    find_disk_error,
    find_lost_processes,
    find_lost_roles,
)
from bodega.cluster.health.status import Observation, iter_observations
from bodega.cluster.operations.recovery import reconcile_topology
from bodega.cluster.start_lock import hold_start_lock
from bodega.migrations.cluster.gateways import add_gateways, configure_gateways, needs_gateways
from bodega.node import supervisor
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import ConflictError, InputError, OutcomeUnknownError, RetryableError
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.runtime.tasks import cancel_tasks

logger = logging.getLogger(__name__)

SERVING_TIMEOUT_SECONDS = 120.0
_WARNING_INTERVAL_SECONDS = 5.0


def start_process(
    cluster: ClusterDirectory,
    process_name: str,
    environment: Mapping[str, str] | None = None,
    cpus: Collection[int] | None = None,
) -> int:
    """Start one process as a child of this one, with `environment` added; return its pid."""
    process = cluster.read_topology().processes.get(process_name)
    if process is None or not cluster.is_local(process):
        raise InputError(f"the cluster in {cluster.path} has no local process {process_name!r}")
    return cluster.get_local_process(process).spawn(environment, cpus)


def start_cluster(
    cluster: ClusterDirectory,
    environment: Mapping[str, str] | None = None,
    cpus: Collection[int] | None = None,
    nodes: Collection[str] | None = None,
) -> dict[str, int]:
    """Start every local process, or those of `nodes`, that is not running. Return their pids by name."""
    processes = cluster.list_local_processes()
    stopped = [process for process in processes if cluster.get_local_process(process).read_pid() is None]
    return {
        process.name: cluster.get_local_process(process).spawn(environment, cpus)
        for process in stopped
        if nodes is None or process.node in nodes
    }


def stop_cluster(cluster: ClusterDirectory) -> None:
    supervisor.stop_nodes(cluster.list_node_directories())


async def wait_until_serving(
    cluster: ClusterDirectory,
    timeout_seconds: float = SERVING_TIMEOUT_SECONDS,
    process_names: Collection[str] | None = None,
    is_serving: Callable[[Observation], bool] = lambda observation: observation.status.is_serving,
) -> None:
    """Wait until the cluster serves and `process_names`, by default all that run here, have caught up.

    A process whose disk has failed or is full is not awaited. A full key service is ready, but cannot tag.
    """
    failed_names: set[str] = set()
    deadline = asyncio.get_running_loop().time() + timeout_seconds
    async with contextlib.aclosing(iter_observations(cluster)) as observations:
        async for observation in observations:
            status = observation.status
            if observation.is_topology_lost:
                with contextlib.suppress(ConflictError, RetryableError):
                    async with cluster.connect_as_operator() as router:
                        await reconcile_topology(router)
            _check_no_rollback(cluster, observation)
            unready_names = {
                process.name
                for process in status.processes
                if (process.pid is not None if process_names is None else process.name in process_names)
                and (
                    not process.is_ready
                    or (
                        process.role == ProcessRole.KEY_SERVICE
                        and _has_full_disk(observation.poll, process.name)
                    )
                )
            }
            if unprobed_names := unready_names - failed_names:
                failed_names |= await _find_failed_processes(cluster, unprobed_names, observation.poll)
            if is_serving(observation) and unready_names <= failed_names:
                if not unready_names:
                    return
                lost_names = find_lost_processes(cluster, observation.poll.statuses.keys())
                if can_serve_without(cluster, unready_names | lost_names):
                    return
            if asyncio.get_running_loop().time() > deadline:
                details = "".join(f"\n- {problem.description}" for problem in status.problems)
                raise OutcomeUnknownError(f"the cluster does not serve after {timeout_seconds:g} s:{details}")
            await asyncio.sleep(supervisor.POLL_SECONDS)


def _has_full_disk(poll: StatusPoll, process_name: str) -> bool:
    return bool((status := poll.statuses.get(process_name)) and status.metrics.get("is_disk_full"))


async def _find_failed_processes(
    cluster: ClusterDirectory, names: Collection[str], poll: StatusPoll
) -> set[str]:
    """Return those of `names` whose local disk has failed or is full, and warn of each."""
    processes = [process for process in cluster.list_local_processes() if process.name in names]
    errors = await asyncio.gather(*(find_disk_error(cluster, process) for process in processes))
    failures = {}
    for process, error in zip(processes, errors, strict=True):
        if error:
            failures[process.name] = f"has failed: {error}"
        elif _has_full_disk(poll, process.name):
            failures[process.name] = "is full"
    for name, description in failures.items():
        logger.warning("not waiting for %s, whose disk %s", name, description)
    return set(failures)


def _check_no_rollback(cluster: ClusterDirectory, observation: Observation) -> None:
    """Once every registry answers, waiting cannot bring a newer log."""
    poll, names = observation.poll, cluster.read_topology().get_process_names(ProcessRole.REGISTRY)
    if (replicas := poll.list_rolled_back_replicas()) and poll.statuses.keys() >= set(names):
        groups = ", ".join(dict.fromkeys(group for group, _ in replicas))
        raise OutcomeUnknownError(
            f"the disks of {groups} were rolled back, so the processes run but do not serve. Put the newer "
            "data back, or lose the updates since the restored copy with `bodega node force-recovery "
            f"{cluster.path} --accept-data-loss`; then run `bodega up` again"
        )


async def launch_processes(
    cluster: ClusterDirectory,
    processes: Iterable[ProcessInfo],
    wait_until_ready: Callable[[list[str]], Awaitable[None]],
    spawn_process: Callable[[supervisor.LocalProcess], int],
) -> dict[str, int]:
    """Start those of `processes` that are not running, and call `wait_until_ready` with their names.

    If one exits although its disk works, stop the others started. Return the started pids by process name.
    """
    processes_by_name = {process.name: process for process in processes}
    local_processes = {name: cluster.get_local_process(p) for name, p in processes_by_name.items()}
    exited_names: set[str] = set()
    pids = {name: spawn_process(local) for name, local in local_processes.items() if not local.read_pid()}
    readiness = asyncio.ensure_future(wait_until_ready(list(pids)))
    try:
        while not readiness.done():
            await asyncio.wait([readiness], timeout=supervisor.POLL_SECONDS)
            for name, pid in list(pids.items()):
                if (exit_code := supervisor.poll_exit_code(pid)) is not None:
                    del pids[name]
                    if local_processes[name].read_pid():  # Another command has started it too.
                        continue
                    exited_names.add(name)
                    if not (
                        can_serve_without(cluster, exited_names)
                        and await find_disk_error(cluster, processes_by_name[name])
                    ):
                        supervisor.terminate_pids(pids.values())
                        raise local_processes[name].describe_exit(exit_code)
        readiness.result()
    finally:
        readiness.cancel()
    return pids


async def launch_cluster(
    cluster: ClusterDirectory,
    timeout_seconds: float = SERVING_TIMEOUT_SECONDS,
    nodes: Collection[str] | None = None,
    cpus: Collection[int] | None = None,
) -> dict[str, int]:
    """Start what is not running and wait until it serves, as `launch_processes` does."""
    topology = cluster.read_topology()
    known_nodes = {*topology.removed_nodes, *(process.node for process in topology.processes.values())}

    def has_readmitted_node() -> bool:
        """A restored ledger brings back the servers that were removed after its copy."""
        return any(
            p.node in known_nodes and p.name not in topology.processes for p in cluster.list_local_processes()
        )

    async def wait_for_start(names: list[str]) -> None:
        serving = asyncio.create_task(wait_until_serving(cluster, timeout_seconds, names))
        try:
            while (topology.removed_nodes or topology.retiring_processes) and not serving.done():
                if has_readmitted_node():
                    return
                await asyncio.wait([serving], timeout=supervisor.POLL_SECONDS)
            await serving
        finally:
            await cancel_tasks([serving])

    with hold_start_lock(cluster):
        configure_gateways(cluster)  # After an interrupted upgrade, their processes could not start.
        pids = await launch_processes(
            cluster,
            [process for process in cluster.list_local_processes() if nodes is None or process.node in nodes],
            wait_for_start,
            lambda process: process.spawn(cpus=cpus),
        )
    if has_readmitted_node():
        return pids | await launch_cluster(cluster, timeout_seconds, nodes, cpus)
    if (roster := cluster.read_roster()).list_revocation_ids() or roster.access.operators:
        await exchange_roster(cluster)
    await deliver_initial_quotas(cluster)
    if needs_gateways(cluster):
        await add_gateways(cluster)
        pids |= await launch_cluster(cluster, timeout_seconds, nodes, cpus)
    if nodes is None:
        await _wait_for_lost_roles(cluster, timeout_seconds)
    return pids


async def _wait_for_lost_roles(cluster: ClusterDirectory, timeout_seconds: float) -> None:
    """Their processes may run from node directories that were moved."""
    if roles := find_lost_roles(cluster):
        logger.warning("%s has no node for %s; waiting for one", cluster.nodes_path, ", ".join(sorted(roles)))
        await wait_until_serving(
            cluster,
            timeout_seconds,
            (),
            lambda observation: roles <= {p.role for p in observation.status.processes if p.is_responding},
        )


async def supervise_cluster(cluster: ClusterDirectory) -> None:
    """Keep the local nodes running until SIGTERM or SIGINT."""

    async def announce_serving() -> None:
        while True:
            try:
                await wait_until_serving(cluster, process_names=[process.name for process in processes])
                await exchange_roster(cluster)
                await deliver_initial_quotas(cluster)
                await _wait_for_lost_roles(cluster, SERVING_TIMEOUT_SECONDS)
            except OutcomeUnknownError as error:
                logger.warning("%s", error)
                await asyncio.sleep(_WARNING_INTERVAL_SECONDS)
            else:
                logger.info("the cluster serves; press Ctrl-C to stop it")
                return

    if needs_gateways(cluster):
        await launch_cluster(cluster)
    processes = cluster.list_local_processes()
    directories = dict.fromkeys(cluster.get_node_directory(process.node) for process in processes)
    with hold_start_lock(cluster):
        announcement = asyncio.ensure_future(announce_serving())
        try:
            await supervisor.Supervisor(directories, cluster.list_node_directories).run()
        finally:
            announcement.cancel()
    supervisor.terminate_node_processes(cluster.list_node_directories())  # Nodes that were added meanwhile.
