"""Copies what this store receives to a second one: in another zone if one is up, and on another node.

Each function tries a few peers once. If all fail, the uploader gets a refusal and tries another store.
"""

import asyncio
import dataclasses
from collections.abc import Iterator

from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.store_messages import (
    MAX_BATCH_BLOBS,
    MAX_BATCH_BYTES,
    BlobKey,
    ReplicateBlobs,
    ReplicateChunk,
    UploadChunk,
    UploadProgress,
)
from bodega.runtime.waiting import ChangeSignal
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.group_commit import delay_next_batch
from bodega.store.settings import StoreSettings
from bodega.transport.blobs import send_chunks
from bodega.transport.router import Router
from bodega.transport.store_calls import get_store_caller

_PEER_TIMEOUT_SECONDS = 3.0  # Of a peer that is alive. It leaves time for another within the uploader's.
_MAX_LAG_CHUNKS = 8
_MAX_PEER_COUNT = 4
_MAX_CHUNKS_IN_FLIGHT = 32
_RESULT_RETENTION_SECONDS = 5.0
_RETRY_SECONDS = 0.1

# The peer's receipt, or none if this store alone is a quorum. An error is a value, as nobody may await it.
Outcome = list[BlobReceipt] | RequestRefusedError


@dataclasses.dataclass
class Replication:
    outcome: asyncio.Future[Outcome]
    peer: str = ""
    peer_offset: int = 0
    changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)

    def record_progress(self, progress: UploadProgress) -> None:
        self.peer_offset = progress.next_offset
        self.changed.notify_waiters()

    async def wait_for_peer(self, offset: int, timeout_seconds: float) -> None:
        """Hold the uploader back, so that little is sent again if it must continue at the peer."""
        min_offset = offset - _MAX_LAG_CHUNKS * MAX_BLOB_CHUNK_BYTES
        await self.changed.wait_until(
            lambda: self.peer_offset >= min_offset or self.outcome.done(), timeout_seconds
        )


class Replicator:
    def __init__(self, name: str, router: Router, storage: BlobStorage, settings: StoreSettings) -> None:
        self._name = name
        self._router = router
        self._caller = get_store_caller(router)
        self._storage = storage
        self._settings = settings
        self._small_blobs: list[tuple[tuple[int, UploadChunk], asyncio.Future[Outcome]]] = []
        self._has_small_blobs = asyncio.Event()
        self._large_blobs: dict[BlobKey, Replication] = {}
        self._chunk_slots = asyncio.Semaphore(_MAX_CHUNKS_IN_FLIGHT)

    def replicate_small_blob(self, member_number: int, chunk: UploadChunk) -> asyncio.Future[Outcome]:
        outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._small_blobs.append(((member_number, chunk), outcome))
        self._has_small_blobs.set()
        return outcome

    def replicate_large_blob(self, info: BlobInfo) -> Replication:
        """Follow the local copy as it grows, unless that is already under way."""
        replication = self._large_blobs.get(info.key)
        if replication is None:
            replication = self._large_blobs[info.key] = Replication(
                asyncio.get_running_loop().create_future()
            )
            self._router.start_background_task(self._run_replication(info, replication))
        return replication

    def remove_replication(self, key: BlobKey, replication: Replication) -> None:
        """Call it once the outcome is delivered, so that a retry gets a fresh receipt."""
        if self._large_blobs.get(key) is replication:
            del self._large_blobs[key]

    async def run(self) -> None:
        """Send small blobs in batches, in step with the log's group commit."""
        while True:
            await self._has_small_blobs.wait()
            batch_size = byte_count = 0
            for (_, chunk), _ in self._small_blobs[:MAX_BATCH_BLOBS]:
                if (byte_count := byte_count + len(chunk.data)) > MAX_BATCH_BYTES:
                    break
                batch_size += 1
            batch, self._small_blobs = self._small_blobs[:batch_size], self._small_blobs[batch_size:]
            if not (is_full := bool(self._small_blobs)):
                self._has_small_blobs.clear()
            await self._send_batch(batch)
            if not is_full:
                await delay_next_batch(batch_size + len(self._small_blobs), self._settings)

    async def _send_batch(self, batch: list[tuple[tuple[int, UploadChunk], asyncio.Future[Outcome]]]) -> None:
        reason = "no other store is active"
        for peer in self._iter_peers(self._name):
            request = ReplicateBlobs([blob for blob, _ in batch])
            try:
                results = await self._caller.start_call(peer, request, _PEER_TIMEOUT_SECONDS)
            except BodegaError as error:
                reason = str(error)
                continue
            for (_, outcome), result in zip(batch, results, strict=True):
                if isinstance(result, str):
                    reason = result
                elif not outcome.done():
                    outcome.set_result([result])
            if not (batch := [item for item in batch if not item[1].done()]):
                return
        for _, outcome in batch:
            if not outcome.done():
                outcome.set_result(self._get_outcome_without_peer(reason))

    async def _run_replication(self, info: BlobInfo, replication: Replication) -> None:
        reason = "no other store is active"
        try:
            for replication.peer in self._iter_peers(info.name):
                try:
                    progress = await self._send_large_blob(info, replication)
                except LookupError as error:
                    reason = str(error)
                    break
                except BodegaError as error:
                    reason = str(error)
                else:
                    replication.outcome.set_result(progress.receipts)
                    return
        finally:
            if not replication.outcome.done():
                replication.peer = ""
                replication.outcome.set_result(self._get_outcome_without_peer(reason))
            replication.changed.notify_waiters()
            asyncio.get_running_loop().call_later(
                _RESULT_RETENTION_SECONDS, self.remove_replication, info.key, replication
            )

    async def _send_large_blob(self, info: BlobInfo, replication: Replication) -> UploadProgress:
        """Raise LookupError if the local copy is gone."""

        def start_call(offset: int, data: bytes) -> asyncio.Future[UploadProgress]:
            request = ReplicateChunk(
                info.member_number, UploadChunk(*info.key, info.byte_count, offset, data)
            )
            return self._caller.start_call(replication.peer, request)

        async def start_chunk(offset: int) -> asyncio.Future[UploadProgress]:
            await self._storage.wait_for_bytes(info, min(offset + MAX_BLOB_CHUNK_BYTES, info.byte_count))
            await self._chunk_slots.acquire()
            try:
                data = await self._storage.read_written_chunk(info, offset)
            except BaseException:
                self._chunk_slots.release()
                raise
            call = start_call(offset, data)
            call.add_done_callback(lambda _: self._chunk_slots.release())
            return call

        progress = await start_call(info.byte_count, b"")
        return await send_chunks(info.byte_count, progress, start_chunk, replication.record_progress)

    def _iter_peers(self, placement_key: str) -> Iterator[str]:
        topology = self._router.topology
        peers = [
            store
            for store in topology.rank_stores(placement_key)
            if store != self._name and topology.is_blob_quorum((self._name, store))
        ]
        if topology.is_blob_quorum((self._name,)) or not peers:
            return
        zone = topology.processes[self._name].zone
        peers.sort(key=lambda store: topology.processes[store].zone == zone)
        for _ in range(min(_MAX_PEER_COUNT, len(peers))):
            peer = self._caller.sort_stores(peers)[0]
            peers.remove(peer)
            yield peer

    def _get_outcome_without_peer(self, reason: str) -> Outcome:
        if self._router.topology.is_blob_quorum((self._name,)):
            return []
        message = f"{self._name} cannot make a second copy: {reason}"
        return RequestRefusedError(message, retry_after_seconds=_RETRY_SECONDS)
