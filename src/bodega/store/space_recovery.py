"""Frees surplus copies of the newest version, and other replaceable data when a limit stops the run.

That data is third copies, unpublished slices and stalled updates.
"""

import asyncio
import itertools
from collections.abc import Mapping, Sequence

from bodega.protocol.blobs import BlobLocation, parse_blob_name
from bodega.protocol.stores.store_messages import BlobKey
from bodega.store.admission import Admission
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.repair import choose_location, is_third_copy
from bodega.transport.blobs import locate_blobs
from bodega.transport.service import ServiceContext

_STALL_TIMEOUT_SECONDS = 10.0
_PASSES_PER_SURPLUS_CHECK = 10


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
        for pass_number in itertools.count(1):
            await self._collector.wait_for_pass(self._collector.pass_count + 1)
            while self._admission.replica_refusals:
                self._withdraw_stalled_updates(self._admission.replica_refusals.pop())
            if self._collector.is_attempt_abandoned or self._admission.is_blocking_publication:
                self._collector.has_blocked_publication = not self._collector.is_attempt_abandoned
                self._admission.slice_refusal_times.clear()
                self._withdraw_unpublished_slices()
                await self._delete_third_copies()
            elif self._admission.is_refusing_updates and not self._collector.needed_updates:
                await self._delete_third_copies()
            if pass_number % _PASSES_PER_SURPLUS_CHECK == 0:
                await self._delete_surplus_copies()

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
        locations = self._collector.list_needed_locations()
        await self._delete_confirmed_copies(
            {location: () for location in locations if self._holds_third_copy(location)}
        )

    async def _delete_surplus_copies(self) -> None:
        """A repeated upload leaves them, and so does the healing of a store that has returned since."""
        model, topology = self._collector.model, self._router.topology
        groups = filter(None, map(model.locations_by_key.get, self._storage.index.models)) if model else ()
        locations = (choose_location(topology, self._name, group) for group in groups)
        await self._delete_confirmed_copies(
            {
                location: stores
                for location in filter(self._holds_third_copy, locations)
                if self._name
                not in (stores := topology.get_blob_stores(location.name, location.receipt_stores))
            }
        )

    def _holds_third_copy(self, location: BlobLocation) -> bool:
        is_held = location.key in self._storage.index.blobs
        return is_held and is_third_copy(self._router.topology, self._name, location)

    async def _delete_confirmed_copies(self, required_stores: Mapping[BlobLocation, Sequence[str]]) -> None:
        """Delete each blob that a quorum of its receipt stores and all of its `required_stores` hold."""
        stores = {
            store
            for location, names in required_stores.items()
            for store in (*location.receipt_stores, *names)
        }
        stores_by_key, _ = await locate_blobs(
            self._router, sorted(stores), [location.key for location in required_stores]
        )
        for location, names in required_stores.items():
            holders = stores_by_key[location.key]
            if holders.issuperset(names) and self._router.topology.is_blob_quorum(
                holders & {*location.receipt_stores}
            ):
                self._collector.delete_blob(location.key)
