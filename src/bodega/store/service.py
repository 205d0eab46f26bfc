"""The update store: its parts, its metrics and its reads."""

import asyncio
import collections
import hmac

from bodega.protocol.blob_sizes import estimate_update_bytes
from bodega.protocol.blobs import DIFFERENCE_KINDS, BlobKind, parse_blob_name
from bodega.protocol.cache_messages import CacheKeys, GetCacheKeys, ReadCacheObject
from bodega.protocol.errors import (
    AccessDeniedError,
    InputError,
    NotFoundError,
    RequestRefusedError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model_metadata import create_update_schema
from bodega.protocol.store_messages import (
    BlobChunk,
    BlobRange,
    CheckBlob,
    FindBlobs,
    ReadBlobs,
    ReadChunk,
    ReadRange,
)
from bodega.protocol.upload_messages import ReplicateChunks, UploadChunk
from bodega.store.admission import Admission
from bodega.store.blob_format import StoredBlob
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.repair import Repairer
from bodega.store.replication import Replicator
from bodega.store.settings import StoreSettings
from bodega.store.space_limits import SpaceLimits
from bodega.store.space_recovery import SpaceRecovery
from bodega.store.suspect_files import SuspectFileResolver
from bodega.store.uploads import UploadReceiver
from bodega.transport.cache_objects import derive_cache_keys, encrypt_chunk
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

_BUSY_RETRY_SECONDS = 0.1
_MODEL_READER_ROLES = (Role.MEMBER, Role.READ_ONLY_OPERATOR)
_MAX_READS_PER_MEMBER = 64


class StoreService:
    def __init__(self, context: ServiceContext) -> None:
        self._name = context.process_name
        self._receipt_key = context.config.receipt_key
        settings = context.config.get_settings("store", StoreSettings)
        schema = create_update_schema(context.config.model_schema, context.config.manifest)
        limits = SpaceLimits(context.config, lambda: context.router.topology)
        self._storage = storage = BlobStorage(
            context.data_directory, context.runtime.disk, schema, settings, lambda: limits.repair_bytes
        )
        self._index = storage.index
        self._collector = collector = Collector(context, storage, settings, limits)
        self._admission = Admission(context, storage, collector, settings, limits.update_byte_count, limits)
        self._replicator = Replicator(context, storage, settings)
        self._receiver = UploadReceiver(
            context, storage, collector, self._admission, self._replicator, self._check_loaded
        )
        self._repairer = Repairer(
            context, storage, collector, settings, estimate_update_bytes(schema), limits
        )
        self._space_recovery = SpaceRecovery(context, storage, collector, self._admission)
        self._suspect_resolver = SuspectFileResolver(context.router, storage, collector, self._repairer)
        self._is_loaded = False
        self._member_read_counts: collections.Counter[int] = collections.Counter()

    def get_handlers(self) -> Handlers:
        return {
            UploadChunk: self._receiver.upload_chunk,
            ReplicateChunks: self._receiver.replicate_chunks,
            ReadChunk: self._read_chunk,
            ReadRange: self._read_range,
            GetCacheKeys: self._get_cache_keys,
            ReadCacheObject: self._read_cache_object,
            ReadBlobs: self._read_blobs,
            FindBlobs: self._find_blobs,
            CheckBlob: self._check_blob,
        }

    def get_metrics(self) -> dict[str, float]:
        has_space_error = self._storage.has_recent_space_error
        return {
            "is_synchronized": float(self._collector.pass_count > 0),  # Until then, nothing is known missing.
            "has_caught_up": float(self._repairer.has_caught_up),
            "has_lost_ledger_contact": float(self._collector.has_lost_ledger_contact),
            "is_refusing_updates": float(
                self._is_loaded and (has_space_error or self._admission.is_refusing_updates)
            ),
            "lacks_update_space": float(
                self._is_loaded and (has_space_error or self._admission.lacks_update_space)
            ),
            "blob_count": len(self._index.blobs),
            "stored_bytes": self._index.member_byte_counts.total(),
            "partial_upload_count": len(self._storage.partial_uploads),
            "replication_count": len(self._replicator.replications),
            "pending_update_count": len(self._collector.pending_updates),
            "missing_blob_count": self._repairer.missing_blob_count,
            "suspect_file_count": len(self._storage.suspect_files),
            "unreadable_file_count": sum(file.is_unreadable for file in self._storage.suspect_files.values()),
            "lost_version_count": len(self._repairer.lost_versions),
            "receipts_total": self._receiver.receipt_count,
            "refused_uploads_total": self._receiver.refusal_count,
            "log_commits_total": self._storage.log.commit_count,
            "deleted_blobs_total": self._collector.deleted_blob_count,
            "corrupt_blobs_total": self._storage.corrupt_blob_count,
            "repaired_blobs_total": self._repairer.repaired_blob_count,
        }

    async def run(self) -> None:
        await self._storage.load_files()
        self._is_loaded = True
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._storage.log.run())
            tasks.create_task(self._collector.run())
            tasks.create_task(self._replicator.run())
            tasks.create_task(self._repairer.run())
            tasks.create_task(self._suspect_resolver.run())
            tasks.create_task(self._space_recovery.run())
            tasks.create_task(self._storage.run_scrub())

    def _admit_read(self, peer: Peer, request: ReadChunk | ReadRange) -> StoredBlob:
        """Check that `peer` may read now, and keep the blob's version for its download."""
        self._check_loaded()
        name = parse_blob_name(request.blob_name, request.digest)
        if name.kind in (BlobKind.UPDATE, BlobKind.STATE) and peer.role in _MODEL_READER_ROLES:
            raise AccessDeniedError(f"a {peer.role} may download only models, not {request.blob_name}")
        blob = self._index.blobs.get((request.blob_name, request.digest))
        if blob is None:
            raise NotFoundError(f"{self._name} does not hold {request.blob_name}")
        byte_count = blob.info.byte_count
        if request.offset >= byte_count:
            raise InputError(f"offset={request.offset} is outside a blob of {byte_count} bytes")
        if peer.member_number and self._member_read_counts[peer.member_number] >= _MAX_READS_PER_MEMBER:
            raise RequestRefusedError(
                f"member {peer.name!r} has {_MAX_READS_PER_MEMBER} reads in progress",
                retry_after_seconds=_BUSY_RETRY_SECONDS,
            )
        is_large_model = byte_count > MAX_BLOB_CHUNK_BYTES or name.kind in DIFFERENCE_KINDS
        if peer.role != Role.NODE and name.session_id is None and is_large_model:
            self._collector.download_names.add(name.download_name)
        return blob

    async def _read_chunk(self, peer: Peer, request: ReadChunk) -> BlobChunk:
        blob = self._admit_read(peer, request)
        start = request.offset % MAX_BLOB_CHUNK_BYTES
        self._member_read_counts[peer.member_number] += 1
        try:
            uses_cache = peer.role != Role.OPERATOR  # An audit checks the disk.
            data = await self._storage.read_chunk(blob, request.offset - start, uses_cache)
        finally:
            self._member_read_counts[peer.member_number] -= 1
        if data is None:
            raise NotFoundError(f"{self._name} has lost its copy of {request.blob_name}")
        return BlobChunk(blob.info.byte_count, memoryview(data)[start : start + request.max_byte_count])

    async def _read_range(self, peer: Peer, request: ReadRange) -> BlobRange:
        blob = self._admit_read(peer, request)
        if (data := await self._storage.read_range(blob, request.offset, request.max_byte_count)) is None:
            raise NotFoundError(f"{self._name} has lost its copy of {request.blob_name}")
        return BlobRange(blob.info.byte_count, data, blob.info.norms)

    async def _get_cache_keys(self, peer: Peer, request: GetCacheKeys) -> CacheKeys:
        self._admit_read(peer, ReadChunk(request.blob_name, request.digest, 0))
        return derive_cache_keys(self._receipt_key, request.blob_name)

    async def _read_cache_object(self, peer: Peer, request: ReadCacheObject) -> bytes:
        keys = derive_cache_keys(self._receipt_key, request.blob_name)
        if not hmac.compare_digest(keys.token, request.token):
            raise AccessDeniedError(f"the token is not that of {request.blob_name}")
        read = ReadChunk(request.blob_name, request.digest, request.chunk_index * MAX_BLOB_CHUNK_BYTES)
        return encrypt_chunk(keys, request.chunk_index, await self._read_chunk(peer, read))

    async def _read_blobs(self, _peer: Peer, request: ReadBlobs) -> list[bytes | None]:
        self._check_loaded()
        contents = await self._storage.read_small_blobs(request.keys)
        return [contents.get(key) for key in request.keys]

    async def _find_blobs(self, _peer: Peer, request: FindBlobs) -> list[bool]:
        self._check_loaded()
        return [key in self._index.blobs for key in request.keys]

    async def _check_blob(self, _peer: Peer, request: CheckBlob) -> tuple[bool, bytes]:
        self._check_loaded()
        return request.key in self._index.blobs, self._collector.incarnation

    def _check_loaded(self) -> None:
        if not self._is_loaded:
            raise RequestRefusedError(f"{self._name} is starting")
