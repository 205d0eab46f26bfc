"""The update store's request handling: authorization, admission and receipts."""

import asyncio
import collections

from bodega.aggregation.accepted_updates import estimate_update_bytes, estimate_version_bytes
from bodega.aggregation.settings import StoreSettings
from bodega.aggregation.store.blob_format import BlobInfo
from bodega.aggregation.store.blob_storage import BlobStorage
from bodega.aggregation.store.collector import Collector
from bodega.aggregation.store.repair import Repairer
from bodega.protocol.blobs import parse_blob_name
from bodega.protocol.errors import (
    AccessDeniedError,
    InputError,
    NotFoundError,
    QuotaExceededError,
    RequestRefusedError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetSessionOwner
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_UPDATE_BYTES
from bodega.protocol.receipts import sign_blob
from bodega.protocol.store_messages import (
    BlobChunk,
    CheckBlob,
    FindBlobs,
    ReadBlobs,
    ReadChunk,
    UploadChunk,
    UploadProgress,
)
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

_LEDGER_TIMEOUT_SECONDS = 3.0
_BUSY_RETRY_SECONDS = 0.1
_BACKLOG_RETRY_SECONDS = 0.5


class StoreService:
    def __init__(self, context: ServiceContext) -> None:
        self._name = context.process_name
        self._router = context.router
        self._receipt_key = context.config.receipt_key
        self._settings = settings = context.config.get_settings("store", StoreSettings)
        schema = context.config.model_schema
        self._update_byte_count = estimate_update_bytes(schema)
        self._version_byte_count = estimate_version_bytes(schema)
        self._storage = BlobStorage(context.data_directory, context.runtime.disk, schema, settings)
        self._index = self._storage.index
        self._collector = Collector(self._name, context.router, self._storage, settings)
        self._repairer = Repairer(context, self._storage, self._collector, settings, self._update_byte_count)
        self._is_loaded = False
        self._buffered_byte_count = 0
        self._member_read_counts: collections.Counter[int] = collections.Counter()
        self._receipt_count = 0
        self._refusal_count = 0

    def get_handlers(self) -> Handlers:
        return {
            UploadChunk: self._upload_chunk,
            ReadChunk: self._read_chunk,
            ReadBlobs: self._read_blobs,
            FindBlobs: self._find_blobs,
            CheckBlob: self._check_blob,
        }

    def get_metrics(self) -> dict[str, float]:
        return {
            "is_synchronized": float(self._collector.pass_count > 0),  # Until then, nothing is known missing.
            "has_caught_up": float(self._repairer.has_caught_up),
            "blob_count": len(self._index.blobs),
            "stored_bytes": self._index.member_byte_counts.total(),
            "partial_upload_count": len(self._storage.partial_uploads),
            "pending_update_count": len(self._collector.pending_updates),
            "missing_blob_count": self._repairer.missing_blob_count,
            "receipts_total": self._receipt_count,
            "refused_uploads_total": self._refusal_count,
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
            tasks.create_task(self._repairer.run())
            tasks.create_task(self._storage.run_scrub())

    async def _upload_chunk(self, peer: Peer, request: UploadChunk) -> UploadProgress:
        self._check_loaded()
        _check_chunk_bounds(request)
        session_id = parse_blob_name(request.blob_name, request.digest).session_id
        if peer.role != (Role.NODE if session_id is None else Role.MEMBER):
            raise AccessDeniedError(f"role {peer.role} may not upload {request.blob_name}")
        if session_id is not None and self._buffered_byte_count > self._settings.max_buffered_bytes:
            self._refusal_count += 1
            raise RequestRefusedError(
                f"{self._name} has {self._buffered_byte_count} bytes waiting for its disk",
                retry_after_seconds=_BUSY_RETRY_SECONDS,
            )
        incarnation = self._collector.incarnation  # Read first: the copy may be lost before this returns.
        self._buffered_byte_count += len(request.data)
        try:
            if (
                session_id is not None
                and self._collector.session_owners.get(session_id) != peer.member_number
            ):
                await self._check_owner(peer, session_id)
            next_offset = await self._store_chunk(peer, session_id, request)
        except RequestRefusedError:
            self._refusal_count += 1
            raise
        finally:
            self._buffered_byte_count -= len(request.data)
        if next_offset < request.byte_count:
            return UploadProgress(next_offset)
        key = (request.blob_name, request.digest)
        if (blob := self._index.blobs.get(key)) is None:
            raise RequestRefusedError(f"{self._name} has lost its copy of {request.blob_name}")
        self._receipt_count += 1
        return UploadProgress(
            next_offset, sign_blob(self._receipt_key, key, self._name, incarnation, blob.info.norms)
        )

    async def _store_chunk(self, peer: Peer, session_id: int | None, request: UploadChunk) -> int:
        key = (request.blob_name, request.digest)
        stored_blob = self._index.blobs.get(key)
        if stored_blob is not None and (request.offset or await self._storage.verify_blob(stored_blob)):
            return request.byte_count
        min_free_bytes = self._settings.min_free_bytes // 4
        if session_id is not None:
            # Publishing a model is what frees space, so updates leave room for it.
            min_free_bytes = self._settings.min_free_bytes + 2 * self._version_byte_count
            if not request.offset and (key, request.byte_count) not in self._storage.partial_uploads:
                self._admit_update(peer, request.byte_count)
        info = BlobInfo(
            *key, request.byte_count, session_id, peer.member_number, self._collector.collected_update_number
        )
        return await self._storage.write_chunk(info, request.offset, request.data, min_free_bytes)

    async def _check_owner(self, peer: Peer, session_id: int) -> None:
        collector = self._collector
        if not await collector.pass_finished.wait_until(
            lambda: collector.pass_count, _LEDGER_TIMEOUT_SECONDS
        ):
            raise RequestRefusedError(f"{self._name} has not reached the ledger since it started")
        owner = collector.session_owners.get(session_id)
        if owner is None:
            owner = await self._router.call_leader(GetSessionOwner(session_id), _LEDGER_TIMEOUT_SECONDS)
            collector.session_owners[session_id] = owner
        if owner != peer.member_number:
            raise AccessDeniedError(f"session {session_id} does not belong to member {peer.name!r}")

    def _admit_update(self, peer: Peer, byte_count: int) -> None:
        settings = self._settings
        if byte_count > MAX_UPDATE_BYTES:
            raise InputError(f"an update of {byte_count} bytes exceeds the limit of {MAX_UPDATE_BYTES}")
        if byte_count > settings.member_quota_bytes:
            raise QuotaExceededError(
                f"an update of {byte_count} bytes exceeds {settings.member_quota_bytes=}"
            )
        stored_byte_count = self._index.member_byte_counts[peer.member_number]
        if stored_byte_count + byte_count > settings.member_quota_bytes:
            raise RequestRefusedError(
                f"member {peer.name!r} has {stored_byte_count} bytes on {self._name}, and {byte_count} more "
                f"would exceed its quota of {settings.member_quota_bytes}; aggregation of its updates or the "
                "end of its session frees them",
                retry_after_seconds=_BACKLOG_RETRY_SECONDS,
            )
        pending_count = len(self._collector.pending_updates)
        if (
            pending_count >= settings.max_pending_update_count
            or pending_count * self._update_byte_count >= settings.max_pending_bytes
        ):
            raise RequestRefusedError(
                f"the aggregator is {pending_count} updates behind, so {self._name} takes no new ones",
                retry_after_seconds=_BACKLOG_RETRY_SECONDS,
            )

    async def _read_chunk(self, peer: Peer, request: ReadChunk) -> BlobChunk:
        self._check_loaded()
        if (
            parse_blob_name(request.blob_name, request.digest).session_id is not None
            and peer.role == Role.MEMBER
        ):
            raise AccessDeniedError(f"a member may download only models, not {request.blob_name}")
        blob = self._index.blobs.get((request.blob_name, request.digest))
        if blob is None:
            raise NotFoundError(f"{self._name} does not hold {request.blob_name}")
        if request.offset % MAX_BLOB_CHUNK_BYTES or request.offset >= blob.info.byte_count:
            raise InputError(
                f"offset={request.offset} does not start a chunk of {blob.info.byte_count} bytes"
            )
        if (
            peer.member_number
            and self._member_read_counts[peer.member_number] >= self._settings.max_reads_per_member
        ):
            raise RequestRefusedError(
                f"member {peer.name!r} has {self._settings.max_reads_per_member} reads in progress",
                retry_after_seconds=_BUSY_RETRY_SECONDS,
            )
        if blob.last_use_time is not None:
            blob.last_use_time = asyncio.get_running_loop().time()
        self._member_read_counts[peer.member_number] += 1
        try:
            data = await self._storage.read_chunk(blob, request.offset)
        finally:
            self._member_read_counts[peer.member_number] -= 1
        if data is None:
            raise NotFoundError(f"{self._name} has lost its copy of {request.blob_name}")
        return BlobChunk(blob.info.byte_count, data)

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


def _check_chunk_bounds(request: UploadChunk) -> None:
    expected_length = min(MAX_BLOB_CHUNK_BYTES, request.byte_count - request.offset)
    if request.offset % MAX_BLOB_CHUNK_BYTES or len(request.data) != expected_length:
        raise InputError(
            f"{len(request.data)} bytes at offset={request.offset} are not a chunk of a blob with "
            f"byte_count={request.byte_count}; chunks have {MAX_BLOB_CHUNK_BYTES} bytes"
        )
