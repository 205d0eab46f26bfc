"""Opens, accepts and relays the bulk connections of one process."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable
from typing import cast

from bodega.protocol.bulk_messages import BULK_MAGIC, TICKET_ID_BYTES, BulkTarget
from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import IDLE_TIMEOUT_SECONDS
from bodega.runtime.network import ProtocolFactory
from bodega.transport.bulk.connection import BulkTransport, ThreadBuffers
from bodega.transport.bulk.relay import Relay
from bodega.transport.bulk.tickets import TicketTable
from bodega.transport.framing import FramedConnection


class BulkEndpoint:
    def __init__(
        self, tickets: TicketTable, connect_to_issuer: Callable[[bytes], Awaitable[socket.socket]]
    ) -> None:
        """`connect_to_issuer` takes the id of another process's ticket, and raises OSError to refuse it."""
        self.relay: Relay | None = None
        self._tickets = tickets
        self._connect_to_issuer = connect_to_issuer
        self._buffers = ThreadBuffers()

    async def open_connection(
        self, tcp_socket: socket.socket, target: BulkTarget, protocol_factory: ProtocolFactory
    ) -> None:
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(tcp_socket).sendall(BULK_MAGIC + target.ticket.ticket_id)
            cleanup.pop_all()
        protocol, peer = cast(FramedConnection, protocol_factory()), Peer(Role.NODE, target.node)
        await BulkTransport(
            tcp_socket, protocol, target.ticket.key, peer, self._buffers, is_store=False
        ).perform_handshake()

    async def accept_connection(self, tcp_socket: socket.socket, protocol_factory: ProtocolFactory) -> None:
        with contextlib.ExitStack() as cleanup:
            ticket_id = await _read_ticket_id(cleanup.enter_context(tcp_socket))
            if (ticket := self._tickets.redeem_ticket(ticket_id)) is None:
                store_socket = cleanup.enter_context(await self._connect_to_issuer(ticket_id))
                store_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                store_socket.sendall(BULK_MAGIC + ticket_id)
                # While a member does not read, the relay cannot see that the store has closed.
                timeout_ms = round(1000 * IDLE_TIMEOUT_SECONDS)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
                self.relay = self.relay or Relay()
                self.relay.add_connection(tcp_socket, store_socket)
            cleanup.pop_all()
        if ticket is not None:
            protocol = cast(FramedConnection, protocol_factory())
            await BulkTransport(
                tcp_socket, protocol, ticket.key, ticket.peer, self._buffers, is_store=True
            ).perform_handshake()

    def close_relay(self) -> None:
        relay, self.relay = self.relay, None
        if relay is not None:
            relay.close()


async def _read_ticket_id(tcp_socket: socket.socket) -> bytes:
    preamble = b""
    while missing_count := len(BULK_MAGIC) + TICKET_ID_BYTES - len(preamble):
        preamble += (data := await asyncio.get_running_loop().sock_recv(tcp_socket, missing_count))
        if not data or not BULK_MAGIC.startswith(preamble[: len(BULK_MAGIC)]):
            raise ConnectionError(f"the connection does not start with {BULK_MAGIC!r} and a ticket id")
    return preamble[len(BULK_MAGIC) :]
