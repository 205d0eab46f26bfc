"""Downloads of published model versions."""

import asyncio
import dataclasses
import logging
import math

from bodega.protocol.errors import BodegaError, NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.manifest import TensorSpec
from bodega.protocol.tensors import read_schema
from bodega.transport.router import Router
from bodega.transport.tensors import download_model

logger = logging.getLogger(__name__)

_POLL_SECONDS = 5.0
_MIN_RETRY_SECONDS = 0.02
_MAX_RETRY_SECONDS = 5.0
# If tasks are long, a download starts this long, plus the duration of the last, before the next is expected.
_PREFETCH_LEAD_SECONDS = 2.0
_MIN_PREFETCH_TASK_SECONDS = 10.0
_MAX_TASK_DELAY_SECONDS = 3.0  # A task that starts later than expected by more asks for the version again.


@dataclasses.dataclass(frozen=True)
class Model:
    version: int
    data: memoryview  # In the safetensors format.
    schema: dict[str, TensorSpec]


class ModelCache:
    """Downloads the model while the previous task ends (journal/trainer-idle-time.md)."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self.model: Model | None = None  # The newest one downloaded.
        self._is_model_reused = False  # A task got it because a prefetch was late.
        self._download_seconds = 0.0
        self._task_start_time = math.inf
        self._task_fraction = 1.0  # Of `max_records`.
        self._was_task_full = True  # Otherwise the previous task's duration predicts this one's.
        self._expected_time = -math.inf  # Of the next `fetch_newest_model`.
        self._timer: asyncio.Task[None] | None = None  # Done once it has started the prefetch.
        self._prefetch: asyncio.Task[None] | None = None

    async def fetch_newest_model(self) -> Model:
        """Return the newest version, as of the start of the prefetch if there was one.

        If the prefetch is late, return the version that is cached, but not twice without a download.
        """
        loop = asyncio.get_running_loop()
        task_seconds = loop.time() - self._task_start_time
        model = await self._wait_for_prefetch() or await self._download_newest_model()
        self._task_start_time = loop.time()
        self._was_task_full, self._task_fraction = self._task_fraction >= 1, 0.0
        self._schedule_prefetch(task_seconds)
        return model

    def report_task_progress(self, fraction: float) -> None:
        """Predict the end of the running task from the `fraction` of its records that were yielded."""
        self._task_fraction = fraction
        if fraction and self._was_task_full and not (self._timer and self._timer.done()):
            self._schedule_prefetch((asyncio.get_running_loop().time() - self._task_start_time) / fraction)

    def _schedule_prefetch(self, task_seconds: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if task_seconds >= _MIN_PREFETCH_TASK_SECONDS:
            self._timer = self._router.start_background_task(self._start_prefetch(task_seconds))

    async def _start_prefetch(self, task_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        lead_seconds = min(_PREFETCH_LEAD_SECONDS + self._download_seconds, task_seconds)
        await asyncio.sleep(self._task_start_time + task_seconds - lead_seconds - loop.time())
        self._expected_time = loop.time() + lead_seconds
        if self._prefetch is None or self._prefetch.done():
            self._prefetch = self._router.start_background_task(self._prefetch_model())

    async def _prefetch_model(self) -> None:
        try:
            await self._download_newest_model()
        except BodegaError:
            self._expected_time = -math.inf  # The task's own download reports the error.

    async def _wait_for_prefetch(self) -> Model | None:
        """Return None if the caller must download the model itself."""
        now, prefetch = asyncio.get_running_loop().time(), self._prefetch
        is_started = self._timer is not None and self._timer.done()
        self._schedule_prefetch(0.0)
        if prefetch is None:
            return None
        if is_started and now <= self._expected_time + _MAX_TASK_DELAY_SECONDS:
            timeout_seconds = None if self._is_model_reused else max(0.0, self._expected_time - now)
            await asyncio.wait([prefetch], timeout=timeout_seconds)
            self._is_model_reused = not prefetch.done()
            return self.model if self._expected_time > -math.inf else None
        prefetch.cancel()
        return None

    async def _download_newest_model(self) -> Model:
        start_time = asyncio.get_running_loop().time()
        model = await self._download_until_found()
        self._download_seconds = asyncio.get_running_loop().time() - start_time
        self._is_model_reused = False
        return model

    async def _download_until_found(self) -> Model:
        missing_version = None
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            newest = await self._router.call_leader(GetModelVersion())
            while newest is None:
                newest = await self._router.call_leader(GetModelVersion(wait_seconds=_POLL_SECONDS))
                if newest is None:
                    logger.warning("waiting for the aggregator to publish the initial model")
            if self.model is not None and self.model.version >= newest.version:
                return self.model
            if newest.version == missing_version:
                logger.warning("no store has model version %d; retrying", newest.version)
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
            try:
                data = await download_model(self._router, newest)
            except NotFoundError:  # Collected after a newer version was published.
                missing_version = newest.version
            else:
                self.model = Model(newest.version, data, read_schema(data))
                return self.model
