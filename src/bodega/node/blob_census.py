"""Asks the stores which of the blobs that the ledger still needs they hold."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator
from typing import NamedTuple

from bodega.protocol.errors import RetryableError
from bodega.protocol.ledger_messages import AcceptedUpdate, GetLedgerSummary, GetModelVersion, ListUpdates
from bodega.protocol.store_messages import MAX_BATCH_BLOBS, BlobKey, FindBlobs
from bodega.protocol.topology import Topology
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router


class BlobCopies(NamedTuple):
    key: BlobKey
    copy_count: int  # On the stores that should hold it.
    store_count: int
    is_on_retiring_store: bool

    @property
    def has_majority(self) -> bool:
        return self.copy_count > self.store_count // 2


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
    """Cover the newest model and each accepted update that it lacks. A silent store has no copies."""
    before = await router.call_leader(GetLedgerSummary(), CALL_TIMEOUT_SECONDS)
    if before.model is None:
        return []
    model_keys = before.model.blob_keys
    update_keys = {
        update.update_number: update.blob_key
        async for update in iter_accepted_updates(
            router, before.model.last_update_number, before.accepted_update_count
        )
    }
    retiring_stores = [store for store in topology.retiring_stores if store in topology.retiring_processes]
    keys_by_store: dict[str, list[BlobKey]] = {}
    for key in (*model_keys, *update_keys.values()):
        for store in topology.get_blob_stores(key[0]) + retiring_stores:
            keys_by_store.setdefault(store, []).append(key)
    found = await asyncio.gather(*(_find_blobs(router, store, keys) for store, keys in keys_by_store.items()))
    copy_counts: Counter[BlobKey] = Counter()
    retiring_keys: set[BlobKey] = set()
    for store, keys in zip(keys_by_store, found, strict=True):
        (retiring_keys if store in retiring_stores else copy_counts).update(keys)

    # The stores may have deleted whatever a version published meanwhile has made obsolete.
    model = await router.call_leader(GetModelVersion(), CALL_TIMEOUT_SECONDS) or before.model
    needed_keys = [key for number, key in update_keys.items() if number > model.last_update_number]
    if model == before.model:
        needed_keys += model_keys
    store_count = len(topology.get_blob_stores(before.model.blob_key[0]))
    return [BlobCopies(key, copy_counts[key], store_count, key in retiring_keys) for key in needed_keys]


async def _find_blobs(router: Router, store: str, keys: list[BlobKey]) -> list[BlobKey]:
    found_keys = []
    for start in range(0, len(keys), MAX_BATCH_BLOBS):
        batch = keys[start : start + MAX_BATCH_BLOBS]
        try:
            is_held = await router.call_process(store, FindBlobs(batch))
        except RetryableError:
            break
        found_keys += [key for key, is_key_held in zip(batch, is_held, strict=True) if is_key_held]
    return found_keys
