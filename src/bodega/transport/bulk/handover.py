"""Passes the socket of a member's bulk connection from a gateway to the store on the same node.

The gateway then has no work for that connection. The descriptor travels as SCM_RIGHTS over an abstract Unix
socket. Its name is the random process id in the store's tickets, so it needs no configuration.
"""

import contextlib
import os
import socket
import struct
from collections.abc import Awaitable, Callable

from bodega.protocol.stores.bulk_messages import TICKET_ID_BYTES, TICKET_PREFIX_BYTES, TICKET_PROCESS_ID_BYTES
from bodega.transport.listener import SocketListener

_PEER_CREDENTIALS = struct.Struct("iII")  # struct ucred: pid, uid and gid.


def hand_over_socket(tcp_socket: socket.socket, ticket_id: bytes) -> bool:
    """Return False if the store is in another network namespace, or runs as another user."""
    process_id = ticket_id[TICKET_PREFIX_BYTES : TICKET_PREFIX_BYTES + TICKET_PROCESS_ID_BYTES]
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as unix_socket:
        unix_socket.setblocking(False)
        unix_socket.connect(_format_address(process_id))
        credentials = unix_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
        if _PEER_CREDENTIALS.unpack(credentials)[1] == os.geteuid():  # Any user can bind an abstract name.
            socket.send_fds(unix_socket, [ticket_id], [tcp_socket.fileno()])
            return True
    return False


class HandoverListener(SocketListener):
    """Any local process may pass a socket: like a TCP connection, it is useless without a ticket's key."""

    def __init__(
        self, process_id: bytes, accept_socket: Callable[[socket.socket, bytes], Awaitable[None]]
    ) -> None:
        """`accept_socket` takes over each socket, and gets the ticket id that the gateway read from it."""

        async def receive_socket(unix_socket: socket.socket, _first_byte: bytes) -> None:
            with unix_socket:
                ticket_id, descriptors, _, _ = socket.recv_fds(unix_socket, TICKET_ID_BYTES, 1)
            if descriptors:
                tcp_socket = socket.socket(fileno=descriptors[0])
                tcp_socket.setblocking(False)
                await accept_socket(tcp_socket, ticket_id)

        super().__init__(receive_socket)
        self.sockets.append(listening_socket := socket.socket(socket.AF_UNIX))
        listening_socket.setblocking(False)
        listening_socket.bind(_format_address(process_id))
        listening_socket.listen(socket.SOMAXCONN)
        self._start_accepting(listening_socket)


def _format_address(process_id: bytes) -> str:
    return f"\0bodega-bulk-{process_id.hex()}"
