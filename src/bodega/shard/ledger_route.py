"""Carries a registry process's polls to the ledger: directly, or through another voter of its shards."""

import asyncio
from collections.abc import Iterable

from msgspec.structs import replace

from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import FeedReply, ReadEvents
from bodega.protocol.timeouts import PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP, format_shard_group
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router

_HEDGE_DELAY_SECONDS = 0.25  # Registries are few, so they can look for a new leader sooner than members do.


async def call_ledger(router: Router, request: ReadEvents) -> FeedReply:
    return await router.call_leader(
        request, request.wait_seconds + PROBE_TIMEOUT_SECONDS, _HEDGE_DELAY_SECONDS
    )


class LedgerRoute:
    """After a failure, each poll also goes through a relay, until a direct one is answered first."""

    def __init__(self, router: Router, process_name: str) -> None:
        self._router = router
        self._process_name = process_name
        self._failure_count = 0  # Since the last direct reply. It selects the relay.

    async def read_events(self, request: ReadEvents, shards: Iterable[int]) -> FeedReply:
        try:
            if self._failure_count and (relays := self._list_relays(shards)):
                return await self._race_relay(request, relays[self._failure_count % len(relays)])
            reply = await call_ledger(self._router, request)
        except BodegaError:
            self._failure_count += 1
            raise
        self._failure_count = 0
        return reply

    def _list_relays(self, shards: Iterable[int]) -> list[str]:
        """The direct call already tries the ledger's own hosts."""
        topology = self._router.topology
        voters = {name for shard in shards for name in topology.replicas[format_shard_group(shard)]}
        names = sorted(voters - {self._process_name, *topology.get_group_hosts(LEDGER_GROUP)})
        return [name for name in names if not self._router.health.has_failed(name)] or names

    async def _race_relay(self, request: ReadEvents, relay: str) -> FeedReply:
        router, request = self._router, replace(request, may_relay=True)
        direct_call = router.start_background_task(call_ledger(router, request))
        relayed_call = router.start_call(relay, request, PROBE_TIMEOUT_SECONDS)
        try:
            await asyncio.wait([direct_call, relayed_call], return_when=asyncio.FIRST_COMPLETED)
            if _has_succeeded(relayed_call) and not _has_succeeded(direct_call):
                return relayed_call.result()
            reply = await direct_call
        finally:
            cancel_futures([direct_call, relayed_call])
        self._failure_count = 0
        return reply


def _has_succeeded(call: asyncio.Future[FeedReply]) -> bool:
    return call.done() and call.exception() is None
