"""Tells the first registrant of a tag that a second member has registered it.

The first registrant was answered UNIQUE, and would train the record ahead of those that nobody else has.
A hint only orders its work, so the leader keeps hints in memory just long enough for gateways to read them.
"""

import asyncio
import collections

import numpy as np

from bodega.index.kernel import WordArray
from bodega.protocol.gateway_messages import QUIET_POLL_SECONDS
from bodega.protocol.records.tags import SHARING_HINT_DTYPE, TagArray, compute_fingerprints

_RETENTION_SECONDS = QUIET_POLL_SECONDS + 2.0
_MAX_REPLY_BYTES = 2**18


class SharingHints:
    """Lives for one term of leadership. A position counts the registrations that left hints."""

    def __init__(self, shard: int) -> None:
        self.position = 0
        self._shard = shard
        self._chunks: collections.deque[tuple[int, float, bytes]] = collections.deque()  # Position, deadline.

    def add_hints(self, tags: TagArray, registrant_values: WordArray) -> None:
        now = self._drop_old_chunks()
        if len(tags):
            hints = np.empty(len(tags), SHARING_HINT_DTYPE)
            hints["registrant"], hints["shard"] = registrant_values, self._shard
            hints["fingerprint"] = compute_fingerprints(tags)
            self._chunks.append((self.position, now + _RETENTION_SECONDS, hints.tobytes()))
            self.position += 1

    def read_hints(self, position: int) -> bytes:
        """Return those from `position` to `self.position`, or the newest of them if they are too many."""
        self._drop_old_chunks()
        parts, byte_count = [], 0
        for chunk_position, _, data in reversed(self._chunks):
            if chunk_position < position or byte_count >= _MAX_REPLY_BYTES:
                break
            parts.append(data)
            byte_count += len(data)
        return b"".join(parts)

    def _drop_old_chunks(self) -> float:
        now = asyncio.get_running_loop().time()
        while self._chunks and self._chunks[0][1] < now:
            self._chunks.popleft()
        return now
