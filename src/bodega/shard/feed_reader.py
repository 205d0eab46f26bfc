"""Reads a shard's events from the ledger's leader, through another process if it cannot reach that leader.

A shard's leader does not resign over a stale feed. It cannot tell a partition from an outage of the ledger,
in which elections would only stall claims. Instead it asks the replicas of the ledger and of its own shard
to relay, which covers every replica that could have succeeded it.
"""

import asyncio
import logging

import msgspec

from bodega.protocol.errors import OutcomeUnknownError, RetryableError
from bodega.protocol.ledger_messages import EventBatch, ReadEvents
from bodega.protocol.topology import LEDGER_GROUP, format_shard_group
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_HEDGE_DELAY_SECONDS = 0.25  # Shards are few, so they can look for a new leader sooner than clients do.
_TIMEOUT_SECONDS = 3.0  # After the request's own wait. It outlasts an election of the ledger.


class FeedReader:
    def __init__(self, router: Router) -> None:
        self._router = router
        # None is needed while the leader answers. After a timeout all are tried, and the first is kept.
        self._relay_names: list[str] = []

    async def read_events(self, request: ReadEvents) -> EventBatch:
        """Raise a RetryableError if no route answers in time."""
        try:
            if self._relay_names:
                return await self._race_routes(request)
            return await call_ledger(self._router, request)
        except RetryableError as error:
            if not self._relay_names:
                logger.warning("the ledger feed of shard %d is stale: %s", request.shard, error)
            replicas = self._router.topology.replicas
            names = (*replicas[LEDGER_GROUP], *replicas[format_shard_group(request.shard)])
            self._relay_names = list(dict.fromkeys(names))
            raise

    async def _race_routes(self, request: ReadEvents) -> EventBatch:
        relayed_request = msgspec.structs.replace(request, may_relay=True)
        direct_call = asyncio.ensure_future(call_ledger(self._router, request))
        routes: dict[asyncio.Future[EventBatch], list[str]] = {direct_call: []}
        try:
            for name in self._relay_names:
                if name in self._router.topology.processes:
                    routes[self._router.start_call(name, relayed_request, _TIMEOUT_SECONDS)] = [name]
            while direct_call in routes:
                await asyncio.wait(routes, return_when=asyncio.FIRST_COMPLETED)
                for call in [call for call in routes if call.done()]:
                    relay_names = routes.pop(call)
                    if not isinstance(call.exception(), RetryableError):
                        self._relay_names = relay_names
                        return call.result()
            raise OutcomeUnknownError(f"neither the ledger's leader nor any of {self._relay_names} answered")
        finally:
            cancel_futures(routes)


async def call_ledger(router: Router, request: ReadEvents) -> EventBatch:
    """Ask the ledger's leader itself. This is also what a relay does."""
    request = msgspec.structs.replace(request, may_relay=False)
    return await router.call_leader(request, request.wait_seconds + _TIMEOUT_SECONDS, _HEDGE_DELAY_SECONDS)
