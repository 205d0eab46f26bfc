"""The operator's override for a group that waits on a dead replica. docs/operator-guide.md has the risk."""

import asyncio
import contextlib
from collections.abc import Collection

from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.forks import list_readmission_targets, list_removed_peers
from bodega.cluster.health.status import poll_cluster
from bodega.node.process_config import read_process_config
from bodega.node.status_poll import StatusPoll
from bodega.node.topology_changes import DATA_ROLES, add_processes
from bodega.node.topology_restore import (
    fetch_ledger_topology,
    is_topology_lost,
    list_awaited_voters,
    supersede_lost_topology,
)
from bodega.protocol.errors import BodegaError, ConflictError, InputError, RetryableError
from bodega.protocol.process_messages import ForceRecovery, OfferTopology
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

_RETRY_SECONDS = 0.2
_ELECTION_TIMEOUT_SECONDS = 10.0


async def plan_forced_recovery(
    cluster: ClusterDirectory, groups: Collection[str]
) -> list[tuple[str, ForceRecovery]]:
    """Return a request for each replica that waits for a dead, damaged or empty peer, or a newer log."""
    cluster.check_no_audit()
    requests = []
    async with cluster.connect_as_operator() as router:
        poll = await poll_cluster(router, CALL_TIMEOUT_SECONDS)
        poll.check_no_audit()
        if unknown_groups := [group for group in groups if group not in router.topology.replicas]:
            raise InputError(f"the cluster has no group {unknown_groups[0]!r}")
        for group in groups or router.topology.replicas:
            if (leader := poll.find_leader(group)) is None:
                absent_peers = poll.list_absent_peers(group)
                for name, status, _ in poll.get_replicas(group):
                    peers = [p for p in status.waiting_for if status.is_unrepairable or p in absent_peers]
                    if group == LEDGER_GROUP and poll.statuses[name].metrics.get("awaits_run_parameters"):
                        hosts = router.topology.get_group_hosts(group)
                        peers += [host for host in hosts if host not in poll.statuses and host not in peers]
                    if peers or status.is_rolled_back:
                        requests.append((name, ForceRecovery(group, peers)))
            elif group == LEDGER_GROUP:
                name, topology = leader.process_name, router.topology
                if is_topology_lost(topology, await fetch_ledger_topology(router, name)) and (
                    peers := await list_awaited_voters(router, name, topology)
                ):
                    requests.append((name, ForceRecovery(group, peers)))
    return requests


async def force_recovery(cluster: ClusterDirectory, requests: list[tuple[str, ForceRecovery]]) -> None:
    async with cluster.connect_as_operator() as router:
        for process_name, request in requests:
            await router.call_process(process_name, replace(request, accepts_data_loss=True))
        if peers := [name for _, r in requests if r.group == LEDGER_GROUP for name in r.ignored_peers]:
            # `status` names whatever the ledger still waits for.
            with contextlib.suppress(ConflictError, RetryableError, TimeoutError):
                async with asyncio.timeout(_ELECTION_TIMEOUT_SECONDS):
                    while not await reconcile_topology(router, peers):
                        await asyncio.sleep(_RETRY_SECONDS)


async def plan_readmission(cluster: ClusterDirectory) -> list[ProcessInfo]:
    """Return the processes of the removed servers whose directories are back, if the ledger is empty.

    Only a ledger admits servers, but none can start from a copy whose servers have all been removed since.
    """
    async with cluster.connect_as_operator() as router:
        poll = await poll_cluster(router, CALL_TIMEOUT_SECONDS)
    topology = router.topology
    if not poll.is_group_empty(LEDGER_GROUP, topology.replicas[LEDGER_GROUP]):
        return []
    processes = [
        process
        for directory in cluster.list_node_directories()
        if directory.name in topology.removed_nodes
        for process in read_process_config(directory).topology.processes.values()
        if process.node == directory.name
    ]
    data_nodes = {process.node for process in processes if process.role in DATA_ROLES}
    return [process for process in processes if process.node in data_nodes]


def readmit_processes(cluster: ClusterDirectory, processes: list[ProcessInfo]) -> None:
    """`reconcile_topology` spreads this topology, and the restored ledger replaces it like any lost one."""
    topology = cluster.read_topology()
    cluster.save_topology(replace(add_processes(topology, processes), version=topology.version + 1))


async def reconcile_topology(router: Router, ignored_voters: Collection[str] = ()) -> bool:
    """Replace a lost topology that only cluster.toml may hold. Return whether the ledger has a leader."""
    poll = await poll_cluster(router)
    if (leader := poll.find_leader(LEDGER_GROUP)) is None:
        for name in list_readmission_targets(router.topology, poll):
            await router.call_process(name, OfferTopology(router.topology))
        await _ignore_removed_voters(router, poll)
    else:
        await supersede_lost_topology(router, leader.process_name, router.topology, ignored_voters)
    return leader is not None


async def _ignore_removed_voters(router: Router, poll: StatusPoll) -> None:
    """A restored voter that the lost topology has removed is refused until the ledger serves without it.

    A majority of one copy has all of its committed entries, so this needs no consent.
    """
    if removed_peers := list_removed_peers(router.topology, poll):
        replicas = poll.get_replicas(LEDGER_GROUP)
        holders = {name for name, status, _ in replicas if status.last_index}
        voters = max((replica.status for replica in replicas), key=lambda status: status.last_index).voters
        if 2 * len(holders.intersection(voters)) > len(voters):
            for name, status, _ in replicas:
                if peers := [peer for peer in status.waiting_for if peer in removed_peers]:
                    await router.call_process(name, ForceRecovery(LEDGER_GROUP, peers))


async def ignore_stopped_witnesses(cluster: ClusterDirectory, started_roles: Collection[ProcessRole]) -> None:
    """Until cancelled, let sole voters recover although the processes with other roles are stopped."""
    async with cluster.connect_as_operator() as router:
        topology = router.topology
        names = [process.name for process in topology.processes.values() if process.role not in started_roles]
        while True:
            for group, voters in topology.replicas.items():
                if len(voters) == 1:
                    with contextlib.suppress(BodegaError):
                        await router.call_process(voters[0], ForceRecovery(group, names))
            await asyncio.sleep(_RETRY_SECONDS)
