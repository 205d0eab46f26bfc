"""Takes chunks from uploaders and from other stores, and signs a receipt for each complete blob."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from bodega.protocol.blobs import BlobReceipt, parse_blob_name
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    ConflictError,
    InputError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import AcceptMemberUpdate
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.receipts import sign_blob
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.upload_messages import ReplicateChunks, UploadChunk, UploadProgress
from bodega.protocol.tensors import UpdateRules
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.store.admission import Admission
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.replication import Replicator
from bodega.transport.call_times import check_call_expiry, current_progress_reporter
from bodega.transport.framing import MIN_PROGRESS_INTERVAL_SECONDS
from bodega.transport.service import ServiceContext

_REPLICA_WAIT_SECONDS = 2.0
_VERDICT_WAIT_SECONDS = 0.5
# A member on a slow link holds its credit for seconds, so far more is granted than is handled at once.
_CREDIT_BYTES = 128 * 2**20
_RUNNING_BYTES = 32 * 2**20


class UploadReceiver:
    def __init__(
        self,
        context: ServiceContext,
        storage: BlobStorage,
        collector: Collector,
        admission: Admission,
        replicator: Replicator,
        check_loaded: Callable[[], None],
    ) -> None:
        self.receipt_count = 0
        self.refusal_count = 0
        self._context = context
        self._name = context.process_name
        self._router = context.router
        self._receipt_key = context.config.receipt_key
        self._storage = storage
        self._collector = collector
        self._admission = admission
        self._replicator = replicator
        self._check_loaded = check_loaded
        self._progress_reporters: dict[Awaitable[int], Callable[[], None]] = {}  # By unfinished write.
        self._report_time = 0.0
        context.credits.buffer.capacity = _CREDIT_BYTES
        context.credits.bulk_queue.capacity = _RUNNING_BYTES

    async def upload_chunk(self, peer: Peer, chunk: UploadChunk) -> UploadProgress:
        info = self._describe_blob(peer.member_number, chunk)
        if peer.role != (Role.NODE if info.session_id is None else Role.MEMBER):
            raise AccessDeniedError(f"role {peer.role} may not upload {info.name}")
        try:
            progress = await self._write_both_copies(peer, info, chunk)
        except RequestRefusedError:
            self.refusal_count += 1
            raise
        if progress.receipts and (acceptance := chunk.acceptance) is not None:
            acceptance.blob_receipts = progress.receipts
            request = AcceptMemberUpdate(peer.member_number, acceptance, peer.key_version)
            # The member may reach a leader that this store does not.
            with contextlib.suppress(RetryableError, ConflictError):
                check_call_expiry()
                verdict = await self._router.call_leader(request, _VERDICT_WAIT_SECONDS)
                return UploadProgress(info.byte_count, verdict=verdict)
        return progress

    async def replicate_chunks(self, _peer: Peer, request: ReplicateChunks) -> list[UploadProgress | str]:
        incarnation = self._collector.incarnation

        async def replicate_chunk(index: int) -> UploadProgress | str:
            member_number, chunk = request.chunks[index]
            try:
                info = self._describe_blob(member_number, chunk)
                if request.norms:
                    info = msgspec.structs.replace(info, norms=request.norms[index])
                write = self._start_write(info, chunk, is_replica=True, is_validated=bool(request.norms))
                if (next_offset := await write) < info.byte_count:
                    return UploadProgress(next_offset)
                return UploadProgress(next_offset, [self._sign_blob(info, incarnation)])
            except BodegaError as error:
                return str(error)

        if len(request.chunks) == 1:
            return [await replicate_chunk(0)]
        return await asyncio.gather(*map(replicate_chunk, range(len(request.chunks))))

    async def _write_both_copies(self, peer: Peer, info: BlobInfo, chunk: UploadChunk) -> UploadProgress:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _REPLICA_WAIT_SECONDS
        incarnation = self._collector.incarnation  # Read first: the copy may be lost before this returns.
        if info.session_id is not None:
            await self._admission.check_owner(peer, info.session_id)
        write = self._start_write(info, chunk, is_replica=False)
        if not self._storage.has_started(info):
            return UploadProgress(await write)
        with self._replicator.follow_blob(info, chunk) as replication:
            next_offset = await write
            receipts = await self._replicator.wait_for_peer(replication, next_offset, deadline - loop.time())
        if receipts is None:
            return UploadProgress(next_offset, [], replication.peer)
        return UploadProgress(next_offset, [self._sign_blob(info, incarnation), *receipts])

    def _describe_blob(self, member_number: int, chunk: UploadChunk) -> BlobInfo:
        self._check_loaded()
        _check_chunk_bounds(chunk)
        session_id = parse_blob_name(chunk.blob_name, chunk.digest).session_id
        update_number = self._collector.collected_update_number
        return BlobInfo(
            chunk.blob_name, chunk.digest, chunk.byte_count, session_id, member_number, update_number
        )

    def _start_write(
        self, info: BlobInfo, chunk: UploadChunk, is_replica: bool, is_validated: bool = False
    ) -> Awaitable[int]:
        """A single-chunk blob that is sent again is written again, which replaces a corrupt copy.

        With `is_validated`, another store checks the same bytes, and the last chunk's `info` has the norms.
        """
        storage = self._storage

        async def get_next_offset() -> int:
            return storage.get_next_offset(info)

        if (blob := storage.index.blobs.get(info.key)) and blob.info.byte_count != info.byte_count:
            raise InputError(f"blob {info.name} with this digest does not have byte_count={info.byte_count}")
        if storage.is_oversized(info):  # Before admission, whose refusals the uploader would retry.
            if not chunk.offset:
                storage.refuse_oversized_update(info, chunk.data)
            return get_next_offset()
        if (info.key, info.byte_count) not in storage.partial_uploads:
            self._admission.admit_blob(info, is_replica)
        if not chunk.data:
            return get_next_offset()
        min_free_bytes = self._admission.get_min_free_bytes(info, is_replica)
        is_mean = self._context.config.manifest.aggregation == Aggregation.MEAN
        allows_sampling = is_mean and self._context.cluster_version >= CLUSTER_VERSION_6
        rules = None if is_validated else UpdateRules(is_mean, is_mean, allows_sampling)
        write = storage.write_chunk(info, chunk.offset, chunk.data, min_free_bytes, rules)
        return self._wait_for_write(write)

    async def _wait_for_write(self, write: Awaitable[int]) -> int:
        """While the disk finishes any write, no caller's timeout ends, since its retry would add a copy."""
        loop = asyncio.get_running_loop()
        if not self._progress_reporters:
            self._report_time = loop.time() + MIN_PROGRESS_INTERVAL_SECONDS
        self._progress_reporters[write] = current_progress_reporter.get()
        try:
            next_offset = await write
        finally:
            report_own_progress = self._progress_reporters.pop(write)
        if loop.time() >= self._report_time:
            self._report_time = loop.time() + MIN_PROGRESS_INTERVAL_SECONDS
            for report_progress in dict.fromkeys([report_own_progress, *self._progress_reporters.values()]):
                report_progress()
        return next_offset

    def _sign_blob(self, info: BlobInfo, incarnation: bytes) -> BlobReceipt:
        blob = self._storage.index.blobs.get(info.key)
        if blob is None:
            raise RequestRefusedError(f"{self._name} no longer has {info.name}")
        self.receipt_count += 1
        return sign_blob(self._receipt_key, info.key, self._name, incarnation, blob.info.norms)


def _check_chunk_bounds(request: UploadChunk) -> None:
    stop = request.offset + len(request.data)
    is_query = request.offset == request.byte_count > 0
    has_valid_start = is_query or (request.data and not request.offset % MAX_BLOB_CHUNK_BYTES)
    has_valid_stop = stop == request.byte_count or (
        stop < request.byte_count and not stop % MAX_BLOB_CHUNK_BYTES
    )
    if not (has_valid_start and has_valid_stop):
        raise InputError(
            f"{len(request.data)} bytes at offset={request.offset} are not a chunk of a blob with "
            f"byte_count={request.byte_count}; chunks have {MAX_BLOB_CHUNK_BYTES} bytes"
        )
