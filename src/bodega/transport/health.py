"""One process's view of which peers work. It only ranks: a suspect peer is asked last, never excluded.

A peer is suspect for one of three reasons:
- It has failed: it is silent or refuses connections (peer_monitor.py), or a store has refused a call.
- It reports a defect of its own, such as a slow disk (node/self_check.py, node/slow_node.py).
- It is a store, and a gateway of this process suspects it (gateway/routes.py).
"""

import asyncio
import collections
import math
from collections.abc import Callable, Iterable

import msgspec

from bodega.protocol.health_messages import Defect, HealthReport
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.waiting import ChangeSignal

CHECK_INTERVAL_SECONDS = 0.25  # Of every periodic check of calls and peers.
FAILURE_MEMORY_SECONDS = 10.0
_MAX_REFUSAL_AGE_SECONDS = 1.0  # An upload names a store that has refused it as a suspect for this long.
_PING_TIMEOUT_RANGE_SECONDS = (0.5, 4.0)
_ITERATIONS_PER_CONNECTION = 8  # Of the event loop, until it has seen a TCP connection accepted.
_MAX_LOCAL_DELAY_SECONDS = 3.0


def find_suspect_zones(suspects: Iterable[ProcessInfo]) -> set[str]:
    """Return the zones with `suspects` on two nodes or more. One server says nothing about its zone."""
    node_counts = collections.Counter({process.node: process.zone for process in suspects}.values())
    return {zone for zone, node_count in node_counts.items() if node_count > 1}


class HealthTable:
    def __init__(self, get_process: Callable[[str], ProcessInfo | None]) -> None:
        self.changed = ChangeSignal()  # Notified when `is_suspect` or `own_report` may have changed.
        self.own_report = HealthReport()
        self.local_delay_seconds = 0.0  # How much of a peer's silence the event loop's lag explains.
        # Gets a peer whose answer to a ping was late, or None if the cause may be on this node.
        self.on_delay: Callable[[str | None], None] = lambda _: None
        self._loop_lag_seconds = 0.0
        self._get_process = get_process
        self._failures: dict[str, asyncio.TimerHandle] = {}  # Each timer forgets its peer's last failure.
        self._refusal_times: dict[str, float] = {}  # Of the peers whose last failure is their own refusal.
        self._late_replies: dict[str, tuple[float, float]] = {}  # The raised ping timeout, and its expiry.
        self._defects: dict[str, tuple[Defect, ...]] = {}  # Only of the peers that report any.
        self._defective_nodes: set[str] = set()
        self._own_defects: set[tuple[Defect, str]] = set()  # With their sources.
        self.pacing_peers: set[str] = set()  # See HealthReport.is_pacing.
        self.adopts_gateway_suspects = True
        self._suspects_by_gateway: dict[str, tuple[str, ...]] = {}
        self._gateway_suspects: frozenset[str] = frozenset()

    def record_loop_lag(self, lag_seconds: float) -> None:
        """Take how late a periodic timer is. A single pause of the process does not count."""
        sustained_seconds, self._loop_lag_seconds = min(lag_seconds, self._loop_lag_seconds), lag_seconds
        self.local_delay_seconds = min(
            _ITERATIONS_PER_CONNECTION * max(0.0, sustained_seconds), _MAX_LOCAL_DELAY_SECONDS
        )

    def record_reply(self, name: str, latency_seconds: float) -> None:
        min_seconds, max_seconds = _PING_TIMEOUT_RANGE_SECONDS
        if min_seconds <= latency_seconds <= max_seconds:  # A later reply ends an outage.
            timeout_seconds = min(2 * self.get_ping_timeout(name), 2 * latency_seconds, max_seconds)
            self._late_replies[name] = (
                timeout_seconds,
                asyncio.get_running_loop().time() + FAILURE_MEMORY_SECONDS,
            )
        self._forget_failure(name)

    def record_failure(self, name: str, is_refusal: bool = False) -> None:
        if name in self._failures:
            self._failures[name].cancel()
        else:
            self.changed.notify_waiters()
        loop = asyncio.get_running_loop()
        self._failures[name] = loop.call_later(FAILURE_MEMORY_SECONDS, self._forget_failure, name)
        if is_refusal:
            self._refusal_times[name] = loop.time()
        else:
            self._refusal_times.pop(name, None)

    def record_defects(self, name: str, defects: tuple[Defect, ...]) -> None:
        if defects != self._defects.get(name, ()):
            self._defects = {n: d for n, d in (self._defects | {name: defects}).items() if d}
            names = (n for n, d in self._defects.items() if d != (Defect.NO_ROUTE,))
            self._defective_nodes = {process.node for process in self._list_processes(names)}
            self.changed.notify_waiters()

    def record_gateway_suspects(self, gateway: str, names: tuple[str, ...]) -> None:
        self._suspects_by_gateway[gateway] = names if self.adopts_gateway_suspects else ()
        if (
            suspects := frozenset[str]().union(*self._suspects_by_gateway.values())
        ) != self._gateway_suspects:
            self._gateway_suspects = suspects
            self.changed.notify_waiters()

    def report_defect(self, defect: Defect, is_present: bool, source: str = "") -> None:
        """This process's own report has `defect` for as long as any `source` finds it present."""
        (self._own_defects.add if is_present else self._own_defects.discard)((defect, source))
        defects = tuple(sorted({defect for defect, _ in self._own_defects}))
        self._set_own_report(msgspec.structs.replace(self.own_report, defects=defects))

    def report_suspects(self, names: Iterable[str]) -> None:
        self._set_own_report(msgspec.structs.replace(self.own_report, suspects=tuple(names)))

    def record_pacing(self, name: str, is_pacing: bool) -> None:
        if is_pacing != (name in self.pacing_peers):
            self.pacing_peers ^= {name}
            self.changed.notify_waiters()

    def report_pacing(self, is_pacing: bool) -> None:
        self._set_own_report(msgspec.structs.replace(self.own_report, is_pacing=is_pacing))

    def has_failed(self, name: str) -> bool:
        return name in self._failures

    def has_defect(self, name: str) -> bool:
        return name in self._defects

    def is_suspect(self, name: str) -> bool:
        return name in self._failures or self.is_reported(name)

    def is_suspect_for_others(self, name: str) -> bool:
        """Like `is_suspect`, without an old refusal: asking such a peer again costs only a round trip."""
        refusal_age_seconds = asyncio.get_running_loop().time() - self._refusal_times.get(name, math.inf)
        return (
            self.is_reported(name)
            if refusal_age_seconds > _MAX_REFUSAL_AGE_SECONDS
            else self.is_suspect(name)
        )

    def is_reported(self, name: str) -> bool:
        """Tell whether the peer itself, another process of its node or the gateway advises against it."""
        if name in self._defects or name in self._gateway_suspects:
            return True
        process = self._get_process(name) if self._defective_nodes else None
        return process is not None and process.node in self._defective_nodes

    def get_ping_timeout(self, name: str) -> float:
        """It doubles with each late reply, so that a busy or distant peer is not taken for a dead one."""
        timeout_seconds, expiry_time = self._late_replies.get(name, (0.0, -math.inf))
        is_raised = asyncio.get_running_loop().time() < expiry_time
        return timeout_seconds if is_raised else _PING_TIMEOUT_RANGE_SECONDS[0]

    def rank_peers(self, names: Iterable[str]) -> list[str]:
        """Keep the order, but put the suspect peers last, and of those the most recently failed.

        Before them come the peers on a failed one's node or in a suspect zone, as they may have failed too.
        """
        if not (self._failures or self._defects or self._gateway_suspects):
            return list(names)
        failed_processes = self._list_processes([*self._failures, *self._gateway_suspects])
        failed_nodes = {process.node for process in failed_processes}
        failed_zones = find_suspect_zones(failed_processes)

        def compute_rank(name: str) -> tuple[bool, float, bool, bool, bool]:
            process = self._get_process(name)
            return (
                name in self._gateway_suspects,  # A failure of a store may be a mere refusal.
                self._failures[name].when() if name in self._failures else -math.inf,
                self.is_suspect(name),
                process is not None and process.node in failed_nodes,
                process is not None and process.zone in failed_zones,
            )

        return sorted(names, key=compute_rank)

    def _list_processes(self, names: Iterable[str]) -> list[ProcessInfo]:
        return [process for name in names if (process := self._get_process(name)) is not None]

    def _set_own_report(self, report: HealthReport) -> None:
        if report != self.own_report:
            self.own_report = report
            self.changed.notify_waiters()

    def _forget_failure(self, name: str) -> None:
        if (timer := self._failures.pop(name, None)) is not None:
            timer.cancel()
            self._refusal_times.pop(name, None)
            self.changed.notify_waiters()
