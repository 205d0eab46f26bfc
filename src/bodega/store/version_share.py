"""How much of a model version one disk must have room for (journal/disk-reserve.md).

An upload takes any stores with room that form a quorum. So the next version fits, however its slices are
placed, if the full disks always leave such stores.
"""

import collections
from collections.abc import Callable

from bodega.protocol.topology import BLOB_REPLICA_COUNT, LEDGER_GROUP, Topology

MIN_COPY_COUNT = 2


def compute_version_share(topology: Topology, node: str) -> float:
    """Return the multiple of a version's size that suffices after the loss of a zone or of a minority."""
    return _compute_host_share(topology, node, lambda nodes: _compute_outage_share(topology, nodes))


def compute_healthy_share(topology: Topology, node: str) -> float:
    """Return the multiple of a version's size that suffices while every store is up."""
    share = _compute_host_share(topology, node, lambda nodes: _compute_domain_share(topology, nodes, node))
    return min(share, compute_version_share(topology, node))


def _compute_host_share(topology: Topology, node: str, compute_share: Callable[[set[str]], float]) -> float:
    """The nodes of a host share its disk."""
    copy_count = max(MIN_COPY_COUNT, topology.blob_quorum_size)
    hosts = {process.node: process.machine_host for process in topology.processes.values()}
    nodes = {topology.processes[store].node for store in topology.active_stores}
    if node not in hosts or not nodes:
        return copy_count
    node_count = max(1, sum(hosts[other] == hosts[node] for other in nodes))
    return min(copy_count, node_count * compute_share(nodes))


def _compute_domain_share(topology: Topology, nodes: set[str], node: str) -> float:
    """The copies of a slice take different failure domains, until all but `quorum_size - 1` are full."""
    domains = topology.node_zones if topology.requires_two_zones else {name: name for name in {*nodes, node}}
    sizes, quorum_size = collections.Counter(domains[name] for name in nodes), topology.blob_quorum_size
    if len(sizes) < quorum_size:  # The two zones that remain of three share three copies.
        return min(1.0, quorum_size / len(sizes) / max(1, sizes[domains[node]]))
    return min(1.0, quorum_size / (len(sizes) - quorum_size + 1)) / max(1, sizes[domains[node]])


def _compute_outage_share(topology: Topology, nodes: set[str]) -> float:
    quorum_size, voter_count = topology.blob_quorum_size, len(topology.replicas.get(LEDGER_GROUP, ()))
    minority_count = max(0, voter_count - 1) // 2
    zone_sizes = sorted(collections.Counter(topology.node_zones[node] for node in nodes).values())
    survivor_count = max(1, len(nodes) - max(minority_count, zone_sizes[-1] * topology.requires_two_zones))
    # Each way to lack a quorum: the most copies of a slice on the full nodes, and the fewest such nodes.
    shortages = [(quorum_size, survivor_count - quorum_size + 1)]
    if topology.requires_two_zones:  # Only the largest zone has room.
        shortages.append((quorum_size, len(nodes) - zone_sizes[-1] - minority_count))
        shortages.append((quorum_size - (len(zone_sizes) == 3), sum(zone_sizes[:-2])))
    next_share = min(1.0, max(copy_count / max(1, node_count) for copy_count, node_count in shortages))
    # The survivors also restore the lost copies of the newest version.
    return next_share + min(1, BLOB_REPLICA_COUNT / survivor_count) - min(1, BLOB_REPLICA_COUNT / len(nodes))
