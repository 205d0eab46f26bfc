"""Reads the exclusions from the files of a stopped cluster, without changing them."""

import logging
from pathlib import Path

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.snapshot import merge_exclusions, sort_newest_first
from bodega.node import layout
from bodega.node.control import load_control_state
from bodega.node.stopped_replica import LogSummary, has_voter_majority, iter_entries
from bodega.protocol.errors import CorruptionError
from bodega.protocol.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.ledger_messages import ExclusionPolicyChanged
from bodega.protocol.topology import LEDGER_GROUP, Topology
from bodega.raft.segments import METADATA_NAME, SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.shard.state import AddExclusions, ApplyEvents, decode_command
from bodega.shard.storage import read_saved_exclusions

logger = logging.getLogger(__name__)


def read_stored_exclusions(cluster: ClusterDirectory) -> tuple[list[MemberExclusions], bool]:
    """Also tell whether they are complete: a majority of each shard's voters has every committed entry."""
    topology, parts, is_complete = _read_newest_topology(cluster), [], True
    for group in topology.replicas:
        if group == LEDGER_GROUP:
            continue
        intact_logs = {}
        for name in topology.get_group_hosts(group):
            path = layout.get_group_directory(
                cluster.get_node_directory(topology.processes[name].node), name, group
            )
            try:
                replica_parts, intact_logs[name] = _read_replica(path)
                parts += replica_parts
            except (CorruptionError, OSError) as error:
                logger.info("cannot read the exclusions in %s: %s", path, error)
        is_complete &= has_voter_majority(intact_logs)
    return merge_exclusions(sort_newest_first(parts)), is_complete


def _read_newest_topology(cluster: ClusterDirectory) -> Topology:
    """Healing moves replicas without the operator's directory."""
    plan = cluster.read_config().plan
    topology, run_id = plan.topology, plan.manifest.run_id if plan.requires_run_id else ""
    for process in plan.topology.processes.values():
        path = layout.get_control_path(cluster.get_node_directory(process.node), process.name)
        topology = load_control_state(path, topology, run_id).topology
    return topology


def _read_replica(path: Path) -> tuple[list[MemberExclusions], LogSummary]:
    """Uncommitted entries count too: they only add tags, or repeat what the ledger has committed."""
    replica = ReplicaDirectory(Disk(), path)
    if not path_exists(replica.log_path / METADATA_NAME) or replica.read_damage():
        raise CorruptionError("the replica is missing or under repair")
    store = SegmentStore(Disk(), replica.log_path, RaftSettings())
    log, _ = store.read_log()
    applied_index, saved_members = read_saved_exclusions(replica.state_path)
    is_installing = store.metadata.is_installing and path_exists(replica.incoming_path)
    if is_installing or not log.last_index or applied_index < log.base.index:
        raise CorruptionError("the replica is incomplete")
    parts: list[MemberExclusions] = list(saved_members)
    for index, entry in iter_entries(store, log):
        match decode_command(entry.command) if entry.command and index > applied_index else None:
            case AddExclusions(member_number, generation, tags):
                parts.append(MemberExclusions(ExclusionPolicy(member_number, 0, generation), tags))
            case ApplyEvents(batch):
                parts += [
                    MemberExclusions(e.policy) for e in batch.events if isinstance(e, ExclusionPolicyChanged)
                ]
    return parts, LogSummary(log.position, log.membership)
