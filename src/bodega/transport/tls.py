"""The production network: TCP with mutually authenticated TLS 1.3."""

import asyncio
import contextlib
import errno
import functools
import os
import pkgutil
import random
import socket
import ssl
import tempfile

from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.runtime.network import Listener, ProtocolFactory

# Names a `module:function` that modifies each new Runtime. `bodega simulate` injects faults and
# records histories through it; child processes inherit it.
RUNTIME_HOOK_VARIABLE = "BODEGA_RUNTIME_HOOK"

_LISTEN_BACKLOG = 4096
# libuv accepts one connection per descriptor and iteration, which on a busy loop is a few per second.
_ACCEPTS_PER_ITERATION = 16
# Without it, TCP's backoff keeps a connection silent for about as long again as a partition lasted.
_UNACKNOWLEDGED_TIMEOUT_MS = 5000
_TCP_CONNECT_TIMEOUT_SECONDS = 5.0
_TLS_RECORD_BYTES = 16_384


def create_runtime(identity: TlsIdentity) -> Runtime:
    return create_network_runtime(TlsNetwork(identity))


def create_network_runtime(network: "TlsNetwork") -> Runtime:
    runtime = Runtime(network, Disk(), random.Random())
    if hook_name := os.environ.get(RUNTIME_HOOK_VARIABLE):
        pkgutil.resolve_name(hook_name)(runtime)
    return runtime


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


class _BufferedReceiver(asyncio.BufferedProtocol):
    """Gives TLS a buffer of the right size. For a plain protocol it allocates 256 KiB per record."""

    def __init__(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol
        self._buffer = memoryview(b"")

    def get_buffer(self, sizehint: int) -> memoryview:
        self._buffer = memoryview(bytearray(sizehint + _TLS_RECORD_BYTES))  # The hint omits a begun record.
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        data, self._buffer = self._buffer[:nbytes].tobytes(), memoryview(b"")
        self._protocol.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()


class TlsNetwork:
    def __init__(self, identity: TlsIdentity) -> None:
        self._client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._server_context.num_tickets = 0
        for context in (self._client_context, self._server_context):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.verify_mode = ssl.CERT_REQUIRED
        self.load_identity(identity)

    def load_identity(self, identity: TlsIdentity) -> None:
        """Use `identity` for new connections; open ones are not affected."""
        # The ssl module loads private keys only from a file. This one has mode 0600.
        with tempfile.NamedTemporaryFile("w") as chain_file:
            chain_file.write(f"{identity.certificate}\n{identity.private_key}")
            chain_file.flush()
            try:
                for context in (self._client_context, self._server_context):
                    context.load_verify_locations(cadata=identity.ca_certificate)
                    context.load_cert_chain(chain_file.name)
            except (ssl.SSLError, TypeError, ValueError) as error:
                raise InputError(
                    f"the credentials' certificate or private key is damaged: {error}"
                ) from error

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        host, port = split_address(process.address)
        loop = asyncio.get_running_loop()
        # An unreachable host fails the short first step. A busy one gets longer for the handshake.
        async with asyncio.timeout(_TCP_CONNECT_TIMEOUT_SECONDS):
            tcp_transport, _ = await loop.create_connection(asyncio.Protocol, host, port)
        with contextlib.closing(tcp_transport):
            if tcp_transport.is_closing():
                raise ConnectionResetError(errno.ECONNRESET, os.strerror(errno.ECONNRESET))
            tcp_socket = tcp_transport.get_extra_info("socket").dup()
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS)
        try:
            await loop.create_connection(
                lambda: _BufferedReceiver(protocol_factory()),
                sock=tcp_socket,
                ssl=self._client_context,
                server_hostname=process.node,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            )
        except ssl.SSLCertVerificationError as error:
            raise AccessDeniedError(
                f"the server at {process.address} is not {process.node} of the cluster that issued these "
                f"credentials: {error.verify_message}"
            ) from error

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener:
        host, port = split_address(address)
        create_server = functools.partial(
            asyncio.get_running_loop().create_server,
            lambda: _BufferedReceiver(protocol_factory()),
            ssl=self._server_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            backlog=_LISTEN_BACKLOG,
        )
        try:
            with contextlib.ExitStack() as servers:
                server = servers.enter_context(contextlib.closing(await create_server(host, port)))
                for listening_socket in (_ACCEPTS_PER_ITERATION - 1) * list(server.sockets):
                    servers.callback((await create_server(sock=listening_socket.dup())).close)
                return servers.pop_all()
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error.strerror}") from error

    def get_peer(self, transport: asyncio.BaseTransport) -> Peer:
        subject = dict(attribute for (attribute,) in transport.get_extra_info("peercert")["subject"])
        return Peer(
            Role(subject["organizationalUnitName"]), subject["givenName"], int(subject["serialNumber"])
        )
