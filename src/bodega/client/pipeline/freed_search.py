"""Moves the queued records that match the fingerprints of freed tags to the stage that is claimed at once."""

import asyncio

import numpy as np

from bodega.client.pipeline.backlog import Backlog
from bodega.client.pipeline.indexed_queues import Fingerprints
from bodega.client.pipeline.key_index import KeyArray, KeyIndex
from bodega.client.pipeline.record_queue import Entries
from bodega.protocol.records.tags import FINGERPRINT_DTYPE, compute_fingerprints

_KEY_DTYPE = np.dtype([("fingerprint", FINGERPRINT_DTYPE), ("shard", "<u4")])
# A search first sorts the newest keys of the index, so it pauses for the next batch to accumulate.
_SEARCH_INTERVAL_SECONDS = 0.25


class FreedSearch:
    """While the source loads, all freed fingerprints are retained, and later records are matched with them.

    Reading a shard's list again would not do, since loading may outlast the list's retention time.
    """

    def __init__(self, backlog: Backlog) -> None:
        self._backlog = backlog
        self._unsearched_fingerprints: dict[int, bytearray] = {}  # By shard.
        self._retained_keys = KeyIndex(backlog.store.directory, suffix_bits=0)
        self._loaded_keys: list[KeyArray] = []  # Of records that have yet to be matched with those.
        backlog.on_entries_loaded = self._record_loaded_entries

    def add_listed_fingerprints(self, shard: int, data: bytes) -> None:
        if data and self._backlog.is_loading:
            self._retained_keys.add_keys(_compute_keys(shard, np.frombuffer(data, FINGERPRINT_DTYPE)))
        self.queue_search(shard, data)

    def queue_search(self, shard: int, fingerprints: bytes) -> None:
        if fingerprints:
            self._unsearched_fingerprints.setdefault(shard, bytearray()).extend(fingerprints)
            self._backlog.changed.notify_waiters()

    async def run(self) -> None:
        backlog = self._backlog
        try:
            while True:
                await backlog.changed.wait_until(
                    lambda: self._unsearched_fingerprints or self._loaded_keys or self._has_obsolete_keys()
                )
                if self._loaded_keys:
                    await self._match_loaded_records()
                if self._has_obsolete_keys():
                    self._retained_keys.close()
                fingerprints, self._unsearched_fingerprints = self._unsearched_fingerprints, {}
                if fingerprints:
                    await backlog.free_matching_entries(fingerprints)
                    await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
        finally:
            self._retained_keys.close()

    def _has_obsolete_keys(self) -> bool:
        return bool(self._retained_keys) and not self._loaded_keys and not self._backlog.is_loading

    def _record_loaded_entries(self, shard: int, entries: Entries) -> None:
        if self._retained_keys:
            self._loaded_keys.append(_compute_keys(shard, compute_fingerprints(entries["tag"])))

    async def _match_loaded_records(self) -> None:
        loaded_keys, self._loaded_keys = np.concatenate(self._loaded_keys), []
        matches = (await self._retained_keys.find_keys(loaded_keys)).view(_KEY_DTYPE)
        for shard in np.unique(matches["shard"]).tolist():
            self.queue_search(shard, matches["fingerprint"][matches["shard"] == shard].tobytes())


def _compute_keys(shard: int, fingerprints: Fingerprints) -> KeyArray:
    keys: KeyArray = fingerprints + np.uint64(shard << 32)
    return keys
