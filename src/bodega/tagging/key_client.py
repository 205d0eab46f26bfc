"""Spreads evaluations over the key service's processes, and fails over between them."""

import asyncio
import logging
import math
from collections.abc import Coroutine
from typing import Any

import msgspec

from bodega.protocol.errors import BodegaError, InputError, QuotaExceededError, RetryableError
from bodega.protocol.key_messages import ELEMENT_BYTES, EvaluateElements
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_tasks
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_EVALUATION_TIMEOUT_SECONDS = 120.0  # Above the wait in a full queue; probes detect a failure sooner.
_PROBE_INTERVAL_SECONDS = 1.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0
_EXCLUSION_SECONDS = 60.0  # After a quota error, since the operator may raise the quota.
# In elements. The size doubles while calls are fast and halves while they are slow, so that the batches
# in flight occupy a slow link for only about _SLOW_CALL_SECONDS.
_MIN_BATCH_SIZE, _INITIAL_BATCH_SIZE, MAX_BATCH_SIZE = 512, 1024, 8192
_FAST_CALL_SECONDS, _SLOW_CALL_SECONDS = 0.5, 2.0
_TOPOLOGY_REFRESH_SECONDS = 300.0
_OUTAGE_TOPOLOGY_REFRESH_SECONDS = 5.0


class _Replica(msgspec.Struct):
    call_count: int = 0
    failure_count: int = 0  # While it is not 0, the process gets probes but no batches.
    is_probing: bool = False
    retry_time: float = -math.inf
    error: BodegaError | None = None


class KeyClient:
    """Close it to cancel its background probes."""

    def __init__(self, router: Router) -> None:
        self.batch_size = _INITIAL_BATCH_SIZE  # The elements that the next call should have.
        self._router = router
        self._replicas: dict[str, _Replica] = {}
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._last_refresh_time = -math.inf
        self._waiting_call_count = 0

    @property
    def wait_reason(self) -> str | None:
        """Why no process can be asked, or None if no call is waiting for one."""
        if not self._waiting_call_count:
            return None
        reasons = [str(replica.error) for replica in self._get_replicas().values() if replica.error]
        return "waiting for the key service: " + "; ".join(reasons[:3])

    async def evaluate_elements(self, elements: bytes) -> tuple[str, bytes]:
        """Return the name of the process that answered, and its unchecked answer. Wait out an outage."""
        while True:
            name = await self._wait_for_process()
            replica = self._replicas[name]
            replica.call_count += 1
            try:
                return name, await self._call_process(name, elements)
            except QuotaExceededError as error:
                self.exclude_process(name, error, _EXCLUSION_SECONDS)
            except RetryableError as error:
                self._schedule_retry(replica, error)
            finally:
                replica.call_count -= 1

    def exclude_process(self, name: str, error: BodegaError, duration_seconds: float = math.inf) -> None:
        """Stop using a process, by default permanently. Once all are excluded, calls raise `error`."""
        replica = self._replicas[name]
        now = asyncio.get_running_loop().time()
        if replica.retry_time <= now:
            logger.warning("skipping key service process %s: %s", name, error)
        if replica.retry_time < now + duration_seconds:
            replica.error = error
            replica.retry_time = now + duration_seconds

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    def _get_replicas(self) -> dict[str, _Replica]:
        names = self._router.topology.get_process_names(ProcessRole.KEY_SERVICE)
        return {name: self._replicas.setdefault(name, _Replica()) for name in names}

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

    async def _wait_for_process(self) -> str:
        while (name := self._choose_process()) is None:
            self._waiting_call_count += 1
            try:
                await asyncio.sleep(_MIN_BACKOFF_SECONDS)
            finally:
                self._waiting_call_count -= 1
        return name

    def _choose_process(self) -> str | None:
        """Return the usable process with the fewest of this client's calls."""
        replicas = self._get_replicas()
        if not replicas:
            raise InputError("the tag scheme needs a key service, but the cluster's topology has none")
        now = asyncio.get_running_loop().time()
        self._start_due_probes(replicas, now)
        due_names = [name for name, replica in replicas.items() if replica.retry_time <= now]
        errors = [replica.error for replica in replicas.values() if replica.error]
        if not due_names and not any(isinstance(error, RetryableError) for error in errors):
            raise type(errors[0])(f"no key service process is usable: {errors[0]}")
        candidates = [name for name in due_names if not replicas[name].failure_count]
        self._router.runtime.random.shuffle(candidates)
        return min(candidates, key=lambda name: replicas[name].call_count, default=None)

    def _start_due_probes(self, replicas: dict[str, _Replica], now: float) -> None:
        """Probe failed processes and look for new ones in the background, so that no batch waits."""
        for name, replica in replicas.items():
            if replica.failure_count and replica.retry_time <= now and not replica.is_probing:
                replica.is_probing = True
                self._start_task(self._probe_failed_process(name, replica))
        is_outage = all(replica.failure_count for replica in replicas.values())
        refresh_interval = _OUTAGE_TOPOLOGY_REFRESH_SECONDS if is_outage else _TOPOLOGY_REFRESH_SECONDS
        if now >= self._last_refresh_time + refresh_interval:
            self._last_refresh_time = now
            self._start_task(self._router.refresh_topology())

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)

    async def _probe_failed_process(self, name: str, replica: _Replica) -> None:
        try:
            await self._probe_process(name)
        except RetryableError as error:
            self._schedule_retry(replica, error)
            return
        except BodegaError:
            pass  # It is reachable. The next batch gets the same error and raises it to its caller.
        finally:
            replica.is_probing = False
        replica.failure_count = 0

    async def _call_process(self, name: str, elements: bytes) -> bytes:
        """Wait in the process's queue for as long as it answers probes, so that load is not duplicated."""
        request, start_time = (
            EvaluateElements(elements, uses_scaled_key=True),
            asyncio.get_running_loop().time(),
        )
        call = asyncio.ensure_future(self._router.call_process(name, request, _EVALUATION_TIMEOUT_SECONDS))
        try:
            while not (await asyncio.wait([call], timeout=_PROBE_INTERVAL_SECONDS))[0]:
                await self._probe_process(name)
            answer = call.result()
        finally:
            if not call.cancel() and not call.cancelled():
                call.exception()  # Marks it as retrieved.
        self._adjust_batch_size(
            len(elements) // ELEMENT_BYTES, asyncio.get_running_loop().time() - start_time
        )
        return answer

    def _adjust_batch_size(self, element_count: int, call_seconds: float) -> None:
        """Only a call of about the current size says anything about that size."""
        if call_seconds < _FAST_CALL_SECONDS and element_count > self.batch_size // 2:
            self.batch_size = min(2 * self.batch_size, MAX_BATCH_SIZE)
        elif call_seconds > _SLOW_CALL_SECONDS and element_count <= self.batch_size:
            self.batch_size = max(self.batch_size // 2, _MIN_BATCH_SIZE)

    async def _probe_process(self, name: str) -> None:
        await self._router.call_process(name, EvaluateElements(b""))
