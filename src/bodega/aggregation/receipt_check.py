"""Finds the slices that must be uploaded again after the ledger has not accepted a publication."""

import asyncio
import contextlib
from collections.abc import Sequence

from bodega.protocol.blobs import UploadedBlob
from bodega.protocol.errors import BodegaError
from bodega.protocol.model.aggregator_messages import FoldedSlice
from bodega.protocol.stores.store_messages import BlobKey, CheckBlob
from bodega.transport.router import Router


async def select_confirmed_slices(
    router: Router, slices: Sequence[FoldedSlice], any_key: BlobKey
) -> dict[int, FoldedSlice]:
    """Return by index those whose receipts still form quorums; see ledger/leader/incarnations.py.

    CheckBlob names a store's incarnation whether or not the store has `any_key`.
    """
    incarnations: dict[str, bytes] = {}

    async def fetch_incarnation(store: str) -> None:
        with contextlib.suppress(BodegaError):
            _, incarnations[store] = await router.call_process(store, CheckBlob(any_key))

    def is_confirmed(blob: UploadedBlob) -> bool:
        return router.topology.is_blob_quorum(
            receipt.store
            for receipt in blob.receipts
            if receipt.incarnation == incarnations.get(receipt.store)
        )

    stores = {store for part in slices for blob in _list_stored_blobs(part) for store in blob.receipt_stores}
    await asyncio.gather(*map(fetch_incarnation, sorted(stores.intersection(router.topology.active_stores))))
    return {
        index: part for index, part in enumerate(slices) if all(map(is_confirmed, _list_stored_blobs(part)))
    }


def _list_stored_blobs(part: FoldedSlice) -> list[UploadedBlob]:
    blobs = [part.weights, part.state, part.rounded, part.round_state]
    if differences := part.differences:
        blobs += [differences.difference, differences.anchor, differences.step]
    return [blob for blob in blobs if blob and blob.receipts]
