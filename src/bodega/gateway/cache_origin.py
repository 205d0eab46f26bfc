"""The origin server of HTTP caches: passes each miss to a store, which checks its token and encrypts."""

import asyncio
import logging
import re
from typing import cast

from aiohttp import web
from aiohttp.http import HttpProcessingError

from bodega.protocol.errors import BodegaError, InputError, NotFoundError
from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS
from bodega.protocol.stores.cache_messages import CACHE_PATH_PREFIX, STORE_HEADER, ReadCacheObject
from bodega.protocol.topology import ProcessRole
from bodega.transport.router import Router

logger = logging.getLogger(__name__)
# aiohttp logs a traceback for each malformed request, which any unauthenticated peer can send.
logger.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError)))

_MAX_HEADER_COUNT, _MAX_HEADER_BYTES = 48, 1024
_MAX_QUEUED_BYTES = 16 * 1024  # Of a connection's requests whose handling has not begun.
_READ_BYTES = 4096  # aiohttp keeps several copies of a read that it cannot parse.
_MAX_RESPONSE_COUNT = 256  # In progress. Each holds about one chunk.
_RESPONSE_TIMEOUT_SECONDS = 60.0
_CACHEABLE_HEADERS = {"Cache-Control": "public, max-age=31536000, immutable"}
_UNCACHEABLE_HEADERS = {"Cache-Control": "no-store"}

_match_path = re.compile(
    CACHE_PATH_PREFIX + r"/([a-z]{1,16}\.[0-9]{1,15}\.((?:[0-9a-f]{2}){32,33}))/([0-9a-f]{64})/([0-9]{1,9})"
).fullmatch


class _BoundedConnection(asyncio.BufferedProtocol):
    """Limits the bytes that aiohttp holds for a peer, and the time until its first request."""

    def __init__(self, handler: web.RequestHandler) -> None:
        self._handler = handler
        self._buffer, self._queued_bytes = bytearray(_READ_BYTES), bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_SECONDS, self._transport.abort)
        self._handler.connection_made(transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()
        self._handler.connection_lost(error)

    def get_buffer(self, size_hint: int) -> bytearray:
        return self._buffer

    def buffer_updated(self, byte_count: int) -> None:
        if len(self._queued_bytes) + byte_count > _MAX_QUEUED_BYTES:
            self._transport.abort()
            return
        self._queued_bytes += (data := bytes(self._buffer[:byte_count]))
        self._handler.data_received(data)

    def pause_writing(self) -> None:
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()

    def start_request(self) -> None:
        self._timer.cancel()
        del self._queued_bytes[: self._queued_bytes.find(b"\r\n\r\n") + 4]


class CacheOrigin:
    def __init__(self, router: Router) -> None:
        self.object_count = 0
        self._router = router
        self._response_slots = asyncio.Semaphore(_MAX_RESPONSE_COUNT)
        self._server = web.Server(
            self._answer_request,
            access_log=None,
            keepalive_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            logger=logger,
            max_headers=_MAX_HEADER_COUNT,
            max_field_size=_MAX_HEADER_BYTES,
            auto_decompress=False,
            lingering_time=0,  # No valid request has a body, so an unread one closes the connection.
        )

    def create_protocol(self) -> asyncio.Protocol:
        # uvloop ignores `get_buffer` in a subclass of asyncio.Protocol.
        return cast(asyncio.Protocol, _BoundedConnection(self._server()))

    async def _answer_request(self, request: web.BaseRequest) -> web.Response:
        if request.transport and isinstance(
            connection := request.transport.get_protocol(), _BoundedConnection
        ):
            connection.start_request()
        match, store = _match_path(request.path), request.headers.get(STORE_HEADER, "")
        if request.method != "GET" or match is None:
            return _create_error(404, f"expected GET {CACHE_PATH_PREFIX}/BLOB_NAME/TOKEN/CHUNK_INDEX")
        if store not in self._router.topology.get_process_names(ProcessRole.STORE):
            return _create_error(400, f"the header {STORE_HEADER} names no store; the cache must forward it")
        if self._response_slots.locked():
            return _create_error(503, f"the gateway has {_MAX_RESPONSE_COUNT} responses in progress")
        async with self._response_slots:
            read = ReadCacheObject(match[1], bytes.fromhex(match[2]), bytes.fromhex(match[3]), int(match[4]))
            try:
                body = await self._router.call_process(store, read)
            except BodegaError as error:
                return _create_error(
                    404 if isinstance(error, InputError | NotFoundError) else 503, error.code
                )
            self.object_count += 1
            self._router.transfer_meter.record_relayed_bytes(store, True, len(body))
            response = web.Response(body=body, headers=_CACHEABLE_HEADERS)
            try:
                async with asyncio.timeout(_RESPONSE_TIMEOUT_SECONDS):
                    await response.prepare(request)
                    await response.write_eof()
            except OSError:
                if request.transport is not None:
                    request.transport.abort()
            return response


def _create_error(status: int, message: str) -> web.Response:
    return web.Response(status=status, text=message, headers=_UNCACHEABLE_HEADERS)
