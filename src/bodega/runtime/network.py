"""The byte-stream network below the RPC layer."""

import asyncio
import struct
from collections.abc import Callable
from typing import Protocol

from bodega.protocol.identity import LedgerKeys, Peer
from bodega.protocol.stores.bulk_messages import BulkTicket
from bodega.protocol.topology import ProcessInfo

ProtocolFactory = Callable[[], asyncio.Protocol]
# Linux's tcp_info: tcpi_total_retrans, tcpi_data_segs_out and tcpi_dsack_dups.
TCP_INFO = struct.Struct("100xI52xI56xI")


class Listener(Protocol):
    def close(self) -> None: ...


class Network(Protocol):
    """Authenticated, ordered streams. Each item of a transport's `writelines` is exactly one frame."""

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        """Raise OSError if `process` is unreachable, or AccessDeniedError if it fails authentication.

        `protocol_factory` is called once the peer's machine has accepted the connection.
        A `BulkTarget` gets a bulk connection, and any other `process` a TLS connection.
        """

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener: ...

    def issue_ticket(self, store: str, peer: Peer, expiry_unix_time: int) -> BulkTicket:
        """Let `peer` open one bulk connection to the listener of this process, whose name is `store`."""

    def enable_relay(self, find_issuer: Callable[[bytes], ProcessInfo | None], node: str = "") -> None:
        """Relay each incoming bulk connection to the store that `find_issuer` returns for its ticket id.

        A store on this process's `node` may take over the connection instead.
        """

    def count_relayed_bytes(self, record_bytes: Callable[[str, bool, int], None]) -> None:
        """`record_bytes` gets the store, `is_download` and a byte count, in the relay's thread."""

    def enable_http(self, protocol_factory: ProtocolFactory) -> None:
        """Serve the incoming connections that start with an HTTP GET request, without authentication."""

    def get_relay_metrics(self) -> dict[str, float]: ...

    def get_peer(self, transport: asyncio.BaseTransport) -> Peer:
        """Raise AccessDeniedError if the peer's key is not bound to its certificate's subject."""

    def get_certificate(self) -> str:
        """Return this side's certificate, followed by its issuer's unless that is the authority."""

    def load_certificate(self, certificate: str) -> None:
        """Use a renewed certificate of the same key for new connections."""

    def get_ledger_keys(self) -> LedgerKeys | None:
        """Return `TlsIdentity.ledger_keys` of the identity that was loaded last."""

    def check_certificate(self, certificate: str, peer: Peer) -> None:
        """Raise AccessDeniedError unless the cluster's authority has issued `certificate` to `peer`."""
