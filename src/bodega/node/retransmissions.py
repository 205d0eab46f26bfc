"""The metric `tcp_retransmitted_fraction` of a process's links to other servers. It decides nothing."""

import asyncio
import collections
import contextlib
import math
import socket
import struct
from collections.abc import Callable

from bodega.protocol.identity import Role
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.runtime.network import TCP_INFO
from bodega.transport.framing import FramedConnection
from bodega.transport.router import Router
from bodega.transport.server import RpcServer

_INTERVAL_SECONDS, _WINDOW_INTERVAL_COUNT = 3.0, 3
_MIN_SEGMENT_COUNT = 50  # Fewer give no meaningful fraction.
_MAX_SAMPLED_CONNECTIONS = 32
_MAX_SILENCE_SECONDS = 1.0  # A partition also causes retransmissions, so silent nodes are left out.
# Their thousands of incoming connections are members', and take milliseconds to search.
_MEMBER_FACING_ROLES = (ProcessRole.GATEWAY, ProcessRole.KEY_SERVICE)


class RetransmissionMeter:
    def __init__(self, router: Router, process: ProcessInfo, get_rpc_server: Callable[[], RpcServer]) -> None:
        self.fraction = 0.0
        self._router = router
        self._process = process
        self._get_rpc_server = get_rpc_server

    async def run(self) -> None:
        totals: dict[asyncio.Transport, tuple[int, int]] = {}
        # For each interval: the retransmitted and all sent segments, by the peer's node.
        samples: collections.deque[tuple[collections.Counter[str], ...]]
        samples = collections.deque(maxlen=_WINDOW_INTERVAL_COUNT)
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            nodes, previous_totals, totals = self._list_server_transports(), totals, {}
            samples.append((collections.Counter(), collections.Counter()))
            for transport, node in nodes.items():
                with contextlib.suppress(OSError, struct.error):
                    totals[transport] = counts = read_segment_counts(transport)
                    for field, previous_count in enumerate(previous_totals.get(transport, counts)):
                        samples[-1][field][node] += (counts[field] - previous_count + 2**31) % 2**32 - 2**31
            resent_counts = sorted(sum(resent[n] for resent, _ in samples) for n in set(nodes.values()))
            # The peers of a node that drops incoming packets retransmit too, but only to that node.
            resent_count = max(0, sum(resent_counts[:-1] or resent_counts))
            self.fraction = resent_count / max(sum(sent.total() for _, sent in samples), _MIN_SEGMENT_COUNT)

    def _list_server_transports(self) -> dict[asyncio.Transport, str]:
        """Return a sample of the connections to other nodes, with each node's name."""
        links: list[tuple[FramedConnection, str]]
        links = [(channel, channel.process.node) for channel in self._router.list_channels()]
        if self._process.role not in _MEMBER_FACING_ROLES:
            connections = self._get_rpc_server().connections
            links += [(c, c.peer.name) for c in connections if c.peer.role in (Role.NODE, Role.GATEWAY)]
        min_time = asyncio.get_running_loop().time() - _MAX_SILENCE_SECONDS
        nodes = {node for connection, node in links if connection.receive_time >= min_time}
        open_links = [
            (connection.transport, node)
            for connection, node in links
            if node in nodes
            and node != self._process.node
            and connection.transport is not None
            and not connection.transport.is_closing()
        ]
        return dict(open_links[:: math.ceil(len(open_links) / _MAX_SAMPLED_CONNECTIONS) or 1])


def read_segment_counts(transport: asyncio.Transport) -> tuple[int, int]:
    """Return the segments that were retransmitted after a loss, and all that were sent."""
    if (tcp_socket := transport.get_extra_info("socket")) is None:
        return 0, 0
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
    resent_count, sent_count, duplicate_count = TCP_INFO.unpack(info)
    # A saturated machine acknowledges late, which causes retransmissions without any loss.
    return resent_count - duplicate_count, sent_count
