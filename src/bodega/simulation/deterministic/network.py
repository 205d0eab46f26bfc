"""An in-memory network that loses, duplicates, delays and reorders frames, which is harsher than TCP."""

import asyncio
import collections
import dataclasses
import errno
import functools
import math
from collections.abc import Callable, Iterable
from typing import Any, cast

from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import LedgerKeys, Peer, Role
from bodega.protocol.stores.bulk_messages import BulkTarget, BulkTicket
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.network import TCP_INFO, Listener, ProtocolFactory
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from bodega.simulation.deterministic.shared_link import SharedLink
from bodega.transport.bulk.tickets import TicketTable
from bodega.transport.framing import HEADER, FrameKind

_LINK_POLL_SECONDS = 0.2
_RETRANSMISSION_SECONDS = 0.2  # Linux's minimum. It doubles with each loss of the same segment.
_SEGMENT_BYTES = 2**16  # A larger frame crosses a rate-limited link in parts, so its receiver sees progress.


@dataclasses.dataclass
class NetworkConditions:
    mean_latency_seconds: float = 0.001
    member_delay_seconds: float = 0.0  # Added to each frame from or to a member.
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0  # Of requests, only those that go through a gateway.
    reorder_probability: float = 0.0
    max_reorder_seconds: float = 3.0
    reset_probability: float = 0.0


class VirtualNetwork:
    def __init__(self, scheduler: Scheduler) -> None:
        self.scheduler = scheduler
        self.conditions = NetworkConditions()
        self.blocked_links: set[tuple[str, str]] = set()  # (source, destination) by certificate name.
        # By certificate name: the fraction of its packets that are lost, and that TCP then sends again.
        self.packet_loss: dict[str, float] = {}
        self.link_packet_loss: dict[tuple[str, str], float] = {}  # The same by (source, destination).
        self.bytes_per_second: dict[str, float] = {}  # By certificate name, in each direction.
        self.shared_links: dict[tuple[str, bool], SharedLink] = {}  # By name and by whether it sends.
        # By certificate name: the queueing delay of a saturated link, in each direction.
        self.queueing_seconds: dict[str, float] = {}
        self.link_delay_seconds: dict[tuple[str, str], float] = {}  # By (source, destination).
        # Sees (source, destination, frame), and drops the frame by returning False.
        self.filter_frame: Callable[[str, str, bytes], bool] = lambda source, destination, frame: True
        self.observe_duplicate: Callable[[bytes], None] = lambda frame: None
        self.counters: collections.Counter[str] = collections.Counter()
        self.listeners: dict[str, tuple[Endpoint, ProtocolFactory]] = {}

    def draw_latency(self) -> float:
        return self.scheduler.random.expovariate(1 / self.conditions.mean_latency_seconds)

    def list_shared_links(self, source: str, destination: str) -> list[SharedLink]:
        """Return the links at the two ends that are rate-limited, or have been and may still have a queue."""
        links = []
        for key in ((source, True), (destination, False)) if source != destination else ():
            if key[0] in self.bytes_per_second and key not in self.shared_links:
                self.shared_links[key] = SharedLink(self.scheduler, functools.partial(self._get_rate, key[0]))
            if key in self.shared_links:
                links.append(self.shared_links[key])
        return links

    def _get_rate(self, name: str) -> float:
        return self.bytes_per_second.get(name, math.inf)

    def draw_fault(self, name: str, probability: float) -> bool:
        is_drawn = bool(probability) and self.scheduler.random.random() < probability
        if is_drawn:
            self.counters[name] += 1
        return is_drawn


class Endpoint:
    """The Network of one run of one process."""

    def __init__(self, network: VirtualNetwork, loop: ProcessLoop, peer: Peer) -> None:
        self.network = network
        self.loop = loop
        self.peer = peer
        self.transports: dict[_Transport, None] = {}
        self._address: str | None = None
        self._tickets = TicketTable(network.scheduler.random.randbytes)
        self._find_issuer: Callable[[bytes], ProcessInfo | None] = lambda _: None
        self._record_relayed_bytes: Callable[[str, bool, int], None] = lambda *_: None

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        server, server_factory = await self._find_listener(process)
        if not isinstance(process, BulkTarget):
            self._join_protocols(protocol_factory(), server, server_factory())
            return
        ticket_id, store, store_factory = process.ticket.ticket_id, server, server_factory
        if (issuer := server._find_issuer(ticket_id)) is not None:
            store, store_factory = await server._find_listener(issuer)
        if server.loop.is_dead or (ticket := store._tickets.redeem_ticket(ticket_id)) is None:
            raise ConnectionResetError(errno.ECONNRESET, "Connection reset by peer")
        self.network.counters["bulk connection"] += 1
        server_protocol = store_factory()
        if issuer is not None and store is not server:
            member_side, store_side = (
                _RelaySide(functools.partial(server._record_relayed_bytes, issuer.name, is_download))
                for is_download in (False, True)
            )
            member_side.other_side, store_side.other_side = store_side, member_side
            server._join_protocols(store_side, store, server_protocol, ticket.peer)
            server_protocol = member_side
        self._join_protocols(protocol_factory(), server, server_protocol, ticket.peer)

    async def _find_listener(self, process: ProcessInfo) -> tuple["Endpoint", ProtocolFactory]:
        network = self.network
        await asyncio.sleep(2 * network.draw_latency())
        while self.loop.is_dead or (self.peer.name, process.node) in network.blocked_links:
            await asyncio.sleep(_LINK_POLL_SECONDS)
        if process.address not in network.listeners:
            raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")
        return network.listeners[process.address]

    def _join_protocols(
        self,
        protocol: asyncio.Protocol,
        server: "Endpoint",
        server_protocol: asyncio.Protocol,
        ticket_holder: Peer | None = None,
    ) -> None:
        near, far = _Transport(self, protocol), _Transport(server, server_protocol)
        near.remote, far.remote = far, near
        if ticket_holder is not None:
            near.bulk_peer, far.bulk_peer = server.peer, ticket_holder
        if isinstance(server_protocol, _RelaySide):
            server_protocol.connection_made(far)
        else:
            server.loop.call_soon(server_protocol.connection_made, far)
        protocol.connection_made(near)

    def issue_ticket(self, store: str, peer: Peer, expiry_unix_time: int) -> BulkTicket:
        return self._tickets.issue_ticket(store, peer, expiry_unix_time)

    def enable_relay(self, find_issuer: Callable[[bytes], ProcessInfo | None], node: str = "") -> None:
        self._find_issuer = find_issuer

    def count_relayed_bytes(self, record_bytes: Callable[[str, bool, int], None]) -> None:
        self._record_relayed_bytes = record_bytes

    def enable_http(self, protocol_factory: ProtocolFactory) -> None:
        """No simulated process opens an HTTP connection."""

    def get_relay_metrics(self) -> dict[str, float]:
        return {}

    async def listen(self, address: str, protocol_factory: ProtocolFactory) -> Listener:
        if not self.loop.is_dead:
            self._address = address
            self.network.listeners[address] = (self, protocol_factory)
        return self

    def close(self) -> None:
        """Stop listening."""
        if self._address is not None:
            del self.network.listeners[self._address]
            self._address = None

    def get_certificate(self) -> str:
        return repr(self.peer)

    def load_certificate(self, certificate: str) -> None:
        """A simulated certificate never expires, so there is nothing to replace."""

    def get_ledger_keys(self) -> LedgerKeys | None:
        return None

    def check_certificate(self, certificate: str, peer: Peer) -> None:
        if certificate != repr(peer):
            raise AccessDeniedError(f"{certificate=} is not that of {peer}")

    def get_peer(self, transport: asyncio.BaseTransport) -> Peer:
        virtual_transport = cast(_Transport, transport)
        return virtual_transport.bulk_peer or virtual_transport.remote.endpoint.peer

    def disconnect_all(self, is_silent: bool) -> None:
        """After a power loss the peers are told nothing until they send."""
        self.close()
        for transport in list(self.transports):
            transport.shut_down(notifies_remote=not is_silent)


class _Segment(bytes):
    """A part of a frame. Faults apply only to whole frames, so a relay passes it on unchanged."""

    is_last = False


def _split_frame(frame: bytes) -> list[bytes]:
    if len(frame) <= _SEGMENT_BYTES:
        return [frame]
    segments = [_Segment(frame[i : i + _SEGMENT_BYTES]) for i in range(0, len(frame), _SEGMENT_BYTES)]
    segments[-1].is_last = True
    return list(segments)


class _RelaySide(asyncio.Protocol):
    """One of the two connections between which a gateway relays a bulk connection."""

    other_side: "_RelaySide"
    transport: asyncio.Transport

    def __init__(self, record_bytes: Callable[[int], None]) -> None:
        self._record_bytes = record_bytes

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._record_bytes(len(data))
        self.other_side.transport.write(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self.other_side.transport.close()


class _Transport(asyncio.Transport):
    remote: "_Transport"

    def __init__(self, endpoint: Endpoint, protocol: asyncio.Protocol) -> None:
        super().__init__()
        self.endpoint = endpoint
        self.protocol = protocol
        self.bulk_peer: Peer | None = None
        self._network = endpoint.network
        self._last_arrival_time = 0.0
        self._has_incomplete_frame = False
        self._resent_count = self._sent_count = 0
        endpoint.transports[self] = None

    def is_closing(self) -> bool:
        return self not in self.endpoint.transports

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return {"socket": self, "bulk_peer": self.bulk_peer}.get(name, default)

    def getsockopt(self, level: int, option: int, byte_count: int) -> bytes:
        """Answer a request for TCP_INFO, with one segment per frame."""
        return TCP_INFO.pack(self._resent_count, self._sent_count, 0)

    def get_write_buffer_size(self) -> int:
        return 0

    def writelines(self, frames: Iterable[Any]) -> None:
        for frame in frames:
            self.write(frame)

    def write(self, data: Any) -> None:
        network, conditions = self._network, self._network.conditions
        if isinstance(data, _Segment):
            self._send_frame(data)
            return
        frame = bytes(data)
        link = (self.endpoint.peer.name, self.remote.endpoint.peer.name)
        if self.is_closing() or link in network.blocked_links or not network.filter_frame(*link, frame):
            return
        if network.draw_fault("connection reset", conditions.reset_probability):
            self.abort()
        elif network.draw_fault("frame reordered", conditions.reorder_probability):
            self._send_late(frame)
        elif not network.draw_fault("frame lost", conditions.loss_probability):
            self._send_frame(frame)
            is_request = HEADER.unpack_from(frame)[2] == FrameKind.REQUEST
            if not is_request and network.draw_fault("frame duplicated", conditions.duplicate_probability):
                network.observe_duplicate(frame)
                self._send_late(frame)

    def close(self) -> None:
        self.shut_down(notifies_remote=True)

    abort = close

    def shut_down(self, notifies_remote: bool) -> None:
        if not self.is_closing():
            del self.endpoint.transports[self]
            self.endpoint.loop.call_soon(self.protocol.connection_lost, None)
            if notifies_remote:
                self._send_reset()

    def receive_frame(self, frame: bytes) -> None:
        if self.is_closing():
            self._send_reset()
        elif isinstance(frame, _Segment) or not self._has_incomplete_frame:  # Otherwise a late frame is lost.
            self._has_incomplete_frame = isinstance(frame, _Segment) and not frame.is_last
            self.endpoint.loop.charge_frame(len(frame))
            self.protocol.data_received(frame)

    def _send_reset(self) -> None:
        if (self.endpoint.peer.name, self.remote.endpoint.peer.name) not in self._network.blocked_links:
            self._cross_links(self._list_shared_links(), 0, self.remote.shut_down, False)

    def _list_shared_links(self) -> list[SharedLink]:
        return self._network.list_shared_links(self.endpoint.peer.name, self.remote.endpoint.peer.name)

    def _send_frame(self, frame: bytes) -> None:
        links = self._list_shared_links()
        for segment in _split_frame(frame) if links else [frame]:
            self._cross_links(links, len(segment), self.remote.receive_frame, segment)

    def _cross_links(
        self, links: list[SharedLink], byte_count: int, callback: Callable[[Any], None], argument: object
    ) -> None:
        if links:
            on_sent = functools.partial(self._cross_links, links[1:], byte_count, callback, argument)
            links[0].queue_segment(self, byte_count, on_sent)
        else:
            self._send_in_order(callback, argument)

    def _send_in_order(self, callback: Callable[[Any], None], argument: object) -> None:
        network = self._network
        arrival_time = network.scheduler.now + network.draw_latency()
        if Role.MEMBER in (self.endpoint.peer.role, self.remote.endpoint.peer.role):
            arrival_time += self._network.conditions.member_delay_seconds
        source, destination, loss_count = self.endpoint.peer.name, self.remote.endpoint.peer.name, 0
        if source != destination:
            arrival_time += sum(network.queueing_seconds.get(name, 0.0) for name in (source, destination))
            arrival_time += network.link_delay_seconds.get((source, destination), 0.0)
            loss = network.link_packet_loss.get((source, destination)) or network.packet_loss.get(source, 0.0)
            while network.draw_fault("packet lost", loss):
                arrival_time += _RETRANSMISSION_SECONDS * 2**loss_count
                loss_count += 1
        self._resent_count += loss_count
        self._sent_count += loss_count + 1
        self._last_arrival_time = max(self._last_arrival_time, arrival_time)
        self.remote.endpoint.loop.call_at_scheduler_time(self._last_arrival_time, callback, argument)

    def _send_late(self, frame: bytes) -> None:
        scheduler = self._network.scheduler
        delay = self._network.conditions.max_reorder_seconds * scheduler.random.random() ** 3
        self.remote.endpoint.loop.call_at_scheduler_time(
            scheduler.now + delay, self.remote.receive_frame, frame
        )
