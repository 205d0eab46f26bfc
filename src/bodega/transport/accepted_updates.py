"""How stores and aggregators call the ledger, and read its list of accepted updates."""

import asyncio
import contextlib
from typing import Any

import msgspec

from bodega.protocol.errors import InvariantError, RetryableError
from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.ledger_messages import AcceptedUpdate, ListUpdates
from bodega.protocol.process_messages import MIN_PARTITION_SECONDS
from bodega.protocol.relay_messages import AdmissionRequest, RelayableRequest, RelayLedgerRequest
from bodega.protocol.request import GroupRequest, ResponseT, get_response_type
from bodega.runtime.tasks import cancel_futures
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import Router

LIST_PAGE_UPDATES = 4096


async def call_ledger(
    router: Router,
    request: GroupRequest[ResponseT],
    timeout_seconds: float | None = None,
) -> ResponseT:
    """Ask the other replicas early, because the loss of a zone can silence the leader and the next one."""
    direct_call = router.call_leader(request, timeout_seconds, CHECK_INTERVAL_SECONDS)
    if not isinstance(request, RelayableRequest):
        return await direct_call
    calls: list[asyncio.Task[ResponseT]] = [
        asyncio.create_task(direct_call),
        asyncio.create_task(_call_through_follower(router, request)),
    ]
    try:
        await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        return next(call for call in calls if call.done()).result()
    finally:
        cancel_futures(calls)


async def _call_through_follower(router: Router, request: RelayableRequest) -> Any:
    """Wait until a follower reaches a leader that this process does not."""

    def has_failed_replica() -> bool:
        return any(map(router.health.has_failed, router.topology.get_group_hosts(request.group)))

    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        await router.health.changed.wait_until(has_failed_replica)  # A long poll may last for many intervals.
        replicas = router.topology.get_group_hosts(request.group)
        failed_replicas = list(filter(router.health.has_failed, replicas))
        followers = [name for name in replicas if name not in failed_replicas]
        if isinstance(request, AdmissionRequest):
            # A store that only loses packets should go on refusing uploads, since the others are faster.
            silent_peers = router.list_silent_peers(MIN_PARTITION_SECONDS)
            failed_replicas = [name for name in failed_replicas if name in silent_peers]
        if failed_replicas and followers:
            follower = router.runtime.random.choice(followers)
            with contextlib.suppress(RetryableError):
                response = await router.call_process(follower, RelayLedgerRequest(request, failed_replicas))
                return msgspec.msgpack.decode(response, type=get_response_type(type(request)))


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
