"""The transitions of a topology. Pure functions; each returns a topology with the version unchanged.

    added --> inactive <--(responds / stays dead)--> active --> retiring --(data has moved)--> gone

Only active registries and stores are given data.
"""

from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from bodega.node.placement import SHARD_REPLICA_COUNT, count_replicas, place_replicas
from bodega.protocol.errors import InputError
from bodega.protocol.topology import BLOB_REPLICA_COUNT, LEDGER_GROUP, ProcessInfo, ProcessRole, Topology

# The number of nodes with each role below which removing one lowers redundancy or ends the service.
_REQUIRED_NODE_COUNTS = {
    ProcessRole.REGISTRY: SHARD_REPLICA_COUNT,
    ProcessRole.STORE: BLOB_REPLICA_COUNT,
    ProcessRole.AGGREGATOR: 1,
    ProcessRole.KEY_SERVICE: 1,
    ProcessRole.GATEWAY: 1,
}
DATA_ROLES = (ProcessRole.REGISTRY, ProcessRole.STORE)


def list_active_processes(topology: Topology, role: ProcessRole) -> list[ProcessInfo]:
    excluded = {*topology.inactive_processes, *topology.retiring_processes}
    return [topology.processes[name] for name in topology.get_process_names(role) if name not in excluded]


def has_spare(topology: Topology, role: ProcessRole, names: Collection[str]) -> bool:
    """Tell whether `role` keeps its redundancy without the processes `names`."""
    active = list_active_processes(topology, role)
    remaining_nodes = {process.node for process in active if process.name not in names}
    return len(remaining_nodes) >= min(_REQUIRED_NODE_COUNTS[role], len({process.node for process in active}))


def add_processes(topology: Topology, processes: list[ProcessInfo]) -> Topology:
    inactive = topology.inactive_processes + [
        process.name for process in processes if process.role in DATA_ROLES
    ]
    all_processes = topology.processes | {process.name: process for process in processes}
    removed_nodes = sorted(set(topology.removed_nodes) - {process.node for process in processes})
    return _exclude_stores(
        replace(topology, processes=all_processes, inactive_processes=inactive, removed_nodes=removed_nodes)
    )


def check_successors(topology: Topology, nodes: Collection[str], responding: Collection[str]) -> None:
    """Raise InputError unless the `responding` processes can take over the roles of `nodes`."""
    for role, required_count in _REQUIRED_NODE_COUNTS.items():
        active = list_active_processes(topology, role)
        has_state = role in (*DATA_ROLES, ProcessRole.KEY_SERVICE)
        if not any(p.node in nodes and (has_state or p.name in responding) for p in active):
            continue
        remaining_nodes = {process.node for process in active}.difference(nodes)
        silent_nodes = remaining_nodes - {process.node for process in active if process.name in responding}
        if silent_nodes and len(remaining_nodes - silent_nodes) < required_count:
            hint = " A new key node needs `bodega key install`." if role == ProcessRole.KEY_SERVICE else ""
            raise InputError(
                f"without {', '.join(nodes)}, fewer than {required_count} responding nodes would have "
                f"the role {role}. Start {', '.join(sorted(silent_nodes))} or add a node first.{hint}"
            )


def retire_nodes(topology: Topology, nodes: Collection[str]) -> Topology:
    names = [name for name, process in topology.processes.items() if process.node in nodes]
    for role, node_count in _REQUIRED_NODE_COUNTS.items():
        if not has_spare(topology, role, names):
            raise InputError(
                f"without {', '.join(nodes)}, fewer than {node_count} active nodes would have the role "
                f"{role}; add a node first"
            )
    retiring_names = sorted({*topology.retiring_processes, *names})
    updated = _place_data(replace(topology, retiring_processes=retiring_names))
    if topology.requires_two_zones and updated.has_independent_zones and not updated.requires_two_zones:
        inactive_stores = set(updated.retiring_stores).difference(retiring_names)
        inactive_nodes = sorted({updated.processes[name].node for name in inactive_stores})
        raise InputError(
            f"without {', '.join(nodes)}, all active stores would be in one zone. "
            f"Start or remove {', '.join(inactive_nodes)}, or add a node in another zone first."
        )
    return updated


def deactivate_processes(
    topology: Topology, dead: Collection[str], responding: Collection[str] = ()
) -> Topology:
    """Deactivate each node's `dead` processes if there is a spare, after activating the `responding` ones."""
    updated = replace(
        topology, inactive_processes=[name for name in topology.inactive_processes if name not in responding]
    )
    for role in DATA_ROLES:
        dead_processes = [process for process in list_active_processes(updated, role) if process.name in dead]
        for node in dict.fromkeys(process.node for process in dead_processes):
            names = [process.name for process in dead_processes if process.node == node]
            healed = _exclude_stores(replace(updated, inactive_processes=updated.inactive_processes + names))
            if has_spare(updated, role, names) and (
                healed.requires_two_zones or not topology.requires_two_zones
            ):
                updated = healed
    return updated


def update_activity(
    topology: Topology,
    responding: Collection[str],
    dead: Collection[str],
    current_voters: Mapping[str, Sequence[str]] | None = None,
) -> Topology:
    """Apply `deactivate_processes`, and place the data on the active processes.

    `current_voters` are those of the moving groups. A responding process among them keeps its replica.
    """
    updated = deactivate_processes(topology, dead, responding)
    # An earlier release may have placed the ledger's majority in one zone.
    voter_count = count_replicas(LEDGER_GROUP, list_active_processes(updated, ProcessRole.REGISTRY))
    is_placed = updated == topology and len(topology.replicas[LEDGER_GROUP]) <= voter_count
    active_names = {process.name for process in list_active_processes(updated, ProcessRole.REGISTRY)}
    cancelled_moves = {
        group: list(voters)
        for group, voters in (current_voters or {}).items()
        if active_names.issuperset(voters) and not set(voters).isdisjoint(responding)
    }
    return topology if is_placed else _place_data(updated, cancelled_moves)


def finish_moves(topology: Topology, moved_groups: Collection[str], are_blobs_copied: bool) -> Topology:
    """Release the old replicas of `moved_groups`, and drop each retiring process that holds nothing more."""
    retiring_replicas = {g: names for g, names in topology.retiring_replicas.items() if g not in moved_groups}
    needed = {name for names in retiring_replicas.values() for name in names}
    if not are_blobs_copied:
        needed.update(topology.retiring_stores)
    gone = set(topology.retiring_processes) - needed
    processes = {name: process for name, process in topology.processes.items() if name not in gone}
    empty_nodes = {topology.processes[name].node for name in gone} - {p.node for p in processes.values()}
    return replace(
        topology,
        processes=processes,
        removed_nodes=sorted({*topology.removed_nodes, *empty_nodes}),
        retiring_replicas=retiring_replicas,
        retiring_stores=[name for name in topology.retiring_stores if name not in gone],
        inactive_processes=[name for name in topology.inactive_processes if name not in gone],
        retiring_processes=[name for name in topology.retiring_processes if name not in gone],
    )


def _place_data(topology: Topology, cancelled_moves: dict[str, list[str]] | None = None) -> Topology:
    current = topology.replicas | (cancelled_moves or {})
    replicas = place_replicas(current, list_active_processes(topology, ProcessRole.REGISTRY))
    retiring_replicas = {
        group: names
        for group, voters in replicas.items()
        if (names := [name for name in topology.get_group_hosts(group) if name not in voters])
    }
    return _exclude_stores(replace(topology, replicas=replicas, retiring_replicas=retiring_replicas))


def _exclude_stores(topology: Topology) -> Topology:
    active = {process.name for process in list_active_processes(topology, ProcessRole.STORE)}
    stores = topology.get_process_names(ProcessRole.STORE)
    return replace(topology, retiring_stores=[name for name in stores if name not in active])
