"""The unasked part of the cold queue: finds the queued records whose holder's session has expired."""

import asyncio
from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.record_queue import Entries
from bodega.client.settings import ClientSettings
from bodega.protocol.shard_messages import ListFreedTags
from bodega.protocol.tags import FINGERPRINT_DTYPE, compute_fingerprints
from bodega.transport.router import Router

_MAX_SEARCH_BYTES = 2**20  # Fingerprints are collected up to this size for one pass over a shard's queues.
_PREFIX_BITS = 21


class FreedTagPoller:
    """Polls each shard at its own random phase, so the first clients take a freed tag off the list."""

    def __init__(self, router: Router, backlog: Backlog, settings: ClientSettings) -> None:
        self._router = router
        self._backlog = backlog
        self._interval_seconds = settings.freed_tag_poll_seconds

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for shard in range(self._backlog.shard_count):
                tasks.create_task(self._poll_shard(shard))

    async def _poll_shard(self, shard: int) -> None:
        backlog, position = self._backlog, 0
        await asyncio.sleep(self._router.runtime.random.uniform(0, self._interval_seconds))
        while True:
            has_more = backlog.counts[Stage.UNIQUE, shard] + backlog.counts[Stage.SHARED, shard] > 0
            fingerprints = bytearray()
            while has_more:
                freed = await self._router.call_leader(ListFreedTags(shard, position))
                fingerprints += freed.fingerprints
                position, has_more = freed.position, freed.has_more
                if fingerprints and (not has_more or len(fingerprints) >= _MAX_SEARCH_BYTES):
                    await backlog.free_matching_entries(shard, create_fingerprint_matcher(fingerprints))
                    fingerprints = bytearray()
            await asyncio.sleep(self._interval_seconds)


def create_fingerprint_matcher(data: bytes | bytearray) -> Callable[[Entries], npt.NDArray[np.bool_]]:
    """Return a function that tells which entries have one of the fingerprints, of which there are some."""
    fingerprints = np.sort(np.frombuffer(data, FINGERPRINT_DTYPE))
    prefix_shift = 8 * FINGERPRINT_DTYPE.itemsize - _PREFIX_BITS
    has_prefix = np.zeros(2**_PREFIX_BITS, np.bool_)  # Spares most entries the binary search.
    has_prefix[fingerprints >> prefix_shift] = True

    def match_entries(entries: Entries) -> npt.NDArray[np.bool_]:
        values = compute_fingerprints(entries["tag"])
        is_match = has_prefix.take(values >> prefix_shift)
        candidates = values[is_match]
        is_match[is_match.nonzero()] = (
            fingerprints.take(fingerprints.searchsorted(candidates), mode="clip") == candidates
        )
        return is_match

    return match_entries
