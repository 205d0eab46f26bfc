"""The production network: TCP with mutually authenticated TLS 1.3, and bulk connections."""

import asyncio
import contextlib
import functools
import os
import random
import secrets
import socket
import ssl
import sys
import tempfile
from asyncio.trsock import TransportSocket
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import msgspec

from bodega.protocol.config import Credentials, NodeConfig
from bodega.protocol.errors import AccessDeniedError, InputError, TagKeyMismatchError
from bodega.protocol.identity import (
    SERVER_ROLES,
    SHARED_SERVER_NAMES,
    KeyedPeer,
    LedgerKeys,
    Peer,
    Role,
    TlsIdentity,
)
from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS, IDLE_TIMEOUT_SECONDS
from bodega.protocol.stores.bulk_messages import BULK_MAGIC, TICKET_PROCESS_ID_BYTES, BulkTarget, BulkTicket
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.protocol.versions import list_alpn_protocols
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.runtime.network import Listener, ProtocolFactory
from bodega.runtime.temporary_files import explain_temporary_file_errors
from bodega.transport.bulk.tickets import TicketTable
from bodega.transport.listener import SocketListener
from bodega.transport.proxy import connect_through_proxy, find_proxy_url
from bodega.transport.resolver import Resolver, connect_to_addresses

if TYPE_CHECKING:
    from bodega.transport.bulk.endpoint import BulkEndpoint

# Between servers. Without it, TCP's backoff keeps a connection silent for about as long again as a
# partition lasted. It also ends a connection whose peer is slow to read, so members do not use it.
_UNACKNOWLEDGED_TIMEOUT_MS = 5000
_TCP_CONNECT_TIMEOUT_SECONDS = 5.0
_PROXY_TIMEOUT_SECONDS = 15.0  # Includes two name lookups, each 5 s longer with a dead name server.
_HANDSHAKE_KEEPALIVE_SECONDS = 2
_KEEPALIVE_INTERVAL_SECONDS = 75  # Linux's default.


def bind_to_run(config: Credentials | NodeConfig) -> TlsIdentity:
    """Return the identity that connects only to gateways and key services of the same run.

    Consecutive runs share their certificate authority and addresses. So each side offers its run's id as
    the ALPN protocol of the TLS handshake, which costs no round trip.
    """
    return msgspec.structs.replace(config.tls, run_id=config.manifest.run_id)


def create_runtime(identity: TlsIdentity, role: Role = Role.MEMBER) -> Runtime:
    runtime = create_network_runtime(TlsNetwork(identity, role))
    runtime.model_cache_url = os.environ.get("BODEGA_MODEL_CACHE_URL", "")
    if runtime.model_cache_url and not runtime.model_cache_url.startswith(("http://", "https://")):
        raise InputError("BODEGA_MODEL_CACHE_URL must start with http:// or https://")
    return runtime


def create_network_runtime(network: "TlsNetwork") -> Runtime:
    return Runtime(network, Disk(), random.Random())


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


class _RunCheck(asyncio.Protocol):
    """Hands a connection to its protocol only if ALPN has agreed on the run."""

    def __init__(self, protocol_factory: ProtocolFactory) -> None:
        self.is_same_run = False
        self._protocol = protocol_factory()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.is_same_run = transport.get_extra_info("ssl_object").selected_alpn_protocol() is not None
        if self.is_same_run:
            transport.set_protocol(self._protocol)
            self._protocol.connection_made(transport)
        else:
            transport.close()


class TlsNetwork:
    def __init__(self, identity: TlsIdentity, role: Role) -> None:
        """`role` is that of `identity`. Only members use the proxy that HTTPS_PROXY names."""
        self._role = role
        self.reports_member_keys = False  # Then `get_peer` returns a KeyedPeer for a member.
        self.resolver = Resolver()
        self._dialed_addresses: set[str] = set()
        self._tickets = TicketTable(secrets.token_bytes, secrets.token_bytes(TICKET_PROCESS_ID_BYTES))
        self._find_issuer: Callable[[bytes], ProcessInfo | None] = lambda _: None
        self._relay_node = ""
        self._record_relayed_bytes: Callable[[str, bool, int], None] = lambda *_: None
        self._http_protocol_factory: ProtocolFactory | None = None
        self._bulk_endpoint: BulkEndpoint | None = None
        self._client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._server_context.num_tickets = 0
        for context in (self._client_context, self._server_context):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.verify_mode = ssl.CERT_REQUIRED
            if identity.run_id:
                context.set_alpn_protocols(list_alpn_protocols(identity.run_id, role in SERVER_ROLES))
        self.load_identity(identity)

    def load_identity(self, identity: TlsIdentity) -> None:
        """Use `identity` for new connections; open ones are not affected."""
        self._identity = identity
        # The ssl module loads private keys only from a file. This one has mode 0600.
        with explain_temporary_file_errors(), tempfile.NamedTemporaryFile("w") as chain_file:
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

    def load_certificate(self, certificate: str) -> None:
        self.load_identity(msgspec.structs.replace(self._identity, certificate=certificate))

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        if self._role == Role.MEMBER and process.address in self._dialed_addresses:
            # The earlier connection may have ended because the certificate has expired since. The import
            # is late to keep the renewal process small.
            from bodega.transport.certificates import check_identity

            check_identity(self._identity)
        self._dialed_addresses.add(process.address)
        # An unreachable host fails the short first step. A busy one gets longer for the handshake.
        tcp_socket = await self._open_socket(*split_address(process.address))
        if isinstance(process, BulkTarget):
            _enable_keepalive(tcp_socket)
            await self._get_bulk_endpoint().open_connection(tcp_socket, process, protocol_factory)
            return
        # A peer that is reset after it has acknowledged the ClientHello sends nothing until it gets a probe.
        _enable_keepalive(tcp_socket, _HANDSHAKE_KEEPALIVE_SECONDS, _HANDSHAKE_KEEPALIVE_SECONDS)
        server_name = _get_server_name(process, self._identity.node_name_suffix)
        if self._identity.run_id and process.role in (ProcessRole.GATEWAY, ProcessRole.KEY_SERVICE):
            protocol_factory = functools.partial(_RunCheck, protocol_factory)
        try:
            transport, protocol = await asyncio.get_running_loop().create_connection(
                protocol_factory,
                sock=tcp_socket,
                ssl=self._client_context,
                server_hostname=server_name,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            )
        except ssl.SSLCertVerificationError as error:
            raise AccessDeniedError(
                f"the server at {process.address} is not {server_name} of the cluster that issued these "
                f"credentials: {error.verify_message}"
            ) from error
        except (ConnectionResetError, ssl.SSLError) as error:
            raise ConnectionError(
                f"the TLS handshake failed ({error.strerror or 'the peer closed the connection'}); a load "
                "balancer must pass TCP through to a running server, without TLS or a PROXY protocol header"
            ) from error
        if not transport.is_closing() and (open_socket := transport.get_extra_info("socket")):
            _enable_keepalive(open_socket)
        if isinstance(protocol, _RunCheck) and not protocol.is_same_run:
            raise TagKeyMismatchError(
                f"the {process.role} at {process.address} does not serve run {self._identity.run_id} of "
                "these credentials, or has an older release; if the next run has started, "
                "run `bodega refresh`"
            )

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener:
        async def start_connection(tcp_socket: socket.socket, first_byte: bytes) -> None:
            if first_byte == BULK_MAGIC[:1]:  # TLS starts with the byte 22.
                await bulk_endpoint.accept_connection(tcp_socket, protocol_factory)
            elif first_byte == b"G" and self._http_protocol_factory is not None:
                await loop.connect_accepted_socket(self._http_protocol_factory, tcp_socket)
            else:
                await loop.connect_accepted_socket(protocol_factory, tcp_socket, ssl=self._server_context)

        loop = asyncio.get_running_loop()
        bulk_endpoint, listener = self._get_bulk_endpoint(), SocketListener(start_connection)
        try:
            with contextlib.ExitStack() as cleanup:
                cleanup.callback(bulk_endpoint.close_relay)
                cleanup.callback(listener.close)
                cleanup.callback(bulk_endpoint.close_handover_listener)
                bulk_endpoint.listen_for_handovers(protocol_factory)
                await listener.bind_address(*split_address(address))
                for listening_socket in listener.sockets:  # Accepted sockets inherit the options.
                    _enable_keepalive(listening_socket)
                return cleanup.pop_all()
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error.strerror}") from error

    def issue_ticket(self, store: str, peer: Peer, expiry_unix_time: int) -> BulkTicket:
        return self._tickets.issue_ticket(store, peer, expiry_unix_time)

    def enable_relay(self, find_issuer: Callable[[bytes], ProcessInfo | None], node: str = "") -> None:
        self._find_issuer, self._relay_node = find_issuer, node

    def count_relayed_bytes(self, record_bytes: Callable[[str, bool, int], None]) -> None:
        self._record_relayed_bytes = record_bytes

    def enable_http(self, protocol_factory: ProtocolFactory) -> None:
        self._http_protocol_factory = protocol_factory

    def get_relay_metrics(self) -> dict[str, float]:
        relay = self._get_bulk_endpoint().relay
        return {
            "relayed_bytes_total": relay.byte_count if relay else 0,
            "relayed_connection_count": relay.connection_count if relay else 0,
            "handed_over_connections_total": self._get_bulk_endpoint().handover_count,
        }

    def get_certificate(self) -> str:
        return self._identity.certificate

    def get_ledger_keys(self) -> LedgerKeys | None:
        return self._identity.ledger_keys

    def check_certificate(self, certificate: str, peer: Peer) -> None:
        # Imported here because only the ledger needs it, and the lease renewal process must start quickly.
        from bodega.transport.key_bindings import check_certificate

        check_certificate(self._identity.ca_certificate, certificate, peer)

    def get_peer(self, transport: asyncio.BaseTransport) -> Peer:
        if isinstance(peer := transport.get_extra_info("bulk_peer"), Peer):
            return peer
        ssl_object = transport.get_extra_info("ssl_object")
        peer = self._read_peer(ssl_object)
        if not (self.reports_member_keys and peer.role == Role.MEMBER):
            return peer
        from bodega.transport.key_bindings import list_member_keys

        public_keys = list_member_keys(ssl_object.getpeercert(binary_form=True))
        return KeyedPeer(peer.role, peer.name, peer.member_number, peer.key_version, public_keys)

    def _read_peer(self, ssl_object: Any) -> Peer:
        # The first of each attribute counts: a member's issuer is constrained only in how subjects begin.
        subject = dict(name[0] for name in reversed(ssl_object.getpeercert()["subject"]))
        # Name constraints ignore case and white space, so a comparison with "delegated" would miss variants.
        if subject.get("organizationalUnitName") not in tuple(Role):
            from bodega.transport.key_bindings import verify_handshake_proof

            leaf_der = ssl_object.getpeercert(binary_form=True)
            return verify_handshake_proof(self._identity.ca_certificate, leaf_der)
        return Peer(
            Role(subject["organizationalUnitName"]),
            subject["givenName"],
            int(subject["serialNumber"]),
            int(subject.get("generationQualifier", 0)),
        )

    def _get_bulk_endpoint(self) -> "BulkEndpoint":
        # The import is late to keep NumPy and the ciphers out of the lease renewal process.
        from bodega.transport.bulk.endpoint import BulkEndpoint

        self._bulk_endpoint = self._bulk_endpoint or BulkEndpoint(
            self._tickets, self._connect_to_issuer, self._has_local_issuer, self._create_byte_recorder
        )
        return self._bulk_endpoint

    def _create_byte_recorder(self, ticket_id: bytes) -> Callable[[bool, int], None]:
        store = self._find_issuer(ticket_id)
        return functools.partial(self._record_relayed_bytes, store.name if store else "")

    def _has_local_issuer(self, ticket_id: bytes) -> bool:
        return (store := self._find_issuer(ticket_id)) is not None and store.node == self._relay_node

    async def _connect_to_issuer(self, ticket_id: bytes) -> socket.socket:
        if (store := self._find_issuer(ticket_id)) is None:
            raise ConnectionError("the ticket of a bulk connection is unknown, used or expired")
        tcp_socket = await self._open_socket(*split_address(store.address))
        _enable_keepalive(tcp_socket)
        return tcp_socket

    async def _open_socket(self, host: str, port: int) -> socket.socket:
        if self._role == Role.MEMBER and (proxy_url := find_proxy_url(host, port)):
            async with asyncio.timeout(_PROXY_TIMEOUT_SECONDS):
                return await connect_through_proxy(proxy_url, host, port, self.resolver)
        addresses = await self.resolver.resolve_host(host, port)
        async with asyncio.timeout(_TCP_CONNECT_TIMEOUT_SECONDS):
            tcp_socket = await connect_to_addresses(addresses)
        if self._role in (Role.NODE, Role.GATEWAY):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS)
        return tcp_socket


def _enable_keepalive(
    tcp_socket: socket.socket | TransportSocket,
    idle_seconds: float = IDLE_TIMEOUT_SECONDS,
    interval_seconds: int = _KEEPALIVE_INTERVAL_SECONDS,
) -> None:
    """The kernel keeps an idle standby connection's NAT mapping, and ends it if the peer has vanished."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "darwin":
        idle_option = socket.TCP_KEEPALIVE
    else:
        idle_option = socket.TCP_KEEPIDLE
    tcp_socket.setsockopt(socket.IPPROTO_TCP, idle_option, round(idle_seconds))
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, interval_seconds)


def _get_server_name(process: ProcessInfo, node_name_suffix: str) -> str:
    is_balanced = process.role == ProcessRole.KEY_SERVICE and process.address == process.member_address
    if process.role == ProcessRole.GATEWAY or is_balanced:
        return SHARED_SERVER_NAMES[Role(process.role)]
    return process.node if process.role == ProcessRole.KEY_SERVICE else process.node + node_name_suffix
