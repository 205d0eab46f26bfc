"""A backup directory. Every method blocks.

restore-points/NUMBER  A checked file with a RestorePoint. It is written after all of its objects are durable.
objects/DIGEST         An immutable file that any number of restore points name.
restored-run-RUN_ID    Empty. That run was restored from here, and may have revoked members since.
"""

import contextlib
import fcntl
import logging
import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec

from bodega.cluster.backup.restore_point import BackupObject, RestorePoint
from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import ConflictError, CorruptionError, InputError
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1

_READ_BYTES = 2**20
_SYNC_INTERVAL_BYTES = 32 * 2**20  # Bounds the dirty pages that a Raft log on the same disk may wait for.
_VERIFICATION_THREAD_COUNT = 4
_RESTORED_RUN_PREFIX = "restored-run-"
_PARTIAL_PREFIX = "bodega-partial-"
_match_object_name = re.compile(rf"[0-9a-f]{{64,66}}|{_PARTIAL_PREFIX}\w+").fullmatch

ValueT = TypeVar("ValueT")


class ObjectWriter:
    """Streams one object. Closing it without `commit_object` leaves no file."""

    def __init__(self, directory: Path, expected_digest: bytes) -> None:
        self._descriptor, name = tempfile.mkstemp(prefix=_PARTIAL_PREFIX, dir=directory)
        self._path = Path(name)
        self._hasher = BlobHasher(expected_digest)
        self.byte_count = self._synced_byte_count = 0

    def append_bytes(self, data: bytes) -> None:
        Disk().write_at(self._descriptor, data, self.byte_count)
        self._hasher.add_bytes(data)
        self.byte_count += len(data)
        if self.byte_count >= self._synced_byte_count + _SYNC_INTERVAL_BYTES:
            Disk().sync_file(self._descriptor)
            self._synced_byte_count = self.byte_count

    def commit_object(self) -> BackupObject:
        Disk().sync_file(self._descriptor)
        digest = self._hasher.compute_digest()
        self._path.replace(self._path.with_name(digest.hex()))
        return BackupObject(digest, self.byte_count)

    def close(self) -> None:
        os.close(self._descriptor)
        self._path.unlink(missing_ok=True)


class BackupRepository:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve()
        self._points_path = self.path / "restore-points"
        self._objects_path = self.path / "objects"

    def record_restored_run(self, run_id: str) -> None:
        Disk().replace_file(self.path / f"{_RESTORED_RUN_PREFIX}{run_id}", b"")

    def list_restored_run_ids(self) -> set[str]:
        paths = self.path.glob(f"{_RESTORED_RUN_PREFIX}*")
        return {path.name.removeprefix(_RESTORED_RUN_PREFIX) for path in paths}

    def create_directories(self) -> None:
        for path in (self.path, self._points_path, self._objects_path):
            try:
                path.mkdir(mode=0o700, parents=True, exist_ok=True)
            except OSError as error:
                raise InputError(f"cannot create {path}: {error.strerror}") from error
            Disk().sync_directory(path.parent)

    @contextlib.contextmanager
    def lock_files(self, is_exclusive: bool) -> Iterator[None]:
        """A command that adds or deletes files needs the exclusive lock."""
        if not self._points_path.is_dir():
            raise InputError(f"{self.path} is not a backup: it has no directory {self._points_path.name}")
        descriptor = os.open(self._points_path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            try:
                fcntl.flock(descriptor, (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConflictError(f"another command is using {self.path}; repeat this one later") from None
            yield
        finally:
            os.close(descriptor)

    def get_point_path(self, number: int) -> Path:
        return self._points_path / f"{number:08d}"

    def get_object_path(self, item: BackupObject) -> Path:
        return self._objects_path / item.digest.hex()

    def list_numbers(self) -> list[int]:
        return sorted(int(path.name) for path in self._points_path.glob("[0-9]" * 8))

    def iter_points(self) -> Iterator[RestorePoint]:
        """Yield the restore points, oldest first. Skip those whose own file is damaged, with a warning."""
        for number in self._require_numbers():
            try:
                yield self.read_point(number)
            except CorruptionError as error:
                logger.warning("%s", error)

    def read_newest_point(self) -> RestorePoint:
        return self.read_point(self._require_numbers()[-1])

    def read_point(self, number: int) -> RestorePoint:
        path = self.get_point_path(number)
        try:
            point = read_checked_file(path, RestorePoint, FORMAT_VERSION)
        except FileNotFoundError:
            raise InputError(
                f"{self.path} has no restore point {number}; see `bodega backups list`"
            ) from None
        except (CorruptionError, msgspec.DecodeError) as error:
            raise CorruptionError(f"{path} is damaged; replace it from a copy, or move it away") from error
        if point.number != number:
            raise CorruptionError(f"{path} holds restore point {point.number}; move it away")
        return point

    def _require_numbers(self) -> list[int]:
        if not (numbers := self.list_numbers()):
            raise InputError(f"{self.path} has no restore point")
        return numbers

    def write_point(self, point: RestorePoint) -> None:
        Disk().sync_directory(self._objects_path)
        write_checked_file(Disk(), self.get_point_path(point.number), point, FORMAT_VERSION)

    def open_writer(self, expected_digest: bytes = b"") -> contextlib.closing[ObjectWriter]:
        """`expected_digest` only selects the hash algorithm."""
        return contextlib.closing(ObjectWriter(self._objects_path, expected_digest))

    def write_value(self, value: object) -> BackupObject:
        with self.open_writer() as writer:
            writer.append_bytes(msgspec.msgpack.encode(value))
            return writer.commit_object()

    def read_value(self, item: BackupObject, value_type: type[ValueT]) -> ValueT:
        return msgspec.msgpack.decode(b"".join(self.iter_chunks(item)), type=value_type)

    def iter_chunks(self, item: BackupObject, chunk_bytes: int = _READ_BYTES) -> Iterator[bytes]:
        """Raise CorruptionError for a damaged object, at the latest after its last chunk."""
        path, hasher = self.get_object_path(item), BlobHasher(item.digest)
        try:
            with path.open("rb") as file:
                if (byte_count := os.fstat(file.fileno()).st_size) != item.byte_count:
                    raise CorruptionError(f"{path} has {byte_count} bytes, expected {item.byte_count}")
                while chunk := file.read(chunk_bytes):
                    hasher.add_bytes(chunk)
                    yield chunk
        except OSError as error:
            raise CorruptionError(f"cannot read {path}: {error.strerror}") from error
        if hasher.compute_digest() != item.digest:
            raise CorruptionError(f"{path} does not match its digest")

    def find_damage(self, items: Iterable[BackupObject]) -> dict[BackupObject, str]:
        """Read `items`, and return a message with the file's name for each damaged one."""

        def verify_object(item: BackupObject) -> tuple[BackupObject, str]:
            try:
                for _ in self.iter_chunks(item):
                    pass
            except CorruptionError as error:
                return item, str(error)
            return item, ""

        with ThreadPoolExecutor(_VERIFICATION_THREAD_COUNT) as pool:
            return {item: message for item, message in pool.map(verify_object, items) if message}

    def verify_points(self) -> dict[int, list[str]]:
        """Return the damage of each restore point, by number. Each object is read once."""
        verified: set[BackupObject] = set()
        damage: dict[BackupObject, str] = {}
        findings = {number: [f"{self.get_point_path(number)} is damaged"] for number in self.list_numbers()}
        for point in self.iter_points():
            items = set(point.list_objects())
            damage |= self.find_damage(items - verified)
            verified |= items
            findings[point.number] = sorted(damage[item] for item in items & damage.keys())
        return findings

    def check_point(self, point: RestorePoint) -> None:
        if damage := self.find_damage(point.list_objects()):
            raise CorruptionError(f"restore point {point.number} is damaged: {min(damage.values())}")

    def prune_points(self, keep_count: int | None) -> list[int]:
        """Keep the newest `keep_count` restore points (None: all), and delete the objects that none names.

        Return the numbers of the deleted restore points. While a kept one is unreadable, every object stays.
        """
        numbers = self.list_numbers()
        deleted_numbers = numbers[:-keep_count] if keep_count else []
        for number in deleted_numbers:
            self.get_point_path(number).unlink()
        Disk().sync_directory(self._points_path)  # No restore point may outlive its objects in a power loss.
        kept_objects: set[BackupObject] = set()
        unread_numbers = set(numbers[len(deleted_numbers) :])
        for point in self.iter_points():
            kept_objects.update(point.list_objects())
            unread_numbers.remove(point.number)
        if unread_numbers:
            return deleted_numbers
        for name in set(os.listdir(self._objects_path)) - {item.digest.hex() for item in kept_objects}:
            if _match_object_name(name):
                (self._objects_path / name).unlink()
        return deleted_numbers
