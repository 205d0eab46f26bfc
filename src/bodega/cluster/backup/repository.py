"""The restore points of one run and of its successors. Every method blocks.

restore-points/NUMBER   A checked file with a RestorePoint. It is created exclusively, after its objects.
                        Pruning replaces it with a tombstone, so that no command can create it again.
                        A tombstone also cancels the unfinished backups of that number on a full volume.
objects/NUMBER-DIGEST   An immutable file, written for that restore point. Later ones may name it too.
restored-run-RUN_ID     That run was restored from here. The file lists the ids of the runs that it replaces.
                        It is written once, and only ever causes a refusal.
resumed-run-ID-after-ID The first run was resumed in place of the second. Release 0.6.0 left it empty.

Concurrent commands need no lock. Restore point N names only its own objects and those of the newest one
before it. Pruning deletes neither kind until some command has created N, after which no other command can.
"""

import contextlib
import io
import logging
import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec

from bodega.cluster.backup.restore_point import BackupObject, RestorePoint
from bodega.cluster.backup.storage import BackupStorage
from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import ConflictError, CorruptionError, InputError
from bodega.protocol.records.exclusions import MemberExclusions
from bodega.runtime.checked_file import decode_checked_value, encode_checked_value
from bodega.runtime.temporary_files import explain_temporary_file_errors

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1

_TOMBSTONE = b"pruned\n"  # Shorter than any checked file, so a listing identifies it by its size.
_READ_BYTES = 2**20
_MAX_BUFFER_BYTES = 64 * 2**20  # Per ObjectWriter. A larger object goes through a temporary file.
_VERIFICATION_THREAD_COUNT = 4
_POINTS_DIRECTORY = "restore-points"
_OBJECTS_DIRECTORY = "objects"
_match_point_name = re.compile(r"\d{8}").fullmatch
_match_object_name = re.compile(r"(\d{8})-[0-9a-f]{32}").match  # Also that of its temporary file.
_match_restore_name = re.compile(r"restored-run-(\w+)").fullmatch
_match_resumption_name = re.compile(r"resumed-run-(\w+)-after-(\w+)").fullmatch

ValueT = TypeVar("ValueT")


class ObjectWriter:
    """Collects one object. Closing it without `commit_object` leaves no file."""

    def __init__(self, storage: BackupStorage, point_number: int, expected_digest: bytes) -> None:
        self._storage = storage
        self._point_number = point_number
        self._buffer = tempfile.SpooledTemporaryFile(_MAX_BUFFER_BYTES)  # noqa: SIM115
        self._hasher = BlobHasher(expected_digest)
        self.byte_count = 0

    def append_bytes(self, data: bytes) -> None:
        with explain_temporary_file_errors():
            self.byte_count += self._buffer.write(data)
        self._hasher.add_bytes(data)

    def commit_object(self) -> BackupObject:
        item = BackupObject(self._hasher.compute_digest(), self.byte_count, self._point_number)
        self._buffer.seek(0)
        self._storage.write_file(f"{_OBJECTS_DIRECTORY}/{item.name}", self._buffer)
        return item

    def close(self) -> None:
        self._buffer.close()


class BackupRepository:
    def __init__(self, location: str | os.PathLike[str]) -> None:
        """`location` is a directory, or the URL of a prefix in a bucket."""
        self._storage = BackupStorage(location)
        self.location = self._storage.location
        self.next_number = 1  # Of the restore point that new objects are written for.

    def record_restored_run(self, run_id: str, replaced_run_ids: Iterable[str]) -> None:
        content = io.BytesIO("\n".join(sorted(replaced_run_ids)).encode())
        self._storage.write_file(f"restored-run-{run_id}", content)

    def read_restored_runs(self) -> dict[str, list[str]]:
        """Return the ids of the replaced runs, by the id of each restored run."""
        matches = filter(None, map(_match_restore_name, self._storage.list_sizes("")))
        return {m[1]: self._storage.read_file(m[0]).decode(errors="replace").split() for m in matches}

    def record_resumption(self, run_id: str, abandoned_id: str) -> None:
        """Call it after the ledger of `run_id` has committed the release of `abandoned_id`."""
        self._storage.write_file(f"resumed-run-{run_id}-after-{abandoned_id}", io.BytesIO(b"committed\n"))

    def read_resumptions(self, committed_only: bool = False) -> set[tuple[str, str]]:
        """Return pairs of the id of a resumed run and that of an abandoned successor.

        `committed_only` omits the empty files, which release 0.6.0 also wrote for a command that then failed.
        """
        names = [name for name, size in self._storage.list_sizes("").items() if size or not committed_only]
        return {(match[1], match[2]) for match in filter(None, map(_match_resumption_name, names))}

    def require_existing_backup(self) -> None:
        """Make `start_point` raise InputError if the backup's directories are missing."""
        self._storage.may_create_directories = False

    def list_link_paths(self) -> list[str]:
        """Return what the location would be if one of the symbolic links in its path disappeared."""
        return self._storage.link_paths

    def start_point(self) -> RestorePoint | None:
        """Prepare to write the next restore point. Return the newest one, whose objects it may share."""
        self._storage.create_directories(_POINTS_DIRECTORY, _OBJECTS_DIRECTORY)
        sizes = self._list_point_sizes()
        self.next_number = max(sizes, default=0) + 1
        if not (numbers := _select_point_numbers(sizes)):
            return None
        try:
            return self.read_point(numbers[-1])
        except InputError:  # It has been pruned since the listing.
            raise self._create_conflict_error() from None

    def get_point_location(self, number: int) -> str:
        return f"{self.location}/{_format_point_name(number)}"

    def get_object_location(self, item: BackupObject) -> str:
        return f"{self.location}/{_OBJECTS_DIRECTORY}/{item.name}"

    def list_numbers(self) -> list[int]:
        return _select_point_numbers(self._list_point_sizes())

    def _list_point_sizes(self) -> dict[int, int]:
        """Return the byte count of each restore point and tombstone, by number."""
        sizes = self._storage.list_sizes(_POINTS_DIRECTORY)
        return {int(name): size for name, size in sizes.items() if _match_point_name(name)}

    def iter_points(self, is_newest_first: bool = False) -> Iterator[RestorePoint]:
        """Yield the restore points in order. Skip a damaged or just pruned one, with a warning."""
        for number in sorted(self._require_numbers(), reverse=is_newest_first):
            try:
                yield self.read_point(number)
            except (CorruptionError, InputError) as error:
                logger.warning("%s", error)

    def read_newest_point(self) -> RestorePoint:
        return self.read_point(self._require_numbers()[-1])

    def read_point(self, number: int) -> RestorePoint:
        path = self.get_point_location(number)
        try:
            data = self._storage.read_file(_format_point_name(number))
            if len(data) == len(_TOMBSTONE):
                raise FileNotFoundError(path)
            point = decode_checked_value(data, RestorePoint, FORMAT_VERSION, path)
        except FileNotFoundError:
            raise InputError(
                f"{self.location} has no restore point {number}; see `bodega backups list`"
            ) from None
        except (CorruptionError, msgspec.DecodeError) as error:
            raise CorruptionError(f"{path} is damaged; replace it from a copy, or move it away") from error
        if point.number != number:
            raise CorruptionError(f"{path} holds restore point {point.number}; move it away")
        return point

    def _require_numbers(self) -> list[int]:
        if not (numbers := self.list_numbers()):
            raise InputError(f"{self.location} has no restore point")
        return numbers

    def write_point(self, point: RestorePoint) -> None:
        """Raise ConflictError if a concurrent backup has added a restore point since `start_point`."""
        name, data = _format_point_name(point.number), encode_checked_value(point, FORMAT_VERSION)
        is_complete = not self.find_missing_objects(point.list_objects())
        if not is_complete or max(self.list_numbers(), default=0) >= point.number:
            raise self._create_conflict_error()
        try:
            self._storage.write_file(name, io.BytesIO(data), may_replace=False)
        except FileExistsError:  # A request that is repeated after a lost reply finds its own file.
            if self._storage.read_file(name) != data:
                raise self._create_conflict_error() from None

    def discard_unfinished_points(self) -> bool:
        """Delete the objects of all unfinished backups, which then fail. Return whether any was deleted."""
        number = max(self._list_point_sizes(), default=0) + 1
        if any(name.startswith(f"{number:08d}-") for name in self._storage.list_sizes(_OBJECTS_DIRECTORY)):
            with contextlib.suppress(FileExistsError):
                self._storage.write_marker(_format_point_name(number), _TOMBSTONE, may_replace=False)
        return self._delete_unused_objects()

    def _create_conflict_error(self) -> ConflictError:
        return ConflictError(f"another command has changed {self.location} during this backup; repeat it")

    def open_writer(self, expected_digest: bytes = b"") -> contextlib.closing[ObjectWriter]:
        """`expected_digest` only selects the hash algorithm."""
        return contextlib.closing(ObjectWriter(self._storage, self.next_number, expected_digest))

    def write_parts(self, parts: Iterable[bytes]) -> BackupObject:
        with self.open_writer() as writer:
            for part in parts:
                writer.append_bytes(part)
            return writer.commit_object()

    def write_value(self, value: object) -> BackupObject:
        return self.write_parts([msgspec.msgpack.encode(value)])

    def read_value(self, item: BackupObject, value_type: type[ValueT]) -> ValueT:
        return msgspec.msgpack.decode(b"".join(self.iter_chunks(item)), type=value_type)

    def read_exclusions(self, point: RestorePoint) -> list[MemberExclusions]:
        return self.read_value(point.exclusions, list[MemberExclusions]) if point.exclusions else []

    def iter_chunks(self, item: BackupObject, chunk_bytes: int = _READ_BYTES) -> Iterator[bytes]:
        """Yield chunks of `chunk_bytes`. Damage raises CorruptionError, at the latest for the last chunk."""
        location, hasher = self.get_object_location(item), BlobHasher(item.digest)
        pending, byte_count = b"", 0
        try:
            for data in self._storage.iter_chunks(f"{_OBJECTS_DIRECTORY}/{item.name}", chunk_bytes):
                while len(pending) >= chunk_bytes:
                    yield pending[:chunk_bytes]
                    pending = pending[chunk_bytes:]
                hasher.add_bytes(data)
                pending, byte_count = pending + data, byte_count + len(data)
        except FileNotFoundError:
            raise CorruptionError(f"{location} is missing") from None
        except ConnectionError:  # An unreachable bucket is no damage.
            raise
        except OSError as error:
            raise CorruptionError(f"cannot read {location}: {error}") from error
        if byte_count != item.byte_count:
            raise CorruptionError(f"{location} has {byte_count} bytes, expected {item.byte_count}")
        if hasher.compute_digest() != item.digest:
            raise CorruptionError(f"{location} does not match its digest")
        yield from (pending[start : start + chunk_bytes] for start in range(0, len(pending), chunk_bytes))

    def find_missing_objects(self, items: Iterable[BackupObject]) -> dict[BackupObject, str]:
        """Like `find_damage`, but only compare the names and sizes with a listing."""
        sizes = self._storage.list_sizes(_OBJECTS_DIRECTORY)
        return {
            item: f"{self.get_object_location(item)} is missing or truncated"
            for item in items
            if sizes.get(item.name) != item.byte_count
        }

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
        findings = {
            number: [f"{self.get_point_location(number)} is damaged"] for number in self.list_numbers()
        }
        for point in self.iter_points():
            items = set(point.list_objects())
            damage |= self.find_damage(items - verified)
            verified |= items
            findings[point.number] = sorted(damage[item] for item in items & damage.keys())
        kept_numbers = set(self.list_numbers())  # A concurrent backup may have pruned the others.
        return {number: messages for number, messages in findings.items() if number in kept_numbers}

    def check_point(self, point: RestorePoint) -> None:
        if damage := self.find_damage(point.list_objects()):
            raise CorruptionError(f"restore point {point.number} is damaged: {min(damage.values())}")

    def prune_points(self, keep_count: int | None) -> list[int]:
        """Keep the newest `keep_count` restore points (None: all), and delete the objects that none names.

        Return the numbers of the deleted restore points. While a kept one is unreadable, every object stays.
        """
        numbers = self._require_numbers()
        deleted_numbers = numbers[:-keep_count] if keep_count else []
        for number in deleted_numbers:
            self._storage.write_marker(_format_point_name(number), _TOMBSTONE)
        self._delete_unused_objects()
        return deleted_numbers

    def _delete_unused_objects(self) -> bool:
        """Return whether any was deleted."""
        sizes = self._list_point_sizes()
        names = set(self._storage.list_sizes(_OBJECTS_DIRECTORY))
        unread_numbers = set(_select_point_numbers(sizes))
        # A listing is not atomic, so it can miss a point that was created while the previous one was pruned.
        for point in self.iter_points() if self.list_numbers() else ():
            names.difference_update(item.name for item in point.list_objects())
            unread_numbers.discard(point.number)
        if unread_numbers:
            return False
        # An object with a higher number may belong to a backup that is still running.
        matches, last_number = filter(None, map(_match_object_name, sorted(names))), max(sizes, default=0)
        unused_names = [match.string for match in matches if int(match[1]) <= last_number]
        self._storage.delete_files(_OBJECTS_DIRECTORY, unused_names)
        return bool(unused_names)


def _select_point_numbers(sizes: dict[int, int]) -> list[int]:
    return sorted(number for number, size in sizes.items() if size != len(_TOMBSTONE))


def _format_point_name(number: int) -> str:
    return f"{_POINTS_DIRECTORY}/{number:08d}"
