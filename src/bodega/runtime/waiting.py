"""Waiting for state that other tasks change."""

import asyncio
import contextlib
from collections.abc import Callable


class ChangeSignal:
    """A condition variable without a lock, for state that only the event loop touches."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_waiters(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait_for_change(self) -> None:
        await self._event.wait()

    async def wait_until(self, predicate: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Return whether `predicate` became true within `timeout_seconds`."""
        if predicate():
            return True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while True:
                    await self._event.wait()
                    if predicate():
                        return True
        return bool(predicate())
