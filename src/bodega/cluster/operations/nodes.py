"""Adds, removes and replaces nodes of a running cluster. bodega.node.topology_controller moves the data."""

import asyncio
import contextlib
import errno
import functools
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from pathlib import Path

from msgspec.structs import replace

from bodega.cluster.access.key_usage import inherit_peer_usage, inherit_replaced_usage
from bodega.cluster.access.revocation import read_cached_roster, write_revocations_to_nodes
from bodega.cluster.access.roster_exchange import (
    LEDGER_UNAVAILABLE_ERRORS,
    pull_roster,
)
from bodega.cluster.access.tag_keys import find_tag_key
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.initialize import write_node_directory
from bodega.cluster.node_settings import NodeSettings, collect_node_settings, inherit_node_settings
from bodega.cluster.operations.lost_updates import find_lost_updates
from bodega.cluster.operations.recovery import reconcile_topology
from bodega.cluster.planning import machines as machine_model
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.ports import reserve_port_range
from bodega.cluster.temporary_ledger import has_never_started, run_ledger_if_stopped
from bodega.node import layout, topology_changes
from bodega.node.blob_copies import count_blob_copies, count_version_copies
from bodega.node.placement import count_shard_processes
from bodega.node.status_poll import StatusPoll
from bodega.node.supervisor import list_started_processes, terminate_node_processes
from bodega.node.topology_restore import is_topology_lost
from bodega.protocol.blobs import parse_blob_name
from bodega.protocol.errors import (
    ConflictError,
    InputError,
    NotFoundError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.ledger_messages import SetTopology, WatchControlState
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.run.run_settings import ChangeRunSettings
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole, Topology, is_loopback_host
from bodega.runtime.paths import list_directory, path_exists
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router

_LEDGER_TIMEOUT_SECONDS = 15.0
_MAX_CONFLICT_COUNT = 10
_POLL_SECONDS = 0.25
_SUCCESSOR_TIMEOUT_SECONDS = 5.0
_REPORT_INTERVAL_SECONDS = 5.0


def plan_local_machines(cluster: ClusterDirectory, node_count: int) -> list[Machine]:
    """Describe more servers on this host, with as many processes as the last one."""
    machines = cluster.read_config().machines
    servers = [machine for machine in machines.values() if ProcessRole.REGISTRY in machine.roles]
    if not is_loopback_host(servers[-1].host):
        raise InputError("the cluster's servers are on other hosts; describe the new ones with --machines")
    numbers = range(1, len(machines) + node_count + 1)
    names = [name for number in numbers if (name := f"server-{number}") not in machines][:node_count]
    added = [Machine(name, servers[-1].host, process_count=servers[-1].process_count) for name in names]
    used_ports = {
        port
        for machine in machines.values()
        for port in range(machine.base_port, machine.base_port + machine.count_ports())
    }
    first_port = reserve_port_range(sum(machine.count_ports() for machine in added), used_ports)
    return machine_model.assign_consecutive_ports(added, first_port)


async def add_nodes(cluster: ClusterDirectory, machines: list[Machine]) -> list[ProcessInfo]:
    """Write the nodes' directories. Their processes get data once they run and respond."""
    machine_model.validate_machines(machines)
    processes = [process for machine in machines for process in machine.describe_processes()]
    is_key_shared = cluster.read_config().plan.manifest.tags.scheme == TagScheme.SHARED_KEY
    for machine in machines:
        if is_key_shared and ProcessRole.KEY_SERVICE in machine.roles:
            raise InputError(f"tag scheme {TagScheme.SHARED_KEY} has no key service, such as {machine.name}")
        if path_exists(directory := cluster.get_node_directory(machine.name)):
            raise InputError(f"node {machine.name} already has the directory {directory}")

    def add_processes(topology: Topology) -> Topology:
        existing_nodes = {process.node for process in topology.processes.values()}
        if names := [machine.name for machine in machines if machine.name in existing_nodes]:
            raise InputError(f"{names[0]} is already a node; `bodega node replace` gives it a new directory")
        machine_model.validate_processes([*topology.processes.values(), *processes])
        machine_model.validate_zones(machines, {process.zone for process in topology.processes.values()})
        cluster.save_machines(machines)  # First, so that `replace_node` can finish an interrupted call.
        return topology_changes.add_processes(topology, processes)

    settings = await collect_node_settings(cluster)
    await _pull_ledger_state(cluster)
    await change_topology(cluster, add_processes)
    for machine in machines:
        _write_empty_node(cluster, machine, settings)
        if ProcessRole.KEY_SERVICE in machine.roles:
            inherit_peer_usage(cluster, cluster.get_node_directory(machine.name), [m.name for m in machines])
    return processes


def describe_unused_capacity(topology: Topology) -> str | None:
    """Return a warning if the shards are too few for every registry process to lead one."""
    registries = [
        topology.processes[name]
        for name in topology.get_process_names(ProcessRole.REGISTRY)
        if name not in topology.retiring_processes
    ]
    shard_count, process_count = len(topology.replicas) - 1, count_shard_processes(registries)
    if shard_count >= process_count:
        return None
    return (
        f"{process_count - shard_count} of {process_count} registry processes will lead no shard and answer "
        f"no claims, because the run's shard count is fixed at {shard_count}. "
        "Give the next run a larger `--shards`."
    )


async def retire_nodes(cluster: ClusterDirectory, nodes: Collection[str]) -> None:
    """Start moving the nodes' data away. Repeating this for a node that has left changes nothing."""
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        poll = await poll_cluster(router, _SUCCESSOR_TIMEOUT_SECONDS)

    def retire_known_nodes(topology: Topology) -> Topology:
        known_nodes = {*topology.removed_nodes, *(process.node for process in topology.processes.values())}
        if unknown_nodes := [node for node in nodes if node not in known_nodes]:
            raise InputError(f"the cluster in {cluster.path} has no node {unknown_nodes[0]!r}")
        updated = topology_changes.retire_nodes(topology, nodes)
        topology_changes.check_successors(topology, nodes, poll.statuses)
        return updated

    await change_topology(cluster, retire_known_nodes)


async def iter_removal_blockers(router: Router) -> AsyncIterator[str]:
    """Describe the data that no responding store has. A store does not leave while it might hold any."""
    versions = await count_version_copies(router, router.topology)
    if numbers := [str(copies.model.version) for copies in versions if not copies.copy_count]:
        yield (
            f"Waiting for model versions that no responding store has: {', '.join(numbers)}. "
            "Start their stores. If their disks are lost, give each version up with `bodega model forget`."
        )
    if all(copies.copy_count for copies in versions[-1:]) and any(
        parse_blob_name(*copies.key).session_id is None
        and not (copies.copy_count or copies.is_on_retiring_store)
        for copies in await count_blob_copies(router, router.topology)
    ):
        yield (
            "Waiting for the round state, or other data of the newest model version, that no responding "
            "store has. Start its stores, and keep their data directories."
        )
    if updates := (await find_lost_updates(router)).updates:
        yield (
            f"Waiting for {len(updates)} accepted updates that no responding store has. Start their stores. "
            "If their disks are lost, run `bodega model skip-lost-updates`."
        )


async def remove_nodes(
    cluster: ClusterDirectory,
    nodes: Collection[str],
    timeout_seconds: float,
    report_blocker: Callable[[str], None],
) -> None:
    """Move the nodes' data away, then stop those that run here and archive their directories."""
    loop = asyncio.get_running_loop()
    report_time = loop.time() + _REPORT_INTERVAL_SECONDS
    report_once = functools.cache(report_blocker)

    async def have_left(router: Router) -> bool:
        nonlocal report_time
        roles = {process.role for process in router.topology.processes.values() if process.node in nodes}
        if ProcessRole.STORE in roles and loop.time() >= report_time:
            async for description in iter_removal_blockers(router):
                report_once(description)
            report_time = loop.time() + _REPORT_INTERVAL_SECONDS
        return not roles

    await retire_nodes(cluster, nodes)
    await _wait_for_move(cluster, have_left, timeout_seconds)
    cluster.check_started()  # After `down`, an audit may have finished the move in its temporary copy.
    for node in nodes:
        for process in list_started_processes(cluster.get_node_directory(node)):
            process.read_local_pid()  # It must raise before archiving, or a repeat would find no pid file.
    archived = [_archive_node_directory(cluster, node) for node in nodes]
    terminate_node_processes(filter(None, archived))


async def wait_until_placed(
    cluster: ClusterDirectory, names: Collection[str], timeout_seconds: float
) -> None:
    """Wait until processes `names` are active, no replica can move further and the blobs have followed."""

    async def is_placed(router: Router) -> bool:
        topology = router.topology
        if not set(names).isdisjoint(topology.inactive_processes):
            return False
        poll = StatusPoll()
        hosts = {name for group in topology.retiring_replicas for name in topology.get_group_hosts(group)}
        await poll.ask_processes(router, sorted(hosts), _SUCCESSOR_TIMEOUT_SECONDS)
        if not all(
            _awaits_only_silent_voters(topology, group, poll, names) for group in topology.retiring_replicas
        ):
            return False
        return all(copies.has_quorum for copies in await count_blob_copies(router, topology))

    await _wait_for_move(cluster, is_placed, timeout_seconds)


def _awaits_only_silent_voters(
    topology: Topology, group: str, poll: StatusPoll, new_names: Collection[str]
) -> bool:
    """Such a move ends only when those voters return, or are replaced or removed."""
    voters, leader = set(topology.replicas[group]), poll.find_leader(group)
    silent_voters = voters.difference(poll.statuses, new_names)
    return (
        bool(silent_voters)
        and leader is not None
        and leader.status.is_membership_committed
        and voters - silent_voters <= set(leader.status.voters)
    )


async def replace_node(cluster: ClusterDirectory, node: str) -> list[ProcessInfo]:
    """Write an empty directory for a node whose own is lost. This works while groups wait for it.

    Return the processes to start: the node's, and all local ones if the ledger has no leader.
    """
    cluster.check_no_audit()
    async with cluster.connect_as_operator() as router:
        poll = await poll_cluster(router)
    poll.check_no_audit()
    processes = [process for process in router.topology.processes.values() if process.node == node]
    if not processes:
        raise InputError(f"the cluster in {cluster.path} has no node {node!r}")
    started = list_started_processes(cluster.get_node_directory(node))
    if any(p.name in poll.statuses for p in processes) or any(p.read_pid() for p in started):
        raise InputError(f"{node} is still running, and two nodes must never share a name; stop it first")
    if (machine := cluster.read_config().machines.get(node)) is None:
        raise InputError(
            f"{cluster.config_path} is older than node {node}; add another node, then remove this one"
        )
    is_key_node = ProcessRole.KEY_SERVICE in machine.roles
    try:
        if poll.find_leader(LEDGER_GROUP):
            await _pull_ledger_state(cluster)
        elif is_key_node and not await run_blocking(has_never_started, cluster):
            await run_blocking(_pull_stopped_ledger_state, cluster)
    except LEDGER_UNAVAILABLE_ERRORS as error:
        if is_key_node:  # For another node, a refusal could block the repair that gives the ledger a leader.
            raise RequestRefusedError(
                f"key node {node} needs the ledger's current quota and revocations ({error}). Start or "
                "repair the registries first"
            ) from error
    cluster.merge_roster({}, read_cached_roster(cluster).list_revocation_ids())
    old_directory = _write_empty_node(cluster, machine, await collect_node_settings(cluster))
    if is_key_node:
        is_local = cluster.is_local(processes[0])  # Otherwise `old_directory` is an outdated copy.
        inherit_replaced_usage(old_directory if is_local else None, cluster.get_node_directory(node))
    return (
        processes
        if poll.find_leader(LEDGER_GROUP)
        else list(dict.fromkeys([*processes, *cluster.list_local_processes()]))
    )


async def _pull_ledger_state(cluster: ClusterDirectory) -> None:
    """A new node applies the directory's revocations and limits, which lack a named operator's changes."""
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        await pull_roster(cluster, router, _LEDGER_TIMEOUT_SECONDS)
        control = await router.call_leader(WatchControlState(-1), _LEDGER_TIMEOUT_SECONDS)
        cluster.save_run_settings(await router.call_leader(ChangeRunSettings({}), _LEDGER_TIMEOUT_SECONDS))
    for name in control.enabled_features if control else ():
        cluster.save_enabled_feature(name)


def _pull_stopped_ledger_state(cluster: ClusterDirectory) -> None:
    with run_ledger_if_stopped(cluster) as problem:
        if problem:
            raise RequestRefusedError(f"the ledger {problem}")
        asyncio.run(_pull_ledger_state(cluster))


def _write_empty_node(
    cluster: ClusterDirectory, machine: Machine, settings: dict[str, NodeSettings]
) -> Path | None:
    """Return the archive of the node's previous directory, if it had one."""
    tag_key = b""
    if ProcessRole.KEY_SERVICE in machine.roles:
        with contextlib.suppress(NotFoundError):  # Then its operator installs it.
            tag_key = find_tag_key(cluster).tag_key
    with cluster.lock_files():
        old_directory = _archive_node_directory(cluster, machine.name)
        write_node_directory(cluster, cluster.read_config(), machine, tag_key)
        inherit_node_settings(cluster, [machine], settings, {})
    if cluster.read_roster().list_revocation_ids():
        write_revocations_to_nodes(cluster, [cluster.get_node_directory(machine.name)])
    return old_directory


def _archive_node_directory(cluster: ClusterDirectory, node: str) -> Path | None:
    """No command deletes data: it may be the last copy."""
    directory = cluster.get_node_directory(node)
    if not path_exists(directory):
        return None
    target = _create_archive(cluster.path, node)
    try:
        return directory.rename(target)
    except OSError as error:
        target.rmdir()
        if error.errno not in (errno.EBUSY, errno.EXDEV):
            raise
    # The directory is a mount point, or on another volume, so its archive stays inside it.
    target = _create_archive(directory, node)
    # The configuration goes last, so that an interrupted call leaves a node that the command still finds.
    for path in sorted(list_directory(directory), key=layout.get_config_path(directory).__eq__):
        if path != target.parent:
            path.rename(target / path.name)
    return target


def _create_archive(parent: Path, node: str) -> Path:
    (archives := parent / "archive").mkdir(mode=0o700, exist_ok=True)
    return Path(tempfile.mkdtemp(prefix=f"{node}.", dir=archives))


async def _fetch_topology(
    cluster: ClusterDirectory, router: Router, timeout_seconds: float | None = None
) -> Topology:
    known_topology = router.topology
    control = await router.call_leader(WatchControlState(-1), timeout_seconds)
    if control is not None:
        if is_topology_lost(known_topology, control.topology):
            raise ConflictError(
                f"the ledger lacks topology version {known_topology.version}; see `bodega status`"
            )
        router.update_topology(control.topology)
        cluster.cache_cluster_version(control.cluster_version)
    return router.topology


async def change_topology(cluster: ClusterDirectory, change: Callable[[Topology], Topology]) -> None:
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        for _ in range(_MAX_CONFLICT_COUNT):
            try:
                topology = await _fetch_topology(cluster, router, _LEDGER_TIMEOUT_SECONDS)
            except ConflictError:
                await reconcile_topology(router)
                topology = await _fetch_topology(cluster, router, _LEDGER_TIMEOUT_SECONDS)
            updated = replace(change(topology), version=topology.version + 1)
            with contextlib.suppress(ConflictError):
                await router.call_leader(SetTopology(updated), _LEDGER_TIMEOUT_SECONDS)
                router.update_topology(updated)
                return
    raise ConflictError(f"the topology changed {_MAX_CONFLICT_COUNT} times meanwhile; try again")


async def _wait_for_move(
    cluster: ClusterDirectory, is_finished: Callable[[Router], Awaitable[bool]], timeout_seconds: float
) -> None:
    async with cluster.connect_as_operator() as router:
        try:
            async with asyncio.timeout(timeout_seconds):
                while True:
                    await _fetch_topology(cluster, router)
                    with contextlib.suppress(RetryableError):
                        if await is_finished(router):
                            return
                    await asyncio.sleep(_POLL_SECONDS)
        except TimeoutError:
            raise OutcomeUnknownError(
                f"data is still moving after {timeout_seconds:g} s, and will go on; see `bodega status`"
            ) from None
