"""A member's connections to gateways, and the choice of the one that it uses.

The member stays with a gateway until that one fails, reports a defect, or is silent while another answers.
Silence alone moves nothing, because on a slow or lossy link every gateway is silent. Each connection is
judged by its own bytes: a middlebox may drop only one, and a load balancer leads each to any gateway.

A failure moves thousands of members at once, and a TLS handshake costs as much as 15 claims. So each member
keeps idle *standby* connections to two other gateways, and a failover needs no handshake. The handshakes
that restore the usual state follow at random times: a connection for bulk transfers, a new standby, and the
return to the first choice, without which failures would leave all members on one gateway. The more
connections the gateways have, the longer the last two are spread (journal/failover-backlog.md).
"""

import asyncio
import collections
import functools
import math
from collections.abc import Callable

from bodega.protocol.errors import BodegaError, OutcomeUnknownError
from bodega.protocol.health_messages import HealthReport, Ping
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS, IDLE_TIMEOUT_SECONDS, MAX_UNCREDITED_BYTES
from bodega.protocol.topology import ProcessInfo, Topology
from bodega.runtime.environment import Runtime
from bodega.transport.channel import Channel
from bodega.transport.health import CHECK_INTERVAL_SECONDS, HealthTable
from bodega.transport.peer_authentication import PeerConnector
from bodega.transport.peer_monitor import MAX_SILENCE_SECONDS

_SILENCE_SECONDS = 1.0  # A working gateway answers a call, or reports progress on it, within 0.75 s.
_MAINTENANCE_DELAY_RANGE_SECONDS = (2.0, 15.0)
# Bounds a member's connections while every gateway reports a defect or reaches no leader.
_MAX_ASKED_GATEWAY_COUNT = 4
_STANDBY_COUNT = 2  # If two zones are cut off from each other, only the third reaches all leaders.
_MAX_HANDSHAKE_COUNT = 2  # The loser of two becomes the standby, so neither is wasted.
_OVERDUE_HANDSHAKE_SECONDS = 2 * CALL_TIMEOUT_SECONDS  # Then another may start.
# Optional handshakes wait up to this multiple of the time for which the first one queued at the gateway.
_HANDSHAKE_BACKOFF_FACTOR = 40
# Per connection of a gateway. Replacing all of them then takes 6% of one core, at 4 ms each.
_HANDSHAKE_SPACING_SECONDS = 0.07
# A connection to a load balancer is replaced at an age of this fraction of the time for which a defect has
# lasted, so that a defect of all gateways causes few handshakes.
_REBALANCE_BACKOFF_FRACTION = 0.25
_MAX_REBALANCE_BACKOFF_SECONDS = 30.0
# See `_retire_channel`. The higher limit applies while `_may_hold_more_connections`.
_RETIRED_CHANNEL_COUNT, _MAX_RETIRED_CHANNEL_COUNT = 3, 64
_FULL_GATEWAY_CONNECTION_COUNT = 8192  # No gateway of two has more from 4,000 members.


def _has_transfer(channel: Channel, now: float) -> bool:
    return now - channel.transfer_due_time < _SILENCE_SECONDS


class GatewayLink:
    """Bulk transfers have their own TCP connection, so that no renewal or claim queues behind them."""

    def __init__(
        self,
        connector: PeerConnector,
        process: ProcessInfo,
        name: str,
        on_change: Callable[["GatewayLink", Channel], None],
    ) -> None:
        self.process = process
        self.name = name  # In the health table.
        self.channels: dict[bool, Channel] = {}  # By `is_bulk`.
        self.gateway_count = 1  # With its address.
        self.report = HealthReport()
        self.ping: asyncio.Future[HealthReport] | None = None  # The newest one.
        self.ping_time = -math.inf  # Of the first ping since the last answer.
        self._connector = connector
        self._on_change = functools.partial(on_change, self)

    @property
    def is_balanced(self) -> bool:
        return self.gateway_count > 1

    @property
    def is_connected(self) -> bool:
        """Only the main connection tells: an idle bulk one stays open after the gateway's power loss."""
        return False in self.channels and self.channels[False].transport is not None

    @property
    def is_in_handshake(self) -> bool:
        channel = self.channels.get(False)
        return (
            channel is not None
            and not channel.is_closed
            and channel.accept_time < channel.connect_time == math.inf
        )

    @property
    def has_only_bulk_defect(self) -> bool:
        """Whether a load balancer led the bulk connection to a defective gateway, and the main one not."""
        has_defects = {
            is_bulk: bool(channel.report.defects)
            for is_bulk, channel in self.channels.items()
            if channel.transport is not None and not channel.is_closed
        }
        return self.is_balanced and has_defects == {False: False, True: True}

    def is_handshake_overdue(self, now: float) -> bool:
        return self.is_in_handshake and now - self.channels[False].open_time >= _OVERDUE_HANDSHAKE_SECONDS

    def choose_report(self) -> HealthReport:
        """Return the newest one. Behind a load balancer, a defect of either connection's gateway counts."""
        channels = [channel for channel in self.channels.values() if not channel.is_closed]
        channels.sort(key=lambda c: (self.is_balanced and bool(c.report.defects), c.receive_time))
        return channels[-1].report if channels else HealthReport()

    def get_channel(self, is_bulk: bool) -> Channel:
        channel = self.channels.get(is_bulk)
        if channel is None or channel.is_closed:
            channel = self.channels[is_bulk] = Channel(self._connector, self.process, self._on_change)
        return channel

    def close_channel(self, is_bulk: bool, error: BodegaError) -> None:
        """Unlike a connection that fails, this does not count against the gateway."""
        if (channel := self.channels.pop(is_bulk, None)) is not None:
            channel.close(error)

    def close(self, error: BodegaError) -> None:
        for is_bulk in list(self.channels):
            self.close_channel(is_bulk, error)


class GatewayLinks:
    def __init__(
        self,
        runtime: Runtime,
        connector: PeerConnector,
        topology: Topology,
        health: HealthTable,
        refresh_topology: Callable[[], None],
    ) -> None:
        self.links: list[GatewayLink] = []  # The first is in use.
        self._runtime = runtime
        self._connector = connector
        self._health = health
        self._refresh_topology = refresh_topology
        self._search: asyncio.Task[None] | None = None
        self._maintenance_timer: asyncio.TimerHandle | None = None
        self._needs_maintenance = True
        self._has_connected = False
        self._standby_time = -math.inf  # Until then, no standby is opened.
        self._handshake_backoff_fraction = runtime.random.random()
        self._incomplete_time = math.inf  # Since when a standby or the first choice has lacked a connection.
        self._sharing_end_time = -math.inf  # Until then, no bulk connection is opened.
        self._defect_time = math.inf  # Since when the gateway in use has reported a defect.
        self._retired_channels: list[Channel] = []  # Oldest first.
        # By the node of each gateway that a retired connection has led to: its connections, if it tells.
        self._connection_counts: dict[str, float] = {}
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
                self._needs_maintenance = True
        self.links = [link for link in self.links if link.process.address in gateways]
        known_addresses = {link.process.address for link in self.links}
        added = [process for address, process in gateways.items() if address not in known_addresses]
        for process in self._runtime.random.sample(added, len(added)):
            self.links.append(GatewayLink(self._connector, process, process.name, self._handle_change))
        if len(self.links) == 1:  # A second connection to a load balancer may reach another gateway.
            self._add_second_link()
        gateway_counts = collections.Counter(process.address for process in topology.list_member_gateways())
        for link in self.links:
            link.gateway_count = gateway_counts[link.process.address]

    def get_link(self, index: int) -> GatewayLink:
        """Index 0 is the gateway in use. Higher ones cycle through it and the best few others."""
        index %= min(len(self.links), _MAX_ASKED_GATEWAY_COUNT)
        return self._rank_other_links()[index - 1] if index else self.current

    def choose_untried_link(self, tried_links: list[GatewayLink]) -> GatewayLink:
        """Return the best gateway for a call that `tried_links` could not serve. It may clear that list."""
        if len(tried_links) >= min(len(self.links), _MAX_ASKED_GATEWAY_COUNT):
            tried_links.clear()
        if self.current not in tried_links:
            return self.current
        links = [link for link in self._rank_other_links() if link not in tried_links]
        return min(links, key=lambda link: (self._health.is_suspect(link.name), not link.is_connected))

    def get_channel(self, link: GatewayLink, is_bulk: bool, is_large: bool = True) -> Channel:
        """Bulk calls share the main connection if they are small, or while handshakes are costly."""
        if self._needs_maintenance:
            self._schedule_maintenance()
        if not is_bulk or (True in link.channels and link.channels[True].transport is not None):
            return link.get_channel(is_bulk)
        now = asyncio.get_running_loop().time()
        if is_queued := self._is_member_busy() or self._are_handshakes_queued(now):
            self._sharing_end_time = max(self._sharing_end_time, now)
        if self._is_link_slow(now) or (is_large and not is_queued and now >= self._sharing_end_time):
            channel = link.get_channel(is_bulk=True)
            if self._sharing_end_time == -math.inf:  # Otherwise the call does not wait for the handshake.
                return channel
        return link.get_channel(is_bulk=False)

    def postpone_standbys(self) -> None:
        """In a mass join, standbys would triple the handshakes. Only the first call has an effect."""
        if self._standby_time == -math.inf:
            delay_seconds = self._handshake_backoff_fraction * IDLE_TIMEOUT_SECONDS
            self._standby_time = asyncio.get_running_loop().time() + delay_seconds

    def select_link(self, link: GatewayLink) -> None:
        if link in self.links[1:]:
            self.links = [link, *(other for other in self.links if other is not link)]
            self._start_sharing()
            self._apply_report()
            self._schedule_maintenance()

    def check_silence(self, channel: Channel, due_time: float, now: float) -> None:
        """Look for another gateway if `channel` has owed an answer since `due_time` and none has come."""
        if (link := next((link for link in self.links if channel in link.channels.values()), None)) is None:
            return
        now -= self._health.local_delay_seconds
        if channel.transport is None:
            # TCP needs one round trip, and a TLS handshake the gateway's CPU, for which it may queue.
            has_connected = self._has_connected or self.current.is_connected
            max_seconds = _SILENCE_SECONDS if has_connected else CHECK_INTERVAL_SECONDS
            if link.is_connected:  # The main connection has measured that round trip, with any proxy's delay.
                main = link.channels[False]
                max_seconds += min(2 * (main.accept_time - main.open_time), MAX_SILENCE_SECONDS)
            # A search lets the handshake go on, whereas an abandoned call starts one more.
            is_accepted = link is not self.current and channel.accept_time < math.inf
            is_silent = now - (channel.accept_time if is_accepted else channel.open_time) >= max_seconds
        else:
            is_overdue = now - max(due_time, channel.receive_time) >= _SILENCE_SECONDS
            is_silent = is_overdue and not _has_transfer(channel, now)
        if is_silent and link is self.current:
            self._start_search(channel)
        elif is_silent:
            self._abandon_link(link, "does not respond", keeps_transfers=True)

    def close(self, error: BodegaError) -> None:
        """A later call opens connections again."""
        for pending in (self._search, self._maintenance_timer):
            if pending is not None:
                pending.cancel()
        self._search, self._maintenance_timer, self._needs_maintenance = None, None, True
        self._start_sharing()
        for link in self.links:
            link.close(error)
        while self._retired_channels:
            self._retired_channels.pop().close(error)

    def _add_second_link(self) -> None:
        process, name = self.current.process, f"{self.current.name} (second connection)"
        self.links.append(GatewayLink(self._connector, process, name, self._handle_change))
        self.links[-1].gateway_count = self.current.gateway_count

    def _rank_other_links(self) -> list[GatewayLink]:
        """Among equally healthy ones the zones alternate, and within a zone the connected come first."""
        zone_counts = collections.Counter([self.current.process.zone])
        ranks = {}
        for link in sorted(self.links[1:], key=lambda link: not link.is_connected):
            ranks[link] = zone_counts[link.process.zone]
            zone_counts[link.process.zone] += 1
        links = {link.name: link for link in sorted(ranks, key=ranks.__getitem__)}
        return [links[name] for name in self._health.rank_peers(links)]

    def _handle_change(self, link: GatewayLink, channel: Channel) -> None:
        """`channel` has received a report, or is about to close."""
        if channel in self._retired_channels and (channel.is_closed or not channel.report.defects):
            self._retired_channels.remove(channel)
            channel.close(OutcomeUnknownError(f"the connection to {link.process.name} is not needed"))
        if channel not in link.channels.values():
            return
        if link.has_only_bulk_defect and not self._is_link_slow(channel.loop.time()):
            self._retire_channel(link, True, OutcomeUnknownError(f"{link.process.name} reports a defect"))
            self._start_sharing()
        has_connected = channel.receive_time > -math.inf
        # A gateway closes idle bulk connections.
        if not channel.is_closed or (has_connected and channel is not link.channels.get(False)):
            self._record_report(link, link.choose_report())
            return
        self._record_report(link, HealthReport())
        self._schedule_maintenance()
        if not has_connected:
            self._health.record_failure(link.name)
        if link is self.current:
            self._start_sharing()
            successor = self.get_link(1)
            if self._health.has_failed(successor.name):
                self._refresh_topology()  # Old credentials may name only gateways that have been replaced.
            if successor.is_connected or not has_connected:
                self.select_link(successor)
                self._abandon_link(link, "has failed")

    def _record_report(self, link: GatewayLink, report: HealthReport) -> None:
        if report != link.report:
            link.report = report
            self._health.record_defects(link.name, report.defects)
            self._apply_report()

    def _apply_report(self) -> None:
        self._health.record_gateway_suspects("current", self.current.report.suspects)
        if self.current.report.defects:
            self._defect_time = min(self._defect_time, asyncio.get_running_loop().time())
            self._start_search()
        else:
            self._defect_time, self._connection_counts = math.inf, {}

    def _abandon_link(self, link: GatewayLink, reason: str, keeps_transfers: bool = False) -> None:
        """Fail its calls, so that they are repeated elsewhere. The main connection may serve as a standby."""
        error = OutcomeUnknownError(f"{link.process.name} {reason}")
        for is_bulk, channel in list(link.channels.items()):
            if keeps_transfers and _has_transfer(channel, channel.loop.time()):
                continue
            # The rest of a large reply would compete with its repetition for the member's link.
            if is_bulk or channel.incomplete_byte_count > MAX_UNCREDITED_BYTES:
                self._retire_channel(link, is_bulk, error)
            elif not channel.is_closed:
                channel.fail_calls(error)
        self._record_report(link, link.choose_report())

    def _retire_channel(self, link: GatewayLink, is_bulk: bool, error: BodegaError) -> None:
        """Stop using a connection. Behind a load balancer it stays open while its gateway has a defect.

        Otherwise that gateway would have the fewest connections, and so be chosen for the new ones.
        """
        is_slow = self._is_link_slow(asyncio.get_running_loop().time())
        channel = link.channels.pop(is_bulk)
        is_sending = is_slow and channel.has_calls  # Its send buffer would delay the repeated transfers.
        if channel.transport is None or is_sending or not (link.is_balanced and channel.report.defects):
            channel.close(error)
            return
        self._retired_channels.append(channel)
        channel.fail_calls(error)
        node = self._runtime.network.get_peer(channel.transport).name

        def record_connection_count(ping: asyncio.Future[HealthReport]) -> None:
            if not ping.cancelled() and ping.exception() is None and self._defect_time < math.inf:
                self._connection_counts[node] = ping.result().connection_count or math.inf

        # After a ping, the gateway does not close the connection as idle.
        channel.start_call(Ping()).add_done_callback(record_connection_count)
        if len(self._retired_channels) > _RETIRED_CHANNEL_COUNT and not self._may_hold_more_connections(link):
            self._retired_channels.pop(0).close(error)

    def _may_hold_more_connections(self, link: GatewayLink) -> bool:
        """Whether the balancer may prefer the defective gateways because they have the fewest connections."""
        counts = self._connection_counts.values()
        return (
            0 < len(counts) < link.gateway_count
            and max(counts) < _FULL_GATEWAY_CONNECTION_COUNT
            and len(self._retired_channels) < _MAX_RETIRED_CHANNEL_COUNT
        )

    def _start_sharing(self) -> None:
        """Put bulk transfers on the main connection for a while, unless they would delay it for long."""
        if channels := [
            c for link in self.links for c in link.channels.values() if c.receive_time > -math.inf
        ]:
            self._has_connected = True
            now, self._sharing_end_time = channels[0].loop.time(), -math.inf
            if not self._is_link_slow(now):
                self._sharing_end_time = now + self._runtime.random.uniform(*_MAINTENANCE_DELAY_RANGE_SECONDS)

    def _ping_link(self, link: GatewayLink) -> asyncio.Future[HealthReport]:
        def record_answer(ping: asyncio.Future[HealthReport]) -> None:
            if not ping.cancelled() and ping.exception() is None and not channel.is_closed:
                self._health.record_reply(link.name, channel.receive_time - send_time)
                self._record_report(link, link.choose_report())  # A pushed one may be newer than the answer.

        channel = link.get_channel(is_bulk=False)
        send_time = channel.loop.time()
        if link.ping is None or not link.ping.cancel():
            link.ping_time = send_time
        link.ping = channel.start_call(Ping())
        link.ping.add_done_callback(record_answer)
        return link.ping

    def _start_search(self, silent_channel: Channel | None = None) -> None:
        """Without `silent_channel`, the reason is a defect."""
        if self._search is None or self._search.done():
            self._search = asyncio.create_task(self._search_gateways(self.current, silent_channel))
            self._schedule_maintenance()

    async def _search_gateways(self, old_link: GatewayLink, silent_channel: Channel | None) -> None:
        loop, is_silent = asyncio.get_running_loop(), silent_channel is not None
        receive_time = silent_channel.receive_time if silent_channel else math.inf

        def is_search_needed() -> bool:
            if silent_channel is None:
                return old_link is self.current and bool(old_link.report.defects)
            is_unchanged = silent_channel.receive_time == receive_time and not silent_channel.is_closed
            return old_link is self.current and is_unchanged

        if (link := await self._find_better_link(is_silent, is_search_needed)) is not None:
            if is_silent:
                self._health.record_failure(old_link.name)
            self._search = None
            self.select_link(link)
            if receive_time == -math.inf:  # The next bulk connection may be as slow to open.
                self._sharing_end_time = max(self._sharing_end_time, loop.time())
            reason = "does not respond" if is_silent else "reports a defect"
            self._abandon_link(old_link, reason, keeps_transfers=is_silent)
        elif is_search_needed() and -math.inf < receive_time <= loop.time() - MAX_SILENCE_SECONDS:
            # A middlebox that has dropped this idle connection has also dropped the standbys.
            error = OutcomeUnknownError(f"{old_link.process.name} does not respond")
            old_link.close_channel(silent_channel is old_link.channels.get(True), error)
        elif is_search_needed() and old_link.is_handshake_overdue(loop.time()):
            self._replace_other_connections(loop.time())

    def _replace_other_connections(self, now: float) -> None:
        """Keepalive probes end at a proxy, so only a new connection finds a gateway that was reset.

        The current link's handshake goes on, since it may merely be queued.
        """
        address = self.current.process.address
        if all(link.process.address != address for link in self.links[1:]):
            self._add_second_link()
        for link in self.links[1:]:
            is_dropped = link.is_connected and now - link.channels[False].receive_time >= MAX_SILENCE_SECONDS
            if is_dropped or (link.process.address == address and link.is_handshake_overdue(now)):
                link.close(OutcomeUnknownError(f"{link.process.name} does not respond"))

    async def _find_better_link(
        self, is_silent: bool, is_search_needed: Callable[[], bool]
    ) -> GatewayLink | None:
        """Ping the others in staggered, overlapping attempts (RFC 8305), and return the first that is fit."""
        loop = asyncio.get_running_loop()
        candidates = self._rank_other_links()[: None if is_silent else _MAX_ASKED_GATEWAY_COUNT - 1]
        standbys = [link for link in candidates if link.is_connected]
        stagger_seconds = min(CHECK_INTERVAL_SECONDS, _SILENCE_SECONDS / len(self.links))
        start_time = loop.time()
        end_time = start_time + _SILENCE_SECONDS
        pings: dict[asyncio.Future[HealthReport], GatewayLink] = {}
        while is_search_needed() and (candidates or loop.time() < end_time):
            # A standby that is slow to answer is probably busy with the members who have just moved to it.
            is_standby_awaited = loop.time() - start_time < _SILENCE_SECONDS and any(
                link in standbys for link in pings.values()
            )
            may_connect = not is_standby_awaited and self._may_open_connection(loop.time())
            if candidates and (candidates[0].is_connected or may_connect):
                if (link := candidates.pop(0)) in self.links:
                    pings[self._ping_link(link)] = link
                end_time = loop.time() + _SILENCE_SECONDS + self._health.local_delay_seconds
            if not pings:
                await asyncio.sleep(stagger_seconds)
                continue
            await asyncio.wait(pings, timeout=stagger_seconds, return_when=asyncio.FIRST_COMPLETED)
            for ping in [ping for ping in pings if ping.done()]:
                link = pings.pop(ping)
                has_answered = not ping.cancelled() and ping.exception() is None
                if has_answered and (is_silent or not link.report.defects) and is_search_needed():
                    return link
        return None

    def _may_open_connection(self, now: float) -> bool:
        """When thousands reconnect their handshakes queue for seconds, and more would only delay all."""
        now -= self._health.local_delay_seconds
        channels = (channel for link in self.links for channel in link.channels.values())
        if any(c.open_time > now and c.transport is None and not c.is_closed for c in channels):
            return False
        open_times = [link.channels[False].open_time for link in self.links if link.is_in_handshake]
        # A paused gateway also accepts connections, and a session must open within 2 s.
        timeout_seconds = (
            _OVERDUE_HANDSHAKE_SECONDS if self._has_connected else _SILENCE_SECONDS / max(1, len(open_times))
        )
        recent_count = sum(now - open_time < timeout_seconds for open_time in open_times)
        return recent_count < (1 if self.current.is_in_handshake else _MAX_HANDSHAKE_COUNT)

    def _is_member_busy(self) -> bool:
        """Handshakes also need the member's CPU, so optional ones wait while its event loop lags."""
        return self._health.local_delay_seconds >= _SILENCE_SECONDS

    def _are_handshakes_queued(self, now: float) -> bool:
        if (channel := self.current.channels.get(False)) is None or channel.is_closed:
            return False
        if channel.transport is None:
            return self._has_connected
        # TCP and TLS take one round trip each, and only TLS needs the gateway's CPU.
        queue_seconds = (channel.connect_time - channel.accept_time) - (
            channel.accept_time - channel.open_time
        )
        max_seconds = min(
            _HANDSHAKE_BACKOFF_FACTOR * (queue_seconds - CHECK_INTERVAL_SECONDS), IDLE_TIMEOUT_SECONDS
        )
        return now < channel.connect_time + self._handshake_backoff_fraction * max_seconds

    def _is_link_slow(self, now: float) -> bool:
        channels = (channel for link in self.links for channel in link.channels.values())
        return any(now - channel.slow_transfer_time < IDLE_TIMEOUT_SECONDS for channel in channels)

    def _schedule_maintenance(self) -> None:
        self._needs_maintenance = False
        if self._maintenance_timer is None:
            delay_seconds = self._runtime.random.uniform(*_MAINTENANCE_DELAY_RANGE_SECONDS)
            self._maintenance_timer = asyncio.get_running_loop().call_later(
                delay_seconds, self._maintain_links
            )

    def _maintain_links(self) -> None:
        """Repeats until the first choice is in use and the standbys are connected. Then no ping is sent."""
        now, self._maintenance_timer = asyncio.get_running_loop().time(), None
        self._has_connected |= self.current.is_connected
        if self._are_handshakes_queued(now) or (self._is_member_busy() and not self.current.report.defects):
            self._schedule_maintenance()
            return
        for link in self.links[1:]:
            if self._is_rebalance_due(link, now):
                error = OutcomeUnknownError(f"{link.process.name} reports a defect")
                for is_bulk in list(link.channels):
                    self._retire_channel(link, is_bulk, error)
            # TCP may back off for minutes after a partition. A handshake has its own timeout.
            if (
                link.ping is not None
                and not link.ping.done()
                and now - link.ping_time >= CALL_TIMEOUT_SECONDS
            ):
                if any(_has_transfer(channel, now) for channel in link.channels.values()):
                    self._schedule_maintenance()  # The ping may be queued behind that chunk.
                    continue
                link.ping.cancel()
                self._health.record_failure(link.name)
                if not link.is_in_handshake:
                    link.close(OutcomeUnknownError(f"{link.process.name} does not respond"))
        self._restore_links(now)
        if self.current.report.defects:
            self._start_search()
            self._schedule_maintenance()
        else:
            for link in self._rank_other_links()[_STANDBY_COUNT:]:
                if link is not self._first_link and not any(c.has_calls for c in link.channels.values()):
                    link.close(OutcomeUnknownError(f"the connection to {link.process.name} is not needed"))

    def _restore_links(self, now: float) -> None:
        """Return to the first choice, and connect the missing standbys."""
        first_link = self._first_link if self._first_link in self.links[1:] else None
        standbys = self._rank_other_links()[:_STANDBY_COUNT]
        missing_links = [link for link in standbys if link is not first_link and not link.is_connected]
        if first_link or missing_links:
            self._schedule_maintenance()
        is_incomplete = missing_links or (first_link and not first_link.is_connected)
        self._incomplete_time = min(self._incomplete_time, now) if is_incomplete else math.inf
        if may_connect := now >= self._incomplete_time + self._compute_handshake_delay():
            self._incomplete_time = math.inf
        if first_link and (may_connect or first_link.is_connected):
            self._ping_link(first_link).add_done_callback(functools.partial(self._return_to_link, first_link))
        if may_connect and now >= self._standby_time:
            for link in missing_links:
                self._ping_link(link)

    def _compute_handshake_delay(self) -> float:
        """A failed gateway's connections must not all be replaced while the others drain its backlog."""
        if not any(link.is_connected and not self._health.is_suspect(link.name) for link in self.links[1:]):
            return 0.0  # Without any standby, the next failure would need handshakes at once.
        connection_count = max(link.report.connection_count for link in self.links)
        max_seconds = min(_HANDSHAKE_SPACING_SECONDS * connection_count, IDLE_TIMEOUT_SECONDS)
        return self._handshake_backoff_fraction * max_seconds

    def _is_rebalance_due(self, link: GatewayLink, now: float) -> bool:
        """Only a new connection to a load balancer can lead to a gateway without a defect."""
        if not (link.is_balanced and link.is_connected and link.report.defects and self._defect_time <= now):
            return False
        if self._may_hold_more_connections(link):
            return True
        backoff_seconds = _REBALANCE_BACKOFF_FRACTION * (now - self._defect_time)
        return now - link.channels[False].connect_time >= min(backoff_seconds, _MAX_REBALANCE_BACKOFF_SECONDS)

    def _return_to_link(self, link: GatewayLink, ping: asyncio.Future[HealthReport]) -> None:
        if (
            not ping.cancelled()
            and ping.exception() is None
            and link.is_connected
            and not link.report.defects
        ):
            self.select_link(link)
