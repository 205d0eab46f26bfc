"""Uploads a blob to one store, which replicates it.

After a failure the upload continues at the next chunk: at the same store, or at the one with the second copy.
A chunk is repeated only after its call has failed, because a second copy in flight would halve a slow link.
"""

import asyncio
import collections
import logging
import weakref
import zlib
from collections.abc import Awaitable, Callable
from typing import Any

from bodega.protocol.blobs import UploadedBlob
from bodega.protocol.errors import InputError, OutcomeUnknownError, RequestRefusedError, RetryableError
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS, MAX_BLOB_CHUNK_BYTES, MAX_UNCREDITED_BYTES
from bodega.protocol.stores.buffers import BlobData, wrap_buffer
from bodega.protocol.stores.upload_messages import MAX_SUSPECT_COUNT, UploadChunk, UploadProgress
from bodega.protocol.topology import BLOB_REPLICA_COUNT
from bodega.runtime.tasks import cancel_futures, cancel_tasks
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.blobs import compute_digest
from bodega.transport.chunk_window import MAX_TRANSFER_CHUNKS, ChunkWindow
from bodega.transport.retry import compute_backoff
from bodega.transport.router import Router
from bodega.transport.store_choice import is_preferred, rank_by_distance
from bodega.transport.transfer_meter import get_replica_purpose

logger = logging.getLogger(__name__)

BULK_ROUND_TRIP_COUNT = 2  # One for the credit.
_MAX_STORES_PER_ROUND = 4
_WARNING_INTERVAL_SECONDS = 20.0

# The uploads of a process share one, since growing it from a single chunk takes six round trips.
_windows: weakref.WeakKeyDictionary[Router, ChunkWindow] = weakref.WeakKeyDictionary()


async def upload_blob(
    router: Router,
    blob_name: str,
    data: BlobData,
    digest: bytes | None = None,
    node: str = "",
    on_progress: Callable[[int], None] = lambda _: None,
) -> UploadedBlob:
    """Return once the ledger's quorum of stores holds it. Outages and refusals are retried for ever.

    If a server's upload lags, a second one through another store races it.
    """
    digest = digest or await compute_digest(data)
    tasks: list[asyncio.Task[UploadProgress]] = []
    changed = ChangeSignal()

    def start_upload(on_lag: Callable[[], None]) -> None:
        upload = Upload(router, blob_name, digest, data, node=node, on_progress=on_progress, on_lag=on_lag)
        tasks.append(asyncio.create_task(upload.run()))
        tasks[-1].add_done_callback(lambda _: changed.notify_waiters())

    def repeat_upload() -> None:
        has_alternative = any(is_preferred(router, store) for store in router.topology.active_stores)
        if len(tasks) == 1 and not tasks[0].done() and has_alternative and router.progress.may_repeat:
            router.progress.record_repetition(len(data))
            start_upload(lambda: None)

    try:
        start_upload(repeat_upload)
        await changed.wait_until(lambda: any(task.done() for task in tasks))
        progress = next(task for task in tasks if task.done()).result()
    finally:
        await cancel_tasks(tasks)
        tasks.clear()  # The traceback of a cancelled one forms a cycle, which would retain `data`.
    return UploadedBlob(digest, len(data), progress.receipts)


async def send_chunks(
    byte_count: int,
    progress: UploadProgress,
    start_request: Callable[[int], Awaitable[tuple[int, asyncio.Future[UploadProgress]]]],
    on_progress: Callable[[UploadProgress], None],
    window: ChunkWindow,
) -> UploadProgress:
    """Continue an upload to one store until it is finished. The chunk at `byte_count` is empty.

    `start_request` sends one or more chunks from an offset, and returns their stop offset and the call.
    The last chunk waits for the replies to the others: it may need no credit, and would then overtake them.
    """
    calls: collections.deque[tuple[int, asyncio.Future[UploadProgress]]] = collections.deque()
    offset = 0
    try:
        while not progress.is_finished:
            offset = max(offset, progress.next_offset)
            window_chunk_count = min(window.chunk_count, MAX_TRANSFER_CHUNKS)
            while not calls or (
                offset + MAX_BLOB_CHUNK_BYTES < byte_count
                and not calls[0][1].done()
                and offset - progress.next_offset < window_chunk_count * MAX_BLOB_CHUNK_BYTES
            ):
                offset, call = await start_request(offset)
                calls.append((offset, call))
            expected_offset, call = calls.popleft()
            progress = await call
            if progress.next_offset < expected_offset:
                raise RequestRefusedError(
                    f"the store is at offset {progress.next_offset}, expected {expected_offset}"
                )
            if not progress.is_finished:
                on_progress(progress)
        return progress
    finally:
        cancel_futures(call for _, call in calls)


def choose_first_offset(byte_count: int, is_retry: bool, max_request_bytes: int) -> int:
    """Return 0 to start sending, or `byte_count` to ask first how much of the blob the store has.

    A refused request costs a slow link seconds. A link that takes several chunks per request is fast.
    """
    if is_retry:
        return 0 if byte_count <= min(max_request_bytes, MAX_UNCREDITED_BYTES) else byte_count
    return 0 if byte_count <= max_request_bytes or max_request_bytes > MAX_BLOB_CHUNK_BYTES else byte_count


class Upload:
    """With `acceptance`, the store that completes the blob also asks the ledger for the verdict.

    `on_progress` gets the offset up to which a store has the blob. With a server's `node`, `on_lag` is called
    for each request that lags (progress.py).
    """

    def __init__(
        self,
        router: Router,
        blob_name: str,
        digest: bytes,
        data: BlobData,
        acceptance: AcceptUpdate | None = None,
        slack_seconds: float = 0.0,
        node: str = "",
        on_progress: Callable[[int], None] = lambda _: None,
        on_lag: Callable[[], None] = lambda: None,
    ) -> None:
        if not len(data):
            raise InputError(f"blob {blob_name} is empty")
        self.unknown_verdict_count = 0  # Of the attempts that may have reached the ledger.
        self._checked_verdict_count = 0
        self._router = router
        self._blob_name = blob_name
        self._digest = digest
        self._data = wrap_buffer(data)
        self._acceptance = acceptance
        self._slack_seconds = slack_seconds  # Of the first call.
        self._window = _windows.get(router) or _windows.setdefault(router, ChunkWindow())
        self._node = node  # Of a server.
        self._on_progress = on_progress
        self._on_lag = on_lag
        self._is_retry = False
        self._partial_upload_stores: list[str] = []  # The store that took the last chunk, and its replica.
        self._reported_offset = self._max_offset = 0
        self._last_error: RetryableError | None = None
        self._may_restart = True  # At a store that has no part of the blob.

    async def run(self) -> UploadProgress:
        """Return the receipts or the verdict. It may be called again, which confirms or restores the copies.

        Return neither before sending again an update that may have been accepted, aggregated and deleted.
        """
        loop, router = asyncio.get_running_loop(), self._router
        warning_time = loop.time() + _WARNING_INTERVAL_SECONDS
        failure_count = 0
        failed_stores: list[str] = []
        while True:
            store = self._choose_store(failed_stores)
            try:
                if progress := await self._send_blob(store):
                    return progress
                failed_stores.clear()
            except RetryableError as error:
                error.with_traceback(None)  # It would form a cycle that retains the blob.
                failure_count += 1
                failed_stores.append(store)
                if len(failed_stores) < min(_MAX_STORES_PER_ROUND, len(router.topology.active_stores)):
                    continue
                failed_stores.clear()
                router.last_error = self._last_error = error
                router.schedule_topology_refresh()
                if loop.time() > warning_time:
                    warning_time = loop.time() + _WARNING_INTERVAL_SECONDS
                    logger.warning("still uploading %s: %s", self._blob_name, error)
                await asyncio.sleep(compute_backoff(router.runtime.random, error, failure_count))

    def _choose_store(self, failed_stores: list[str]) -> str:
        """A large blob prefers the nearest node. Members' small ones share a third of the stores."""
        router = self._router
        if not (stores := router.topology.active_stores):
            raise InputError("the cluster has no update store")
        if len(self._data) > MAX_BLOB_CHUNK_BYTES or self._node in router.topology.node_stores:
            stores = rank_by_distance(router, router.topology.rank_stores(self._blob_name), self._node)
        else:
            index = zlib.crc32(self._blob_name.encode()) % len(stores)
            # Above this size a store's time goes into the bytes, and a third of the stores would saturate.
            group_size = 1 if len(self._data) > MAX_UNCREDITED_BYTES else BLOB_REPLICA_COUNT
            start = index // group_size * group_size
            stores = stores[start:] + stores[:start]
        stores = sorted(stores, key=router.progress.is_lagging)
        # A failed call is no reason to leave a partial upload: this side may have been offline.
        stores = router.health.rank_peers(self._partial_upload_stores) + router.health.rank_peers(stores)
        return next((store for store in stores if store not in failed_stores), stores[0])

    async def _send_blob(self, store: str) -> UploadProgress | None:
        """Return None if the partial stores should be asked once more."""

        def choose_request_bytes() -> int:
            return self._window.choose_request_bytes(self._router.bulk_channels.is_connected(store))

        async def start_request(offset: int) -> tuple[int, asyncio.Future[UploadProgress]]:
            byte_count = min(choose_request_bytes(), len(self._data) - offset)
            call = self._start_call(store, offset, byte_count)
            if byte_count >= MAX_BLOB_CHUNK_BYTES:  # A shorter request is fast on a slow link too.
                self._window.track_call(call, BULK_ROUND_TRIP_COUNT, byte_count)
            return offset + byte_count, call

        def record_progress(progress: UploadProgress) -> None:
            self._partial_upload_stores = list(filter(None, (store, progress.replica)))
            if progress.next_offset != self._reported_offset:  # A stalled store must not keep the upload.
                self._reported_offset, self._may_restart = progress.next_offset, False
            if progress.next_offset > self._max_offset:
                self._max_offset = progress.next_offset
                if self._router.last_error is self._last_error:  # It would otherwise count as an outage.
                    self._router.last_error = None
            self._on_progress(progress.next_offset)

        may_be_accepted = self._checked_verdict_count < self.unknown_verdict_count
        is_retry, self._is_retry = self._is_retry or may_be_accepted, True
        _, call = await start_request(choose_first_offset(len(self._data), is_retry, choose_request_bytes()))
        progress = await call
        if not progress.next_offset:
            if self._checked_verdict_count < self.unknown_verdict_count:
                self._checked_verdict_count, self._is_retry = self.unknown_verdict_count, False
                return progress
            if not self._may_restart:
                self._may_restart = True  # The stores may have failed only because this side was offline.
                return None
        return await send_chunks(len(self._data), progress, start_request, record_progress, self._window)

    def _start_call(self, store: str, offset: int, request_bytes: int) -> asyncio.Future[UploadProgress]:
        byte_count, observe_call = len(self._data), self._router.runtime.observe_call
        data: Any = self._data.read_range(offset, request_bytes)
        acceptance = self._acceptance if offset + len(data) == byte_count else None
        # To a recorded history, this is an attempt of `acceptance`.
        report_outcome = observe_call(acceptance) if observe_call and acceptance else lambda _: None
        # An old refusal, as from a store that was starting, must not cost the blob its copy in that zone.
        suspects = tuple(
            filter(self._router.health.is_suspect_for_others, self._router.topology.active_stores)
        )
        request = UploadChunk(
            self._blob_name, self._digest, byte_count, offset, data, acceptance, suspects[:MAX_SUSPECT_COUNT]
        )
        call = self._router.start_call(
            store, request, CALL_TIMEOUT_SECONDS, slack_seconds=self._slack_seconds
        )
        self._slack_seconds = 0.0
        if self._node:
            self._router.progress.track_call(store, UploadChunk, call, len(data), self._on_lag)
        self._router.transfer_meter.record_bytes(get_replica_purpose(self._blob_name), store, len(data))

        def record_attempt(_: object) -> None:
            if call.cancelled():
                return
            outcome: object = call.exception() or call.result().verdict
            if outcome is None and not call.result().receipts:
                outcome = RequestRefusedError(f"{store} has no two copies yet")
            elif outcome is None:
                outcome = OutcomeUnknownError(f"{store} gave no verdict")
            self.unknown_verdict_count += isinstance(outcome, OutcomeUnknownError)
            report_outcome(outcome)

        if acceptance is not None:
            call.add_done_callback(record_attempt)
        return call
