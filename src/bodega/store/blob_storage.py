"""A store's local blobs: durable writes, verified reads, space reclamation and the scrub."""

import asyncio
import dataclasses
import errno
import logging
import os
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec

from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import CorruptionError, InputError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES
from bodega.protocol.model.blob_sizes import compute_max_update_bytes
from bodega.protocol.model.model_metadata import restrict_buffers
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.stores.store_messages import MAX_BATCH_BYTES, BlobKey
from bodega.protocol.tensors import ACCEPTED_UPDATE_RULES, UpdateRules, UpdateValidator
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import is_directory
from bodega.store import blob_format
from bodega.store.blob_format import DAMAGE_ERRNOS, STORE_FORMAT_VERSION, BlobInfo, FileScan, StoredBlob
from bodega.store.blob_index import BlobIndex
from bodega.store.blob_log import SEGMENT_SUFFIX, BlobLog
from bodega.store.direct_io import DirectWriter
from bodega.store.partial_upload import BLOB_SUFFIX, PARTIAL_SUFFIX, PartialUpload, check_digest
from bodega.store.read_timeout import ReadTimeout
from bodega.store.scrub_schedule import ScrubSchedule
from bodega.store.settings import StoreSettings
from bodega.store.upload_memory import UploadMemory
from bodega.transport.call_times import current_progress_reporter
from bodega.transport.framing import MIN_PROGRESS_INTERVAL_SECONDS

logger = logging.getLogger(__name__)

_COMPACTION_LIVE_FRACTION = 0.25
_LOAD_RETRY_SECONDS = 1.0
_MAX_UNSENT_CHUNKS = 64
# An upload writes MAX_BLOB_RANGE_BYTES at a time, unless all uploads together have buffered this much.
_MAX_UNWRITTEN_BYTES = 128 * 2**20
# A blob that is read from the disk more often is popular and exceeds the chunk cache: it uses the page cache.
_MAX_DIRECT_READS_PER_CHUNK = 3
_MAX_RECENT_BYTES = 32 * 2**20
_SPACE_ERROR_SECONDS = 15.0  # Longer than the pause between a member's attempts to upload.


@dataclasses.dataclass(slots=True)
class SuspectFile:
    """A file with a withdrawn or unreadable copy. It is not deleted until suspect_files.py releases it."""

    blobs: list[StoredBlob]  # The copies that were dropped from the index.
    possible_keys: list[BlobKey] | None  # Of the records that start-up could not read. None for any key.
    next_read_time: float = 0.0
    is_unreadable: bool = True  # Until a read shows that it is absent, or that its content is wrong.

    def may_contain(self, key: BlobKey) -> bool:
        keys = self.possible_keys
        return keys is None or key in keys or any(blob.info.key == key for blob in self.blobs)


class BlobStorage:
    def __init__(
        self,
        data_directory: Path,
        disk: Disk,
        schema: dict[str, TensorSpec],
        settings: StoreSettings,
        get_reserved_bytes: Callable[[], int] = lambda: 0,
    ) -> None:
        """An upload ends if a chunk would leave less than the reserved bytes and `min_free_bytes` free."""
        self.index = BlobIndex()
        self.partial_uploads: dict[tuple[BlobKey, int], PartialUpload] = {}  # By key and size.
        self.free_byte_count = 0  # Less what admitted uploads will still write.
        self._space_error_time: float | None = None  # Of a failed write since the last complete update.
        self.corrupt_blob_count = 0
        self.withdrawn_blob_count = 0
        self.suspect_files: dict[Path, SuspectFile] = {}
        self._directory = data_directory / "blobs"
        self._disk = disk
        self._writer = DirectWriter(disk)
        self._schema = schema
        self.optional_buffer_names: tuple[str, ...] | None = None  # From the ledger; see RaiseClusterVersion.
        self._max_update_bytes = compute_max_update_bytes(schema)
        self._settings = settings
        self._get_reserved_bytes = get_reserved_bytes
        # Small blobs written in this pass of the collector and in the previous one, when most are read.
        self._recent_blobs: dict[BlobKey, bytes] = {}
        self._older_blobs: dict[BlobKey, bytes] = {}
        self._recent_byte_count = 0
        # In the log's queue. They are replicated meanwhile.
        self._unsynced_blobs: dict[BlobKey, tuple[BlobInfo, bytes]] = {}
        # The newest chunks that wait for replication, by file stem and offset. Older ones are read again.
        self._unsent_chunks: dict[tuple[str, int], bytes | memoryview] = {}
        self._buffered_uploads: dict[PartialUpload, int] = {}  # With their unwritten bytes.
        self._upload_memory = UploadMemory(settings.upload_memory_bytes)
        self._read_timeout = ReadTimeout()
        self.log = BlobLog(self._directory, disk, self.index, settings)

    async def load_files(self) -> None:
        """Index the copies that match their checksums. Wait out a full or failing disk."""
        files = None
        while files is None:
            try:
                files = await asyncio.to_thread(self._scan_directory)
            except OSError as error:
                logger.error("cannot load %s; retrying: %s", self._directory, error)
                await asyncio.sleep(_LOAD_RETRY_SECONDS)
        for path, (blobs, is_complete, damaged_blobs) in files.items():
            self.index.add_file(path)
            if damaged_blobs or not is_complete:
                self.suspect_files[path] = SuspectFile(list(damaged_blobs), [] if is_complete else None)
            for blob in blobs:
                self.index.add_blob(blob)
        self._measure_free_space()

    def write_chunk(
        self,
        info: BlobInfo,
        offset: int,
        data: bytes | memoryview,
        min_free_bytes: int,
        rules: UpdateRules | None = ACCEPTED_UPDATE_RULES,
    ) -> Awaitable[int]:
        """Return the next offset to write. It is `info.byte_count` once the blob is validated and durable.

        A single-chunk blob is validated before this returns, and `read_written_chunk` has it from then on.
        A repair omits `rules`, since its update is accepted. With None, the `info` of the last chunk has the
        norms from another store's validation, and the digest proves that these bytes are the same.
        """

        async def finish_write(write: Awaitable[int | None]) -> int:
            try:
                next_offset = await write
            except OSError as error:
                if error.errno in (errno.ENOSPC, errno.EDQUOT):
                    self._space_error_time = asyncio.get_running_loop().time()
                message = f"the update store cannot write {info.name}: {error.strerror}"
                raise RequestRefusedError(message, retry_after_seconds=1.0) from error.with_traceback(None)
            finally:
                self._unsynced_blobs.pop(info.key, None)
            if info.session_id is not None and next_offset in (None, info.byte_count):
                self._space_error_time = None
            return info.byte_count if next_offset is None else next_offset

        if info.byte_count <= MAX_BLOB_CHUNK_BYTES:
            return finish_write(self._append_to_log(info, bytes(data), min_free_bytes, rules))
        if not offset and not self.has_started(info):
            self._start_upload(info, min_free_bytes)
        return finish_write(
            self._append_to_file(info, offset, data, min(min_free_bytes, self._get_reserved_bytes()), rules)
        )

    @property
    def has_recent_space_error(self) -> bool:
        """`free_byte_count` does not reflect a disk quota, which only a failed write reveals."""
        error_time = self._space_error_time
        return (
            error_time is not None and asyncio.get_running_loop().time() - error_time < _SPACE_ERROR_SECONDS
        )

    def has_started(self, info: BlobInfo) -> bool:
        key = info.key
        return (
            key in self._unsynced_blobs
            or key in self.index.blobs
            or (key, info.byte_count) in self.partial_uploads
        )

    def _append_to_log(
        self, info: BlobInfo, data: bytes, min_free_bytes: int, rules: UpdateRules | None
    ) -> asyncio.Future[None]:
        check_digest(info, hash_blob(data, info.digest))
        if validator := self._create_validator(info, rules):
            validator.check_bytes(data)
            info = msgspec.structs.replace(info, norms=validator.norms)
        self._reserve_space(info, min_free_bytes)
        if self._recent_byte_count < _MAX_RECENT_BYTES:
            self._recent_blobs[info.key] = data
            self._recent_byte_count += len(data)
        self._unsynced_blobs[info.key] = info, data
        return self.log.append_blob(info, data)

    def get_next_offset(self, info: BlobInfo) -> int:
        if (blob := self.index.blobs.get(info.key)) and blob.info.byte_count == info.byte_count:
            return info.byte_count
        upload = self.partial_uploads.get((info.key, info.byte_count))
        # The last chunk counts only once the file is finished.
        return (
            min(upload.next_offset, (info.byte_count - 1) // MAX_BLOB_CHUNK_BYTES * MAX_BLOB_CHUNK_BYTES)
            if upload
            else 0
        )

    def get_norms(self, info: BlobInfo) -> tuple[float, ...]:
        """Return the norms of a copy that has all of its bytes, durable or not. Otherwise return none."""
        if blob := self.index.blobs.get(info.key):
            return blob.info.norms
        if unsynced_blob := self._unsynced_blobs.get(info.key):
            return unsynced_blob[0].norms
        upload = self.partial_uploads.get((info.key, info.byte_count))
        return upload.info.norms if upload and upload.next_offset == info.byte_count else ()

    def mark_replicated(self, info: BlobInfo) -> None:
        """Keep the next chunks of an upload in memory until `read_written_chunk` takes them."""
        if upload := self.partial_uploads.get((info.key, info.byte_count)):
            upload.is_replicated = True

    async def wait_for_bytes(
        self, info: BlobInfo, byte_count: int, timeout_seconds: float | None = None
    ) -> int:
        """Return `byte_count` once an upload has that many bytes or has ended, or fewer at the timeout."""
        upload_key = (info.key, info.byte_count)
        if (upload := self.partial_uploads.get(upload_key)) and not await upload.changed.wait_until(
            lambda: upload.next_offset >= byte_count or self.partial_uploads.get(upload_key) is not upload,
            timeout_seconds,
        ):
            return upload.next_offset
        return byte_count

    async def read_written_chunk(self, info: BlobInfo, offset: int) -> bytes | memoryview:
        """Read from a blob that may still be partial.

        Raise LookupError if the chunk is not there, and TimeoutError if the disk's reads hang.
        """
        data: bytes | memoryview | None = self._unsynced_blobs.get(info.key, (None, None))[1]
        if (upload := self.partial_uploads.get((info.key, info.byte_count))) and offset < upload.next_offset:
            data = (
                self._pop_unsent_chunk(upload.path, offset)
                or upload.find_unwritten_chunk(offset)
                or await self._read_timeout.run_read(
                    lambda: self._read_from_disk(upload.describe_blob(), offset)
                )
            )
            if data is None:  # The file was renamed meanwhile, or is damaged.
                async with upload.lock:
                    if info.key not in self.index.blobs:
                        await self._discard_upload(upload)
        if data is None and (blob := self.index.blobs.get(info.key)):
            data = (
                self._get_recent_blob(info.key)
                or self._pop_unsent_chunk(blob.path, offset)
                or await self._read_timeout.run_read(lambda: self.read_chunk(blob, offset))
            )
        if data is None:
            raise LookupError(f"the local copy of {info.name} is gone")
        return data

    def _pop_unsent_chunk(self, path: Path, offset: int) -> bytes | memoryview | None:
        return self._unsent_chunks.pop((path.stem, offset), None)

    async def read_chunk(
        self, blob: StoredBlob, offset: int, is_download: bool = False
    ) -> bytes | memoryview | None:
        """Return None, and drop the copy, if it is corrupt. Only a download may be served from memory."""
        if is_download and (recent_data := self._get_recent_blob(blob.info.key)):
            return recent_data
        blob.read_chunk_count += is_download
        chunk_count = len(blob.checksums) // blob_format.CHECKSUM_BYTES
        is_popular = blob.read_chunk_count > _MAX_DIRECT_READS_PER_CHUNK * chunk_count
        data = await self._read_from_disk(blob, offset, uses_page_cache=is_download and is_popular)
        if data is None:
            self._drop_corrupt_blob(blob)
        return data

    async def read_ranges(self, ranges: Sequence[tuple[StoredBlob, int, int]]) -> list[memoryview | None]:
        """Like `read_chunk` for each blob, offset and maximum size. One thread reads them all."""
        recent_blobs = [self._get_recent_blob(blob.info.key) for blob, _, _ in ranges]

        def read_parts() -> list[memoryview | None]:
            return [
                memoryview(data)[offset : offset + count]
                if data
                else blob_format.read_chunk(blob, offset, False, count)
                for (blob, offset, count), data in zip(ranges, recent_blobs, strict=True)
            ]

        if all(recent_blobs):
            return read_parts()
        with self._disk.track_read():
            parts = await asyncio.get_running_loop().run_in_executor(None, read_parts)
        for (blob, _, _), data in zip(ranges, parts, strict=True):
            if data is None:
                self._drop_corrupt_blob(blob)
        return parts

    async def _read_from_disk(
        self, blob: StoredBlob, offset: int, uses_page_cache: bool = False
    ) -> memoryview | None:
        loop = asyncio.get_running_loop()
        with self._disk.track_read():
            return await loop.run_in_executor(None, blob_format.read_chunk, blob, offset, uses_page_cache)

    async def read_small_blobs(self, keys: Iterable[BlobKey]) -> dict[BlobKey, bytes]:
        """Return the intact single-chunk blobs among `keys`, up to MAX_BATCH_BYTES."""
        intact_blobs = {}
        uncached_blobs = []
        byte_count = 0
        for key in keys:
            blob = self.index.blobs.get(key)
            if blob is not None and blob.info.byte_count <= MAX_BLOB_CHUNK_BYTES:
                byte_count += blob.info.byte_count
                if byte_count > MAX_BATCH_BYTES:
                    break
                if data := self._get_recent_blob(key):
                    intact_blobs[key] = data
                else:
                    uncached_blobs.append(blob)
        if uncached_blobs:
            with self._disk.track_read():
                intact_blobs |= await asyncio.to_thread(blob_format.read_small_blobs, uncached_blobs)
            for blob in uncached_blobs:
                if blob.info.key not in intact_blobs:
                    self._drop_corrupt_blob(blob)
        return intact_blobs

    def withdraw_blob(self, blob: StoredBlob) -> None:
        """Void the receipts for `blob`. Its file stays for as long as the ledger may need it."""
        self.index.remove_blob(blob.info.key)
        self.suspect_files.setdefault(blob.path, SuspectFile([], [])).blobs.append(blob)
        self.withdrawn_blob_count += 1

    async def read_suspect_file(self, path: Path) -> list[StoredBlob]:
        """Return the copies in `path` that are durable and intact now."""
        # These may follow a damaged header, which ends a scan. The scrub then moves them.
        segment_blobs = list(self.suspect_files[path].blobs) if path.suffix == SEGMENT_SUFFIX else []

        def read_file() -> list[StoredBlob]:
            scan = self._load_file(path, lambda path: None)
            return [*scan.blobs, *filter(blob_format.is_blob_intact, segment_blobs)]

        return await asyncio.to_thread(read_file)

    def _get_recent_blob(self, key: BlobKey) -> bytes | None:
        return self._recent_blobs.get(key) or self._older_blobs.get(key)

    async def _verify_blob(self, blob: StoredBlob, delay_seconds: float) -> None:
        """Read every chunk, pausing `delay_seconds` after each."""
        for offset in range(0, blob.info.byte_count, MAX_BLOB_CHUNK_BYTES):
            if await self.read_chunk(blob, offset) is None:
                return
            await asyncio.sleep(delay_seconds)

    async def discard_partial_uploads(self, predicate: Callable[[PartialUpload], bool]) -> None:
        for upload in list(self.partial_uploads.values()):
            if not upload.lock.locked() and predicate(upload):
                await self._discard_upload(upload)

    async def reclaim_space(self, collected_update_number: int) -> None:
        """Delete files without blobs, and move the blobs out of the sparsest old segment."""
        self._older_blobs, self._recent_blobs, self._recent_byte_count = self._recent_blobs, {}, 0
        if not is_directory(self._directory):
            logger.error("recreating %s, which was deleted", self._directory)
            await asyncio.to_thread(self._create_directory)
        # A list, since hashing the paths of a large model's files would be most of a pass.
        sealed_files = [item for item in self.index.file_blobs.items() if item[0] is not self.log.active_path]
        if paths := [path for path, blobs in sealed_files if not blobs and path not in self.suspect_files]:
            await asyncio.to_thread(lambda: list(map(_delete_file, paths)))
            for path in paths:
                del self.index.file_blobs[path]
        self._measure_free_space()
        # Most blobs are deleted within seconds, so the newest segments empty without being copied.
        segments = [blobs for path, blobs in sealed_files if blobs and path.name.endswith(SEGMENT_SUFFIX)]
        if len(segments) > 2:
            live_blobs = list(min(segments[:-2], key=len).values())
            live_byte_count = sum(blob.info.byte_count for blob in live_blobs)
            if live_byte_count < _COMPACTION_LIVE_FRACTION * self._settings.segment_bytes:
                await self._move_blobs(live_blobs, collected_update_number)

    async def run_scrub(self) -> None:
        """A pass omits the files of the last interval, since most are deleted before it would reach them."""
        schedule = ScrubSchedule()
        while True:
            files = list(self.index.file_blobs.items())
            await asyncio.sleep(self._settings.scrub_interval_seconds)
            due_paths = schedule.select_due_files((path for path, _ in files), self.withdrawn_blob_count)
            for path, blobs in files:
                try:
                    if blobs and (path in due_paths or path.suffix == SEGMENT_SUFFIX):
                        await self._scrub_file(path, list(blobs.values()))
                except OSError as error:
                    schedule.restart_file(path)
                    logger.warning("cannot scrub %s: %s", path, error)

    async def _scrub_file(self, path: Path, blobs: list[StoredBlob]) -> None:
        """Check that a restart would find `blobs`, and that their bytes are intact."""
        seconds_per_byte = 1 / self._settings.scrub_bytes_per_second
        scan = await asyncio.to_thread(blob_format.scan_records, path)
        offsets = {record.data_offset for record in scan.blobs}
        unlisted_blobs = [blob for blob in blobs if blob.data_offset not in offsets]
        if path.suffix == SEGMENT_SUFFIX:
            if unlisted_blobs:
                self.log.report_damage(path)
                await self._move_blobs(
                    unlisted_blobs, min(blob.info.collected_update_number for blob in blobs)
                )
            await asyncio.sleep(max(offsets, default=0) * seconds_per_byte)
        elif unlisted_blobs:
            self._drop_corrupt_blob(blobs[0])
        else:
            await self._verify_blob(blobs[0], MAX_BLOB_CHUNK_BYTES * seconds_per_byte)

    async def _move_blobs(self, blobs: list[StoredBlob], collected_update_number: int) -> None:
        """Append the intact ones of `blobs` to the log again, and drop the others."""
        while blobs := [blob for blob in blobs if self.index.blobs.get(blob.info.key) is blob]:
            contents = await self.read_small_blobs(blob.info.key for blob in blobs)
            await asyncio.gather(
                *(
                    self.log.append_blob(
                        msgspec.structs.replace(blob.info, collected_update_number=collected_update_number),
                        contents[blob.info.key],
                        replaced_blob=blob,
                    )
                    for blob in blobs
                    if blob.info.key in contents
                )
            )

    def _start_upload(self, info: BlobInfo, min_free_bytes: int) -> None:
        self._reserve_space(info, min_free_bytes)
        path = self._directory / self.index.allocate_file_name(PARTIAL_SUFFIX)
        upload = PartialUpload(info, path, self._writer)
        self.partial_uploads[info.key, info.byte_count] = upload
        self.index.member_byte_counts[info.member_number] += info.byte_count

    async def _append_to_file(
        self,
        info: BlobInfo,
        offset: int,
        data: bytes | memoryview,
        min_free_bytes: int,
        rules: UpdateRules | None,
    ) -> int:
        upload_key = (info.key, info.byte_count)
        upload = self.partial_uploads.get(upload_key)
        if upload is None:
            return self.get_next_offset(info)
        loop = asyncio.get_running_loop()
        async with upload.lock:
            if self.partial_uploads.get(upload_key) is not upload:
                return self.get_next_offset(info)
            try:
                if offset <= upload.next_offset < offset + len(data):
                    if upload.validator is None and (validator := self._create_validator(info, rules)):
                        await self._start_validation(upload, validator)
                    new_data = memoryview(data)[upload.next_offset - offset :]
                    self._add_chunks(upload, new_data, info.norms, min_free_bytes)
                if upload.next_offset < info.byte_count and self._is_write_due(upload):
                    await loop.run_in_executor(None, upload.write_chunks)
                    self._buffered_uploads.pop(upload, None)
                upload.last_activity_time = loop.time()
                if upload.next_offset == info.byte_count:
                    blob = await loop.run_in_executor(None, upload.finish_file)
                    self._forget_upload(upload)
                    self.index.add_file(blob.path)
                    self.index.add_blob(blob)
            except (InputError, OSError, RequestRefusedError):
                await self._discard_upload(upload)
                raise
            except asyncio.CancelledError:
                self._forget_upload(upload)  # The worker thread may still write; start-up deletes the file.
                raise
            return upload.next_offset

    async def _start_validation(self, upload: PartialUpload, validator: UpdateValidator) -> None:
        """First validate any chunks that came from another store, whose uploader now continues here."""
        loop = asyncio.get_running_loop()
        report_time = loop.time()
        for offset in range(0, upload.next_offset, MAX_BLOB_CHUNK_BYTES):
            data = upload.find_unwritten_chunk(offset) or await self._read_from_disk(
                upload.describe_blob(), offset
            )
            if data is None:
                raise OSError(errno.EIO, f"the partial copy is unreadable at {offset=}")
            validator.check_bytes(data)
            if loop.time() >= report_time + MIN_PROGRESS_INTERVAL_SECONDS:
                report_time = loop.time()
                current_progress_reporter.get()()
        upload.validator = validator

    def _add_chunks(
        self, upload: PartialUpload, data: memoryview, norms: tuple[float, ...], min_free_bytes: int
    ) -> None:
        offset = upload.next_offset
        upload.add_chunks(data, norms)
        self._buffered_uploads[upload] = upload.unwritten_byte_count
        self._upload_memory.charge_upload(upload)
        # Stores that share a disk do not see each other's reservations.
        if self._disk.get_free_bytes(self._directory) - upload.unwritten_byte_count < min_free_bytes:
            raise OSError(errno.ENOSPC, f"low on disk space; {min_free_bytes} bytes must stay free")
        if upload.is_replicated:
            stem = upload.path.stem
            for start in range(0, len(data), MAX_BLOB_CHUNK_BYTES):
                self._unsent_chunks[stem, offset + start] = data[start : start + MAX_BLOB_CHUNK_BYTES]
                if len(self._unsent_chunks) > _MAX_UNSENT_CHUNKS:
                    del self._unsent_chunks[next(iter(self._unsent_chunks))]
        upload.changed.notify_waiters()

    def _is_write_due(self, upload: PartialUpload) -> bool:
        return upload.unwritten_byte_count >= MAX_BLOB_RANGE_BYTES or (
            upload.unwritten_byte_count > 0 and sum(self._buffered_uploads.values()) > _MAX_UNWRITTEN_BYTES
        )

    def _forget_upload(self, upload: PartialUpload) -> None:
        upload_key = (upload.info.key, upload.info.byte_count)
        if self.partial_uploads.get(upload_key) is upload:
            del self.partial_uploads[upload_key]
            self._buffered_uploads.pop(upload, None)
            self._upload_memory.release_upload(upload)
            self.index.member_byte_counts[upload.info.member_number] -= upload.info.byte_count
            self.free_byte_count += upload.info.byte_count - upload.written_offset
            upload.changed.notify_waiters()

    async def _discard_upload(self, upload: PartialUpload) -> None:
        """Do nothing if `upload` has ended meanwhile: its file may be a finished copy."""
        if self.partial_uploads.get((upload.info.key, upload.info.byte_count)) is upload:
            self._forget_upload(upload)
            await asyncio.to_thread(_delete_file, upload.path)

    def _create_validator(
        self, info: BlobInfo, rules: UpdateRules | None = ACCEPTED_UPDATE_RULES
    ) -> UpdateValidator | None:
        """Only aggregators write models, and the store does not look inside them."""
        if info.session_id is None or rules is None:
            return None
        names = self.optional_buffer_names
        schema = self._schema if names is None else restrict_buffers(self._schema, names)
        return UpdateValidator(schema, info.byte_count, rules)

    def is_oversized(self, info: BlobInfo) -> bool:
        return info.session_id is not None and info.byte_count > self._max_update_bytes

    def refuse_oversized_update(self, info: BlobInfo, first_chunk: bytes | memoryview) -> NoReturn:
        """Prefer the validator's error, which names the tensor that differs from the model's."""
        if validator := self._create_validator(info):
            validator.check_bytes(first_chunk)
        raise InputError(
            f"the update's header is too long, or its tensors are not the model's: it has {info.byte_count} "
            f"bytes in all, and the limit for this model is {self._max_update_bytes}"
        )

    def _reserve_space(self, info: BlobInfo, min_free_bytes: int) -> None:
        self.check_space(info, min_free_bytes)
        self.free_byte_count -= info.byte_count

    def check_space(self, info: BlobInfo, min_free_bytes: int) -> None:
        if self.free_byte_count - info.byte_count < min_free_bytes:
            raise RequestRefusedError(
                f"the update store is low on disk space: {max(0, self.free_byte_count)} bytes are free, "
                f"{info.name} needs {info.byte_count} and {min_free_bytes} must stay free",
                retry_after_seconds=1.0,
            )

    def _measure_free_space(self) -> None:
        self.free_byte_count = self._disk.get_free_bytes(self._directory) - sum(
            upload.info.byte_count - upload.written_offset for upload in self.partial_uploads.values()
        )

    def _drop_corrupt_blob(self, blob: StoredBlob) -> None:
        if self.index.blobs.get(blob.info.key) is blob:  # Otherwise it was deleted or moved during the read.
            logger.error("the copy of %s in %s is corrupt or unreadable", blob.info.name, blob.path)
            self.withdraw_blob(blob)
            self.log.report_damage(blob.path)
            self.corrupt_blob_count += 1

    def _count_damaged_record(self, path: Path) -> None:
        logger.error("ignoring a record in %s that is corrupt or unreadable", path)
        self.corrupt_blob_count += 1

    def _create_directory(self) -> None:
        self._directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        format_path = self._directory.parent / blob_format.FORMAT_FILE_NAME
        try:
            read_checked_file(format_path, str, STORE_FORMAT_VERSION, oldest_version=1)
        except (OSError, CorruptionError) as error:
            if isinstance(error, OSError) and error.errno not in (errno.ENOENT, *DAMAGE_ERRNOS):
                raise
            write_checked_file(self._disk, format_path, "", STORE_FORMAT_VERSION)
        self._directory.mkdir(mode=0o700, exist_ok=True)
        for directory in self._directory.parents[:2]:
            self._disk.sync_directory(directory)

    def _scan_directory(self) -> dict[Path, FileScan]:
        self._create_directory()
        files = {}
        for path in sorted(self._directory.iterdir()):
            if path.suffix == PARTIAL_SUFFIX:
                _delete_file(path)
            elif path.suffix in (SEGMENT_SUFFIX, BLOB_SUFFIX) and path.stem.isdigit():
                files[path] = self._load_file(path, self._count_damaged_record)
        self._disk.sync_directory(self._directory)
        return files

    def _load_file(self, path: Path, report_damage: Callable[[Path], None]) -> FileScan:
        """Sync the file, and verify every chunk in it."""
        try:
            file = path.open("r+b", buffering=0)
        except OSError as error:
            if error.errno not in DAMAGE_ERRNOS:
                raise
            report_damage(path)
            return FileScan([], False)
        # A killed process leaves unsynced records in the page cache. A retry must not get a
        # receipt for them before they are durable.
        with file:
            try:
                self._disk.sync_file(file.fileno())
            except OSError:  # The next scan must read the disk, not pages that failed to reach it.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                raise
        scan = blob_format.scan_records(path, report_damage)
        if path.suffix == BLOB_SUFFIX and not all(map(blob_format.is_blob_intact, scan.blobs)):
            report_damage(path)
            return FileScan([], True, scan.blobs)
        return scan


def _delete_file(path: Path) -> None:
    """Leave a file with a damaged inode to `fsck`, so that it does not block other deletions."""
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        if error.errno not in DAMAGE_ERRNOS:
            raise
        logger.error("cannot delete %s until the next start: %s", path, error)
