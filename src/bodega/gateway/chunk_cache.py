"""The stores' recent replies to members' reads of model chunks.

A request names its blob's digest, and every member may read the same blobs, so a reply never becomes wrong.
"""

import collections

_MAX_BYTES = 256 * 2**20
_ENTRY_OVERHEAD_BYTES = 512
# A store keeps a superseded version only while it sees reads of it (ledger/leader/downloads.py).
_LIFETIME_SECONDS = 10.0


class ChunkCache:
    """Maps an encoded request to its encoded reply. The oldest entry is evicted first."""

    def __init__(self) -> None:
        self.hit_count = 0
        self._entries: collections.OrderedDict[bytes, tuple[float, bytes]] = collections.OrderedDict()
        self._byte_count = 0

    def find_reply(self, request: bytes) -> bytes | None:
        if (entry := self._entries.get(request)) is None:
            return None
        self.hit_count += 1
        return entry[1]

    def add_reply(self, request: bytes, reply: memoryview, now: float) -> None:
        if request not in self._entries:
            self._entries[request] = now + _LIFETIME_SECONDS, bytes(reply)
            self._byte_count += len(request) + len(reply) + _ENTRY_OVERHEAD_BYTES
            self.evict_entries(now)

    def evict_entries(self, now: float) -> None:
        while self._entries and (
            self._byte_count > _MAX_BYTES or next(iter(self._entries.values()))[0] <= now
        ):
            request, (_, reply) = self._entries.popitem(last=False)
            self._byte_count -= len(request) + len(reply) + _ENTRY_OVERHEAD_BYTES
