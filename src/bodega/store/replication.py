"""Copies what this store receives to the rest of a quorum: on other nodes, one per zone if possible.

A replication follows the local copy, and reads a chunk only when its peer's window has room. So a slow peer
costs time, and no memory. It tries a few peers once; if all fail, the uploader gets a refusal and tries
another store. It is cancelled once its uploader has stopped asking.
"""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Iterator
from typing import Any

from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.buffers import BufferList
from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.store_messages import BlobKey
from bodega.protocol.topology import Topology
from bodega.protocol.upload_messages import UploadChunk, UploadProgress
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.waiting import ChangeSignal
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.peer_sender import PeerSender
from bodega.store.settings import StoreSettings
from bodega.transport.chunk_window import MAX_TRANSFER_CHUNKS
from bodega.transport.service import ServiceContext
from bodega.transport.store_choice import rank_replica_stores
from bodega.transport.uploads import choose_first_offset, send_chunks

_MAX_LAG_CHUNKS = MAX_TRANSFER_CHUNKS
# The wait for further chunks of one request. An uploader that moves to the peer sends those again.
_MAX_BATCH_DELAY_SECONDS = 1.5
_MAX_PEER_COUNT = 4
_UPLOADER_TIMEOUT_SECONDS = 10.0
_RETRY_SECONDS = 0.1


@dataclasses.dataclass(slots=True)
class Replication:
    info: BlobInfo
    is_retry: bool  # A peer may have the blob already.
    suspects: tuple[str, ...]  # The uploader's. Otherwise each store would wait for its own timeout in turn.
    request_time: float = 0.0  # When the uploader's last request ended.
    request_count: int = 0  # In progress.
    task: asyncio.Task[None] | None = None
    peer_offsets: dict[str, int] = dataclasses.field(default_factory=dict)  # Without the failed peers.
    # The peers' receipts, none if this store alone is a quorum, or why there is no quorum.
    outcome: list[BlobReceipt] | str | None = None
    changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)

    @property
    def peer(self) -> str:
        return next(iter(self.peer_offsets), "")


class Replicator:
    def __init__(self, context: ServiceContext, storage: BlobStorage, settings: StoreSettings) -> None:
        self.replications: dict[BlobKey, Replication] = {}
        self._name = context.process_name
        self._router = router = context.router
        self._context = context
        self._storage = storage
        self._get_sender = functools.cache(lambda peer: PeerSender(peer, router, settings))
        self._small_blob_peers: tuple[Topology | None, list[str]] = None, []

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_UPLOADER_TIMEOUT_SECONDS / 2)
            min_time = asyncio.get_running_loop().time() - _UPLOADER_TIMEOUT_SECONDS
            for replication in list(self.replications.values()):
                info = replication.info
                # The uploader of a partial copy may be waiting for credit. The collector ends that upload.
                is_partial = (info.key, info.byte_count) in self._storage.partial_uploads
                if replication.request_time < min_time and not (replication.request_count or is_partial):
                    self._remove_replication(replication)

    @contextlib.contextmanager
    def follow_blob(self, info: BlobInfo, chunk: UploadChunk) -> Iterator[Replication]:
        """Replicate the local copy as it grows, unless that is already under way."""
        replication = self.replications.get(info.key)
        if replication is None:
            replication = self.replications[info.key] = Replication(info, not chunk.data, chunk.suspects)
            replication.task = self._router.start_background_task(self._run_replication(replication))
        if info.byte_count > MAX_BLOB_CHUNK_BYTES and not self._router.topology.is_blob_quorum((self._name,)):
            self._storage.mark_replicated(info)
        replication.request_count += 1
        try:
            yield replication
        finally:
            replication.request_count -= 1
            replication.request_time = asyncio.get_running_loop().time()

    async def wait_for_peer(
        self, replication: Replication, offset: int, timeout_seconds: float
    ) -> list[BlobReceipt] | None:
        """Return the peers' receipts if the local copy, which has reached `offset`, and theirs are complete.

        Before that, hold the uploader back, so that little is sent again if it must continue at the peer.
        """
        is_complete = offset == replication.info.byte_count
        min_offset = offset + 1 if is_complete else offset - _MAX_LAG_CHUNKS * MAX_BLOB_CHUNK_BYTES
        await replication.changed.wait_until(
            lambda: (
                replication.outcome is not None
                or min(replication.peer_offsets.values(), default=0) >= min_offset
            ),
            timeout_seconds,
        )
        outcome = replication.outcome
        if isinstance(outcome, str):
            self._remove_replication(replication)
            message = f"{self._name} cannot make a second copy: {outcome}"
            raise RequestRefusedError(message, retry_after_seconds=_RETRY_SECONDS)
        if outcome is None or not is_complete:
            return None
        self._remove_replication(replication)  # A retry gets a fresh receipt.
        return outcome

    def _remove_replication(self, replication: Replication) -> None:
        if self.replications.get(replication.info.key) is replication:
            del self.replications[replication.info.key]
        if replication.task is not None:
            replication.task.cancel()

    async def _run_replication(self, replication: Replication) -> None:
        outcome: list[BlobReceipt] | str = "the replication was cancelled"
        try:
            if self._router.topology.is_blob_quorum((self._name,)):
                outcome = []
                return
            peers = list(self._list_peers(replication.info))
            copy_blob = functools.partial(self._copy_blob, replication, self._router.topology, peers)
            if (peer_count := self._router.topology.blob_quorum_size - 1) <= 1:
                outcome = await copy_blob()  # Saves a task for each update.
                return
            results = await asyncio.gather(*(copy_blob() for _ in range(peer_count)))
            receipts = [receipt for result in results if isinstance(result, list) for receipt in result]
            outcome = next((result for result in results if isinstance(result, str)), receipts)
        finally:
            replication.outcome, replication.task = outcome, None
            replication.changed.notify_waiters()

    async def _copy_blob(
        self, replication: Replication, topology: Topology, untried_peers: list[str]
    ) -> list[BlobReceipt] | str:
        """Add one copy, or return why that failed. Concurrent calls share `untried_peers`."""

        def extends_quorum(peer: str) -> bool:
            stores = (self._name, *replication.peer_offsets, peer)
            return len(stores) < topology.blob_quorum_size or topology.is_blob_quorum(stores)

        failure = "too few other stores are active"
        for _ in range(_MAX_PEER_COUNT):
            holders = self._name, *replication.peer_offsets
            peers = rank_replica_stores(self._router, untried_peers, holders, replication.suspects)
            peer = next(filter(extends_quorum, peers), None)
            if peer is None:
                break
            untried_peers.remove(peer)
            replication.peer_offsets[peer] = 0
            try:
                return await self._send_blob(replication, peer)
            except LookupError as error:
                return str(error)
            except TimeoutError:
                return "a read of the local copy timed out"
            except BodegaError as error:
                failure = str(error.with_traceback(None))
                del replication.peer_offsets[peer]
        return failure

    async def _send_blob(self, replication: Replication, peer: str) -> list[BlobReceipt]:
        """Raise LookupError if the local copy is gone, and TimeoutError if reading it hangs."""
        info, sender = replication.info, self._get_sender(peer)

        def choose_request_bytes() -> int:
            return sender.window.choose_request_bytes(self._router.bulk_channels.is_connected(peer))

        async def read_chunks(start: int, stop: int) -> tuple[UploadChunk, tuple[float, ...] | None]:
            offsets = range(start, stop, MAX_BLOB_CHUNK_BYTES)
            chunks = [await self._storage.read_written_chunk(info, offset) for offset in offsets] or [b""]
            data: Any = BufferList(chunks) if len(chunks) > 1 else chunks[0]
            # Without three norms, as after the local copy is discarded, the peer validates the update.
            norms = self._storage.get_norms(info) if start < stop == info.byte_count else info.norms
            is_validated = (
                len(norms) == len(info.norms) and self._context.cluster_version >= CLUSTER_VERSION_6
            )
            return UploadChunk(
                info.name, info.digest, info.byte_count, start, data
            ), norms if is_validated else None

        async def start_request(start: int) -> tuple[int, asyncio.Future[UploadProgress]]:
            stop = min(start + choose_request_bytes(), info.byte_count)
            if start < stop:
                await self._storage.wait_for_bytes(info, start + 1)
                stop = await self._storage.wait_for_bytes(info, stop, _MAX_BATCH_DELAY_SECONDS)
            call = await sender.start_chunk(
                info.member_number, stop - start, lambda: read_chunks(start, stop)
            )
            call.add_done_callback(record_progress)  # At once: the next request may wait for the uploader.
            return stop, call

        def record_progress(call: asyncio.Future[UploadProgress]) -> None:
            if not (call.cancelled() or call.exception()) and peer in replication.peer_offsets:
                replication.peer_offsets[peer] = call.result().next_offset
                if not call.result().is_finished:  # Otherwise the outcome follows.
                    replication.changed.notify_waiters()

        sender.blob_byte_count += info.byte_count
        try:
            offset = choose_first_offset(info.byte_count, replication.is_retry, choose_request_bytes())
            _, call = await start_request(offset)
            # The peer may be ahead, if the upload has moved here from it.
            progress = await send_chunks(
                info.byte_count, await call, start_request, lambda _: None, sender.window
            )
        finally:
            sender.blob_byte_count -= info.byte_count
        return progress.receipts

    def _list_peers(self, info: BlobInfo) -> list[str]:
        """A large blob prefers the least loaded peer. Small ones all prefer one, to share its fsyncs."""
        topology = self._router.topology
        if info.byte_count > MAX_BLOB_CHUNK_BYTES:
            stores = topology.rank_stores(info.name)
            return self._filter_peers(
                sorted(stores, key=lambda store: self._get_sender(store).blob_byte_count)
            )
        if self._small_blob_peers[0] is not topology:
            self._small_blob_peers = topology, self._filter_peers(topology.rank_stores(self._name))
        return self._small_blob_peers[1]

    def _filter_peers(self, stores: list[str]) -> list[str]:
        topology = self._router.topology
        if self._name not in topology.active_stores:  # Its own copy does not count.
            return [store for store in stores if topology.is_blob_quorum((store,))]
        processes = topology.processes
        return [store for store in stores if processes[store].node != processes[self._name].node]
