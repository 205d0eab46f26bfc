"""The topology of a run that takes over its predecessor's machines."""

from bodega.cluster.planning.plan import place_groups
from bodega.node.topology_changes import add_processes
from bodega.protocol.topology import Topology


def plan_next_topology(previous: Topology, shard_count: int | None) -> Topology:
    """A new group starts only with all of its voters, so an inactive process gets data once it responds."""
    kept = [
        process for name, process in previous.processes.items() if name not in previous.retiring_processes
    ]
    active = [process for process in kept if process.name not in previous.inactive_processes]
    inactive = [process for process in kept if process.name in previous.inactive_processes]
    return add_processes(place_groups(active, shard_count), inactive)
