"""Runs the local nodes of a cluster directory as detached processes."""

import asyncio
import logging
from collections.abc import Collection, Mapping

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.revocation import deliver_revocations
from bodega.cluster.status import fetch_status
from bodega.cluster.upgrade import add_gateways, configure_gateways, needs_gateways
from bodega.node import supervisor
from bodega.protocol.errors import InputError, OutcomeUnknownError

logger = logging.getLogger(__name__)

SERVING_TIMEOUT_SECONDS = 120.0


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
) -> None:
    """Wait until the cluster serves and `process_names`, by default all that run here, have caught up."""
    deadline = asyncio.get_running_loop().time() + timeout_seconds
    while True:
        status = await fetch_status(cluster)
        awaited = [
            process
            for process in status.processes
            if (process.pid is not None if process_names is None else process.name in process_names)
        ]
        if status.is_serving and all(process.is_ready for process in awaited):
            return
        if asyncio.get_running_loop().time() > deadline:
            details = "".join(f"\n- {problem.description}" for problem in status.problems)
            raise OutcomeUnknownError(f"the cluster does not serve after {timeout_seconds:g} s:{details}")
        await asyncio.sleep(supervisor.POLL_SECONDS)


async def launch_cluster(
    cluster: ClusterDirectory,
    timeout_seconds: float = SERVING_TIMEOUT_SECONDS,
    nodes: Collection[str] | None = None,
    cpus: Collection[int] | None = None,
) -> dict[str, int]:
    """Start what is not running and wait until it serves. If a process exits, stop the others started.

    Return the started pids by process name.
    """
    configure_gateways(cluster)  # After an interrupted upgrade, their processes could not start.
    processes = {
        process.name: cluster.get_local_process(process) for process in cluster.list_local_processes()
    }
    pids = start_cluster(cluster, cpus=cpus, nodes=nodes)
    serving = asyncio.ensure_future(wait_until_serving(cluster, timeout_seconds, list(pids)))
    try:
        while not serving.done():
            await asyncio.wait([serving], timeout=supervisor.POLL_SECONDS)
            for name, pid in list(pids.items()):
                if (exit_code := supervisor.poll_exit_code(pid)) is not None:
                    del pids[name]
                    if processes[name].read_pid() is None:  # Otherwise another command started it too.
                        supervisor.terminate_pids(pids.values())
                        raise processes[name].describe_exit(exit_code)
        serving.result()
    finally:
        serving.cancel()
    await deliver_revocations(cluster)
    if needs_gateways(cluster):
        await add_gateways(cluster)
        pids |= await launch_cluster(cluster, timeout_seconds, nodes, cpus)
    return pids


async def supervise_cluster(cluster: ClusterDirectory) -> None:
    """Keep the local nodes running until SIGTERM or SIGINT."""

    async def announce_serving() -> None:
        while True:
            try:
                await wait_until_serving(cluster, process_names=[process.name for process in processes])
                await deliver_revocations(cluster)
            except OutcomeUnknownError as error:
                logger.warning("%s", error)
            else:
                logger.info("the cluster serves; press Ctrl-C to stop it")
                return

    if needs_gateways(cluster):
        await launch_cluster(cluster)
    processes = cluster.list_local_processes()
    directories = dict.fromkeys(cluster.get_node_directory(process.node) for process in processes)
    announcement = asyncio.ensure_future(announce_serving())
    try:
        await supervisor.Supervisor(directories).run()
    finally:
        announcement.cancel()
    supervisor.terminate_node_processes(cluster.list_node_directories())  # Nodes that were added meanwhile.
