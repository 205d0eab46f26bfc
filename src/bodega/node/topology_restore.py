"""Makes every process follow a restored ledger.

Processes, members and configuration files keep the topology with the highest version that they have seen.
After a restore that can be a *lost* topology, which the ledger no longer has. The ledger then commits its own
again until its version is higher, so no holder of a topology needs to go back.
"""

import asyncio
import logging
from collections.abc import Collection

from msgspec.structs import replace

from bodega.node.status_poll import StatusPoll
from bodega.node.topology_changes import DATA_ROLES
from bodega.node.topology_discovery import adopt_newest_topology, offer_topology
from bodega.protocol.errors import BodegaError, NotLeaderError
from bodega.protocol.ledger_messages import SetTopology, WatchControlState
from bodega.protocol.process_messages import GetProcessStatus, GetTopology
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, Topology
from bodega.raft.consensus.branches import is_superseded, lacks_committed_marker, lacks_voter_change
from bodega.raft.host import ReplicaHost
from bodega.raft.messages import Branch
from bodega.raft.status import ReplicaStatus
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

logger = logging.getLogger(__name__)

_LEADERSHIP_POLL_SECONDS = 0.5
_CHECK_INTERVAL_SECONDS = 10.0
_MAX_STEP_COUNT = 1000  # Versions per attempt.


async def reconcile_topologies(router: Router, host: ReplicaHost, process_name: str) -> None:
    """While this process leads the ledger, compare every process's topology with the ledger's."""
    while True:
        await asyncio.sleep(_LEADERSHIP_POLL_SECONDS)
        if host.get_leader(LEDGER_GROUP) == process_name:
            try:
                await _compare_topologies(router, process_name)
            except BodegaError as error:
                logger.warning("cannot compare the topologies of the processes: %s", error)
            else:
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)


async def _compare_topologies(router: Router, leader: str) -> None:
    poll = StatusPoll()
    await poll.ask_processes(router, router.topology.processes, CALL_TIMEOUT_SECONDS)
    current = await fetch_ledger_topology(router, leader)
    if router.topology == current:
        offer_topology(router, poll)
    gateways = router.topology.get_process_names(ProcessRole.GATEWAY)
    holders = {  # One, if possible no gateway, for each topology that the ledger's would not replace.
        (status.topology_version, status.topology_digest): name
        for name, status in sorted(poll.statuses.items(), key=lambda item: item[0] not in gateways)
        if status.topology_version >= current.version and status.topology_digest != current.digest
    }
    for name in [*holders.values(), *poll.list_refusing_peers()]:
        topology = await router.call_process(name, GetTopology())
        if name in gateways:  # Its word adds no active process, and changes no address.
            others = {n: p for n, p in topology.processes.items() if p.role in DATA_ROLES}
            topology = replace(topology, processes=others | router.topology.processes)
        if awaited_voters := await supersede_lost_topology(router, leader, topology):
            logger.warning("the ledger lacks the topology of %s, and waits for %s", name, awaited_voters)
            # This ledger may continue an old disk. Its replicas find that out from the topology's voters.
            await adopt_newest_topology(router, poll)


async def fetch_ledger_topology(router: Router, leader: str) -> Topology:
    """Return the topology of `leader` once a quorum has confirmed its leadership."""
    control = await router.call_process(leader, WatchControlState(-1))
    if control is None:
        raise NotLeaderError(f"the ledger on {leader} has not committed its first topology yet")
    return control.topology


def is_topology_lost(topology: Topology, ledger_topology: Topology) -> bool:
    """`ledger_topology` must have been requested after `topology` was received."""
    return topology.version >= ledger_topology.version and topology != ledger_topology


async def list_awaited_voters(router: Router, leader: str, lost: Topology) -> list[str]:
    """Return the ledger's voters in `lost` that may still recover the history which `leader` lacks."""
    poll, voters = StatusPoll(), lost.replicas[LEDGER_GROUP]
    poll.add_status(leader, await router.call_process(leader, GetProcessStatus()))
    if (replica := poll.find_leader(LEDGER_GROUP)) is None:
        raise NotLeaderError(f"{leader} no longer leads the ledger")
    other_voters = [name for name in voters if name not in replica.status.voters]
    if 2 * len(other_voters) < len(voters):
        return []
    lost_router = Router(router.runtime, lost)
    try:
        await poll.ask_processes(lost_router, other_voters, CALL_TIMEOUT_SECONDS)
    finally:
        await lost_router.close()
    branch = replica.status.branch
    return [*poll.errors] + [
        name
        for name, status, _ in poll.get_replicas(LEDGER_GROUP)
        if name != leader and _may_have_other_history(status, branch)
    ]


def _may_have_other_history(status: ReplicaStatus, branch: Branch) -> bool:
    if not status.has_opened_log or status.error:
        return True
    is_ahead = lacks_committed_marker(branch, status.branch) or lacks_voter_change(branch, status.branch)
    return is_ahead and not is_superseded(status.branch, branch)


async def supersede_lost_topology(
    router: Router, leader: str, topology: Topology, ignored_voters: Collection[str] = ()
) -> list[str]:
    """If `topology` is lost, raise the ledger's version above it. Return the voters that prevent that."""
    current = await fetch_ledger_topology(router, leader)
    if not is_topology_lost(topology, current):
        return []
    voters = await list_awaited_voters(router, leader, topology)
    if awaited_voters := [name for name in voters if name not in ignored_voters]:
        return awaited_voters
    current = merge_lost_topology(current, topology)
    logger.warning("the restored topology version %d replaces version %d", current.version, topology.version)
    for version in range(current.version + 1, min(topology.version, current.version + _MAX_STEP_COUNT) + 2):
        current = replace(current, version=version)
        await router.call_process(leader, SetTopology(current))
    router.update_topology(current)
    return []


def merge_lost_topology(restored: Topology, lost: Topology) -> Topology:
    """Take the nodes that hold data from `restored`, and the other nodes and all addresses from `lost`.

    The groups may have begun to move to the voters of `lost`, so those retire instead of leaving at once.
    """
    restored_nodes, lost_nodes = _list_data_nodes(restored), _list_data_nodes(lost)
    processes = {
        name: process for name, process in restored.processes.items() if process.node in restored_nodes
    }
    # After an interrupted merge, `restored` already has the added servers' retiring registries.
    active_nodes = {p.node for name, p in processes.items() if name not in restored.retiring_processes}
    for name, process in lost.processes.items():
        if process.node in restored_nodes:
            is_active_gateway = process.role == ProcessRole.GATEWAY and process.node in active_nodes
            is_kept = name in processes or is_active_gateway
        else:
            is_kept = process.node not in lost_nodes or process.role == ProcessRole.REGISTRY
        if is_kept:
            processes[name] = process
    added_registries = [name for name, p in processes.items() if p.node in lost_nodes - restored_nodes]
    retiring_replicas = {}
    for group, voters in restored.replicas.items():
        hosts = dict.fromkeys(restored.get_group_hosts(group) + lost.get_group_hosts(group))
        if names := [name for name in hosts if name in processes and name not in voters]:
            retiring_replicas[group] = names
    known_nodes = {*restored.removed_nodes, *lost.removed_nodes, *lost_nodes}
    return replace(
        restored,
        processes=processes,
        retiring_processes=[name for name in restored.retiring_processes if name in processes]
        + added_registries,
        retiring_replicas=retiring_replicas,
        removed_nodes=sorted(known_nodes - {process.node for process in processes.values()}),
    )


def _list_data_nodes(topology: Topology) -> set[str]:
    return {process.node for process in topology.processes.values() if process.role in DATA_ROLES}
