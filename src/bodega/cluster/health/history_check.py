"""Keeps the operator's commands from trusting a ledger that serves from an old disk."""

import contextlib
import itertools

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import poll_cluster
from bodega.node.topology_restore import fetch_ledger_topology, is_topology_lost, list_awaited_voters
from bodega.protocol.errors import BodegaError, ConflictError
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.consensus.branches import have_conflicting_commits, is_forced_branch, is_superseded
from bodega.raft.messages import Branch
from bodega.transport.router import Router


async def check_ledger_history(cluster: ClusterDirectory) -> None:
    """Raise ConflictError if a call to the ledger's leader may reach an abandoned history."""
    if cluster.is_stopped():
        return
    description = None
    # The command's own calls report an outage or a refusal. The directory may be a read-only copy.
    with contextlib.suppress(BodegaError):
        async with cluster.connect_as_operator() as router:
            description = await describe_stale_ledger(router)
    if description:
        raise ConflictError(f"{description}; see `bodega status`")


async def describe_stale_ledger(router: Router) -> str | None:
    """Return None if neither a responding replica nor the newest topology contradicts the ledger."""
    poll = await poll_cluster(router)
    for (name, status, _), other in itertools.permutations(poll.get_replicas(LEDGER_GROUP), 2):
        if status.role not in ("recovering", "stopped") and _may_be_stale(status.branch, other.status.branch):
            return f"the ledger on {name} may continue an old disk: {other.process_name} has another history"
    if leader := poll.find_leader(LEDGER_GROUP):
        name, topology = leader.process_name, router.topology
        if is_topology_lost(topology, await fetch_ledger_topology(router, name)) and (
            voters := await list_awaited_voters(router, name, topology)
        ):
            return f"the ledger on {name} may continue an old disk: it lacks the voters {', '.join(voters)}"
    return None


def _may_be_stale(branch: Branch, other: Branch) -> bool:
    if is_superseded(other, branch) or (
        is_forced_branch(branch, other) and not is_forced_branch(other, branch)
    ):
        return False
    return is_superseded(branch, other) or have_conflicting_commits(branch, other)
