"""Sends an operator's change so that no late copy of it can override a later one."""

import msgspec

from bodega.protocol.errors import ConflictError
from bodega.protocol.ledger_messages import GetAggregationState, OrderedChange
from bodega.protocol.request import ResponseT
from bodega.transport.router import Router


async def send_change(
    router: Router, request: OrderedChange[ResponseT], timeout_seconds: float | None = None
) -> ResponseT:
    """A conflict shows only an election or a concurrent change, so the request is then sent again."""
    seen_index = None
    while True:
        previous_index = seen_index
        seen_index = (await router.call_leader(GetAggregationState(), timeout_seconds)).mark.log_index
        try:
            return await router.call_leader(
                msgspec.structs.replace(request, seen_index=seen_index), timeout_seconds
            )
        except ConflictError:
            if seen_index == previous_index:  # The conflict has another cause.
                raise
