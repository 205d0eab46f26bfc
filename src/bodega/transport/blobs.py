"""Uploads a blob to one store, which replicates it, and downloads from whichever store has it.

Both go in chunks, and continue at the next chunk after a failure. A chunk is repeated only after its
call has failed, because a second copy in flight would halve a slow link.
"""

import asyncio
import collections
import contextlib
import hashlib
import io
import logging
import zlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from bodega.protocol.blobs import BlobLocation, UploadedBlob
from bodega.protocol.buffers import BlobData, BufferList, wrap_buffer
from bodega.protocol.errors import (
    CorruptionError,
    InputError,
    NotFoundError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.store_messages import (
    BlobChunk,
    BlobKey,
    ReadBlobs,
    ReadChunk,
    UploadChunk,
    UploadProgress,
)
from bodega.protocol.tensors import TensorBuffer
from bodega.protocol.topology import BLOB_REPLICA_COUNT, ProcessRole, Topology
from bodega.runtime.tasks import cancel_futures, run_blocking
from bodega.transport.router import Router
from bodega.transport.store_calls import ChunkWindow, get_store_caller

logger = logging.getLogger(__name__)

# Stores repair only the blobs that the ledger names, so a receipt can outlive every copy. A caller
# uploads again, which confirms or restores the copies, if the ledger has not answered within this time.
RECEIPT_TIMEOUT_SECONDS = 10.0
_MAX_STORES_PER_ROUND = 4
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 0.5
_WARNING_INTERVAL_SECONDS = 20.0


async def compute_digest(data: BlobData) -> bytes:
    def hash_parts() -> bytes:
        hasher = hashlib.sha256()
        for part in wrap_buffer(data).iter_parts():
            hasher.update(part)
        return hasher.digest()

    return hash_parts() if len(data) <= MAX_BLOB_CHUNK_BYTES else await asyncio.to_thread(hash_parts)


async def upload_blob(
    router: Router, blob_name: str, data: BlobData, digest: bytes | None = None
) -> UploadedBlob:
    """Return once the ledger's quorum of stores holds it. Outages and refusals are retried for ever."""
    if not len(data):
        raise InputError(f"blob {blob_name} is empty")
    return await _Upload(router, blob_name, digest or await compute_digest(data), wrap_buffer(data)).run()


async def download_blob(
    router: Router, blob_name: str, digest: bytes, receipt_stores: Sequence[str] = ()
) -> bytes:
    """Outages are retried for ever. See `BlobReader.iter_chunks` for NotFoundError."""
    buffer = io.BytesIO()
    location = BlobLocation(blob_name, digest, tuple(receipt_stores))
    await BlobReader(router).copy_blob(location, lambda _offset, chunk: buffer.write(chunk.data))
    return buffer.getvalue()


async def send_chunks(
    byte_count: int,
    progress: UploadProgress,
    start_chunk: Callable[[int], Awaitable[asyncio.Future[UploadProgress]]],
    on_progress: Callable[[UploadProgress], None],
    window: ChunkWindow | None = None,
) -> UploadProgress:
    """Continue an upload to one store until it has receipts. The chunk at `byte_count` is empty."""
    calls: collections.deque[tuple[int, asyncio.Future[UploadProgress]]] = collections.deque()
    window = window or ChunkWindow()
    offset = 0
    try:
        while not progress.receipts:
            offset = max(offset, progress.next_offset)
            while not calls or (offset < byte_count and len(calls) < window.chunk_count):
                window.track_call(call := await start_chunk(offset))
                offset = min(offset + MAX_BLOB_CHUNK_BYTES, byte_count)
                calls.append((offset, call))
            expected_offset, call = calls.popleft()
            progress = await call
            if progress.next_offset < expected_offset:
                raise RequestRefusedError(
                    f"the store is at offset {progress.next_offset}, expected {expected_offset}"
                )
            on_progress(progress)
        return progress
    finally:
        cancel_futures(call for _, call in calls)


def rank_upload_stores(topology: Topology, blob_name: str, byte_count: int) -> list[str]:
    """Large blobs spread over all stores. Small ones gather on a third of them, to share their fsyncs."""
    if not (stores := topology.active_stores):
        raise InputError("the cluster has no update store")
    if byte_count > MAX_BLOB_CHUNK_BYTES:
        return topology.rank_stores(blob_name)
    start = zlib.crc32(blob_name.encode()) % len(stores) // BLOB_REPLICA_COUNT * BLOB_REPLICA_COUNT
    return stores[start:] + stores[:start]


class _Upload:
    def __init__(self, router: Router, blob_name: str, digest: bytes, data: BufferList) -> None:
        self._router = router
        self._caller = get_store_caller(router)
        self._blob_name = blob_name
        self._digest = digest
        self._data = data
        self._partial_upload_stores: list[str] = []  # The store that took the last chunk, and its replica.
        self._may_restart = True  # At a store that has no part of the blob.

    async def run(self) -> UploadedBlob:
        loop, router = asyncio.get_running_loop(), self._router
        warning_time = loop.time() + _WARNING_INTERVAL_SECONDS
        backoff_seconds = _MIN_BACKOFF_SECONDS
        failed_stores: list[str] = []
        while True:
            store = await self._choose_store(failed_stores)
            try:
                if progress := await self._send_blob(store):
                    return UploadedBlob(self._digest, len(self._data), progress.receipts)
                failed_stores.clear()
            except RetryableError as error:
                error.with_traceback(None)  # It would form a cycle that retains the blob.
                failed_stores.append(store)
                if len(failed_stores) < min(_MAX_STORES_PER_ROUND, len(router.topology.active_stores)):
                    continue
                failed_stores.clear()
                router.last_error = error
                router.schedule_topology_refresh()
                if loop.time() > warning_time:
                    warning_time = loop.time() + _WARNING_INTERVAL_SECONDS
                    logger.warning("still uploading %s: %s", self._blob_name, error)
                delay_seconds = error.retry_after_seconds or backoff_seconds
                await asyncio.sleep(delay_seconds * router.runtime.random.uniform(1.0, 1.5))
                backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    async def _choose_store(self, failed_stores: list[str]) -> str:
        if receipt_stores := [store for store in self._partial_upload_stores if store not in failed_stores]:
            return receipt_stores[0]
        stores = rank_upload_stores(self._router.topology, self._blob_name, len(self._data))
        return await self._caller.choose_store(
            [store for store in stores if store not in failed_stores] or stores
        )

    async def _send_blob(self, store: str) -> UploadProgress | None:
        """Return None if the partial stores should be asked once more."""
        byte_count = len(self._data)

        async def start_chunk(offset: int) -> asyncio.Future[UploadProgress]:
            data: Any = self._data.read_range(offset, MAX_BLOB_CHUNK_BYTES)
            request = UploadChunk(self._blob_name, self._digest, byte_count, offset, data)
            return self._caller.start_call(store, request)

        def record_progress(progress: UploadProgress) -> None:
            self._partial_upload_stores = list(filter(None, (store, progress.replica)))
            self._may_restart = False

        progress = await (await start_chunk(byte_count if byte_count > MAX_BLOB_CHUNK_BYTES else 0))
        if not progress.next_offset and not self._may_restart:
            self._may_restart = True  # The stores may have failed only because this side was offline.
            return None
        return await send_chunks(
            byte_count, progress, start_chunk, record_progress, self._caller.upload_window
        )


class ByteRange(NamedTuple):
    location: BlobLocation
    start: int
    stop: int


class BlobReader:
    def __init__(self, router: Router, excluded_store: str | None = None) -> None:
        self._router = router
        self._caller = get_store_caller(router)
        self._excluded_store = excluded_store
        self._window = ChunkWindow()

    async def copy_blob(
        self, location: BlobLocation, write_chunk: Callable[[int, BlobChunk], object]
    ) -> None:
        """Pass each offset and chunk to `write_chunk`, in order, then verify the digest."""
        async with contextlib.aclosing(self.iter_blob(location)) as chunks:
            await copy_verified_blob(chunks, location, write_chunk)

    async def read_blob(self, location: BlobLocation, spare_buffer: TensorBuffer = b"") -> memoryview:
        """Download into a writable `spare_buffer` if it is large enough, or else into a NumPy buffer."""
        buffer = np.frombuffer(spare_buffer, np.uint8)

        def write_chunk(offset: int, chunk: BlobChunk) -> None:
            nonlocal buffer
            if len(buffer) < chunk.byte_count:
                buffer = np.empty(chunk.byte_count, np.uint8)
            buffer = buffer[: chunk.byte_count]
            buffer[offset : offset + len(chunk.data)] = np.frombuffer(
                chunk.data, np.uint8
            )  # Without the GIL.

        await self.copy_blob(location, write_chunk)
        return buffer.data

    async def read_small_blobs(self, locations: Sequence[BlobLocation]) -> dict[BlobKey, bytes]:
        """Ask each store at most once for a batch of single-chunk blobs. Return those that were found."""
        blobs: dict[BlobKey, bytes] = {}
        topology = self._router.topology
        counts = collections.Counter(store for location in locations for store in location.receipt_stores)
        stores = [store for store, _ in counts.most_common()] + topology.get_process_names(ProcessRole.STORE)
        for store in self._caller.sort_stores(dict.fromkeys(stores)):
            locations = [location for location in locations if location.key not in blobs]
            keys = [location.key for location in locations if store in (location.receipt_stores or (store,))]
            if not keys or store == self._excluded_store:
                continue
            with contextlib.suppress(RetryableError):
                for key, data in zip(
                    keys, await self._caller.start_call(store, ReadBlobs(keys)), strict=True
                ):
                    if data is not None and hashlib.sha256(data).digest() == key[1]:
                        blobs[key] = data
        return blobs

    async def iter_blob(self, location: BlobLocation) -> AsyncGenerator[BlobChunk, None]:
        """Like `iter_chunks`, for a whole blob of unknown size."""
        first_chunk = await self.read_prefix(location, MAX_BLOB_CHUNK_BYTES)
        yield first_chunk
        rest = ByteRange(location, len(first_chunk.data), first_chunk.byte_count)
        async with contextlib.aclosing(self.iter_chunks([rest])) as chunks:
            async for chunk in chunks:
                yield chunk

    async def read_prefix(self, location: BlobLocation, max_byte_count: int) -> BlobChunk:
        return await self._read_chunk(ByteRange(location, 0, max_byte_count), [])

    async def iter_chunks(self, ranges: Iterable[ByteRange]) -> AsyncGenerator[BlobChunk, None]:
        """Yield the bytes of `ranges` in order. Each store has checked them against its checksums.

        Raise NotFoundError if a majority of a blob's stores lack it and no reachable store has it.
        """
        reads: collections.deque[asyncio.Task[BlobChunk]] = collections.deque()
        try:
            for byte_range in ranges:
                sources: list[str] = []
                for chunk_range in _split_range(byte_range):
                    while len(reads) >= self._window.chunk_count:
                        yield await reads.popleft()
                    reads.append(asyncio.create_task(self._read_chunk(chunk_range, sources)))
                    self._window.track_call(reads[-1])
            while reads:
                yield await reads.popleft()
        finally:
            cancel_futures(reads)

    async def _read_chunk(self, byte_range: ByteRange, sources: list[str]) -> BlobChunk:
        """`sources` holds the store that served the previous chunk, which is asked first."""
        (name, digest, receipt_stores), start, stop = byte_range
        request = ReadChunk(name, digest, start, stop - start)
        random = self._router.runtime.random
        while True:
            topology = self._router.topology
            absent_stores = {self._excluded_store}
            for store in self._iter_sources(
                byte_range.location, sources + random.sample(receipt_stores, len(receipt_stores))
            ):
                try:
                    chunk = await self._caller.start_call(store, request)
                except NotFoundError:
                    absent_stores.add(store)
                except RetryableError:
                    pass
                else:
                    sources[:] = [store]
                    return chunk
            await self._router.refresh_topology()
            replicas = topology.get_blob_stores(name, receipt_stores)
            if len(absent_stores.intersection(replicas)) > len(replicas) // 2:
                if topology is self._router.topology:
                    raise NotFoundError(f"no reachable store has blob {name} with digest {digest.hex()}")
            else:
                await asyncio.sleep(_MAX_BACKOFF_SECONDS * random.uniform(0.2, 1.0))

    def _iter_sources(self, location: BlobLocation, likely_stores: list[str]) -> Iterator[str]:
        """Yield all stores: after a topology change, a blob may be outside those that should hold it."""
        topology = self._router.topology
        asked_stores = {self._excluded_store}
        for store in self._caller.sort_stores(likely_stores):
            if store not in asked_stores and not self._caller.has_failed(store):
                asked_stores.add(store)
                yield store
        stores = topology.get_blob_stores(location.name, location.receipt_stores)
        stores = [*likely_stores, *stores, *topology.get_process_names(ProcessRole.STORE)]
        for store in self._caller.sort_stores(dict.fromkeys(stores)):
            if store not in asked_stores:
                yield store


async def copy_verified_blob(
    chunks: AsyncGenerator[BlobChunk, None],
    location: BlobLocation,
    write_chunk: Callable[[int, BlobChunk], object],
) -> None:
    """Take one whole blob from `chunks`, and verify its digest."""
    hasher = hashlib.sha256()
    offset = 0

    def consume_chunk(chunk: BlobChunk) -> None:
        hasher.update(chunk.data)
        write_chunk(offset, chunk)

    async for chunk in chunks:
        if chunk.byte_count > MAX_BLOB_CHUNK_BYTES:
            await run_blocking(consume_chunk, chunk)
        else:
            consume_chunk(chunk)
        offset += len(chunk.data)
        if offset >= chunk.byte_count:
            break
    if hasher.digest() != location.digest:
        raise CorruptionError(f"the downloaded blob {location.name} does not match its digest")


def _split_range(byte_range: ByteRange) -> Iterator[ByteRange]:
    location, start, stop = byte_range
    while start < stop:
        chunk_stop = min(stop, start - start % MAX_BLOB_CHUNK_BYTES + MAX_BLOB_CHUNK_BYTES)
        yield ByteRange(location, start, chunk_stop)
        start = chunk_stop
