"""Copies what this store receives to the rest of a quorum: on other nodes, one per zone if possible.

A replication follows the local copy, and reads a chunk only when its peer's window has room. So a slow peer
costs no memory. If a peer lags, another one races it for the same copy. A replication tries a few peers once;
if all fail, the uploader gets a refusal and tries another store. It is cancelled once its uploader has
stopped asking.
"""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.stores.store_messages import BlobKey
from bodega.protocol.stores.upload_messages import UploadChunk, UploadProgress
from bodega.protocol.topology import Topology
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.waiting import ChangeSignal
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.peer_sender import PeerSender
from bodega.store.settings import StoreSettings
from bodega.transport.chunk_window import MAX_TRANSFER_CHUNKS
from bodega.transport.service import ServiceContext
from bodega.transport.store_choice import is_preferred, rank_replica_stores
from bodega.transport.uploads import choose_first_offset, send_chunks

_MAX_LAG_CHUNKS = MAX_TRANSFER_CHUNKS
# The wait for further chunks of one request. An uploader that moves to the peer sends those again.
_MAX_BATCH_DELAY_SECONDS = 1.5
_MAX_PEER_COUNT = 4
_UPLOADER_TIMEOUT_SECONDS = 10.0
_RETRY_SECONDS = 0.1


@dataclasses.dataclass(slots=True)
class _Attempt:
    task: asyncio.Task[None]
    requested_offset: int = 0
    confirmed_offset: int = 0


@dataclasses.dataclass(slots=True)
class _Copy:
    """One of the copies that the quorum needs."""

    attempts: dict[str, _Attempt] = dataclasses.field(default_factory=dict)  # By peer, oldest first.
    peer_count: int = 0  # Including the peers that have failed or lost.
    outcome: list[BlobReceipt] | str | None = None

    @property
    def confirmed_offset(self) -> int:
        return max(attempt.confirmed_offset for attempt in self.attempts.values())

    def cancel_attempts(self, peers: Iterable[str]) -> None:
        for peer in list(peers):
            self.attempts.pop(peer).task.cancel()


@dataclasses.dataclass(slots=True)
class Replication:
    info: BlobInfo
    is_retry: bool  # A peer may have the blob already.
    suspects: tuple[str, ...]  # The uploader's. Otherwise each store would wait for its own timeout in turn.
    topology: Topology
    untried_peers: list[str] = dataclasses.field(default_factory=list)
    copies: list[_Copy] = dataclasses.field(default_factory=list)  # Empty if this store alone is a quorum.
    request_time: float = 0.0  # When the uploader's last request ended.
    request_count: int = 0  # In progress.
    changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)

    @property
    def peer(self) -> str:
        return next((peer for copy in self.copies for peer in copy.attempts), "")

    @property
    def confirmed_offset(self) -> int:
        return min((copy.confirmed_offset for copy in self.copies if copy.attempts), default=0)

    @property
    def outcome(self) -> list[BlobReceipt] | str | None:
        """The peers' receipts, or why there is no quorum. None until every copy has ended."""
        receipts: list[BlobReceipt] = []
        if any(copy.outcome is None for copy in self.copies):
            return None
        for copy in self.copies:
            if isinstance(copy.outcome, str):
                return copy.outcome
            receipts += copy.outcome or ()
        return receipts


class Replicator:
    def __init__(self, context: ServiceContext, storage: BlobStorage, settings: StoreSettings) -> None:
        self.replications: dict[BlobKey, Replication] = {}
        self._name = context.process_name
        self._router = router = context.router
        self._context = context
        self._storage = storage
        self._get_sender = functools.cache(
            lambda peer: PeerSender(peer, router, settings, functools.partial(self._race_peer, peer))
        )
        self._small_blob_peers: tuple[Topology | None, list[str]] = None, []

    def count_queued_bytes(self) -> int:
        """Count the chunks that wait for room in a peer's window."""
        peers = self._router.topology.active_stores if self.replications else ()
        return sum(self._get_sender(peer).queued_byte_count for peer in peers)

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
            replication = self.replications[info.key] = self._start_replication(info, chunk)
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
            lambda: replication.outcome is not None or replication.confirmed_offset >= min_offset,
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
        for copy in replication.copies:
            copy.cancel_attempts(copy.attempts)
            copy.outcome = copy.outcome or "the replication was cancelled"
        replication.changed.notify_waiters()

    def _start_replication(self, info: BlobInfo, chunk: UploadChunk) -> Replication:
        topology = self._router.topology
        replication = Replication(info, not chunk.data, chunk.suspects, topology)
        if not topology.is_blob_quorum((self._name,)):
            replication.untried_peers = list(self._list_peers(info))
            replication.copies = [_Copy() for _ in range(max(1, topology.blob_quorum_size - 1))]
            for copy in replication.copies:
                self._restart_copy(replication, copy, "too few other stores are active")
        return replication

    def _restart_copy(self, replication: Replication, copy: _Copy, failure: str) -> None:
        if peer := self._choose_peer(replication, copy):
            self._start_attempt(replication, copy, peer)
        else:
            copy.outcome = failure

    def _race_peer(self, lagging_peer: str) -> None:
        """Repeat the copies that wait for `lagging_peer`, but not those that wait for their uploaders."""
        progress = self._router.progress
        for replication in self.replications.values():
            for copy in replication.copies:
                attempt = copy.attempts.get(lagging_peer)
                if (
                    attempt is not None
                    and attempt.confirmed_offset < attempt.requested_offset
                    and progress.may_repeat
                    and all(map(progress.is_lagging, copy.attempts))
                    and (peer := self._choose_peer(replication, copy))
                    and is_preferred(self._router, peer)
                ):
                    progress.record_repetition(attempt.requested_offset)
                    self._start_attempt(replication, copy, peer)

    def _choose_peer(self, replication: Replication, copy: _Copy) -> str | None:
        """Return a peer that keeps the quorum possible, whichever attempts win the other copies."""
        topology = replication.topology
        other_peers = [other.attempts for other in replication.copies if other is not copy and other.attempts]

        def extends_quorum(peer: str) -> bool:
            return all(
                len(stores) < topology.blob_quorum_size or topology.is_blob_quorum(stores)
                for stores in itertools.product([self._name], [peer], *other_peers)
            )

        if copy.peer_count >= _MAX_PEER_COUNT:
            return None
        holders = self._name, *itertools.chain(*other_peers)
        peers = rank_replica_stores(self._router, replication.untried_peers, holders, replication.suspects)
        return next(filter(extends_quorum, peers), None)

    def _start_attempt(self, replication: Replication, copy: _Copy, peer: str) -> None:
        sender, byte_count = self._get_sender(peer), replication.info.byte_count

        def release_sender(_: object) -> None:
            sender.blob_byte_count -= byte_count

        replication.untried_peers.remove(peer)
        copy.peer_count += 1
        copy.attempts[peer] = _Attempt(
            self._router.start_background_task(self._run_attempt(replication, copy, peer))
        )
        sender.blob_byte_count += byte_count
        copy.attempts[peer].task.add_done_callback(release_sender)

    async def _run_attempt(self, replication: Replication, copy: _Copy, peer: str) -> None:
        outcome: list[BlobReceipt] | str = "the replication was cancelled"
        try:
            outcome = await self._send_blob(replication, copy, peer)
        except LookupError as error:
            outcome = str(error)
        except TimeoutError:
            outcome = "a read of the local copy timed out"
        except BodegaError as error:
            del copy.attempts[peer]
            if not copy.attempts:
                self._restart_copy(replication, copy, str(error.with_traceback(None)))
        finally:
            if peer in copy.attempts:
                copy.outcome, copy.attempts[peer].requested_offset = outcome, 0
                copy.cancel_attempts(name for name in copy.attempts if name != peer)
            replication.changed.notify_waiters()

    async def _send_blob(self, replication: Replication, copy: _Copy, peer: str) -> list[BlobReceipt]:
        """Raise LookupError if the local copy is gone, and TimeoutError if reading it hangs."""
        info, sender, attempt = replication.info, self._get_sender(peer), copy.attempts[peer]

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
            attempt.requested_offset = stop
            call = await sender.start_chunk(
                info.member_number, stop - start, lambda: read_chunks(start, stop)
            )
            call.add_done_callback(record_progress)  # At once: the next request may wait for the uploader.
            return stop, call

        def record_progress(call: asyncio.Future[UploadProgress]) -> None:
            if call.cancelled() or call.exception() or peer not in copy.attempts:
                return
            attempt.confirmed_offset = offset = call.result().next_offset
            # An attempt that has caught up replaces the older ones, so only their prefix is sent twice.
            older_peers = itertools.takewhile(peer.__ne__, copy.attempts)
            copy.cancel_attempts(
                name for name in older_peers if copy.attempts[name].confirmed_offset < offset
            )
            if not call.result().is_finished:  # Otherwise the outcome follows.
                replication.changed.notify_waiters()

        offset = choose_first_offset(info.byte_count, replication.is_retry, choose_request_bytes())
        _, call = await start_request(offset)
        # The peer may be ahead, if the upload has moved here from it.
        progress = await send_chunks(
            info.byte_count, await call, start_request, lambda _: None, sender.window
        )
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
