"""Forwards renewals from a follower to the leader, in batches.

Clients turn to the followers whenever the leader is slow. With one call per renewal, that doubled the
leader's load and saturated the followers (journal/scale-reconnection.md).
"""

import asyncio

from bodega.ledger.settings import LedgerSettings
from bodega.protocol.errors import BodegaError, decode_error, encode_error
from bodega.protocol.ledger_messages import RelayRenewals, RenewSession
from bodega.transport.router import Router


class RenewalRelay:
    def __init__(self, router: Router, settings: LedgerSettings) -> None:
        self._router = router
        self._settings = settings
        # Member number, request and reply. The server's limits on unanswered calls bound it.
        self._batch: list[tuple[int, RenewSession, asyncio.Future[BodegaError | None]]] = []

    async def relay_renewal(self, member_number: int, request: RenewSession) -> None:
        """Return once the leader has committed the renewal, or raise its refusal."""
        if not self._batch:
            self._router.start_background_task(self._send_batch())
        reply: asyncio.Future[BodegaError | None] = asyncio.get_running_loop().create_future()
        self._batch.append((member_number, request, reply))
        if error := await reply:
            raise error

    async def _send_batch(self) -> None:
        await asyncio.sleep(self._settings.relay_interval_seconds)
        batch, self._batch = self._batch, []
        request = RelayRenewals([(member_number, renewal) for member_number, renewal, _ in batch])
        try:
            errors = await self._router.call_leader(request, self._settings.relay_timeout_seconds)
        except BodegaError as error:
            errors = [encode_error(error)] * len(batch)
        for (_, _, reply), body in zip(batch, errors, strict=True):
            if not reply.done():
                reply.set_result(None if body is None else decode_error(body))
