"""Reports the replicas and topologies that belong to another history than the one that serves."""

import itertools
from collections.abc import Iterator

from bodega.node.status_poll import StatusPoll
from bodega.protocol.topology import LEDGER_GROUP, Topology
from bodega.raft.consensus.branches import have_conflicting_commits, is_forced_branch, is_superseded


def describe_forks(topology: Topology, poll: StatusPoll) -> Iterator[tuple[str, str]]:
    """Yield a description and a remedy for removed voters, forked groups, and data that a fork has left."""
    if removed_peers := list_removed_peers(topology, poll):
        yield (
            f"The ledger was restored from a copy with servers removed since: {', '.join(removed_peers)}.",
            "Before anything else, put their directories back and run `bodega up`. If this lasts, they are "
            "its majority: run `bodega node force-recovery --group ledger` first.",
        )
    for group in topology.replicas:
        for first, second in itertools.permutations(poll.get_replicas(group), 2):
            branches = first.status.branch, second.status.branch
            if have_conflicting_commits(*branches) or is_superseded(*branches):
                chosen_names = [
                    name
                    for name, status, _ in poll.get_replicas(group)
                    if any(is_forced_branch(status.branch, branch) for branch in branches)
                ]
                yield (
                    f"{group} has two histories: on {first.process_name} with the voters "
                    f"{', '.join(first.status.voters)}, and on {second.process_name} with the voters "
                    f"{', '.join(second.status.voters)}. One continues a restored disk."
                    + (f" `force-recovery` chose that of {', '.join(chosen_names)}." if chosen_names else ""),
                    "Let their nodes reach each other. If it lasts, stop the processes with the wrong "
                    f"history, move their data/PROCESS/groups/{group} away, and start them.",
                )
                break
    if names := [
        name for name, status in poll.statuses.items() if status.metrics.get("diverged_replica_count")
    ]:
        yield (
            f"Moved aside a log that diverged from its group's later history: {', '.join(names)}. If they "
            "served from an old disk, the updates accepted there are not in the model.",
            "Restart the members that ran meanwhile. Then move data/PROCESS/groups/*.diverged-* out of "
            "data/ there: it may be the only record of those updates.",
        )


def list_removed_peers(topology: Topology, poll: StatusPoll) -> list[str]:
    """Return the peers that a leaderless ledger waits for, if `topology` has none of them any longer."""
    branches = [replica.status.branch for replica in poll.get_replicas(LEDGER_GROUP)]
    if any(itertools.starmap(have_conflicting_commits, itertools.combinations(branches, 2))):
        return []  # They may be the peers of an abandoned history.
    names = poll.list_absent_peers(LEDGER_GROUP)
    is_blocked = poll.find_leader(LEDGER_GROUP) is None and topology.processes.keys().isdisjoint(names)
    return names if is_blocked and topology.removed_nodes else []


def list_readmission_targets(topology: Topology, poll: StatusPoll) -> list[str]:
    """Return the processes that lack `topology`, if no ledger exists that could send it."""
    if not poll.is_group_empty(LEDGER_GROUP, topology.replicas[LEDGER_GROUP]):
        return []
    return [name for name, status in poll.statuses.items() if status.topology_version < topology.version]
