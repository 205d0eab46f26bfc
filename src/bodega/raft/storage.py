"""The directory of one replica, and its crash-safe transitions. Every function blocks.

log/       metadata and segments
state/     the state machine
incoming/  a snapshot that is being received
exports/   snapshots that are being sent
damaged/   the log and state that failed a check, until the replica is repaired
released/  empty; it replaces damaged/ if the repair has needed that space
repair     present from the failed check until the replica is repaired

A directory whose log was superseded is renamed to GROUP.diverged-N. Only the operator deletes it.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Sequence
from pathlib import Path

import msgspec

from bodega.protocol.errors import CorruptionError, InputError
from bodega.raft.messages import Damage, Entry, Membership, WriteBatch
from bodega.raft.segments import METADATA_NAME, LogMetadata, SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists

DIVERGED_INFIX = ".diverged-"
_REPAIR_FORMAT_VERSION = 1


def bootstrap_replica(disk: Disk, directory: Path, voters: Sequence[str], run_id: str = "") -> None:
    """Create one of the initial replicas of a new group. Each must get the same `voters`."""
    validate_voters(voters)
    if path_exists(directory) and any(directory.iterdir()):
        raise InputError(f"cannot bootstrap a replica in {directory}: the directory is not empty")
    store = ReplicaDirectory(disk, directory, run_id).open_store(RaftSettings())
    try:
        store.stage_batch(WriteBatch(1, 1, [Entry(1, None, Membership(tuple(voters)))]))
        store.write_frame()
    finally:
        store.close()


def validate_voters(voters: Sequence[str]) -> None:
    if isinstance(voters, str) or not voters or len(set(voters)) != len(voters):
        raise InputError(f"{voters=} must be a non-empty sequence of distinct process names")


def delete_directory(directory: Path) -> None:
    if path_exists(directory):
        shutil.rmtree(directory)


def count_directory_bytes(directory: Path) -> int:
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(
                FileNotFoundError
            ):  # A running state machine replaces and deletes files.
                byte_count += Path(parent, name).stat().st_size
    return byte_count


class ReplicaDirectory:
    def __init__(self, disk: Disk, path: Path, run_id: str = "") -> None:
        self._disk = disk
        self._run_id = run_id
        self.path = path
        self.log_path = path / "log"
        self.state_path = path / "state"
        self.incoming_path = path / "incoming"
        self.exports_path = path / "exports"
        self.damaged_path = path / "damaged"
        self._released_path = path / "released"
        self._repair_path = path / "repair"

    def open_store(self, settings: RaftSettings) -> SegmentStore:
        if path_exists(self._repair_path) and not (self.has_quarantined_data() or self._is_released()):
            self._move_data_aside()  # A move in either direction was interrupted.
        has_state = path_exists(self.state_path) and any(self.state_path.iterdir())
        if has_state and not path_exists(self.log_path / METADATA_NAME):
            raise CorruptionError(f"{self.path} has a state machine but no log")
        self.log_path.mkdir(parents=True, exist_ok=True)
        store = SegmentStore(self._disk, self.log_path, settings, self._run_id)
        if store.metadata.is_installing:
            self._swap_state(store)
        delete_directory(self.incoming_path)
        delete_directory(self.exports_path)
        self.state_path.mkdir(exist_ok=True)
        self._disk.sync_directory(self.path)
        self._disk.sync_directory(self.path.parent)
        return store

    def create_log_directory(self) -> None:
        self.log_path.mkdir(exist_ok=True)
        self._disk.sync_directory(self.path)

    def install_snapshot(self, store: SegmentStore, metadata: LogMetadata) -> None:
        """Replace the log and state by the synced snapshot in incoming/. The metadata is the commit point."""
        store.write_metadata(metadata)
        self._swap_state(store)

    def _swap_state(self, store: SegmentStore) -> None:
        if path_exists(self.incoming_path):
            delete_directory(self.state_path)
            self.incoming_path.rename(self.state_path)
        self._disk.sync_directory(self.path)
        store.write_metadata(msgspec.structs.replace(store.metadata, is_installing=False))

    def read_damage(self) -> Damage | None:
        try:
            return read_checked_file(self._repair_path, Damage, _REPAIR_FORMAT_VERSION)
        except FileNotFoundError:
            return None
        except CorruptionError:
            return Damage(None)

    def quarantine_data(self, damage: Damage) -> None:
        """Move the log and state to damaged/, which holds one copy.

        During an unfinished repair the first copy stays, since the newer data came from the peers.
        """
        if not path_exists(self._repair_path):
            for path in (self.damaged_path, self._released_path):
                delete_directory(path)
            write_checked_file(self._disk, self._repair_path, damage, _REPAIR_FORMAT_VERSION)
        self._move_data_aside()

    def _move_data_aside(self) -> None:
        self.damaged_path.mkdir(exist_ok=True)
        self._disk.sync_directory(self.path)  # Otherwise the moves could outlive their destination.
        for path in (self.log_path, self.state_path):
            if path_exists(self.damaged_path / path.name) or self._is_released():
                delete_directory(path)
            else:
                path.mkdir(exist_ok=True)
                path.rename(self.damaged_path / path.name)
        self._disk.sync_directory(self.damaged_path)
        self._disk.sync_directory(self.path)

    def has_quarantined_data(self) -> bool:
        return all(path_exists(self.damaged_path / path.name) for path in (self.log_path, self.state_path))

    def release_quarantined_data(self) -> None:
        """Delete damaged/ during a repair. The rename records that even on a full disk."""
        if not self._is_released():
            self.damaged_path.rename(self._released_path)
        self._disk.sync_directory(self.path)
        for path in (self.log_path, self.state_path):
            delete_directory(self._released_path / path.name)

    def _is_released(self) -> bool:
        return path_exists(self._released_path)

    def restore_quarantined_data(self) -> None:
        """Undo `quarantine_data`. What this deletes came from the peers, and was never acknowledged."""
        for path in (self.state_path, self.log_path):
            delete_directory(path)
        self._disk.sync_directory(self.path)
        for path in (self.log_path, self.state_path):
            (self.damaged_path / path.name).rename(path)
        self._disk.sync_directory(self.path)
        self.finish_repair(keeps_damaged_data=False)

    def archive_diverged_data(self) -> Path:
        paths = (self.path.with_name(f"{self.path.name}{DIVERGED_INFIX}{n}") for n in itertools.count(1))
        archive_path = self.path.rename(next(path for path in paths if not path_exists(path)))
        self._disk.sync_directory(self.path.parent)
        return archive_path

    def finish_repair(self, keeps_damaged_data: bool) -> None:
        self._repair_path.unlink(missing_ok=True)
        self._disk.sync_directory(self.path)
        delete_directory(self._released_path)
        if not keeps_damaged_data:
            delete_directory(self.damaged_path)
