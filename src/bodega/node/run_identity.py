"""Refuses a data directory that is not known to belong to this run.

Consecutive runs have the same process names, terms and indexes. So the run id is in each log's metadata,
without which no frame is readable, and in a store's format file. A file that is missing or damaged is no
evidence: its service repairs it. Releases up to 0.3.0 stored no run id, and only `bodega migrate` adds one.
"""

import contextlib
from pathlib import Path

from bodega.node.layout import GROUPS_DIRECTORY_NAME
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.run.run_parameters import ConfigMismatchError
from bodega.raft.segments import SegmentStore, read_metadata
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.store.blob_format import FORMAT_FILE_NAME, STORE_FORMAT_VERSION

_RELEASED_FORMAT_TEXT = "bodega update store"  # What releases up to 0.3.0 wrote instead of the run id.


def check_stored_run(data_directory: Path, config: NodeConfig) -> None:
    """Raise InputError if a process's data is from another run or needs the migration. It writes nothing."""
    run_id = config.manifest.run_id
    if not (other_run_ids := read_run_ids(data_directory, config) - {run_id}):
        return
    if (stored_run_id := max(other_run_ids)) or config.requires_run_id:
        origin = f"run {stored_run_id}" if stored_run_id else "another run"
        raise ConfigMismatchError(
            f"{data_directory} holds data of {origin}, not of run {run_id}. Nothing was changed. "
            "If manifest.run_id was edited, revert the edit. Otherwise move the directory away; the process "
            "then copies its data from its peers."
        )
    raise InputError(
        f"{data_directory} holds data of release 0.3.0 or earlier. Nothing was changed. Stop all servers and "
        "run `bodega migrate DIR`; on several machines, first start `bodega migrate NODE_DIR` on each. If "
        "the other servers already serve with a later release, move this node's data/ away instead."
    )


def read_run_ids(data_directory: Path, config: NodeConfig) -> set[str]:
    """Return the run ids in a process's data, with "" for data that needs the migration."""
    run_ids = set()
    with contextlib.suppress(OSError):  # The service reports a failing disk.
        if (run_id := read_store_run_id(data_directory)) is not None:
            run_ids.add(run_id)
    for directory in get_replica_directories(data_directory, config).values():
        with contextlib.suppress(OSError, CorruptionError):
            run_ids.add(read_log_run_id(directory))
    return run_ids


def get_replica_directories(data_directory: Path, config: NodeConfig) -> dict[str, ReplicaDirectory]:
    """Return the directory of every group, whether or not it exists."""
    path = data_directory / GROUPS_DIRECTORY_NAME
    return {group: ReplicaDirectory(Disk(), path / group) for group in config.topology.replicas}


def read_log_run_id(directory: ReplicaDirectory) -> str:
    """Return "" if the log needs the migration.

    Release 0.4.0 stored a run id before it compared an adopted log with those of its peers. A branch marker
    shows that the log has followed a leader since.
    """
    metadata = read_metadata(directory.log_path)
    if metadata.is_adopted and not metadata.is_migrated and not metadata.base.membership.markers:
        log, _ = SegmentStore(Disk(), directory.log_path, RaftSettings()).read_log()
        if log.last_index and not log.membership.markers:
            return ""
    return metadata.run_id


def read_store_run_id(data_directory: Path) -> str | None:
    """Return "" if the store needs the migration, and None without evidence."""
    path = data_directory / FORMAT_FILE_NAME
    with contextlib.suppress(FileNotFoundError, CorruptionError):
        if text := read_checked_file(path, str, STORE_FORMAT_VERSION, oldest_version=1):
            return "" if text == _RELEASED_FORMAT_TEXT else text
    return None


def write_store_run_id(disk: Disk, data_directory: Path, run_id: str) -> None:
    write_checked_file(disk, data_directory / FORMAT_FILE_NAME, run_id, STORE_FORMAT_VERSION)


def claim_store_directory(disk: Disk, data_directory: Path, config: NodeConfig) -> None:
    """Store the run id if the store is new, or its format file is damaged."""
    with contextlib.suppress(OSError):  # The store reports a failing disk.
        if read_store_run_id(data_directory) is None:
            write_store_run_id(disk, data_directory, config.manifest.run_id)
