"""Describes the machines that a restore point lacks, because they were added after its operator's file."""

import logging

from bodega.cluster.planning.machines import Machine
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.transport.tls import split_address

logger = logging.getLogger(__name__)


def find_missing_machines(
    topology: Topology, saved_machines: dict[str, Machine], previous_machines: dict[str, Machine]
) -> dict[str, Machine]:
    """Prefer `previous_machines`. Omit a node unless a description yields exactly its processes."""
    machines = {}
    for node in sorted({process.node for process in topology.processes.values()} - saved_machines.keys()):
        processes = {process for process in topology.processes.values() if process.node == node}
        if node in previous_machines and set(previous_machines[node].describe_processes()) == processes:
            machines[node] = previous_machines[node]
        elif set((machine := _derive_machine(processes)).describe_processes()) == processes:
            machines[node] = machine
            logger.warning(
                "the backup has only the addresses of node %s, so it listens on %s. If it needs another "
                "listen_host, restore with --machines, or with --previous-run",
                node,
                machine.host,
            )
    return machines


def _derive_machine(processes: set[ProcessInfo]) -> Machine:
    """Invert `Machine.describe_processes`."""
    ordered = sorted(processes, key=lambda process: split_address(process.address))
    host, base_port = split_address(ordered[0].address)
    roles = [process.role for process in ordered]
    scaled_roles = (ProcessRole.REGISTRY, ProcessRole.KEY_SERVICE, ProcessRole.GATEWAY)
    return Machine(
        ordered[0].node,
        host,
        ordered[0].zone,
        tuple(dict.fromkeys(roles)),
        process_count=max(1, *map(roles.count, scaled_roles)),
        store_count=max(1, roles.count(ProcessRole.STORE)),
        aggregator_count=max(1, roles.count(ProcessRole.AGGREGATOR)),
        base_port=base_port,
        member_address=max(process.member_address for process in ordered),
    )
