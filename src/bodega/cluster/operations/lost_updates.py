"""Finds accepted updates that no store has, and lets aggregation pass them. See docs/operator-guide.md."""

from typing import NamedTuple

from bodega.node.blob_copies import iter_accepted_updates
from bodega.node.status_poll import StatusPoll
from bodega.protocol.ledger_messages import AcceptedUpdate, DiscardUpdate, GetLedgerSummary, GetModelVersion
from bodega.protocol.topology import ProcessRole
from bodega.transport.blobs import locate_blobs
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router


class LostUpdates(NamedTuple):
    updates: list[AcceptedUpdate]  # Not aggregated, not discarded, and on no store that answered.
    silent_stores: list[str]  # Or unable to read a file. Except those that the operator is removing.


async def find_lost_updates(router: Router) -> LostUpdates:
    await router.refresh_topology()
    summary = await router.call_leader(GetLedgerSummary(), CALL_TIMEOUT_SECONDS)
    aggregated_number = summary.model.last_update_number if summary.model else 0
    updates = {
        update.blob_key: update
        async for update in iter_accepted_updates(router, aggregated_number, summary.accepted_update_count)
        if not update.is_lost
    }
    stores = router.topology.get_process_names(ProcessRole.STORE)
    poll = StatusPoll()  # First, because a file that becomes readable is then in the index.
    await poll.ask_processes(router, stores, CALL_TIMEOUT_SECONDS)
    stores_by_key, silent_stores = await locate_blobs(router, stores, list(updates))
    failing_stores = [
        name for name, status in poll.statuses.items() if status.metrics["unreadable_file_count"]
    ]
    silent_stores = sorted({*silent_stores, *failing_stores, *poll.errors})
    # The stores delete what has been aggregated meanwhile.
    if model := await router.call_leader(GetModelVersion(), CALL_TIMEOUT_SECONDS):
        aggregated_number = model.last_update_number
    lost_updates = [
        update
        for key, update in updates.items()
        if update.update_number > aggregated_number and not stores_by_key[key]
    ]
    return LostUpdates(
        lost_updates, [store for store in silent_stores if store not in router.topology.retiring_processes]
    )


async def discard_updates(router: Router, updates: list[AcceptedUpdate]) -> None:
    for update in updates:
        await router.call_leader(DiscardUpdate(update.update_number), CALL_TIMEOUT_SECONDS)
