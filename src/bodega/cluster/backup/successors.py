"""Tells a cluster directory which restored or next runs have replaced its own.

A successor is recorded in the old ledger if that answers, and otherwise in the old directory. A restore also
records it in the backup, which matters if neither can be written.

The backup from which a run was restored is the authority on whether that restore has been abandoned. A
resumption of the old run must be recorded there, and a restore that reads the new directory looks there.
"""

import contextlib
import logging
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.access.stored_ledger import find_newest_replica, read_stored_ledgers
from bodega.cluster.backup.lineage import RunLineage
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import has_undelivered_suspension
from bodega.ledger.suspensions import get_suspension_path, list_suspending_run_ids
from bodega.protocol.backup_messages import ChangeBackupRecord
from bodega.protocol.errors import InputError
from bodega.protocol.exclusion_messages import GetExclusionPolicies
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

# Each of these files has one value per line.
_LOCATIONS_FILE_NAME = "backup-locations"
_LINKS_FILE_NAME = "backup-links"  # The paths of backups as they were given, if those have a symbolic link.
_PREDECESSORS_FILE_NAME = "replaced-runs"
_SUCCESSORS_FILE_NAME = "successor-runs"

# Prefixes of the successors' ids in the ledger, the directory and the markers. A restored run's has none.
NEXT_RUN_PREFIX = "next_"
PENDING_PREFIX = "pending_"  # The marker of an unfinished command, which names no successor.


class Succession(NamedTuple):
    is_suspended: bool = False  # A successor has been created or is being created. See SuspendExclusions.
    successor_ids: frozenset[str] = frozenset()
    abandoned_ids: frozenset[str] = frozenset()  # The successors after which the operator resumed this run.
    next_run_ids: frozenset[str] = frozenset()  # The successors that were not restored from a backup.


def add_backup_location(cluster: ClusterDirectory, location: str) -> None:
    _add_line(cluster, _get_locations_path(cluster), location)


def read_backup_locations(cluster: ClusterDirectory) -> list[str]:
    return _read_lines(_get_locations_path(cluster))


def add_backup_link(cluster: ClusterDirectory, path: str) -> None:
    _add_line(cluster, _get_locations_path(cluster, _LINKS_FILE_NAME), path)


def read_backup_links(cluster: ClusterDirectory) -> list[str]:
    return _read_lines(_get_locations_path(cluster, _LINKS_FILE_NAME))


def add_successor(cluster: ClusterDirectory, recorded_id: str) -> None:
    _add_line(cluster, cluster.path / _SUCCESSORS_FILE_NAME, recorded_id)


def write_missing_markers(cluster: ClusterDirectory) -> None:
    """Call it before the nodes start. It suspends those that were unmounted while the run was replaced."""
    if not (has_undelivered_suspension(cluster) and cluster.is_idle(cluster.read_topology())):
        return
    run_id = cluster.read_config().plan.manifest.run_id
    for successor_id in _read_lines(cluster.path / _SUCCESSORS_FILE_NAME):
        for node_directory in cluster.list_node_directories():
            with contextlib.suppress(OSError):  # `deliver_initial_quotas` suspends the run too, but later.
                get_suspension_path(node_directory, run_id, successor_id).touch(0o600)
                Disk().sync_directory(node_directory)


def write_predecessors(cluster: ClusterDirectory, run_ids: Iterable[str]) -> None:
    _write_lines(cluster.path / _PREDECESSORS_FILE_NAME, sorted(run_ids))


def read_predecessors(cluster: ClusterDirectory) -> list[str]:
    return _read_lines(cluster.path / _PREDECESSORS_FILE_NAME)


async def fetch_succession(router: Router) -> Succession:
    policies = await router.call_leader(GetExclusionPolicies(), LEDGER_TIMEOUT_SECONDS)
    record = await router.call_leader(ChangeBackupRecord(), LEDGER_TIMEOUT_SECONDS)
    return _create_succession(policies.is_suspended, record.restored_run_ids)


async def find_ledger_succession(cluster: ClusterDirectory) -> Succession:
    """Ask the ledger, or else read its files and the markers on this host."""
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            return await fetch_succession(router)
    return await _read_stored_succession(cluster, cluster.read_config().plan.manifest.run_id)


async def find_succession(cluster: ClusterDirectory, added_locations: Iterable[str] = ()) -> Succession:
    """Combine the records of the ledger, the directory, its backups and `added_locations`."""
    run_id, succession = cluster.read_config().plan.manifest.run_id, await find_ledger_succession(cluster)
    local = _create_succession(True, _read_lines(cluster.path / _SUCCESSORS_FILE_NAME))
    successor_ids = {*succession.successor_ids, *local.successor_ids}
    for location in [*read_backup_locations(cluster), *added_locations]:
        try:
            restores = await run_blocking(BackupRepository(location).read_restored_runs)
        except (OSError, InputError) as error:
            logger.warning("cannot tell whether a run has been restored from %s: %s", location, error)
        else:
            successor_ids.update(new_id for new_id, old_ids in restores.items() if run_id in old_ids)
    return succession._replace(
        successor_ids=frozenset(successor_ids), next_run_ids=succession.next_run_ids | local.next_run_ids
    )


def read_known_resumptions(cluster: ClusterDirectory) -> tuple[set[tuple[str, str]], bool]:
    """Return the resumptions in the backups that `cluster` has used, and whether all of those were read."""
    resumptions, is_complete = set[tuple[str, str]](), True
    for location in read_backup_locations(cluster):
        try:
            repository = BackupRepository(location)
            resumptions |= repository.read_resumptions()
            is_complete &= bool(repository.list_numbers())  # An empty directory may be a mount point.
        except (OSError, InputError):  # `find_succession` reports it.
            is_complete = False
    return resumptions, is_complete


async def record_resumption(
    cluster: ClusterDirectory, backup_locations: Iterable[str], ignores_unavailable_backups: bool
) -> None:
    """Tell the run's backups that it is in use again, so that a restore from them must read it.

    Call it before the suspension ends. `backup_locations` add to those that the directory has used.
    """
    run_id = cluster.read_config().plan.manifest.run_id
    added_locations = [await run_blocking(_resolve_backup, location, run_id) for location in backup_locations]
    succession = await find_succession(cluster, added_locations)
    if not succession.successor_ids:
        return
    locations = dict.fromkeys([*read_backup_locations(cluster), *added_locations])

    def report_problem(problem: str) -> None:
        problem += ", so a restore could miss this run's later exclusions and revocations"
        if succession.is_suspended and not ignores_unavailable_backups:
            raise InputError(
                f"{problem}. The run stays suspended. Make its backups writable, and name each with "
                "--backup; if nobody will restore from the others, pass --ignore-unavailable-backups"
            )
        logger.warning("%s", problem)

    repositories, unknown_ids = [], succession.successor_ids - succession.next_run_ids
    for location in locations:
        try:
            repository = await run_blocking(BackupRepository, location)
            unknown_ids = unknown_ids.difference(await run_blocking(repository.read_restored_runs))
            repositories.append(repository)
        except (OSError, InputError) as error:
            report_problem(f"{location} cannot record the resumption ({error})")
    if unknown_ids and succession.is_suspended:
        report_problem(
            f"{cluster.path} does not know the backup from which run {', '.join(sorted(unknown_ids))} was "
            "restored, or that backup was read-only then and has no record of the restore"
        )
    for repository in repositories:
        try:
            await run_blocking(repository.record_resumption, run_id, succession.successor_ids)
        except (OSError, InputError) as error:
            report_problem(f"{repository.location} cannot record the resumption ({error})")
    for location in added_locations:
        add_backup_location(cluster, location)


def _resolve_backup(location: str, run_id: str) -> str:
    """Return the absolute location. Raise InputError unless that backup has a record of run `run_id`."""
    repository = BackupRepository(location)
    lineage = RunLineage(repository.read_restored_runs(), repository.read_newest_point())
    if run_id not in lineage.list_run_ids():
        raise InputError(f"{repository.location} is not a backup of run {run_id}")
    return repository.location


async def _read_stored_succession(cluster: ClusterDirectory, run_id: str) -> Succession:
    if not cluster.is_directory:
        return Succession()
    replica = find_newest_replica(await read_stored_ledgers(cluster))
    known_ids = frozenset(replica.backup_record.restored_run_ids if replica else ())
    is_suspended = bool(replica and replica.is_suspended) or has_undelivered_suspension(cluster)
    for node_directory in cluster.list_node_directories():
        is_suspended |= bool(list_suspending_run_ids(node_directory, run_id) - known_ids)
    return _create_succession(is_suspended, known_ids)


def _create_succession(is_suspended: bool, recorded_ids: Collection[str]) -> Succession:
    run_ids = frozenset(
        item.removeprefix(NEXT_RUN_PREFIX) for item in recorded_ids if not item.startswith(PENDING_PREFIX)
    )
    abandoned_ids = frozenset[str]() if is_suspended else run_ids
    return Succession(is_suspended, run_ids, abandoned_ids, next_run_ids=run_ids.difference(recorded_ids))


def _get_locations_path(cluster: ClusterDirectory, file_name: str = _LOCATIONS_FILE_NAME) -> Path:
    """A named operator's file outlasts its run, so the list beside it has the run's id in its name."""
    if cluster.is_directory:
        return cluster.path / file_name
    run_id = cluster.read_config().plan.manifest.run_id
    return cluster.path.with_name(f"{cluster.path.name}.{file_name}-{run_id}")


def _add_line(cluster: ClusterDirectory, path: Path, line: str) -> None:
    try:
        with cluster.lock_files():
            if line not in (lines := _read_lines(path)):
                _write_lines(path, [*lines, line])
    except OSError as error:  # The directory may be a read-only copy.
        logger.warning("cannot add %s to %s: %s", line, path, error)


def _write_lines(path: Path, lines: list[str]) -> None:
    Disk().replace_file(path, "".join(f"{line}\n" for line in lines).encode())


def _read_lines(path: Path) -> list[str]:
    return path.read_text().splitlines() if path_exists(path) else []
