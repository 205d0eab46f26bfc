"""Sends the chunks of all replications to one peer, with a bounded number of bytes in memory."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.upload_messages import Norms, ReplicateChunks, UploadChunk, UploadProgress
from bodega.runtime.fair_queue import FairQueue
from bodega.store.group_commit import delay_next_batch
from bodega.store.settings import StoreSettings
from bodega.transport.chunk_window import ChunkWindow
from bodega.transport.router import Router
from bodega.transport.transfer_meter import get_replica_purpose
from bodega.transport.uploads import BULK_ROUND_TRIP_COUNT

_PEER_TIMEOUT_SECONDS = 3.0  # Without progress. Waiting for the peer's credit is progress.
_MAX_WINDOW_CHUNKS = 16  # All blobs share it, and the last request of each waits for an fsync.
_CHUNK_OVERHEAD_BYTES = 4096  # Also keeps a batch below MAX_BATCH_BLOBS.


class _QueuedChunk(NamedTuple):
    member_number: int
    chunk: UploadChunk
    norms: Norms | None
    result: asyncio.Future[UploadProgress]


class PeerSender:
    def __init__(
        self, peer: str, router: Router, settings: StoreSettings, on_lag: Callable[[], None] = lambda: None
    ) -> None:
        self.window = ChunkWindow(_MAX_WINDOW_CHUNKS)
        self.blob_byte_count = 0  # Of the blobs that are being sent.
        self._peer = peer
        self._router = router
        self._settings = settings
        self._on_lag = on_lag
        self._slots: FairQueue[asyncio.Event] = FairQueue(self._compute_capacity(), asyncio.Event.set)
        self._small_blobs: list[_QueuedChunk] = []
        self._is_sending_small_blobs = False
        self._failed_call_count = 0

    @property
    def queued_byte_count(self) -> int:
        return self._slots.queued_cost

    async def start_chunk(
        self,
        member_number: int,
        byte_count: int,
        read_chunk: Callable[[], Awaitable[tuple[UploadChunk, Norms | None]]],
    ) -> asyncio.Future[UploadProgress]:
        """Wait until the window has room for `byte_count`, then read the chunk and send it.

        `read_chunk` also returns the item of `ReplicateChunks.norms`, or None to make the peer validate.
        """
        slot, failed_call_count = asyncio.Event(), self._failed_call_count
        result: asyncio.Future[UploadProgress] = asyncio.get_running_loop().create_future()
        result.add_done_callback(lambda _: self._slots.remove_item(slot))
        # A model's chunks have no sender, so each is urgent anew and overtakes those of all updates.
        cost = byte_count + _CHUNK_OVERHEAD_BYTES
        self._slots.add_item(slot, member_number or None, cost, not member_number)
        try:
            await slot.wait()
            if self._failed_call_count > failed_call_count:  # The queued chunks would time out in turn.
                raise RequestRefusedError(f"a call to {self._peer} failed while this chunk was queued")
            item = _QueuedChunk(member_number, *await read_chunk(), result)
        except BaseException:
            result.cancel()
            raise
        if item.chunk.byte_count > MAX_BLOB_CHUNK_BYTES:
            call = self._start_batch([item])
            result.add_done_callback(lambda _: call.cancel())
        else:
            self._small_blobs.append(item)
            if not self._is_sending_small_blobs:
                self._is_sending_small_blobs = True
                self._router.start_background_task(self._send_small_blobs())
        return result

    async def _send_small_blobs(self) -> None:
        """Send one batch at a time, in step with the peer's group commit."""
        try:
            while batch := [item for item in self._small_blobs if not item.result.done()]:
                self._small_blobs = []
                await asyncio.wait([call := self._start_batch(batch)])
                if error := call.exception():  # The next batch would wait for the same timeout.
                    for item in self._small_blobs:
                        if not item.result.done():
                            item.result.set_exception(RequestRefusedError(str(error)))
                if not self._slots.queued_cost:
                    await delay_next_batch(len(batch) + len(self._small_blobs), self._settings)
        finally:
            self._small_blobs, self._is_sending_small_blobs = [], False

    def _start_batch(self, batch: list[_QueuedChunk]) -> asyncio.Future[list[UploadProgress | str]]:
        results = [item.result for item in batch]

        def finish_batch(call: asyncio.Future[list[UploadProgress | str]]) -> None:
            self._slots.capacity = self._compute_capacity()
            if call.cancelled():
                return
            self._failed_call_count += call.exception() is not None
            replies = [str(call.exception())] * len(results) if call.exception() else call.result()
            for result, reply in zip(results, replies, strict=True):
                if result.done():
                    continue
                if isinstance(reply, UploadProgress):
                    result.set_result(reply)
                else:
                    result.set_exception(RequestRefusedError(str(reply)))

        for _, chunk, *_ in batch:
            purpose = get_replica_purpose(chunk.blob_name)
            self._router.transfer_meter.record_bytes(purpose, self._peer, len(chunk.data))
        norms = [item.norms for item in batch if item.norms is not None]
        chunks = [(item.member_number, item.chunk) for item in batch]
        request = ReplicateChunks(chunks, norms if len(norms) == len(batch) else msgspec.UNSET)
        call = self._router.start_call(self._peer, request, _PEER_TIMEOUT_SECONDS)
        if byte_count := sum(len(item.chunk.data) for item in batch):
            self.window.track_call(call, BULK_ROUND_TRIP_COUNT, byte_count)
        self._router.progress.track_call(self._peer, ReplicateChunks, call, byte_count, self._on_lag)
        call.add_done_callback(finish_batch)
        return call

    def _compute_capacity(self) -> int:
        return self.window.chunk_count * (MAX_BLOB_CHUNK_BYTES + _CHUNK_OVERHEAD_BYTES)
