"""The update store's request handling: uploads, replicas, receipts and reads."""

import asyncio
import collections

from bodega.protocol.blob_sizes import estimate_update_bytes, estimate_version_bytes
from bodega.protocol.blobs import BlobKind, BlobReceipt, format_update_blob_name, parse_blob_name
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    ConflictError,
    InputError,
    NotFoundError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import AcceptMemberUpdate, Submission, SubmitUpdate
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.receipts import sign_blob
from bodega.protocol.store_messages import (
    BlobChunk,
    CheckBlob,
    FindBlobs,
    PingStore,
    ReadBlobs,
    ReadChunk,
    ReplicateBlobs,
    ReplicateChunk,
    UploadChunk,
    UploadProgress,
)
from bodega.store.admission import Admission, compute_reserved_bytes
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage, create_write_error
from bodega.store.collector import Collector
from bodega.store.repair import Repairer
from bodega.store.replication import Outcome, Replicator
from bodega.store.settings import StoreSettings
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

_MAX_WAIT_SECONDS = 0.5  # For a replica or a verdict.
_BUSY_RETRY_SECONDS = 0.1
_MAX_READS_PER_MEMBER = 64


class StoreService:
    def __init__(self, context: ServiceContext) -> None:
        self._name = context.process_name
        self._router = context.router
        self._receipt_key = context.config.receipt_key
        self._settings = settings = context.config.get_settings("store", StoreSettings)
        schema = context.config.model_schema
        update_byte_count = estimate_update_bytes(schema)
        reserved_byte_count = compute_reserved_bytes(
            settings, estimate_version_bytes(schema, context.config.manifest.aggregation)
        )
        self._storage = storage = BlobStorage(context.data_directory, context.runtime.disk, schema, settings)
        self._index = storage.index
        self._collector = collector = Collector(
            self._name, context.router, storage, settings, reserved_byte_count + update_byte_count
        )
        self._admission = Admission(
            context, storage, collector, settings, update_byte_count, reserved_byte_count
        )
        self._replicator = Replicator(self._name, context.router, storage, settings)
        self._repairer = Repairer(context, storage, collector, settings, update_byte_count)
        self._is_loaded = False
        self._buffered_byte_count = 0
        self._member_read_counts: collections.Counter[int] = collections.Counter()
        self._receipt_count = 0
        self._refusal_count = 0

    def get_handlers(self) -> Handlers:
        return {
            UploadChunk: self._upload_chunk,
            SubmitUpdate: self._submit_update,
            ReplicateChunk: self._replicate_chunk,
            ReplicateBlobs: self._replicate_blobs,
            PingStore: self._answer_ping,
            ReadChunk: self._read_chunk,
            ReadBlobs: self._read_blobs,
            FindBlobs: self._find_blobs,
            CheckBlob: self._check_blob,
        }

    def get_metrics(self) -> dict[str, float]:
        return {
            "is_synchronized": float(self._collector.pass_count > 0),  # Until then, nothing is known missing.
            "has_caught_up": float(self._repairer.has_caught_up),
            "is_refusing_updates": float(self._is_loaded and self._admission.is_refusing_updates),
            "blob_count": len(self._index.blobs),
            "stored_bytes": self._index.member_byte_counts.total(),
            "partial_upload_count": len(self._storage.partial_uploads),
            "pending_update_count": len(self._collector.pending_updates),
            "missing_blob_count": self._repairer.missing_blob_count,
            "lost_version_count": len(self._repairer.lost_versions),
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
            tasks.create_task(self._replicator.run())
            tasks.create_task(self._repairer.run())
            tasks.create_task(self._storage.run_scrub())

    async def _submit_update(self, peer: Peer, request: SubmitUpdate) -> Submission:
        acceptance, data = request.acceptance, request.data
        blob_name = format_update_blob_name(acceptance.session_id, acceptance.update_id)
        progress = await self._upload_chunk(
            peer, UploadChunk(blob_name, acceptance.digest, len(data), 0, data)
        )
        acceptance.blob_receipts = progress.receipts
        try:
            verdict = await self._router.call_leader(
                AcceptMemberUpdate(peer.member_number, acceptance), _MAX_WAIT_SECONDS
            )
        except (RetryableError, ConflictError):  # The member may reach a leader that this store does not.
            return Submission(None, progress.receipts)
        return Submission(verdict, [])

    async def _upload_chunk(self, peer: Peer, chunk: UploadChunk) -> UploadProgress:
        info = self._describe_blob(peer.member_number, chunk)
        if peer.role != (Role.NODE if info.session_id is None else Role.MEMBER):
            raise AccessDeniedError(f"role {peer.role} may not upload {info.name}")
        incarnation = self._collector.incarnation  # Read first: the copy may be lost before this returns.
        try:
            if info.session_id is not None:
                await self._admission.check_owner(peer, info.session_id)
            if info.byte_count > MAX_BLOB_CHUNK_BYTES:
                return await self._upload_large_chunk(info, chunk, incarnation)
            write = self._start_small_write(info, chunk.data)
            outcome = self._replicator.replicate_small_blob(info.member_number, chunk)
            try:
                await write
            except OSError as error:
                raise create_write_error(info, error) from error
            return self._finish_upload(info, incarnation, await outcome)
        except RequestRefusedError:
            self._refusal_count += 1
            raise

    async def _upload_large_chunk(
        self, info: BlobInfo, chunk: UploadChunk, incarnation: bytes
    ) -> UploadProgress:
        if not (next_offset := await self._write_large_chunk(info, chunk)):
            return UploadProgress(0)
        replication = self._replicator.replicate_large_blob(info)
        if next_offset == info.byte_count and not chunk.data:
            await asyncio.wait([replication.outcome], timeout=_MAX_WAIT_SECONDS)
        else:
            await replication.wait_for_peer(next_offset, _MAX_WAIT_SECONDS)
        if replication.outcome.done():
            outcome = replication.outcome.result()
            if next_offset == info.byte_count or isinstance(outcome, RequestRefusedError):
                self._replicator.remove_replication(info.key, replication)
                return self._finish_upload(info, incarnation, outcome)
        return UploadProgress(next_offset, [], replication.peer)

    async def _replicate_chunk(self, _peer: Peer, request: ReplicateChunk) -> UploadProgress:
        info = self._describe_blob(request.member_number, request.chunk)
        incarnation = self._collector.incarnation
        next_offset = await self._write_large_chunk(info, request.chunk)
        is_complete = next_offset == info.byte_count
        return UploadProgress(next_offset, [self._sign_blob(info, incarnation)] if is_complete else [])

    async def _replicate_blobs(self, _peer: Peer, request: ReplicateBlobs) -> list[BlobReceipt | str]:
        incarnation = self._collector.incarnation
        writes: list[tuple[BlobInfo, asyncio.Future[None]] | str] = []
        for member_number, chunk in request.blobs:
            try:
                info = self._describe_blob(member_number, chunk)
                writes.append((info, self._start_small_write(info, chunk.data)))
            except BodegaError as error:
                writes.append(str(error))
        results: list[BlobReceipt | str] = []
        for write in writes:
            if isinstance(write, str):
                results.append(write)
                continue
            try:
                await write[1]
                results.append(self._sign_blob(write[0], incarnation))
            except (OSError, RequestRefusedError) as error:
                results.append(f"{self._name} cannot keep {write[0].name}: {error}")
        return results

    def _describe_blob(self, member_number: int, chunk: UploadChunk) -> BlobInfo:
        self._check_loaded()
        _check_chunk_bounds(chunk)
        session_id = parse_blob_name(chunk.blob_name, chunk.digest).session_id
        collected_update_number = self._collector.collected_update_number
        return BlobInfo(
            chunk.blob_name,
            chunk.digest,
            chunk.byte_count,
            session_id,
            member_number,
            collected_update_number,
        )

    def _start_small_write(self, info: BlobInfo, data: bytes) -> asyncio.Future[None]:
        """A retry is written again, so it replaces a corrupt copy instead of vouching for it."""
        self._check_buffer(self._settings.max_buffered_bytes)
        self._admission.admit_blob(info)
        write = self._storage.start_small_write(info, data, self._admission.get_min_free_bytes(info))

        def release_buffer(_: object) -> None:
            self._buffered_byte_count -= info.byte_count

        self._buffered_byte_count += info.byte_count
        write.add_done_callback(release_buffer)
        return write

    async def _write_large_chunk(self, info: BlobInfo, chunk: UploadChunk) -> int:
        if (info.key, info.byte_count) in self._storage.partial_uploads:
            self._check_buffer(2 * self._settings.max_buffered_bytes)  # Finishing comes before starting.
        elif info.key not in self._index.blobs:
            self._check_buffer(self._settings.max_buffered_bytes)
            self._admission.admit_blob(info)
        elif self._storage.get_next_offset(info) != info.byte_count:
            raise InputError(f"blob {info.name} with this digest does not have byte_count={info.byte_count}")
        if not chunk.data:
            return self._storage.get_next_offset(info)
        self._buffered_byte_count += len(chunk.data)
        try:
            min_free_bytes = self._admission.get_min_free_bytes(info)
            return await self._storage.write_chunk(info, chunk.offset, chunk.data, min_free_bytes)
        finally:
            self._buffered_byte_count -= len(chunk.data)

    def _check_buffer(self, max_byte_count: int) -> None:
        if self._buffered_byte_count > max_byte_count:
            raise RequestRefusedError(
                f"{self._name} has {self._buffered_byte_count} bytes waiting for its disk",
                retry_after_seconds=_BUSY_RETRY_SECONDS,
            )

    def _finish_upload(self, info: BlobInfo, incarnation: bytes, outcome: Outcome) -> UploadProgress:
        if isinstance(outcome, RequestRefusedError):
            raise outcome
        return UploadProgress(info.byte_count, [self._sign_blob(info, incarnation), *outcome])

    def _sign_blob(self, info: BlobInfo, incarnation: bytes) -> BlobReceipt:
        blob = self._index.blobs.get(info.key)
        if blob is None:
            raise RequestRefusedError(f"{self._name} no longer has {info.name}")
        self._receipt_count += 1
        return sign_blob(self._receipt_key, info.key, self._name, incarnation, blob.info.norms)

    async def _read_chunk(self, peer: Peer, request: ReadChunk) -> BlobChunk:
        self._check_loaded()
        name = parse_blob_name(request.blob_name, request.digest)
        if name.kind in (BlobKind.UPDATE, BlobKind.STATE) and peer.role == Role.MEMBER:
            raise AccessDeniedError(f"a member may download only models, not {request.blob_name}")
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
        if peer.role != Role.NODE and name.session_id is None and byte_count > MAX_BLOB_CHUNK_BYTES:
            self._collector.download_names.add(name.download_name)
        start = request.offset % MAX_BLOB_CHUNK_BYTES
        self._member_read_counts[peer.member_number] += 1
        try:
            data = await self._storage.read_chunk(blob, request.offset - start)
        finally:
            self._member_read_counts[peer.member_number] -= 1
        if data is None:
            raise NotFoundError(f"{self._name} has lost its copy of {request.blob_name}")
        return BlobChunk(byte_count, data[start : start + request.max_byte_count])

    async def _answer_ping(self, _peer: Peer, _request: PingStore) -> None:
        pass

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
    is_query = request.offset == request.byte_count > MAX_BLOB_CHUNK_BYTES
    if len(request.data) != expected_length or not (
        is_query or (request.data and not request.offset % MAX_BLOB_CHUNK_BYTES)
    ):
        raise InputError(
            f"{len(request.data)} bytes at offset={request.offset} are not a chunk of a blob with "
            f"byte_count={request.byte_count}; chunks have {MAX_BLOB_CHUNK_BYTES} bytes"
        )
