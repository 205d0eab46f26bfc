"""Frees replaceable data when a limit stops the run: third copies, unpublished slices and stalled updates."""

import asyncio

from bodega.protocol.blobs import parse_blob_name
from bodega.protocol.stores.store_messages import BlobKey
from bodega.store.admission import Admission
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.repair import is_third_copy
from bodega.transport.blobs import locate_blobs
from bodega.transport.service import ServiceContext

_STALL_TIMEOUT_SECONDS = 10.0


class SpaceRecovery:
    def __init__(
        self, context: ServiceContext, storage: BlobStorage, collector: Collector, admission: Admission
    ) -> None:
        self._name = context.process_name
        self._router = context.router
        self._storage = storage
        self._collector = collector
        self._admission = admission
        # By entry of `replica_refusals`: the stored bytes of each update, and since when they are unchanged.
        self._stalls: dict[int | None, tuple[dict[BlobKey, int], float]] = {}

    async def run(self) -> None:
        while True:
            await self._collector.wait_for_pass(self._collector.pass_count + 1)
            while self._admission.replica_refusals:
                self._withdraw_stalled_updates(self._admission.replica_refusals.pop())
            if self._admission.is_blocking_publication:
                self._admission.slice_refusal_times.clear()
                self._withdraw_unpublished_slices()
                await self._delete_third_copies()
            elif self._admission.is_refusing_updates and not self._collector.needed_updates:
                await self._delete_third_copies()

    def _withdraw_stalled_updates(self, member_number: int | None) -> None:
        """Withdraw the updates of `member_number`, or of all for None, if none is accepted or progresses.

        With a quorum of three, each store's reserve for replicas may hold an update that lacks its third
        copy. The uploaders send theirs again. A withdrawal voids the receipts, and a copy that the ledger has
        accepted meanwhile is indexed again (suspect_files.py).
        """
        storage, now = self._storage, asyncio.get_running_loop().time()
        blobs = [
            blob
            for session_blobs in storage.index.session_blobs.values()
            for blob in session_blobs.values()
            if member_number in (None, blob.info.member_number)
        ]
        offsets = {blob.info.key: blob.info.byte_count for blob in blobs} | {
            upload.info.key: upload.next_offset
            for upload in storage.partial_uploads.values()
            if member_number in (None, upload.info.member_number)
        }
        previous_offsets, start_time = self._stalls.pop(member_number, (None, now))
        if any(key in self._collector.needed_updates for key in offsets):
            return  # Their aggregation frees space and quota.
        if offsets != previous_offsets:
            start_time = now
        if now - start_time < _STALL_TIMEOUT_SECONDS:
            self._stalls[member_number] = offsets, start_time
            return
        for blob in blobs:
            storage.withdraw_blob(blob)

    def _withdraw_unpublished_slices(self) -> None:
        """They may be from an abandoned attempt. Otherwise the aggregator computes them again."""
        model = self._collector.model
        for key, blob in list(self._storage.index.models.items()):
            if model is not None and parse_blob_name(*key).model_version > model.version:
                self._storage.withdraw_blob(blob)

    async def _delete_third_copies(self) -> None:
        """Delete those that the receipt stores confirm now. A receipt store never gives up its copy."""
        locations = [
            location
            for location in self._collector.list_needed_locations()
            if location.key in self._storage.index.blobs
            and is_third_copy(self._router.topology, self._name, location)
        ]
        stores = sorted({store for location in locations for store in location.receipt_stores})
        stores_by_key, _ = await locate_blobs(self._router, stores, [location.key for location in locations])
        for location in locations:
            if self._router.topology.is_blob_quorum(stores_by_key[location.key] & {*location.receipt_stores}):
                self._collector.delete_blob(location.key)
