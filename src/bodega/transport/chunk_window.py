"""How many chunks of a transfer are in flight."""

import asyncio
from typing import Any

from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES

MAX_TRANSFER_CHUNKS = 8  # In flight for one blob.
_MAX_CHUNK_LATENCY_SECONDS = 0.5


class ChunkWindow:
    """It stays at one chunk on a slow link, where more would only queue."""

    def __init__(self, max_chunk_count: int = MAX_TRANSFER_CHUNKS) -> None:
        self.chunk_count = 1
        self._max_chunk_count = max_chunk_count

    @property
    def byte_count(self) -> int:
        return self.chunk_count * MAX_BLOB_CHUNK_BYTES

    def choose_request_bytes(self, allows_ranges: bool) -> int:
        """Larger requests cost less CPU time per byte. Half of the window leaves room for a second one."""
        chunk_count = max(1, self.chunk_count // 2) if allows_ranges else 1
        return min(chunk_count * MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES)

    def track_call(self, call: asyncio.Future[Any], round_trip_count: int = 1, byte_count: int = 0) -> None:
        """A fast call adds one chunk. A slow one removes the chunks of its `byte_count`, at least one."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + round_trip_count * _MAX_CHUNK_LATENCY_SECONDS

        def resize_window(_: object) -> None:
            step = 1 if loop.time() < deadline else -max(1, byte_count // MAX_BLOB_CHUNK_BYTES)
            self.chunk_count = max(1, min(self.chunk_count + step, self._max_chunk_count))

        call.add_done_callback(resize_window)
