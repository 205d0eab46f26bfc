"""Fetches the needed blobs that this store should hold but does not, from the other stores."""

import asyncio
import contextlib
import logging
from collections.abc import Iterator

from bodega.aggregation.accepted_updates import compute_batch_size
from bodega.aggregation.settings import StoreSettings
from bodega.aggregation.store.blob_format import BlobInfo
from bodega.aggregation.store.blob_storage import BlobStorage
from bodega.aggregation.store.collector import Collector
from bodega.protocol.errors import BodegaError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.store_messages import BlobKey
from bodega.protocol.topology import Topology
from bodega.transport.blobs import BlobReader
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)


class Repairer:
    def __init__(
        self,
        context: ServiceContext,
        storage: BlobStorage,
        collector: Collector,
        settings: StoreSettings,
        update_byte_count: int,
    ) -> None:
        self.missing_blob_count = 0
        self.repaired_blob_count = 0
        self.has_caught_up = False  # It has every needed blob that it lacked at its start.
        self._name = context.process_name
        self._router = context.router
        self._storage = storage
        self._collector = collector
        self._settings = settings
        self._batch_size = compute_batch_size(update_byte_count)
        self._reader = BlobReader(context.router, excluded_store=context.process_name)
        self._assignments: dict[BlobKey, bool] = {}  # Whether an absent blob belongs here.
        self._assignment_topology: Topology | None = None

    async def run(self) -> None:
        """Repair after each pass of the collector; after the first, only what two passes found missing.

        That delay keeps a copy that its uploader is still sending from being fetched as well.
        """
        previous_keys: frozenset[BlobKey] | None = None
        while True:
            await self._wait_for_pass(self._collector.pass_count + 1 if previous_keys is not None else 1)
            keys = self._find_missing_keys()
            due_keys = [key for key in keys if previous_keys is None or key in previous_keys]
            await self._repair_blobs(due_keys)
            self.has_caught_up = self.has_caught_up or not any(map(self._is_missing, due_keys))
            previous_keys = frozenset(keys)
            self.missing_blob_count = sum(map(self._is_missing, keys))

    async def _wait_for_pass(self, pass_count: int) -> None:
        await self._collector.pass_finished.wait_until(lambda: self._collector.pass_count >= pass_count)

    def _list_needed_keys(self) -> list[BlobKey]:
        model = self._collector.model
        return [*(model.blob_keys if model else []), *self._collector.pending_updates]

    def _find_missing_keys(self) -> list[BlobKey]:
        topology = self._router.topology
        known = self._assignments if topology is self._assignment_topology else {}
        self._assignment_topology = topology
        self._assignments = {
            key: known[key] if key in known else self._name in topology.get_blob_stores(key[0])
            for key in self._list_needed_keys()
            if key not in self._storage.index.blobs
        }
        keys = [key for key, is_assigned in self._assignments.items() if is_assigned]
        self.missing_blob_count = len(keys)
        return keys

    def _is_missing(self, key: BlobKey) -> bool:
        model = self._collector.model
        return key not in self._storage.index.blobs and (
            key in self._collector.pending_updates or (model is not None and key in model.blob_keys)
        )

    async def _repair_blobs(self, keys: list[BlobKey]) -> None:
        batches = (keys[start : start + self._batch_size] for start in range(0, len(keys), self._batch_size))
        async with asyncio.TaskGroup() as workers:
            for _ in range(min(len(keys), self._settings.repair_concurrency)):
                workers.create_task(self._repair_batches(batches))

    async def _repair_batches(self, batches: Iterator[list[BlobKey]]) -> None:
        for batch in batches:
            keys = list(filter(self._is_missing, batch))
            contents = await self._reader.read_small_blobs(keys) if len(keys) > 1 else {}
            await asyncio.gather(*(self._repair_blob(key, data) for key, data in contents.items()))
            for key in keys:
                if key not in contents:
                    await self._repair_blob(key, None)

    async def _repair_blob(self, key: BlobKey, data: bytes | None) -> None:
        if not self._is_missing(key):
            return
        try:
            if data is None:
                await self._copy_chunks(key)
            else:
                await self._write_chunk(key, len(data), 0, data)
        except (BodegaError, TimeoutError) as error:
            if self._is_missing(key):
                logger.warning("cannot repair %s yet: %r", key[0], error)
        if key in self._storage.index.blobs:
            self.repaired_blob_count += 1
            self.missing_blob_count -= 1

    async def _copy_chunks(self, key: BlobKey) -> None:
        offset = 0
        async with contextlib.aclosing(self._reader.iter_chunks(key)) as chunks:
            while self._is_missing(key):
                async with asyncio.timeout(self._settings.repair_stall_seconds):
                    chunk = await anext(chunks, None)
                if (
                    chunk is None
                    or await self._write_chunk(key, chunk.byte_count, offset, chunk.data) <= offset
                ):
                    return
                offset += MAX_BLOB_CHUNK_BYTES

    async def _write_chunk(self, key: BlobKey, byte_count: int, offset: int, data: bytes) -> int:
        if not self._is_missing(key):
            return 0
        update = self._collector.pending_updates.get(key)
        session_id, member_number = (update.session_id, update.member_number) if update else (None, 0)
        info = BlobInfo(*key, byte_count, session_id, member_number, self._collector.collected_update_number)
        return await self._storage.write_chunk(info, offset, data, self._settings.min_free_bytes // 4)
