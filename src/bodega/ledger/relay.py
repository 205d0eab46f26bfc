"""Forwards renewals and updates from a follower to the leader, in batches.

Clients turn to the followers whenever the leader is slow. With one call per renewal, that doubled the
leader's load and saturated the followers (journal/scale-reconnection.md). Most of an update's cost is its
connection and its receipts, which a follower can take over (journal/ledger-throughput.md).
"""

import asyncio
import dataclasses

from bodega.ledger.settings import LedgerSettings
from bodega.protocol.errors import (
    BodegaError,
    ErrorBody,
    OutcomeUnknownError,
    RequestRefusedError,
    decode_error,
    encode_error,
)
from bodega.protocol.ledger_messages import ReceiptSummary, RelayRenewals, RelayUpdates, RenewSession, Verdict
from bodega.transport.router import Router

_MAX_CALLS_IN_FLIGHT = 2  # So a slow leader gets larger batches instead of more.
_MAX_BATCH_UPDATES = 128
_MAX_BATCH_BYTES = 2**20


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


@dataclasses.dataclass
class _UpdateBatch:
    request: RelayUpdates
    replies: list[asyncio.Future[tuple[Verdict | None, ErrorBody | None]]]
    byte_count: int = 0


class UpdateRelay:
    def __init__(self, router: Router, settings: LedgerSettings) -> None:
        self._router = router
        self._settings = settings
        self._batch: _UpdateBatch | None = None  # The one that takes further updates.
        self._unanswered_count = 0

    async def relay_update(
        self, command: bytes, receipts: ReceiptSummary, topology_version: int
    ) -> Verdict | None:
        """Return the verdict about an encoded AcceptCommand, or raise the leader's error."""
        if self._unanswered_count >= self._settings.max_relayed_update_count:
            raise RequestRefusedError(f"{self._unanswered_count} relayed updates are waiting for the leader")
        batch = self._batch
        if (
            batch is None
            or batch.request.topology_version != topology_version
            or len(batch.replies) >= _MAX_BATCH_UPDATES
            or batch.byte_count >= _MAX_BATCH_BYTES
        ):
            self._batch = batch = _UpdateBatch(RelayUpdates(topology_version, []), [])
            self._router.start_background_task(self._send_batch(batch))
        batch.request.updates.append((command, receipts))
        batch.byte_count += len(command)
        batch.replies.append(asyncio.get_running_loop().create_future())
        self._unanswered_count += 1
        verdict, error = await batch.replies[-1]
        if error:
            raise decode_error(error)
        return verdict

    async def _send_batch(self, batch: _UpdateBatch) -> None:
        await asyncio.sleep(self._settings.relay_interval_seconds)
        if self._batch is batch:
            self._batch = None
        try:
            results = await self._router.call_leader(batch.request, self._settings.relay_timeout_seconds)
        except BodegaError as error:  # It is not about any one update, and the client can ask the leader.
            body = encode_error(OutcomeUnknownError(f"cannot relay the update: {error}"))
            results = [(None, body)] * len(batch.replies)
        self._unanswered_count -= len(batch.replies)
        for reply, result in zip(batch.replies, results, strict=True):
            if not reply.done():
                reply.set_result(result)
