"""Compares a cluster's stored logs with the high-water marks that its replicas have left on this host."""

import contextlib
from pathlib import Path

from bodega.cluster.directory import ClusterDirectory
from bodega.node import layout
from bodega.node.stopped_replica import LogSummary
from bodega.protocol.errors import BodegaError
from bodega.protocol.topology import ProcessRole
from bodega.raft.consensus.mark import select_mark
from bodega.raft.driver.mark_store import MarkStore
from bodega.raft.segments import METADATA_NAME, SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists


def list_rolled_back_groups(cluster: ClusterDirectory) -> list[str]:
    """Return the groups whose logs all end before an entry that one of their voters knew to be committed.

    A reboot deletes the marks, and a copy of the directory has none. The processes may be running, as after
    `bodega up` has reported the rollback.
    """
    processes = cluster.read_topology().processes.values()
    if not (all(map(cluster.is_local, processes)) or cluster.is_stopped_or_lost()):
        return []
    registries = [item for item in processes if item.role == ProcessRole.REGISTRY]
    return [
        group
        for group in cluster.read_topology().replicas
        if _has_lost_commit(
            {
                item.name: layout.get_group_directory(cluster.get_node_directory(item.node), item.name, group)
                for item in registries
            }
        )
    ]


def read_stored_log(replica_path: Path) -> tuple[LogSummary, str] | None:
    """Return the log's summary and its run_id, or None if the log is missing or damaged."""
    log_path = ReplicaDirectory(Disk(), replica_path).log_path
    with contextlib.suppress(OSError, BodegaError):
        if path_exists(log_path / METADATA_NAME):
            log, _ = (store := SegmentStore(Disk(), log_path, RaftSettings())).read_log()
            return LogSummary(log.position, log.membership), store.metadata.run_id
    return None


def _has_lost_commit(replica_paths: dict[str, Path]) -> bool:
    """`replica_paths` has one group's directory for each process, even if that has no replica."""
    # The marks come first, because a running replica may commit more entries meanwhile.
    stored_marks = {name: MarkStore(Disk(), path).load_mark() for name, path in replica_paths.items()}
    logs = list(filter(None, map(read_stored_log, replica_paths.values())))  # Each with its run_id.
    if not logs:
        return False
    newest, run_id = max(logs, key=lambda item: item[0].position)
    marks = [
        select_mark(mark, run_id, newest.position)
        for name, mark in stored_marks.items()
        if name in newest.membership.voters
    ]
    return any(mark.commit_position > newest.position for mark in marks)
