"""Reads the roster, steering, run options and exclusion policies from the ledger's stopped replicas."""

import contextlib
import logging
import sqlite3
from typing import NamedTuple

from msgspec.structs import asdict, replace

from bodega.cluster.access.roster import Roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.run_options import RunOptions, get_command_options, get_state_options
from bodega.ledger import commands
from bodega.node.layout import get_data_directory, get_group_directory
from bodega.node.run_identity import read_store_run_id
from bodega.node.stopped_replica import LogSummary, has_voter_majority, iter_entries, open_database_copy
from bodega.protocol.access_messages import AccessRecords
from bodega.protocol.backup_messages import BackupRecord
from bodega.protocol.errors import BodegaError, CorruptionError
from bodega.protocol.exclusions import ExclusionPolicy
from bodega.protocol.history import HistoryMark
from bodega.protocol.steering import Steering
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo
from bodega.raft.segments import METADATA_NAME, SegmentStore, read_metadata
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists

logger = logging.getLogger(__name__)


class StoredLedger(NamedTuple):
    roster: Roster
    steering: Steering
    options: RunOptions
    exclusion_policies: list[ExclusionPolicy]  # One per permitted member. It may lack later changes.
    process_name: str
    log: LogSummary | None  # None if the replica is damaged or incomplete.
    is_suspended: bool
    backup_record: BackupRecord
    timeline_ends: dict[int, int]  # The last log index of each timeline, the current one included.
    setting_changes: dict[str, int | float]  # To the manifest's RunSettings.
    enabled_features: set[str]
    norm_limit_changes: dict[str, float]  # To the run's initial NormLimits.

    def contains_mark(self, mark: HistoryMark) -> bool:
        return mark.log_index <= self.timeline_ends.get(mark.timeline_id, -1)


async def read_stored_ledgers(cluster: ClusterDirectory) -> list[StoredLedger]:
    """Search every process's data, because healing moves replicas without the operator's directory."""
    run_id = cluster.read_config().plan.manifest.run_id
    replicas = []
    for process in cluster.read_topology().processes.values():
        path = get_group_directory(cluster.get_node_directory(process.node), process.name, LEDGER_GROUP)
        with contextlib.suppress(OSError):  # Like a missing replica, it does not count toward a majority.
            if path_exists(path) and _find_run_id(cluster, process) in ("", run_id):
                replicas.append(await _read_replica(process.name, ReplicaDirectory(Disk(), path)))
    return replicas


def _find_run_id(cluster: ClusterDirectory, process: ProcessInfo) -> str:
    """Return the first run id in the ledger's log, the other data of `process`, or the rest of its node.

    Return "" if all of it is damaged or from release 0.3.0. The replica's revocations must then be read.
    """
    topology, node_directory = cluster.read_topology(), cluster.get_node_directory(process.node)
    names = [other.name for other in topology.processes.values() if other.node == process.node]
    for name in dict.fromkeys([process.name, *names]):
        for group in dict.fromkeys([LEDGER_GROUP, *topology.replicas]):
            directory = ReplicaDirectory(Disk(), get_group_directory(node_directory, name, group))
            with contextlib.suppress(OSError, BodegaError):
                if run_id := read_metadata(directory.log_path).run_id:
                    return run_id
        with contextlib.suppress(OSError, BodegaError):
            if store_run_id := read_store_run_id(get_data_directory(node_directory, name)):
                return store_run_id
    return ""


def find_newest_replica(replicas: list[StoredLedger]) -> StoredLedger | None:
    """Return the intact replica with the most recent log."""
    by_position = {replica.log.position: replica for replica in replicas if replica.log}
    return by_position[max(by_position)] if by_position else None


def is_ledger_complete(cluster: ClusterDirectory, replicas: list[StoredLedger]) -> bool:
    """Tell whether the ledger runs on this host, and `replicas` hold all of its committed entries."""
    topology = cluster.read_topology()
    is_local = all(cluster.is_local(topology.processes[name]) for name in topology.replicas[LEDGER_GROUP])
    return is_local and has_local_majority(cluster, replicas)


def has_local_majority(cluster: ClusterDirectory, replicas: list[StoredLedger]) -> bool:
    """Only local replicas count: the directory of a node on another host is an outdated copy."""
    names = {process.name for process in cluster.list_local_processes()}
    return has_voter_majority({r.process_name: r.log for r in replicas if r.log and r.process_name in names})


async def _read_replica(process_name: str, directory: ReplicaDirectory) -> StoredLedger:
    """Merge the checkpoint and the log, up to the first read error.

    Uncommitted entries count too, because another replica may have committed them.
    """
    names: dict[int, str] = {}
    revocation_ids: list[int] = []
    options: RunOptions = {}
    policies: dict[int, ExclusionPolicy] = {}
    setting_changes: dict[str, int | float] = {}
    features: set[str] = set()
    norm_limit_changes: dict[str, float] = {}
    access, steering, applied_index, summary = AccessRecords(), Steering(), 0, None
    is_suspended, record, timeline_id, timeline_ends = False, BackupRecord(), 0, {0: 0}
    try:
        with open_database_copy(directory.state_path) as database:
            if live := await database.load_live_state():
                names, access = live.member_names, live.access_records
                steering, applied_index = live.steering or steering, live.applied_index
                options = get_state_options(live)
                setting_changes = asdict(live.settings) if live.settings else {}
                features.update(live.enabled_features)
                norm_limit_changes = asdict(live.outliers.limits) if live.control else {}
                policies |= live.exclusions.by_member
                is_suspended, record = live.exclusions.is_suspended, live.backup_record
                timeline_id = live.timeline_id
                timeline_ends = live.timeline_ends | {timeline_id: applied_index}
                revocation_ids += live.control.revoked_members if live.control else []
        if not path_exists(directory.log_path / METADATA_NAME):
            raise CorruptionError("the log is missing")
        store = SegmentStore(Disk(), directory.log_path, RaftSettings())
        log, _ = store.read_log()
        for index, entry in iter_entries(store, log):
            command = None if entry.command is None else commands.decode_command(entry.command)
            if isinstance(command, commands.LoggedCommand):
                command = commands.decode_command(command.command)
            if index > applied_index:
                options |= get_command_options(command)
                if isinstance(command, commands.TimelineCommand):
                    timeline_id = command.timeline_id
                timeline_ends[timeline_id] = index
            match command:
                case commands.MemberNamesCommand():
                    names |= command.names
                case commands.AccessRecordsCommand():
                    access = access.merge_records(command.records)
                case commands.ExclusionPoliciesCommand():
                    policies = {policy.member_number: policy for policy in command.policies} | policies
                    is_suspended &= command.is_initial or index <= applied_index
                case commands.SuspendExclusionsCommand() if index > applied_index:
                    is_suspended = command.is_suspended
                case commands.BackupRecordCommand():
                    record = record.merge_change(command.change)
                case commands.SettingsCommand() if index > applied_index:
                    setting_changes |= command.changes
                case commands.NormLimitsCommand() if index > applied_index:
                    norm_limit_changes |= {kind.value: limit for kind, limit in command.changes.items()}
                case commands.FeatureCommand():
                    features.add(command.name)
                case commands.RevokeCommand():
                    revocation_ids.append(command.member_number)
                case commands.RevokeIdsCommand():
                    revocation_ids += command.revocation_ids
                case commands.ScheduleCommand() | commands.PauseCommand() if index > applied_index:
                    steering = replace(steering, **asdict(command))
        if applied_index < log.base.index or not log.last_index or directory.read_damage():
            raise CorruptionError("the replica is incomplete or under repair")
        summary = LogSummary(log.position, log.membership)
    except (OSError, BodegaError, sqlite3.Error) as error:
        logger.warning("cannot read all members and operators from %s: %s", directory.path, error)
    roster = Roster(members=[], access=access).merge_members(names, revocation_ids)
    return StoredLedger(
        roster,
        steering,
        options,
        list(policies.values()),
        process_name,
        summary,
        is_suspended,
        record,
        timeline_ends,
        setting_changes,
        features,
        norm_limit_changes,
    )
