"""The tickets that a store has issued and that are not used yet."""

import asyncio
import collections
from collections.abc import Callable
from typing import NamedTuple

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS
from bodega.protocol.stores.bulk_messages import (
    TICKET_ID_BYTES,
    TICKET_KEY_BYTES,
    BulkTicket,
    compute_ticket_prefix,
)

MAX_TICKETS_PER_PEER = 1024


class IssuedTicket(NamedTuple):
    peer: Peer
    key: bytes
    expiry_unix_time: int  # Of the connection that it opens.
    removal_timer: asyncio.TimerHandle


class TicketTable:
    """A ticket is valid once and only in this process, so a recorded connection cannot be replayed."""

    def __init__(self, generate_secret: Callable[[int], bytes], process_id: bytes = b"") -> None:
        """`process_id` follows the prefix in each ticket's id; see handover.py."""
        self.process_id = process_id
        self._generate_secret = generate_secret
        self._tickets: dict[bytes, IssuedTicket] = {}
        self._ticket_counts: collections.Counter[Peer] = collections.Counter()

    def issue_ticket(self, store: str, peer: Peer, expiry_unix_time: int) -> BulkTicket:
        if self._ticket_counts[peer] >= MAX_TICKETS_PER_PEER:
            message = f"{peer.name} has {MAX_TICKETS_PER_PEER} unused tickets of {store}"
            raise RequestRefusedError(message, retry_after_seconds=1.0)
        prefix = compute_ticket_prefix(store) + self.process_id
        suffix = self._generate_secret(TICKET_ID_BYTES - len(prefix))
        ticket = BulkTicket(prefix + suffix, self._generate_secret(TICKET_KEY_BYTES))
        loop = asyncio.get_running_loop()
        timer = loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, self.redeem_ticket, ticket.ticket_id)
        self._tickets[ticket.ticket_id] = IssuedTicket(peer, ticket.key, expiry_unix_time, timer)
        self._ticket_counts[peer] += 1
        return ticket

    def redeem_ticket(self, ticket_id: bytes) -> IssuedTicket | None:
        """Return None for a ticket that is unknown, used or expired."""
        if (ticket := self._tickets.pop(ticket_id, None)) is not None:
            ticket.removal_timer.cancel()
            self._ticket_counts[ticket.peer] -= 1
        return ticket
