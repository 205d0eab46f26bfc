"""Lists each freed tag for the members that have registered it (journal/notices-to-holders.md).

The leader reads the registrants that its HolderCache lacks after the expiry, and only once a gateway asks. So
a member that registers after the grant is included, and a new leader needs only the ExpiryLog.
"""

import asyncio
import bisect
import collections
import dataclasses
import math
from operator import attrgetter

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import WordArray
from bodega.index.registrant_search import REGISTRANT_SHIFT, remove_repeated_pairs
from bodega.index.registrant_values import SHARED_VALUE
from bodega.index.run_format import LOW_HALF
from bodega.index.tag_index import TagIndex
from bodega.protocol.limits import MAX_FREED_FINGERPRINTS
from bodega.protocol.records.tags import TagArray, compute_fingerprints
from bodega.protocol.shard_messages import FreedTagPage, ListFreedTags, TagState
from bodega.raft.interface import Leadership
from bodega.shard.claim_table import ClaimTable
from bodega.shard.expiry_log import ExpiryLog
from bodega.shard.holder_cache import CachedHolders, HolderCache, compute_max_later_count

_MAX_BATCH_TAG_COUNT = 2**22  # A batch shares one pass over the index.
_SEARCH_INTERVAL_SECONDS = 0.4  # Between two starts, since each search scans the whole memtable.
_SEARCH_WAIT_SECONDS = 0.7  # A request waits this long for a batch, which is below the gateway's timeout.
_SLICE_TAG_COUNT = 2**16  # Looked up in the claim table between two yields to the event loop.
_MAX_RANDOM_READ_COUNT = 2**15  # A search for this many tags takes under a second, however large the index.
# A page ends after the segment in which one registrant, or SHARED_VALUE, has reached this many tags. A
# segment has as many at most, so a member gets at most MAX_FREED_FINGERPRINTS.
_SEGMENT_TAG_COUNT = MAX_FREED_FINGERPRINTS // 4
_PAGE_PAIR_COUNT = 2**18  # The same for all registrants together, with the tags that are claimed again.

_get_stop_position = attrgetter("stop_position")


@dataclasses.dataclass(slots=True)
class _Batch:
    """A range of the ExpiryLog. Index i of its arrays belongs to the position `start_position + i`."""

    stop_position: int
    tags: TagArray
    is_unclaimed: npt.NDArray[np.bool_]  # Never set again: a second expiry has another position.
    pairs: WordArray  # See RegistrantSearch.

    @property
    def start_position(self) -> int:
        return self.stop_position - len(self.tags)

    def select_segment(self, prefixes: WordArray, position: int) -> tuple[WordArray, int]:
        """Return the pairs with one of `prefixes` from `position` to the returned position."""
        start, stop = max(0, position - self.start_position), len(self.tags)
        starts = self.pairs.searchsorted(prefixes + np.uint64(start))
        while True:
            counts = self.pairs.searchsorted(prefixes + np.uint64(stop)) - starts
            if counts.max() <= _SEGMENT_TAG_COUNT and counts.sum() <= _PAGE_PAIR_COUNT:
                break
            stop = (start + stop + 1) // 2
        indexes = np.repeat(starts - (counts.cumsum() - counts), counts) + np.arange(counts.sum())
        return self.pairs.take(indexes), self.start_position + stop


class HolderNotices:
    """Lives for one term of leadership."""

    def __init__(
        self,
        log: ExpiryLog,
        registrants: TagIndex,
        cache: HolderCache,
        claim_table: ClaimTable,
        leadership: Leadership,
    ) -> None:
        self._cache = cache
        self._log = log
        self._registrants = registrants
        self._claim_table = claim_table
        self._leadership = leadership
        self._batches: list[_Batch] = []  # Consecutive.
        self._searched_position = 0
        self._next_search_time = 0.0
        self._search: asyncio.Task[None] | None = None

    def close(self) -> None:
        if self._search is not None:
            self._search.cancel()
        self._batches.clear()

    def remove_old_batches(self) -> None:
        start_position = self._log.start_position if self._log.expiries else self._searched_position
        del self._batches[: bisect.bisect_right(self._batches, start_position, key=_get_stop_position)]
        expired_position = self._log.start_position if self._log.expiries else math.inf
        self._cache.remove_freed_entries(max(expired_position, self._searched_position))

    async def list_freed_tags(self, request: ListFreedTags) -> FreedTagPage:
        if request.position >= self._log.stop_position:
            return FreedTagPage(b"", request.position)
        await self._wait_for_search()
        position = max(request.position, self._log.start_position)
        values = np.arange(1, SHARED_VALUE)
        if request.registrants is not None:
            values = np.frombuffer(request.registrants, "<u2")
        prefixes = np.union1d(values, [SHARED_VALUE]).astype(np.uint64) << REGISTRANT_SHIFT
        fingerprints: dict[int, bytes] = collections.defaultdict(bytes)
        tag_counts, pair_count = np.zeros(len(prefixes), np.int64), 0
        while pair_count < _PAGE_PAIR_COUNT and tag_counts.max() < _SEGMENT_TAG_COUNT:
            index = bisect.bisect_right(self._batches, position, key=_get_stop_position)
            if index == len(self._batches):
                break
            batch = self._batches[index]
            pairs, position = batch.select_segment(prefixes, position)
            if not len(pairs):
                continue
            pair_count += len(pairs)
            tag_indexes = (pairs & LOW_HALF).view(np.int64)
            await self._remove_claimed_tags(batch, tag_indexes.compress(batch.is_unclaimed[tag_indexes]))
            is_unclaimed = batch.is_unclaimed[tag_indexes]
            data = compute_fingerprints(batch.tags[:, :1][tag_indexes.compress(is_unclaimed)])
            stops = pairs.compress(is_unclaimed).searchsorted(prefixes | LOW_HALF)
            counts = np.diff(stops, prepend=0)
            tag_counts += counts
            rows = np.column_stack([(prefixes >> REGISTRANT_SHIFT).view(np.int64), stops - counts, stops])
            for value, start, stop in rows[counts != 0].tolist():
                fingerprints[value] += data[start:stop].tobytes()
        common_fingerprints = fingerprints.pop(SHARED_VALUE, b"")
        return FreedTagPage(common_fingerprints, position, holder_fingerprints=dict(fingerprints))

    async def _wait_for_search(self) -> None:
        """Search for the registrants of the newest tags. The search goes on if the wait times out."""
        self._finish_search()
        if self._search is None and self._searched_position < self._log.stop_position:
            self._search = asyncio.create_task(self._add_batch())
            # The next request raises its exception, but there may be none.
            self._search.add_done_callback(lambda task: task.cancelled() or task.exception())
        if self._search is not None:
            await asyncio.wait([self._search], timeout=_SEARCH_WAIT_SECONDS)
            self._finish_search()

    def _finish_search(self) -> None:
        if (search := self._search) is not None and search.done():
            self._search = None
            if not search.cancelled():
                search.result()

    async def _add_batch(self) -> None:
        log, loop = self._log, asyncio.get_running_loop()
        await asyncio.sleep(max(0.0, self._next_search_time - loop.time()))
        self._next_search_time = loop.time() + _SEARCH_INTERVAL_SECONDS
        tags, stop_position = log.read_tags(self._searched_position, _MAX_BATCH_TAG_COUNT)
        max_later_count = compute_max_later_count(log.stop_position - log.start_position)
        batch = _Batch(stop_position, tags, np.ones(len(tags), np.bool_), np.zeros(0, np.uint64))
        is_cached, cached_pairs = await self._read_cache(batch)
        await self._remove_claimed_tags(batch, np.flatnonzero(~is_cached))
        if (is_searched := batch.is_unclaimed & ~is_cached).any():
            batch.pairs = await self._registrants.find_registrants(tags, is_searched, max_later_count)
        if len(cached_pairs):
            batch.pairs = await asyncio.to_thread(_merge_pairs, batch.pairs, cached_pairs)
        self._batches.append(batch)
        self._searched_position = stop_position
        self.remove_old_batches()

    async def _read_cache(self, batch: _Batch) -> CachedHolders:
        is_cached, pairs = await self._cache.find_holders(batch.start_position, batch.stop_position)
        if np.count_nonzero(~is_cached) > _MAX_RANDOM_READ_COUNT:
            await self._cache.wait_for_read()  # A new leader's first one has these tags.
            is_cached, pairs = await self._cache.find_holders(batch.start_position, batch.stop_position)
        # The cache keeps fewer registrants per tag than a search after a small expiry does.
        unknown_pairs = pairs.compress(pairs >= np.uint64(SHARED_VALUE) << REGISTRANT_SHIFT)
        if 0 < len(unknown_pairs) <= _MAX_RANDOM_READ_COUNT:
            is_cached[unknown_pairs & LOW_HALF] = False
            pairs = pairs.compress(is_cached[pairs & LOW_HALF])
        return CachedHolders(is_cached, pairs)

    async def _remove_claimed_tags(self, batch: _Batch, indexes: npt.NDArray[np.int64]) -> None:
        """Read no disk: a done tag that is listed only costs a claim."""
        is_claimed = np.zeros(len(indexes), np.bool_)
        for start in range(0, len(indexes), _SLICE_TAG_COUNT):
            if start:
                await asyncio.sleep(0)
            tags = batch.tags.take(indexes[start : start + _SLICE_TAG_COUNT], axis=0)
            states = self._claim_table.lookup_states(tags, np.zeros(len(tags), np.uint64))
            is_claimed[start : start + len(tags)] = states != TagState.UNCLAIMED.value
        if is_claimed.any():  # The table has uncommitted grants, and a member reads a position only once.
            await self._leadership.confirm_leadership()
            batch.is_unclaimed[indexes.compress(is_claimed)] = False


def _merge_pairs(pairs: WordArray, other_pairs: WordArray) -> WordArray:
    merged = np.concatenate([pairs, other_pairs])
    merged.sort()
    return remove_repeated_pairs(merged)
