"""Tells a cluster directory which restored or next runs have replaced its own.

A successor is recorded in the old ledger if that answers, and otherwise in the old directory. A restore also
records it in the backup, which matters if neither can be written.
"""

import contextlib
import logging
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.access.stored_ledger import find_newest_replica, read_stored_ledgers
from bodega.cluster.backup.lineage import RunLineage
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import has_undelivered_suspension
from bodega.ledger.suspensions import list_suspending_run_ids
from bodega.protocol.backup_messages import ChangeBackupRecord
from bodega.protocol.errors import InputError
from bodega.protocol.exclusion_messages import GetExclusionPolicies
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

# Each of these files has one value per line.
_LOCATIONS_FILE_NAME = "backup-locations"
_PREDECESSORS_FILE_NAME = "replaced-runs"
_SUCCESSORS_FILE_NAME = "successor-runs"

PENDING_PREFIX = "pending_"  # Before the id in the marker of an unfinished command. It names no successor.


class Succession(NamedTuple):
    is_suspended: bool = False  # A successor has been created or is being created. See SuspendExclusions.
    successor_ids: frozenset[str] = frozenset()
    abandoned_ids: frozenset[str] = frozenset()  # The successors after which the operator resumed this run.
    has_backup: bool = True  # False only if the serving ledger knows of none.
    can_be_suspended: bool = True  # False below cluster version 5, whose ledger records nothing.


def add_backup_location(cluster: ClusterDirectory, location: str) -> None:
    if cluster.is_directory:
        _add_line(cluster, _LOCATIONS_FILE_NAME, location)


def add_successor(cluster: ClusterDirectory, run_id: str) -> None:
    _add_line(cluster, _SUCCESSORS_FILE_NAME, run_id)


def write_predecessors(cluster: ClusterDirectory, run_ids: Iterable[str]) -> None:
    _write_lines(cluster.path / _PREDECESSORS_FILE_NAME, sorted(run_ids))


def read_predecessors(cluster: ClusterDirectory) -> list[str]:
    return _read_lines(cluster, _PREDECESSORS_FILE_NAME)


async def fetch_succession(router: Router) -> Succession:
    control = await router.call_leader(WatchControlState(-1), LEDGER_TIMEOUT_SECONDS)
    if control is None or control.cluster_version < CLUSTER_VERSION_5:
        return Succession(can_be_suspended=False)
    policies = await router.call_leader(GetExclusionPolicies(), LEDGER_TIMEOUT_SECONDS)
    record = await router.call_leader(ChangeBackupRecord(), LEDGER_TIMEOUT_SECONDS)
    succession = _create_succession(policies.is_suspended, frozenset(record.restored_run_ids))
    return succession._replace(has_backup=record.point_unix_time > 0)


async def find_succession(cluster: ClusterDirectory, added_locations: Iterable[str] = ()) -> Succession:
    """Combine the records of the ledger, the directory, its backups and `added_locations`."""
    run_id, succession = cluster.read_config().plan.manifest.run_id, None
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            succession = await fetch_succession(router)
    succession = succession or await _read_stored_succession(cluster, run_id)
    successor_ids = {*succession.successor_ids, *_read_lines(cluster, _SUCCESSORS_FILE_NAME)}
    for location in [*_read_lines(cluster, _LOCATIONS_FILE_NAME), *added_locations]:
        try:
            restores = await run_blocking(BackupRepository(location).read_restored_runs)
        except (OSError, InputError) as error:
            logger.warning("cannot tell whether a run has been restored from %s: %s", location, error)
        else:
            successor_ids.update(new_id for new_id, old_ids in restores.items() if run_id in old_ids)
    return succession._replace(successor_ids=frozenset(successor_ids))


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
    locations = dict.fromkeys([*_read_lines(cluster, _LOCATIONS_FILE_NAME), *added_locations])

    def report_problem(problem: str) -> None:
        problem += ", so a restore could miss this run's later exclusions and revocations"
        if succession.is_suspended and not ignores_unavailable_backups:
            raise InputError(
                f"{problem}. The run stays suspended. Make its backups writable, and name each with "
                "--backup; if nobody will restore from the others, pass --ignore-unavailable-backups"
            )
        logger.warning("%s", problem)

    if not locations and succession.is_suspended and succession.has_backup:
        report_problem(f"{cluster.path} names no backup that could record the resumption")
    for location in locations:
        try:
            await run_blocking(BackupRepository(location).record_resumption, run_id, succession.successor_ids)
        except (OSError, InputError) as error:
            report_problem(f"{location} cannot record the resumption ({error})")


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


def _create_succession(is_suspended: bool, ledger_run_ids: frozenset[str]) -> Succession:
    run_ids = frozenset(run_id for run_id in ledger_run_ids if not run_id.startswith(PENDING_PREFIX))
    return Succession(is_suspended, run_ids, frozenset() if is_suspended else run_ids)


def _add_line(cluster: ClusterDirectory, file_name: str, line: str) -> None:
    try:
        with cluster.lock_files():
            if line not in (lines := _read_lines(cluster, file_name)):
                _write_lines(cluster.path / file_name, [*lines, line])
    except OSError as error:  # The directory may be a read-only copy.
        logger.warning("cannot add %s to %s: %s", line, cluster.path / file_name, error)


def _write_lines(path: Path, lines: list[str]) -> None:
    Disk().replace_file(path, "".join(f"{line}\n" for line in lines).encode())


def _read_lines(cluster: ClusterDirectory, file_name: str) -> list[str]:
    path = cluster.path / file_name
    return path.read_text().splitlines() if path_exists(path) else []
