"""Tickets for bulk connections, which carry blobs to and from a store without TLS (docs/protocol.md)."""

import hashlib
from typing import Annotated

import msgspec

from bodega.protocol.request import MEMBERS, NODES, OPERATORS, Request
from bodega.protocol.topology import ProcessInfo

BULK_MAGIC = b"BDGBULK1"  # A bulk connection starts with this and the ticket's id.
TICKET_ID_BYTES = 32
TICKET_KEY_BYTES = 32
TICKET_PREFIX_BYTES = 16
TICKET_PROCESS_ID_BYTES = 6  # They follow the prefix; see transport/bulk/handover.py.
MAX_UNIX_TIME = 2**53 - 1


class BulkTicket(msgspec.Struct, frozen=True, omit_defaults=True):
    """Opens one connection to the store that issued it, as the peer that asked for it."""

    ticket_id: Annotated[bytes, msgspec.Meta(min_length=TICKET_ID_BYTES, max_length=TICKET_ID_BYTES)]
    key: Annotated[bytes, msgspec.Meta(min_length=TICKET_KEY_BYTES, max_length=TICKET_KEY_BYTES)]
    allows_batches: bool = False  # ReadChunks and ReadRanges, from cluster version 6 on.

    def __repr__(self) -> str:
        return "BulkTicket(...)"


class IssueBulkTicket(Request[BulkTicket]):
    """Every call returns a new ticket."""

    roles = MEMBERS | NODES | OPERATORS
    # When the connection ends. Each server on the way lowers it to the expiry of its caller's certificate.
    expiry_unix_time: Annotated[int, msgspec.Meta(ge=1, le=MAX_UNIX_TIME)] = MAX_UNIX_TIME


class BulkTarget(ProcessInfo, frozen=True, kw_only=True):
    """Where a ticket is presented: at its store, or at a gateway, which relays the connection."""

    ticket: BulkTicket


def compute_ticket_prefix(store: str) -> bytes:
    """Return the start of the id of every ticket of `store`, by which a gateway routes a connection."""
    return hashlib.sha256(store.encode()).digest()[:TICKET_PREFIX_BYTES]
