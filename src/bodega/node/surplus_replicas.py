"""Deletes the replicas that the topology no longer assigns to a process.

The topology alone is no evidence: after a restore it may be ahead of the data, and the replica still a voter.
"""

import asyncio

from bodega.node.status_poll import StatusPoll
from bodega.raft.consensus.branches import is_superseded, lacks_committed_marker
from bodega.raft.host import ReplicaHost
from bodega.raft.status import ReplicaStatus
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

_RETRY_SECONDS = 1.0


async def delete_surplus_replicas(router: Router, host: ReplicaHost, process_name: str) -> None:
    def list_surplus_groups() -> list[str]:
        return [g for g in host.get_status() if process_name not in router.topology.get_group_hosts(g)]

    while True:
        await router.topology_changed.wait_until(list_surplus_groups)
        topology, poll, groups = router.topology, StatusPoll(), list_surplus_groups()
        voters = dict.fromkeys(name for group in groups for name in topology.replicas[group])
        await poll.ask_processes(router, voters, CALL_TIMEOUT_SECONDS)
        for group in groups:
            if router.topology is topology and (leader := poll.find_leader(group)) is not None:
                if is_replica_obsolete(process_name, host.get_status()[group], leader.status):
                    await host.remove_group(group)
                else:
                    host.report_branch(group, leader.process_name, leader.status.branch)
        await asyncio.sleep(_RETRY_SECONDS)


def is_replica_obsolete(process_name: str, replica: ReplicaStatus, leader: ReplicaStatus) -> bool:
    """Tell whether the group has committed the replica's removal, on the branch that the replica is on."""
    is_opening = replica.role == "recovering" and not replica.has_opened_log
    return (
        leader.is_membership_committed
        and process_name not in leader.voters + leader.learners
        and not is_opening
        and not lacks_committed_marker(leader.branch, replica.branch)
        and not is_superseded(replica.branch, leader.branch)
    )
