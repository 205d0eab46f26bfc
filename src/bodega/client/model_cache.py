"""Downloads of published model versions."""

import asyncio
import dataclasses
import logging
import math

from bodega.protocol.errors import BodegaError, NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.manifest import TensorSpec
from bodega.protocol.tensors import read_schema
from bodega.transport.blobs import download_blob
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_POLL_SECONDS = 5.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 5.0
# A download takes several round trips. If tasks are long, it starts this long before the next is expected.
_PREFETCH_LEAD_SECONDS = 2.0
_MIN_PREFETCH_INTERVAL_SECONDS = 10.0
_MAX_PREFETCH_AGE_SECONDS = 5.0  # A task that starts later than that asks for the newest version again.


@dataclasses.dataclass(frozen=True)
class Model:
    version: int
    data: bytes  # In the safetensors format.
    schema: dict[str, TensorSpec]


class ModelCache:
    def __init__(self, router: Router) -> None:
        self._router = router
        self.model: Model | None = None  # The newest one downloaded.
        self._request_time = math.inf  # Of the last `fetch_newest_model`.
        self._prefetch: asyncio.Task[None] | None = None
        self._prefetch_time = -math.inf  # When the prefetch began to download.

    async def fetch_newest_model(self) -> Model:
        """Return a version that was the newest at most `_MAX_PREFETCH_AGE_SECONDS` before the call."""
        now = asyncio.get_running_loop().time()
        interval_seconds, self._request_time = now - self._request_time, now
        prefetch, self._prefetch = self._prefetch, None
        is_prefetched = now - self._prefetch_time <= _MAX_PREFETCH_AGE_SECONDS
        if prefetch is not None:
            if is_prefetched:
                await asyncio.wait([prefetch])
            prefetch.cancel()
        if interval_seconds >= _MIN_PREFETCH_INTERVAL_SECONDS:
            start_time = now + interval_seconds - _PREFETCH_LEAD_SECONDS
            self._prefetch = self._router.start_background_task(self._prefetch_model(start_time))
        if self.model is not None and now - self._prefetch_time <= _MAX_PREFETCH_AGE_SECONDS:
            return self.model
        return await self._download_newest_model()

    async def _prefetch_model(self, start_time: float) -> None:
        await asyncio.sleep(start_time - asyncio.get_running_loop().time())
        self._prefetch_time = start_time
        try:
            await self._download_newest_model()
        except BodegaError:
            self._prefetch_time = -math.inf  # The task's own download reports the error.

    async def _download_newest_model(self) -> Model:
        missing_version = None
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            newest = await self._router.call_leader(GetModelVersion())
            while newest is None:
                newest = await self._router.call_leader(GetModelVersion(wait_seconds=_POLL_SECONDS))
                if newest is None:
                    logger.warning("waiting for the aggregator to publish the initial model")
            if self.model is not None and self.model.version >= newest.version:
                return self.model
            if newest.version == missing_version:
                logger.warning("no store has model version %d; retrying", newest.version)
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
            try:
                data = await download_blob(self._router, *newest.blob_key)
            except NotFoundError:  # Collected after a newer version was published.
                missing_version = newest.version
            else:
                self.model = Model(newest.version, data, read_schema(data))
                return self.model
