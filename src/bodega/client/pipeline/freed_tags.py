"""The unasked part of the cold queue: finds the queued records whose holder's session has expired."""

import asyncio

import numpy as np

from bodega.client.pipeline.backlog import Backlog, Stage, sort_by_tag
from bodega.client.pipeline.record_queue import ENTRY_DTYPE, Entries, EntryMatcher
from bodega.protocol.limits import FILTER_PAGE_COUNT, MAX_CLAIM_TAGS
from bodega.protocol.overflow_filter import FILTER_BYTES, match_filter
from bodega.protocol.shard_messages import LookUpTags, ReadOverflowFilter
from bodega.protocol.tags import FINGERPRINT_DTYPE, TAG_BYTES, compute_fingerprints
from bodega.runtime.tasks import run_subtask, unwrap_exception_group
from bodega.transport.member_router import MemberRouter

_PREFIX_BITS = 21
_LOOKUP_TIMEOUT_SECONDS = 5.0  # The lookups of the other shards wait meanwhile.
_MAX_UNFILTERED_RECORD_COUNT = FILTER_BYTES // TAG_BYTES  # More tags are larger than the filter.
_MAX_PENDING_RECORD_COUNT = 2**19  # 12 MiB of entries. Only a saturated filter matches more.
_CONCURRENT_PAGE_COUNT = 4  # 2 s on a link of 1 Mbit/s.


def create_fingerprint_matcher(data: bytes | bytearray) -> EntryMatcher:
    """Return a function that tells which entries have one of the fingerprints, of which there are some."""
    fingerprints = np.sort(np.frombuffer(data, FINGERPRINT_DTYPE))
    prefix_shift = 8 * FINGERPRINT_DTYPE.itemsize - _PREFIX_BITS
    has_prefix = np.zeros(2**_PREFIX_BITS, np.bool_)  # Spares most entries the binary search.
    has_prefix[fingerprints >> prefix_shift] = True

    def match_entries(entries: Entries) -> list[int]:
        values = entries["tag"].view(FINGERPRINT_DTYPE)[:, 0]
        indexes = np.flatnonzero(has_prefix[values >> prefix_shift])
        candidates = values[indexes]
        is_match = fingerprints.take(fingerprints.searchsorted(candidates), mode="clip") == candidates
        matching_indexes: list[int] = indexes[is_match].tolist()
        return matching_indexes

    return match_entries


async def fetch_overflowed_fingerprints(
    router: MemberRouter, backlog: Backlog, shard: int, search_lock: asyncio.Lock
) -> bytes:
    """Return the fingerprints of the queued records that may have overflowed the list of freed tags.

    Every shard's searches need `search_lock`, so a call holds it only beyond _MAX_PENDING_RECORD_COUNT.
    """
    overflow_filter = None
    if backlog.counts[[Stage.UNIQUE, Stage.SHARED], shard].sum() > _MAX_UNFILTERED_RECORD_COUNT:
        overflow_filter = await run_subtask(_fetch_overflow_filter(router, shard))
        if len(overflow_filter) < FILTER_BYTES:  # Its retention time has passed.
            return b""

    async def look_up_entries(entries: Entries) -> bytes:
        tags = entries["tag"].take(sort_by_tag(entries), axis=0)
        result = await router.call_leader(LookUpTags(shard, tags.tobytes()), _LOOKUP_TIMEOUT_SECONDS)
        freed_indexes = np.flatnonzero(np.frombuffer(result.freed_flags, np.uint8))
        return compute_fingerprints(tags).take(freed_indexes).tobytes()

    parts, pending_entries = [], np.zeros(0, ENTRY_DTYPE)
    async with search_lock:
        for entries in backlog.iter_unasked_entries(shard):
            if overflow_filter:
                entries = entries.compress(match_filter(overflow_filter, entries["tag"]))
            pending_entries = np.concatenate([pending_entries, entries])
            while len(pending_entries) > _MAX_PENDING_RECORD_COUNT:
                parts.append(await look_up_entries(pending_entries[:MAX_CLAIM_TAGS]))
                pending_entries = pending_entries[MAX_CLAIM_TAGS:]
            await backlog.pause_search(shard)
    for start in range(0, len(pending_entries), MAX_CLAIM_TAGS):
        parts.append(await look_up_entries(pending_entries[start : start + MAX_CLAIM_TAGS]))
    return b"".join(parts)


async def _fetch_overflow_filter(router: MemberRouter, shard: int) -> bytes:
    semaphore = asyncio.Semaphore(_CONCURRENT_PAGE_COUNT)

    async def fetch_page(page_index: int) -> bytes:
        async with semaphore:
            request = ReadOverflowFilter(shard, page_index)
            return (await router.call_leader(request, _LOOKUP_TIMEOUT_SECONDS)).data

    with unwrap_exception_group():
        async with asyncio.TaskGroup() as tasks:
            pages = [tasks.create_task(fetch_page(index)) for index in range(FILTER_PAGE_COUNT)]
    return b"".join(page.result() for page in pages)
