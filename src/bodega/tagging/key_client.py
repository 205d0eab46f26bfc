"""Spreads evaluations over the key service's processes, and fails over between them."""

import asyncio
import collections
import logging
import math
from typing import NamedTuple

from bodega.protocol.access.key_messages import ELEMENT_BYTES, EvaluateElements
from bodega.protocol.errors import BodegaError, InputError, QuotaExceededError, RetryableError
from bodega.protocol.health_messages import Ping
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessRole
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

# In elements. Two of the smallest batches need no credit, which saves a slow link a round trip.
MIN_BATCH_SIZE, MAX_BATCH_SIZE = 1008, 8064
_SLACK_SECONDS = 10.0
_MAX_TIMEOUT_SECONDS = 30.0
_EXCLUSION_SECONDS = 60.0  # After a quota error, since the operator may raise the quota.
_OUTAGE_PING_RANGE_SECONDS = (0.1, 1.0)
_OUTAGE_TOPOLOGY_REFRESH_SECONDS = 5.0


class _Exclusion(NamedTuple):
    end_time: float
    error: BodegaError


class KeyClient:
    def __init__(self, router: Router) -> None:
        self.batch_size = MIN_BATCH_SIZE  # The elements that the next call should have.
        self._router = router
        self._call_counts: collections.Counter[str] = collections.Counter()
        # By process name. Such a process gets no batch until it answers a ping.
        self._failures: dict[str, RetryableError] = {}
        self._exclusions: dict[str, _Exclusion] = {}
        self._outage_lock = asyncio.Lock()  # Its holder pings for all waiting calls.
        self._last_refresh_time = -math.inf
        self._timeout_seconds = CALL_TIMEOUT_SECONDS
        self._is_link_slow = False

    @property
    def wait_reason(self) -> str | None:
        """Why no process can be asked, or None if no call is waiting for one."""
        if not self._outage_lock.locked():
            return None
        errors = [*(exclusion.error for exclusion in self._exclusions.values()), *self._failures.values()]
        return "waiting for the key service: " + "; ".join(dict.fromkeys(map(str, errors[:3])))

    async def evaluate_elements(self, request: EvaluateElements, is_urgent: bool) -> tuple[str, bytes]:
        """Return the name of the process that answered, and its unchecked answer. Wait out an outage."""
        while True:
            name = await self._wait_for_process()
            self._call_counts[name] += 1
            try:
                return name, await self._call_process(name, request, is_urgent)
            except QuotaExceededError as error:
                self.exclude_process(name, error, _EXCLUSION_SECONDS)
            except RetryableError as error:
                self._record_failure(name, error)
            finally:
                self._call_counts[name] -= 1

    def exclude_process(self, name: str, error: BodegaError, duration_seconds: float = math.inf) -> None:
        """Stop using a process, by default permanently. Once all are excluded, calls raise `error`."""
        end_time = asyncio.get_running_loop().time() + duration_seconds
        if name not in self._exclusions:
            logger.warning("skipping key service process %s: %s", name, error)
        if name not in self._exclusions or self._exclusions[name].end_time < end_time:
            self._exclusions[name] = _Exclusion(end_time, error)

    async def _wait_for_process(self) -> str:
        while (name := self._choose_process()) is None:
            async with self._outage_lock:
                if self._choose_process() is None:
                    await self._search_for_process()
        return name

    def _list_allowed_processes(self) -> list[str]:
        now = asyncio.get_running_loop().time()
        self._exclusions = {name: entry for name, entry in self._exclusions.items() if entry.end_time > now}
        names = self._router.topology.get_process_names(ProcessRole.KEY_SERVICE)
        return [name for name in names if name not in self._exclusions]

    def _choose_process(self) -> str | None:
        """Return the working process with the fewest of this client's calls."""
        names, health = self._list_allowed_processes(), self._router.health
        if not (candidates := [name for name in names if name not in self._failures]):
            return None
        for name in names:
            if name in self._failures and not health.has_failed(name):
                health.record_failure(name)  # Prevents further pings until this failure expires.
                self._router.start_background_task(self._ping_process(name))
        self._router.runtime.random.shuffle(candidates)
        return min(candidates, key=lambda name: (health.is_reported(name), self._call_counts[name]))

    async def _search_for_process(self) -> None:
        """Look for new processes, and ping the one whose failure is the oldest."""
        now = asyncio.get_running_loop().time()
        if now >= self._last_refresh_time + _OUTAGE_TOPOLOGY_REFRESH_SECONDS:
            self._last_refresh_time = now
            refresh = self._router.start_background_task(self._router.refresh_topology())
            if not self._list_allowed_processes():
                await refresh
        if not (names := self._list_allowed_processes()):
            for _, error in self._exclusions.values():
                raise type(error)(f"no key service process is usable: {error}")
            raise InputError("the tag scheme needs a key service, but the cluster's topology has none")
        name = self._router.health.rank_peers(names)[0]
        if failure := self._failures.get(name):
            delay_seconds = self._router.runtime.random.uniform(*_OUTAGE_PING_RANGE_SECONDS)
            await asyncio.sleep(failure.retry_after_seconds + delay_seconds)
            await self._ping_process(name)

    async def _ping_process(self, name: str) -> None:
        start_time = asyncio.get_running_loop().time()
        try:
            await self._router.call_process(name, Ping())
        except RetryableError as error:
            self._record_failure(name, error)
            return
        except BodegaError:
            pass  # It is reachable. The next batch gets the same error and raises it to its caller.
        self._failures.pop(name, None)
        self._router.health.record_reply(name, asyncio.get_running_loop().time() - start_time)

    def _record_failure(self, name: str, error: RetryableError) -> None:
        self._failures[name] = error
        self._router.health.record_failure(name)

    async def _call_process(self, name: str, request: EvaluateElements, is_urgent: bool) -> bytes:
        loop, element_count = asyncio.get_running_loop(), len(request.elements) // ELEMENT_BYTES
        start_time = loop.time()
        answer = await self._router.call_process(
            name,
            request,
            self._timeout_seconds,
            slack_seconds=0.0 if is_urgent or self._is_link_slow else _SLACK_SECONDS,
        )
        # A waiting call gets three PROGRESS frames per timeout, so a long queue needs a long timeout.
        self._timeout_seconds = min(max(loop.time() - start_time, CALL_TIMEOUT_SECONDS), _MAX_TIMEOUT_SECONDS)
        channels = self._router.list_channels()
        self._adjust_batch_size(element_count, any(c.slow_transfer_time > start_time for c in channels))
        return answer

    def _adjust_batch_size(self, element_count: int, was_transfer_slow: bool) -> None:
        """Follow the link's speed, not the wait in a queue: small batches would add to an overload.

        Only a call of about the current size says anything about that size.
        """
        if not was_transfer_slow and element_count > self.batch_size // 2:
            self.batch_size = min(2 * self.batch_size, MAX_BATCH_SIZE)
        elif was_transfer_slow and element_count <= self.batch_size:
            self.batch_size = max(self.batch_size // 2, MIN_BATCH_SIZE)
        self._is_link_slow = was_transfer_slow and self.batch_size == MIN_BATCH_SIZE
