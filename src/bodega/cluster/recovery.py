"""The operator's override for a group that waits on a dead replica. docs/operator-guide.md has the risk."""

import asyncio
import contextlib
from collections.abc import Collection

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.status import poll_cluster
from bodega.node.topology_changes import DATA_ROLES
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.process_messages import ForceRecovery
from bodega.transport.router import CALL_TIMEOUT_SECONDS

_RETRY_SECONDS = 0.2


async def plan_forced_recovery(
    cluster: ClusterDirectory, groups: Collection[str]
) -> list[tuple[str, ForceRecovery]]:
    """Return a request for each replica of a leaderless group that waits for a dead or damaged peer."""
    async with cluster.connect_as_operator() as router:
        poll = await poll_cluster(router, CALL_TIMEOUT_SECONDS)
    if unknown_groups := [group for group in groups if group not in router.topology.replicas]:
        raise InputError(f"the cluster has no group {unknown_groups[0]!r}")
    requests = []
    for group in groups or router.topology.replicas:
        if poll.find_leader(group) is None:
            hosts = {replica.process_name for replica in poll.get_replicas(group)}
            for replica in poll.get_replicas(group):
                status = replica.status
                if peers := [p for p in status.waiting_for if status.is_unrepairable or p not in hosts]:
                    requests.append((replica.process_name, ForceRecovery(group, peers)))
    return requests


async def force_recovery(cluster: ClusterDirectory, requests: list[tuple[str, ForceRecovery]]) -> None:
    async with cluster.connect_as_operator() as router:
        for process_name, request in requests:
            await router.call_process(process_name, request)


async def ignore_stopped_witnesses(cluster: ClusterDirectory) -> None:
    """Until cancelled, let sole voters recover although only the registries and stores run."""
    async with cluster.connect_as_operator() as router:
        topology = router.topology
        names = [process.name for process in topology.processes.values() if process.role not in DATA_ROLES]
        while True:
            for group, voters in topology.replicas.items():
                if len(voters) == 1:
                    with contextlib.suppress(BodegaError):
                        await router.call_process(voters[0], ForceRecovery(group, names))
            await asyncio.sleep(_RETRY_SECONDS)
