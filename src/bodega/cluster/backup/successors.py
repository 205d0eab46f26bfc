"""Tells a cluster directory which runs have been restored in place of its own.

A restore records its run in the backup, and in the old ledger if that answers. A directory lists the backups
that it has used, so it finds the first record while its cluster is stopped.
"""

import contextlib
import logging

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.backup_messages import ChangeBackupRecord
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import WatchControlState
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.tasks import run_blocking

logger = logging.getLogger(__name__)

_LOCATIONS_FILE_NAME = "backup-locations"  # One per line.


def add_backup_location(cluster: ClusterDirectory, location: str) -> None:
    if not cluster.is_directory:
        return
    try:
        with cluster.lock_files():
            if location not in (locations := _read_locations(cluster)):
                text = "".join(f"{line}\n" for line in [*locations, location])
                Disk().replace_file(cluster.path / _LOCATIONS_FILE_NAME, text.encode())
    except OSError as error:  # The directory may be a read-only copy.
        logger.warning("cannot record the backup's location in %s: %s", cluster.path, error)


async def find_successor_run_ids(cluster: ClusterDirectory) -> set[str]:
    run_id, successor_ids = cluster.read_config().plan.manifest.run_id, set[str]()
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            control = await router.call_leader(WatchControlState(-1), LEDGER_TIMEOUT_SECONDS)
            if control and control.cluster_version >= CLUSTER_VERSION_5:
                record = await router.call_leader(ChangeBackupRecord(), LEDGER_TIMEOUT_SECONDS)
                successor_ids.update(record.restored_run_ids)
    for location in _read_locations(cluster):
        try:
            restores = await run_blocking(BackupRepository(location).read_restored_runs)
        except (OSError, InputError) as error:
            logger.warning("cannot tell whether a run has been restored from %s: %s", location, error)
        else:
            successor_ids.update(new_id for new_id, old_ids in restores.items() if run_id in old_ids)
    return successor_ids


def _read_locations(cluster: ClusterDirectory) -> list[str]:
    path = cluster.path / _LOCATIONS_FILE_NAME
    return path.read_text().splitlines() if path_exists(path) else []
