"""The failure detector of a server or an operator: tells a dead peer from a slow call.

A call may wait seconds for a disk, but a lost peer must cost less than one. So a peer is pinged when it owes
an answer and has sent nothing, or when its connection fails. Any byte from it ends the suspicion. A healthy
cluster therefore sends no pings, and a peer that is merely busy passes as long as it sends anything.
"""

import asyncio
import logging
import math
from collections.abc import Callable

from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Ping
from bodega.runtime.tasks import cancel_futures, cancel_tasks
from bodega.transport.channel import Channel
from bodega.transport.health import CHECK_INTERVAL_SECONDS, HealthTable

logger = logging.getLogger(__name__)

# A connection that is silent this long is closed, because TCP may back off for minutes after a partition.
# A busy server is silent too, and each new connection costs it a handshake.
MAX_SILENCE_SECONDS = 14.0
# A reply in this range starts a trial of its node. A later one ends an outage.
_LATE_REPLY_RANGE_SECONDS = (0.15, 4.0)


class PeerMonitor:
    def __init__(
        self,
        health: HealthTable,
        find_channel: Callable[[str], Channel | None],
        list_open_channels: Callable[[str], list[Channel]],
    ) -> None:
        """`find_channel` connects if necessary, and returns None for a peer that has left the cluster."""
        self._health = health
        self._find_channel = find_channel
        self._list_open_channels = list_open_channels
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._silent_seconds: dict[str, float] = {}  # Of each peer's latest probe.
        self._last_late_reply = ("", -math.inf)  # Its node and time.

    def check_silence(self, channel: Channel, send_time: float, due_time: float, now: float) -> bool:
        """Call periodically for each unanswered call. Return whether its peer has failed without a sign."""
        name = channel.process.name
        if name not in self._probes:
            if now - max(due_time, channel.receive_time) >= CHECK_INTERVAL_SECONDS:
                self.start_probe(name)
            return False
        # The failure may be an old refusal, so the peer must also be silent, and have had time for this call.
        is_silent = now - channel.receive_time >= self._health.get_ping_timeout(name)
        return self._health.has_failed(name) and is_silent and now - send_time >= CHECK_INTERVAL_SECONDS

    def start_probe(self, name: str) -> None:
        """Ping the peer until it is heard from, and keep the table up to date meanwhile."""
        if name not in self._probes:
            self._silent_seconds[name] = 0.0
            self._probes[name] = asyncio.create_task(self._probe_peer(name))
            self._probes[name].add_done_callback(lambda _: self._probes.pop(name))

    def list_silent_peers(self, min_seconds: float) -> list[str]:
        """Return the peers that have failed every ping for `min_seconds`."""
        return sorted(name for name in self._probes if self._silent_seconds[name] >= min_seconds)

    async def close(self) -> None:
        await cancel_tasks(self._probes.values())

    def _report_late_reply(self, channel: Channel) -> None:
        """The cause may be on this node only if another node has been late too."""
        now, (last_node, last_time) = channel.loop.time(), self._last_late_reply
        self._last_late_reply = channel.process.node, now
        self._health.on_delay(channel.process.name)
        if last_node != channel.process.node and now - last_time < _LATE_REPLY_RANGE_SECONDS[1]:
            self._health.on_delay(None)

    async def _probe_peer(self, name: str) -> None:
        loop, health = asyncio.get_running_loop(), self._health
        start_time = loop.time()
        while (channel := self._find_channel(name)) is not None:
            send_time, timeout_seconds = loop.time(), health.get_ping_timeout(name)
            ping = channel.start_call(Ping())
            try:
                # In two steps: if this process stalls during the first, it reads its sockets in the second.
                for _ in range(2):
                    await asyncio.wait([ping], timeout=timeout_seconds / 2)
                if ping.done() and ping.exception() is None:
                    # Not the reply's own: a newer report may have arrived together with it.
                    health.record_defects(name, channel.report.defects)
                is_heard = ping.done() or any(
                    c.receive_time > max(send_time, c.connect_time) for c in self._list_open_channels(name)
                )
            finally:
                cancel_futures([ping])
            if is_heard and not channel.is_closed:
                if _LATE_REPLY_RANGE_SECONDS[0] <= loop.time() - start_time <= _LATE_REPLY_RANGE_SECONDS[1]:
                    self._report_late_reply(channel)
                health.record_reply(name, loop.time() - start_time if health.has_failed(name) else 0.0)
                return
            if not health.has_failed(name):
                logger.debug("%s does not answer", name)
            health.record_failure(name)
            self._silent_seconds[name] += timeout_seconds  # A stall of this process counts as one ping.
            if channel.is_closed:
                await asyncio.sleep(timeout_seconds)
            elif channel.record_silence(send_time) >= MAX_SILENCE_SECONDS:
                channel.close(OutcomeUnknownError(f"{name} has been silent for {MAX_SILENCE_SECONDS:g} s"))
