"""Waiting for state that other tasks change."""

import asyncio
from collections.abc import Callable


class ChangeSignal:
    """A condition variable without a lock, for state that only the event loop touches.

    Most long polls end in their timeout, so that is a plain timer, not a cancellation with two exceptions.
    """

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}

    def notify_waiters(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)

    async def wait_for_change(self) -> None:
        await self._wait_for_future(asyncio.get_running_loop().create_future())

    async def wait_until(self, predicate: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Return whether `predicate` became true within `timeout_seconds`."""
        if predicate():
            return True
        loop, has_expired = asyncio.get_running_loop(), False

        def expire_wait() -> None:
            nonlocal has_expired
            has_expired = True
            if not waiter.done():
                waiter.set_result(None)

        timer = None if timeout_seconds is None else loop.call_later(timeout_seconds, expire_wait)
        try:
            while not has_expired:
                waiter: asyncio.Future[None] = loop.create_future()
                await self._wait_for_future(waiter)
                if predicate():
                    return True
            return False
        finally:
            if timer is not None:
                timer.cancel()

    async def _wait_for_future(self, waiter: asyncio.Future[None]) -> None:
        self._waiters[waiter] = None
        try:
            await waiter
        finally:
            del self._waiters[waiter]
