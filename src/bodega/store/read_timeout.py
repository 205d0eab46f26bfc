"""Bounds a replication's wait for the local disk, so that its uploader can continue at another store."""

import asyncio
from collections.abc import Awaitable, Callable

_MIN_TIMEOUT_SECONDS = 5.0


class ReadTimeout:
    """The timeout grows while reads complete late, so a disk that is only slow still serves."""

    def __init__(self) -> None:
        self._timeout_seconds = _MIN_TIMEOUT_SECONDS
        # The replications that queued behind a hung read fail with it, instead of timing out in turn.
        self._refusal_end_time = 0.0

    async def run_read(
        self, start_read: Callable[[], Awaitable[bytes | memoryview | None]]
    ) -> bytes | memoryview | None:
        """Raise TimeoutError if this read hangs, or another one just did."""
        loop, timeout_seconds = asyncio.get_running_loop(), self._timeout_seconds
        if (start_time := loop.time()) < self._refusal_end_time:
            raise TimeoutError

        def record_duration(read: asyncio.Future[bytes | memoryview | None]) -> None:
            if not read.cancelled() and read.exception() is None:
                duration_seconds = min(loop.time() - start_time, timeout_seconds)
                self._timeout_seconds = max(_MIN_TIMEOUT_SECONDS, 2 * duration_seconds)
                self._refusal_end_time = 0.0

        read = asyncio.ensure_future(start_read())
        read.add_done_callback(record_duration)
        await asyncio.wait([read], timeout=timeout_seconds)
        if not read.done():
            self._refusal_end_time = loop.time() + _MIN_TIMEOUT_SECONDS
            raise TimeoutError
        return read.result()
