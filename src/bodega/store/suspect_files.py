"""Decides about files that have failed a read: their copies are indexed again, or the files are deleted.

A read error may be transient, and may hit every store at once. So a file stays, and is read again, for as
long as it may hold a needed blob that has no replacement.
"""

import asyncio
import logging
from pathlib import Path

from bodega.protocol.stores.store_messages import BlobKey
from bodega.store.blob_format import has_read_error
from bodega.store.blob_storage import BlobStorage, SuspectFile
from bodega.store.collector import Collector
from bodega.store.partial_upload import BLOB_SUFFIX
from bodega.store.repair import Repairer
from bodega.transport.blobs import locate_blobs
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_READ_TIME_FRACTION = 0.1  # Limits the rereads of a large file that is damaged permanently.


class SuspectFileResolver:
    def __init__(
        self, router: Router, storage: BlobStorage, collector: Collector, repairer: Repairer
    ) -> None:
        self._router = router
        self._storage = storage
        self._collector = collector
        self._repairer = repairer

    async def run(self) -> None:
        while True:
            await self._collector.wait_for_pass(self._collector.pass_count + 1)
            for path, suspect in list(self._storage.suspect_files.items()):
                try:
                    await self._resolve_file(path, suspect)
                except OSError as error:
                    logger.warning("cannot read %s again: %s", path, error)

    async def _resolve_file(self, path: Path, suspect: SuspectFile) -> None:
        collector, loop = self._collector, asyncio.get_running_loop()
        if not collector.is_incarnation_reported:  # The ledger may still accept a receipt for its copies.
            return
        if suspect.possible_keys is None:
            suspect.possible_keys = [location.key for location in collector.list_needed_locations()]
        suspect.possible_keys = list(filter(collector.is_missing, suspect.possible_keys))
        suspect.blobs = [blob for blob in suspect.blobs if collector.is_missing(blob.info.key)]
        if not suspect.possible_keys and not suspect.blobs:
            del self._storage.suspect_files[path]
        elif (start_time := loop.time()) >= suspect.next_read_time:
            is_unreadable = await asyncio.to_thread(has_read_error, path)
            for blob in await self._storage.read_suspect_file(path):
                if collector.is_missing(blob.info.key):
                    logger.warning("the copy of %s in %s is readable again", blob.info.name, path)
                    self._storage.index.add_blob(blob)
            # If this were cleared before the copies are indexed, the store would confirm their loss.
            suspect.is_unreadable = is_unreadable
            if suspect.possible_keys:
                suspect.possible_keys = await self._filter_endangered_keys(path, suspect.possible_keys)
            suspect.next_read_time = start_time + (loop.time() - start_time) / _READ_TIME_FRACTION

    async def _filter_endangered_keys(self, path: Path, keys: list[BlobKey]) -> list[BlobKey]:
        topology = self._router.topology
        # A large file with a corrupt header is of no use, and the repairs may need its space.
        is_corrupt = path.suffix == BLOB_SUFFIX and not (
            self._storage.suspect_files[path].is_unreadable or await asyncio.to_thread(has_read_error, path)
        )
        if not is_corrupt and not self._repairer.has_caught_up:
            return keys
        stores_by_key, _ = await locate_blobs(self._router, topology.active_stores, keys)
        if is_corrupt:
            return [key for key in keys if not stores_by_key[key]]
        return [key for key in keys if not topology.is_blob_quorum(stores_by_key[key])]
