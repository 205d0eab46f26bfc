"""Asks the ledger for verdicts. In a large cluster it asks a follower, which relays updates in batches.

That takes the connections and the receipt checks off the leader's core (journal/ledger-throughput.md).
"""

import asyncio
import math

import msgspec

from bodega.protocol.errors import RetryableError
from bodega.protocol.ledger_messages import AcceptUpdate, Verdict
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.blobs import RECEIPT_TIMEOUT_SECONDS
from bodega.transport.router import Router

# A cluster with fewer ledger replicas is too small to saturate the leader, and relaying adds latency.
_MIN_REPLICA_COUNT = 5
_RELAY_TIMEOUT_SECONDS = 2.5
_DIRECT_SECONDS = 3.0  # After a relay has failed, updates go to the leader for this long.


class AcceptanceCaller:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._relay_index: int | None = None
        self._relay_start_time = -math.inf

    def choose_relay(self) -> str | None:
        """Return the replica that gets the next update, or None for the leader."""
        replicas = self._router.topology.replicas[LEDGER_GROUP]
        if len(replicas) < _MIN_REPLICA_COUNT or asyncio.get_running_loop().time() < self._relay_start_time:
            return None
        followers = replicas[1:]  # The first is the preferred leader.
        if self._relay_index is None:
            self._relay_index = self._router.runtime.random.randrange(len(followers))
        return followers[self._relay_index % len(followers)]

    async def request_verdict(self, request: AcceptUpdate) -> Verdict:
        """Raise OutcomeUnknownError if the ledger does not answer while the receipts are recent."""
        if relay := self.choose_relay():
            try:
                relayed_request = msgspec.structs.replace(request, may_relay=True)
                return await self._router.call_process(relay, relayed_request, _RELAY_TIMEOUT_SECONDS)
            except RetryableError:
                self._relay_index = None
                self._relay_start_time = asyncio.get_running_loop().time() + _DIRECT_SECONDS
        return await self._router.call_leader(request, RECEIPT_TIMEOUT_SECONDS)
