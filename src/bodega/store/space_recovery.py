"""Frees replaceable data when a short disk stops the run: third copies and unpublished slices."""

from bodega.protocol.blobs import parse_blob_name
from bodega.store.admission import Admission
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.repair import is_third_copy
from bodega.transport.blobs import locate_blobs
from bodega.transport.service import ServiceContext


class SpaceRecovery:
    def __init__(
        self, context: ServiceContext, storage: BlobStorage, collector: Collector, admission: Admission
    ) -> None:
        self._name = context.process_name
        self._router = context.router
        self._storage = storage
        self._collector = collector
        self._admission = admission

    async def run(self) -> None:
        while True:
            await self._collector.wait_for_pass(self._collector.pass_count + 1)
            if self._admission.is_blocking_publication:
                self._admission.slice_refusal_times.clear()
                self._withdraw_unpublished_slices()
                await self._delete_third_copies()
            elif self._admission.is_refusing_updates and not self._collector.pending_updates:
                await self._delete_third_copies()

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
