"""Spreads evaluations over the key service's processes, and fails over between them."""

import asyncio
import logging
import math

import msgspec

from bodega.protocol.errors import (
    BodegaError,
    InputError,
    QuotaExceededError,
    RetryableError,
)
from bodega.protocol.key_messages import EvaluateElements
from bodega.protocol.topology import ProcessRole
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_EVALUATION_TIMEOUT_SECONDS = 120.0  # Above the wait in a full queue; probes detect a failure sooner.
_PROBE_INTERVAL_SECONDS = 1.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0
_EXCLUSION_SECONDS = 60.0
_TOPOLOGY_REFRESH_SECONDS = 5.0


class _Replica(msgspec.Struct):
    call_count: int = 0
    failure_count: int = 0  # Since its last answer.
    retry_time: float = -math.inf
    error: BodegaError | None = None


class KeyClient:
    def __init__(self, router: Router) -> None:
        self.wait_reason: str | None = None  # Why no process can be asked; None after an answer.
        self._router = router
        self._replicas: dict[str, _Replica] = {}
        self._next_refresh_time = -math.inf

    async def evaluate_elements(self, elements: bytes) -> tuple[str, bytes]:
        """Return the name of the process that answered, and its unchecked answer. Wait out an outage."""
        while True:
            name = await self._choose_process()
            replica = self._replicas[name]
            replica.call_count += 1
            try:
                if replica.failure_count:  # Only a process that answers again is sent a batch.
                    await self._probe_process(name)
                evaluated_elements = await self._call_process(name, elements)
            except QuotaExceededError as error:
                self.exclude_process(name, error)
            except RetryableError as error:
                self._schedule_retry(replica, error)
            else:
                replica.failure_count = 0
                self.wait_reason = None
                return name, evaluated_elements
            finally:
                replica.call_count -= 1

    def exclude_process(self, name: str, error: BodegaError) -> None:
        """Stop using a process for a while. Once every process is excluded, calls raise `error`."""
        replica = self._replicas[name]
        now = asyncio.get_running_loop().time()
        if replica.retry_time <= now:
            logger.warning("skipping key service process %s: %s", name, error)
        replica.error = error
        replica.retry_time = now + _EXCLUSION_SECONDS

    def _schedule_retry(self, replica: _Replica, error: RetryableError) -> None:
        now = asyncio.get_running_loop().time()
        if replica.retry_time > now:  # Concurrent calls fail together; they count once.
            return
        delay = error.retry_after_seconds
        if not delay:
            delay = min(_MAX_BACKOFF_SECONDS, _MIN_BACKOFF_SECONDS * 2 ** min(replica.failure_count, 16))
            replica.failure_count += 1
        replica.error = error
        replica.retry_time = now + delay * self._router.runtime.random.uniform(1.0, 1.5)

    async def _choose_process(self) -> str:
        loop = asyncio.get_running_loop()
        while True:
            names = self._router.topology.get_process_names(ProcessRole.KEY_SERVICE)
            if not names:
                raise InputError("the tag scheme needs a key service, but the cluster's topology has none")
            replicas = {name: self._replicas.setdefault(name, _Replica()) for name in names}
            now = loop.time()
            # A process that has failed gets one call at a time, so it delays one batch at most.
            if candidates := [
                name
                for name, replica in replicas.items()
                if replica.retry_time <= now and not (replica.failure_count and replica.call_count)
            ]:
                self._router.runtime.random.shuffle(candidates)
                return min(candidates, key=lambda name: replicas[name].call_count)
            errors = [replica.error for replica in replicas.values() if replica.error]
            if all(replica.retry_time > now for replica in replicas.values()) and not any(
                isinstance(error, RetryableError) for error in errors
            ):
                raise type(errors[0])(f"no key service process is usable: {errors[0]}")
            self.wait_reason = "waiting for the key service: " + "; ".join(map(str, errors[:3]))
            if now >= self._next_refresh_time and any(replica.failure_count for replica in replicas.values()):
                self._next_refresh_time = now + _TOPOLOGY_REFRESH_SECONDS
                await self._router.refresh_topology()
            await asyncio.sleep(_MIN_BACKOFF_SECONDS)

    async def _call_process(self, name: str, elements: bytes) -> bytes:
        """Wait in the process's queue for as long as it answers probes, so that load is not duplicated."""
        request = EvaluateElements(elements)
        call = asyncio.ensure_future(self._router.call_process(name, request, _EVALUATION_TIMEOUT_SECONDS))
        try:
            while not (await asyncio.wait([call], timeout=_PROBE_INTERVAL_SECONDS))[0]:
                await self._probe_process(name)
            return call.result()
        finally:
            if not call.cancel() and not call.cancelled():
                call.exception()  # Marks it as retrieved.

    async def _probe_process(self, name: str) -> None:
        await self._router.call_process(name, EvaluateElements(b""))
