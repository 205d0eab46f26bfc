"""Records when the injected faults exceed what the cluster tolerates. P4 counts all other time.

It judges by the faults, not by whether the groups have leaders, which would exempt every liveness bug.
"""

import asyncio
import itertools

from bodega.protocol.topology import ProcessRole
from bodega.simulation.deterministic.cluster import SimulatedCluster
from bodega.simulation.deterministic.processes import SimulatedServer

_POLL_SECONDS = 0.1


async def record_outages(cluster: SimulatedCluster) -> None:
    """Extend `cluster.outages` until cancelled."""
    while True:
        start_time, was_in_outage = cluster.scheduler.now, is_in_outage(cluster)
        await asyncio.sleep(_POLL_SECONDS)
        if was_in_outage:
            if cluster.outages and cluster.outages[-1][1] == start_time:
                start_time, _ = cluster.outages.pop()
            cluster.outages.append((start_time, cluster.scheduler.now))


def is_in_outage(cluster: SimulatedCluster) -> bool:
    """The faults are tolerable while a working gateway reaches a connected majority of every group."""
    topologies = (s.server.context.router.topology for s in cluster.servers.values() if s.server)
    topology = max(topologies, key=lambda topology: topology.version, default=cluster.router.topology)

    def list_working_nodes(names: list[str]) -> list[str]:
        return [cluster.servers[name].peer.name for name in names if not _has_failed(cluster.servers[name])]

    def reaches_majority(gateway_node: str, voters: list[str]) -> bool:
        return any(
            cluster.network.blocked_links.isdisjoint(itertools.permutations({gateway_node, *nodes}, 2))
            for nodes in itertools.combinations(list_working_nodes(voters), len(voters) // 2 + 1)
        )

    voters_by_group = topology.replicas | _find_raft_voters(cluster)
    return not any(
        all(reaches_majority(node, voters) for voters in voters_by_group.values())
        for node in list_working_nodes(topology.get_process_names(ProcessRole.GATEWAY))
    )


def _find_raft_voters(cluster: SimulatedCluster) -> dict[str, list[str]]:
    """Return each group's voters according to the running replica with the most advanced log.

    The topology has the voters that a move aims at, which include a replica that is still a learner.
    """
    statuses = [
        (status.commit_index, status.last_index, group, status.voters)
        for server in cluster.servers.values()
        if server.server and server.server.registry
        for group, status in server.server.registry.host.get_status().items()
    ]
    return {group: list(voters) for *_, group, voters in sorted(statuses) if voters}


def _has_failed(server: SimulatedServer) -> bool:
    """A restarted replica counts as failed until it votes again."""
    if server.endpoint is None or server.server is None or server.disk.is_full:
        return True
    registry = server.server.registry
    roles = {status.role for status in registry.host.get_status().values()} if registry else set()
    return server.endpoint.loop.is_impaired or not roles.isdisjoint({"recovering", "stopped"})
