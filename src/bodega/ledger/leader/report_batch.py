"""Lets task reports share the log write of a tick or an acceptance (journal/fixed-cost-of-an-update.md)."""

import asyncio

# With fewer running tasks, one that the ledger learns of late would visibly change the others' shares.
_MIN_RUNNING_TASK_COUNT = 256


class ReportBatch:
    """Members do not wait for the reply to a report, so the delay costs them nothing."""

    def __init__(self, max_delay_seconds: float) -> None:
        self._max_delay_seconds = max_delay_seconds
        self._released: asyncio.Event | None = None  # None if no report has been held since the last release.

    async def hold_report(self, running_task_count: int) -> None:
        if running_task_count < _MIN_RUNNING_TASK_COUNT:
            return
        if self._released is None or self._released.is_set():
            self._released = asyncio.Event()
            asyncio.get_running_loop().call_later(self._max_delay_seconds, self._released.set)
        await self._released.wait()

    async def release_reports(self) -> None:
        """Return after the held reports are proposed, and before the log is flushed."""
        if (released := self._released) is not None:
            self._released = None
            released.set()
            await asyncio.sleep(0)
