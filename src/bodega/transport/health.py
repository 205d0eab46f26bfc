"""One process's view of which peers work. It only ranks: a suspect peer is asked last, never excluded."""

import asyncio
from collections.abc import Callable, Iterable

from bodega.runtime.waiting import ChangeSignal

_FAILURE_MEMORY_SECONDS = 10.0


class HealthTable:
    def __init__(self, get_zone: Callable[[str], str]) -> None:
        self.changed = ChangeSignal()  # Notified when a peer becomes suspect or stops being so.
        self._get_zone = get_zone
        self._failures: dict[str, asyncio.TimerHandle] = {}  # Each timer forgets its peer's last failure.

    def record_reply(self, name: str, latency_seconds: float) -> None:
        self._forget_failure(name)

    def record_failure(self, name: str) -> None:
        if name in self._failures:
            self._failures[name].cancel()
        else:
            self.changed.notify_waiters()
        loop = asyncio.get_running_loop()
        self._failures[name] = loop.call_later(_FAILURE_MEMORY_SECONDS, self._forget_failure, name)

    def is_suspect(self, name: str) -> bool:
        return name in self._failures

    def rank_peers(self, names: Iterable[str]) -> list[str]:
        """Keep the order, but put the suspect peers last, and before them the other peers of their zones."""
        zones = set(map(self._get_zone, self._failures))
        times = {name: timer.when() for name, timer in self._failures.items()}
        return sorted(names, key=lambda name: (times.get(name, 0.0), self._get_zone(name) in zones))

    def _forget_failure(self, name: str) -> None:
        if (timer := self._failures.pop(name, None)) is not None:
            timer.cancel()
            self.changed.notify_waiters()
