"""The production network: TCP with mutually authenticated TLS 1.3."""

import asyncio
import contextlib
import functools
import os
import pkgutil
import random
import socket
import ssl
import tempfile
from concurrent.futures import ThreadPoolExecutor

from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.runtime.network import Listener, ProtocolFactory
from bodega.transport.tls_stream import TlsStream

# Names a `module:function` that modifies each new Runtime. `bodega simulate` injects faults and
# records histories through it; child processes inherit it.
RUNTIME_HOOK_VARIABLE = "BODEGA_RUNTIME_HOOK"

_LISTEN_BACKLOG = 4096
# libuv accepts one connection per descriptor and iteration, which on a busy loop is a few per second.
_ACCEPTS_PER_ITERATION = 64
# Without it, TCP's backoff keeps a connection silent for about as long again as a partition lasted.
_UNACKNOWLEDGED_TIMEOUT_MS = 5000
_TCP_CONNECT_TIMEOUT_SECONDS = 5.0
# A node offers this ALPN name, so that its handshakes do not queue behind those of members. It is an
# unauthenticated hint that only affects scheduling.
_NODE_PROTOCOL_NAME = "bodega-node"
_KEY_EXCHANGE_THREAD_COUNT = 2
_HANDSHAKE_THREAD_NICENESS = 5  # A third of the event loop's weight, where they share a core.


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


class TlsNetwork:
    def __init__(self, identity: TlsIdentity, is_node: bool = False) -> None:
        self._client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if is_node:
            self._client_context.set_alpn_protocols([_NODE_PROTOCOL_NAME])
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
        # An unreachable host fails the short first step. A busy one gets longer for the handshake.
        async with asyncio.timeout(_TCP_CONNECT_TIMEOUT_SECONDS):
            tcp_transport, stream = await asyncio.get_running_loop().create_connection(
                lambda: TlsStream(self._client_context, process.node), host, port
            )
        try:
            with contextlib.ExitStack() as cleanup:
                cleanup.callback(stream.abort)
                if not stream.is_closing():
                    tcp_transport.get_extra_info("socket").setsockopt(
                        socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS
                    )
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                    await stream.run_handshake()
                stream.attach_protocol(protocol_factory())
                cleanup.pop_all()
        except ssl.SSLCertVerificationError as error:
            raise AccessDeniedError(
                f"the server at {process.address} is not {process.node} of the cluster that issued these "
                f"credentials: {error.verify_message}"
            ) from error

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener:
        host, port = split_address(address)
        acceptor = _Acceptor(protocol_factory)
        create_server = functools.partial(
            asyncio.get_running_loop().create_server,
            lambda: TlsStream(self._server_context, on_connect=acceptor.start_handshake),
            backlog=_LISTEN_BACKLOG,
        )
        try:
            with contextlib.ExitStack() as servers:
                servers.callback(acceptor.close)
                server = servers.enter_context(contextlib.closing(await create_server(host, port)))
                for listening_socket in (_ACCEPTS_PER_ITERATION - 1) * list(server.sockets):
                    servers.callback((await create_server(sock=listening_socket.dup())).close)
                return servers.pop_all()
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error.strerror}") from error

    def get_peer(self, transport: asyncio.BaseTransport) -> Peer:
        certificate = transport.get_extra_info("ssl_object").getpeercert()
        subject = dict(attribute for (attribute,) in certificate["subject"])
        return Peer(
            Role(subject["organizationalUnitName"]), subject["givenName"], int(subject["serialNumber"])
        )


class _Acceptor:
    """Runs the handshakes of members on threads of low priority, in order of arrival."""

    def __init__(self, protocol_factory: ProtocolFactory) -> None:
        self._protocol_factory = protocol_factory
        # The second flight has its own queue, so that it does not wait for later connections.
        self._executors = [
            ThreadPoolExecutor(thread_count, "handshake", os.nice, (_HANDSHAKE_THREAD_NICENESS,))
            for thread_count in (_KEY_EXCHANGE_THREAD_COUNT, 1)
        ]
        self._streams: dict[asyncio.Task[None], TlsStream] = {}
        self._is_closed = False

    def start_handshake(self, stream: TlsStream) -> None:
        if self._is_closed:
            stream.abort()
            return
        task = asyncio.create_task(self._accept_stream(stream))
        self._streams[task] = stream
        task.add_done_callback(self._streams.pop)

    def close(self) -> None:
        self._is_closed = True
        for task, stream in self._streams.items():
            task.cancel()
            stream.abort()
        for executor in self._executors:
            executor.shutdown(wait=False, cancel_futures=True)

    async def _accept_stream(self, stream: TlsStream) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.callback(stream.abort)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                is_node = _NODE_PROTOCOL_NAME.encode() in await stream.peek_handshake_data()
                await stream.run_handshake(() if is_node else self._executors)
            stream.attach_protocol(self._protocol_factory())
            cleanup.pop_all()
