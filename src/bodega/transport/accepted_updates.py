"""How stores and aggregators call the ledger, and read its list of accepted updates."""

from bodega.protocol.errors import InvariantError
from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.ledger_messages import AcceptedUpdate, ListUpdates
from bodega.protocol.request import GroupRequest, ResponseT
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import Router

LIST_PAGE_UPDATES = 4096


async def call_ledger(
    router: Router, request: GroupRequest[ResponseT], timeout_seconds: float | None = None
) -> ResponseT:
    """Ask the other replicas early, because the loss of a zone can silence the leader and the next one."""
    return await router.call_leader(request, timeout_seconds, CHECK_INTERVAL_SECONDS)


async def list_updates(
    router: Router,
    after_update_number: int,
    max_count: int,
    wait_seconds: float = 0.0,
    mark: HistoryMark = START_MARK,
) -> list[AcceptedUpdate]:
    """Return up to `max_count` consecutive updates, waiting up to `wait_seconds` for the first."""
    updates: list[AcceptedUpdate] = []
    while (page_size := min(LIST_PAGE_UPDATES, max_count - len(updates))) > 0:
        last_number = after_update_number + len(updates)
        page = await call_ledger(
            router, ListUpdates(last_number, page_size, 0.0 if updates else wait_seconds, mark=mark)
        )
        for expected_number, update in enumerate(page, last_number + 1):
            if update.update_number != expected_number:
                raise InvariantError(f"the ledger listed {update.update_number=}, expected {expected_number}")
        updates += page
        if len(page) < page_size:
            break
    return updates
