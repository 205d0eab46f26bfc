"""Downloads a blob in chunks from whichever store has it, and continues at another after a failure."""

import asyncio
import collections
import contextlib
import io
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, NamedTuple, TypeVar

import numpy as np

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.digests import BlobHasher, hash_blob
from bodega.protocol.errors import (
    BodegaError,
    CorruptionError,
    NotFoundError,
    RetryableError,
)
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.stores.store_messages import (
    MAX_BATCH_BLOBS,
    MAX_HOLDER_COUNT,
    BlobChunk,
    BlobKey,
    FindBlobs,
    ReadBlobs,
    ReadChunk,
    ReadRange,
)
from bodega.protocol.tensors import TensorBuffer
from bodega.protocol.topology import ProcessRole
from bodega.runtime.executors import run_in_thread
from bodega.runtime.tasks import cancel_futures, run_blocking
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.store_choice import ReadSources
from bodega.transport.transfer_meter import TransferPurpose, get_replica_purpose

if TYPE_CHECKING:
    from bodega.transport.cache_reader import CacheReader

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

# Stores repair only the blobs that the ledger names, so a receipt can outlive every copy. A caller
# uploads again, which confirms or restores the copies, if the ledger has not answered within this time.
RECEIPT_TIMEOUT_SECONDS = 10.0
_MAX_BACKOFF_SECONDS = 0.5
# Of the window, if they are short. A store limits the reads that one member has in progress.
_MAX_READS_PER_CHUNK = 2
_MAX_SERVER_READS_PER_CHUNK = 16
_STREAM_WINDOW_FRACTION = 0.5


async def compute_digest(data: BlobData) -> bytes:
    return hash_blob(data) if len(data) <= MAX_BLOB_CHUNK_BYTES else await run_in_thread(hash_blob, data)


async def download_blob(
    router: Router, blob_name: str, digest: bytes, receipt_stores: Sequence[str] = ()
) -> bytes:
    """Outages are retried for ever. See `BlobReader.iter_chunks` for NotFoundError."""
    buffer = io.BytesIO()
    location = BlobLocation(blob_name, digest, tuple(receipt_stores))
    await BlobReader(router).copy_blob(location, lambda _offset, chunk: buffer.write(chunk.data))
    return buffer.getvalue()


async def download_with_cache_fallback(router: Router, download: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Run `download`. If it gets wrong bytes, disable the router's HTTP cache and run it again.

    Any member has a blob's key, so it can forge objects that authenticate. A forged size makes a chunk
    overrun its buffer, which raises ValueError before the digest is checked.
    """
    if isinstance(router, MemberRouter) and (cache := router.get_cache_reader()) and cache.is_enabled:
        try:
            return await download()
        except (CorruptionError, ValueError) as error:
            logger.warning("not using BODEGA_MODEL_CACHE_URL until the client restarts: %s", error)
            cache.is_enabled = False
    return await download()


async def find_blobs(
    router: Router, store: str, keys: list[BlobKey], includes_unreadable: bool = False
) -> list[BlobKey]:
    """Return those of `keys` that `store` holds."""
    found_keys = []
    for start in range(0, len(keys), MAX_BATCH_BLOBS):
        batch = keys[start : start + MAX_BATCH_BLOBS]
        is_held = await router.call_process(store, FindBlobs(batch, includes_unreadable))
        found_keys += [key for key, is_key_held in zip(batch, is_held, strict=True) if is_key_held]
    return found_keys


async def locate_blobs(
    router: Router, stores: Iterable[str], keys: list[BlobKey], includes_unreadable: bool = False
) -> tuple[dict[BlobKey, set[str]], list[str]]:
    """Return for each key those of `stores` that hold it, and the stores that did not answer."""
    stores_by_key: dict[BlobKey, set[str]] = {key: set() for key in keys}
    silent_stores = []

    async def ask_store(store: str) -> None:
        try:
            for key in await find_blobs(router, store, keys, includes_unreadable):
                stores_by_key[key].add(store)
        except RetryableError:
            silent_stores.append(store)

    await asyncio.gather(*map(ask_store, stores))
    return stores_by_key, sorted(silent_stores)


class ByteRange(NamedTuple):
    location: BlobLocation
    start: int
    stop: int


class BlobReader:
    def __init__(
        self,
        router: Router,
        excluded_store: str | None = None,
        uses_http_cache: bool = True,
        node: str = "",
        purpose: TransferPurpose | None = TransferPurpose.FOLD_READ,
    ) -> None:
        """With a server's `node`, nearby stores come first, and chunks may be longer; see ReadRange.

        A server counts the bytes under `purpose`, or with None as replicas.
        """
        self.direct_keys: set[BlobKey] = set()  # A member reads these from their receipt stores.
        self._purpose = purpose
        self._node = node
        self._uses_http_cache = uses_http_cache
        self._router = router
        self._sources = ReadSources(router, node, excluded_store)
        self.window = router.bulk_channels.read_window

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
        for store in self._sources.rank_stores(dict.fromkeys(stores)):
            locations = [location for location in locations if location.key not in blobs]
            keys = [location.key for location in locations if store in (location.receipt_stores or (store,))]
            if not keys:
                continue
            with contextlib.suppress(RetryableError):
                for key, data in zip(
                    keys, await self._router.call_process(store, ReadBlobs(keys)), strict=True
                ):
                    if data is not None and hash_blob(data, key[1]) == key[1]:
                        blobs[key] = data
                        self._record_bytes(key[0], store, len(data))
        return blobs

    async def iter_blob(self, location: BlobLocation) -> AsyncGenerator[BlobChunk, None]:
        """Like `iter_chunks`, for a whole blob of unknown size."""
        request_bytes = self.window.choose_request_bytes(bool(self._node))
        read = asyncio.create_task(self.read_prefix(location, request_bytes))
        if request_bytes > MAX_BLOB_CHUNK_BYTES:  # The window must shrink if the link has become slow.
            self.window.track_call(read, byte_count=request_bytes)
        first_chunk = await read
        yield first_chunk
        rest = ByteRange(location, len(first_chunk.data), first_chunk.byte_count)
        async with contextlib.aclosing(self.iter_chunks([rest])) as chunks:
            async for chunk in chunks:
                yield chunk

    async def iter_stream(self, blob: ByteRange) -> AsyncGenerator[BlobChunk, None]:
        """Like `iter_chunks`, for one of several blobs that are read at once and share the window."""
        try:
            async with contextlib.aclosing(self.iter_chunks([blob], _STREAM_WINDOW_FRACTION)) as chunks:
                async for chunk in chunks:
                    yield chunk
        finally:
            self._sources.release_direct_store(blob.location)

    async def read_prefix(self, location: BlobLocation, max_byte_count: int) -> BlobChunk:
        return await self._read_chunk(ByteRange(location, 0, max_byte_count), [])

    async def iter_chunks(
        self, ranges: Iterable[ByteRange], window_fraction: float = 1.0
    ) -> AsyncGenerator[BlobChunk, None]:
        """Yield the bytes of `ranges` in order. Each store has checked them against its checksums.

        Raise NotFoundError if a majority of a blob's stores lack it and no reachable store has it.
        """
        reads: dict[asyncio.Task[BlobChunk], int] = {}  # In order, with each one's share of the window.
        window = self.window
        max_read_count = _MAX_SERVER_READS_PER_CHUNK if self._node else _MAX_READS_PER_CHUNK

        def pop_read() -> asyncio.Task[BlobChunk]:
            del reads[read := next(iter(reads))]
            return read

        try:
            for location, start, stop in ranges:
                sources: list[str] = []
                while start < stop:
                    request_bytes = window.choose_request_bytes(allows_ranges := bool(self._node))
                    window_bytes = max(request_bytes, window_fraction * window.byte_count)
                    if sum(reads.values()) + min(request_bytes, stop - start) > window_bytes:
                        yield await pop_read()
                        # The requests that refill half of the window then share one packet.
                        while sum(reads.values()) > window_bytes // 2:
                            yield await pop_read()
                        continue
                    if not allows_ranges:
                        request_bytes -= start % MAX_BLOB_CHUNK_BYTES
                    part = ByteRange(location, start, min(stop, start + request_bytes))
                    read = asyncio.create_task(self._read_chunk(part, sources))
                    reads[read] = max(part.stop - start, MAX_BLOB_CHUNK_BYTES // max_read_count)
                    window.track_call(read, byte_count=part.stop - start)
                    start = part.stop
            while reads:
                yield await pop_read()
        finally:
            cancel_futures(reads)

    async def _read_chunk(self, byte_range: ByteRange, sources: list[str]) -> BlobChunk:
        """`sources` holds the store that served the previous chunk, which is asked first."""
        name, _, receipt_stores = location = byte_range.location
        random = self._router.runtime.random
        while True:
            topology = self._router.topology
            absent_stores = {self._sources.excluded_store}
            errors: dict[str, BodegaError] = {}  # Of the stores that may have the blob.
            gateway_store = None if self._get_http_cache() else self._sources.find_gateway_store(name)
            is_direct = gateway_store and location.key in self.direct_keys
            direct_store = self._sources.find_direct_store(location) if is_direct else None
            for store in self._sources.iter_stores(location, [*sources, direct_store, gateway_store]):
                try:
                    source, chunk = await self._request_chunk(store, byte_range, store == gateway_store)
                except NotFoundError:
                    absent_stores.add(store)
                except RetryableError as error:
                    errors[store] = error
                else:
                    sources[:] = [] if source in (direct_store, gateway_store) else [source]
                    self._record_bytes(name, source, len(chunk.data))
                    return chunk
            await self._router.refresh_topology()
            replicas = topology.get_blob_stores(name, receipt_stores)
            if (absent_count := len(absent_stores.intersection(replicas))) > len(replicas) // 2:
                if topology is self._router.topology:
                    raise NotFoundError(
                        f"no reachable store has blob {name} with digest {location.digest.hex()}"
                    )
            else:
                await self._handle_failed_round(byte_range, errors, absent_count > 0)
                await asyncio.sleep(_MAX_BACKOFF_SECONDS * random.uniform(0.2, 1.0))

    async def _handle_failed_round(
        self, byte_range: ByteRange, errors: Mapping[str, BodegaError], has_absent_replica: bool
    ) -> None:
        """Called before a read is repeated at all stores. A subclass may end it with NotFoundError."""

    async def _request_chunk(
        self, store: str, byte_range: ByteRange, may_fill: bool
    ) -> tuple[str, BlobChunk]:
        """Return the store that delivered and its chunk. With `may_fill`, `store` need not hold the blob."""
        router, (location, start, stop) = self._router, byte_range
        if self._node:
            return await self._sources.race_replicas(
                store, ReadRange(*location.key, start, stop - start), location
            )
        holders = location.receipt_stores[:MAX_HOLDER_COUNT] if may_fill else None
        request = ReadChunk(*location.key, start, stop - start, holders)
        if not isinstance(router, MemberRouter):
            return store, await router.call_process(store, request)
        if (cache := self._get_http_cache()) and (cached_chunk := await cache.read_chunk(store, request)):
            return store, cached_chunk
        return await self._sources.call_with_hedge(store, request, location)

    def _get_http_cache(self) -> "CacheReader | None":
        if not (self._uses_http_cache and isinstance(self._router, MemberRouter)):
            return None
        cache = self._router.get_cache_reader()
        return cache if cache and cache.is_available else None

    def _record_bytes(self, blob_name: str, store: str, byte_count: int) -> None:
        purpose = self._purpose or get_replica_purpose(blob_name)
        self._router.transfer_meter.record_bytes(purpose, store, byte_count)


async def copy_verified_blob(
    chunks: AsyncGenerator[BlobChunk, None],
    location: BlobLocation,
    write_chunk: Callable[[int, BlobChunk], object],
) -> None:
    """Take one whole blob from `chunks`, and verify its digest."""
    hasher = BlobHasher(location.digest)
    offset = 0

    def consume_chunk(chunk: BlobChunk) -> None:
        hasher.add_bytes(chunk.data)
        write_chunk(offset, chunk)

    async for chunk in chunks:
        if chunk.byte_count > MAX_BLOB_CHUNK_BYTES:
            await run_blocking(consume_chunk, chunk)
        else:
            consume_chunk(chunk)
        offset += len(chunk.data)
        if offset >= chunk.byte_count:
            break
    if hasher.compute_digest() != location.digest:
        raise CorruptionError(f"the downloaded blob {location.name} does not match its digest")
