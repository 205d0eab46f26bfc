"""Forwards renewals and updates from a follower to the leader, in batches.

Clients turn to the followers whenever the leader is slow. With one call per renewal, that doubled the
leader's load and saturated the followers (journal/scale-reconnection.md). Most of an update's cost is its
connection and its receipts, which a follower can take over (journal/ledger-throughput.md).
"""

import asyncio

from bodega.ledger.settings import LedgerSettings
from bodega.protocol.errors import (
    BodegaError,
    ErrorBody,
    decode_error,
    encode_error,
)
from bodega.protocol.ledger_messages import RelayRenewals, RenewSession
from bodega.transport.router import Router

_MAX_CALLS_IN_FLIGHT = 2  # So a slow leader gets larger batches instead of more.


class RenewalRelay:
    def __init__(self, router: Router, settings: LedgerSettings) -> None:
        self._router = router
        self._settings = settings
        # By member number and session id. A later renewal of a session replaces a waiting one.
        self._batch: dict[tuple[int, int], tuple[RenewSession, asyncio.Future[ErrorBody | None]]] = {}
        self._call_slots = asyncio.Semaphore(_MAX_CALLS_IN_FLIGHT)

    async def relay_renewal(self, member_number: int, request: RenewSession) -> None:
        """Return once the leader has committed the renewal, or raise its refusal."""
        if not self._batch:
            self._router.start_background_task(self._send_batch())
        key = (member_number, request.session_id)
        reply = self._batch[key][1] if key in self._batch else asyncio.get_running_loop().create_future()
        self._batch[key] = (request, reply)
        if error := await asyncio.shield(reply):
            raise decode_error(error)

    async def _send_batch(self) -> None:
        await asyncio.sleep(self._settings.relay_interval_seconds)
        async with self._call_slots:
            batch, self._batch = self._batch, {}
            request = RelayRenewals([(number, renewal) for (number, _), (renewal, _) in batch.items()])
            try:
                errors = await self._router.call_leader(request, self._settings.relay_timeout_seconds)
            except BodegaError as error:
                errors = [encode_error(error)] * len(batch)
        for (_, reply), body in zip(batch.values(), errors, strict=True):
            reply.set_result(body)
