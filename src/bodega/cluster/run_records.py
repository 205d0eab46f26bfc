"""The lists beside cluster.toml: backup locations, and the ids of related runs. Each only grows."""

import contextlib
import enum
import logging
from collections.abc import Iterable
from pathlib import Path

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists

logger = logging.getLogger(__name__)


class RecordFile(enum.StrEnum):
    """Each file has one value per line."""

    BACKUP_LOCATIONS = "backup-locations"
    BACKUP_LINKS = "backup-links"  # The paths of backups as they were given, if those have a symbolic link.
    PREDECESSORS = "replaced-runs"  # The runs that this restored or next one has replaced.
    SUCCESSORS = "successor-runs"  # The claims of the seal that were made while the cluster was not running.
    SERVED_RUNS = "served-runs"  # It has this run's id once a command has read the ledger.


def read_records(cluster: ClusterDirectory, file: RecordFile) -> list[str]:
    """Skip damaged lines in a list of backups. In a list of runs they raise InputError."""
    path, values = _get_path(cluster, file), []
    lines = list(filter(None, path.read_bytes().splitlines())) if path_exists(path) else []
    for line in lines:
        with contextlib.suppress(UnicodeDecodeError):
            if b"\0" not in line:
                values.append(line.decode())
    if damaged_count := len(lines) - len(values):
        if file not in (RecordFile.BACKUP_LOCATIONS, RecordFile.BACKUP_LINKS):
            raise InputError(f"{path} is damaged; repair it so that it has one run id per line")
        logger.warning("ignoring %d damaged lines of %s", damaged_count, path)
    return values


def write_records(cluster: ClusterDirectory, file: RecordFile, values: Iterable[str]) -> None:
    Disk().replace_file(_get_path(cluster, file), "".join(f"{value}\n" for value in values).encode())


def add_record(cluster: ClusterDirectory, file: RecordFile, value: str) -> None:
    try:
        if value not in read_records(cluster, file):
            with cluster.lock_files():
                write_records(cluster, file, dict.fromkeys([*read_records(cluster, file), value]))
    except (OSError, InputError) as error:  # The directory may be a read-only or damaged copy.
        logger.warning("cannot add %s to %s: %s", value, _get_path(cluster, file), error)


def _get_path(cluster: ClusterDirectory, file: RecordFile) -> Path:
    """A named operator's file outlasts its run, so a list beside it has the run's id in its name."""
    if cluster.is_directory:
        return cluster.path / file
    run_id = cluster.read_config().plan.manifest.run_id
    return cluster.path.with_name(f"{cluster.path.name}.{file}-{run_id}")
