"""Group commit: one log write at a time in a worker thread, driven by callbacks to save loop iterations."""

import asyncio
import logging
from collections.abc import Callable

from bodega.raft.consensus.core import RaftCore
from bodega.raft.errors import is_resource_error
from bodega.raft.segments import FrameLocation, SegmentStore
from bodega.runtime.tasks import wait_until_done
from bodega.runtime.waiting import ChangeSignal

logger = logging.getLogger(__name__)


class LogWriter:
    def __init__(
        self,
        store: SegmentStore,
        core: RaftCore,
        request_flush: Callable[[], None],
        report_error: Callable[[Exception], None],
    ) -> None:
        # The shortage, such as a full disk, because of which the write is being repeated.
        self.resource_error: str | None = None
        self._store = store
        self._core = core
        self._request_flush = request_flush
        self._report_error = report_error
        self._loop = asyncio.get_running_loop()
        self._location: FrameLocation | None = None  # Of the outstanding write.
        self._call: asyncio.Future[None] | None = None
        self._is_closed = False
        self._completions = ChangeSignal()

    def start_write(self) -> None:
        if (batch := self._core.take_write()) is not None:
            self._location = self._store.stage_batch(batch)
            self._submit_write()

    def _submit_write(self) -> None:
        if not self._is_closed:
            self._call = self._loop.run_in_executor(None, self._store.write_frame)
            self._call.add_done_callback(self._finish_write)

    def _finish_write(self, call: asyncio.Future[None]) -> None:
        if self._is_closed or self._location is None:
            return
        try:
            call.result()
            self._store.record_frame(self._location)
            self._core.complete_write()
        except Exception as error:
            if not is_resource_error(error):
                self._report_error(error)
                return
            if self.resource_error is None:
                logger.warning("repeating a log write until this error clears: %s", error)
            self.resource_error = str(error)
            self._loop.call_later(self._core.settings.retry_seconds, self._submit_write)
            return
        self._location = self._call = self.resource_error = None
        self._completions.notify_waiters()
        self._request_flush()

    async def wait_until_idle(self) -> None:
        await self._completions.wait_until(lambda: self._location is None)

    async def close(self) -> None:
        self._is_closed = True
        if self._call is not None and not self._call.done():
            await wait_until_done(self._call)
        self._store.close()
