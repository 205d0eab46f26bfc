"""Follows the ledger to learn which blobs are needed, and deletes the others.

Each deletion rests on facts that a committed ledger prefix shows and that never change back:
- an update, if a published version contains it;
- any other blob of a session, if the session has expired and no pending update names that blob;
- a model or its master weights, if it is not the published one and its version is not higher.
"""

import asyncio
import collections
import logging

from bodega.aggregation.accepted_updates import LIST_PAGE_UPDATES, list_updates
from bodega.aggregation.settings import StoreSettings
from bodega.aggregation.store.blob_storage import BlobStorage
from bodega.aggregation.store.partial_upload import PartialUpload
from bodega.protocol.blobs import parse_blob_name
from bodega.protocol.ledger_messages import AcceptedUpdate, GetBlobRetention, ModelVersion
from bodega.protocol.store_messages import BlobKey
from bodega.protocol.topology import Topology
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_MAX_COLLECTED_UPDATES_PER_PASS = 16 * LIST_PAGE_UPDATES
_LATE_UPLOAD_TIMEOUT_SECONDS = 10.0


class Collector:
    def __init__(self, name: str, router: Router, storage: BlobStorage, settings: StoreSettings) -> None:
        self.model: ModelVersion | None = None
        self.pending_updates: dict[BlobKey, AcceptedUpdate] = {}  # Accepted, and not in `model`.
        self.collected_update_number = 0
        self.session_owners: dict[int, int] = {}  # Expired sessions are removed.
        self.topology: Topology | None = None  # As of the start of the last pass; None before the first.
        self.pass_count = 0
        self.deleted_blob_count = 0
        self.pass_finished = ChangeSignal()
        self._name = name
        self._nonce = router.runtime.random.randbytes(8)
        self._router = router
        self._storage = storage
        self._index = storage.index
        self._settings = settings
        self._listed_update_number = 0
        self._listed_session_id = 0
        # Aggregated updates that were not here when collection passed them. A last copy may still arrive.
        self._late_keys: collections.OrderedDict[BlobKey, None] = collections.OrderedDict()

    @property
    def incarnation(self) -> bytes:
        """Differs after each start and each lost copy, so that the ledger distrusts earlier receipts."""
        return self._nonce + self._storage.corrupt_blob_count.to_bytes(4, "little")

    async def run(self) -> None:
        while True:
            try:
                await self._run_pass()
            except OSError as error:
                logger.warning("cannot reclaim disk space: %s", error)
            await asyncio.sleep(self._settings.collection_interval_seconds)

    async def _run_pass(self) -> None:
        topology = self._router.topology
        session_ids = list(dict.fromkeys([*self._index.session_blobs, *self.session_owners]))
        retention = await self._router.call_leader(
            GetBlobRetention(session_ids, self._listed_session_id, self._name, self.incarnation)
        )
        self.session_owners.update(retention.session_owners)
        self._listed_session_id = max(retention.session_owners, default=self._listed_session_id)
        if retention.model and (self.model is None or retention.model.version > self.model.version):
            self.model = retention.model
        aggregated_number = self.model.last_update_number if self.model else 0
        await self._refresh_pending_updates(aggregated_number, retention.last_update_number)
        if not self.pass_count:
            self.collected_update_number = min(
                (
                    blob.info.collected_update_number
                    for blob in self._index.blobs.values()
                    if blob.info.member_number
                ),
                default=aggregated_number,
            )
        self.topology = topology
        self.pass_count += 1
        self.pass_finished.notify_waiters()
        self._collect_expired_sessions(retention.expired_session_ids)
        self._collect_models()
        await self._collect_aggregated_updates(aggregated_number)
        await self._discard_abandoned_uploads(frozenset(retention.expired_session_ids))
        await self._storage.reclaim_space(self.collected_update_number)

    async def _refresh_pending_updates(self, aggregated_number: int, last_update_number: int) -> None:
        self._listed_update_number = max(self._listed_update_number, aggregated_number)
        while (missing_count := last_update_number - self._listed_update_number) > 0:
            updates = await list_updates(
                self._router,
                self._listed_update_number,
                missing_count,
                self._settings.collection_interval_seconds,
            )
            self.pending_updates.update((update.blob_key, update) for update in updates)
            self._listed_update_number += len(updates)
        self.pending_updates = {
            key: update
            for key, update in self.pending_updates.items()
            if update.update_number > aggregated_number
        }

    def _collect_expired_sessions(self, session_ids: list[int]) -> None:
        for session_id in session_ids:
            self.session_owners.pop(session_id, None)
            for key in list(self._index.session_blobs.get(session_id, ())):
                if key not in self.pending_updates:
                    self._delete_blob(key)

    async def _collect_aggregated_updates(self, aggregated_number: int) -> None:
        update_count = min(aggregated_number - self.collected_update_number, _MAX_COLLECTED_UPDATES_PER_PASS)
        for update in await list_updates(self._router, self.collected_update_number, update_count):
            if not self._delete_blob(key := update.blob_key):
                self._late_keys[key] = None
            self.collected_update_number = update.update_number
        for key in [key for key in self._index.blobs if key in self._late_keys]:
            self._delete_blob(key)
        while len(self._late_keys) > self._settings.max_late_key_count:
            self._late_keys.popitem(last=False)

    async def _discard_abandoned_uploads(self, expired_session_ids: frozenset[int]) -> None:
        now = asyncio.get_running_loop().time()

        def is_abandoned(upload: PartialUpload) -> bool:
            idle_seconds = now - upload.last_activity_time
            key = upload.info.key
            return (
                idle_seconds > self._settings.partial_timeout_seconds
                or (idle_seconds > _LATE_UPLOAD_TIMEOUT_SECONDS and key in self._late_keys)
                or (upload.info.session_id in expired_session_ids and key not in self.pending_updates)
            )

        await self._storage.discard_partial_uploads(is_abandoned)

    def _collect_models(self) -> None:
        if self.model is None:
            return
        now = asyncio.get_running_loop().time()
        published_keys = self.model.blob_keys
        superseded_byte_count = 0
        for key, blob in reversed(list(self._index.models.items())):
            if key in published_keys or parse_blob_name(*key).model_version > self.model.version:
                continue
            if blob.last_use_time is None:
                blob.last_use_time = now
            superseded_byte_count += blob.info.byte_count
            retention_seconds = self._settings.model_retention_seconds
            if superseded_byte_count > self._settings.max_superseded_model_bytes:
                retention_seconds = min(retention_seconds, self._settings.min_model_retention_seconds)
            if now - blob.last_use_time >= retention_seconds:
                self._delete_blob(key)

    def _delete_blob(self, key: BlobKey) -> bool:
        was_present = self._index.remove_blob(key)
        self.deleted_blob_count += was_present
        return was_present
