"""RPC servers and routers on loopback TLS, for tests of one service at a time."""

import asyncio
import contextlib
import socket

from bodega.protocol.identity import Peer, Role
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.transport.certificates import create_authority, issue_identity
from bodega.transport.server import RpcServer
from bodega.transport.tls import create_runtime

AUTHORITY = create_authority("test")
MEMBER = Peer(Role.MEMBER, "library", 1)
_MAX_PORT_RESERVATIONS = 64
_PORT_RESERVATIONS = []


def create_peer_runtime(peer, authority=AUTHORITY):
    return create_runtime(issue_identity(authority, peer))


def describe_process(name, role=ProcessRole.REGISTRY):
    """A bound socket that does not listen keeps other programs off the port, and lets the server bind it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _PORT_RESERVATIONS.append(reservation)
    if len(_PORT_RESERVATIONS) > _MAX_PORT_RESERVATIONS:
        _PORT_RESERVATIONS.pop(0).close()
    return ProcessInfo(name, name, role, f"127.0.0.1:{reservation.getsockname()[1]}")


@contextlib.asynccontextmanager
async def serve_handlers(process, handlers, role=Role.NODE):
    server = RpcServer(create_peer_runtime(Peer(role, process.node)).network, handlers)
    task = asyncio.create_task(server.run(process.address))
    await asyncio.wait_for(server.listening.wait(), 30)
    try:
        yield server
    finally:
        task.cancel()
        await asyncio.wait([task])
