"""Adds a restore point of a running cluster to a backup."""

import functools
import logging
from collections.abc import Awaitable, Callable

from bodega.cluster.access.roster_exchange import pull_roster
from bodega.cluster.backup.cut import STALL_TIMEOUT_SECONDS, Cut, fetch_cut
from bodega.cluster.backup.download import DEFAULT_SCAN_RATE, HistoryDownload, download_model_blobs
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import BackupObject, RestorePoint
from bodega.cluster.backup.storage import is_volume_full
from bodega.cluster.backup.writers import check_not_abandoned, check_writer, fetch_writer_seal
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.snapshot import count_tags, fetch_exclusions, merge_exclusions
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.handover.seal import Seal, fetch_seal
from bodega.cluster.health.history_check import check_ledger_history
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.node_settings import NodeSettings, fetch_node_settings, merge_node_settings
from bodega.cluster.planning.run_parameters import compare_cluster_file
from bodega.cluster.run_records import RecordFile, add_record, read_records
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.records.exclusions import MemberExclusions
from bodega.protocol.run.backup_messages import BackupRecord, ChangeBackupRecord
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router

logger = logging.getLogger(__name__)


async def create_backup(
    cluster: ClusterDirectory,
    repository: BackupRepository,
    keep_count: int | None = None,
    reads_history: bool = True,
    scan_rate: float = DEFAULT_SCAN_RATE,
) -> RestorePoint:
    """Check the cluster, and call `add_restore_point`."""
    cluster.check_started()
    await check_ledger_history(cluster)
    async with cluster.connect_as_operator() as router:
        poll = await poll_cluster(router)
        if problem := await compare_cluster_file(cluster, router, poll):
            raise InputError(f"{problem.description} {problem.action}")
        settings = await fetch_node_settings(cluster, router, poll.statuses)
        fetch_other_seal = functools.partial(
            fetch_writer_seal, operator_tls=cluster.read_config().operator_tls
        )
        return await reclaim_space_on_failure(
            repository,
            lambda: add_restore_point(
                cluster, router, repository, keep_count, reads_history, scan_rate, settings, fetch_other_seal
            ),
            keep_count,
        )


async def reclaim_space_on_failure(
    repository: BackupRepository,
    add_point: Callable[[], Awaitable[RestorePoint]],
    keep_count: int | None = None,
    may_retry: bool = True,
) -> RestorePoint:
    """If the volume is full, delete the files of unfinished backups, and call `add_point` once more.

    They are otherwise kept, because a backup that is still running cannot be told from one that was killed.
    """
    try:
        return await add_point()
    except OSError as error:
        has_freed_space = is_volume_full(error) and await run_blocking(_free_space, repository, keep_count)
        if not (has_freed_space and may_retry):
            raise
    logger.warning("%s is full; starting again without the files of unfinished backups", repository.location)
    return await reclaim_space_on_failure(repository, add_point, keep_count, may_retry=False)


def _free_space(repository: BackupRepository, keep_count: int | None) -> bool:
    """Return whether a file was deleted. A backup may also have been killed just before it pruned."""
    has_freed_space = repository.discard_unfinished_points()
    if keep_count and len(repository.list_numbers()) > keep_count:
        repository.check_point(repository.read_newest_point())
        has_freed_space |= bool(repository.prune_points(keep_count))
    return has_freed_space


async def add_restore_point(
    cluster: ClusterDirectory,
    router: Router,
    repository: BackupRepository,
    keep_count: int | None = None,
    reads_history: bool = True,
    scan_rate: float = DEFAULT_SCAN_RATE,
    node_settings: dict[str, NodeSettings] | None = None,
    fetch_other_seal: Callable[[RestorePoint], Awaitable[Seal]] | None = None,
) -> RestorePoint:
    """Afterwards keep only the newest `keep_count` restore points, or all.

    Without `reads_history`, the earlier updates and tags are checked only by their files' sizes.
    `fetch_other_seal` is called if another run wrote the newest restore point.
    """
    config = cluster.read_config()
    run_id = config.plan.manifest.run_id
    seal = await fetch_seal(router)
    previous = await run_blocking(repository.start_point)
    restored_runs = await run_blocking(repository.read_restored_runs)
    predecessor_ids = {*read_records(cluster, RecordFile.PREDECESSORS), *restored_runs.get(run_id, ())}
    if previous is not None:
        newest_id = previous.manifest.run_id
        is_replaced = newest_id in seal.successor_ids or run_id in restored_runs.get(newest_id, ())
        check_writer(repository, previous, config, predecessor_ids, is_replaced)
        writer_seal = await fetch_other_seal(previous) if fetch_other_seal and newest_id != run_id else Seal()
        await run_blocking(check_not_abandoned, repository, previous, run_id, seal.abandoned_ids, writer_seal)
        predecessor_ids |= previous.superseded_run_ids
    cut, unix_time = await fetch_cut(router), int(router.runtime.get_unix_time())
    # The model comes first, because the stores soon delete a superseded version that nobody reads.
    stored_blobs = previous.model_blobs if previous else []
    model_blobs = await download_model_blobs(router, repository, cut.model, stored_blobs)
    is_incremental = await run_blocking(_can_extend, repository, previous, config, cut, reads_history)
    download = HistoryDownload(router, repository, cut, previous if is_incremental else None, scan_rate)
    history = await download.download_objects()
    exclusions = await fetch_exclusions(router)
    await pull_roster(cluster, router, STALL_TIMEOUT_SECONDS)
    roster = cluster.read_roster().merge_roster(previous.roster) if previous else cluster.read_roster()
    exclusions_object = None
    if exclusions or (previous and previous.exclusions):
        exclusions_object = await run_blocking(_write_exclusions, repository, exclusions, previous)
    earlier_settings = previous.node_settings if previous and previous.manifest.run_id == run_id else {}
    nodes = {process.node for process in router.topology.processes.values()}
    node_settings = merge_node_settings(earlier_settings, node_settings or {})
    point = RestorePoint(
        number=repository.next_number,
        unix_time=unix_time,
        manifest=config.plan.manifest,
        model_schema=config.plan.model_schema,
        settings=config.plan.settings,
        node_settings={name: node for name, node in node_settings.items() if name in nodes},
        topology=cut.state.get_topology(config.plan.topology),
        machines=cluster.read_config().machines,
        authority_certificate=config.authority.certificate,
        node_name_suffix=config.authority.node_name_suffix,
        roster=roster.finish_revocations(),
        superseded_run_ids=frozenset(predecessor_ids),
        successor_run_ids=frozenset(new_id for new_id, old_ids in restored_runs.items() if run_id in old_ids),
        mark=cut.mark,
        record_count=cut.state.record_count,
        model=cut.model,
        model_blobs=model_blobs,
        ledger_state=repository.write_value(cut.state),
        history=history,
        exclusions=exclusions_object,
    )
    await run_blocking(repository.write_point, point)
    add_record(cluster, RecordFile.BACKUP_LOCATIONS, repository.location)
    await router.call_leader(ChangeBackupRecord(BackupRecord(unix_time)), STALL_TIMEOUT_SECONDS)
    await run_blocking(repository.prune_points, keep_count)
    return point


def _write_exclusions(
    repository: BackupRepository, exclusions: list[MemberExclusions], previous: RestorePoint | None
) -> BackupObject:
    """Add those of `previous`, which a cluster lacks after a rollback of its disks or a forced recovery."""
    try:
        merged = merge_exclusions(exclusions + (repository.read_exclusions(previous) if previous else []))
    except CorruptionError as error:
        if isinstance(error.__cause__, OSError):  # The file may be intact, and the only copy.
            raise CorruptionError(
                f"{error}. It has the previous restore point's exclusions; delete it if it is lost"
            ) from error
        logger.warning("cannot read the exclusions of the previous restore point: %s", error)
        merged = exclusions
    if missing_count := count_tags(merged) - count_tags(exclusions):
        logger.warning(
            "the cluster lacks %d exclusions of the previous restore point, and can train those records. "
            "The backup keeps them; restore it, or have the members repeat `bodega exclude`",
            missing_count,
        )
    return repository.write_value(merged)


def _can_extend(
    repository: BackupRepository,
    point: RestorePoint | None,
    config: ClusterConfig,
    cut: Cut,
    reads_history: bool,
) -> bool:
    """A restored or rolled back cluster uses update numbers again, so `point` must be in its history."""
    if point is None or point.manifest.run_id != config.plan.manifest.run_id:
        return False
    if not cut.state.contains_mark(point.mark):
        return False
    find_damage = repository.find_damage if reads_history else repository.find_missing_objects
    if damage := find_damage(point.history.list_objects()):
        logger.warning("copying the whole history again: %s", min(damage.values()))
    return not damage
