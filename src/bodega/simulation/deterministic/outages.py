"""Records when the injected faults exceed what the cluster tolerates. P4 counts all other time.

It judges by the faults, not by whether the groups have leaders, which would exempt every liveness bug.
"""

import asyncio

from bodega.simulation.deterministic.cluster import SimulatedCluster
from bodega.simulation.deterministic.processes import SimulatedServer

_POLL_SECONDS = 0.1
_MAX_TOLERATED_FRAME_FAULT_PROBABILITY = 0.05


async def record_outages(cluster: SimulatedCluster) -> None:
    """Extend `cluster.outages` until cancelled."""
    while True:
        start_time, was_in_outage = cluster.scheduler.now, _is_in_outage(cluster)
        await asyncio.sleep(_POLL_SECONDS)
        if was_in_outage:
            if cluster.outages and cluster.outages[-1][1] == start_time:
                start_time, _ = cluster.outages.pop()
            cluster.outages.append((start_time, cluster.scheduler.now))


def _is_in_outage(cluster: SimulatedCluster) -> bool:
    """One server node may fail in any way, and any client may be cut off from all of them."""
    conditions = cluster.network.conditions
    if (
        max(conditions.loss_probability, conditions.reorder_probability)
        > _MAX_TOLERATED_FRAME_FAULT_PROBABILITY
    ):
        return True
    failed_nodes = {node for node in cluster.nodes if any(map(_has_failed, cluster.get_node_servers(node)))}
    links = cluster.network.blocked_links
    disconnected_names = {
        client.name
        for client in cluster.clients
        if all((node, client.name) in links for node in cluster.nodes)
    }
    other_links = [link for link in links if disconnected_names.isdisjoint(link)]
    return not any(
        failed_nodes <= {node} and all(node in link for link in other_links) for node in cluster.nodes
    )


def _has_failed(server: SimulatedServer) -> bool:
    """A restarted replica counts as failed until it votes again."""
    if server.endpoint is None or server.server is None or server.disk.is_full:
        return True
    registry = server.server.registry
    roles = {status.role for status in registry.host.get_status().values()} if registry else set()
    return server.endpoint.loop.is_impaired or not roles.isdisjoint({"recovering", "stopped"})
