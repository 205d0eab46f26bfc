"""Group commit of single-chunk blobs to append-only segments: one write and one fsync per batch."""

import asyncio
import bisect
import contextlib
import itertools
import logging
import os
from pathlib import Path
from typing import NamedTuple

from bodega.protocol.stores.store_messages import MAX_BATCH_BYTES
from bodega.runtime.disk import Disk
from bodega.store.blob_format import BlobInfo, StoredBlob, compute_checksum, encode_record_prefix
from bodega.store.blob_index import BlobIndex
from bodega.store.group_commit import delay_next_batch
from bodega.store.settings import StoreSettings

logger = logging.getLogger(__name__)

SEGMENT_SUFFIX = ".segment"


class _Append(NamedTuple):
    info: BlobInfo
    data: bytes
    replaced_blob: StoredBlob | None
    committed: asyncio.Future[None]


class BlobLog:
    """A restart, a failed write or damage starts a new segment, because a scan ends at a bad header."""

    def __init__(self, directory: Path, disk: Disk, index: BlobIndex, settings: StoreSettings) -> None:
        self.active_path: Path | None = None
        self.commit_count = 0
        self._directory = directory
        self._disk = disk
        self._index = index
        self._settings = settings
        self._end_offset = 0
        self._damaged_path: Path | None = None
        self._queue: list[_Append] = []
        self._has_work = asyncio.Event()

    def append_blob(
        self, info: BlobInfo, data: bytes, replaced_blob: StoredBlob | None = None
    ) -> asyncio.Future[None]:
        """Resolve once the blob is durable and indexed, or fail with OSError.

        With `replaced_blob`, the new copy is indexed only if that one has not been deleted meanwhile.
        """
        committed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._queue.append(_Append(info, data, replaced_blob, committed))
        self._has_work.set()
        return committed

    def report_damage(self, path: Path) -> None:
        if path is self.active_path:
            self._damaged_path = path

    async def run(self) -> None:
        while True:
            await self._has_work.wait()
            stop_offsets = list(itertools.accumulate(len(append.data) for append in self._queue))
            batch_size = bisect.bisect_right(stop_offsets, MAX_BATCH_BYTES)
            batch, self._queue = self._queue[:batch_size], self._queue[batch_size:]
            if not (is_full := bool(self._queue)):
                self._has_work.clear()
            failure = await self._commit_batch(batch)
            for append in batch:
                if append.committed.done():
                    continue
                if failure is None:
                    append.committed.set_result(None)
                else:
                    append.committed.set_exception(failure)
            if not is_full:
                await delay_next_batch(len(batch) + len(self._queue), self._settings)

    async def _commit_batch(self, batch: list[_Append]) -> OSError | None:
        if self.active_path is None or self.active_path is self._damaged_path:
            self.active_path = self._directory / self._index.allocate_file_name(SEGMENT_SUFFIX)
            self._index.add_file(self.active_path)
            self._end_offset = 0
        path, start_offset = self.active_path, self._end_offset
        parts: list[bytes] = []
        blobs = []
        for info, data, _, _ in batch:
            checksum = compute_checksum(data)
            prefix = encode_record_prefix(info, checksum)
            parts += (prefix, data)
            blobs.append(StoredBlob(info, checksum, path, self._end_offset + len(prefix)))
            self._end_offset += len(prefix) + len(data)
        try:
            await asyncio.get_running_loop().run_in_executor(
                None, self._write_durably, path, b"".join(parts), start_offset
            )
        except OSError as error:
            logger.error("cannot append to %s: %s", path, error)
            self.active_path = None
            return error
        self.commit_count += 1
        for append, blob in zip(batch, blobs, strict=True):
            if append.replaced_blob is None or self._index.blobs.get(blob.info.key) is append.replaced_blob:
                self._index.add_blob(blob)
        if self._end_offset >= self._settings.segment_bytes:
            self.active_path = None
        return None

    def _write_durably(self, path: Path, data: bytes, offset: int) -> None:
        descriptor = os.open(path, os.O_WRONLY | (0 if offset else os.O_CREAT), 0o600)
        try:
            self._disk.write_at(descriptor, data, offset)
            self._disk.sync_file(descriptor)
            if not offset:
                self._disk.sync_directory(self._directory)
        except OSError:
            # After a failed fsync the page cache may show records that the disk does not have.
            with contextlib.suppress(OSError):
                os.ftruncate(descriptor, offset)
            raise
        finally:
            os.close(descriptor)
