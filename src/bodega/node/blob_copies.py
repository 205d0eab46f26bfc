"""Asks the stores which of the blobs that the ledger still needs they hold."""

import asyncio
from collections.abc import AsyncIterator
from typing import NamedTuple

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import RetryableError
from bodega.protocol.ledger_messages import (
    AcceptedUpdate,
    GetLedgerSummary,
    GetModelVersion,
    ListModelVersions,
    ListUpdates,
    ModelVersion,
)
from bodega.protocol.stores.store_messages import MAX_BATCH_BLOBS, BlobKey
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport.blobs import find_blobs, locate_blobs
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router


class BlobCopies(NamedTuple):
    key: BlobKey
    copy_count: int  # On the stores that should hold it.
    store_count: int
    has_quorum: bool
    is_on_retiring_store: bool


class VersionCopies(NamedTuple):
    model: ModelVersion
    copy_count: int  # Of the blob with the fewest, on any store.
    is_moving: bool  # A store that should hold a slice does not confirm it.


async def iter_accepted_updates(
    router: Router, after_update_number: int, last_update_number: int
) -> AsyncIterator[AcceptedUpdate]:
    while after_update_number < last_update_number:
        request = ListUpdates(
            after_update_number, min(MAX_BATCH_BLOBS, last_update_number - after_update_number)
        )
        updates = await router.call_leader(request, CALL_TIMEOUT_SECONDS)
        if not updates:
            return
        for update in updates:
            yield update
        after_update_number = updates[-1].update_number


async def count_blob_copies(router: Router, topology: Topology) -> list[BlobCopies]:
    """Cover the newest model, its log and the updates that it lacks. A silent store has no copies."""
    before = await router.call_leader(GetLedgerSummary(), CALL_TIMEOUT_SECONDS)
    if before.model is None:
        return []
    blobs: list[tuple[BlobLocation, int]] = [(location, 0) for location in before.model.blob_locations]
    async for update in iter_accepted_updates(
        router, before.model.log_start_number, before.accepted_update_count
    ):
        if not update.is_lost:
            blobs.append((update.location, update.update_number))
    retiring_stores = [store for store in topology.retiring_stores if store in topology.retiring_processes]
    assignments = [topology.get_blob_stores(location.name, location.receipt_stores) for location, _ in blobs]
    keys_by_store: dict[str, list[BlobKey]] = {}
    for (location, _), stores in zip(blobs, assignments, strict=True):
        for store in stores + retiring_stores:
            keys_by_store.setdefault(store, []).append(location.key)
    found = await asyncio.gather(
        *(_find_reachable_blobs(router, store, keys) for store, keys in keys_by_store.items())
    )
    found_keys = dict(zip(keys_by_store, map(frozenset, found), strict=True))

    # The stores may have deleted whatever a version published meanwhile has made obsolete.
    # That version may still list older blobs, such as the round state. Its new blobs have a quorum.
    model = await router.call_leader(GetModelVersion(), CALL_TIMEOUT_SECONDS) or before.model
    copies = []
    for (location, update_number), stores in zip(blobs, assignments, strict=True):
        if update_number > model.log_start_number or location.key in model.blob_keys:
            key = location.key
            receipt_stores = [store for store in stores if key in found_keys[store]]
            is_retiring = any(key in found_keys[store] for store in retiring_stores)
            has_quorum = topology.is_blob_quorum(receipt_stores)
            copies.append(BlobCopies(key, len(receipt_stores), len(stores), has_quorum, is_retiring))
    return copies


async def count_version_copies(router: Router, topology: Topology) -> list[VersionCopies]:
    """Cover the weights of the retained versions, oldest first. A silent store has no copies."""
    request = ListModelVersions(0, is_retained=True)
    models = await router.call_leader(request, CALL_TIMEOUT_SECONDS)
    locations = await _list_version_locations(router, models)
    keys = list({location.key: None for part in locations.values() for location in part})
    stores_by_key, _ = await locate_blobs(router, topology.get_process_names(ProcessRole.STORE), keys)

    def is_moving(location: BlobLocation) -> bool:
        return not stores_by_key[location.key].issuperset(topology.get_retaining_stores(location))

    # The stores may have deleted the versions that were evicted meanwhile.
    versions = {model.version for model in await router.call_leader(request, CALL_TIMEOUT_SECONDS)}
    return [
        VersionCopies(
            model,
            min(len(stores_by_key[location.key]) for location in locations[model.version]),
            not model.is_logged and any(map(is_moving, model.weight_locations)),
        )
        for model in models
        if model.version in versions or model is models[-1]
    ]


async def _list_version_locations(
    router: Router, models: list[ModelVersion]
) -> dict[int, list[BlobLocation]]:
    """Return the blobs that an export of each version reads. The last of `models` is the newest."""
    locations = {model.version: model.weight_locations for model in models}
    for segment in models[-1].log if models else ():
        start = segment.checkpoint.last_update_number
        updates = [update.location async for update in iter_accepted_updates(router, start, segment.cuts[-1])]
        for version, cut in zip(segment.versions[1:], segment.cuts, strict=True):
            locations[version] = segment.checkpoint.blob_locations + updates[: cut - start]
    return locations


async def _find_reachable_blobs(router: Router, store: str, keys: list[BlobKey]) -> list[BlobKey]:
    try:
        return await find_blobs(router, store, keys)
    except RetryableError:
        return []
