"""Uploads to a majority of a blob's stores, and downloads from whichever store answers."""

import asyncio
import collections
import contextlib
import hashlib
import io
import logging
from collections.abc import AsyncGenerator, Callable, Collection, Sequence
from typing import Any, NamedTuple

import numpy as np

from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.errors import (
    CorruptionError,
    InputError,
    NotFoundError,
    OutcomeUnknownError,
    RetryableError,
)
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.request import Request, ResponseT
from bodega.protocol.store_messages import BlobChunk, BlobKey, ReadBlobs, ReadChunk, UploadChunk
from bodega.protocol.tensors import TensorBuffer
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

logger = logging.getLogger(__name__)

# Stores repair only the blobs that the ledger names, so a receipt can outlive every copy. A caller
# uploads again, which verifies or restores the copies, if the ledger has not answered within this time.
RECEIPT_TIMEOUT_SECONDS = 10.0
_WINDOW_CHUNKS = 8
_MAX_CALL_TIMEOUT_SECONDS = 160.0  # Timeouts double up to this, so that a slow link makes progress.
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 0.5
_TOPOLOGY_CHECK_SECONDS = 2.0
_WARNING_INTERVAL_SECONDS = 20.0
_MIN_STRAGGLER_SECONDS = 2.0
_MIN_HEDGE_DELAY_SECONDS = 0.15
_AVOIDANCE_SECONDS = 10.0


class UploadedBlob(NamedTuple):
    digest: bytes
    receipts: list[BlobReceipt]


async def compute_digest(data: bytes) -> bytes:
    if len(data) <= MAX_BLOB_CHUNK_BYTES:
        return hashlib.sha256(data).digest()
    return (await asyncio.to_thread(hashlib.sha256, data)).digest()


async def upload_blob(
    router: Router, blob_name: str, data: bytes, digest: bytes | None = None
) -> UploadedBlob:
    """Return once a majority of the blob's stores hold it. Outages and refusals are retried for ever."""
    if not data:
        raise InputError(f"blob {blob_name} is empty")
    return await _Upload(router, blob_name, digest or await compute_digest(data), data).run()


async def download_blob(router: Router, blob_name: str, digest: bytes) -> bytes:
    """Outages are retried for ever. See `BlobReader.iter_chunks` for NotFoundError."""
    buffer = io.BytesIO()
    await BlobReader(router).copy_blob((blob_name, digest), lambda _offset, chunk: buffer.write(chunk.data))
    return buffer.getvalue()


class _Upload:
    def __init__(self, router: Router, blob_name: str, digest: bytes, data: bytes) -> None:
        self._router = router
        self._blob_name = blob_name
        self._digest = digest
        self._data = data
        self._has_majority = False
        self._last_error: RetryableError | None = None

    async def run(self) -> UploadedBlob:
        loop = asyncio.get_running_loop()
        start_time = warning_time = loop.time()
        senders: dict[str, asyncio.Task[BlobReceipt | None]] = {}
        topology = None
        try:
            while True:
                if topology is not self._router.topology:
                    topology = self._router.topology
                    stores = topology.get_blob_stores(self._blob_name)
                    if not stores:
                        raise InputError("the cluster has no update store")
                    for store in stores:
                        if store not in senders:
                            senders[store] = loop.create_task(self._send_until_stored(store))
                receipts = [
                    receipt
                    for store in stores
                    if senders[store].done() and (receipt := senders[store].result())
                ]
                if len(receipts) > len(stores) // 2:
                    break
                finished, _ = await asyncio.wait(
                    [senders[store] for store in stores if not senders[store].done()],
                    timeout=_TOPOLOGY_CHECK_SECONDS,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if not finished and self._last_error is not None:
                    self._router.last_error = self._last_error
                    self._router.schedule_topology_refresh()
                    if loop.time() > warning_time + _WARNING_INTERVAL_SECONDS:
                        warning_time = loop.time()
                        logger.warning("still uploading %s: %s", self._blob_name, self._last_error)
        except BaseException:
            cancel_futures(senders.values())
            raise
        self._has_majority = True
        if all(sender.done() for sender in senders.values()):
            cancel_futures(senders.values())
        else:
            timeout_seconds = max(_MIN_STRAGGLER_SECONDS, loop.time() - start_time)
            task = self._router.start_background_task(self._await_stragglers(senders, timeout_seconds))
            task.add_done_callback(lambda _: cancel_futures(senders.values()))
        return UploadedBlob(self._digest, receipts)

    async def _await_stragglers(
        self, senders: dict[str, asyncio.Task[BlobReceipt | None]], timeout_seconds: float
    ) -> None:
        """Let the last copy finish. If it does not, that store fetches the blob from its peers."""
        await asyncio.wait(senders.values(), timeout=timeout_seconds)
        for store, sender in senders.items():
            if not sender.done():
                self._router.discard_unsent_requests(store)

    async def _send_until_stored(self, store: str) -> BlobReceipt | None:
        timeout_seconds = CALL_TIMEOUT_SECONDS
        backoff_seconds = _MIN_BACKOFF_SECONDS
        while True:
            start_time = asyncio.get_running_loop().time()
            try:
                return await self._send_chunks(store, timeout_seconds)
            except RetryableError as error:
                # The traceback would form a cycle that retains the blob until a garbage collection.
                self._last_error = error.with_traceback(None)
                timeout_seconds = _adapt_timeout(timeout_seconds, start_time, len(self._data))
                if not self._has_majority:
                    delay_seconds = error.retry_after_seconds or backoff_seconds
                    await asyncio.sleep(delay_seconds * self._router.runtime.random.uniform(1.0, 1.5))
                backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
            if self._has_majority:
                return None

    async def _send_chunks(self, store: str, timeout_seconds: float) -> BlobReceipt:
        """Send one chunk, which finds the offset to resume from, then keep a window of them in flight."""
        byte_count = len(self._data)
        calls: collections.deque[tuple[int, asyncio.Future[Any]]] = collections.deque()
        offset = 0
        window_chunks = 1
        try:
            while True:
                while offset < byte_count and len(calls) < window_chunks:
                    chunk: Any = memoryview(self._data)[offset : offset + MAX_BLOB_CHUNK_BYTES]
                    request = UploadChunk(self._blob_name, self._digest, byte_count, offset, chunk)
                    offset += len(chunk)
                    call_timeout_seconds = timeout_seconds * (1 + len(calls))
                    calls.append((offset, self._router.start_call(store, request, call_timeout_seconds)))
                expected_offset, call = calls.popleft()
                progress = await call
                if progress.receipt is not None:
                    receipt: BlobReceipt = progress.receipt
                    return receipt
                if progress.next_offset < expected_offset or progress.next_offset >= byte_count:
                    raise OutcomeUnknownError(f"{store} lost its part of {self._blob_name}")
                offset = max(offset, progress.next_offset)
                window_chunks = _WINDOW_CHUNKS
        finally:
            cancel_futures(call for _, call in calls)


class BlobReader:
    """Downloads blobs. A slow request is hedged, and its store is asked last for a while."""

    def __init__(self, router: Router, excluded_store: str | None = None) -> None:
        self._router = router
        self._excluded_store = excluded_store
        self._avoidance_deadlines: dict[str, float] = {}
        self._latency_seconds = 0.0  # A decaying maximum.

    async def copy_blob(self, key: BlobKey, write_chunk: Callable[[int, BlobChunk], object]) -> None:
        """Pass each offset and chunk to `write_chunk`, in order, then verify the digest."""
        hasher = hashlib.sha256()
        offset = 0

        def consume_chunk(chunk: BlobChunk) -> None:
            hasher.update(chunk.data)
            write_chunk(offset, chunk)

        async with contextlib.aclosing(self.iter_chunks(key)) as chunks:
            async for chunk in chunks:
                if chunk.byte_count > MAX_BLOB_CHUNK_BYTES:
                    await asyncio.to_thread(consume_chunk, chunk)
                else:
                    consume_chunk(chunk)
                offset += len(chunk.data)
        if hasher.digest() != key[1]:
            raise CorruptionError(f"the downloaded blob {key[0]} does not match its digest")

    async def read_blob(self, key: BlobKey, spare_buffer: TensorBuffer = b"") -> memoryview:
        """Download into a writable `spare_buffer` if it is large enough, or else into a NumPy buffer.

        That is filled without the GIL.
        """
        buffer = np.frombuffer(spare_buffer, np.uint8)

        def write_chunk(offset: int, chunk: BlobChunk) -> None:
            nonlocal buffer
            if len(buffer) < chunk.byte_count:
                buffer = np.empty(chunk.byte_count, np.uint8)
            buffer = buffer[: chunk.byte_count]
            buffer[offset : offset + len(chunk.data)] = np.frombuffer(chunk.data, np.uint8)

        await self.copy_blob(key, write_chunk)
        return buffer.data

    async def read_small_blobs(self, keys: Sequence[BlobKey]) -> dict[BlobKey, bytes]:
        """Ask each store at most once for a batch of single-chunk blobs. Return those that were found."""
        blobs: dict[BlobKey, bytes] = {}

        def collect_blobs(request: Any, response: list[bytes | None]) -> bool:
            for key, data in zip(request.keys, response, strict=True):
                if data is not None and hashlib.sha256(data).digest() == key[1]:
                    blobs[key] = data
            return len(blobs) == len(keys)

        await self._ask_stores(
            self._order_stores(()),
            lambda: ReadBlobs([key for key in keys if key not in blobs]),
            collect_blobs,
            CALL_TIMEOUT_SECONDS,
        )
        return blobs

    async def iter_chunks(self, key: BlobKey) -> AsyncGenerator[BlobChunk, None]:
        """Yield a blob in order; the caller verifies its digest.

        Raise NotFoundError if a majority of the blob's stores lack it and no reachable store has it.
        """
        sources: list[str] = []
        first_chunk = await self._read_chunk(key, 0, sources)
        offsets = collections.deque(range(MAX_BLOB_CHUNK_BYTES, first_chunk.byte_count, MAX_BLOB_CHUNK_BYTES))
        reads: collections.deque[asyncio.Task[BlobChunk]] = collections.deque()
        yield first_chunk
        window_chunks = 1  # It grows gradually, so that queueing on a slow link does not trigger hedging.
        try:
            while offsets or reads:
                while offsets and len(reads) < window_chunks:
                    reads.append(asyncio.create_task(self._read_chunk(key, offsets.popleft(), sources)))
                yield await reads.popleft()
                window_chunks = min(window_chunks + 1, _WINDOW_CHUNKS)
        finally:
            cancel_futures(reads)

    async def _read_chunk(self, key: BlobKey, offset: int, sources: list[str]) -> BlobChunk:
        """`sources` holds the store that served the previous chunk, which is asked first."""
        timeout_seconds = min(max(CALL_TIMEOUT_SECONDS, 6 * self._latency_seconds), _MAX_CALL_TIMEOUT_SECONDS)
        while True:
            start_time = asyncio.get_running_loop().time()
            topology = self._router.topology
            replicas = topology.get_blob_stores(key[0])
            outcomes = await self._ask_stores(
                list(dict.fromkeys([*sources, *self._order_stores(replicas)])),
                lambda: ReadChunk(*key, offset),
                lambda _request, _response: True,
                timeout_seconds,
            )
            for store, outcome in outcomes.items():
                if isinstance(outcome, BlobChunk):
                    sources[:] = [store]
                    return outcome
            await self._router.refresh_topology()
            absent_count = sum(
                store == self._excluded_store or isinstance(outcomes.get(store), NotFoundError)
                for store in replicas
            )
            if absent_count > len(replicas) // 2 and topology is self._router.topology:
                raise NotFoundError(f"no reachable store has blob {key[0]} with digest {key[1].hex()}")
            timeout_seconds = _adapt_timeout(timeout_seconds, start_time, MAX_BLOB_CHUNK_BYTES)
            await asyncio.sleep(_MAX_BACKOFF_SECONDS * self._router.runtime.random.uniform(0.2, 1.0))

    def _order_stores(self, replicas: Collection[str]) -> list[str]:
        """Order all stores: after a topology change, a blob may still be outside its `replicas`."""
        now = asyncio.get_running_loop().time()
        stores = self._router.topology.get_process_names(ProcessRole.STORE)
        stores = [store for store in stores if store != self._excluded_store]
        self._router.runtime.random.shuffle(stores)
        stores.sort(key=lambda store: (store not in replicas, self._avoidance_deadlines.get(store, 0) > now))
        return stores

    async def _ask_stores(
        self,
        stores: list[str],
        create_request: Callable[[], Request[ResponseT]],
        is_complete: Callable[[Request[ResponseT], ResponseT], bool],
        timeout_seconds: float,
    ) -> dict[str, object]:
        """Ask `stores` in order until `is_complete`. Return each answering store's response or error."""
        loop = asyncio.get_running_loop()
        remaining_stores = collections.deque(stores)
        calls: dict[asyncio.Future[ResponseT], tuple[str, Request[ResponseT], float]] = {}
        outcomes: dict[str, object] = {}
        try:
            while remaining_stores or calls:
                if remaining_stores:
                    store, request = remaining_stores.popleft(), create_request()
                    calls[self._router.start_call(store, request, timeout_seconds)] = (
                        store,
                        request,
                        loop.time(),
                    )
                hedge_delay_seconds = max(_MIN_HEDGE_DELAY_SECONDS, 3 * self._latency_seconds)
                await asyncio.wait(calls, timeout=hedge_delay_seconds, return_when=asyncio.FIRST_COMPLETED)
                for call in [call for call in calls if call.done()]:
                    store, request, start_time = calls.pop(call)
                    try:
                        outcomes[store] = response = call.result()
                    except (NotFoundError, RetryableError) as error:
                        outcomes[store] = error.with_traceback(None)  # Its frames refer to `outcomes`.
                        continue
                    self._latency_seconds = max(loop.time() - start_time, 0.8 * self._latency_seconds)
                    if is_complete(request, response):
                        return outcomes
            return outcomes
        finally:
            for store, _, _ in calls.values():
                self._avoidance_deadlines[store] = loop.time() + _AVOIDANCE_SECONDS
            cancel_futures(calls)


def _adapt_timeout(timeout_seconds: float, start_time: float, byte_count: int) -> float:
    """Double the timeout after an attempt that reached it, in proportion to the size of its messages."""
    if asyncio.get_running_loop().time() - start_time < 0.99 * timeout_seconds:
        return timeout_seconds
    size_fraction = min(1.0, byte_count / MAX_BLOB_CHUNK_BYTES)
    return min(2 * timeout_seconds, max(CALL_TIMEOUT_SECONDS, size_fraction * _MAX_CALL_TIMEOUT_SECONDS))
