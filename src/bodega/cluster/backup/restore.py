"""Creates a cluster directory with a new run identity from a restore point."""

import asyncio
import contextlib
import dataclasses
import functools
import logging
import os
import pkgutil
import secrets
import time
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from bodega.cluster import initialize
from bodega.cluster.access.key_usage import inherit_usage, require_usage_import
from bodega.cluster.access.roster import Roster
from bodega.cluster.access.tag_keys import TagKeyFile, TagManifestFile
from bodega.cluster.backup import writers
from bodega.cluster.backup.authority import AuthorityFile, read_authority_file
from bodega.cluster.backup.missing_machines import find_missing_machines
from bodega.cluster.backup.node_data import NodeDataWriter
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import write_initial_policies
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.handover.directories import open_old_run, record_successor, release_on_failure
from bodega.cluster.handover.inheritance import BackupContent, Inheritance, plan_restore
from bodega.cluster.handover.old_runs import Connector, Handover, OldRun, RunState
from bodega.cluster.initialize import ClusterOptions
from bodega.cluster.node_settings import (
    NodeSettings,
    Settings,
    ask_node_settings,
    collect_node_settings,
    inherit_node_settings,
    merge_node_settings,
)
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import OPERATOR, ClusterPlan, plan_node_config
from bodega.cluster.planning.settings import SETTINGS_TYPES
from bodega.cluster.run_options import get_state_options, list_reverted_options
from bodega.cluster.run_records import RecordFile, add_record, write_records
from bodega.ledger.change_log import append_change
from bodega.ledger.live_state import LiveState
from bodega.protocol.access.access_messages import Change
from bodega.protocol.config import convert_settings, remove_retired_settings
from bodega.protocol.errors import CorruptionError, InputError, TagKeyMismatchError
from bodega.protocol.identity import Role
from bodega.protocol.records.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.run.manifest import TagManifest, TagScheme
from bodega.protocol.run.run_settings import check_member_quota
from bodega.protocol.run.steering import Steering
from bodega.protocol.tensors import count_tensor_bytes
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import read_config_file
from bodega.tagging.keys import check_tag_key
from bodega.tagging.quota import IMPORT_MARKER_FILE_NAME
from bodega.transport.certificates import issue_identity

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class RestoreOptions:
    authority_path: Path
    tag_key_path: Path | None = None
    tag_manifest_path: Path | None = None  # A separate operator holds the key.
    point_number: int | None = None  # Default: the newest.
    # Without `node_count` and `machines`, the machines and addresses are those of the newest restore point.
    node_count: int | None = None
    machines: list[Machine] | None = None
    shard_count: int | None = None  # Default: that of the newest restore point.
    settings: dict[str, dict[str, Any]] = dataclasses.field(default_factory=dict)
    previous_run_path: Path | None = None  # The replaced cluster's directory, for its revocations.
    revoked_names: tuple[str, ...] = ()  # Further members to revoke, which the backup may not know.
    revoked_operator_names: tuple[str, ...] = ()
    trusts_backup_members: bool = False  # The operator confirms that later changes may be lost.
    awaits_exclusions: bool = False  # The run waits until the members have repeated their exclusions.
    is_trial: bool = False  # It replaces no run, so it seals none, and the backup does not record it.


class RestoreResult(NamedTuple):
    cluster: ClusterDirectory
    point: RestorePoint
    is_old_cluster_serving: bool
    steering: Steering | None
    reverted_options: list[str]  # The commands that set them again.


def restore_cluster(
    repository: BackupRepository, directory: str | os.PathLike[str], options: RestoreOptions
) -> RestoreResult:
    """Fill the empty or missing `directory`. A failure before the data is complete leaves it as it was."""
    cluster = ClusterDirectory(directory)
    initialize.check_empty(cluster.path)
    newest = repository.read_newest_point()
    point = newest if options.point_number is None else repository.read_point(options.point_number)
    point_location = repository.get_point_location(point.number)
    if not point.has_lineage(newest.manifest, newest.authority_certificate):
        raise InputError(
            f"{point_location} and {repository.get_point_location(newest.number)} are from unrelated runs; "
            "move the foreign file away"
        )
    authority_file = read_authority_file(options.authority_path, point.authority_certificate, point_location)
    tag_key = _read_tag_key(options, point.manifest.tags)
    repository.check_point(point)
    state = repository.read_value(point.ledger_state, LiveState)
    if OPERATOR.name in options.revoked_operator_names:
        raise InputError(f"--revoke-operator {OPERATOR.name} names the directory, which cannot be revoked")
    for name in options.revoked_names:
        newest.roster.add_unlisted_name(name)  # It refuses an invalid name, before any seal.
    previous_run = ClusterDirectory(options.previous_run_path) if options.previous_run_path else None
    if previous_run is not None:
        previous = previous_run.read_config()
        if not newest.has_lineage(previous.plan.manifest, previous.authority.certificate):
            raise InputError(f"{previous_run.config_path} is from a run that is unrelated to the backup")
    if options.machines is None and options.node_count is None:
        previous_machines = previous_run.read_config().machines if previous_run else {}
        added_machines = find_missing_machines(newest.topology, newest.machines, previous_machines)
        newest = msgspec.structs.replace(newest, machines=newest.machines | added_machines)
    config = plan_restored_cluster(point, newest, state, options, authority_file, tag_key)
    backup = read_backup_content(repository, point, newest, state)
    run_id = config.plan.manifest.run_id
    was_stopped = previous_run is not None and previous_run.is_stopped_or_lost()
    connect_to_writer = functools.partial(
        writers.connect_to_writer, newest, issue_identity(authority_file.authority, OPERATOR)
    )

    runs: list[RunState]
    inheritance: Inheritance

    def plan_inheritance(runs: list[RunState]) -> Inheritance:
        inheritance = plan_restore(runs, backup, options.awaits_exclusions)
        _check_losses(inheritance.possible_losses, options)
        return inheritance

    def write_data() -> None:
        """The old run is sealed last, so that an interrupted restore has usually changed nothing."""
        nonlocal runs, inheritance
        writer = NodeDataWriter(repository, point, cluster, config.plan)
        asyncio.run(writer.write_history())
        saved_settings, current_settings = _select_valid_node_settings(newest), {}
        if previous_run:
            current_settings = asyncio.run(collect_node_settings(previous_run, saved_settings))
        elif runs[-1].ledger is not None:
            current_settings = asyncio.run(_fetch_node_settings(connect_to_writer))
        node_settings = merge_node_settings(saved_settings, _select_valid_files(current_settings))
        inherit_node_settings(cluster, config.machines.values(), node_settings, options.settings)
        if previous_run and was_stopped:
            _inherit_readable_usage(previous_run, cluster, config.plan)
        if not options.is_trial:
            runs = asyncio.run(handover.seal_runs(inheritance.replaced_ids))
            inheritance = plan_inheritance(runs)
        for loss in inheritance.possible_losses:
            logger.warning("%s", loss)
        write_inheritance(
            writer, cluster, inheritance, backup, options, f"point_number={point.number} {run_id=!s}"
        )
        if not options.is_trial:
            _record_restore(repository, cluster, run_id, inheritance.predecessor_ids)

    with contextlib.ExitStack() as cleanup:
        old_runs = [OldRun(RunState(newest.manifest.run_id, newest.superseded_run_ids), connect_to_writer)]
        if previous_run is not None:
            old_runs = _add_previous_run(cleanup.enter_context(open_old_run(previous_run)), *old_runs)
        handover = Handover(run_id, old_runs)
        inheritance = plan_inheritance(runs := asyncio.run(handover.read_runs()))
        with release_on_failure(handover, cluster):
            initialize.write_cluster(cluster, config, tag_key, None, inheritance.roster, write_data)
    if not options.is_trial:
        for known_cluster in filter(None, (cluster, previous_run)):
            add_record(known_cluster, RecordFile.BACKUP_LOCATIONS, repository.location)
        if previous_run is not None and runs[0].run_id in inheritance.replaced_ids:
            record_successor(previous_run, runs[0], run_id, was_stopped)
    is_serving = any(run.ledger is not None for run in runs[was_stopped:])
    reverted_options = list_reverted_options(get_state_options(state), get_state_options(inheritance.ledger))
    return RestoreResult(cluster, point, is_serving, inheritance.ledger.steering, reverted_options)


def read_backup_content(
    repository: BackupRepository, point: RestorePoint, newest: RestorePoint, state: LiveState
) -> BackupContent:
    """Damage in `newest` is a reason to restore the earlier `point`, whose state is `state`."""
    try:
        state = repository.read_value(newest.ledger_state, LiveState)
    except (InputError, CorruptionError) as error:
        logger.warning("the change log, schedule and pause are those of the chosen restore point: %s", error)
    try:
        exclusions = repository.read_exclusions(newest)
    except CorruptionError as error:
        logger.warning("cannot read the exclusions of restore point %d: %s", newest.number, error)
        exclusions = None
    chosen_exclusions = repository.read_exclusions(point) if point.number != newest.number else []
    resumptions = repository.read_resumptions()
    resumed_ids = {resumed_id for resumed_id, _ in resumptions} - {newest.manifest.run_id}
    return BackupContent(
        newest,
        state,
        exclusions,
        chosen_exclusions,
        repository.read_restored_runs(),
        resumptions,
        _read_last_exclusions(repository, resumed_ids),
    )


def _read_last_exclusions(
    repository: BackupRepository, run_ids: set[str]
) -> dict[str, list[MemberExclusions]]:
    """Return those of the last intact restore point of each of `run_ids` that has one."""
    exclusions: dict[str, list[MemberExclusions]] = {}
    for number in sorted(repository.list_numbers(), reverse=True):
        if not (remaining_ids := run_ids - exclusions.keys()):
            break
        try:
            if (point := repository.read_point(number)).manifest.run_id in remaining_ids:
                exclusions[point.manifest.run_id] = repository.read_exclusions(point)
        except (InputError, CorruptionError) as error:
            logger.warning("cannot read the exclusions of restore point %d: %s", number, error)
    return exclusions


def write_inheritance(
    writer: NodeDataWriter,
    cluster: ClusterDirectory,
    inheritance: Inheritance,
    backup: BackupContent,
    options: RestoreOptions,
    change_details: str,
) -> None:
    roster, exclusions = _add_revocations(inheritance.roster, options), inheritance.exclusions
    if options.awaits_exclusions:
        exclusions = [_mark_awaited(member, roster, backup) for member in exclusions]
    change = Change(0, int(time.time()), OPERATOR.role, OPERATOR.name, "Restore", change_details)
    # The schedule is the newest too, because an earlier one may be what damaged the model.
    changes, steering = (
        append_change(inheritance.ledger.changes, change),
        inheritance.ledger.steering or Steering(),
    )
    asyncio.run(writer.write_access_state(roster, exclusions, changes, steering))
    cluster.write_roster(roster)
    write_initial_policies(
        cluster, [ExclusionPolicy(m.policy.member_number, m.policy.quota) for m in exclusions]
    )


def _record_restore(
    repository: BackupRepository, cluster: ClusterDirectory, run_id: str, predecessor_ids: set[str]
) -> None:
    write_records(cluster, RecordFile.PREDECESSORS, sorted(predecessor_ids))
    try:
        repository.record_restored_run(run_id, predecessor_ids)
    except OSError as error:  # The backup may be read-only.
        logger.warning(
            "to replace this run, pass it as --previous-run: the backup cannot record it (%s)", error
        )


def _add_previous_run(previous: OldRun, writer: OldRun) -> list[OldRun]:
    """If both are one run, another copy of its directory may serve at the addresses of the backup."""
    if previous.cached_state.run_id != writer.cached_state.run_id:
        return [previous, writer]
    predecessor_ids = previous.cached_state.predecessor_ids | writer.cached_state.predecessor_ids
    state = previous.cached_state._replace(predecessor_ids=predecessor_ids)
    return [OldRun(state, previous.connect or writer.connect)]


async def _fetch_node_settings(connect: Connector) -> dict[str, NodeSettings]:
    async with connect() as router:
        return await ask_node_settings(router, router.topology.processes.values())


def _check_losses(losses: list[str], options: RestoreOptions) -> None:
    if losses and not options.trusts_backup_members:
        raise InputError(
            "".join(f"{loss}.\n" for loss in losses)
            + "Repeat this command while the run in use serves, or pass --previous-run with the directory of "
            "the cluster that served last, or a writable copy of it. If you have gone back from a named run, "
            "or it is that of a killed command, release the one in use with `bodega exclusions allow`. "
            "Otherwise accept the above with --trust-backup-members, and pass --revoke NAME for each member "
            "that was revoked since, or --revoke-operator NAME for a named operator"
        )


def _inherit_readable_usage(
    previous_run: ClusterDirectory, cluster: ClusterDirectory, plan: ClusterPlan
) -> None:
    """Damage in the old cluster is a reason for a restore, so it must not prevent one."""
    try:
        for process in previous_run.read_topology().processes.values():
            if process.role == ProcessRole.KEY_SERVICE and not previous_run.is_local(process):
                raise InputError(f"{previous_run.get_node_directory(process.node)} is missing")
        inherit_usage(previous_run, cluster, plan)
    except (InputError, CorruptionError) as error:
        require_usage_import(cluster, plan.topology)
        logger.warning(
            "cannot take the quota counts and limits from --previous-run: %s. Before the new key nodes can "
            "start, run `bodega key import-usage` with an intact old key node, or delete their files named "
            "%s to count from zero",
            error,
            IMPORT_MARKER_FILE_NAME,
        )


def _add_revocations(roster: Roster, options: RestoreOptions) -> Roster:
    for name in options.revoked_names:
        if roster.find_member(name) is None:
            logger.warning("the backup has no member %r; revoking that name regardless", name)
        roster = roster.add_unlisted_name(name).start_revocation(name)
        roster = roster.revoke_past_keys(Role.MEMBER, name, time.time())
    for name in options.revoked_operator_names:
        if roster.access.find_operator(name) is None:
            names = [record.name for record in roster.access.operators]
            logger.warning(
                "the backup has no operator %r, only %s; revoking that name regardless", name, names
            )
        roster = roster.revoke_past_keys(Role.OPERATOR, name, time.time())
    return roster.finish_revocations()


def _mark_awaited(member: MemberExclusions, roster: Roster, backup: BackupContent) -> MemberExclusions:
    """The member's record count is unknown, so its quota serves as the expected count."""
    number = member.policy.member_number
    if name := next((m.name for m in roster.members if m.number == number and m.revoked), None):
        has_saved_exclusions = backup.exclusions is not None and not member.policy.awaited_record_count
        if has_saved_exclusions and number in backup.newest.roster.list_revocation_ids():
            logger.warning(
                "the run does not wait for %r, which the newest restore point lists as revoked. Its saved "
                "exclusions stay; any that an unreadable run accepted from it after that point are missing",
                name,
            )
            return member
        logger.warning(
            "the run waits for %r, which is revoked and cannot repeat its exclusions. `bodega exclusions "
            "end-wait` ends that wait, and keeps the saved ones",
            name,
        )
    policy = msgspec.structs.replace(member.policy, awaited_record_count=max(1, member.policy.quota))
    return MemberExclusions(policy, member.tags)


def _read_tag_key(options: RestoreOptions, tags: TagManifest) -> bytes:
    """Return b"" if a separate operator holds the key."""
    if options.tag_key_path and not options.tag_manifest_path:
        key = read_config_file(options.tag_key_path, TagKeyFile)
        try:
            check_tag_key(tags, key.tag_key)
        except InputError as error:
            raise TagKeyMismatchError(f"{options.tag_key_path} does not fit the backup: {error}") from error
        return key.tag_key
    if options.tag_key_path or not options.tag_manifest_path:
        raise InputError("pass either --tag-key or --tag-manifest")
    if tags.scheme == TagScheme.SHARED_KEY:
        raise InputError(f"tag scheme {tags.scheme} has no key service, so it needs --tag-key")
    if read_config_file(options.tag_manifest_path, TagManifestFile).tags.public_key != tags.public_key:
        raise TagKeyMismatchError(f"{options.tag_manifest_path} is for another tag key than the backup")
    return b""


def _find_settings_problem(section: str, values: dict[str, Any], table: str) -> str:
    if section not in SETTINGS_TYPES:
        return f"[{table}.{section}] is unknown"
    try:
        convert_settings(values, pkgutil.resolve_name(SETTINGS_TYPES[section]), f"[{table}.{section}]")
    except InputError as error:
        return str(error)
    return ""


def _select_valid_files(nodes: dict[str, NodeSettings]) -> dict[str, NodeSettings]:
    """No process may have validated the current settings in a node's files yet."""

    def is_valid_file(node_name: str, file_name: str, settings: Settings) -> bool:
        for section, values in remove_retired_settings(settings).items():
            if problem := _find_settings_problem(section, values, "settings"):
                logger.warning("ignoring the current settings in %s of %s: %s", file_name, node_name, problem)
                return False
        return True

    return {
        name: NodeSettings(node.roles, dict(f for f in node.files.items() if is_valid_file(name, *f)))
        for name, node in nodes.items()
    }


def _select_valid_node_settings(point: RestorePoint) -> dict[str, NodeSettings]:
    nodes = {}
    for node_name, node in point.node_settings.items():
        nodes[node_name] = NodeSettings(node.roles, {})
        for name, settings in node.files.items():
            source = f"{name} of {node_name} in restore point {point.number}"
            nodes[node_name].files[name] = _select_valid_settings(settings, source, "settings")
    return nodes


def _select_valid_settings(saved_settings: Settings, source: str, table: str = "plan.settings") -> Settings:
    """The operator may have edited a file, and cannot correct the copy in a restore point."""
    settings = Settings()
    for section, values in remove_retired_settings(saved_settings).items():
        if not _find_settings_problem(section, values, table):
            settings[section] = values
            continue
        for name, value in values.items():
            if problem := _find_settings_problem(section, settings.get(section, {}) | {name: value}, table):
                logger.warning("ignoring the setting %s of %s: %s", name, source, problem)
            else:
                settings.setdefault(section, {})[name] = value
    return settings


def plan_restored_cluster(
    point: RestorePoint,
    newest: RestorePoint,
    state: LiveState,
    options: RestoreOptions,
    authority_file: AuthorityFile,
    tag_key: bytes,
) -> ClusterConfig:
    """The machines and their local settings are those of `newest`, since they do not belong to a cut."""
    cluster_options = ClusterOptions(
        node_count=1 if options.node_count is None else options.node_count,
        shard_count=newest.manifest.shard_count if options.shard_count is None else options.shard_count,
        machines=options.machines,
    )
    initialize.validate_options(cluster_options)
    is_key_shared = point.manifest.tags.scheme == TagScheme.SHARED_KEY
    topology, machines = initialize.plan_machines(
        cluster_options,
        point.manifest.tags.scheme,
        count_tensor_bytes(point.model_schema),
        (newest.topology, newest.machines) if options.node_count is None else None,
    )
    manifest = msgspec.structs.replace(
        point.manifest,
        run_id=secrets.token_hex(8),
        shard_count=len(topology.replicas) - 1,
        initial_cluster_version=state.cluster_version,
    )
    saved_settings = _select_valid_settings(newest.settings, f"restore point {newest.number}")
    plan = ClusterPlan(
        manifest,
        topology,
        point.model_schema,
        receipt_key=secrets.token_bytes(32),
        fake_trainer_seed=authority_file.fake_trainer_seed,
        shared_tag_key=tag_key if is_key_shared else b"",
        settings=initialize.merge_settings(saved_settings, options.settings),
        requires_run_id=True,
        run_settings=state.settings,
        enabled_features=state.enabled_features,
    )
    config = initialize.create_cluster_config(plan, machines, tag_key, authority_file.authority)
    store_machine = next(machine for machine in machines if ProcessRole.STORE in machine.roles)
    store_config = plan_node_config(plan, store_machine, config.operator_tls, tag_key)
    check_member_quota(store_config, options.settings.get("store", {}).get("member_quota_bytes", 0))
    return config
