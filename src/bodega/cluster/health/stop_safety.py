"""Decides from one status poll whether some nodes can stop without an outage."""

from collections.abc import Collection

from bodega.node.status_poll import UPLOAD_REFUSAL_METRICS, StatusPoll
from bodega.protocol.topology import ProcessRole, Topology


def list_stop_blockers(topology: Topology, poll: StatusPoll, nodes: Collection[str]) -> list[str]:
    """Describe what would stall claims, renewals, uploads or downloads if `nodes` stopped now.

    A drained node counts as stopped. Aggregation and tagging may pause, since they lose nothing.
    """
    stopping = {name for name, process in topology.processes.items() if process.node in nodes}
    working = [process for name, process in topology.processes.items() if poll.has_working_disk(name)]
    drained_nodes = {process.node for process in working if poll.statuses[process.name].is_drained}
    remaining = {process.name for process in working if process.node not in drained_nodes} - stopping
    blockers = []
    if groups := [
        group
        for group in topology.replicas
        if stopping.intersection(topology.get_group_hosts(group))
        and not _has_majority(poll, group, remaining)
    ]:
        blockers.append(f"no majority of caught-up replicas would remain for {', '.join(groups)}")
    # A retiring store may have the only copy of a blob until the active stores have caught up.
    if stopping.intersection(topology.active_stores) or any(
        name in poll.statuses for name in stopping.intersection(topology.retiring_stores)
    ):
        stores = {
            name
            for name in remaining.intersection(topology.active_stores)
            if poll.statuses[name].metrics.get("has_caught_up")
        }
        if not topology.is_blob_quorum(stores - poll.find_refusing_processes(*UPLOAD_REFUSAL_METRICS)):
            blockers.append("too few stores that have caught up and take uploads would remain")
        elif topology.is_blob_quorum(set(topology.active_stores) - stores):
            blockers.append("every copy of an update or of the model might be on an unavailable store")
    gateways = topology.get_process_names(ProcessRole.GATEWAY)
    if stopping.intersection(gateways) and not any(
        poll.statuses[name].metrics.get("reachable_group_count") == len(topology.replicas)
        for name in remaining.intersection(gateways)
    ):
        blockers.append("no other gateway reaches the leaders of all groups")
    return blockers


def _has_majority(poll: StatusPoll, group: str, remaining: set[str]) -> bool:
    """Use the leader's list of voters, which differs from the topology's while a replica moves."""
    if (leader := poll.find_leader(group)) is None:
        return False
    voters = leader.status.voters
    ready_count = sum(
        poll.is_caught_up(group, name) and not poll.is_lagging(group, name)
        for name in remaining.intersection(voters)
    )
    return 2 * ready_count > len(voters)
