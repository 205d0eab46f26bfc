"""Downloads of published model versions."""

import asyncio
import dataclasses
import logging

from bodega.protocol.errors import NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.manifest import TensorSpec
from bodega.protocol.tensors import read_schema
from bodega.transport.blobs import download_blob
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_POLL_SECONDS = 5.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 5.0


@dataclasses.dataclass(frozen=True)
class Model:
    version: int
    data: bytes  # In the safetensors format.
    schema: dict[str, TensorSpec]


class ModelCache:
    def __init__(self, router: Router) -> None:
        self._router = router
        self.model: Model | None = None  # The newest one downloaded.

    async def fetch_newest_model(self) -> Model:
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
