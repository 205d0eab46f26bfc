"""Decides when a member downloads the model, and which version a task starts from."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Iterator
from pathlib import Path

from bodega.client.models.anchor_cache import AnchorCache
from bodega.client.models.disk_space import check_free_space, has_room_for_download
from bodega.client.models.file_pool import ModelFilePool
from bodega.client.models.model import Model
from bodega.client.models.model_copy import fetch_version, wait_for_base_version
from bodega.protocol.errors import BodegaError, InputError, NotFoundError
from bodega.protocol.ledger_messages import GetModelVersion, GetRebaseVersion, ModelVersion, Verdict
from bodega.protocol.model.weights import MAX_CONCURRENT_SHARE
from bodega.protocol.run.manifest import Aggregation
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_MIN_OVERLAPPED_SECONDS = 0.03  # A shorter download is not worth starting from an older version.
# If tasks are long, a download starts this long, plus the duration of the last, before the next is expected.
_PREFETCH_LEAD_SECONDS = 2.0
# An overlapped upload adds to an update's staleness, so the lead is then at most this part of a task
# (journal/overlapped-transfers.md).
_MAX_OVERLAPPED_LEAD_FRACTION = 0.03
_MIN_PREFETCH_TASK_SECONDS = 10.0
# A task asks for the version again if it starts later than expected by more than both of these.
_MAX_TASK_DELAY_SECONDS, _MAX_TASK_DELAY_FRACTION = 3.0, 0.03
_MAX_EXPOSED_DOWNLOAD_FRACTION = 0.005  # Of a task; see `is_download_hidden`.
# A submission was blocked by an outage if it exceeds, by more than that delay, both of these multiples: of a
# download's duration, and of the shorter of the last two submissions.
_MAX_SUBMISSION_DURATION_RATIO = 10
_MAX_SUBMISSION_GROWTH = 2
_MIN_REBASE_GROWTH = 2


class ModelCache:
    """Downloads the next task's model ahead of it (journal/trainer-idle-time.md).

    The prefetch starts shortly before a long task is expected to end, and when a short one is submitted.
    """

    def __init__(self, router: Router, directory: Path | None, aggregation: Aggregation) -> None:
        self.model: Model | None = None  # The newest one downloaded.
        # The next task waits for this client's updates, so nothing is prefetched.
        self.is_sequential = aggregation == Aggregation.MEAN
        self.is_upload_overlapped = False  # The last task was submitted with `submit_in_background`.
        self.is_stopping = False  # Ends a wait for the aggregator.
        self.is_model_outdated = False  # That wait was ended, so no update may be based on `model`.
        self._newest_version: ModelVersion | None = None  # Of the last download.
        self._router = router
        self._directory = directory
        self._anchors = AnchorCache(router, directory)
        self._files = ModelFilePool(directory)
        self._anchor_follower: asyncio.Task[None] | None = None  # From a task's start to the next download.
        self._is_model_reused = False  # A task got it because a prefetch was late.
        self._download_seconds = 0.0
        self._min_download_seconds = 0.0  # Of the last two downloads, since one may include an outage.
        self._submission_seconds = (0.0, 0.0)  # Of the last two.
        self._task_start_time = math.inf
        self._task_seconds = math.inf  # Of the last task.
        self._task_fraction = 1.0  # Of `max_records`.
        self._task_size = 0  # The work or the records of the last submitted task.
        self._submitted_size = 0  # The same, from before the update is encoded.
        self._concurrent_size = math.inf  # Of the other tasks, according to the last verdict.
        self._was_task_full = True  # Otherwise the previous task's duration predicts this one's.
        self._timer: asyncio.Task[None] | None = None
        self._prefetch: asyncio.Task[None] | None = None
        self._has_prefetch_failed = False
        self._expected_time = math.inf  # Of the next `fetch_newest_model`, if a timer started the prefetch.
        self._expiry_time = -math.inf  # A task that starts later does not use the prefetch.

    @property
    def needs_verdicts(self) -> bool:
        """Whether the next download waits for this client's submissions, each of which keeps a version."""
        version = self._newest_version
        return self.is_sequential or not (version is None or has_room_for_download(version, self._directory))

    @property
    def is_download_hidden(self) -> bool:
        """Whether a download during the submission delays the next task by a negligible part of it."""
        exposed_seconds = self._min_download_seconds - min(self._submission_seconds)
        return exposed_seconds <= _MAX_EXPOSED_DOWNLOAD_FRACTION * self._task_seconds

    async def fetch_newest_model(self) -> Model:
        """Return the newest version, as of the start of the prefetch if there was one.

        If the prefetch is late, return the version that is cached, but not twice without a download.
        """
        loop = asyncio.get_running_loop()
        task_seconds = loop.time() - self._task_start_time
        model = await self._wait_for_prefetch() or await self._download_newest_model()
        self._task_start_time, self._task_seconds = loop.time(), abs(task_seconds)  # Infinite for the first.
        self._was_task_full, self._task_fraction = self._task_fraction >= 1, 0.0
        self._schedule_prefetch(task_seconds)
        self._cancel_anchor_follower()
        if model.has_anchor:
            self._anchor_follower = self._router.start_background_task(self._anchors.follow_anchors())
        return model

    def report_task_progress(self, fraction: float) -> None:
        """Predict the end of the running task from the `fraction` of its records that were trained."""
        self._task_fraction = fraction
        if fraction and self._was_task_full and self._expiry_time == -math.inf:
            self._schedule_prefetch((asyncio.get_running_loop().time() - self._task_start_time) / fraction)

    @contextlib.contextmanager
    def prefetch_during_submission(self) -> Iterator[None]:
        """Overlap the download's round trips with those of the submission.

        The result serves a task that starts within the submission's own duration after it, or within the
        batch interval, for which the claim of its records may wait. A blocked submission outlasts it.
        A prefetch that is valid when the submission starts stays valid for as long.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        is_download_slow = self._download_seconds >= _MIN_OVERLAPPED_SECONDS
        if self.is_sequential or not is_download_slow:
            yield
            return
        if start_time > (min_expiry_time := self._expiry_time):
            self.cancel_scheduled_prefetch()
            self._start_prefetch(expected_time=math.inf)
        max_seconds = max(
            _MAX_SUBMISSION_DURATION_RATIO * self._min_download_seconds,
            _MAX_SUBMISSION_GROWTH * min(self._submission_seconds),
        )
        self._expiry_time = max_expiry_time = max(
            min_expiry_time, start_time + _MAX_TASK_DELAY_SECONDS + max_seconds
        )
        try:
            yield
        finally:
            self._submission_seconds = self._submission_seconds[1], loop.time() - start_time
            if self._expiry_time == max_expiry_time:
                validity_seconds = max(loop.time() - start_time, BATCH_INTERVAL_SECONDS)
                self._expiry_time = min(max(loop.time() + validity_seconds, min_expiry_time), max_expiry_time)

    async def fetch_rebase_model(self, request: GetRebaseVersion) -> Model | None:
        """Return the version that the ledger wants an update to be relative to, if there is one.

        That concerns only large shares, so a member with a small one asks only if its task has grown.
        """
        previous_size, self._task_size = self._task_size, request.work or request.record_count
        if not self.is_sequential and self._task_size <= _MIN_REBASE_GROWTH * previous_size:
            return None
        try:
            version = await self._router.call_leader(request)
        except BodegaError:
            return None  # The submission reports any final error.
        if version is None:
            return None
        try:
            return await self._fetch_version(version)
        except InputError as error:  # The task is trained, and a full disk must not discard it.
            logger.warning("%s; downloading it into memory", error)
            return await fetch_version(self._router, None, version, anchors=self._anchors, is_in_memory=True)

    def record_submission(self, size: int) -> None:
        """Predict the update's share from its `size`, since the next task may start before its verdict."""
        self._submitted_size = size
        self.is_sequential |= size > MAX_CONCURRENT_SHARE * (size + self._concurrent_size)

    def record_verdict(self, verdict: Verdict, size: int) -> None:
        if verdict.accepted and verdict.share:
            self.is_sequential = verdict.share > MAX_CONCURRENT_SHARE
            self._concurrent_size = size * (1 / verdict.share - 1)
            self.record_submission(self._submitted_size)  # A later update may be pending.

    def cancel_scheduled_prefetch(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _cancel_anchor_follower(self) -> None:
        if self._anchor_follower is not None:
            self._anchor_follower.cancel()

    async def _fetch_version(self, version: ModelVersion) -> Model:
        return await fetch_version(
            self._router, self._directory, version, self.model, False, self._anchors, self._files
        )

    def _schedule_prefetch(self, task_seconds: float) -> None:
        self.cancel_scheduled_prefetch()
        if task_seconds >= _MIN_PREFETCH_TASK_SECONDS and not self.is_sequential:
            self._timer = self._router.start_background_task(self._prefetch_before_task_end(task_seconds))

    async def _prefetch_before_task_end(self, task_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        lead_seconds = _PREFETCH_LEAD_SECONDS
        download_seconds = self._download_seconds + self._anchors.step_seconds  # It may need one more step.
        if self.is_upload_overlapped:
            lead_seconds = min(lead_seconds, _MAX_OVERLAPPED_LEAD_FRACTION * task_seconds)
        # The two may exceed task_seconds. The next task then waits, or versions would be several tasks old.
        await asyncio.sleep(
            self._task_start_time + task_seconds - lead_seconds - download_seconds - loop.time()
        )
        self._start_prefetch(loop.time() + _PREFETCH_LEAD_SECONDS + download_seconds, lead_seconds / 2)
        self._expiry_time = max(
            self._expiry_time, self._expected_time + _MAX_TASK_DELAY_FRACTION * task_seconds
        )

    def _start_prefetch(self, expected_time: float, slack_seconds: float = 0.0) -> None:
        self._expected_time, self._expiry_time = expected_time, expected_time + _MAX_TASK_DELAY_SECONDS
        if self._prefetch is None or self._prefetch.done():
            self._prefetch = self._router.start_background_task(self._prefetch_model(slack_seconds))

    async def _prefetch_model(self, slack_seconds: float) -> None:
        self._has_prefetch_failed = False
        try:
            await self._download_newest_model(slack_seconds, is_prefetch=True)
        except BodegaError:
            self._has_prefetch_failed = True  # The task's own download reports the error.

    async def _wait_for_prefetch(self) -> Model | None:
        """Return None if the caller must download the model itself."""
        now, prefetch = asyncio.get_running_loop().time(), self._prefetch
        is_usable = now <= self._expiry_time and not self.is_sequential
        self._expiry_time = -math.inf
        self.cancel_scheduled_prefetch()
        if prefetch is None:
            return None
        if not is_usable:
            prefetch.cancel()
            return None
        may_reuse = not self._is_model_reused and self._expected_time < math.inf
        await asyncio.wait([prefetch], timeout=max(0.0, self._expected_time - now) if may_reuse else None)
        self._is_model_reused = not prefetch.done()
        return None if self._has_prefetch_failed else self.model

    async def _download_newest_model(self, slack_seconds: float = 0.0, is_prefetch: bool = False) -> Model:
        start_time = asyncio.get_running_loop().time()
        self._cancel_anchor_follower()  # It could otherwise advance the anchor past that of `version`.
        # A member that waits for its own update is idle until that version is published.
        is_idle = self.is_sequential and self.model is not None
        compactions = [self._router.start_background_task(self._anchors.compact_slices())] if is_idle else []
        try:
            version = await wait_for_base_version(self._router, lambda: self.is_stopping, slack_seconds)
        finally:
            cancel_futures(compactions)
        self.is_model_outdated = version is None
        if version is None and (version := await self._router.call_leader(GetModelVersion())) is None:
            raise NotFoundError("the client was stopped before the aggregator published the initial model")
        if self.model is None:
            check_free_space(version, self._directory)
        elif self.model.version < version.version and not has_room_for_download(version, self._directory):
            if is_prefetch:
                raise InputError(f"the disk has no room for model version {version.version} during a task")
            self.model = None  # This deletes its difference, and lets the anchor advance in place.
        self._newest_version = version
        self.model = model = await self._fetch_version(version)
        download_seconds = asyncio.get_running_loop().time() - start_time
        self._min_download_seconds = min(download_seconds, self._download_seconds or math.inf)
        self._download_seconds = download_seconds
        self._is_model_reused = False
        return model
