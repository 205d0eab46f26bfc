"""Opens, accepts and relays the bulk connections of one process."""

import asyncio
import functools
import socket
import sys
from collections.abc import Awaitable, Callable
from typing import cast

from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import IDLE_TIMEOUT_SECONDS
from bodega.protocol.stores.bulk_messages import BULK_MAGIC, TICKET_ID_BYTES, BulkTarget, BulkTicket
from bodega.runtime.network import ProtocolFactory
from bodega.transport.bulk.connection import BulkTransport, ThreadBuffers
from bodega.transport.bulk.handover import HandoverListener, hand_over_socket
from bodega.transport.bulk.records import KEY_SHARE_BYTES, KeyExchange
from bodega.transport.bulk.relay import Relay
from bodega.transport.bulk.tickets import TicketTable
from bodega.transport.framing import FramedConnection
from bodega.transport.listener import close_on_error


class BulkEndpoint:
    def __init__(
        self,
        tickets: TicketTable,
        connect_to_issuer: Callable[[bytes], Awaitable[socket.socket]],
        has_local_issuer: Callable[[bytes], bool],
        create_byte_recorder: Callable[[bytes], Callable[[bool, int], None]],
    ) -> None:
        """`connect_to_issuer` takes the id of another process's ticket, and raises OSError to refuse it.

        `has_local_issuer` tells whether this process is a gateway, and the ticket's store is on its node.
        `create_byte_recorder` returns the `record_bytes` of `Relay.add_connection` for a ticket's id.
        """
        self.relay: Relay | None = None
        self.handover_count = 0
        self._handover_listener: HandoverListener | None = None
        self._tickets = tickets
        self._connect_to_issuer = connect_to_issuer
        self._has_local_issuer = has_local_issuer
        self._create_byte_recorder = create_byte_recorder
        self._buffers = ThreadBuffers()

    async def open_connection(
        self, tcp_socket: socket.socket, target: BulkTarget, protocol_factory: ProtocolFactory
    ) -> None:
        protocol, exchange = cast(FramedConnection, protocol_factory()), KeyExchange(is_store=False)
        with close_on_error(tcp_socket):
            _configure_socket(tcp_socket)
            tcp_socket.sendall(BULK_MAGIC + target.ticket.ticket_id + exchange.key_share)
            store_share = await _receive_bytes(tcp_socket, KEY_SHARE_BYTES)
            key = exchange.derive_connection_key(target.ticket, store_share)
        extra_info: dict[str, object] = {"bulk_peer": Peer(Role.NODE, target.node)}
        transport = BulkTransport(tcp_socket, protocol, key, extra_info, self._buffers, is_store=False)
        await transport.perform_handshake()

    async def accept_connection(self, tcp_socket: socket.socket, protocol_factory: ProtocolFactory) -> None:
        with close_on_error(tcp_socket):
            _configure_socket(tcp_socket)
            if await _receive_bytes(tcp_socket, len(BULK_MAGIC)) != BULK_MAGIC:
                raise ConnectionError(f"the connection does not start with {BULK_MAGIC!r}")
            ticket_id = await _receive_bytes(tcp_socket, TICKET_ID_BYTES)
        await self._accept_ticket(protocol_factory, tcp_socket, ticket_id)

    def listen_for_handovers(self, protocol_factory: ProtocolFactory) -> None:
        """A process has one socket for handovers, however many addresses it listens on."""
        self._handover_listener = self._handover_listener or HandoverListener(
            self._tickets.process_id, functools.partial(self._accept_ticket, protocol_factory)
        )

    def close_handover_listener(self) -> None:
        listener, self._handover_listener = self._handover_listener, None
        if listener is not None:
            listener.close()

    async def _accept_ticket(
        self, protocol_factory: ProtocolFactory, tcp_socket: socket.socket, ticket_id: bytes
    ) -> None:
        with close_on_error(tcp_socket):
            if (issued := self._tickets.redeem_ticket(ticket_id)) is None:
                await self._relay_connection(tcp_socket, ticket_id)
                return
            caller_share, exchange = (
                await _receive_bytes(tcp_socket, KEY_SHARE_BYTES),
                KeyExchange(is_store=True),
            )
            key = exchange.derive_connection_key(BulkTicket(ticket_id, issued.key), caller_share)
            tcp_socket.sendall(exchange.key_share)
        protocol = cast(FramedConnection, protocol_factory())
        extra_info = {"bulk_peer": issued.peer, "expiry_unix_time": issued.expiry_unix_time}
        transport = BulkTransport(tcp_socket, protocol, key, extra_info, self._buffers, is_store=True)
        await transport.perform_handshake()

    async def _relay_connection(self, tcp_socket: socket.socket, ticket_id: bytes) -> None:
        # While a member does not read, the relay cannot see that the store has closed.
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * IDLE_TIMEOUT_SECONDS))
        if self._has_local_issuer(ticket_id) and hand_over_socket(tcp_socket, ticket_id):
            self.handover_count += 1
            tcp_socket.close()
            return
        with close_on_error(await self._connect_to_issuer(ticket_id)) as store_socket:
            _configure_socket(store_socket)
            store_socket.sendall(BULK_MAGIC + ticket_id)
            self.relay = self.relay or Relay()
            self.relay.add_connection(tcp_socket, store_socket, self._create_byte_recorder(ticket_id))

    def close_relay(self) -> None:
        relay, self.relay = self.relay, None
        if relay is not None:
            relay.close()


def _configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # A connection within one host has no congestion, and BBR's pacing timers would triple its CPU time.
    if sys.platform == "linux" and tcp_socket.getsockname()[0] == tcp_socket.getpeername()[0]:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


async def _receive_bytes(tcp_socket: socket.socket, byte_count: int) -> bytes:
    data = b""
    while len(data) < byte_count:
        if not (piece := await asyncio.get_running_loop().sock_recv(tcp_socket, byte_count - len(data))):
            raise ConnectionError("the peer closed the bulk connection during the handshake")
        data += piece
    return data
