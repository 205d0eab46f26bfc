"""Refuses an operator's change that arrives after a later one, as a retransmission can."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import ConflictError
from bodega.protocol.ledger_messages import OrderedChange
from bodega.raft.interface import Leadership

_MAX_RESPONSE_COUNT = 256


class ChangeOrder:
    """Lives for one term. It knows no earlier change, so `seen_index` must be from this term."""

    def __init__(self, leadership: Leadership, live: LiveState, first_index: int) -> None:
        """`first_index` is that of a command of this term. Callers see only the indexes of commands."""
        self._leadership = leadership
        self._live = live
        self._first_index = first_index
        self._last_indexes: dict[str, int] = {}  # By subject, the applied index after its last change.
        self._responses: dict[bytes, Any] = {}  # By encoded request, so that a repeat is no conflict.
        self._lock = asyncio.Lock()

    async def apply_change(
        self, request: OrderedChange[Any], call_handler: Callable[[], Awaitable[Any]]
    ) -> Any:
        if not getattr(request, "changes", True):  # It only reads the values.
            return await call_handler()
        async with self._lock:
            await self._leadership.confirm_leadership()  # `call_handler` might otherwise use a later term.
            if (key := msgspec.msgpack.encode(request)) in self._responses:
                return self._responses[key]
            last_index = self._last_indexes.get(request.subject, self._first_index)
            if request.seen_index is not None and request.seen_index < last_index:
                raise ConflictError(f"{request.subject} may have changed since {request.seen_index=}")
            try:
                response = await call_handler()
            finally:
                self._last_indexes[request.subject] = self._live.applied_index
            if request.seen_index is not None:
                self._responses[key] = response
                if len(self._responses) > _MAX_RESPONSE_COUNT:
                    del self._responses[next(iter(self._responses))]
            return response
