"""The byte-stream network below the RPC layer."""

import asyncio
import struct
from collections.abc import Callable
from typing import Protocol

from bodega.protocol.identity import Peer
from bodega.protocol.topology import ProcessInfo

ProtocolFactory = Callable[[], asyncio.Protocol]
# Linux's tcp_info: tcpi_total_retrans, tcpi_bytes_acked, tcpi_data_segs_out and tcpi_dsack_dups.
TCP_INFO = struct.Struct("100xI16xQ28xI56xI")


class Listener(Protocol):
    def close(self) -> None: ...


class Network(Protocol):
    """Authenticated, ordered streams. Each item of a transport's `writelines` is exactly one frame."""

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        """Raise OSError if `process` is unreachable, or AccessDeniedError if it fails authentication.

        `protocol_factory` is called once the peer's machine has accepted the connection.
        """

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener: ...

    def get_peer(self, transport: asyncio.BaseTransport) -> Peer: ...

    def get_certificate(self) -> str:
        """Return this side's certificate, followed by its issuer's unless that is the authority."""

    def check_certificate(self, certificate: str, peer: Peer) -> None:
        """Raise AccessDeniedError unless the cluster's authority has issued `certificate` to `peer`."""
