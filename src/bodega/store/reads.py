"""Answers the reads of members, servers and operators. A model's chunks come from memory if possible.

A member reads every slice from the store on its gateway's node. That store fetches a chunk that it does not
hold once, within its zone, and then serves it from its cache (journal/send-each-byte-once.md).
"""

import asyncio
import collections
import hmac
from collections.abc import Callable, Sequence
from typing import Any

from bodega.protocol.blobs import DIFFERENCE_KINDS, BlobKind, BlobLocation, ParsedBlobName, parse_blob_name
from bodega.protocol.digests import BlobHasher
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    InputError,
    NotFoundError,
    RequestRefusedError,
    encode_error,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES
from bodega.protocol.run.features import LOGGED_VERSIONS
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.stores.cache_messages import CacheKeys, GetCacheKeys, ReadCacheObject
from bodega.protocol.stores.store_messages import (
    BlobChunk,
    BlobParts,
    BlobRange,
    HashBlob,
    ReadBlobs,
    ReadChunk,
    ReadChunks,
    ReadRange,
    ReadRanges,
)
from bodega.protocol.topology import ProcessRole
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.memory_limit import read_memory_limit
from bodega.store.blob_format import StoredBlob
from bodega.store.blob_storage import BlobStorage
from bodega.store.cache_filler import CacheFiller
from bodega.store.chunk_cache import ChunkCache, ChunkKey
from bodega.store.collector import Collector
from bodega.store.settings import StoreSettings
from bodega.transport.cache_objects import derive_cache_keys, encrypt_chunk
from bodega.transport.call_times import current_progress_reporter
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

_BUSY_RETRY_SECONDS = 0.1
_MODEL_READER_ROLES = (Role.MEMBER, Role.READ_ONLY_OPERATOR)
_MAX_READS_PER_MEMBER = 64
_DEFAULT_MEMORY_FRACTION = 1 / 8  # Of a machine's RAM, for the caches of all of its stores.
_FILL_PROGRESS_INTERVAL_SECONDS = 1.0


class ReadServer:
    def __init__(
        self,
        context: ServiceContext,
        storage: BlobStorage,
        collector: Collector,
        settings: StoreSettings,
        check_loaded: Callable[[], None],
    ) -> None:
        store_count = context.config.topology.count_host_processes(context.process_name, ProcessRole.STORE)
        default_bytes = int(_DEFAULT_MEMORY_FRACTION * read_memory_limit() / store_count)
        self.cache = ChunkCache(settings.chunk_cache_bytes or default_bytes)
        self._context = context
        self._name = context.process_name
        self._storage = storage
        self._collector = collector
        self._check_loaded = check_loaded
        self._filler = CacheFiller(context.router, context.process_name, context.config.name)
        self._member_read_counts: collections.Counter[int] = collections.Counter()

    def get_handlers(self) -> Handlers:
        return {
            ReadChunk: self._read_chunk,
            ReadChunks: self._read_chunks,
            ReadRange: self._read_range,
            ReadRanges: self._read_ranges,
            GetCacheKeys: self._get_cache_keys,
            ReadCacheObject: self._read_cache_object,
            ReadBlobs: self._read_blobs,
            HashBlob: self._hash_blob,
        }

    async def run(self) -> None:
        """After each pass of the collector, evict the superseded versions that nobody reads."""
        model: ModelVersion | None = None
        current_names: set[str] = set()
        while True:
            await self._collector.wait_for_pass(self._collector.pass_count + 1)
            if self._collector.model is not model:
                keys = model.blob_keys if (model := self._collector.model) else ()
                current_names = {name.rpartition(".")[0] for name, _ in keys}
            self.cache.evict_idle_downloads(current_names)

    def _admit_read(self, peer: Peer, request: ReadChunk | ReadRange | GetCacheKeys) -> ParsedBlobName:
        self._check_loaded()
        name = parse_blob_name(request.blob_name, request.digest)
        if name.kind in (BlobKind.UPDATE, BlobKind.STATE) and peer.role in _MODEL_READER_ROLES:
            raise AccessDeniedError(f"a {peer.role} may download only models, not {request.blob_name}")
        if name.kind == BlobKind.MODEL and peer.member_number and self._is_logged(name.model_version):
            raise InputError(
                f"model version {name.model_version} is logged, so no store has its weights. A client with "
                f"the feature {LOGGED_VERSIONS} asks for a checkpoint instead; upgrade the client"
            )
        if peer.member_number and self._member_read_counts[peer.member_number] >= _MAX_READS_PER_MEMBER:
            raise RequestRefusedError(
                f"member {peer.name!r} has {_MAX_READS_PER_MEMBER} reads in progress",
                retry_after_seconds=_BUSY_RETRY_SECONDS,
            )
        return name

    def _is_logged(self, version: int) -> bool:
        model = self._collector.model
        return model is not None and model.checkpoint.version < version <= model.version

    def _get_blob(self, request: ReadChunk | ReadRange | GetCacheKeys, offset: int) -> StoredBlob:
        if (blob := self._storage.index.blobs.get((request.blob_name, request.digest))) is None:
            raise NotFoundError(f"{self._name} does not hold {request.blob_name}")
        _check_offset(offset, blob.info.byte_count)
        return blob

    def _record_download(self, peer: Peer, name: ParsedBlobName, byte_count: int) -> None:
        """Make all stores keep the version of a blob with `byte_count` bytes."""
        is_large_model = byte_count > MAX_BLOB_CHUNK_BYTES or name.kind in DIFFERENCE_KINDS
        if peer.role != Role.NODE and name.session_id is None and is_large_model:
            self._collector.download_names.add(name.download_name)

    async def _read_chunk(self, peer: Peer, request: ReadChunk) -> BlobChunk:
        return self._find_cached_part(peer, request) or await self._load_part(peer, request)

    async def _read_chunks(self, peer: Peer, request: ReadChunks) -> BlobParts:
        """The usual batch is cached, and needs no task per read."""
        _check_batch_size(request)
        results: list[Any] = []
        for read in request.reads:
            try:
                results.append(self._find_cached_part(peer, read))
            except BodegaError as error:
                results.append(error)

        async def load_part(index: int) -> None:
            try:
                results[index] = await self._load_part(peer, request.reads[index])
            except BodegaError as error:
                results[index] = error

        if indexes := [index for index, result in enumerate(results) if result is None]:
            await asyncio.gather(*map(load_part, indexes))
        return _join_parts(results)

    def _find_cached_part(self, peer: Peer, request: ReadChunk) -> BlobChunk | None:
        name = self._admit_read(peer, request)
        chunk = self.cache.find_chunk(name, _get_chunk_key(request)) if _uses_cache(peer, name) else None
        return chunk and self._select_part(peer, request, name, chunk)

    async def _load_part(self, peer: Peer, request: ReadChunk) -> BlobChunk:
        name = self._admit_read(peer, request)
        may_fill = _uses_cache(peer, name) and self._context.cluster_version >= CLUSTER_VERSION_6
        is_held = (request.blob_name, request.digest) in self._storage.index.blobs
        self._member_read_counts[peer.member_number] += 1
        try:
            if may_fill and request.holders is not None and not is_held:
                chunk = await self._fetch_chunk(request, name, may_use_zone_cache=peer.role != Role.NODE)
            else:
                chunk = await self._read_stored_chunk(peer, request, name)
        finally:
            self._member_read_counts[peer.member_number] -= 1
        return self._select_part(peer, request, name, chunk)

    def _select_part(
        self, peer: Peer, request: ReadChunk, name: ParsedBlobName, chunk: BlobChunk
    ) -> BlobChunk:
        _check_offset(request.offset, chunk.byte_count)
        self._record_download(peer, name, chunk.byte_count)
        start = request.offset % MAX_BLOB_CHUNK_BYTES
        return BlobChunk(chunk.byte_count, memoryview(chunk.data)[start : start + request.max_byte_count])

    async def _fetch_chunk(
        self, request: ReadChunk, name: ParsedBlobName, may_use_zone_cache: bool
    ) -> BlobChunk:
        blob_key, offset = key = _get_chunk_key(request)
        location = BlobLocation(*blob_key, request.holders or ())
        fill = self.cache.start_load(
            name, key, lambda: self._filler.fetch_chunk(location, offset, may_use_zone_cache)
        )
        # The fill's own calls time out, so a slow link between servers does not make the member retry.
        while not (await asyncio.wait([fill], timeout=_FILL_PROGRESS_INTERVAL_SECONDS))[0]:
            current_progress_reporter.get()()
        if (chunk := fill.result()) is None:
            raise NotFoundError(f"{self._name} does not hold {request.blob_name}, and cannot fetch it")
        return chunk

    async def _read_stored_chunk(self, peer: Peer, request: ReadChunk, name: ParsedBlobName) -> BlobChunk:
        blob, key, uses_cache = (
            self._get_blob(request, request.offset),
            _get_chunk_key(request),
            _uses_cache(peer, name),
        )
        self._record_download(peer, name, blob.info.byte_count)  # The read may be slow.

        async def read_from_disk() -> BlobChunk | None:
            data = await self._storage.read_chunk(blob, key[1], is_download=uses_cache)
            return None if data is None else BlobChunk(blob.info.byte_count, data)

        if uses_cache:
            chunk = await asyncio.shield(self.cache.start_load(name, key, read_from_disk))
        else:
            chunk = await read_from_disk()
        if chunk is None:
            raise NotFoundError(f"{self._name} has lost its copy of {request.blob_name}")
        return chunk

    async def _read_range(self, peer: Peer, request: ReadRange) -> BlobRange:
        if isinstance(result := (await self._load_ranges(peer, [request]))[0], BodegaError):
            raise result
        return result

    async def _read_ranges(self, peer: Peer, request: ReadRanges) -> BlobParts:
        _check_batch_size(request)
        return _join_parts(await self._load_ranges(peer, request.reads))

    async def _load_ranges(self, peer: Peer, reads: list[ReadRange]) -> list[BlobRange | BodegaError]:
        results: dict[int, BlobRange | BodegaError] = {}
        ranges = {}
        for index, read in enumerate(reads):
            try:
                self._admit_read(peer, read)
                ranges[index] = self._get_blob(read, read.offset), read.offset, read.max_byte_count
            except BodegaError as error:
                results[index] = error
        for index, data in zip(ranges, await self._storage.read_ranges([*ranges.values()]), strict=True):
            info = ranges[index][0].info
            if data is None:
                results[index] = NotFoundError(f"{self._name} has lost its copy of {info.name}")
            else:
                results[index] = BlobRange(info.byte_count, data, info.norms)
        return [results[index] for index in range(len(reads))]

    async def _get_cache_keys(self, peer: Peer, request: GetCacheKeys) -> CacheKeys:
        name = self._admit_read(peer, request)
        self._record_download(peer, name, self._get_blob(request, 0).info.byte_count)
        return derive_cache_keys(self._context.config.receipt_key, request.blob_name)

    async def _read_cache_object(self, peer: Peer, request: ReadCacheObject) -> bytes:
        keys = derive_cache_keys(self._context.config.receipt_key, request.blob_name)
        if not hmac.compare_digest(keys.token, request.token):
            raise AccessDeniedError(f"the token is not that of {request.blob_name}")
        read = ReadChunk(request.blob_name, request.digest, request.chunk_index * MAX_BLOB_CHUNK_BYTES)
        return encrypt_chunk(keys, request.chunk_index, await self._read_chunk(peer, read))

    async def _hash_blob(self, peer: Peer, request: HashBlob) -> bytes:
        """Each chunk restarts the caller's timeout, so that it need not depend on the blob's size."""
        hasher, offset = BlobHasher(request.key[1]), 0
        while True:
            chunk = await self._read_chunk(peer, ReadChunk(*request.key, offset))
            hasher.add_bytes(chunk.data)
            if (offset := offset + len(chunk.data)) >= chunk.byte_count:
                return hasher.compute_digest()
            current_progress_reporter.get()()

    async def _read_blobs(self, _peer: Peer, request: ReadBlobs) -> list[bytes | None]:
        self._check_loaded()
        contents = await self._storage.read_small_blobs(request.keys)
        return [contents.get(key) for key in request.keys]


def _uses_cache(peer: Peer, name: ParsedBlobName) -> bool:
    return peer.role != Role.OPERATOR and name.session_id is None  # An audit checks the disk.


def _get_chunk_key(request: ReadChunk) -> ChunkKey:
    return (request.blob_name, request.digest), request.offset - request.offset % MAX_BLOB_CHUNK_BYTES


def _check_batch_size(request: ReadChunks | ReadRanges) -> None:
    if (byte_count := sum(read.max_byte_count for read in request.reads)) > MAX_BLOB_RANGE_BYTES:
        raise InputError(
            f"the reads ask for {byte_count} bytes in all, and the limit is {MAX_BLOB_RANGE_BYTES}"
        )


def _join_parts(results: Sequence[BlobChunk | BodegaError]) -> BlobParts:
    data: Any = BufferList(result.data for result in results if isinstance(result, BlobChunk))
    parts = [
        (result.byte_count, len(result.data), getattr(result, "norms", ()))
        if isinstance(result, BlobChunk)
        else encode_error(result)
        for result in results
    ]
    return BlobParts(data, parts)


def _check_offset(offset: int, byte_count: int) -> None:
    if offset >= byte_count:
        raise InputError(f"{offset=} is outside a blob of {byte_count} bytes")
