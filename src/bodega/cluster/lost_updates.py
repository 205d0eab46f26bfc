"""Finds accepted updates that no store has, and lets aggregation pass them. See docs/operator-guide.md."""

import asyncio
from typing import NamedTuple

from bodega.node.blob_copies import find_blobs, iter_accepted_updates
from bodega.protocol.errors import RetryableError
from bodega.protocol.ledger_messages import AcceptedUpdate, DiscardUpdate, GetLedgerSummary, GetModelVersion
from bodega.protocol.topology import ProcessRole
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router


class LostUpdates(NamedTuple):
    updates: list[AcceptedUpdate]  # Not aggregated, not discarded, and on no store that answered.
    silent_stores: list[str]


async def find_lost_updates(router: Router) -> LostUpdates:
    await router.refresh_topology()
    summary = await router.call_leader(GetLedgerSummary(), CALL_TIMEOUT_SECONDS)
    aggregated_number = summary.model.last_update_number if summary.model else 0
    updates = {
        update.blob_key: update
        async for update in iter_accepted_updates(router, aggregated_number, summary.accepted_update_count)
        if not update.is_lost
    }
    keys = list(updates)
    silent_stores = []

    async def ask_store(store: str) -> None:
        try:
            for key in await find_blobs(router, store, keys):
                updates.pop(key, None)
        except RetryableError:
            silent_stores.append(store)

    await asyncio.gather(*map(ask_store, router.topology.get_process_names(ProcessRole.STORE)))
    # The stores delete what has been aggregated meanwhile.
    if model := await router.call_leader(GetModelVersion(), CALL_TIMEOUT_SECONDS):
        aggregated_number = model.last_update_number
    lost_updates = [update for update in updates.values() if update.update_number > aggregated_number]
    return LostUpdates(lost_updates, sorted(silent_stores))


async def discard_updates(router: Router, updates: list[AcceptedUpdate]) -> None:
    for update in updates:
        await router.call_leader(DiscardUpdate(update.update_number), CALL_TIMEOUT_SECONDS)
