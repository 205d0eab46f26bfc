"""Creates a cluster directory with a new run identity from a restore point."""

import asyncio
import dataclasses
import functools
import logging
import os
import secrets
import time
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from bodega.cluster import initialize
from bodega.cluster.access.key_usage import inherit_usage, require_usage_import
from bodega.cluster.access.revocation import collect_revocations
from bodega.cluster.access.roster import Roster
from bodega.cluster.access.tag_keys import TagKeyFile, TagManifestFile
from bodega.cluster.backup.authority import AuthorityFile, read_authority_file
from bodega.cluster.backup.members import (
    collect_controls,
    connect_to_old_run,
    fetch_old_changes,
    fetch_old_controls,
    fetch_old_roster,
    has_successor,
    report_restored_run,
)
from bodega.cluster.backup.node_data import NodeDataWriter
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.backup.successors import add_backup_location
from bodega.cluster.directory import ClusterConfig, ClusterDirectory
from bodega.cluster.exclusions.inheritance import CollectedExclusions, ExclusionCollector
from bodega.cluster.exclusions.initial_quotas import write_initial_policies
from bodega.cluster.exclusions.snapshot import merge_exclusions
from bodega.cluster.initialize import ClusterOptions
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import OPERATOR, ClusterPlan
from bodega.cluster.run_options import get_state_options, list_reverted_options
from bodega.ledger.change_log import append_change
from bodega.ledger.live_state import LiveState
from bodega.protocol.access_messages import Change
from bodega.protocol.config import remove_retired_settings
from bodega.protocol.errors import CorruptionError, InputError, TagKeyMismatchError
from bodega.protocol.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.identity import Role
from bodega.protocol.manifest import TagManifest, TagScheme
from bodega.protocol.steering import Steering
from bodega.protocol.tensors import count_tensor_bytes
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.runtime.config_file import read_config_file
from bodega.tagging.keys import check_tag_key
from bodega.tagging.quota import IMPORT_MARKER_FILE_NAME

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
    is_trial: bool = False  # It replaces no run, so neither the backup nor the old ledger records it.


class RestoreResult(NamedTuple):
    cluster: ClusterDirectory
    point: RestorePoint
    is_old_cluster_serving: bool
    steering: Steering | None
    reverted_options: list[str]  # The commands that set them again.


def restore_cluster(
    repository: BackupRepository, directory: str | os.PathLike[str], options: RestoreOptions
) -> RestoreResult:
    """Fill the empty or missing `directory`. A failure leaves it as it was."""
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
    config = plan_restored_cluster(point, newest, state, options, authority_file, tag_key)
    old_roster = asyncio.run(fetch_old_roster(newest, authority_file.authority))
    restored_run_ids = set(repository.read_restored_runs())
    roster = _merge_rosters(newest, old_roster, restored_run_ids, options)
    previous_run = ClusterDirectory(options.previous_run_path) if options.previous_run_path else None
    changes = asyncio.run(fetch_old_changes(newest, authority_file.authority)) if old_roster else ()
    newest_state, steering, reverted_options = _read_newest_state(repository, newest, state), None, []
    if state.cluster_version >= CLUSTER_VERSION_5:  # An earlier schedule may be what damaged the model.
        controls = None
        if previous_run and previous_run.read_config().plan.manifest.run_id not in newest.superseded_run_ids:
            controls = asyncio.run(collect_controls(previous_run))
        if controls is None and old_roster:
            controls = asyncio.run(fetch_old_controls(newest, authority_file.authority))
        steering, newest_options = controls or (
            newest_state.steering or Steering(),
            get_state_options(newest_state),
        )
        reverted_options = list_reverted_options(get_state_options(state), newest_options)
    details = f"point_number={point.number} run_id={config.plan.manifest.run_id}"
    changes = append_change(  # Like the revocations, the change log is never rolled back.
        changes or newest_state.changes,
        Change(0, int(time.time()), OPERATOR.role, OPERATOR.name, "Restore", details),
    )

    def write_data() -> None:
        asyncio.run(
            NodeDataWriter(repository, point, cluster, config.plan, exclusions).write_data(
                roster, changes=changes, steering=steering
            )
        )
        write_initial_policies(
            cluster, [ExclusionPolicy(m.policy.member_number, m.policy.quota) for m in exclusions]
        )
        if previous_run and previous_run.is_stopped():
            _inherit_readable_usage(previous_run, cluster, config.plan)

    with ExclusionCollector(suspends_runs=not options.is_trial) as collector:
        sources: dict[str, CollectedExclusions] = {}  # By run id.
        if old_roster is not None:
            connect = functools.partial(connect_to_old_run, newest, authority_file.authority)
            sources[newest.manifest.run_id] = collector.collect_from_servers(connect)
        if previous_run and (previous_id := previous_run.read_config().plan.manifest.run_id) not in sources:
            sources[previous_id] = collector.collect_from_directory(previous_run)
        exclusions = _merge_exclusion_sources(repository, point, newest, sources, roster, options)
        initialize.write_cluster(cluster, config, tag_key, None, roster, write_data)
    if not options.is_trial:
        run_id = config.plan.manifest.run_id
        for known_cluster in filter(None, (cluster, previous_run)):
            add_backup_location(known_cluster, repository.location)
        replaced_run_ids = {newest.manifest.run_id, *newest.superseded_run_ids, *restored_run_ids}
        try:
            repository.record_restored_run(run_id, replaced_run_ids)
        except OSError as error:  # The backup may be read-only.
            logger.warning(
                "to replace this run, pass it as --previous-run: the backup cannot record it (%s)", error
            )
        if old_roster is not None:
            asyncio.run(report_restored_run(newest, authority_file.authority, run_id))
    return RestoreResult(cluster, point, old_roster is not None, steering, reverted_options)


def _read_newest_state(repository: BackupRepository, newest: RestorePoint, state: LiveState) -> LiveState:
    """Damage in the newest restore point is a reason to restore an earlier one, whose state is `state`."""
    try:
        return repository.read_value(newest.ledger_state, LiveState)
    except (InputError, CorruptionError) as error:
        logger.warning("the change log, schedule and pause are those of the chosen restore point: %s", error)
        return state


def _inherit_readable_usage(
    previous_run: ClusterDirectory, cluster: ClusterDirectory, plan: ClusterPlan
) -> None:
    """Damage in the old cluster is a reason for a restore, so it must not prevent one."""
    try:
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


def _merge_rosters(
    newest: RestorePoint, old_roster: Roster | None, restored_run_ids: set[str], options: RestoreOptions
) -> Roster:
    """Raise InputError if a revocation may be missing, unless the operator has accepted that."""
    roster = newest.roster.merge_roster(old_roster) if old_roster else newest.roster
    is_complete = old_roster is not None
    unknown_run_ids = restored_run_ids - {newest.manifest.run_id, *newest.superseded_run_ids}
    if options.previous_run_path is not None:
        previous_run = ClusterDirectory(options.previous_run_path)
        previous = previous_run.read_config()
        if not newest.has_lineage(previous.plan.manifest, previous.authority.certificate):
            raise InputError(f"{previous_run.config_path} is from a run that is unrelated to the backup")
        is_superseded = previous.plan.manifest.run_id in newest.superseded_run_ids
        is_superseded |= has_successor(previous_run)
        if asyncio.run(collect_revocations(previous_run)):
            is_complete |= not is_superseded
            unknown_run_ids.discard(previous.plan.manifest.run_id)
        roster = previous_run.read_roster().merge_roster(roster)
    if not (is_complete or options.trusts_backup_members):
        raise InputError(
            f"the ledger of run {newest.manifest.run_id} does not answer, so a member that was revoked "
            f"after {newest.format_time()} would be admitted again. Pass --previous-run with the directory "
            "of the cluster that served last, which may be an earlier restore. If that is lost or does not "
            "suffice, pass --trust-backup-members, and --revoke NAME for each such member, or "
            "--revoke-operator NAME for a named operator. Members must then repeat their later exclusions; "
            "--await-exclusions makes the run wait for that"
        )
    if unknown_run_ids and not options.trusts_backup_members:
        raise InputError(
            f"the runs {sorted(unknown_run_ids)} were restored from this backup and never backed up, so a "
            "member that one of them revoked would be admitted again. Pass --previous-run with the one that "
            "served last; for any other, pass --trust-backup-members, and --revoke NAME for each such member"
            ", or --revoke-operator NAME for a named operator"
        )
    for name in options.revoked_names:
        if roster.find_member(name) is None:
            logger.warning("the backup has no member %r; revoking that name regardless", name)
        roster = roster.add_unlisted_name(name).start_revocation(name)
        roster = roster.revoke_past_keys(Role.MEMBER, name, time.time())
    for name in options.revoked_operator_names:
        roster = roster.revoke_past_keys(Role.OPERATOR, name, time.time())
    return roster.finish_revocations(uses_name_ids=True)


def _merge_exclusion_sources(
    repository: BackupRepository,
    point: RestorePoint,
    newest: RestorePoint,
    sources: dict[str, CollectedExclusions],
    roster: Roster,
    options: RestoreOptions,
) -> list[MemberExclusions]:
    """Raise InputError if an exclusion may be missing, unless the operator has accepted that."""
    # A run that `newest` does not know was restored from it later, so that run's lifts count first.
    run_ids = sorted(sources.keys() - newest.superseded_run_ids, key=newest.manifest.run_id.__eq__)
    parts = [member for run_id in run_ids for member in sources[run_id].members]
    is_complete = bool(run_ids) and sources[run_ids[0]].is_complete
    if run_ids and not sources[run_ids[0]].has_all_members:
        problem = (
            f"the ledger of run {run_ids[0]} did not report who may exclude records, so the exclusions of a "
            f"member that was permitted after {newest.format_time()} can be lost"
        )
        if not options.trusts_backup_members:
            raise InputError(
                f"{problem}. Repeat this command while that run serves, or with --previous-run once it is "
                "stopped, or pass --trust-backup-members to accept that"
            )
        logger.warning("%s", problem)
    try:
        parts += repository.read_exclusions(newest)
        may_have_exclusions = bool(parts)
    except CorruptionError as error:  # Damage in `newest` is a reason to restore an earlier point.
        logger.warning("cannot read the exclusions of restore point %d: %s", newest.number, error)
        parts += repository.read_exclusions(point)
        may_have_exclusions, newest = True, point
    exclusions = merge_exclusions(parts)
    if options.awaits_exclusions:
        return [_mark_awaited(member) for member in exclusions]
    if may_have_exclusions and not is_complete:
        numbers = {member.policy.member_number for member in exclusions}
        names = [member.name for member in roster.members if member.number in numbers]
        problem = (
            f"the old cluster's shards cannot be read, so the records that members such as {names} have "
            f"excluded after {newest.format_time()} can be trained until they repeat `bodega exclude`"
        )
        if not options.trusts_backup_members:
            raise InputError(
                f"{problem}. Pass --await-exclusions to train nothing until then, or --trust-backup-members "
                "to accept that"
            )
        logger.warning("%s; with --await-exclusions, the restored run would wait for that", problem)
    return exclusions


def _mark_awaited(member: MemberExclusions) -> MemberExclusions:
    """The member's record count is unknown, so its quota serves as the expected count."""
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
    plan = ClusterPlan(
        manifest,
        topology,
        point.model_schema,
        receipt_key=secrets.token_bytes(32),
        fake_trainer_seed=authority_file.fake_trainer_seed,
        shared_tag_key=tag_key if is_key_shared else b"",
        settings=initialize.merge_settings(remove_retired_settings(newest.settings), options.settings),
        requires_run_id=True,
        run_settings=state.settings,
        enabled_features=state.enabled_features,
    )
    return initialize.create_cluster_config(plan, machines, tag_key, authority_file.authority)
