"""Fetches the chunks of a model that this store serves to members but does not hold."""

import contextlib

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import BodegaError
from bodega.protocol.stores.store_messages import BlobChunk, ReadChunk
from bodega.transport.router import Router
from bodega.transport.store_choice import ReadSources, find_zone_cache
from bodega.transport.transfer_meter import TransferPurpose


class CacheFiller:
    def __init__(self, router: Router, store: str, node: str) -> None:
        self._router = router
        self._store = store
        self._sources = ReadSources(router, node, store)

    async def fetch_chunk(
        self, location: BlobLocation, offset: int, may_use_zone_cache: bool
    ) -> BlobChunk | None:
        """Ask each store that should have the blob once. Return None if none delivers.

        The member then reads from those stores itself, and decides whether the blob is lost.
        """
        requests = dict.fromkeys(self._sources.list_replicas(location), ReadChunk(*location.key, offset))
        if may_use_zone_cache and (cache := find_zone_cache(self._router, self._store, location)):
            requests.pop(cache, None)
            requests = {cache: ReadChunk(*location.key, offset, holders=location.receipt_stores), **requests}
        for store, request in requests.items():
            with contextlib.suppress(BodegaError):
                source, chunk = await self._sources.race_replicas(store, request, location)
                self._router.transfer_meter.record_bytes(TransferPurpose.CACHE_FILL, source, len(chunk.data))
                chunk.data = bytes(chunk.data)  # A view would retain the buffer of its whole batch of reads.
                return chunk
        return None
