"""Records when the injected faults exceed what the cluster tolerates. P4 counts all other time.

It judges by the faults, not by whether the groups have leaders, which would exempt every liveness bug.
"""

import asyncio
import itertools

from bodega.protocol.topology import ProcessRole
from bodega.simulation.deterministic.cluster import SimulatedCluster
from bodega.simulation.deterministic.processes import SimulatedServer

_POLL_SECONDS = 0.1
_MAX_MOVE_SECONDS = 15.0


async def record_outages(cluster: SimulatedCluster) -> None:
    """Extend `cluster.outages` until cancelled."""
    detector = OutageDetector(cluster)
    while True:
        start_time, was_in_outage = cluster.scheduler.now, detector.poll_outage() or _is_run_paused(cluster)
        await asyncio.sleep(_POLL_SECONDS)
        if was_in_outage:
            if cluster.outages and cluster.outages[-1][1] == start_time:
                start_time, _ = cluster.outages.pop()
            cluster.outages.append((start_time, cluster.scheduler.now))


class OutageDetector:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        # By group and intended voters: for how long no fault has hindered the unfinished move.
        self._move_seconds: dict[tuple[str, ...], float] = {}

    def poll_outage(self) -> bool:
        """The faults are tolerable while a working gateway reaches a connected majority of every group."""
        cluster = self._cluster
        topologies = (s.server.context.router.topology for s in cluster.servers.values() if s.server)
        topology = max(topologies, key=lambda topology: topology.version, default=cluster.router.topology)
        raft_voters, move_seconds, voter_lists = _find_raft_voters(cluster), {}, []
        for group, intended_voters in topology.replicas.items():
            voters, move = raft_voters.get(group, intended_voters), (group, *intended_voters)
            if learners := [name for name in intended_voters if name not in voters]:
                nodes = self._list_working_nodes(learners)
                can_move = len(nodes) == len(learners) and self._reaches_majority(nodes, voters)
                move_seconds[move] = self._move_seconds.get(move, 0.0) + can_move * _POLL_SECONDS
            # A promotion that is overdue is a liveness bug, which must not excuse its own consequences.
            voter_lists.append(intended_voters if move_seconds.get(move, 0.0) > _MAX_MOVE_SECONDS else voters)
        self._move_seconds = move_seconds
        return not any(
            all(self._reaches_majority([node], voters) for voters in voter_lists)
            for node in self._list_working_nodes(topology.get_process_names(ProcessRole.GATEWAY))
        )

    def _list_working_nodes(self, names: list[str]) -> list[str]:
        servers = self._cluster.servers
        return [servers[name].peer.name for name in names if not _has_failed(servers[name])]

    def _reaches_majority(self, source_nodes: list[str], voters: list[str]) -> bool:
        return any(
            self._cluster.network.blocked_links.isdisjoint(itertools.permutations({*source_nodes, *nodes}, 2))
            for nodes in itertools.combinations(self._list_working_nodes(voters), len(voters) // 2 + 1)
        )


def _is_run_paused(cluster: SimulatedCluster) -> bool:
    """Whether the operator has requested a pause, and the most advanced ledger replica has applied it."""
    if not cluster.may_be_paused:
        return False
    ledgers = [
        ledger
        for server in cluster.servers.values()
        if server.server and server.server.registry and (ledger := server.server.registry.get_ledger())
    ]
    return not ledgers or max(ledgers, key=lambda ledger: ledger.applied_index).is_paused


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
