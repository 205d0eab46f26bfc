"""A member's connections to gateways, and the choice of the one that it uses.

The member stays with a gateway until that one fails, says that it cannot reach a leader, or is silent
while another answers. Silence alone moves nothing, because on a slow or lossy link every gateway is silent.
It returns to its first choice once that answers again, or failures would leave all members on one gateway.
"""

import asyncio
import math
from collections.abc import Callable

from bodega.protocol.errors import BodegaError, OutcomeUnknownError
from bodega.protocol.gateway_messages import PingGateway
from bodega.protocol.topology import ProcessInfo, Topology
from bodega.runtime.environment import Runtime
from bodega.transport.channel import Channel

# A working gateway answers a call, or reports progress on it, within 0.75 s.
_SILENCE_SECONDS = 1.25
_PROBE_INTERVAL_SECONDS = 0.75  # The next gateway may have failed together with this one.
_HANDSHAKE_SECONDS = 3.0  # Replaces both for a gateway that is being tried.
# For the gateway in use. When thousands reconnect they queue for seconds, and each probe would delay all.
_CURRENT_HANDSHAKE_SECONDS = 10.0
_MIN_RETURN_SECONDS, _MAX_RETURN_SECONDS = 3.0, 30.0


class GatewayLink:
    """Bulk transfers have their own TCP connection, so that no renewal or claim queues behind them."""

    def __init__(self, runtime: Runtime, process: ProcessInfo) -> None:
        self.process = process
        self.channels: dict[bool, Channel] = {}  # By `is_bulk`.
        self._runtime = runtime

    @property
    def receive_time(self) -> float:
        return max((channel.receive_time for channel in self.channels.values()), default=-math.inf)

    @property
    def is_connected(self) -> bool:
        return any(channel.transport is not None for channel in self.channels.values())

    def get_channel(self, is_bulk: bool) -> Channel:
        channel = self.channels.get(is_bulk)
        if channel is None or channel.is_closed:
            channel = self.channels[is_bulk] = Channel(self._runtime.network, self.process)
        return channel

    def close(self, error: BodegaError) -> None:
        for channel in self.channels.values():
            channel.close(error)


class GatewayLinks:
    def __init__(
        self, runtime: Runtime, topology: Topology, on_topology_version: Callable[[int], None]
    ) -> None:
        self.links: list[GatewayLink] = []  # In the order of preference. The first is in use.
        self._runtime = runtime
        self._on_topology_version = on_topology_version
        self._probes: dict[GatewayLink, asyncio.Future[int]] = {}
        self._probe_time = -math.inf
        self._return_timer: asyncio.TimerHandle | None = None
        self._return_ping: asyncio.Future[int] | None = None
        self.update_topology(topology)
        self._first_link = next(iter(self.links), None)

    @property
    def current(self) -> GatewayLink:
        return self.links[0]

    def update_topology(self, topology: Topology) -> None:
        """Keep the links whose addresses are still listed."""
        gateways = {process.address: process for process in topology.list_member_gateways()}
        for link in self.links:
            if link.process.address not in gateways:
                link.close(OutcomeUnknownError(f"{link.process.name} has moved or left the cluster"))
        self.links = [link for link in self.links if link.process.address in gateways]
        known_addresses = {link.process.address for link in self.links}
        added = [process for address, process in gateways.items() if address not in known_addresses]
        self.links += [GatewayLink(self._runtime, p) for p in self._runtime.random.sample(added, len(added))]
        if len(self.links) == 1:  # A second connection to a load balancer may reach another gateway.
            self.links.append(GatewayLink(self._runtime, self.current.process))

    def get_successor(self, link: GatewayLink) -> GatewayLink:
        return (
            self.links[(self.links.index(link) + 1) % len(self.links)] if link in self.links else self.current
        )

    def select_link(self, link: GatewayLink) -> None:
        if link is not self.current and link in self.links:
            index = self.links.index(link)
            self.links = self.links[index:] + self.links[:index]
            self._stop_probes()
            self._schedule_return()

    def leave_link(self, link: GatewayLink) -> None:
        if link is self.current:
            self.select_link(self.get_successor(link))

    def leave_working_link(self, link: GatewayLink) -> None:
        """Move only once another gateway answers: it may be lost together with the stores that failed."""
        if link is self.current:
            self._start_probe(link, asyncio.get_running_loop().time(), is_silent=False)

    def check_silence(self, link: GatewayLink, channel: Channel, due_time: float, now: float) -> None:
        """Look for another gateway if `link` has owed an answer since `due_time` and has sent nothing."""
        if link is self.current and channel.transport is None:
            if now - channel.open_time < _CURRENT_HANDSHAKE_SECONDS:
                return
            due_time = channel.open_time
        silent_seconds = now - max(due_time, link.receive_time)
        if silent_seconds < (_SILENCE_SECONDS if link.is_connected else _HANDSHAKE_SECONDS):
            return
        if link is not self.current:
            if (
                self.current.receive_time > max(due_time, link.receive_time)
                or silent_seconds > _HANDSHAKE_SECONDS
            ):
                link.close(OutcomeUnknownError(f"{link.process.name} does not respond"))
        elif now - self._probe_time >= (_PROBE_INTERVAL_SECONDS if link.is_connected else _HANDSHAKE_SECONDS):
            self._start_probe(link, now, is_silent=True)

    def close(self, error: BodegaError) -> None:
        self._stop_probes()
        self._cancel_return()
        for link in self.links:
            link.close(error)

    def _schedule_return(self) -> None:
        self._cancel_return()
        if (link := self._first_link) is not None and link in self.links[1:]:
            delay_seconds = self._runtime.random.uniform(_MIN_RETURN_SECONDS, _MAX_RETURN_SECONDS)
            self._return_timer = asyncio.get_running_loop().call_later(delay_seconds, self._ping_link, link)

    def _ping_link(self, link: GatewayLink) -> None:
        def finish_ping(ping: asyncio.Future[int]) -> None:
            if not ping.cancelled() and ping.exception() is None and ping is self._return_ping:
                self.select_link(link)

        self._schedule_return()
        if link in self.links:
            self._return_ping = link.get_channel(is_bulk=False).start_call(PingGateway())
            self._return_ping.add_done_callback(finish_ping)

    def _cancel_return(self) -> None:
        for pending in (self._return_timer, self._return_ping):
            if pending is not None:
                pending.cancel()
        self._return_timer = self._return_ping = None

    def _start_probe(self, old_link: GatewayLink, now: float, is_silent: bool) -> None:
        """Ping the next gateway that has no ping outstanding, or else the one that has had it longest."""
        link = next((link for link in self.links[1:] if link not in self._probes), None)
        if link is None:
            link = next(iter(self._probes))
            self._probes.pop(link).cancel()
        self._probe_time = now
        self._probes[link] = link.get_channel(is_bulk=False).start_call(PingGateway())

        def finish_probe(probe: asyncio.Future[int]) -> None:
            if probe.cancelled():
                return
            if probe.exception() is not None:
                self._probe_time = -math.inf
            elif old_link is self.current and (not is_silent or old_link.receive_time < now):
                self.select_link(link)
                if is_silent:
                    old_link.close(OutcomeUnknownError(f"{old_link.process.name} does not respond"))
                self._on_topology_version(probe.result())
            else:
                self._stop_probes()

        self._probes[link].add_done_callback(finish_probe)

    def _stop_probes(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        self._probes = {}
