"""Joins the reads that one iteration of the event loop starts at one store into one request.

A request costs a store as much as about a megabyte of its reply, and most slices are smaller than that.
Each read keeps its own future, so it is repeated or hedged alone.
"""

import asyncio
import functools
from collections.abc import Callable
from typing import Any, NamedTuple

from bodega.protocol.errors import ErrorBody, decode_error
from bodega.protocol.stores.store_messages import (
    MAX_BATCH_READS,
    BlobParts,
    BlobRange,
    ReadChunk,
    ReadChunks,
    ReadRange,
    ReadRanges,
)
from bodega.runtime.tasks import chain_futures
from bodega.transport.chunk_window import ChunkWindow


class _QueuedRead(NamedTuple):
    request: Any
    result: asyncio.Future[Any]


class ReadBatcher:
    def __init__(
        self,
        window: ChunkWindow,
        send_request: Callable[[Any], asyncio.Future[Any]],
        allows_batches: Callable[[], bool],
    ) -> None:
        """A batch takes at most half of `window`, so that the link carries another while it is renewed."""
        self._window = window
        self._send_request = send_request
        self._allows_batches = allows_batches
        self._reads: list[_QueuedRead] = []
        self._byte_count = 0

    def start_read(self, request: ReadChunk | ReadRange) -> asyncio.Future[Any]:
        loop = asyncio.get_running_loop()
        if self._reads and (
            len(self._reads) == MAX_BATCH_READS
            or type(request) is not type(self._reads[0].request)
            or self._byte_count + request.max_byte_count > self._window.choose_request_bytes(True)
        ):
            self._send_reads()
        if not self._reads:
            loop.call_soon(self._send_reads)
        self._reads.append(_QueuedRead(request, result := loop.create_future()))
        self._byte_count += request.max_byte_count
        return result

    def _send_reads(self) -> None:
        reads = [read for read in self._reads if not read.result.done()]
        self._reads, self._byte_count = [], 0
        if len(reads) < 2 or not self._allows_batches():
            for request, result in reads:
                chain_futures(self._send_request(request), result)
            return
        batch_type = ReadChunks if isinstance(reads[0].request, ReadChunk) else ReadRanges
        call = self._send_request(batch_type([read.request for read in reads]))
        results = [read.result for read in reads]
        call.add_done_callback(functools.partial(_split_reply, results))

        def cancel_unneeded_call(_: object) -> None:
            if not call.done() and all(result.done() for result in results):
                call.cancel()

        for result in results:
            result.add_done_callback(cancel_unneeded_call)


def _split_reply(results: list[asyncio.Future[Any]], call: asyncio.Future[BlobParts]) -> None:
    if call.cancelled():
        return
    if (error := call.exception()) is not None:
        for result in results:
            if not result.done():
                result.set_exception(error)
        return
    reply, offset = call.result(), 0
    for result, part in zip(results, reply.parts, strict=True):
        if isinstance(part, ErrorBody):
            if not result.done():
                result.set_exception(decode_error(part))
            continue
        blob_byte_count, byte_count, norms = part
        if not result.done():
            result.set_result(BlobRange(blob_byte_count, reply.data[offset : offset + byte_count], norms))
        offset += byte_count
