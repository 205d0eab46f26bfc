"""A client's submissions and downloads. They retry for ever, unless it stops during an outage."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from bodega.client.connection.outage_monitor import OutageMonitor
from bodega.client.pipeline.lifecycle import Lifecycle
from bodega.client.pipeline.progress import Progress
from bodega.runtime.tasks import cancel_tasks

ResultT = TypeVar("ResultT")

_CALL_POLL_SECONDS = 5.0
_OUTAGE_POLL_SECONDS = 1.0


class ServiceCalls:
    def __init__(self, lifecycle: Lifecycle, outage_monitor: OutageMonitor, progress: Progress) -> None:
        self.submissions: list[asyncio.Task[Any]] = []
        self.other_calls: list[asyncio.Task[Any]] = []
        self.unblocked_time = asyncio.get_running_loop().time()  # When the service last blocked nothing.
        self._lifecycle = lifecycle
        self._outage_monitor = outage_monitor
        self._progress = progress

    @property
    def is_blocked_by_outage(self) -> bool:
        """Whether a stopping client waits in vain: for a verdict during an outage, or for a download.

        It trains nothing on that download.
        """
        return bool(self._outage_monitor.outage if self.submissions else self.other_calls)

    async def wait_for_stop_in_outage(self, outage_seconds: float) -> None:
        """Return once the client has been stopping for `outage_seconds` of one outage."""
        await self._lifecycle.changed.wait_until(lambda: self._lifecycle.is_stopping)
        elapsed_seconds = 0.0
        while elapsed_seconds < outage_seconds:
            await asyncio.sleep(_OUTAGE_POLL_SECONDS)
            elapsed_seconds = elapsed_seconds + _OUTAGE_POLL_SECONDS if self._outage_monitor.outage else 0.0

    async def call_service(self, call: Coroutine[Any, Any, ResultT]) -> ResultT | None:
        """Await a call that retries for ever, unless the client fails or closes first.

        Return None if the client is stopped during an outage.
        """
        task = asyncio.create_task(call)
        task.add_done_callback(lambda _: self._lifecycle.changed.notify_waiters())
        self.other_calls.append(task)
        try:
            while not task.done():
                if self._lifecycle.is_stopping and self._outage_monitor.outage:
                    return None
                await self._lifecycle.wait_until(task.done, _CALL_POLL_SECONDS)
            self.unblocked_time = asyncio.get_running_loop().time()
            return task.result()
        finally:
            self.other_calls.remove(task)
            await cancel_tasks([task])

    def start_submission(self, submission: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        """Run `submission` until its verdict, even if its caller is cancelled."""

        def finish_submission(task: asyncio.Task[ResultT]) -> None:
            self.submissions.remove(task)
            if task.cancelled():
                self._progress.unconfirmed_update_count += 1
            else:
                task.exception()  # Marks it as retrieved: the caller may have stopped waiting.
            self._lifecycle.changed.notify_waiters()

        task = asyncio.create_task(submission)
        task.add_done_callback(finish_submission)
        self.submissions.append(task)
        return task

    async def wait_for_submissions(self) -> None:
        while self.submissions and not (self._lifecycle.is_stopping and self.is_blocked_by_outage):
            await self._lifecycle.wait_until(lambda: not self.submissions, _CALL_POLL_SECONDS)
