"""A member's reads of model chunks from the HTTP cache that BODEGA_MODEL_CACHE_URL names."""

import asyncio
import logging
import math
from typing import TYPE_CHECKING

import aiohttp

from bodega.protocol.errors import CorruptionError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.cache_messages import CACHE_PATH_PREFIX, STORE_HEADER, CacheKeys, GetCacheKeys
from bodega.protocol.stores.store_messages import BlobChunk, ReadChunk
from bodega.transport.cache_objects import MAX_OBJECT_BYTES, decrypt_chunk

if TYPE_CHECKING:
    from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_SILENCE_TIMEOUT_SECONDS = 10.0  # Above a gateway's timeout for a store.
_RETRY_SECONDS = 30.0
_KEY_REUSE_SECONDS = 10.0


class CacheReader:
    def __init__(self, router: "Router", url: str) -> None:
        self.is_enabled = True
        self._router = router
        self._url = url.rstrip("/") + CACHE_PATH_PREFIX
        timeout = aiohttp.ClientTimeout(connect=_SILENCE_TIMEOUT_SECONDS, sock_read=_SILENCE_TIMEOUT_SECONDS)
        self._session = aiohttp.ClientSession(timeout=timeout, trust_env=True, read_bufsize=MAX_OBJECT_BYTES)
        self._keys: dict[str, CacheKeys] = {}  # By blob name.
        self._keys_expiry_time = self._retry_time = -math.inf

    @property
    def is_available(self) -> bool:
        return self.is_enabled and asyncio.get_running_loop().time() >= self._retry_time

    async def read_chunk(self, store: str, request: ReadChunk) -> BlobChunk | None:
        """Return None if the cache fails or has failed recently. Raise the errors of `store`."""
        loop = asyncio.get_running_loop()
        if not self.is_available:
            return None
        if loop.time() >= self._keys_expiry_time:
            self._keys, self._keys_expiry_time = {}, loop.time() + _KEY_REUSE_SECONDS
        if (keys := self._keys.get(request.blob_name)) is None:
            keys = await self._router.call_process(store, GetCacheKeys(request.blob_name, request.digest))
            self._keys[request.blob_name] = keys
        chunk_index, start = divmod(request.offset, MAX_BLOB_CHUNK_BYTES)
        try:
            body = await self._fetch_object(f"{request.blob_name}/{keys.token.hex()}/{chunk_index}", store)
            chunk = decrypt_chunk(keys, chunk_index, body)
        except (aiohttp.ClientError, OSError, CorruptionError) as error:
            if loop.time() >= self._retry_time:
                logger.warning("not using BODEGA_MODEL_CACHE_URL for %g s: %s", _RETRY_SECONDS, error)
                self._retry_time = loop.time() + _RETRY_SECONDS
            return None
        return BlobChunk(chunk.byte_count, chunk.data[start : start + request.max_byte_count])

    async def close(self) -> None:
        self._retry_time = math.inf
        await self._session.close()

    async def _fetch_object(self, path: str, store: str) -> memoryview:
        body, url = bytearray(), f"{self._url}/{path}"
        async with self._session.get(url, headers={STORE_HEADER: store}, allow_redirects=False) as response:
            if response.status != 200:
                raise ConnectionError(f"the cache answered with HTTP status {response.status}")
            async for piece in response.content.iter_any():
                body += piece
                if len(body) > MAX_OBJECT_BYTES:
                    raise CorruptionError(f"the object has over {MAX_OBJECT_BYTES} bytes")
        return memoryview(body)
