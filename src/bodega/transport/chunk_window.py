"""How many chunks of a transfer are in flight."""

import asyncio
from typing import Any

_MAX_WINDOW_CHUNKS = 8
_MAX_CHUNK_LATENCY_SECONDS = 0.5


class ChunkWindow:
    """It stays at one chunk on a slow link, where more would only queue."""

    def __init__(self) -> None:
        self.chunk_count = 1

    def track_call(self, call: asyncio.Future[Any], round_trip_count: int = 1) -> None:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + round_trip_count * _MAX_CHUNK_LATENCY_SECONDS

        def resize_window(_: object) -> None:
            step = 1 if loop.time() < deadline else -1
            self.chunk_count = max(1, min(self.chunk_count + step, _MAX_WINDOW_CHUNKS))

        call.add_done_callback(resize_window)
