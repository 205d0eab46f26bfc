"""Observed progress: how long each peer takes for a transfer, beside the peers that do the same work.

A call is *overdue* once it has taken several times as long as those peers have needed recently. That may be
a load on all of them, so it only starts a trial of the peer (node/slow_node.py). The call *lags* if one of
them has meanwhile finished such work five times as fast. Its caller then repeats the work elsewhere, and new
work avoids the peer for a few seconds. See journal/routing-by-progress.md.
"""

import asyncio
import collections
import dataclasses
import math
import statistics
from collections.abc import Callable, Hashable
from typing import Any

from bodega.protocol.topology import ProcessInfo

_DUE_FACTOR = 3.0
_LAG_FACTOR = 5.0  # Among equally loaded peers, a queue of three or four calls is common.
_MIN_DUE_SECONDS = 0.15
_UNREFERENCED_DUE_SECONDS = 1.0  # Applies while no other peer has done the same work.
_CONFIRMATION_SECONDS = 0.02  # After a stall of this process, timers run before the replies are read.
_CHECK_AGE_FRACTION = 0.25
_LAG_MEMORY_SECONDS = 3.0
_SAMPLE_LIFETIME_SECONDS = 60.0
_CALL_OVERHEAD_BYTES = 2**20  # A round trip and a sync cost about as much as this many bytes.
_DECAY_WEIGHT = 0.2
_REPEATED_FRACTION = 0.1
_MAX_REPEAT_BURST_BYTES = 32 * 2**20


@dataclasses.dataclass(slots=True)
class _PeerCost:
    """Seconds per byte of one kind of call. A slower call raises it at once, and faster ones decay it."""

    seconds_per_byte: float = 0.0
    sample_time: float = -math.inf
    # The start time and weighted size of each call in flight, oldest first.
    calls: dict[asyncio.Future[Any], tuple[float, int]] = dataclasses.field(default_factory=dict)

    def estimate_cost(self, now: float) -> float | None:
        """The oldest call in flight is a lower bound. Return None without any recent call."""
        costs = [self.seconds_per_byte] if now - self.sample_time < _SAMPLE_LIFETIME_SECONDS else []
        if self.calls:
            start_time, byte_count = next(iter(self.calls.values()))
            costs.append((now - start_time) / byte_count)
        return max(costs, default=None)


class ProgressTable:
    def __init__(self, get_process: Callable[[str], ProcessInfo | None]) -> None:
        self.on_overdue: Callable[[str], None] = lambda _: None  # Gets the peer of an overdue call.
        self.lagging_call_count = 0
        self.repeated_byte_count = 0
        self._get_process = get_process
        self._costs: dict[Hashable, dict[str, _PeerCost]] = collections.defaultdict(dict)  # By kind and peer.
        self._lagging_calls: dict[asyncio.Future[Any], str] = {}  # In flight, with their peers.
        self._lag_end_times: dict[str, float] = {}
        self._repeat_budget_bytes: float = _MAX_REPEAT_BURST_BYTES

    def track_call(
        self,
        peer: str,
        kind: Hashable,
        call: asyncio.Future[Any],
        byte_count: int,
        on_lag: Callable[[], object] = lambda: None,
        max_seconds: float = math.inf,
        count_bytes: Callable[[Any], int] | None = None,
    ) -> None:
        """Compare `call` with other peers' calls of the same `kind`. `on_lag` is called at most once.

        After `max_seconds`, an overdue call lags even if no other peer has had work meanwhile.
        `count_bytes` gets the result of a call that may transfer less than `byte_count`.
        """
        loop = asyncio.get_running_loop()
        cost = self._costs[kind].get(peer) or self._costs[kind].setdefault(peer, _PeerCost())
        cost.calls[call] = start_time, weighted_byte_count = loop.time(), byte_count + _CALL_OVERHEAD_BYTES

        timer: asyncio.TimerHandle

        def check_call(was_overdue: bool) -> None:
            nonlocal timer
            age_seconds = loop.time() - start_time
            due_seconds = self._compute_due_seconds(peer, kind, weighted_byte_count, loop.time())
            if was_overdue and age_seconds >= due_seconds and not call.done():
                self.on_overdue(peer)
                cost_so_far = age_seconds / weighted_byte_count
                if age_seconds >= max_seconds or self._has_faster_peer(peer, kind, start_time, cost_so_far):
                    self._lagging_calls[call] = peer
                    self.lagging_call_count += 1
                    on_lag()
                    return
            is_newly_overdue = age_seconds >= due_seconds and not was_overdue
            delay_seconds = _CONFIRMATION_SECONDS if is_newly_overdue else _CHECK_AGE_FRACTION * age_seconds
            timer = loop.call_later(delay_seconds, check_call, age_seconds >= due_seconds)

        def record_sample(_: object) -> None:
            nonlocal check_call
            timer.cancel()
            del check_call  # It refers to itself, and that cycle would retain the call's payload.
            del cost.calls[call]
            now = loop.time()
            if has_lagged := self._lagging_calls.pop(call, None) is not None:
                self._lag_end_times[peer] = now + _LAG_MEMORY_SECONDS
            if has_succeeded := not call.cancelled() and call.exception() is None:
                budget_bytes = self._repeat_budget_bytes + _REPEATED_FRACTION * byte_count
                self._repeat_budget_bytes = min(budget_bytes, _MAX_REPEAT_BURST_BYTES)
            # A blob's short last chunk would make its peer look faster than all that transfer whole chunks.
            is_short = has_succeeded and count_bytes and count_bytes(call.result()) < byte_count / 2
            if (has_succeeded and not is_short) or has_lagged:
                sample = (now - start_time) / weighted_byte_count
                is_recent = now - cost.sample_time < _SAMPLE_LIFETIME_SECONDS
                excess = max(0.0, cost.seconds_per_byte - sample) if is_recent else 0.0
                cost.seconds_per_byte, cost.sample_time = sample + (1 - _DECAY_WEIGHT) * excess, now

        timer = loop.call_later(_MIN_DUE_SECONDS, check_call, False)
        call.add_done_callback(record_sample)

    def is_lagging(self, peer: str) -> bool:
        if peer in self._lag_end_times and asyncio.get_running_loop().time() >= self._lag_end_times[peer]:
            del self._lag_end_times[peer]
        return peer in self._lag_end_times or peer in self._lagging_calls.values()

    @property
    def may_repeat(self) -> bool:
        """Repetitions add at most _REPEATED_FRACTION to the bytes of the tracked calls, after a burst."""
        return self._repeat_budget_bytes > 0

    def record_repetition(self, byte_count: int) -> None:
        self._repeat_budget_bytes -= byte_count
        self.repeated_byte_count += byte_count

    def get_metrics(self) -> dict[str, float]:
        return {
            "lagging_calls_total": self.lagging_call_count,
            "repeated_bytes_total": self.repeated_byte_count,
        }

    def _compute_due_seconds(self, peer: str, kind: Hashable, byte_count: int, now: float) -> float:
        """The reference is the median of the other peers: of those in the peer's zone, if it has any."""
        zone = self._get_zone(peer)
        costs = {
            name: estimate
            for name, cost in self._costs[kind].items()
            if name != peer and (estimate := cost.estimate_cost(now)) is not None
        }
        references = [cost for name, cost in costs.items() if self._get_zone(name) == zone] or [
            *costs.values()
        ]
        if not references:
            return _UNREFERENCED_DUE_SECONDS
        return max(_MIN_DUE_SECONDS, _DUE_FACTOR * statistics.median(references) * byte_count)

    def _has_faster_peer(self, peer: str, kind: Hashable, min_time: float, seconds_per_byte: float) -> bool:
        now = asyncio.get_running_loop().time()
        return any(
            name != peer
            and cost.sample_time > min_time
            and _LAG_FACTOR * (cost.estimate_cost(now) or 0.0) <= seconds_per_byte
            for name, cost in self._costs[kind].items()
        )

    def _get_zone(self, name: str) -> str | None:
        return process.zone if (process := self._get_process(name)) else None
